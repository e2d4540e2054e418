package ledgertest

import (
	"encoding/hex"
	"fmt"
	"math/rand/v2"
	"syscall"
	"testing"
	"time"

	"github.com/kestrel-odds/homeward/internal/ledger"
	"github.com/kestrel-odds/homeward/internal/wire"
)

// BenchmarkBets times what an owner does for a new bet: Find, Decide and Apply.
// The bets have random ids of 32 characters, and are spread over some markets.
func BenchmarkBets(b *testing.B, index ledger.Index, markets, perBatch int) {
	var log Log
	l, err := ledger.Load(index, &log)
	must(b, err)
	draft, r, bytes := l.BeginDraft(), rand.New(rand.NewPCG(1, 2)), 0
	submit := func(req *ledger.Request) {
		_, _, found, err := l.Find(req.Key)
		if must(b, err); found || !draft.Decide(req, 1_800_000_000_000_000) {
			b.Fatalf("%+v is taken", req.Key)
		}
		if draft.InFlight() == perBatch {
			bytes += draft.Size()
			log = append(log, draft.Seal(nil))
			must(b, l.Apply(uint64(len(log)), epoch, log[len(log)-1], nil))
		}
	}
	names := make([]string, markets)
	for i := range names {
		names[i] = fmt.Sprint("north.market-", i)
		submit(&ledger.Request{Op: ledger.Create, Key: ledger.Key{Market: names[i]}, Rules: ledger.Rules{Selections: 8}})
	}
	req := ledger.Request{Op: ledger.Place, Bet: ledger.Bet{Selection: 3, Side: ledger.Lay, Price: 250, Stake: 1000}}
	var raw, id []byte
	b.ReportAllocs()
	for b.Loop() {
		raw = wire.Word(wire.Word(raw[:0], r.Uint64()), r.Uint64())
		id = hex.AppendEncode(id[:0], raw)
		req.Key = ledger.Key{Market: names[r.IntN(markets)], Account: "a1234567", RequestID: string(id)}
		submit(&req)
	}
	b.ReportMetric(float64(bytes)/float64(b.N), "log-B/op")
}

// BenchmarkIndex times an index alone: a miss and an insert for each key, with
// checkpoints when they are due. Set the size with -benchtime, such as 20000000x.
// It then restarts the index, and looks up the oldest keys.
func BenchmarkIndex(b *testing.B, boot Boot) {
	const perEntry, retries = 64, 10_000
	state, _ := ledger.Fold(nil)
	index, hashes := boot(), rand.NewPCG(1, 2)
	_, err := index.Restore()
	must(b, err)

	var links []ledger.Link
	var longest time.Duration
	work, entry, began, cpu := 0, uint64(1), time.Now(), cpuTime(b)
	for b.Loop() {
		hash := hashes.Uint64()
		links, err = index.Lookup(hash, links[:0])
		must(b, err)
		index.Add(hash, ledger.Link{Entry: entry, Previous: entry - 1})
		if work++; work%perEntry == 0 {
			if index.Due(work) {
				must(b, index.Checkpoint(entry, state))
				work = 0
			}
			longest, began = max(longest, time.Since(began)), time.Now()
			entry++
		}
	}
	b.ReportMetric(float64(cpuTime(b)-cpu)/float64(b.N), "cpu-ns/op")
	b.ReportMetric(longest.Seconds()*1000, "ms/slowest-entry")

	index = boot()
	began = time.Now()
	_, err = index.Restore()
	must(b, err)
	b.ReportMetric(time.Since(began).Seconds()*1000, "ms/restore")

	hashes.Seed(1, 2)
	began = time.Now()
	for range retries {
		links, err = index.Lookup(hashes.Uint64(), links[:0])
		must(b, err)
	}
	b.ReportMetric(float64(time.Since(began))/retries, "ns/oldest")
}

// cpuTime counts the whole process, and so an index's background work.
func cpuTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	must(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
