package driver

import (
	"strings"
	"testing"
	"time"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/node"
	"github.com/kestrel-odds/homeward/internal/core/shard"
)

func TestANodeThatTakesNoTurnsIsNotReadyAndHearsNoOwner(t *testing.T) {
	last := node.Status{Ready: true, Routes: []node.Route{{Owner: topology.Node(topology.North, 1)}}}
	if got := unlessHung(last, time.Minute); got.Ready || got.NotReady == "" || got.Routes[0].Owner != 0 {
		t.Errorf("after a minute, it says %+v", got)
	}
	if got := unlessHung(last, time.Second); !got.Ready || got.Routes[0].Owner == 0 {
		t.Errorf("after a second, it says %+v", got)
	}
}

func TestANodeThatTakesNoTurnsHearsNoPeerAndTakesNoBets(t *testing.T) {
	last := node.Status{Replicas: []shard.Status{{Role: shard.Owning, Redundant: true}}, Peers: make([]node.Peer, 1)}
	last.Peers[0].Alive = true
	if got := unlessHung(last, time.Minute); got.Peers[0].Alive || got.Replicas[0].Waiting == "" || got.Replicas[0].Redundant {
		t.Errorf("after a minute, it says %+v", got)
	}
	if !last.Peers[0].Alive || !last.Replicas[0].Redundant {
		t.Error("it changed the status that the node published")
	}
}

func TestAStatusSaysSoWhileATurnHangs(t *testing.T) {
	if testing.Short() {
		t.Skip("it holds a turn up for seconds")
	}
	d, release := startAlone(t), make(chan struct{})
	awaitHung := func(want bool) {
		for deadline := time.Now().Add(20 * time.Second); strings.Contains(d.Status().NotReady, "stopped taking turns") != want; {
			if time.Now().After(deadline) {
				t.Errorf("it should say that it hangs: %v, and says %q", want, d.Status().NotReady)
				return
			}
			time.Sleep(10 * time.Millisecond)
		}
	}
	d.host.Do(func(*node.Node) { <-release })
	awaitHung(true)
	close(release)
	awaitHung(false)
}
