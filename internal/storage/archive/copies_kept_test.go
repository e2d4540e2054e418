package archive_test

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/generation"
	"github.com/kestrel-odds/homeward/internal/core/shardlog"
	"github.com/kestrel-odds/homeward/internal/storage/archive"
	"github.com/kestrel-odds/homeward/internal/storage/archive/archivetest"
	"github.com/kestrel-odds/homeward/internal/storage/volume"
	"github.com/kestrel-odds/homeward/internal/storage/volume/volumetest"
)

// evicting is a region's only node, which keeps no volume that its store has. The other region's store has them all.
type evicting struct {
	*node
	other  *archivetest.Store
	stubs  map[topology.ShardID]map[uint64]bool // By last entry.
	listed map[topology.ShardID]uint64
}

const evictedEntries = 100

func newEvicting(t *testing.T) (*region, *evicting) {
	r := newRegion(t)
	r.nodes = r.nodes[:1]
	r.grow(70)
	r.rounds(1)
	e := &evicting{other: archivetest.New(2), stubs: map[topology.ShardID]map[uint64]bool{}}
	e.other.Files = maps.Clone(r.store.Files)
	for id := range r.logs {
		e.stubs[id] = map[uint64]bool{}
	}
	e.restart(r)
	r.rounds(2)
	e.wantCopyThrough(evictedEntries)
	return r, e
}

func (e *evicting) restart(r *region) {
	e.node, e.listed = r.boot(r.nodes[0].Self), map[topology.ShardID]uint64{}
	e.Options.Disk, e.KeepLocal, e.Library = e, 0, archive.NewLibrary(r.Context(), "c", r.store, e.other)
	r.nodes[0] = e.node
}

func (e *evicting) wantCopyThrough(entry uint64) {
	e.region.Helper()
	st := e.Status()
	if got := e.listed[firstShard]; got != entry || len(st.Shards) == 0 || (len(st.Shards[0].Lost) == 0) != (entry == evictedEntries) {
		e.region.Fatalf("the store counts as a copy through entry %d, and not %d. The node says %+v", got, entry, st)
	}
}

func (e *evicting) Volumes(id topology.ShardID) ([]volume.Name, error) {
	names, err := e.node.Volumes(id)
	for i := range names {
		names[i].Stub = e.stubs[id][names[i].Last]
	}
	return names, err
}

func (e *evicting) Describe(id topology.ShardID, name volume.Name) (volume.Summary, int64, error) {
	summary, size, err := e.node.Describe(id, name)
	summary.Newest = 0
	return summary, size, err
}

func (e *evicting) Evict(id topology.ShardID, name volume.Name) error {
	e.stubs[id][name.Last] = true
	return nil
}

func (e *evicting) Recall(id topology.ShardID, name volume.Name, _ func(int) error) error {
	if err := readEvicted(e.region.T, e.Library, e.region.logs[id], name.Last); err != nil {
		return fmt.Errorf("%w: %v", shardlog.ErrNoStore, err)
	}
	delete(e.stubs[id], name.Last)
	return nil
}

func (e *evicting) Evicted() map[topology.ShardID]uint64 {
	ends := map[topology.ShardID]uint64{}
	for id, stubs := range e.stubs {
		for last := range stubs {
			ends[id] = max(ends[id], last)
		}
	}
	return ends
}

func (e *evicting) Entries(id topology.ShardID, lo, hi uint64, maxBytes int) ([]shardlog.Entry, error) {
	if e.stubs[id][(lo+9)/10*10] {
		return nil, shardlog.ErrArchived
	}
	return e.node.Entries(id, lo, hi, maxBytes)
}

func (e *evicting) Listed(id topology.ShardID, through uint64)              { e.listed[id] = through }
func (*evicting) AskPeers(topology.ShardID, volume.Name, error)             {}
func (*evicting) Indexed(_ topology.ShardID, wanted uint64) (uint64, error) { return wanted, nil }

