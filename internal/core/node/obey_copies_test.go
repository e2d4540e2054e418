package node

import (
	"testing"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/generation"
	"github.com/kestrel-odds/homeward/internal/core/shardlog"
)

func TestANodeSavesNoPlanOfAnotherProtocol(t *testing.T) {
	r := emptyRig(t, n1)
	plan := generation.Found(r.cfg.cluster(), []generation.Signer{{Node: n1}}, generation.Occasion{})
	plan.Registry.Protocol--
	_, stopping := r.obey(generation.Request{Step: generation.Stop, Run: 1})
	_, saving := r.obey(generation.Request{Step: generation.Save, Run: 1, Plan: plan})
	r.want("it refuses", []any{stopping == nil, saving != nil, r.lineage.Next == nil}, "[true true true]")
}

// storeless has evicted every entry, and reaches no store.
type storeless struct {
	Disk
	fetches *int
}

func (d storeless) Fetch(topology.ShardID, uint64, uint64, int) ([]shardlog.Entry, error) {
	*d.fetches++
	return nil, shardlog.ErrNoStore
}

func TestASalvageNeedsNoEntryThatHasBeenEvicted(t *testing.T) {
	r, id, fetches := emptyRig(t, n1), topology.Shards(1)[0], 0
	r.disk.disk = storeless{r.disk.disk, &fetches}
	_, err := r.obey(generation.Request{Step: generation.Stop, Run: 1})
	r.want("stopping", err, nil)
	dated, err := r.obey(generation.Request{Step: generation.Date, Shard: id, First: 1, Last: 100})
	r.want("its time, and the reads for that", []any{dated.Newest == 0, fetches, err}, "[true 1 <nil>]")
	read, err := r.obey(generation.Request{Step: generation.Read, Run: 1, Shard: id, First: 5, Last: 5})
	r.want("a read", []any{read.Damaged, read.Evicted, err}, "[true true <nil>]")
}
