package load

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kestrel-odds/homeward/client"
	"github.com/kestrel-odds/homeward/internal/lab/history"
)

// The API's bounds on a market.
const (
	longestMarketID = len("north.") + 48
	mostSelections  = 1<<32 - 1
	mostRemoved     = 256
)

// betsOnWidest is how many bets each such market has.
const betsOnWidest = 8

// Widest is a source that goes beside a workload, and closes markets of the largest size that the API allows, one after another.
// They take their bets before the clock starts. Those are sent again at times from the close to the end of the load.
type Widest struct {
	Of      Workload
	Markets int
}

func (w Widest) market(n int) string {
	prefix := [...]string{"north.", "south."}[n%2] + w.Of.Prefix + "widest-"
	return fmt.Sprintf("%s%0*d", prefix, longestMarketID-len(prefix), n)
}

// MarketIDs lists those markets.
func (w Widest) MarketIDs() (ids []string) {
	for n := range w.Markets {
		ids = append(ids, w.market(n))
	}
	return ids
}

// Length is the workload's.
func (w Widest) Length() time.Duration { return w.Of.Duration }

func (w Widest) validate() error {
	if w.Markets < 1 {
		return errors.New("there must be a market to close")
	}
	return w.Of.validate()
}

func (w Widest) count() int { return w.Markets * (1 + betsOnWidest) }

func (w Widest) rates() (writes, reads float64) { return float64(w.count()) / w.Length().Seconds(), 0 }

func (w Widest) bet(n int) row {
	market := w.market(n / betsOnWidest)
	return row{
		Key: history.Key{Market: market, Account: w.Of.account(ordinary, n%w.Of.Accounts), RequestID: fmt.Sprint("widest-", n)},
		bet: history.Bet{Selection: 1, Side: history.Back, Price: 200, Stake: 100 + int64(n)},
		op:  history.Place,
		via: history.SiteOf(market),
	}
}

// amendment removes the selections with the longest numbers. A history knows it as a change that leaves the market open.
func (w Widest) amendment(n int) row {
	rules := &history.Rules{Selections: mostSelections, MinStake: history.Unchanged, MaxStake: history.Unchanged, MaxLiability: history.Unchanged}
	for i := range uint32(mostRemoved) {
		rules.Removed = append(rules.Removed, mostSelections-mostRemoved+1+i)
	}
	key := history.Key{Market: w.market(n), RequestID: "widen"}
	return row{Key: key, op: history.Reopen, version: 1, details: history.Details{Rules: rules}.Pack(), via: history.SiteOf(key.Market)}
}

// amend sends the amendments as calls of their own, which is the only way that the SDK has.
func (w Widest) amend(ctx context.Context, cluster client.Cluster) (*history.History, error) {
	c, err := client.New(cluster, client.Options{})
	if err != nil {
		return nil, err
	}
	defer c.Close()
	s := &sender{history: history.New()}
	calls, ctx := errgroup.WithContext(ctx)
	calls.SetLimit(32)
	for n := range w.Markets {
		calls.Go(func() error {
			r := &request{row: w.amendment(n), sender: s}
			rules := r.details.Unpack().Rules
			r.Sent()
			receipt, err := c.AmendMarket(ctx, client.Amendment{
				Market: r.Market, RequestID: r.RequestID, MarketVersion: r.version, Selections: rules.Selections, RemovedSelections: rules.Removed,
			})
			s.history.Add(new(r.entry(client.Result{Receipt: receipt, Err: err})))
			return err
		})
	}
	return s.history, calls.Wait()
}

func (w Widest) groundwork() []backlog {
	return []backlog{{what: "bets on the widest markets", count: w.Markets * betsOnWidest, row: w.bet}}
}

// rows follows each close with retries on markets that are spread over all those closed so far.
func (w Widest) rows(part, parts int) iter.Seq[row] {
	return backlog{count: w.count(), row: func(n int) row {
		closed, step := n/(1+betsOnWidest), n%(1+betsOnWidest)
		due := w.Length() / time.Duration(w.count()) * time.Duration(n)
		if step == 0 {
			return closeOf(w.market(closed), due)
		}
		retry := w.bet(closed*step/betsOnWidest*betsOnWidest + step - 1)
		if retry.due, retry.retry = due, true; closed%2 == 0 {
			retry.via = otherRegion(retry.via)
		}
		return retry
	}}.rows(part, parts)
}
