package survey

import (
	"fmt"
	"slices"

	"github.com/kestrel-odds/homeward/internal/base/words"
)

// beyondSalvage reports whether only rot holds the stopped shards, and a salvage has already done without all the silent nodes.
// Another would keep the same logs, with the same holes.
func (s *Survey) beyondSalvage(waiting []Shard) bool {
	givenUp := s.Generation.GetWithout()
	mayHaveACopy := func(n Node) bool { return !n.Answered() && !slices.Contains(givenUp, n.Name) }
	if len(s.Generation.salvages()) == 0 || slices.ContainsFunc(s.Nodes, mayHaveACopy) {
		return false
	}
	othersRun := len(waiting) < len(s.Shards)
	return !slices.ContainsFunc(waiting, func(shard Shard) bool {
		// A status does not say which shard is damaged, so this one must show it. A voter may also be below
		// its floor because the salvage has yet to permit the first elections, but then no shard runs.
		risk, _ := s.risk(shard.Name)
		stuck := func(r replica) bool {
			// Without an owner, even a sound replica applies only what it knows to be released.
			cannotReplay := slices.Contains(risk.Damaged, r.node.Name) && r.Applied < min(r.Committed, r.Released)
			cannotCatchUp := othersRun && r.Last < r.Floor.GetLast()
			return inRegion(r.node) && (cannotReplay || cannotCatchUp)
		}
		votersRemain := 2*len(risk.Lost) < risk.Voters && risk.Missing == 0
		return len(risk.Damaged) == 0 || !votersRemain || !slices.ContainsFunc(s.replicas(shard.Name), stuck)
	})
}

// restoreForRot advises on shards that are beyondSalvage.
func (s *Survey) restoreForRot(waiting []Shard) (Answer, Remedy) {
	return Answer{"Restore a backup", fmt.Sprintf(
		"Rotten entries on %v hold up %s, and no node that answers has a sound copy. Another salvage would end the same way. "+
			"First run homeward mend on the newest backup: if that has them, nothing is lost. "+
			"A node that was given up can mend them only if it had rejoined since: start any such node first. Until then, leave the other shards running.",
		s.lastCopiesDamaged(), words.Count(len(waiting), "shard"))}, Remedy{Action: Restore}
}

// ifRotten returns a further sentence for advice to salvage. That ends a witness's tail short of its rot, but keeps a region's log whole.
func (s *Survey) ifRotten() string {
	damaged := s.lastCopiesDamaged().where(inRegion)
	if len(damaged) == 0 {
		return ""
	}
	return fmt.Sprintf(" A shard whose entries are damaged on %v may stay stopped after a salvage, and then needs the restore. Run homeward mend on the newest backup first.", damaged)
}
