package drill

import (
	"errors"
	"fmt"
	"runtime"
	"time"

	"github.com/kestrel-odds/homeward/internal/lab/load"
)

const (
	oneMarketName  = "one-market"
	oneMarketLimit = 250 * time.Millisecond // On p99.9 of all its bets.
)

// oneMarket gives the market four copies, on the fewest machines that can hold them.
func oneMarket(p Plan, w load.Workload) (Scenario, error) {
	setsOtherTraffic := p.Funded || p.AtHome || p.HotRate != nil || p.Reads != nil || p.Markets != nil || p.Cancels != 0
	if setsOtherTraffic || p.History != 0 || p.Times != 0 {
		return Scenario{}, errors.New("one-market sends only plain bets, at --rate: leave out --funded, --at-home, --hot-rate, --reads, --markets, --cancels, --history and --times")
	}
	market := "one market"
	if p.Capped {
		market = "one capped market"
	}
	return Scenario{
		Title:  fmt.Sprintf("%s, seed %d: %.0f bets/s from %d accounts on %s for %s", oneMarketName, p.Seed, w.Rate, w.Accounts, market, w.Duration),
		Source: load.NewOneMarket(w, p.Capped), Nodes: 2, Witnesses: 1,
		LoadThreads: max(2, runtime.GOMAXPROCS(0)/2),
	}, nil
}
