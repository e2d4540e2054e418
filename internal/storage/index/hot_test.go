package index_test

import (
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/kestrel-odds/homeward/internal/storage/index"
)

// BenchmarkHotMarket takes 4 million bets on one capped market, each from a new account. Beside the usual cost of a
// bet it reports that in the worst stretch of 15,000, which is a tenth of a second in the big day's bursts.
func BenchmarkHotMarket(b *testing.B) {
	const bets, stretch = 4_000_000, 15_000
	for b.Loop() {
		o := newOwner(b, index.Options{})
		o.forgets = true
		capped := create(0)
		capped.Rules.MaxLiability = 100
		o.submit(capped)
		var took []time.Duration
		for first := 0; first < bets; first += stretch {
			began := time.Now()
			for id := first; id < first+stretch; id++ {
				req := bet(0, id)
				req.Account = "account-" + strconv.Itoa(id)
				o.submit(req)
			}
			took = append(took, time.Since(began))
		}
		slices.Sort(took)
		b.ReportMetric(float64(took[len(took)/2])/stretch, "median-ns/bet")
		b.ReportMetric(float64(slices.Max(took))/stretch, "worst-ns/bet")
	}
}
