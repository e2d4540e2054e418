package index_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"runtime"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/ledger"
	"github.com/kestrel-odds/homeward/internal/core/ledger/ledgertest"
	"github.com/kestrel-odds/homeward/internal/core/schema"
	"github.com/kestrel-odds/homeward/internal/core/shardlog"
	"github.com/kestrel-odds/homeward/internal/storage/background"
	"github.com/kestrel-odds/homeward/internal/storage/index"
)

// owner is a ledger with its index on the real disk. Its log is in memory.
type owner struct {
	testing.TB
	dir     string
	options index.Options
	store   *index.Store
	ledger  *ledger.Ledger
	draft   *ledger.Draft

	mu       sync.Mutex
	log      [][]byte
	forgets  bool // It keeps no batch, and cannot be asked for one.
	searches int
}

func newOwner(t testing.TB, options index.Options) *owner {
	o := &owner{TB: t, dir: t.TempDir(), options: options}
	o.boot()
	t.Cleanup(func() { o.must(o.store.Close()) })
	return o
}

func (o *owner) must(err error) {
	if err != nil {
		o.Helper()
		o.Fatal(err)
	}
}

func (o *owner) boot() {
	var err error
	o.store, err = index.Open(o.dir, o.options)
	o.must(err)
	x, err := o.store.Shard(topology.Shard(topology.North, 0), shardlog.Stored{Last: uint64(len(o.log))}, o)
	o.must(err)
	o.ledger, err = ledger.Load(x, o)
	o.must(err)
	for entry := o.ledger.Applied(); int(entry) < len(o.log); entry++ {
		o.must(o.ledger.Apply(entry+1, 1, o.log[entry], nil))
	}
	o.draft = o.ledger.BeginDraft(2)
}

func (o *owner) Entries(lo, _ uint64, _ int) ([]shardlog.Entry, error) {
	return []shardlog.Entry{{Point: shardlog.Point{Index: lo, Epoch: 1}}}, nil
}

func (o *owner) Cached(entry uint64) (topology.Epoch, []byte, bool) {
	const tailEntries = 256
	return 1, o.log[entry-1], int(entry)+tailEntries > len(o.log)
}

func (o *owner) Read(entry uint64) (topology.Epoch, []byte, error) {
	o.mu.Lock()
	defer o.mu.Unlock()
	return 1, o.log[entry-1], nil
}

// submit decides a request unless its key has a record, and reports whether it had.
func (o *owner) submit(req schema.Request) (found bool) {
	_, _, p, err := o.ledger.Find(req.Key)
	if found = p == ledger.Present; err == nil && !found && (p == ledger.Unknown || !o.ledger.CanDecide(&req)) {
		found, err = ledgertest.Prepare(o.ledger, &req)
		o.searches++
	}
	if o.must(err); !found && o.draft.Decide(&req, 1e15) && o.draft.InFlight() == 64 {
		o.commit()
	}
	return found
}

func (o *owner) commit() {
	batch := o.draft.Seal(nil)
	o.mu.Lock()
	if o.log = append(o.log, nil); !o.forgets {
		o.log[len(o.log)-1] = batch
	}
	o.mu.Unlock()
	for !o.ledger.Ready() {
		runtime.Gosched()
	}
	o.must(o.ledger.Apply(uint64(len(o.log)), 1, batch, nil))
	if tasks, ok := o.options.Runner.(*background.Manual); ok {
		tasks.Advance(time.Second)
	}
}

func marketID(n int) string { return "north.m" + strconv.Itoa(n) }

func create(market int) schema.Request {
	return schema.Request{Op: schema.Create, Key: schema.Key{Market: marketID(market)}, Rules: schema.Rules{Selections: 1}}
}

func closeMarket(market int) schema.Request {
	return schema.Request{Op: schema.SetStatus, Key: schema.Key{Market: marketID(market), RequestID: "close"}, Status: schema.Closed}
}

