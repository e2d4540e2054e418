package sdk

import (
	"context"
	"errors"
	"sync"
	"testing"
	"time"

	"github.com/kestrel-odds/homeward/client"
	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/ledger"
	"github.com/kestrel-odds/homeward/internal/core/ledger/ledgertest"
	"github.com/kestrel-odds/homeward/internal/core/shard"
)

const northMarks, southMarks = "north.$marks", "south.$marks"

// rewindTo gives up all but the first entries of a market's shard, as a recovery that accepts loss may.
func (x *exchange) rewindTo(market string, entries int) {
	x.mu.Lock()
	defer x.mu.Unlock()
	id, _ := topology.ShardOf(market, shards)
	l := new(shardLedger)
	l.Ledger, _ = ledger.Load(ledger.NewMemIndex(), &l.log)
	for _, batch := range x.ledgers[id].log[:entries] {
		l.log = append(l.log, batch)
		must(x.t, l.Apply(uint64(len(l.log)), ledgertest.Epoch, batch, nil))
	}
	l.draft = l.BeginDraft()
	x.ledgers[id] = l
}

func (x *exchange) entries(market string) int {
	x.mu.Lock()
	defer x.mu.Unlock()
	id, _ := topology.ShardOf(market, shards)
	return len(x.ledgers[id].log)
}

// answerLate makes one market's marks the slower to read.
func (x *exchange) answerLate(market string) {
	x.meddle("", func(r *ledger.Request) (*shard.Answer, time.Duration) {
		if r.Market == market && r.Op == ledger.Read {
			return x.answer(r), 2 * commit
		}
		return x.answer(r), commit
	})
}

// North's marks then look quiet, so the stop leaves none there.
func TestAReopenWhoseMarkWasGivenUpEndsNoLaterSuspension(t *testing.T) {
	for name, replaced := range map[string]bool{"its position is empty": false, "another reopen has its position": true} {
		withMarkets(t, 10, func(t *testing.T, x *exchange, c *client.Client) {
			_, err := c.ReopenAll(t.Context(), nil)
			must(t, err)
			x.answerLate(southMarks)
			kept := x.entries(northMarks)
			opened := x.reopenAcross(c, func() {
				x.rewindTo(northMarks, kept)
				if replaced {
					_, err = c.ReopenAll(t.Context(), nil)
					must(t, err)
				}
				_, err = c.SuspendAll(t.Context(), nil)
				must(t, err)
			})
			if opened > 0 {
				t.Errorf("%s, and the older reopen ended %d later suspensions", name, opened)
			}
		})
	}
}

func TestSuspendAllFailsIfItCannotStopAReopen(t *testing.T) {
	withMarkets(t, 10, func(t *testing.T, x *exchange, c *client.Client) {
		abandonReopen(t, c)
		x.meddle("", func(r *ledger.Request) (*shard.Answer, time.Duration) {
			if r.Market == northMarks && r.Op == ledger.SetStatus {
				return &shard.Answer{Code: shard.Conflict}, commit
			}
			return x.answer(r), commit
		})
		if p, err := c.SuspendAll(t.Context(), nil); err == nil || len(x.open()) > 0 {
			t.Errorf("got %+v and the error %v, and %v are open", p, err, x.open())
		}
	})
}

// The other market has no mark of the stop yet, and answers later.
func TestOneMarkOfAStopIsEnoughToEndAReopen(t *testing.T) {
	withMarkets(t, 10, func(t *testing.T, x *exchange, c *client.Client) {
		x.answerLate(southMarks)
		x.suspendEach(x.ids)
		stop := sync.OnceFunc(func() {
			_, err := c.SetMarketStatus(t.Context(), client.StatusChange{Market: northMarks, Status: client.Suspended})
			must(t, err)
		})
		if p, err := c.ReopenAll(t.Context(), func(client.Progress) { stop() }); p.Changed > 0 || !errors.Is(err, client.ErrSuspendedAgain) {
			t.Errorf("got %+v and the error %v", p, err)
		}
	})
}

func TestAReopenGoesOnIfOnlyOneMarketsMarksCanBeRead(t *testing.T) {
	withMarkets(t, 10, func(t *testing.T, x *exchange, c *client.Client) {
		x.suspendEach(x.ids)
		x.meddle("", func(r *ledger.Request) (*shard.Answer, time.Duration) {
			if r.Market == northMarks && r.Op == ledger.Read {
				return &shard.Answer{Code: shard.NotFound}, 0
			}
			return x.answer(r), commit
		})
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		if p, err := c.ReopenAll(ctx, nil); err != nil || p.Changed != len(x.ids) {
			t.Errorf("got %+v and the error %v", p, err)
		}
	})
}

func TestAReopenFindsAStopBehindMoreThanAPageOfMarks(t *testing.T) {
	withMarkets(t, 10, func(t *testing.T, x *exchange, c *client.Client) {
		mark := func(market string, kind ledger.Status) {
			x.answer(&ledger.Request{Op: ledger.SetStatus, Key: ledger.Key{Market: market, RequestID: client.NewRequestID()}, Status: kind})
		}
		opened := x.reopenAcross(c, func() {
			x.mu.Lock()
			defer x.mu.Unlock()
			for range ledger.MaxPage {
				mark(northMarks, ledger.Open)
			}
			mark(northMarks, ledger.Suspended)
			x.suspendEach(x.ids)
		})
		if opened > 0 {
			t.Errorf("the older reopen ended %d later suspensions", opened)
		}
	})
}

// An older client's stop leaves no mark.
func TestAReopenEndsNoSuspensionOfAMarketThatItHasListedAsOpen(t *testing.T) {
	withMarkets(t, 10, func(t *testing.T, x *exchange, c *client.Client) {
		opened := x.reopenAcross(c, func() {
			x.mu.Lock()
			defer x.mu.Unlock()
			x.suspendEach(x.ids[:10]) // North's.
		})
		if opened > 0 {
			t.Errorf("it ended %d later suspensions", opened)
		}
	})
}
