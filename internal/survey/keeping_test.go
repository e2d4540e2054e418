package survey

import (
	"cmp"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/survey/surveytest"
)

func TestAStoreIsAsWholeAsItsLeastArchivedShard(t *testing.T) {
	noon := time.Date(2027, 1, 8, 12, 0, 0, 0, time.UTC)
	held := func(shard string, behind time.Duration) *pb.ArchivedShard {
		return &pb.ArchivedShard{Shard: shard, Bytes: 1 << 20, WholeThrough: timestamppb.New(noon.Add(-behind)), Behind: durationpb.New(behind)}
	}
	node := func(name, trouble string, shards ...*pb.ArchivedShard) Node {
		return Node{Name: name, Site: name[:5], status: &pb.GetStatusResponse{Archive: &pb.Archive{Shards: shards, Trouble: trouble}}}
	}
	s := &Survey{Shards: make([]Shard, 2), Nodes: []Node{
		node("north-1", "", held("north/0", time.Second), held("south/0", time.Hour)),
		node("north-2", "", held("south/0", 9*time.Second)),
		node("south-1", "no such bucket", held("north/0", time.Second), &pb.ArchivedShard{Shard: "south/0", EvictedBytes: 3 << 20}),
	}}
	s.Nodes[0].status.BackupAge, s.Nodes[1].status.BackupAge = durationpb.New(9*time.Hour), durationpb.New(3*time.Hour)
	s.Nodes[0].FullInSeconds, s.Nodes[1].FullInSeconds = 90*86400, 40*86400
	s.Stores, s.BackupAgeSeconds = s.describeStores(), s.backupAge()
	const want = `North's store has 2.0 MiB, and is whole through 2027-01-08 11:59:51 UTC, 9 s ago.
South's store has 1.0 MiB (its nodes have evicted 3.0 MiB), and is known to be whole for 1 of 2 shards. It lacks 0.0 KiB of volumes.
The last backup began 3 h ago.
At its recent rate, north-2 is full in 40 days.`
	if got := strings.Join(s.Keeping(), "\n"); got != want {
		t.Errorf("it says:\n%s", got)
	}
	if found := (examination{Survey: s}).storesBehind(); len(found) != 1 || found[0].Happened.Short != "South cannot archive" {
		t.Errorf("its troubles are %v", found)
	}
}

// withStores gives every node of each region what it knows of its store.
func withStores(w *world, north, south *pb.Archive) *Survey {
	statuses := w.Statuses()
	for _, st := range statuses {
		st.Archive = map[string]*pb.Archive{"north": north, "south": south}[st.Node[:5]]
		for _, r := range st.Replicas {
			if st.Archive != nil {
				r.Last, r.Evicted = 1000, 1000*uint64(len(st.Archive.Shards))
			}
			if r.Shard != "north/0" {
				r.Evicted = 0
			}
		}
	}
	return Of(statuses...)
}

// listed describes a shard of 1,000 entries, in volumes of 100. firstLost is zero if the store has them all.
func listed(firstLost uint64, ago time.Duration) *pb.ArchivedShard {
	held := &pb.ArchivedShard{Shard: "north/0", Entries: cmp.Or(firstLost, 1001) - 1, FirstLost: firstLost, EvictedBytes: 1 << 20, ListedAgo: durationpb.New(ago)}
	if firstLost > 0 {
		held.LostEdges = []uint64{firstLost + 100}
	}
	return held
}

func TestAnOldListingDoesNotMakeUpForTheOtherStoresLoss(t *testing.T) {
	south := &pb.Archive{Trouble: "no store has it", Shards: []*pb.ArchivedShard{listed(500, time.Second)}}
	for ago, want := range map[time.Duration]string{time.Second: "Yes, and betting goes on", 5 * time.Minute: "Not certain"} {
		north := &pb.Archive{Shards: []*pb.ArchivedShard{listed(0, ago)}}
		if got := withStores(surveytest.New(), north, south).Diagnose(false).Bets; got.Short != want {
			t.Errorf("with North's store listed %v ago: %v", ago, got)
		}
	}
}

func TestAStoreThatIsCalledWholeGivesTheAgeOfAnOldListing(t *testing.T) {
	held, store := listed(0, 5*time.Minute), Store{site: topology.North, listed: true}
	held.WholeThrough = timestamppb.Now()
	if store.add(held); !strings.HasSuffix(store.describe(1), "last seen there 5 min ago.") {
		t.Error(store.describe(1))
	}
}

func TestAVolumeIsLostOnlyIfNeitherRegionHasIt(t *testing.T) {
	lacking := func(entry uint64) *pb.Archive {
		return &pb.Archive{Trouble: "cannot get it back", Shards: []*pb.ArchivedShard{listed(entry, time.Second)}}
	}
	for inSouth, want := range map[uint64]Level{0: Warning, 900: Warning, 1: Alarm} {
		d := withStores(surveytest.New(), lacking(1), lacking(inSouth)).Diagnose(false)
		if d.Level != want || (d.Bets.Short == "Not certain") != (inSouth == 1) {
			t.Errorf("with entry %d lost in South: %+v", inSouth, d)
		}
	}
}

func TestAStoreThatIsNotKnownIsNeitherEmptyNorLeftOut(t *testing.T) {
	w := surveytest.New()
	loseNorth(w)
	const want = `South's nodes have not learned what its store has since they started.
No node of North answers, so nothing is known of its store.`
	if got := strings.Join(withStores(w, nil, &pb.Archive{Trouble: "it is away"}).Keeping(), "\n"); !strings.HasPrefix(got, want) {
		t.Errorf("it says:\n%s", got)
	}
}

func TestVolumesThatWereCutDifferentlyAreLostIfTheyShareAnEntry(t *testing.T) {
	lacking := func(edges ...uint64) *pb.Archive {
		held := listed(edges[0], time.Second)
		held.LostEdges = edges[1:]
		return &pb.Archive{Trouble: "cannot get it back", Shards: []*pb.ArchivedShard{held}}
	}
	for inSouth, want := range map[[2]uint64]int{{150, 250}: 1, {50, 101}: 1, {50, 100}: 0, {200, 500}: 0, {599, 700}: 1, {600, 700}: 0} {
		if got := withStores(surveytest.New(), lacking(100, 200, 500, 600), lacking(inSouth[:]...)).ShardsWithLostVolumes(); got != want {
			t.Errorf("if South lacks %v, %d shards have lost volumes", inSouth, got)
		}
	}
}

func TestALedgerThatIsBehindItsArchiveIsNotCalledSafe(t *testing.T) {
	held := listed(0, time.Second)
	held.PartedReceipt = "c/receipts/north-0.json"
	d := withStores(surveytest.New(), &pb.Archive{Shards: []*pb.ArchivedShard{held}}, nil).Diagnose(false)
	if d.Level != Alarm || d.Bets.Short != "No" || !strings.Contains(d.Happened.Detail, held.PartedReceipt) {
		t.Errorf("it says %+v", d)
	}
}
