package survey

import (
	"fmt"
	"strings"
	"testing"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
)

// Every log ends at entry 5 of epoch 1 and is committed up to 4, but for the change that a case makes to one node's.
func TestOnlyWhatARecoveryIsSureToKeepIsDated(t *testing.T) {
	for name, c := range map[string]struct {
		node   string
		change func(*pb.Replica)
		want   string
	}{
		"the longest log has lost data": {"north-1", func(r *pb.Replica) { r.Last, r.LostData = 9, true }, "south-1:5 south-2:5 witness-1:5"},
		"the longest log is no voter's": {"north-3", func(r *pb.Replica) { r.Last = 9 }, "north-1:5 south-1:5 south-2:5 witness-1:5"},
		"the longest log need not vote": {"north-1", func(r *pb.Replica) { r.Last = 9 }, "north-1:5 south-1:5 south-2:5 witness-1:5"},
		"the longest log must win":      {"witness-1", func(r *pb.Replica) { r.Last = 9 }, "north-1:5 south-1:5 south-2:5 witness-1:9"},
		"a later epoch must win":        {"south-1", func(r *pb.Replica) { r.LastEpoch = 2 }, "north-1:4 south-1:5 south-2:4 witness-1:4"},
		"a later epoch may win":         {"north-1", func(r *pb.Replica) { r.LastEpoch = 2 }, "north-1:4 south-1:4 south-2:4 witness-1:4"},
	} {
		var voters []string
		statuses := statusesOf(stop, func(w *world) {
			voters, w.Names = w.Names, append(w.Names, "north-3")
			w.Kill("north-2")
		})
		for _, s := range statuses {
			r := s.Replicas[0]
			r.Voters, r.LastEpoch, r.Last, r.Committed = voters, 1, 5, 4
			if s.Node == c.node {
				c.change(r)
			}
		}
		var got []string
		for _, log := range Of(statuses...).KeptLogs([]string{"north-1", "north-2"}) {
			got = append(got, fmt.Sprintf("%s:%d", log.Node.Name, log.Last))
		}
		if strings.Join(got, " ") != c.want {
			t.Errorf("%s: it dates %v", name, got)
		}
	}
}
