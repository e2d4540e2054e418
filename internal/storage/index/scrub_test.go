package index

import (
	"errors"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/ledger"
	"github.com/kestrel-odds/homeward/internal/core/ledger/ledgertest"
	"github.com/kestrel-odds/homeward/internal/core/schema"
	"github.com/kestrel-odds/homeward/internal/core/shard"
	"github.com/kestrel-odds/homeward/internal/core/shardlog"
	"github.com/kestrel-odds/homeward/internal/storage/background"
	"github.com/kestrel-odds/homeward/internal/storage/files/memfs"
)

// replica is a real ledger, with its log in memory and its index on a simulated disk.
type replica struct {
	t      *testing.T
	fs     *memfs.FS
	tasks  background.Manual
	store  *Store
	index  *shardIndex
	ledger *ledger.Ledger

	entries []shardlog.Entry
	logErr  error
	hole    uint64 // An entry that cannot be read. If there is one, the whole log is known to be committed.
	tuning  Tuning
	oldRuns bool // Its runs have no epoch, as before format 5.
	rng     *rand.Rand
	records map[schema.Key]schema.Record

	epoch     topology.Epoch // Of the entries that it grows.
	holeAfter uint64         // Unless it is zero, the hole begins after this entry.
}

const pageSize = 4096

// scrubTuning checkpoints often, so that a few thousand records make runs of several tiers.
var scrubTuning = Tuning{CheckpointWork: 1500, PageBytes: pageSize, ChunkBytes: 64 * pageSize, PageCacheBytes: 1, MarketCacheBytes: 1}

func newReplica(t *testing.T) *replica {
	rng := rand.New(rand.NewPCG(1, 2))
	r := &replica{t: t, fs: memfs.New(rng), rng: rng, tuning: scrubTuning, epoch: 1, records: map[schema.Key]schema.Record{}}
	r.boot()
	t.Cleanup(func() { must(t, r.store.Close()) })
	return r
}

func (r *replica) boot() {
	if r.store != nil {
		must(r.t, r.store.Close())
	}
	var err error
	r.store, err = Open("/index", Options{FS: r.fs, Runner: &r.tasks, Random: r.rng.Uint64, Tuning: r.tuning})
	must(r.t, err)
	stored := shardlog.Stored{Last: uint64(len(r.entries))}
	for i, e := range r.entries {
		if i == 0 || e.Epoch != r.entries[i-1].Epoch {
			stored.Epochs = append(stored.Epochs, e.Point)
		}
	}
	if r.hole != 0 {
		stored.State = shard.Restored(0, r.entries[len(r.entries)-1].Place()).State
	}
	index, err := r.store.Shard(topology.Shard(topology.North, 0), stored, r)
	must(r.t, err)
	r.index = index.(*shardIndex)
	r.ledger, err = ledger.Load(ofFormat{r.index, r}, r)
	must(r.t, err)
}

// ofFormat is an index that writes old runs while its replica asks for them.
type ofFormat struct {
	*shardIndex
	r *replica
}

func (x ofFormat) Checkpoint(c ledger.Checkpoint) error {
	if x.r.oldRuns {
		c.Epoch = 0
	}
	return x.shardIndex.Checkpoint(c)
}

func (r *replica) Entries(lo, hi uint64, _ int) ([]shardlog.Entry, error) {
	if r.logErr != nil {
		return nil, r.logErr
	}
	if lo == r.hole || r.holeAfter != 0 && r.holeAfter < lo && lo < r.hole {
		return nil, ledger.ErrMending
	}
	return r.entries[lo-1 : min(hi-1, lo+6)], nil
}

func (r *replica) Cached(uint64) (topology.Epoch, []byte, bool) { return 0, nil, false }

func (r *replica) Read(entry uint64) (topology.Epoch, []byte, error) {
	return 1, r.entries[entry-1].Batch(), nil
}

