package backup

import (
	"context"
	"fmt"
	"iter"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/client"
	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/ledger"
	"github.com/kestrel-odds/homeward/internal/core/ledger/ledgertest"
	"github.com/kestrel-odds/homeward/internal/core/schema"
	"github.com/kestrel-odds/homeward/internal/core/shardlog"
	"github.com/kestrel-odds/homeward/internal/ops/books"
	"github.com/kestrel-odds/homeward/internal/server/feed"
)

// seen is a cluster as one backup sees it: each shard at a moment of its own.
type seen map[topology.ShardID]seenShard

type seenShard struct {
	log   []ledgertest.Batch
	epoch topology.Epoch
}

func (v seen) look(s *ledgertest.Shards, ids ...topology.ShardID) seen {
	for _, id := range ids {
		log, epoch := s.Log(id)
		v[id] = seenShard{log, epoch}
	}
	return v
}

func (v seen) ReadLog(_ context.Context, after string, _ func(error)) iter.Seq2[*client.LogPage, error] {
	cursor, _ := feed.Resume(after, feed.Filter{}, []topology.Generation{1}, len(v)/2)
	page := new(client.LogPage)
	for slot, id := range topology.Shards(len(v) / 2) {
		for _, e := range v[id].entries()[cursor.Places[slot].Index:] {
			page.Entries = append(page.Entries, &pb.LogEntry{Shard: uint32(slot), Index: e.Index, Epoch: uint64(e.Epoch), Data: e.Data})
			cursor.Places[slot] = feed.PlaceOf(e)
		}
	}
	page.Cursor = cursor.String()
	return func(yield func(*client.LogPage, error) bool) { yield(page, nil) }
}

// entries chains the batches, with an empty entry at the start of each epoch.
func (s seenShard) entries() (log []shardlog.Entry) {
	parent := shardlog.Root
	link := func(epoch topology.Epoch, batch []byte) {
		log = append(log, shardlog.Link(parent, epoch, batch))
		parent = log[len(log)-1].Place()
	}
	for _, b := range append(slices.Clip(s.log), ledgertest.Batch{Epoch: s.epoch}) {
		if b.Epoch != parent.Epoch {
			link(b.Epoch, nil)
		}
		if b.Records != nil {
			link(b.Epoch, b.Records)
		}
	}
	return log
}

// backUp returns what a restore would take.
func (v seen) backUp(t *testing.T, f Folder) *Cut {
	t.Helper()
	_, _, err := f.Take(t.Context(), v, nil)
	must(t, err)
	whole, err := f.open(t.Context())
	must(t, err)
	tally, err := whole.verify(t.Context(), nil, nil)
	must(t, err)
	restored, _, err := whole.restorable(t.Context(), tally)
	must(t, err)
	return &Cut{ledgerCopy: restored}
}

func restoredLogs(t *testing.T, c *Cut) map[topology.ShardID][]ledgertest.Batch {
	var mu sync.Mutex
	logs := map[topology.ShardID][]ledgertest.Batch{}
	must(t, c.EachBatch(t.Context(), func(id topology.ShardID, epoch topology.Epoch, batch []byte) error {
		mu.Lock()
		defer mu.Unlock()
		logs[id] = append(logs[id], ledgertest.Batch{Epoch: epoch, Records: slices.Clone(batch)})
		return nil
	}))
	return logs
}

func booksOf(t *testing.T, c *Cut) *books.Report {
	report, err := books.CheckLogs(t.Context(), c)
	must(t, err)
	return report
}

// Ana's account is in North's one shard, and the market in South's.
var (
	north  = topology.Shard(topology.North, 0)
	south  = topology.Shard(topology.South, 0)
	anaKey = schema.Key{Market: "south.final", Account: "north.ana", RequestID: "k"}
)

// funded has Ana deposit 1,000 and stake 100 of it.
func funded(t *testing.T) *ledgertest.Shards {
	s := ledgertest.NewShards(t, 1)
	s.Create(anaKey.Market)
	s.Cash(schema.Deposit, anaKey.Account, "d", 1000)
	s.Bet(schema.Key{Market: anaKey.Market, Account: anaKey.Account, RequestID: "first"}, 1, 100).Take(3)
	return s
}

