package survey

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/client"
	"github.com/kestrel-odds/homeward/internal/lab/knownissue"
	"github.com/kestrel-odds/homeward/internal/survey/surveytest"
)

// salvaged returns a generation that gave North up.
func salvaged() *pb.Generation {
	at := func(minute int) *timestamppb.Timestamp {
		return timestamppb.New(time.Date(2027, 1, 8, 12, minute, 0, 0, time.UTC))
	}
	return &pb.Generation{
		Id: "000000000000005a", Kind: pb.GenerationKind_GENERATION_KIND_SALVAGED, MadeAt: at(30), Without: []string{"north-1", "north-2"},
		VerifiedThrough: at(1), NewestKept: at(2), Earlier: []*pb.Generation{surveytest.Founded()},
	}
}

// The restore that follows may have lost bets too, so they are safe only since that.
func TestASalvageIsToldForEver(t *testing.T) {
	statuses := statusesOf()
	earlier := salvaged()
	for _, s := range statuses {
		s.Generation = &pb.Generation{Id: "00000000000000b0", Kind: pb.GenerationKind_GENERATION_KIND_RESTORED, Earlier: append(earlier.Earlier, earlier)}
	}
	d := Of(statuses...).Diagnose(false)
	const want = "Generation 000000000000005a was salvaged without north-1 and north-2 at 2027-01-08 12:30:00.000 UTC. The ledger before it is verified through 2027-01-08 12:01:00.000 UTC"
	if len(d.History) != 2 || !strings.HasPrefix(d.History[0], want) || !strings.HasPrefix(d.Bets.Short, "Since the restore") || d.Level != Well {
		t.Errorf("got %+v", d)
	}
}

func TestARegionThatWasGivenUpIsToBeEmptiedBeforeItReturns(t *testing.T) {
	statuses := statusesOf(loseNorth)
	for _, s := range statuses {
		s.Generation = salvaged()
	}
	if do := Of(statuses...).Diagnose(false).Do.String(); !strings.Contains(do, "gave up north-1 and north-2: first move the data folder aside") {
		t.Errorf("it advises: %s", do)
	}
}

// North was given up, and is back with a longer log and a newer list of members.
func TestANodeOfAnEarlierGenerationCountsForNothing(t *testing.T) {
	for owns, level := range map[bool]Level{false: Warning, true: Alarm} {
		statuses := statusesOf(func(w *world) { w.Owners["north/0"] = "south-1" })
		for _, s := range statuses[2:] {
			s.Generation = salvaged()
		}
		statuses[0].RegistryPosition = 9
		if owns {
			statuses[0].Replicas[0].Role, statuses[0].Replicas[0].Epoch = pb.Role_ROLE_OWNING, 99
		}
		s := Of(statuses...)
		d := s.Diagnose(false)
		if s.Shards[0].Owner != "south-1" || d.Level != level || d.Remedy.Action != Empty || !slices.Equal(d.Remedy.Nodes, []string{"north-1", "north-2"}) {
			t.Errorf("North owns a shard of its own: %t. The shards are %+v, and the diagnosis is %+v", owns, s.Shards, d)
		}
		if listed := newest(statuses[0], []Node{{status: statuses[0]}, {status: statuses[2]}}); listed != statuses[2] {
			t.Errorf("the members are taken from %s", listed.Node)
		}
	}
}

