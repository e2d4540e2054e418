package index

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/ledger"
	"github.com/kestrel-odds/homeward/internal/core/ledger/ledgertest"
	"github.com/kestrel-odds/homeward/internal/core/schema"
	"github.com/kestrel-odds/homeward/internal/core/shardlog"
	"github.com/kestrel-odds/homeward/internal/lab/knownissue"
)

// thinningDisk thins all that it has, every few steps.
type thinningDisk struct {
	*disk
	every int
}

func (d thinningDisk) Step() bool {
	if d.luck.IntN(d.every) == 0 {
		d.store.shards[0].startThinning(math.MaxUint64)
	}
	return d.disk.Step()
}

func newThinningDisk(t *testing.T, seed, ignoredHashBits uint64) ledgertest.Disk {
	return thinningDisk{newTinyDisk(t, seed, ignoredHashBits).(*disk), []int{10, 600, 100}[seed%3]}
}

func FuzzThinning(f *testing.F) {
	for seed := range uint64(6) {
		f.Add(seed, uint8(1+3*seed), uint8(seed%3*20))
	}
	f.Add(uint64(154), uint8(0), uint8(15)) // One of its searches reads hundreds of volumes.
	f.Fuzz(func(t *testing.T, seed uint64, maxBatch, maxJobs uint8) {
		s := ledgertest.Scenario{Seed: seed, Requests: 1000, MaxBatch: 1 + int(maxBatch%20), MaxJobs: int(maxJobs), Funds: seed%2 == 1}
		if seed%5 >= 3 {
			s.IgnoredHashBits = ^uint64(3<<62 | 7<<37)
		}
		s.Run(t, newThinningDisk)
	})
}

// thinOwner is a ledger whose volumes are in a store that may be down.
type thinOwner struct {
	*disk
	ledgertest.Log
	ledger *ledger.Ledger
	draft  *ledger.Draft
	now    schema.Micros

	bootedAt uint64 // The last restart replayed the entries after this one.

	down     ledger.Span // These entries cannot be searched or read.
	rotted   uint64      // This entry of the log cannot be read.
	searched uint64      // How many entries' tables of keys have been asked.
	reads    int         // Of blocks.
}

var errDown = fmt.Errorf("%w: the store is down", ledger.ErrMending)

func newThinOwner(t testing.TB, tune func(*Tuning)) *thinOwner {
	o := &thinOwner{disk: newDisk(t, 1), now: 1e15}
	if o.tuning.MarketCacheBytes = 1; tune != nil {
		tune(&o.tuning)
	}
	o.restart()
	return o
}

func (o *thinOwner) restart() {
	x := o.open()
	x.source.log = o
	var err error
	o.ledger, err = ledger.Load(x, o)
	must(o.t, err)
	o.bootedAt = o.ledger.Applied()
	for entry := o.bootedAt; int(entry) < len(o.Log); entry++ {
		must(o.t, o.ledger.Apply(entry+1, ledgertest.Epoch, o.Log[entry], nil))
		o.rest()
	}
	o.draft = o.ledger.BeginDraft(2)
}

func (o *thinOwner) Entries(lo, _ uint64, _ int) ([]shardlog.Entry, error) {
	if lo == o.rotted {
		return nil, ledger.ErrMending
	}
	return []shardlog.Entry{shardlog.Unchained(shardlog.Point{Index: lo, Epoch: ledgertest.Epoch}, o.Log[lo-1])}, nil
}

func (o *thinOwner) Locate(what ledger.Sought, within ledger.Span) ([]ledger.Span, error) {
	if o.searched += within.Last - within.First + 1; !within.Intersect(o.down).Empty() {
		return nil, errDown
	}
	return o.Log.Locate(what, within)
}

func (o *thinOwner) ReadSpan(span ledger.Span, visit func(uint64, topology.Epoch, []byte) error) error {
	o.reads++
	return o.Log.ReadSpan(span, visit)
}

func (o *thinOwner) rest() {
	for o.Step() {
	}
}

func (o *thinOwner) commit() {
	o.Log = append(o.Log, o.draft.Seal(nil))
	must(o.t, o.ledger.Apply(uint64(len(o.Log)), ledgertest.Epoch, o.Log[len(o.Log)-1], nil))
	o.rest()
}

