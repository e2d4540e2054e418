package peer

import (
	"bytes"
	"errors"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kestrel-odds/homeward/internal/base/protocol"
	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/registry"
)

func TestNodesNeedOneVersionInCommon(t *testing.T) {
	ours := protocol.Range{Oldest: 8, Newest: 9}
	for theirs, refusal := range map[protocol.Range]string{
		{Oldest: 6, Newest: 7}:   "install a newer release there",
		{Oldest: 7, Newest: 8}:   "",
		{Oldest: 9, Newest: 10}:  "",
		{Oldest: 10, Newest: 11}: "install a newer release here",
	} {
		got, err := readHello(bytes.NewReader(hello{node: south, speaks: theirs}.encode()), ours)
		if refusal == "" && (err != nil || got.speaks != theirs) {
			t.Errorf("%v: got %v, %v", theirs, got.speaks, err)
		}
		if refusal != "" && (!errors.Is(err, errRefused) || !strings.Contains(err.Error(), refusal)) {
			t.Errorf("%v: got %v, want %q", theirs, err, refusal)
		}
	}
}

func TestABuildFromBeforeTheRangesIsRefusedAsTooOld(t *testing.T) {
	_, err := readHello(bytes.NewReader([]byte{5, 1, 0, 0x41}), protocol.Spoken(0))
	if !errors.Is(err, errRefused) || !strings.Contains(err.Error(), "versions up to 5") {
		t.Errorf("got %v", err)
	}
}

func TestALaterVersionMayAddToTheHello(t *testing.T) {
	want := hello{node: south, boot: 3, speaks: protocol.Spoken(0)}
	longer := append(want.encode(), 0xff)
	longer[1]++
	if got, err := readHello(bytes.NewReader(longer), want.speaks); err != nil || got != want {
		t.Errorf("got %+v, %v", got, err)
	}
}

func TestNodesWithDifferentLeasesTalk(t *testing.T) {
	p := newPair(t, 0)
	n := p.start(north, 1)
	s := p.start(south, 2, func(o *Options) { o.Config.Lease = 2 * time.Second })
	p.reach(n, s, Control, "to South")
	p.reach(s, n, Control, "to North")
}

func TestOnlyAPeerThatAnswersIsKnownToSpeakAVersion(t *testing.T) {
	p := newPair(t, 0)
	n := p.start(north, 1)
	if v := n.Speaks(south); v != 0 {
		t.Errorf("before it started, South spoke %d", v)
	}
	s := p.start(south, 2)
	p.eventually("North knows", func() bool { return n.Speaks(south) == protocol.Newest })
	s.Close()
	p.eventually("North forgets", func() bool { return n.Speaks(south) == 0 })
}

func TestRaisingTheProtocolCutsOffAPeerThatIsTooOld(t *testing.T) {
	p := newPair(t, 0)
	var raisedBy atomic.Uint32
	n := p.start(north, 1, func(o *Options) {
		o.InForce = func() protocol.Version { return protocol.Newest + protocol.Version(raisedBy.Load()) }
	})
	s := p.start(south, 2)
	p.reach(s, n, Live, "before")
	raisedBy.Store(1)
	p.eventually("South says why", s.logged("install a newer release here"))
	p.eventually("South is cut off", func() bool { return !s.Send(north, Live, nil) })
}

// Another command has added south-1 first, at another address.
func TestASecondMachineWithAMembersNameIsTurnedAway(t *testing.T) {
	p := newPair(t, 0)
	added := registry.Founding("", []topology.NodeID{north, witness}).
		With(registry.Change{Kind: registry.NodeAdded, Node: registry.Node{ID: south, PeerAddress: "127.0.0.1:1"}})
	member := p.start(north, 1, func(o *Options) {
		o.Peers = map[topology.NodeID]string{south: "127.0.0.1:1"}
		o.Introductions.Registry = func() *registry.Registry { return added }
	})
	twin := p.start(south, 2)
	p.eventually("North says which to stop", func() bool {
		twin.Send(north, Control, []byte("a vote"))
		member.mu.Lock()
		heard := len(member.received) > 0
		member.mu.Unlock()
		if heard {
			t.Fatal("North took a frame from the twin")
		}
		return member.logged("that member is at 127.0.0.1:1: stop it")()
	})

	member.SetPeers(map[topology.NodeID]string{south: p.config.Nodes[1].PeerAddress})
	p.reach(twin, member, Control, "once North's own file has moved it")
}