func TestACommandThatWasCutShortIsToBeRunAgain(t *testing.T) {
	empty := func(s *pb.GetStatusResponse) { s.Generation, s.Replicas = nil, nil }
	for name, c := range map[string]struct {
		first, others func(*pb.GetStatusResponse)
		want          string
	}{
		"nothing was founded":       {empty, empty, "homeward found"},
		"found stopped one node":    {func(s *pb.GetStatusResponse) { empty(s); s.Stopped = true }, empty, "homeward found"},
		"one node began the ledger": {func(*pb.GetStatusResponse) {}, func(s *pb.GetStatusResponse) { empty(s); s.NextGeneration = surveytest.Founded() }, "homeward found"},
		"salvage stopped one node":  {func(s *pb.GetStatusResponse) { s.Stopped = true }, func(*pb.GetStatusResponse) {}, "homeward salvage --without north"},
		"one node began the salvage": {
			func(s *pb.GetStatusResponse) { s.Generation = salvaged() }, func(s *pb.GetStatusResponse) { s.NextGeneration = salvaged() }, "homeward salvage --without north-1,north-2",
		},
	} {
		statuses := statusesOf(stop, func(w *world) {
			if strings.Contains(c.want, "salvage") {
				w.Kill("north")
			}
		})
		c.first(statuses[0])
		for _, s := range statuses[1:] {
			c.others(s)
		}
		s := Of(statuses...)
		if d := s.Diagnose(false); d.LastResort().Command() != c.want || !strings.Contains(fmt.Sprint(d.Do), c.want) {
			t.Errorf("%s: it advises %v, as %v", name, d.Do, d.LastResort())
		}
		if _, _, err := s.Divide(s.Remedy().Nodes); err != nil {
			t.Errorf("%s: that command would refuse: %v", name, err)
		}
	}
}

func TestASalvageThatLostItsLastLedgerIsNotTakenForAFounding(t *testing.T) {
	statuses := statusesOf(stop, func(w *world) { w.Kill("north") })
	for _, s := range statuses {
		s.Generation, s.Replicas = nil, nil
	}
	statuses[0].NextGeneration = salvaged()
	if remedy := Of(statuses...).Remedy(); remedy.Action != BringBack {
		t.Errorf("it advises %v, although North may have the ledger", remedy)
	}
}

func TestANodeThatDiesInASalvageIsNotGivenUpUnawares(t *testing.T) {
	statuses := statusesOf(stop, func(w *world) { w.Kill("north"); w.Kill("south-2") })
	statuses[0].NextGeneration = salvaged()
	do := Of(statuses...).Diagnose(false).Do
	if !strings.HasPrefix(do.Short, "First bring back") || !strings.Contains(do.Short, "south-2") || !strings.Contains(do.Detail, "may give up answered bets") {
		t.Errorf("it advises %v", do)
	}
}

func TestASalvageNeedsRoomOnEveryNode(t *testing.T) {
	statuses := statusesOf(stop, func(w *world) { w.Kill("north") })
	if err := Of(statuses...).RequireRoom(); err != nil {
		t.Errorf("with room, it gets %v", err)
	}
	statuses[0].Replicas[0].Exhausted = true
	if err := Of(statuses...).RequireRoom(); !strings.Contains(fmt.Sprint(err), statuses[0].Node) {
		t.Errorf("with none on %s, it gets %v", statuses[0].Node, err)
	}
}

func TestANodeOfAReleaseBeforeGenerationsIsNotTakenForAnEmptyOne(t *testing.T) {
	old := serve(t, &pb.GetStatusResponse{Node: "north-1", Release: "v0.1", Protocol: &pb.Protocol{Newest: 11}, Nodes: []*pb.Node{{Name: "north-1"}}})
	if _, err := surveyorOf(client.Node{URL: old}).Take(t.Context()); err == nil || !strings.Contains(err.Error(), "it runs v0.1, which is too old") {
		t.Errorf("got %v", err)
	}
}

func TestAShardThatKeptNoRecordIsVerifiedThroughNoTime(t *testing.T) {
	g := salvaged()
	g.VerifiedThrough, g.ShardsWithoutRecords = nil, 2
	for want, names := range map[string][]string{"no record of north/0 and south/0": {"north/0", "south/0"}, "no record of 2 shards": nil} {
		g.WithoutRecords = names
		if reach := (Generation{g}).Reach(); !strings.Contains(reach, want) || strings.Contains(reach, "verified through") {
			t.Errorf("it says: %s", reach)
		}
	}
}