// try returns a request's record, and decides it first if it has none.
func (o *thinOwner) try(req schema.Request) (rec schema.Record, isNew bool, err error) {
	found, err := ledgertest.Prepare(o.ledger, &req)
	if err != nil {
		return rec, false, err
	} else if !found {
		o.draft.Decide(&req, o.now)
		o.commit()
	}
	rec, _, _, err = ledgertest.Find(o.ledger, req.Key)
	return rec, !found, err
}

func (o *thinOwner) send(requests ...schema.Request) (last schema.Record) {
	o.t.Helper()
	for _, req := range requests {
		rec, isNew, err := o.try(req)
		if last = rec; err != nil || !isNew {
			o.t.Fatalf("%+v was not decided: %v", req.Key, err)
		}
	}
	return last
}

func (o *thinOwner) retry(req schema.Request, first schema.Record) {
	o.t.Helper()
	if rec, isNew, err := o.try(req); err != nil || isNew || rec != first {
		o.t.Fatalf("a retry got error %v, and %+v\nand the first record was %+v", err, rec, first)
	}
}

func (o *thinOwner) undecided(req schema.Request) {
	o.t.Helper()
	if rec, _, err := o.try(req); !errors.Is(err, errDown) {
		o.t.Fatalf("with the store down, got %+v and error %v", rec, err)
	}
}

// thin thins everything so far.
func (o *thinOwner) thin() {
	o.t.Helper()
	x, through := o.store.shards[0], o.ledger.Applied()
	for !slices.ContainsFunc(x.chain(), func(r *run) bool { return r.isThin() && r.last >= through }) {
		o.commit()
		must(o.t, o.ledger.CheckpointPast(o.ledger.Applied()))
		o.rest()
		x.startThinning(math.MaxUint64)
		o.rest()
	}
}

// age leaves nothing in memory, and nothing in the index that it can do without.
func (o *thinOwner) age() {
	o.thin()
	o.restart()
}

func opening(market string) schema.Request {
	return schema.Request{Op: schema.Create, Key: schema.Key{Market: "north." + market}, Rules: schema.Rules{Selections: 1}}
}

func closing(market string) schema.Request {
	return schema.Request{Op: schema.SetStatus, Key: schema.Key{Market: "north." + market, RequestID: "close"}, Status: schema.Closed}
}

func betOn(market string, id int) schema.Request {
	key := schema.Key{Market: "north." + market, Account: "ana", RequestID: fmt.Sprint("bet", id)}
	return schema.Request{Op: schema.Place, Key: key, Bet: schema.Bet{Selection: 1, Side: schema.Back, Price: 200, Stake: 10}}
}

func releaseOf(bet schema.Request, id string, amount int64) schema.Request {
	req := schema.Request{Op: schema.Release, Key: bet.As(schema.KindRelease), BetRequestID: bet.RequestID, Amount: amount}
	req.RequestID, req.ReleaseCause = id, schema.Lapsed
	return req
}

func deposit(id int) schema.Request {
	key := schema.Key{Tagged: schema.KindCashier, Account: "north.ana", RequestID: fmt.Sprint(id)}
	return schema.Request{Op: schema.Deposit, Key: key, Amount: 1}
}

func credit(serial uint64) schema.Request {
	key := schema.Key{Tagged: schema.KindPayoutCredit, Market: "south.m", Account: "north.ana", RequestID: fmt.Sprint(serial)}
	return schema.Request{Op: schema.Credit, Key: key, Amount: 1, Heard: schema.Verdict{Stamp: schema.Stamp{Shard: 1, Epoch: 1, Serial: serial}}}
}

func TestWhatIsNewNeedsNoVolume(t *testing.T) {
	o := newThinOwner(t, nil)
	o.send(opening("old"), betOn("old", 0), closing("old"), opening("live"), credit(1))
	firstBet, firstDeposit := o.send(betOn("live", 0)), o.send(deposit(0))
	o.age()
	o.down = allEntries
	for i := 1; i < 200; i++ {
		o.send(opening(fmt.Sprint("new", i)), betOn("live", i), deposit(i), credit(uint64(1000-i)))
	}
	o.retry(betOn("live", 0), firstBet)
	o.retry(deposit(0), firstDeposit)
	o.send(releaseOf(betOn("live", 0), "r", 1))
	if o.searched != 0 {
		t.Errorf("volumes were searched for %d entries", o.searched)
	}
}

