package backup

import (
	"github.com/kestrel-odds/homeward/internal/core/generation"
	"github.com/kestrel-odds/homeward/internal/core/registry"
	"github.com/kestrel-odds/homeward/internal/core/schema"
)

// noteSafeguards takes any of a shard's records.
func (s *shardTally) noteSafeguards(r *schema.Record) error {
	if r.Market != registry.Market {
		return nil
	}
	entry, _, err := registry.EntryOf(r)
	for _, c := range entry.Changes {
		if c.Kind == registry.SafeguardsSet {
			s.safeguardsSet = &c
		}
	}
	return err
}

// safeguards returns those that the ledger had at its end, or zero if it is from before protocol 15. A change in an
// earlier generation does not count against those that the last began with, since a salvage may have cut off a later one.
func (t *tally) safeguards(lineage []generation.Summary) registry.Safeguards {
	var last generation.Summary
	if len(lineage) > 0 {
		last = lineage[len(lineage)-1]
	}
	for _, s := range t.shards {
		if c := s.safeguardsSet; c != nil && (c.Generation == last.Generation || last.Safeguards == registry.Safeguards{}) {
			return c.Safeguards
		}
	}
	return last.Safeguards
}
