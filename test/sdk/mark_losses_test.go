package sdk

import (
	"errors"
	"sort"
	"sync"
	"testing"
	"time"

	"github.com/kestrel-odds/homeward/client"
	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/ledger"
	"github.com/kestrel-odds/homeward/internal/core/ledger/ledgertest"
	"github.com/kestrel-odds/homeward/internal/core/shard"
)

// firstLossyEra is the lowest that a recovery which accepts loss can draw.
var firstLossyEra = topology.Era(sort.Search(int(topology.Eras), func(era int) bool { return topology.Era(era).Start().VersionFloor() > 0 }))

// recoverInto has the marks that are written from now on, and all reads of marks, name an epoch of another era.
func (x *exchange) recoverInto(era topology.Era) {
	x.mu.Lock()
	defer x.mu.Unlock()
	x.era = era
	x.marksBefore = map[string]uint64{}
	for _, market := range []string{northMarks, southMarks} {
		x.withoutRefusals(func() {
			x.marksBefore[market] = x.answer(&ledger.Request{Op: ledger.Read, Key: ledger.Key{Market: market}}).Reading.Position
		})
	}
}

func (x *exchange) readingOf(view ledger.View) *shard.Reading {
	for i := range view.Records {
		if r := &view.Records[i]; r.Position > x.marksBefore[r.Market] {
			r.Epoch += x.era.Start()
		}
	}
	return &shard.Reading{View: view, Epoch: x.era.Start() + ledgertest.Epoch}
}

// South's shards lose nothing, so their suspensions are no part of the loss that was accepted.
func TestAReopenEndsNoSuspensionOfAStopWhoseMarkWasGivenUp(t *testing.T) {
	withMarkets(t, 10, func(t *testing.T, x *exchange, c *client.Client) {
		opened := x.reopenAcross(c, func() {
			kept := x.entries(northMarks)
			_, err := c.SuspendAll(t.Context(), nil)
			must(t, err)
			x.rewindTo(northMarks, kept)
			x.recoverInto(firstLossyEra)
		})
		if opened > 0 {
			t.Errorf("the older reopen ended %d later suspensions", opened)
		}
	})
}

func TestAReopenOutlastsARecoveryThatLosesNothing(t *testing.T) {
	withMarkets(t, 10, func(t *testing.T, x *exchange, c *client.Client) {
		x.suspendEach(x.ids)
		if opened := x.reopenAcross(c, func() { x.recoverInto(firstLossyEra - 1) }); opened != len(x.ids) {
			t.Errorf("it opened %d markets of %d", opened, len(x.ids))
		}
	})
}

// The reopen lists the stop's suspensions, and its changes are then held up. A recovery gives up its
// marks before the stop has seen them.
func TestAStopOutlastsAReopenWhoseMarksWereGivenUp(t *testing.T) {
	for _, earlierReopens := range []int{0, 1} {
		withMarkets(t, 10, func(t *testing.T, x *exchange, c *client.Client) {
			for range earlierReopens {
				_, err := c.ReopenAll(t.Context(), nil)
				must(t, err)
			}
			x.refuse(func(_ topology.ShardID, r *ledger.Request) bool { return r.Status == ledger.Open && !r.UsesMarks() })
			var reopening sync.WaitGroup
			var reopened client.Progress
			awake := time.Now().Add(time.Second)
			slow := x.connectThrough(func() { time.Sleep(time.Until(awake)) })
			reopening.Go(func() { reopened, _ = slow.ReopenAll(t.Context(), nil) })
			reopening.Go(func() {
				time.Sleep(time.Second - commit)
				north, south := x.entries(northMarks), x.entries(southMarks)
				time.Sleep(time.Second)
				x.rewindTo(northMarks, north)
				x.rewindTo(southMarks, south)
				x.recoverInto(firstLossyEra)
			})
			time.Sleep(time.Millisecond)
			_, err := c.SuspendAll(t.Context(), nil)
			x.refuse(nil)
			reopening.Wait()
			if must(t, err); reopened.Found != len(x.ids) || len(x.open()) > 0 {
				t.Errorf("the older reopen found %d suspensions, and ended %d", reopened.Found, len(x.open()))
			}
		})
	}
}

func TestALossCostsOnlyTheNextStopASecondSweep(t *testing.T) {
	withMarkets(t, 10, func(t *testing.T, x *exchange, c *client.Client) {
		x.recoverInto(firstLossyEra)
		for _, renewed := range []int{len(x.ids), 0} {
			_, err := c.ReopenAll(t.Context(), nil) // Its end must not pass for that of one whose marks are lost.
			p, stopErr := c.SuspendAll(t.Context(), nil)
			if err := errors.Join(err, stopErr); err != nil || p.Renewed != renewed {
				t.Errorf("got %+v and the error %v, want %d renewed", p, err, renewed)
			}
		}
	})
}

// A stop's second sweep waits for a recovery, which gives up its mark. A reopen's then takes that position, just before the stop's end.
func TestTheEndOfAStopWhoseMarkWasGivenUpVouchesForNoReopen(t *testing.T) {
	withMarkets(t, 10, func(t *testing.T, x *exchange, c *client.Client) {
		for _, market := range []string{northMarks, southMarks} { // A reopen that died.
			_, err := c.SetMarketStatus(t.Context(), client.StatusChange{Market: market, Status: client.Open, MarketVersion: 1})
			must(t, err)
		}
		north, south := x.entries(northMarks), x.entries(southMarks)
		var stopping sync.WaitGroup
		stopping.Go(func() {
			if _, err := c.SuspendAll(t.Context(), nil); err != nil {
				t.Error(err)
			}
		})
		time.Sleep(2 * time.Second) // It has left its marks, and swept once.
		x.refuse(func(_ topology.ShardID, r *ledger.Request) bool { return r.Op == ledger.List })
		time.Sleep(time.Minute)
		x.rewindTo(northMarks, north)
		x.rewindTo(southMarks, south)
		x.recoverInto(firstLossyEra)
		opened := x.reopenAcross(c, func() {
			stopping.Wait()
			_, err := c.SuspendAll(t.Context(), nil)
			must(t, err)
		})
		if opened > 0 {
			t.Errorf("the older reopen ended %d later suspensions", opened)
		}
	})
}

// An earlier release answers a read of an empty market so. A shard can go to such an owner between any two reads.
func TestAStopSucceedsWhicheverOwnersCallTheMarksNotFound(t *testing.T) {
	for _, upgradedReads := range []int{0, 1, 2, 3} {
		withMarkets(t, 10, func(t *testing.T, x *exchange, c *client.Client) {
			reads := 0
			x.meddle("", func(r *ledger.Request) (*shard.Answer, time.Duration) {
				if r.Market == northMarks && r.Op == ledger.Read {
					if reads++; reads > upgradedReads {
						return &shard.Answer{Code: shard.NotFound}, commit
					}
				}
				return x.answer(r), commit
			})
			if p, err := c.SuspendAll(t.Context(), nil); err != nil || p.Renewed != 0 {
				t.Errorf("after %d reads, got %+v and the error %v", upgradedReads, p, err)
			}
		})
	}
}
