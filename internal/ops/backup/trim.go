package backup

import (
	"context"
	"encoding/json"
	"errors"
	"slices"

	"github.com/kestrel-odds/homeward/client"
	"github.com/kestrel-odds/homeward/internal/core/generation"
	"github.com/kestrel-odds/homeward/internal/core/shardlog"
)

// Trim says that a folder carried on in a cluster which was restored from its closed cut.
// The entries beyond the cut stay in the parts, and are no longer of its ledger.
type Trim struct {
	Parts int      `json:"parts"` // How many the folder had then.
	Ends  []uint64 `json:"ends"`  // The cut's last entry in each shard.
}

// trims reports whether an entry of a part lies beyond such a cut.
func (m *Manifest) trims(part, slot int, index uint64) bool {
	return slices.ContainsFunc(m.Trims, func(t Trim) bool { return part < t.Parts && slot < len(t.Ends) && index > t.Ends[slot] })
}

// runFromCut is for a run whose cursor was refused. It returns that refusal unless a trim is the cure.
func (t *backupRun) runFromCut(ctx context.Context, cluster Cluster, interrupted func(error), refusal error) error {
	saved, err := t.readManifest()
	if err != nil {
		return err
	}
	*t.manifest, t.part, t.packer = *saved, nil, nil
	if trimmed, err := t.trimToRestore(ctx, cluster, interrupted); !trimmed {
		return errors.Join(refusal, err)
	}
	return t.run(ctx, cluster, interrupted)
}

// trimToRestore moves the manifest back to its closed cut, in memory, if the cluster was restored from
// this very backup. The manifest is saved only once the cluster has confirmed the new cursor.
func (t *backupRun) trimToRestore(ctx context.Context, cluster Cluster, interrupted func(error)) (trimmed bool, _ error) {
	m := t.manifest
	if restored, err := m.wasRestoredInto(ctx, cluster, interrupted); !restored {
		return false, err
	}
	c, err := t.open(ctx)
	if err != nil {
		return false, err
	}
	kept, err := c.verify(ctx, nil, nil)
	if err == nil {
		c, kept, err = c.restorable(ctx, kept)
	}
	ends, badCursor := m.ends()
	if err = errors.Join(err, badCursor); err != nil || c.leftOut == 0 {
		return false, err
	}
	trim := Trim{Parts: len(m.Parts)}
	m.Heads = make([]shardlog.Place, len(kept.shards))
	for slot, s := range kept.shards {
		trim.Ends, m.Heads[slot], ends.Places[slot] = append(trim.Ends, s.end.Index), s.end, s.place
	}
	m.Trims, m.Cursor = append(m.Trims, trim), ends.String()
	return true, nil
}

func (m *Manifest) wasRestoredInto(ctx context.Context, cluster Cluster, interrupted func(error)) (bool, error) {
	if m.Format < chainedFormat || len(m.Lineage) == 0 {
		return false, nil
	}
	var first *client.LogPage
	var err error
	for first, err = range cluster.ReadLog(ctx, "", interrupted) {
		break
	}
	if err != nil || first == nil {
		return false, err
	}
	var lineage []generation.Summary
	err = json.Unmarshal(first.Lineage, &lineage)
	return slices.ContainsFunc(lineage, func(g generation.Summary) bool {
		return g.Kind == generation.KindRestored && g.Parent == m.Lineage[len(m.Lineage)-1].Generation && int64(g.Through) == m.CompleteBefore.UnixMicro()
	}), err
}