// grow applies entries of random requests.
func (r *replica) grow(entries int) {
	draft := r.ledger.BeginDraft(2)
	defer r.ledger.DropDraft()
	for range entries {
		for range 100 {
			req := ledgertest.RandomRequest(r.rng, 1e15)
			if r.rng.IntN(4) == 0 {
				req = ledgertest.OnShortLivedMarket(r.rng, req, 20*len(r.entries))
			}
			if _, known := r.records[req.Key]; !known {
				if !r.ledger.CanDecide(&req) {
					if _, err := ledgertest.Prepare(r.ledger, &req); errors.Is(err, ledger.ErrMending) {
						continue
					}
				}
				draft.Decide(&req, 1e15)
			}
		}
		e := shardlog.Unchained(shardlog.Point{Index: uint64(len(r.entries) + 1), Epoch: r.epoch}, draft.Seal(nil))
		r.entries = append(r.entries, e)
		must(r.t, r.ledger.Apply(e.Index, e.Epoch, e.Batch(), func(records []*schema.Record, _ []ledger.Packed, _ []uint64) {
			for _, rec := range records {
				r.records[rec.Key] = *rec
			}
		}))
		r.tasks.Advance(time.Minute)
	}
}

// scrubFor steps for as long as the rests add up to d.
func (r *replica) scrubFor(d time.Duration) {
	for d > 0 {
		d -= r.store.Scrub()
		r.tasks.Advance(time.Minute)
	}
}

// findAll returns how many keys cannot be looked up just now. No other may be missed.
func (r *replica) findAll() (undecided int) {
	r.t.Helper()
	for key, want := range r.records {
		got, _, found, err := ledgertest.Find(r.ledger, key)
		if errors.Is(err, ledger.ErrMending) {
			undecided++
		} else if err != nil || !found || !reflect.DeepEqual(got, want) {
			r.t.Fatalf("key %v gave %+v, %t, %v", key, got, found, err)
		}
	}
	return undecided
}

// readAll reads every market from its end to its start.
func (r *replica) readAll() {
	counts := map[string]int{}
	for key := range r.records {
		counts[key.Market]++
	}
	for market, count := range counts {
		view, err := ledgertest.Read(r.ledger, market, 0, count)
		must(r.t, err)
		var escrow int64
		for _, rec := range view.Records {
			if escrow += rec.Liability; rec != r.records[rec.Key] {
				r.t.Fatalf("read %+v", rec)
			}
		}
		if int(view.Position) != count || view.Escrow != escrow {
			r.t.Fatalf("%s is at position %d with escrow %d, want %d and %d", market, view.Position, view.Escrow, count, escrow)
		}
	}
}

// itemsOf returns the tag and entry of each of a run's links, in a fixed order. Whether a
// link knows its previous entry depends on what was in memory: readAll checks those.
func itemsOf(t *testing.T, r *run) (links [][2]uint64) {
	c, err := newCursor(r, r.links())
	for ; err == nil && len(c.items) > 0; err = c.advance() {
		links = append(links, [2]uint64{c.items.key(), readLink(c.items.value()).Entry})
	}
	must(t, err)
	slices.SortFunc(links, func(a, b [2]uint64) int { return slices.Compare(a[:], b[:]) })
	return links
}

func TestRotAnywhereInARunIsFoundAndRebuiltWithNoRestart(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes several seconds of a core")
	}
	for name, where := range map[string]func(*run) []uint64{
		"first page":         func(*run) []uint64 { return []uint64{0} },
		"root of the links":  func(r *run) []uint64 { return []uint64{r.linkPages*pageSize - 1} },
		"first page of rows": func(r *run) []uint64 { return []uint64{r.linkPages*pageSize + 5} },
		"last page":          func(r *run) []uint64 { return []uint64{r.stateAt() - 1} },
		"state":              func(r *run) []uint64 { return []uint64{r.stateAt() + 5} },
		"footer":             func(r *run) []uint64 { return []uint64{r.size() - 1} },
		"all over": func(r *run) (offsets []uint64) {
			for at := uint64(0); at < r.size(); at += 2*pageSize - 700 {
				offsets = append(offsets, at)
			}
			return append(offsets, r.stateAt())
		},
	} {
		for _, unreadable := range []bool{false, true} {
			t.Run(name, func(t *testing.T) {
				r := newReplica(t)
				r.grow(90)
				r.scrubFor(time.Second)
				var before [][][2]uint64
				for _, run := range r.index.runs {
					before = append(before, itemsOf(t, run))
					for _, at := range where(run) {
						if unreadable {
							must(t, r.fs.FailReads(run.path, int64(at), 1))
						} else {
							must(t, r.fs.FlipBit(run.path, int64(at), 0))
						}
					}
				}
				r.scrubFor(10 * time.Second)
				for i, run := range r.index.runs {
					if !slices.Equal(itemsOf(t, run), before[i]) {
						t.Fatalf("run %d of %d has other items than before", i, len(before))
					}
				}
				if len(before) < 2 || r.findAll() > 0 || r.store.DamagedRuns() > 0 {
					t.Fatalf("%d of %d runs are still damaged", r.store.DamagedRuns(), len(before))
				}

				// The states are right if the ledger can carry on from them.
				saved := r.index.saved
				if r.boot(); r.ledger.Applied() != saved {
					t.Fatalf("restored entry %d, want %d", r.ledger.Applied(), saved)
				}
				for _, e := range r.entries[saved:] {
					must(t, r.ledger.Apply(e.Index, 1, e.Batch(), nil))
				}
				r.grow(5)
				r.findAll()
				r.readAll()
			})
		}
	}
}

