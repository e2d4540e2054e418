package e2e

import (
	"testing"

	"github.com/kestrel-odds/homeward/internal/lab/rig"
)

func TestAShardMovesWhereAnOperatorSaysWhileBetsGoOn(t *testing.T) {
	slow(t)
	c := start(t, rig.Options{Spares: 1})
	c.operate("node add north-3")
	stop := c.keepBetting()
	c.mustRefuse("shard move north/0 --to south-1", "at home in north")
	c.mustRefuse("shard move north/900 --to north-1", "no shard north/900")
	c.operate("shard move north/0 --to north-1", "north-1 owns north/0")
	c.operate("shard move north/0 --to north-2", "north-2 owns north/0")
	c.operate("shard move north/0 --to north-3", "north-3 owns north/0") // One of the three has no copy.
	c.operate("shard move north/0 --to north-3", "north-3 owns north/0")
	c.operate("shard move north/0 --back", "owns north/0")
	c.operate("node remove north-3") // The audit expects every node to have every shard.
	c.operate("market name north.final --shard 1", "north.final-")
	stop()
	c.audit("north", "south")
	c.operate("actions", "shard moved", "north/0 to north-3", "north/0 back")
}