// A node may go back to 88e2db18 and thin again. That drops the links of any market that is not resident, and writes no pointer for a row that was thinned before.
func TestTheRotaOfDepositsIsThinnedLikeAnyMarket(t *testing.T) {
	mark := schema.Request{Op: schema.Resolve, Key: schema.Key{Tagged: schema.KindPayout, Market: schema.DepositsRota, Account: "homeward", RequestID: "ask"}}
	o := newThinOwner(t, nil)
	first := o.send(mark)
	o.age()
	o.down = allEntries
	o.undecided(mark)
	o.down = ledger.Span{}
	o.retry(mark, first)
}

func TestAFailedReadNeverMeansAbsent(t *testing.T) {
	for _, bets := range []int{1, 60} { // Only the larger market keeps its row.
		o := newThinOwner(t, nil)
		requests := []schema.Request{opening("m"), credit(5)}
		for i := range bets {
			requests = append(requests, betOn("m", i))
		}
		requests = append(requests, closing("m"), releaseOf(betOn("m", 0), "r", 1))
		var records []schema.Record
		for _, req := range requests {
			records = append(records, o.send(req))
		}
		o.age()
		for i, req := range requests {
			o.restart()
			o.down = allEntries
			o.undecided(req)
			o.undecided(betOn("m", -1))
			o.down, o.reads = ledger.Span{}, 0
			if o.retry(req, records[i]); o.reads > 8 {
				t.Errorf("two searches for one key read %d blocks", o.reads)
			}
		}
		if late := o.send(betOn("m", -1)); late.Reason != schema.MarketClosed || late.Position != uint64(bets+4) {
			t.Errorf("a late bet got %+v", late)
		}
	}
}

func TestAHalfThatWasLostIsSoughtInNoVolume(t *testing.T) {
	o := newThinOwner(t, nil)
	at := func(serial uint64) schema.Stamp { return schema.Stamp{Shard: 1, Epoch: 1, Serial: serial} }
	debit := func(id int) schema.Request {
		bet := betOn("m", id)
		bet.Account, bet.Bet.Stake = "north.ana", 1
		return bet.DebitRequest(at(0))
	}
	agree := func(id int, after uint64) schema.Request {
		req := debit(id)
		req.Op, req.After = schema.Agree, after
		return req
	}
	settled, open := o.send(deposit(0), deposit(1), debit(0)), o.send(debit(1))
	o.draft.Close(&settled.Key, settled.Verdict(at(5)), o.now)
	o.age()
	o.draft.Close(&open.Key, open.Verdict(at(9)), o.now)
	o.commit()
	o.retry(agree(0, 4), settled)
	o.retry(agree(1, 8), open)
	o.down = allEntries
	if found, err := ledgertest.Prepare(o.ledger, new(agree(2, 5))); found || err != nil {
		t.Errorf("found is %t, with error %v", found, err)
	}
}

func TestAReleaseMeetsEveryEarlierOne(t *testing.T) {
	o, bet := newThinOwner(t, nil), betOn("m", 0)
	o.send(opening("m"), bet, betOn("m", 1), releaseOf(bet, "first", 4))
	o.age() // Its link is kept, and says that 6 are left.
	o.send(closing("m"), releaseOf(bet, "second", 4))
	second := o.ledger.Applied()
	o.age()
	o.down = ledger.Span{First: second, Last: second}
	o.undecided(releaseOf(bet, "third", 4))
	o.down = ledger.Span{}
	if third := o.send(releaseOf(bet, "third", 4)); third.Reason != schema.OverRelease || third.Remaining != 2 {
		t.Errorf("got %+v", third)
	}
}

func TestALiveMarketKeepsTheLinksThatShareAClosedOnesTag(t *testing.T) {
	o := newThinOwner(t, func(t *Tuning) { t.IgnoredHashBits = uint64(ledger.Tag(math.MaxUint64).Market()) })
	first := o.send(opening("closed"), closing("closed"), opening("live"), betOn("live", 0))
	o.age()
	o.down = allEntries
	o.retry(betOn("live", 0), first)
}

func TestABetFromLongBeforeItsMarketKeepsItsRejection(t *testing.T) {
	o := newThinOwner(t, nil)
	first := o.send(betOn("m", 0))
	o.age()
	o.send(opening("m"))
	o.age()
	o.send(betOn("m", 1))
	o.retry(betOn("m", 0), first)
	o.down = allEntries // The market's filter is now whole.
	o.send(betOn("m", 2))
}

func TestABetFromLongBeforeItsMarketStopsNoNewOne(t *testing.T) {
	known := knownissue.Open(t, "an-early-bet-ties-its-market-to-a-store")
	o := newThinOwner(t, nil)
	o.send(betOn("m", 0))
	o.age()
	o.send(opening("m"))
	o.age()
	o.down = allEntries
	o.missForWantOfAStore(known, betOn("m", 1))
}