func TestWhileARunWaitsToBeRebuiltOnlyItsBadPagesFail(t *testing.T) {
	r := newReplica(t)
	r.grow(20)
	newest := r.index.runs[len(r.index.runs)-1]
	must(t, r.fs.FlipBit(newest.path, 7, 0))
	// A later key fails too if the bad page is where an earlier record of it would be linked.
	onIt, behindIt := 0, 0
	for _, e := range r.entries[newest.after:] {
		must(t, ledger.EachTag(newest.salt, 0, e.Epoch, e.Batch(), func(tag ledger.Tag) {
			s := seek{run: newest, starts: []uint64{uint64(tag)}, visit: func(uint64, []byte) bool { return false }}
			if err := s.through(newest.links()); err != nil && e.Index <= newest.last {
				onIt++
			} else if err != nil {
				behindIt++
			}
		}))
	}
	if undecided := r.findAll(); undecided == 0 || onIt > pageSize/8 || undecided > onIt+behindIt {
		t.Fatalf("%d of %d keys cannot be looked up, with %d on the bad page and %d behind it", undecided, len(r.records), onIt, behindIt)
	}
	r.grow(90) // Its tier cannot be merged meanwhile.

	r.logErr = ledger.ErrMending
	r.scrubFor(5 * time.Second)
	if r.logErr = nil; r.findAll() == 0 {
		t.Fatal("the run was rebuilt without the log")
	}
	r.scrubFor(5 * time.Second)
	if _, count := r.index.tier(0); r.findAll() > 0 || count >= mergeWidth {
		t.Fatalf("%d runs are damaged, and %d wait to be merged", r.store.DamagedRuns(), count)
	}
}

// A shard may leave its node while a checkpoint waits to be written. That must not stop the node.
func TestACheckpointOutlivesTheEntriesThatItsReplicaForgets(t *testing.T) {
	r := newReplica(t)
	r.logErr = shardlog.ErrForgotten
	c := &checkpoint{index: r.index, span: span{last: 1}}
	if f, err := c.begin(); err != nil || f.fingerprint != noFingerprint {
		t.Errorf("it begins with %+v, and %v", f, err)
	}
}

func TestDamageThatIsMetAtBootCostsNoRunAndNoFilter(t *testing.T) {
	r := newReplica(t)
	r.grow(90)
	saved, damaged := r.index.saved, r.index.runs[0]
	for page := range damaged.linkPages {
		must(t, r.fs.FlipBit(damaged.path, int64(page*pageSize), 0))
	}
	if r.boot(); r.ledger.Applied() != saved || r.store.DamagedRuns() != 1 {
		t.Fatalf("restored entry %d of %d, with %d damaged runs", r.ledger.Applied(), saved, r.store.DamagedRuns())
	}
	for _, e := range r.entries[saved:] {
		must(t, r.ledger.Apply(e.Index, 1, e.Batch(), nil))
	}
	if r.findAll() == 0 {
		t.Fatal("no key met the damage")
	}
	r.scrubFor(10 * time.Second)
	if _, _, p, err := r.ledger.Find(schema.Key{Market: "north.m0", Account: "new"}); p != ledger.Unknown || err != nil {
		t.Fatalf("without its filter, a market gave presence %d and error %v", p, err)
	}
	undecided := r.findAll()
	if _, _, p, err := r.ledger.Find(schema.Key{Market: "north.m0", Account: "new"}); undecided > 0 || p != ledger.Absent || err != nil {
		t.Fatalf("after the rebuild, %d keys are undecided, and a new one has presence %d and error %v", undecided, p, err)
	}
}

