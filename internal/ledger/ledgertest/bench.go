package ledgertest

import (
	"encoding/hex"
	"fmt"
	"math/rand/v2"
	"testing"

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
