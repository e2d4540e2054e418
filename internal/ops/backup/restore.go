package backup

import (
	"context"
	"errors"
	"fmt"
	"time"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/ledger"
	"github.com/kestrel-odds/homeward/internal/core/placement"
	"github.com/kestrel-odds/homeward/internal/core/shard"
	"github.com/kestrel-odds/homeward/internal/server/config"
)

// Restore writes a backup onto the first disks of a cluster that has never been
// started, all of which must be on this machine. It returns what the cluster will
// say of its origin.
func (f Folder) Restore(ctx context.Context, c *config.Config) (*pb.Origin, error) {
	for _, n := range c.Nodes {
		if err := checkUnused(c, n); err != nil {
			return nil, err
		}
	}
	m, origin, err := f.verify(ctx)
	switch {
	case err != nil:
		return nil, err
	case m.Cluster == c.Cluster:
		return nil, fmt.Errorf("the backup is of cluster %s itself, and can go only into a new one: run homeward init", c.Cluster)
	case len(origin.Shards) != 2*c.Shards:
		return nil, fmt.Errorf("the backup has %d shards for each home, and the new cluster %d: run homeward init again with --shards %[1]d", len(origin.Shards)/2, c.Shards)
	}
	disks, err := stageDisks(c)
	if err == nil {
		err = f.fill(ctx, m, origin, c, disks)
	}
	if err = errors.Join(err, disks.close()); err != nil {
		return nil, errors.Join(err, disks.discard())
	}
	return origin, disks.install()
}

// restoredShard is one shard's log on its way to its founders.
type restoredShard struct {
	shard.Restoration
	founders []topology.NodeID
	disks    disks
}

func (f Folder) fill(ctx context.Context, m *Manifest, origin *pb.Origin, c *config.Config, disks disks) error {
	note, err := origin.MarshalVT()
	if err != nil {
		return err
	}
	layout := placement.Layout{Nodes: c.FounderIDs(), Copies: c.Copies, Seats: c.Seats}
	var shards []*restoredShard
	for _, id := range topology.Shards(c.Shards) {
		s := &restoredShard{Restoration: shard.Restoration{Shard: id}, founders: layout.Replicas(id), disks: disks}
		if err := s.write(s.Begin(note)); err != nil {
			return err
		}
		shards = append(shards, s)
	}
	err = f.eachBatch(ctx, m, func(b *pb.LogBatch) error {
		if int(b.Shard) >= len(shards) {
			return damaged("it has changed since it was verified")
		}
		s := shards[b.Shard]
		return s.write(s.Add(topology.Epoch(b.Epoch), b.Records))
	})
	if err != nil {
		return err
	}
	for _, s := range shards {
		if err := s.finish(); err != nil {
			return err
		}
	}
	return nil
}

// write gives w to every full replica.
func (s *restoredShard) write(w shard.Write) error {
	for _, node := range s.founders {
		if node.Site().IsRegion() {
			if err := s.disks[node].write(w); err != nil {
				return err
			}
		}
	}
	return nil
}

func (s *restoredShard) finish() error {
	now := ledger.Micros(time.Now().UnixMicro())
	for _, node := range s.founders {
		if err := s.disks[node].write(s.Finish(node, s.founders, now)); err != nil {
			return err
		}
	}
	return nil
}
