package segment

import (
	"fmt"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/base/wire"
	"github.com/kestrel-odds/homeward/internal/core/shardlog"
)

// Graft durably records that volumes hold all of a replica's entries up to its base, so that its log starts at the first.
// epochs are the first of those entries in each epoch. It does nothing if the replica has another base by now.
func (l *Log) Graft(id topology.ShardID, base shardlog.Point, epochs []shardlog.Point) error {
	rec := record{shard: id, kind: grafted, point: base}
	for _, first := range epochs {
		rec.data = appendPoint(rec.data, first)
	}
	l.mu.Lock()
	l.packs = append(l.packs, rec)
	l.mu.Unlock()
	return l.Append(nil)
}

func (o *metadata) graft(rec *record) error {
	var earlier []shardlog.Point
	r := wire.NewReader(rec.data)
	for r.Len() > 0 && r.Err() == nil {
		earlier = append(earlier, readPoint(&r))
	}
	whole := *o
	whole.Base, whole.Packed, whole.Epochs = shardlog.Point{}, o.start(), shardlog.JoinEpochs(earlier, o.Epochs)
	if r.Err() != nil || o.Base != rec.point || !whole.consistent() || !whole.holds(rec.point) {
		return fmt.Errorf("shard %v: its log does not go on from entry %v", rec.shard, rec.point)
	}
	*o = whole
	return nil
}
