package index

import (
	"fmt"
	"strings"
	"testing"

	"github.com/kestrel-odds/homeward/internal/core/ledger/ledgertest"
	"github.com/kestrel-odds/homeward/internal/core/schema"
	"github.com/kestrel-odds/homeward/internal/storage/files/memfs"
)

// The day that Homeward is sized for has fifteen bets to a market too, and 17,000 times as many markets.
const betsToAMarket, marketsADay = 15, 1000

// exchange opens, bets on and closes markets, and thins its index each night.
type exchange struct {
	*thinOwner
	markets, mostRuns int
}

func newExchange(t testing.TB) *exchange {
	return &exchange{thinOwner: newThinOwner(t, func(t *Tuning) { *t = Tuning{CheckpointWork: 1 << 13} })}
}

// live returns the size of the index after some more days.
func (e *exchange) live(days int) int64 {
	const open = 50
	for range days {
		for range marketsADay {
			e.markets++
			requests := []schema.Request{opening(fmt.Sprint(e.markets)), closing(fmt.Sprint(e.markets - open))}
			for i := range betsToAMarket {
				requests = append(requests, betOn(fmt.Sprint(e.markets-3*i), i))
			}
			for i := range requests {
				_, err := ledgertest.Prepare(e.ledger, &requests[i])
				must(e.t, err)
				e.draft.Decide(&requests[i], e.now)
			}
			e.commit()
		}
		e.thin()
		e.mostRuns = max(e.mostRuns, len(e.store.shards[0].chain()))
	}
	return sizeOf(e.store.shards[0].chain())
}

func TestAThinIndexGrowsByUnderThreeBytesABet(t *testing.T) {
	const days = 12
	e := newExchange(t)
	early := e.live(2)
	perBet := float64(e.live(days)-early) / (days * marketsADay * betsToAMarket)
	runs := len(e.store.shards[0].chain())
	if t.Logf("%.2f bytes a bet, in %d runs", perBet, runs); perBet >= 3 || runs > 4 {
		t.Fail()
	}
}

// BenchmarkYears counts what grows with the number of days. Its time means nothing: see journal/thin-index.md.
func BenchmarkYears(b *testing.B) {
	for _, days := range []int{183, 1826} {
		b.Run(fmt.Sprint(days, " days"), func(b *testing.B) {
			e, reads, written := newExchange(b), 0, 0
			e.fs.Intercept(func(op memfs.Op) error {
				if op.Kind == memfs.OpRead {
					reads++
				} else if op.Kind == memfs.OpWrite && strings.Contains(op.Path, thinSuffix) {
					written += op.Length
				}
				return nil
			})
			size := float64(e.live(days))
			b.ReportMetric(size/float64(e.markets*betsToAMarket), "B/bet")
			b.ReportMetric(float64(e.mostRuns), "most-runs")
			b.ReportMetric(float64(written)/size, "writes/B")

			e.tuning.PageCacheBytes, reads = 1, 0 // At full size nearly every page misses the cache.
			e.restart()
			b.ReportMetric(float64(reads), "reads/boot")

			const tries = 100_000
			reads, e.searched = 0, 0
			for i := range tries {
				_, err := ledgertest.Prepare(e.ledger, new(opening(fmt.Sprint("new", i))))
				must(b, err)
			}
			b.ReportMetric(float64(reads)/tries, "reads/new-market")
			b.ReportMetric(float64(e.searched), "false-hits")
		})
	}
}