// The runs are large enough to be mostly links, as real ones are. Tiny ones are mostly
// padding, so unmerged they would not fit on this disk at all.
func TestWithNoRoomToRebuildARunARestartWillDo(t *testing.T) {
	r := newReplica(t)
	r.tuning.CheckpointWork = 20_000
	r.boot()
	r.grow(1000)
	used, log := sizeOf(r.index.runs), int64(0)
	for _, e := range r.entries {
		log += int64(len(e.Data))
	}
	r.fs.SetCapacity((used+log)*100/85 - log)
	must(t, r.fs.FlipBit(r.index.runs[0].path, 7, 0))
	if r.scrubFor(5 * time.Second); !r.store.NeedsRoom() {
		t.Fatalf("it asks for no room, with %d damaged runs", r.store.DamagedRuns())
	}
	r.boot()
	for _, e := range r.entries[r.ledger.Applied():] {
		must(t, r.ledger.Apply(e.Index, 1, e.Batch(), nil))
		r.scrubFor(time.Millisecond)
	}
	if r.findAll() > 0 || r.store.NeedsRoom() {
		t.Fatal("the index is still damaged")
	}
}

func TestAMergeWaitsForRoom(t *testing.T) {
	r := newReplica(t)
	for _, count := r.index.tier(0); count < mergeWidth-1; _, count = r.index.tier(0) {
		r.grow(1)
	}
	used := sizeOf(r.index.runs)
	r.fs.SetCapacity(2 * used) // Enough for the fourth run, and not for a copy of all four.
	r.scrubFor(time.Second)
	for len(r.index.runs) == mergeWidth-1 {
		r.grow(1)
	}
	if r.findAll(); len(r.index.runs) != mergeWidth {
		t.Fatalf("there are %d runs", len(r.index.runs))
	}
	r.fs.SetCapacity(10 * used)
	if r.scrubFor(time.Second); len(r.index.runs) != 1 {
		t.Fatalf("with room, there are still %d runs", len(r.index.runs))
	}
}

// Otherwise the disk would be full, and refuse bets, for as long as the merge lasted.
func TestAMergeKeepsOutOfTheRoomForStoppingMarkets(t *testing.T) {
	r := newReplica(t)
	for _, count := r.index.tier(0); count < mergeWidth-1; _, count = r.index.tier(0) {
		r.grow(1)
	}
	r.fs.SetCapacity(10 * sizeOf(r.index.runs))
	r.store.Earmark(1000)
	r.scrubFor(time.Second)
	for len(r.index.runs) == mergeWidth-1 {
		r.grow(1)
	}
	if len(r.index.runs) != mergeWidth {
		t.Fatalf("there are %d runs", len(r.index.runs))
	}
}

func TestTheScrubKeepsToItsPace(t *testing.T) {
	r, read := newReplica(t), 0
	r.grow(900)
	r.scrubFor(time.Second)
	r.fs.Intercept(func(op memfs.Op) error {
		if op.Kind == memfs.OpRead {
			read += op.Length
		}
		return nil
	})
	total := 0
	for range 200 {
		if rest := r.store.Scrub(); read > 2*scrubTuning.ChunkBytes || rest < scrubPause {
			t.Fatalf("a step read %d bytes, and rested for %v", read, rest)
		}
		total, read = total+read, 0
	}
	if size := sizeOf(r.index.runs); int64(total) < size || size < int64(scrubTuning.ChunkBytes) {
		t.Fatalf("it read %d bytes of an index of %d", total, size)
	}
}

// The node inspects its disk on one goroutine, and scrubs on another.
func TestNeedsRoomMayBeAskedDuringAScrub(t *testing.T) {
	r := newReplica(t)
	asked := make(chan bool)
	go func() { asked <- r.store.NeedsRoom() }()
	if r.store.Scrub(); <-asked {
		t.Error("a sound index asks for room")
	}
}