func TestAnyFileThatItsServerWillNotGiveIsRepaired(t *testing.T) {
	r, e := newEvicting(t)
	for _, name := range slices.Concat(r.store.Names(".volume"), r.store.Names(".piece"), r.store.Names(".json")) {
		r.store.BreaksOff[name] = true
		if r.rounds(3); r.store.BreaksOff[name] {
			t.Fatalf("%s was not written again: %+v", name, e.Status())
		}
		e.wantCopyThrough(evictedEntries)
	}
	r.wantWhole()
}

func TestAVolumeThatItsServerWillNotGiveIsNoCopy(t *testing.T) {
	r, e := newEvicting(t)
	r.store.BreaksOff[r.store.Names(".volume")[3]], e.other.Gone = true, true
	r.rounds(2)
	e.wantCopyThrough(30)
	e.other.Gone = false
	r.rounds(1)
	e.wantCopyThrough(evictedEntries)
}

func TestAStoreThatCannotBeListedIsNoCopy(t *testing.T) {
	for name, set := range map[string]func(*archivetest.Store, bool){
		"destroyed": func(s *archivetest.Store, on bool) { s.Gone = on },
		"hung":      func(s *archivetest.Store, on bool) { s.Hangs = map[bool]float64{true: 1}[on] },
	} {
		t.Run(name, func(t *testing.T) {
			r, e := newEvicting(t)
			set(r.store, true)
			r.rounds(1)
			if e.wantCopyThrough(0); !e.Status().Shards[0].ListedAt.IsZero() {
				t.Errorf("an earlier listing still says that the store answers: %+v", e.Status())
			}
			e.restart(r)
			r.rounds(1)
			e.wantCopyThrough(0)
			set(r.store, false)
			r.rounds(1)
			if e.wantCopyThrough(evictedEntries); e.Status().DamagedFiles > 0 {
				t.Errorf("a file was blamed: %+v", e.Status())
			}
		})
	}
}

func TestANodeThatRestartsIntoAStoppedShardReportsALostVolume(t *testing.T) {
	r, e := newEvicting(t)
	name := r.store.Names("volumes/north-0/")[2]
	delete(r.store.Files, name)
	e.restart(r)
	e.noHorizon, e.ownersDown, e.other.Gone = true, true, true
	before := maps.Clone(r.store.Files)
	r.rounds(1)
	e.wantCopyThrough(20)
	e.other.Gone = false
	r.rounds(1)
	before[name] = e.other.Files[name]
	if e.wantCopyThrough(evictedEntries); !maps.EqualFunc(r.store.Files, before, slices.Equal) {
		t.Error("it wrote more than the lost volume")
	}
}

func TestVolumesThatAreLostForGoodStopNoOtherRepair(t *testing.T) {
	r, e := newEvicting(t)
	names := r.store.Names("volumes/north-0/")
	for _, name := range names[:9] {
		delete(r.store.Files, name)
		delete(e.other.Files, name)
	}
	delete(r.store.Files, names[9])
	if r.rounds(3); r.store.Files[names[9]] == nil {
		t.Errorf("%s was not put back: %+v", names[9], e.Status())
	}
}

func TestAReceiptOfALostLogIsNeverReplaced(t *testing.T) {
	for _, entries := range []int{20, 35, 60} { // The new log is shorter, as long, or longer.
		r := newRegion(t)
		r.nodes = r.nodes[:1]
		r.rounds(1)
		for loss := range uint64(2) {
			before := maps.Clone(r.store.Files)
			receipts := r.store.Names("receipts/north-0")
			r.logs[firstShard] = volumetest.NewLog(firstShard, 99+loss)
			r.logs[firstShard].Grow(entries)
			for range 2 {
				r.nodes[0] = r.boot(r.nodes[0].Self)
				r.rounds(2)
			}
			for _, name := range receipts {
				if !slices.Equal(r.store.Files[name], before[name]) {
					t.Fatalf("with %d entries, %s was replaced", entries, name)
				}
			}
			st := r.nodes[0].Status().Shards
			if st[0].Parted == "" || st[1].Parted != "" || !st[0].Through.Equal(r.now) || len(r.store.Names("receipts/north-0")) != len(receipts)+1 {
				t.Fatalf("with %d entries the node says %+v, and the store has %v", entries, st, r.store.Names("receipts"))
			}
		}
		for _, name := range r.store.Names("receipts/north-0") {
			delete(r.store.Files, name)
		}
		if r.rounds(1); r.nodes[0].Status().Shards[0].Parted != "" {
			t.Error("the alarm outlasts the receipts")
		}
	}
}