func TestABackupThatReadsOneShardLateIsTrimmedUntilTheNextRun(t *testing.T) {
	accepted := func(s *ledgertest.Shards) *ledgertest.Steps { return s.Bet(anaKey, 1, 20) }
	rejected := func(s *ledgertest.Shards) *ledgertest.Steps { return s.Bet(anaKey, 3, 20) }
	payout := func(s *ledgertest.Shards) *ledgertest.Steps { return s.Payout(anaKey, 20) }
	for name, c := range map[string]struct {
		transfer func(*ledgertest.Shards) *ledgertest.Steps
		before   int // The steps that were taken when the backup began.
		late     topology.ShardID
	}{
		"a bet without its debit":             {accepted, 0, south},
		"a settled debit without its bet":     {accepted, 1, north},
		"a refund without its rejection":      {rejected, 1, north},
		"a credit without its payout":         {payout, 0, north},
		"a settled payout without its credit": {payout, 1, south},
	} {
		t.Run(name, func(t *testing.T) {
			s, f := funded(t), on(newDisk())
			steps := c.transfer(s)
			steps.Take(c.before)
			began := seen{}.look(s, north, south)
			steps.Take(3 - c.before)

			contents := maps.Clone(began).look(s, c.late).backUp(t, f)
			if got, want := len(restoredLogs(t, contents)[c.late]), len(began[c.late].log); got != want {
				t.Errorf("it keeps %d batches, want %d", got, want)
			}
			// What had begun must still be open, or no new owner would finish it.
			if r := booksOf(t, contents); r.Err() != nil || r.OpenTransfers != c.before || r.InTransit != 20*int64(c.before) {
				t.Errorf("the books are %+v", r)
			}

			whole := seen{}.look(s, north, south)
			contents = whole.backUp(t, f)
			if r := booksOf(t, contents); r.Err() != nil || r.OpenTransfers != 0 || len(restoredLogs(t, contents)[c.late]) != len(whole[c.late].log) {
				t.Errorf("after another run the books are %+v", r)
			}
		})
	}
}

// The market's shard names a debit that will never be in any backup. Waiting for it would trim for ever.
func TestWhatASalvageGaveUpTrimsNothing(t *testing.T) {
	s := funded(t)
	kept, _ := s.Log(north)
	s.Bet(anaKey, 1, 20).Take(3)
	s.Restart(north, 9, kept)
	began := seen{}.look(s, north, south)

	// North's first batch of its new epoch is trimmed too, so no batch that is kept shows that epoch.
	s.Payout(anaKey, 5).Take(3)
	for _, v := range []seen{began, maps.Clone(began).look(s, north)} {
		contents := v.backUp(t, on(newDisk()))
		if logs := restoredLogs(t, contents); len(logs[south]) != len(began[south].log) || len(logs[north]) != len(kept) {
			t.Errorf("the cut has %d batches of North and %d of South", len(logs[north]), len(logs[south]))
		}
		if r := booksOf(t, contents); !slices.Equal(r.Gaps, []books.Gap{{Of: "stakes", From: "north/0", To: "south/0", Transfers: -1, Amount: -20}}) {
			t.Errorf("the books are %+v", r)
		}
	}
}

// After a salvage a log's counts are used again, so a later need can have a lower one.
func TestANeedOfALaterEpochIsNotHiddenByOneThatWasGivenUp(t *testing.T) {
	s := funded(t)
	kept, _ := s.Log(north)
	s.Bet(anaKey, 1, 20).Take(3)
	s.Restart(north, 9, kept)
	began := seen{}.look(s, north, south)

	s.Bet(schema.Key{Market: anaKey.Market, Account: anaKey.Account, RequestID: "later"}, 1, 20).Take(2)
	contents := maps.Clone(began).look(s, south).backUp(t, on(newDisk()))
	if len(restoredLogs(t, contents)[south]) != len(began[south].log) {
		t.Error("the cut has a bet without its debit")
	}
}

// traffic interleaves the steps of many transfers.
type traffic struct {
	*ledgertest.Shards
	luck *rand.Rand
	open []*ledgertest.Steps
	keys int
}