// A checkpoint reads its last entry back. If rot there failed the index, the node would restart.
func TestAHoleInTheLogDoesNotFailACheckpoint(t *testing.T) {
	r := newReplica(t)
	r.grow(20)
	r.logErr = ledger.ErrMending
	r.grow(40)
	if r.logErr = nil; r.findAll() > 0 {
		t.Fatal("some keys cannot be looked up")
	}
	if r.boot(); r.ledger.Applied() > 20 {
		t.Errorf("it restored %d entries, from runs that it could not hold against the log", r.ledger.Applied())
	}
}

func TestARunThatEndsInAHoleIsKeptOnlyBesideItsOwnLog(t *testing.T) {
	r, other := newReplica(t), newReplica(t)
	r.grow(90)
	saved := r.index.saved
	for _, run := range r.index.runs {
		r.hole = run.last
		if r.boot(); r.ledger.Applied() != saved {
			t.Fatalf("with a hole at entry %d, it restored %d entries of %d", r.hole, r.ledger.Applied(), saved)
		}
	}

	other.rng = rand.New(rand.NewPCG(3, 4))
	other.grow(90)
	r.entries = other.entries
	r.hole = r.index.runs[0].last
	if r.boot(); r.ledger.Applied() != 0 {
		t.Errorf("it restored %d entries of another log", r.ledger.Applied())
	}
}

// Two histories part at a recovery, after which one begins with entries that have no records.
func TestARunIsDroppedIfItHasRecordsWhereTheLogHasNone(t *testing.T) {
	for _, parted := range []uint64{2, 1000} {
		r := newReplica(t)
		r.grow(90)
		last := r.index.runs[len(r.index.runs)-1].span
		for i := last.last - min(parted, last.last-last.after); i < last.last; i++ {
			r.entries[i].Data = nil
		}
		r.hole = last.last
		if r.boot(); r.ledger.Applied() != last.after {
			t.Errorf("it restored %d entries, and only %d are of this log", r.ledger.Applied(), last.after)
		}
	}
}

func TestARunIsDroppedIfItDiffersFromTheLogOnlyInAHole(t *testing.T) {
	r := newReplica(t)
	r.grow(90)
	last := r.index.runs[len(r.index.runs)-1].span
	r.hole = last.last
	r.entries = r.entries[:r.hole]
	r.entries[r.hole-1] = shardlog.Entry{Point: shardlog.Point{Index: r.hole, Epoch: 2}}
	if r.boot(); r.ledger.Applied() != last.after {
		t.Errorf("it restored %d entries, and only %d are of this log", r.ledger.Applied(), last.after)
	}
}