func bet(market, id int) schema.Request {
	key := schema.Key{Market: marketID(market), Account: "ana", RequestID: strconv.Itoa(id)}
	return schema.Request{Op: schema.Place, Key: key, Bet: schema.Bet{Selection: 1, Side: schema.Back, Price: 200, Stake: 1}}
}

func liveHeap() int {
	var stats runtime.MemStats
	runtime.GC()
	runtime.GC() // The second empties the pools.
	runtime.ReadMemStats(&stats)
	return int(stats.HeapAlloc)
}

func TestMemoryDoesNotGrowWithHistory(t *testing.T) {
	tuning := index.Tuning{CheckpointWork: 1 << 14, PageCacheBytes: 64 << 10, MarketCacheBytes: 64 << 10}
	o := newOwner(t, index.Options{Runner: new(background.Manual), Tuning: tuning})
	o.forgets, o.log = true, make([][]byte, 0, 1<<14)
	const oldest = -1 // It stays open throughout, and must pin nothing but its own keys.
	o.submit(create(oldest))
	market := 0
	heapAfter := func(markets int) int {
		for ; market < markets; market += 2 {
			o.submit(create(market))
			for id := range 50 {
				o.submit(bet(market, id))
			}
			o.submit(closeMarket(market))
			o.submit(bet(market+1, 0)) // That market is never created.
			o.submit(bet(oldest, market))
		}
		return liveHeap()
	}
	// Keeping every market would add 5 MB, and a filter of every key 1 MB.
	if small, large := heapAfter(2000), heapAfter(20_000); large > small+400<<10 {
		t.Errorf("the heap grew from %d to %d bytes", small, large)
	}

	o.searches = 0
	for id := range 1000 {
		o.submit(bet(oldest, -1-id))
	}
	if o.searches > 10 {
		t.Errorf("%d of 1000 new bets on the oldest open market needed the disk", o.searches)
	}
}

func TestCappedMarketsKeepTheirAccountsOnDisk(t *testing.T) {
	tuning := index.Tuning{CheckpointWork: 1 << 12, PageCacheBytes: 64 << 10, TotalsBytes: 64 << 10}
	o := newOwner(t, index.Options{Runner: new(background.Manual), Tuning: tuning})
	o.log = make([][]byte, 0, 1<<11)
	const markets, accounts = 50, 60_000
	for market := range markets {
		req := create(market)
		req.Rules.MaxLiability = 2
		o.submit(req)
	}
	betOf := func(account, id int) schema.Request {
		req := bet(account%markets, id)
		req.Account = strconv.Itoa(account)
		return req
	}
	before := liveHeap()
	for account := range accounts {
		o.submit(betOf(account, 0))
	}
	o.commit()
	for _, batch := range o.log { // It stands for the disk.
		before += cap(batch)
	}
	// A table of them all would take 4 MB. The filters take about 16 bytes for each.
	if grown := liveHeap() - before; grown > 2<<20 {
		t.Errorf("the heap grew by %d bytes", grown)
	}
	if o.searches > accounts/100 {
		t.Errorf("%d of %d new accounts needed the disk", o.searches, accounts)
	}

	// Each account has room for one more bet, and not for two.
	const sample = markets * 20
	for account := range sample {
		o.submit(betOf(account, 1))
		o.submit(betOf(account, 2))
	}
	o.commit()
	for market := range markets {
		if head, _ := o.ledger.Head(marketID(market)); head.Escrow != (accounts+sample)/markets {
			t.Fatalf("market %d has escrow %d, want %d", market, head.Escrow, (accounts+sample)/markets)
		}
	}
}

