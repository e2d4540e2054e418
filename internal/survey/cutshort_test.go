package survey

import (
	"fmt"
	"strings"
	"testing"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/internal/base/protocol"
	"github.com/kestrel-odds/homeward/internal/base/topology"
)

// risksBesideACutShortRecovery plans for two stopped shards and an empty witness. South-1 has begun a recovery of
// north/0 from entry 5, and north-1 has 50 entries of that. The arguments say where the logs of south/0 end, and who is its voter in South.
func risksBesideACutShortRecovery(t *testing.T, inNorth, inSouth uint64, voter string, changes ...func(*Survey)) string {
	plan, err := planBesideACutShortRecovery(inNorth, inSouth, voter, changes...)
	if err != nil {
		t.Fatal(err)
	}
	return fmt.Sprint(plan.Risks)
}

func planBesideACutShortRecovery(inNorth, inSouth uint64, voter string, changes ...func(*Survey)) (Recovery, error) {
	log := func(shard, south string, last uint64) *pb.Replica {
		r := &pb.Replica{Shard: shard, Voters: []string{"north-1", south, "witness-1"}, Waiting: "waiting for an owner", LostData: last == 0}
		if last > 0 {
			r.Grant, r.LastEpoch, r.Last, r.Committed = &pb.Grant{Epoch: 1}, 1, last, last
		}
		return r
	}
	cutShort := log("north/0", "south-1", 5)
	cutShort.BeforeRecovery, cutShort.BeforeRecoveryEpoch = 5, 1
	cutShort.Last, cutShort.LastEpoch = 7, uint64((topology.Eras/256+1).Start()+1)
	replicas := map[string][]*pb.Replica{
		"north-1":   {log("north/0", "south-1", 50), log("south/0", voter, inNorth)},
		"south-1":   {cutShort},
		"witness-1": {log("north/0", "south-1", 0), log("south/0", voter, 0)},
	}
	replicas[voter] = append(replicas[voter], log("south/0", voter, inSouth))
	var nodes []Node
	for _, name := range []string{"north-1", "south-1", "south-2", "witness-1"} {
		n := answering(name, &pb.Replica{})
		n.status.Routes, n.status.Replicas = []*pb.Route{{Shard: "north/0"}, {Shard: "south/0"}}, replicas[name]
		nodes = append(nodes, n)
	}
	seen := summarize(allHeard(nodes...))
	for _, change := range changes {
		change(seen)
	}
	return seen.PlanRecovery([]string{"witness-1"})
}

// North may yet find that an entry has rotted, of which South has the last sound copy.
func TestNoLogGivesWayToADiskThatIsStillBeingChecked(t *testing.T) {
	for _, verified := range []bool{false, true} {
		var seen *Survey
		_, err := planBesideACutShortRecovery(20, 20, "south-1", func(s *Survey) {
			seen = s
			for _, r := range s.replicas("north/0") {
				r.Role = pb.Role_ROLE_UNVOUCHED
				r.Waiting += "; run homeward recover --without witness-1"
			}
			s.Node("north-1").status.Disk = &pb.Disk{Verified: verified}
			s.Node("south-1").status.Disk = &pb.Disk{}
		})
		if waits := err != nil && strings.Contains(err.Error(), "north-1 is still checking its disk"); waits == verified {
			t.Errorf("verified: %v; got %v", verified, err)
		}
		if advice := seen.unblock(seen.Waiting()).String(); strings.Contains(advice, "Wait for the disks") == verified {
			t.Errorf("verified: %v; status says %s", verified, advice)
		}
	}
}

func TestRecoverHasNobodyEmptyANodeThatIsAheadInAnotherShard(t *testing.T) {
	for inSouth, want := range map[uint64]string{20: "move the data of south-1 aside", 21: "Do not empty south-1, which may have the only copy of entries of south/0"} {
		if said := risksBesideACutShortRecovery(t, 20, inSouth, "south-1"); !strings.Contains(said, want) {
			t.Errorf("with %d entries in South, recover says %s", inSouth, said)
		}
	}
}

func TestRecoverListsTheOtherShardsOfANodeThatMaySetItsDiskAside(t *testing.T) {
	if said := risksBesideACutShortRecovery(t, 20, 8, "south-2"); !strings.Contains(said, "south/0: any entries after 8 may be gone, since they are only on north-1") {
		t.Errorf("recover says %s", said)
	}
	if said := risksBesideACutShortRecovery(t, 20, 20, "south-2"); strings.Contains(said, "south/0") {
		t.Errorf("South has all of south/0, and recover says %s", said)
	}
}

func TestRecoverSetsAsideOnlyALogWhoseRecordsAreAllElsewhere(t *testing.T) {
	north := func(s *Survey) *pb.GetStatusResponse { return s.Node("north-1").status }
	south := func(s *Survey) *pb.Replica { return s.Node("south-1").status.Replicas[0] }
	upToDate := func(s *Survey) {
		s.Protocol = uint32(protocol.LoneLogs)
		south(s).BeforeRecoveries, south(s).NoRecordSinceRecovery = []*pb.LogEnd{{Last: 5, Epoch: 1}}, true
	}
	for name, c := range map[string]struct {
		change func(*Survey)
		want   bool
	}{
		"North has them":         {func(*Survey) {}, true},
		"an earlier protocol":    {func(s *Survey) { s.Protocol-- }, false},
		"it has made a record":   {func(s *Survey) { south(s).NoRecordSinceRecovery = false }, false},
		"North's disk is rotten": {func(s *Survey) { north(s).Disk = &pb.Disk{DamagedEntries: 1} }, false},
		"North has another ledger": {func(s *Survey) {
			other := north(s).Replicas[0]
			other.LastEpoch = uint64((topology.Eras/300 + 1).Start() + 1)
			other.Grant.Epoch = other.LastEpoch
		}, false},
	} {
		said := risksBesideACutShortRecovery(t, 20, 21, "south-1", upToDate, c.change)
		if strings.Contains(said, "sets aside that one log") != c.want {
			t.Errorf("%s: recover says %s", name, said)
		}
	}
}
