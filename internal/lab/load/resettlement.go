package load

import (
	"errors"
	"iter"
	"slices"
	"time"

	"github.com/kestrel-odds/homeward/internal/lab/history"
)

// Resettlement is a Settlement of a wrong result. Before the clock starts, each of the Bets is also laid by the
// next account, and its backer is paid both stakes. From At on, those payouts are reversed, and then the layers are paid.
type Resettlement struct{ Settlement }

// Length returns when the last layer's payout is due.
func (s Resettlement) Length() time.Duration { return s.due(2 * s.Bets) }

func (s Resettlement) lay(n int) row {
	lay := s.bet(n)
	lay.Account, lay.bet.Side = s.Of.account(ordinary, (n+1)%s.Of.Accounts), history.Lay
	lay.RequestID += "-lay"
	return lay
}

// winnings returns the payout, or its reversal, of both stakes of a bet.
func winnings(op history.Op, bet row, due time.Duration) row {
	r := row{Key: bet.Key, due: due, op: op, via: bet.via}
	r.setAfterwards(bet.RequestID, 2*bet.bet.Stake)
	return r
}

func (s Resettlement) groundwork() []backlog {
	lays := backlog{what: "lays on " + s.Market(), count: s.Bets, row: s.lay}
	wrong := backlog{what: "wrong payouts", count: s.Bets, row: func(n int) row { return winnings(history.PayOut, s.bet(n), 0) }}
	return slices.Concat([]backlog{lays}, s.Settlement.groundwork(), []backlog{wrong})
}

// rows has each part pay out only what its own reversals have brought back.
func (s Resettlement) rows(part, parts int) iter.Seq[row] {
	return func(yield func(row) bool) {
		for n := part; n < s.Bets; n += parts {
			if !yield(winnings(history.Reverse, s.bet(n), s.due(n))) {
				return
			}
		}
		for n := part; n < s.Bets; n += parts {
			payout := winnings(history.PayOut, s.lay(n), s.due(s.Bets+n))
			if payout.afterTheRest = n == part; !yield(payout) {
				return
			}
		}
	}
}

// Check returns an error unless every reversal and every payout was accepted.
func (s Resettlement) Check(h *history.History) error {
	return errors.Join(s.allAccepted(h, history.Reverse, "reversals"), s.Settlement.Check(h))
}