// This test is for the race detector.
func TestJobsRunBesideTheLedgerAndTheMerges(t *testing.T) {
	tuning := index.SmallTuning()
	tuning.CheckpointWork, tuning.ChunkBytes, tuning.MergePause = 1000, 8<<10, time.Nanosecond
	o := newOwner(t, index.Options{Tuning: tuning})
	concluding := make(chan func() error, 64)
	open := 0
	start := func(run func(), conclude func() error) {
		if open++; open > cap(concluding) {
			open--
			o.must((<-concluding)())
		}
		go func() {
			run()
			concluding <- conclude
		}()
	}
	const bets = 20
	for market := range 300 {
		o.submit(create(market))
		for id := range bets {
			o.submit(bet(market, id))
		}
		o.submit(closeMarket(market))
		o.commit()

		old := rand.N(market + 1)
		s, q := o.ledger.Search(new(bet(old, rand.N(bets)))), o.ledger.Query(marketID(old), 0, 100)
		start(s.Run, func() error {
			if _, _, p, err := o.ledger.Conclude(s); p != ledger.Present {
				return errors.Join(err, fmt.Errorf("a bet on market %d has presence %d", old, p))
			}
			return nil
		})
		start(q.Run, func() error {
			if view, err := o.ledger.ConcludeQuery(q); len(view.Records) != bets+2 || view.Escrow != bets {
				return errors.Join(err, fmt.Errorf("market %d is %+v", old, view))
			}
			return nil
		})
	}
	for range open {
		o.must((<-concluding)())
	}
}

// BenchmarkLedger times lookups and a restart, with 4 million bets on 4,000 open markets
// and as many on 64,000 closed ones. The index is in the page cache, and the log in memory.
func BenchmarkLedger(b *testing.B) {
	const bets, open, closed = 4_000_000, 4000, 64_000
	o := newOwner(b, index.Options{Shards: 48})
	for market := open; market < open+closed; market++ {
		o.submit(create(market))
		for id := range bets / closed {
			o.submit(bet(market, id))
		}
		o.submit(closeMarket(market))
	}
	for id := range bets {
		if id < open {
			o.submit(create(id))
		}
		o.submit(bet(id%open, id))
	}
	o.commit()
	retry := func(newest, among int) schema.Request {
		id := newest - rand.N(among)
		return bet(id%open, id)
	}
	for _, c := range []struct {
		name    string
		request func() schema.Request
	}{
		{"retry in the log's tail", func() schema.Request { return retry(bets-1, 10_000) }},
		{"retry just before it", func() schema.Request { return retry(bets-20_000, 40_000) }},
		{"old retry", func() schema.Request { return retry(100_000, 100_000) }},
		{"retry on a closed market", func() schema.Request { return bet(open+rand.N(closed), 0) }},
		{"unknown market", func() schema.Request { return bet(-1-rand.N(1<<40), 0) }},
	} {
		b.Run(c.name, func(b *testing.B) {
			for b.Loop() {
				_, _, _, err := ledgertest.Find(o.ledger, c.request().Key)
				o.must(err)
			}
		})
	}
	b.Run("restart", func(b *testing.B) {
		for b.Loop() {
			o.must(o.store.Close())
			o.boot()
		}
	})
}

func TestASearchForAnOldKeyAllocatesLittle(t *testing.T) {
	o := newOwner(t, index.Options{Runner: new(background.Manual), Tuning: index.Tuning{CheckpointWork: 1 << 10}})
	o.submit(create(0))
	const bets, runs = 20_000, 200
	for id := range bets {
		o.submit(bet(0, id))
	}
	o.commit()
	var searches []*ledger.Search
	for id := range runs + 1 {
		searches = append(searches, o.ledger.Search(new(bet(0, id*bets/runs/2))))
	}
	next := 0
	if allocations := testing.AllocsPerRun(runs, func() { searches[next].Run(); next++ }); allocations > 12 {
		t.Errorf("a search makes %v allocations", allocations)
	}
	for _, s := range searches {
		if _, _, p, err := o.ledger.Conclude(s); p != ledger.Present {
			t.Fatalf("a bet has presence %d, with error %v", p, err)
		}
	}
}