func TestAReceiptOfEntriesThatHaveSinceBeenEvictedIsReplaced(t *testing.T) {
	r, e := newEvicting(t)
	r.grow(30)
	e.restart(r)
	e.ownersDown = true // So it evicts, and writes no receipt.
	r.rounds(2)
	e.ownersDown = false
	if r.rounds(1); len(r.store.Names("receipts")) != 2 || e.Status().Shards[0].Parted != "" {
		t.Errorf("the store has %v", r.store.Names("receipts"))
	}
	r.wantWhole()
}

func TestNoTimePassesOnAReceiptThatTheStoreDropped(t *testing.T) {
	r := newRegion(t)
	r.rounds(1)
	whole := r.now
	r.store.Forgets = 1
	if r.rounds(1); !r.nodes[0].Status().Shards[0].Through.Equal(whole) {
		t.Errorf("the node says %+v", r.nodes[0].Status())
	}
}

func TestAStoreInTroubleHidesNoRollback(t *testing.T) {
	for _, takesNoUpload := range []bool{false, true} {
		r := newRegion(t)
		r.nodes = r.nodes[:1]
		r.rounds(1)
		name := r.store.Names("receipts/north-0")[0]
		before := r.store.Files[name]
		r.logs[firstShard].Entries = r.logs[firstShard].Entries[:25]
		r.nodes[0] = r.boot(r.nodes[0].Self)
		if takesNoUpload {
			r.store.Forgets = 1
		} else {
			r.store.BreaksOff[name] = true
		}
		r.rounds(2)
		clear(r.store.BreaksOff)
		if r.rounds(1); !slices.Equal(r.store.Files[name], before) || r.nodes[0].Status().Shards[0].Parted != name {
			t.Errorf("the node says %+v, and the receipt %s", r.nodes[0].Status(), r.store.Files[name])
		}
	}
}

func TestAReturnToAnEarlierGenerationRaisesTheAlarm(t *testing.T) {
	r := newRegion(t)
	r.nodes = r.nodes[:1]
	r.rounds(1)
	r.lineage = append(r.lineage, generation.Summary{Generation: 8})
	r.logs[firstShard].Grow(3)
	if r.rounds(1); r.nodes[0].Status().Shards[0].Parted != "" {
		t.Fatal("a salvage raised it")
	}
	later := r.store.Names("receipts/north-0")[1]
	r.lineage, r.logs[firstShard].Entries = r.lineage[:1], r.logs[firstShard].Entries[:35]
	r.nodes[0] = r.boot(topology.Node(topology.North, 2))
	r.rounds(2)
	if st := r.nodes[0].Status().Shards; st[0].Parted != later || st[1].Parted != "" || !st[0].Through.Equal(r.now) {
		t.Fatalf("the node says %+v", st)
	}
	delete(r.store.Files, later)
	if r.rounds(1); r.nodes[0].Status().Shards[0].Parted != "" {
		t.Error("the alarm outlasts the receipt")
	}
}

func TestAnIdentityIsRepairedAlthoughAReceiptHasRottedToo(t *testing.T) {
	r := newRegion(t)
	r.rounds(1)
	before := r.store.Files["c/store.json"]
	r.store.BreaksOff["c/store.json"], r.store.BreaksOff[r.store.Names("receipts/")[0]] = true, true
	if r.rounds(2); slices.Equal(r.store.Files["c/store.json"], before) {
		t.Errorf("the node says %q", r.nodes[0].Status().Trouble)
	}
}