// Each history has a record in epoch 1, and then a tail of which all has rotted.
func TestARunThatNoEpochBetraysIsDroppedIfItDiffersInAHole(t *testing.T) {
	type history struct {
		tail string // An entry for each letter: e begins an epoch, g is its grant, r has records, and R has both records and a new epoch.
	}
	for name, c := range map[string]struct {
		index, log        history
		oldRuns, restored bool
		elected, saved    bool // An election came before the shared record, or a checkpoint after it.
		kept              bool
	}{
		"an old run from after a restore":        {index: history{tail: "rrr"}, log: history{tail: "rrr"}, oldRuns: true, restored: true, elected: true, kept: true},
		"an old run that is all hole":            {index: history{tail: "egr"}, log: history{tail: "egr"}, oldRuns: true, saved: true},
		"an old run of this log":                 {index: history{tail: "rrr"}, log: history{tail: "rrr"}, oldRuns: true, kept: true},
		"an old run that missed an election":     {index: history{tail: "r"}, log: history{tail: "e"}, oldRuns: true},
		"an old run with an election of its own": {index: history{tail: "egr"}, log: history{tail: "rrr"}, oldRuns: true},
		"an old run with another's election":     {index: history{tail: "egr"}, log: history{tail: "egr"}, oldRuns: true},
		"an old run from an earlier backup":      {index: history{tail: "R"}, log: history{tail: "r"}, oldRuns: true, restored: true},
		"an election, in the same epoch":         {index: history{tail: "egr"}, log: history{tail: "egr"}},
	} {
		t.Run(name, func(t *testing.T) {
			r := newReplica(t)
			r.oldRuns = c.oldRuns
			if c.restored {
				r.entries = []shardlog.Entry{{Point: shardlog.Point{Index: 1, Epoch: 1}, Data: []byte("\x05a backup")}}
				must(t, r.ledger.Apply(1, 1, nil, nil))
			}
			if c.elected {
				r.epoch++
				r.entries = append(r.entries, shardlog.Entry{Point: shardlog.Point{Index: uint64(len(r.entries) + 1), Epoch: r.epoch}})
				must(t, r.ledger.Apply(uint64(len(r.entries)), r.epoch, nil, nil))
			}
			r.grow(1)
			if c.saved {
				must(t, r.ledger.CheckpointPast(r.ledger.Applied()))
				r.tasks.Advance(time.Second)
			}
			shared, sharedEpoch := len(r.entries), r.epoch
			follow := func(h history) {
				r.entries = r.entries[:shared]
				epoch := sharedEpoch
				for _, kind := range h.tail {
					if kind == 'e' || kind == 'R' {
						epoch++
					}
					r.entries = append(r.entries, shardlog.Entry{Point: shardlog.Point{Index: uint64(len(r.entries) + 1), Epoch: epoch}})
				}
			}
			for _, kind := range c.index.tail {
				if kind == 'e' || kind == 'R' {
					r.epoch++
				}
				if kind == 'r' || kind == 'R' {
					r.grow(1)
					continue
				}
				r.entries = append(r.entries, shardlog.Entry{Point: shardlog.Point{Index: uint64(len(r.entries) + 1), Epoch: r.epoch}})
				must(t, r.ledger.Apply(uint64(len(r.entries)), r.epoch, nil, nil))
			}
			must(t, r.ledger.CheckpointPast(r.ledger.Applied()))
			r.tasks.Advance(time.Second)

			follow(c.log)
			r.hole = uint64(len(r.entries))
			r.holeAfter = uint64(shared)
			if r.boot(); (r.ledger.Applied() == r.hole) != c.kept {
				t.Errorf("it restored %d entries of %d", r.ledger.Applied(), r.hole)
			}
		})
	}
}

func TestAnAnchorTellsTwoOwnersOfOneEpochApart(t *testing.T) {
	anchor := func(opening string, hole uint64) uint64 {
		r, place := &replica{hole: hole}, shardlog.Root
		for i, body := range []string{"record", opening, "grant", "record"} {
			r.entries = append(r.entries, shardlog.Link(place, topology.Epoch(min(i+1, 2)), []byte(body)))
			place = r.entries[i].Place()
		}
		return source{log: r}.anchor(4, 2)
	}
	if a := anchor("north's", 0); a == 0 || a != anchor("north's", 4) || a == anchor("south's", 4) {
		t.Errorf("an opening has the anchor %x, and %x beside a hole, and another has %x", a, anchor("north's", 4), anchor("south's", 4))
	}
	if a := anchor("north's", 2); a != 0 {
		t.Errorf("an opening that has rotted has the anchor %x", a)
	}
}

// Such a run has no fingerprint, and the epoch cannot come from reading the entry.
func TestARunThatWasWrittenBesideItsHoleKnowsItsEpoch(t *testing.T) {
	r := newReplica(t)
	r.grow(3)
	r.hole = r.ledger.Applied()
	must(t, r.ledger.CheckpointPast(r.hole))
	r.tasks.Advance(time.Second)
	if r.boot(); r.ledger.Applied() != r.hole {
		t.Fatalf("it restored %d entries of %d", r.ledger.Applied(), r.hole)
	}
	r.entries[r.hole-1].Epoch = 2
	if r.boot(); r.ledger.Applied() != 0 {
		t.Errorf("it restored %d entries of another history", r.ledger.Applied())
	}
}

