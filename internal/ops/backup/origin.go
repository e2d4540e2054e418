package backup

import (
	"slices"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/internal/core/generation"
	"github.com/kestrel-odds/homeward/internal/core/schema"
)

// withEarlierRestore puts at the head of a lineage the restore that a release before protocol 12 made, of which
// the only trace is a note in a log's first entry. A note that is missing, or cannot be read, adds nothing.
func withEarlierRestore(lineage []generation.Summary, note []byte) []generation.Summary {
	origin := new(pb.Origin)
	if len(note) == 0 || origin.UnmarshalVT(note) != nil {
		return lineage
	}
	through := schema.Micros(origin.CompleteBefore.AsTime().UnixMicro())
	earlier := generation.Summary{Generation: generation.OfUpgraded(string(note)), Kind: generation.KindRestored, Through: through, Newest: through}
	if slices.ContainsFunc(lineage, func(g generation.Summary) bool { return g.Generation == earlier.Generation }) {
		return lineage
	}
	return slices.Concat([]generation.Summary{earlier}, lineage)
}

// earlierRestore returns what withEarlierRestore has added to a lineage, if anything.
func earlierRestore(lineage []generation.Summary) []generation.Summary {
	if len(lineage) == 0 || lineage[0].Kind != generation.KindRestored || lineage[0].At != 0 {
		return nil
	}
	return lineage[:1]
}
