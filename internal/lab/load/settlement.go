package load

import (
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"
	"iter"
	"math/rand/v2"
	"time"

	"github.com/kestrel-odds/homeward/internal/lab/history"
)

// Settlement is a source that goes beside a workload, and pays the winners of a big market. Before the clock
// starts, the workload's accounts place Bets on that market in turn, and it is closed. From At
// on, each wins as much as it staked, under its bet's request id.
type Settlement struct {
	Of   Workload
	Bets int
	At   time.Duration
	Rate float64 // Payouts a second that come due.
}

// Market returns the id of the market, which has the same home as the hot one.
func (s Settlement) Market() string { return s.Of.HotHome + "." + s.Of.Prefix + "final" }

// MarketIDs lists that market.
func (s Settlement) MarketIDs() []string { return []string{s.Market()} }

// Length returns when the last payout is due.
func (s Settlement) Length() time.Duration { return s.due(s.Bets) }

func (s Settlement) due(n int) time.Duration {
	return s.At + time.Duration(float64(n)/s.Rate*float64(time.Second))
}

func (s Settlement) validate() error {
	if s.Bets < 1 || !(s.Rate > 0 && s.Rate <= maxRate) {
		return errors.New("a settlement needs at least one bet, and a positive rate")
	}
	return s.Of.validate()
}

func (s Settlement) rates() (writes, reads float64) { return s.Rate, 0 }

// bet works out the n-th bet from the seed, so that none has to be remembered.
func (s Settlement) bet(n int) row {
	random := rand.NewPCG(s.Of.Seed, uint64(n))
	id := binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(nil, random.Uint64()), random.Uint64())
	return row{
		Key: history.Key{Market: s.Market(), Account: s.Of.account(ordinary, n%s.Of.Accounts), RequestID: base64.RawURLEncoding.EncodeToString(id)},
		bet: history.Bet{Selection: 1, Side: history.Back, Price: 200, Stake: 100 + int64(random.Uint64()%10_000)},
		op:  history.Place,
		via: history.SiteOf(s.Of.HotHome),
	}
}

func (s Settlement) groundwork() []backlog {
	return []backlog{
		{what: "bets on " + s.Market(), count: s.Bets, row: s.bet},
		{what: "close of " + s.Market(), count: 1, row: func(int) row { return closeOf(s.Market(), 0) }},
	}
}

func (s Settlement) rows(part, parts int) iter.Seq[row] {
	return backlog{count: s.Bets, row: func(n int) row {
		bet := s.bet(n)
		payout := row{Key: bet.Key, due: s.due(n), op: history.PayOut, via: bet.via}
		payout.setAmount(bet.bet.Stake)
		return payout
	}}.rows(part, parts)
}

// Check returns an error unless every payout was accepted.
func (s Settlement) Check(h *history.History) error {
	return s.allAccepted(h, history.PayOut, "payouts")
}

func (s Settlement) allAccepted(h *history.History, op history.Op, what string) error {
	accepted, market := 0, s.Market()
	for e := range h.All() {
		if e.Op == op && e.Market == market && !e.Echo && e.Record.Outcome == history.Accepted {
			accepted++
		}
	}
	if accepted != s.Bets {
		return fmt.Errorf("%d of the %d %s on %s were accepted", accepted, s.Bets, what, market)
	}
	return nil
}
