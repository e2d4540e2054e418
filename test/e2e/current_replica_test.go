package e2e

import (
	"os/exec"
	"slices"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/ops/backup"
	"github.com/kestrel-odds/homeward/test/harness"
)

// currentReplica returns a replica's status once that shows every record which has been answered. A status may be 100 ms old.
func (c *cluster) currentReplica(node, market string) *pb.Replica {
	c.t.Helper()
	table, err := exec.Command(harness.Binary(c.t), "heads", "--dir", c.options.Dir).Output()
	harness.Must(c.t, err)
	heads, err := backup.ParseHeads(string(table))
	harness.Must(c.t, err)
	id, _ := topology.ShardOf(market, len(heads)/2)
	head := heads[slices.Index(topology.Shards(len(heads)/2), id)]
	return c.awaitReplica(node, market, "to show its newest record", func(r *pb.Replica) bool { return r.Last >= head.Index })
}
