package driver

import (
	"testing"
	"time"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/node"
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
