package survey

import (
	"strings"
	"testing"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
)

// North is dead, and entry 6 of north/0 has rotted on south-1, which has the only log that is left.
func TestRotInTheLastLogNeedsARestoreOnceASalvageHasFailed(t *testing.T) {
	for name, c := range map[string]struct {
		generation     *pb.Generation
		applied, floor uint64
		want           Action
		says           string
	}{
		"no salvage has been tried":           {nil, 5, 0, Salvage, "may stay stopped after a salvage"},
		"the ledger is stuck at the entry":    {salvaged(), 5, 0, Restore, "Another salvage would end the same way"},
		"its neighbour cannot pass the entry": {salvaged(), 9, 9, Restore, "Another salvage would end the same way"},
		"the rot may be another shard's":      {salvaged(), 9, 0, Salvage, "may stay stopped after a salvage"},
	} {
		statuses := statusesOf(func(w *world) {
			w.Kill("north")
			w.Owners["north/0"] = ""
		})
		for _, s := range statuses {
			if c.generation != nil {
				s.Generation = c.generation
			}
			r := s.Replicas[0]
			r.Last, r.Committed, r.Released, r.Applied, r.Cure = 9, 9, 9, c.applied, pb.Cure_CURE_RECOVER
			switch s.Node {
			case "south-1":
				s.Disk.DamagedEntries = 1
			case "south-2":
				r.Last, r.Committed, r.Applied, r.Floor = 5, 5, 5, &pb.LogEnd{Last: c.floor}
			default:
				r.Base = 9
			}
		}
		if d := Of(statuses...).Diagnose(false); d.LastResort().Action != c.want || !strings.Contains(d.Do.String(), c.says) {
			t.Errorf("%s: it advises %v, as %v", name, d.Do, d.LastResort())
		}
	}
}