func TestRunsKeepTheirOldFormatUntilTheProtocolAllowsAnEpoch(t *testing.T) {
	r := newReplica(t)
	r.oldRuns = true
	for len(r.index.runs) == 0 || r.index.runs[0].tier == 0 { // Just after a merge, so that the next is far off.
		r.grow(1)
	}
	upgraded := r.ledger.Applied()
	r.oldRuns = false
	r.grow(40)
	saved, runs := r.index.saved, r.index.runs
	if runs[0].last > upgraded || saved <= upgraded {
		t.Fatal("the runs are not of both formats")
	}
	for _, run := range runs {
		if old := run.footer; run.last <= upgraded { // This build writes only its own format.
			old.version = formatWithoutEpoch
			f, err := r.fs.OpenReadWrite(run.path)
			must(t, err)
			_, err = f.WriteAt(old.encode(), int64(run.footerAt()))
			must(t, errors.Join(err, f.Close()))
		}
	}
	if r.boot(); len(r.index.runs) != len(runs) {
		t.Fatalf("it kept %d runs of %d", len(r.index.runs), len(runs))
	}
	for _, run := range r.index.runs {
		if old := run.last <= upgraded; old != (run.version == formatWithoutEpoch) || old != (run.epoch == 0) {
			t.Errorf("%s has format %d, and epoch %d", run.path, run.version, run.epoch)
		}
		r.hole = run.last
		if r.boot(); r.ledger.Applied() != saved {
			t.Fatalf("with a hole at entry %d, it restored %d entries of %d", r.hole, r.ledger.Applied(), saved)
		}
	}
}

func TestARunIsKeptIfItsHoleFollowsEntriesWithNoRecords(t *testing.T) {
	r := newReplica(t)
	r.grow(1)
	for range 3 {
		entry := shardlog.Entry{Point: shardlog.Point{Index: uint64(len(r.entries) + 1), Epoch: 1}}
		r.entries = append(r.entries, entry)
		must(t, r.ledger.Apply(entry.Index, 1, nil, nil))
	}
	r.hole = r.ledger.Applied()
	must(t, r.ledger.CheckpointPast(r.hole))
	r.tasks.Advance(time.Second)
	if r.boot(); r.ledger.Applied() != r.hole {
		t.Errorf("it restored %d entries of %d", r.ledger.Applied(), r.hole)
	}
}

// A market that was evicted and then created needs its old row, to know its first entry. A
// rebuild checkpoints elsewhere, and may never see the market saved before it is live.
func TestARebuiltRunKeepsTheRowOfAMarketThatWasCreatedLate(t *testing.T) {
	owner, follower := newReplica(t), newReplica(t)
	follower.tuning.CheckpointWork = 1
	follower.boot()
	early := schema.Request{Op: schema.Resolve, Key: schema.Key{Market: "north.late", Account: "ana", RequestID: "early"}}
	create := func(market string) schema.Request {
		return schema.Request{Op: schema.Create, Key: schema.Key{Market: market}, Rules: schema.Rules{Selections: 2}}
	}
	draft := owner.ledger.BeginDraft(2)
	for i, req := range []schema.Request{early, create("north.a"), create("north.b"), create("north.late")} {
		owner.ledger.CanDecide(&req)
		draft.Decide(&req, 1e15)
		e := shardlog.Unchained(shardlog.Point{Index: uint64(i + 1), Epoch: 1}, draft.Seal(nil))
		for _, r := range []*replica{owner, follower} {
			r.entries = append(r.entries, e)
			must(t, r.ledger.Apply(e.Index, 1, e.Batch(), nil))
			r.tasks.Advance(time.Minute)
		}
	}
	follower.store.Tuning.CheckpointWork, follower.store.Tuning.MaxWork = 1000, 1000
	must(t, follower.fs.FlipBit(follower.index.runs[0].path, 7, 0))
	follower.scrubFor(5 * time.Second)
	if _, _, found, err := ledgertest.Find(follower.ledger, early.Key); !found || err != nil {
		t.Errorf("found: %v, %v", found, err)
	}
}

func TestAnOlderRowDoesNotStandInForOneThatCannotBeRead(t *testing.T) {
	r := newReplica(t)
	r.grow(90)
	oldest, newest := r.index.runs[0], r.index.runs[len(r.index.runs)-1]
	c, err := newCursor(oldest, oldest.rows())
	must(t, err)
	hash := c.items.key()
	id, _ := readRow(c.items.value())
	for at := newest.linkPages * pageSize; at < newest.stateAt(); at += pageSize {
		must(t, r.fs.FlipBit(newest.path, int64(at), 0))
	}
	err = r.index.Rows(hash, id, ledger.Span{First: 1, Last: r.index.saved}, func([]byte) bool { return false })
	if !errors.Is(err, ledger.ErrMending) {
		t.Errorf("asking for the newest row of %s gave %v", id, err)
	}
}
