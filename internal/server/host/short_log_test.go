package host

import (
	"testing"
	"time"

	"github.com/kestrel-odds/homeward/internal/core/call"
	"github.com/kestrel-odds/homeward/internal/lab/knownissue"
	"github.com/kestrel-odds/homeward/internal/storage/index"
)

// North's index covers the lost entry, so South could be rebuilt if it copied files. With so short a log it replays instead.
func TestAShortLogIsRebuiltPastALostEntry(t *testing.T) {
	if testing.Short() {
		t.Skip("it plays minutes of a whole cluster")
	}
	known := knownissue.Open(t, "some-rebuilds-stop-at-a-lost-entry")
	c := newDiskCluster(t, 1, index.Tuning{CheckpointWork: 1 << 12})
	north, south := c.nodes[0], c.nodes[1]
	north.accept(creationOf("north.derby"))
	north.accept(creationOf("north.oaks"))
	north.accept(betOn("north.derby", "the-rotten-bet"))
	for i := range 700 {
		north.accept(betOn("north.oaks", i))
	}
	c.rotEverywhere("the-rotten-bet")
	south.replaceDisk()
	north.kill()
	if a := south.insist(time.Minute, betOn("north.oaks", "a-new-bet")); a.Code != call.OK {
		known.Miss(a.Code.Undecided(), "South cannot take over: a bet on another market gets %q", a.Detail)
	}
}
