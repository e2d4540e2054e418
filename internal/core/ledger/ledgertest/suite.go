// Package ledgertest holds the one suite that every ledger.Index must pass, and
// the naive ledger that it compares the real one with.
package ledgertest

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/ledger"
)

// Boot opens one shard's index as a restart would find it, having disposed of
// the one that it returned last. The first is empty.
type Boot func() ledger.Index

// Run tests a kind of index. newDisk returns a Boot that shares nothing with others.
func Run(t *testing.T, newDisk func(*testing.T) Boot) {
	t.Run("keeps every link of a crowded hash", func(t *testing.T) { testCrowdedHashes(t, newDisk(t)) })
	for name, s := range map[string]Scenario{
		"one record to a batch": {Requests: 1500, MaxBatch: 1, HashMask: math.MaxUint64},
		"large batches":         {Requests: 4000, MaxBatch: 100, HashMask: math.MaxUint64},
		"colliding hashes":      {Requests: 2000, MaxBatch: 8, HashMask: 0x3f << 58},
	} {
		t.Run("matches the model with "+name, func(t *testing.T) { s.Run(t, newDisk(t)) })
	}
}

func testCrowdedHashes(t *testing.T, boot Boot) {
	const checkpoints, perCheckpoint = 9, 300
	hashes := []uint64{0, 1 << 63, math.MaxUint64}
	state, err := ledger.Fold(0, nil)
	must(t, err)

	index := boot()
	first, err := index.Restore()
	must(t, err)
	var added []ledger.Link
	for entry := uint64(1); entry <= checkpoints*perCheckpoint+5; entry++ {
		added = append(added, ledger.Link{Entry: entry, Previous: entry / 2})
		for _, hash := range hashes {
			index.Add(hash, added[entry-1])
		}
		if entry%perCheckpoint == 0 {
			must(t, index.Checkpoint(entry, state))
		}
	}
	expect := func(want []ledger.Link) {
		t.Helper()
		for _, hash := range hashes {
			got, err := index.Lookup(hash, nil)
			must(t, err)
			slices.SortFunc(got, func(a, b ledger.Link) int { return int(a.Entry) - int(b.Entry) })
			if got = slices.Compact(got); !slices.Equal(got, want) {
				t.Fatalf("hash %#x has %d links, want exactly the first %d", hash, len(got), len(want))
			}
		}
	}
	expect(added)

	index = boot()
	second, err := index.Restore()
	must(t, err)
	if second.Seed != first.Seed || second.Applied != checkpoints*perCheckpoint {
		t.Fatalf("restored entry %d with seed %#x, want the last checkpoint and seed %#x", second.Applied, second.Seed, first.Seed)
	}
	expect(added[:second.Applied])
}

// Log is a ledger.Batches in memory. Entry 1 is its first element.
type Log [][]byte

// epoch is the epoch of every entry of a Log.
const epoch topology.Epoch = 3

// Batch implements ledger.Batches.
func (l *Log) Batch(entry uint64) (topology.Epoch, []byte, error) { return epoch, (*l)[entry-1], nil }

// Scenario gives the same random requests to the model, and to a ledger that
// batches them, keeps some in flight, and restarts now and then.
type Scenario struct {
	Seed     uint64
	Requests int
	MaxBatch int    // In records.
	HashMask uint64 // The index sees only these bits of each hash.
}

// Run fails unless the two agree on every record and page, and returns the records.
func (s Scenario) Run(t *testing.T, boot Boot) map[ledger.Key]ledger.Record {
	requests, luck := rand.New(rand.NewPCG(s.Seed, 1)), rand.New(rand.NewPCG(s.Seed, 2))
	o := owner{t: t, model: newModel(), boot: func() ledger.Index { return hasty{boot(), s.HashMask} }}
	o.restart()
	for i := range s.Requests {
		now := ledger.Micros(1_800_000_000_000_000 + 10*i - requests.IntN(50)) // Sometimes it steps back.
		if requests.IntN(500) == 0 {
			now += 3600e6 // Rarely it is an hour ahead.
		}
		o.submit(RandomRequest(requests, now), now)
		if luck.IntN(s.MaxBatch) == 0 {
			o.log = append(o.log, o.draft.Seal(nil)) // If it is empty, it plays a control entry.
			o.applyUpTo(len(o.log) - luck.IntN(4))
		}
		if luck.IntN(400) == 0 {
			o.restart()
		}
	}
	o.restart()
	o.compare(luck)
	return o.model.byKey
}