func TestASearchOutlivesItsMarketsLinks(t *testing.T) {
	o, bet := newThinOwner(t, nil), betOn("m", 0)
	first := o.send(opening("m"), bet)
	s := o.ledger.Search(&bet)
	o.send(closing("m"))
	o.thin()
	s.Run()
	if rec, _, p, err := o.ledger.Conclude(s); rec != first || p != ledger.Present || err != nil {
		t.Errorf("got %+v, presence %d and error %v", rec, p, err)
	}
}

func TestAStatementsPageSearchesNoDayBetweenItsEntries(t *testing.T) {
	const days = 6
	o := newThinOwner(t, nil)
	var want []schema.Record
	for day := range uint64(days) {
		want = append(want, o.send(credit(1+day)))
		o.now += 86_400e6
	}
	o.age()
	o.searched = 0
	q := o.ledger.Statement("north.ana", 0, days)
	q.Run()
	if view, err := o.ledger.ConcludeQuery(q); err != nil || !slices.Equal(view.Records, want) || o.searched > 0 {
		t.Errorf("got %+v and error %v, from a search of %d entries", view.Records, err, o.searched)
	}
}

// The thinning takes in an earlier thin run, whose live market has since closed.
func TestAPowerCutAtAnyStepOfAThinningCostsNoKeyAndNoReplay(t *testing.T) {
	const endsOfACut = 24 // Each keeps other unsynced changes.
	for try, finished := 0, false; !finished; try++ {
		o := newThinOwner(t, nil)
		firsts := map[schema.Request]schema.Record{}
		send := func(requests ...schema.Request) {
			for _, req := range requests {
				firsts[req] = o.send(req)
			}
		}
		send(opening("early"), betOn("early", 0), deposit(0))
		o.thin()
		send(closing("early"), opening("live"))
		for i := range 8 {
			market := fmt.Sprint("m", i)
			send(opening(market), betOn(market, 0), closing(market), betOn("live", i))
		}
		x := o.store.shards[0]
		secured, err := o.store.Secure(x.id)
		if must(t, err); !x.startThinning(math.MaxUint64) || !x.chain()[0].merging {
			t.Fatal("the earlier run is not being thinned")
		}
		o.fs.HaltAfter(try / endsOfACut)
		o.rest()
		finished = !o.fs.Halted()
		o.fs.Reseed(rand.New(rand.NewPCG(uint64(try), 0)))
		o.fs, o.store = o.fs.PowerCut(), nil
		if o.restart(); o.bootedAt < secured {
			t.Fatalf("a cut at step %d took the index back from entry %d to %d", try/endsOfACut, secured, o.bootedAt)
		}
		for req, first := range firsts {
			o.retry(req, first)
		}
	}
}

func TestADamagedThinRunIsRebuiltThin(t *testing.T) {
	o := newThinOwner(t, nil)
	var records []schema.Record
	for i := range 100 {
		market := fmt.Sprint("m", i)
		records = append(records, o.send(opening(market), betOn(market, 0)))
		o.send(closing(market))
	}
	o.age()
	x := o.store.shards[0]
	old := x.chain()[0]
	_ = old.markDamaged(errChecksum)
	for o.store.DamagedRuns() > 0 {
		o.store.Scrub()
		o.rest()
		must(t, o.store.Err())
	}
	if r := x.chain()[0]; !r.isThin() || r.linkPages > old.linkPages {
		t.Errorf("%s with %d pages of links became %s with %d", old.path, old.linkPages, r.path, r.linkPages)
	}
	o.restart()
	for i, first := range records {
		o.retry(betOn(fmt.Sprint("m", i), 0), first)
	}
}

func TestARestartDoesNotReplayTheArchiveForOneBadPage(t *testing.T) {
	for _, noRoom := range []bool{false, true} {
		o := newThinOwner(t, nil)
		o.send(opening("m"), betOn("m", 0), closing("m"))
		o.age()
		thin := o.store.shards[0].chain()[0]
		_ = thin.markDamaged(errChecksum)
		if !o.store.ThinRunIsDamaged() {
			t.Error("the node is not told to step aside")
		}
		o.store.scrubber.noRoom.Store(noRoom)
		must(t, o.store.Close())
		if _, err := o.fs.Stat(thin.path); (err != nil) != noRoom {
			t.Errorf("with noRoom %t, the run's file gives %v", noRoom, err)
		}
	}
}