// inEachShard names both markets and accounts.
var inEachShard = slices.Concat(topology.MarketInEachShard(topology.North, 2), topology.MarketInEachShard(topology.South, 2))

func (tr *traffic) run(steps int) {
	for range steps {
		tr.keys++
		key := schema.Key{Market: inEachShard[tr.luck.IntN(4)], Account: inEachShard[tr.luck.IntN(4)], RequestID: fmt.Sprint(tr.keys)}
		switch n := tr.luck.IntN(12); {
		case n == 0:
			tr.Cash(schema.Deposit, key.Account, key.RequestID, 100)
		case n == 1:
			tr.Cash(schema.Withdraw, key.Account, key.RequestID, 10)
		case n == 2:
			tr.open = append(tr.open, tr.Payout(key, 15))
		case n < 5 || len(tr.open) == 0:
			tr.open = append(tr.open, tr.Bet(key, 1+tr.luck.Uint32N(3), 20))
		default:
			tr.open[tr.luck.IntN(len(tr.open))].Take(1)
			tr.open = slices.DeleteFunc(tr.open, func(s *ledgertest.Steps) bool { return len(*s) == 0 })
		}
	}
}

// largestClosedCut is the definition, with all of every log in memory.
func largestClosedCut(v seen) map[topology.ShardID]int {
	lengths := map[topology.ShardID]int{}
	for id := range v {
		lengths[id] = len(v[id].log)
	}
	for trimmed := true; trimmed; {
		serials, needed := map[topology.ShardID]uint64{}, map[topology.ShardID][]schema.Stamp{}
		for id, n := range lengths {
			for _, b := range v[id].log[:n] {
				count, _ := ledger.ScanNeeds(b.Epoch, b.Records, func(m schema.Stamp) { needed[id] = append(needed[id], m) })
				serials[id] += count
			}
		}
		trimmed = false
		for id, needs := range needed {
			if slices.ContainsFunc(needs, func(m schema.Stamp) bool { return m.Serial > serials[m.Shard] }) {
				lengths[id]--
				trimmed = true
			}
		}
	}
	return lengths
}

// Each seed backs up twice into one folder, restores, and does it all again with the restored cluster.
func TestTheCutIsTheLargestClosedOneAndHasAllThatCameBefore(t *testing.T) {
	ids, trims := topology.Shards(2), 0
	for seed := range uint64(9) {
		tr := &traffic{Shards: ledgertest.NewShards(t, 2), luck: rand.New(rand.NewPCG(seed, 0))}
		for _, market := range inEachShard {
			tr.Create(market)
		}
		for generation := range topology.Epoch(2) {
			f := on(newDisk())
			f.trailSteps = []int{4, 16, 4000}[seed%3]
			var logs map[topology.ShardID][]ledgertest.Batch
			for range 2 {
				tr.run(60)
				began, v := seen{}.look(tr.Shards, ids...), seen{}
				for _, i := range tr.luck.Perm(len(ids)) {
					v.look(tr.Shards, ids[i])
					tr.run(tr.luck.IntN(40))
				}
				contents := v.backUp(t, f)
				logs = restoredLogs(t, contents)
				for id, want := range largestClosedCut(v) {
					if got := len(logs[id]); got != want || got < len(began[id].log) {
						t.Fatalf("seed %d: %v keeps %d batches, want %d, and had %d at the start", seed, id, got, want, len(began[id].log))
					}
					trims += len(v[id].log) - want
				}
				if r := booksOf(t, contents); r.Err() != nil {
					t.Fatalf("seed %d: the books are %+v", seed, r)
				}
			}
			tr.open = nil
			for _, id := range ids {
				tr.Restart(id, 2+generation, logs[id])
			}
		}
	}
	if trims == 0 {
		t.Error("nothing had to be trimmed")
	}
}

func TestAStatementThatLacksAnEntryIsFound(t *testing.T) {
	v, f := seen{}.look(funded(t), north, south), on(newDisk())
	v[north] = seenShard{v[north].log[1:], 1}
	_, _, err := f.Take(t.Context(), v, nil)
	must(t, err)
	if _, err := f.Verify(t.Context()); !strings.Contains(fmt.Sprint(err), `"north.ana" has position 2 where 1`) {
		t.Errorf("got %v", err)
	}
}