// hasty makes an index checkpoint often, and its hashes collide.
type hasty struct {
	ledger.Index
	mask uint64
}

func (h hasty) Due(work int) bool                 { return work >= 500 }
func (h hasty) Add(hash uint64, link ledger.Link) { h.Index.Add(hash&h.mask, link) }
func (h hasty) Lookup(hash uint64, links []ledger.Link) ([]ledger.Link, error) {
	return h.Index.Lookup(hash&h.mask, links)
}

// owner drives a ledger as a shard would.
type owner struct {
	t      *testing.T
	model  *model
	boot   Boot
	log    Log
	ledger *ledger.Ledger
	draft  *ledger.Draft
}

func (o *owner) restart() {
	if o.draft != nil {
		o.log = append(o.log, o.draft.Seal(nil))
	}
	var err error
	o.ledger, err = ledger.Load(o.boot(), &o.log)
	must(o.t, err)
	o.applyUpTo(len(o.log))
	o.draft = o.ledger.BeginDraft()
}

func (o *owner) applyUpTo(last int) {
	for entry := o.ledger.Applied() + 1; int(entry) <= last; entry++ {
		must(o.t, o.ledger.Apply(entry, epoch, o.log[entry-1], o.visit))
	}
}

func (o *owner) visit(records []*ledger.Record, hashes []uint64) {
	for i, rec := range records {
		if o.expect(rec); hashes[i] != o.ledger.Hash(&rec.Key) {
			o.t.Fatalf("%+v came with another key's hash", rec.Key)
		}
	}
}

func (o *owner) expect(rec *ledger.Record) {
	if want := o.model.byKey[rec.Key]; *rec != want {
		o.t.Fatalf("got  %+v\nwant %+v", *rec, want)
	}
}

func (o *owner) submit(req ledger.Request, now ledger.Micros) {
	must(o.t, req.Validate())
	want := o.model.decide(&req, now)
	o.ledger.Warm([]*ledger.Key{&req.Key})
	rec, _, found, err := o.ledger.Find(req.Key)
	must(o.t, err)
	if found {
		o.expect(&rec)
	}
	if fresh := !found && o.draft.Decide(&req, now); fresh != want {
		o.t.Fatalf("%+v: decided anew is %t, want %t", req, fresh, want)
	}
}

func (o *owner) compare(luck *rand.Rand) {
	for key := range o.model.byKey {
		rec, _, found, err := o.ledger.Find(key)
		if must(o.t, err); !found {
			o.t.Fatalf("%+v is lost", key)
		}
		o.expect(&rec)
	}
	for market := range o.model.byMarket {
		want, _ := o.model.view(market, "")
		for after := 0; after <= len(want.Records)+1; after += 1 + luck.IntN(9) {
			limit := luck.IntN(40)
			got, err := o.ledger.Read(market, uint64(after), limit)
			must(o.t, err)
			page := want.Records[min(after, len(want.Records)):min(after+limit, len(want.Records))]
			if !slices.Equal(got.Records, page) || got.Status != want.Status || got.Rules != want.Rules ||
				got.Version != want.Version || got.Escrow != want.Escrow || got.Position != want.Position {
				o.t.Fatalf("%s after %d, limit %d:\ngot  %+v\nwant %+v", market, after, limit, got, want)
			}
		}
	}
}

func must(t testing.TB, err error) {
	if err != nil {
		t.Helper()
		t.Fatal(err)
	}
}