// South's disks were put back to the copy that was taken before the salvage. Only the witness is of the new generation.
func TestTheOnlyLedgerIsNeverToBeEmptied(t *testing.T) {
	statuses := statusesOf(stop, func(w *world) { w.Kill("north") })
	statuses[2].Generation = salvaged()
	d := Of(statuses...).Diagnose(false)
	for _, trouble := range d.Troubles {
		if trouble.Remedy.Action == Empty {
			t.Errorf("a program would take this step unasked: %v", trouble.Do)
		}
		if last := (Diagnosis{Remedy: trouble.Remedy, IfLost: trouble.IfLost}).LastResort(); last.Action != "" && fmt.Sprint(last.Action, last.Nodes) != "empty[witness-1]" {
			t.Errorf("it advises: %v", trouble.Do)
		}
	}
	statuses[2].Generation, statuses[2].Replicas = nil, nil
	if next := Of(statuses...).Remedy(); d.LastResort().Action != Empty || next.Command() != "homeward salvage --without north,witness-1" {
		t.Errorf("it advises %v, and then %v", d.LastResort(), next)
	}
}

func TestANodeThatBeganASalvageEmptyIsNoLedger(t *testing.T) {
	statuses := statusesOf(stop)
	for _, s := range statuses {
		if !strings.HasPrefix(s.Node, "south") {
			s.Generation = salvaged()
			for _, r := range s.Replicas {
				r.Last = 0
			}
		}
	}
	if d := Of(statuses...).Diagnose(false); !strings.Contains(d.Do.Short, "do not empty south-1") || slices.Contains(d.Remedy.Nodes, "south-1") {
		t.Errorf("it advises %v, as %v", d.Do, d.Remedy)
	}
}

func TestAStoppedNodeOfAClusterThatTakesBetsNeedsNoSalvage(t *testing.T) {
	statuses := statusesOf()
	statuses[1].Stopped = true
	if d := Of(statuses...).Diagnose(false); fmt.Sprint(d.Remedy.Action, d.Remedy.Nodes) != "restart[north-2]" {
		t.Errorf("it advises %v, as %v", d.Do, d.Remedy)
	}
}

// Two runs of found overlapped, and the second died just after it had stopped a node.
func TestAStoppedNodeInASoundClusterNeedsNoSalvage(t *testing.T) {
	statuses := statusesOf(stop)
	statuses[0].Stopped = true
	if remedy := Of(statuses...).Remedy(); remedy.Action != Restart {
		t.Errorf("it advises %v", remedy)
	}
}

func TestAnEmptyNodeNamesTheOwnerThatNoMemberKnowsOf(t *testing.T) {
	statuses := statusesOf(func(w *world) { w.Owners["north/0"] = "south-1" })
	for _, s := range statuses {
		s.Generation = salvaged()
	}
	empty := statuses[1]
	empty.Generation, empty.Peers = nil, append(empty.Peers, &pb.Peer{Node: "north-9", Heard: true, OtherGeneration: "00000000000000f0"})
	if d := Of(statuses...).Diagnose(false); d.Level != Alarm || !slices.Equal(d.Remedy.Nodes, []string{"north-9"}) {
		t.Errorf("the diagnosis is %+v", d)
	}
}

// fitsTwoLosses reports whether a command line that ends one loss's hold ends that of another, which is not among its descendants.
func fitsTwoLosses(t *testing.T, kind pb.GenerationKind, named string) bool {
	loss := func(id string) Generation {
		return Generation{Generation: &pb.Generation{Id: id, Kind: kind, Earlier: []*pb.Generation{surveytest.Founded()}}}
	}
	first, second := loss("a0"), loss("b0")
	if err := first.CheckLoss("a0"); err != nil {
		t.Fatal(err)
	}
	return first.CheckLoss(named) == nil && second.CheckLoss(named) == nil
}

func TestACommandLineFitsOnlyOneRestoreOfABackup(t *testing.T) {
	for _, named := range []string{"a0", ""} {
		if fitsTwoLosses(t, pb.GenerationKind_GENERATION_KIND_RESTORED, named) {
			t.Errorf("--loss %q ends the holds of both", named)
		}
	}
}

func TestACommandLineFitsOnlyOneSalvageOfCopiedDisks(t *testing.T) {
	known := knownissue.Open(t, "a-salvage-of-copies-takes-the-old-file")
	for _, named := range []string{"a0", ""} {
		if fitsTwoLosses(t, pb.GenerationKind_GENERATION_KIND_SALVAGED, named) {
			known.Miss(named == "", "--loss %q ends the holds of both", named)
		}
	}
}
