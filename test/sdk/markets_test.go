package sdk

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-odds/homeward/client"
	"github.com/kestrel-odds/homeward/internal/base/protocol"
	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/ledger"
	"github.com/kestrel-odds/homeward/internal/core/ledger/ledgertest"
	"github.com/kestrel-odds/homeward/internal/core/registry"
	"github.com/kestrel-odds/homeward/internal/core/shard"
)

// exchange puts a real ledger for each shard behind a fake cluster, whose mutex guards it.
type exchange struct {
	*fakeCluster
	ids     []string // In order.
	ledgers map[topology.ShardID]*shardLedger
	// refuses, if set, says which requests are undecided.
	refuses func(topology.ShardID, *ledger.Request) bool

	// See recoverInto.
	era         topology.Era
	marksBefore map[string]uint64
}

type shardLedger struct {
	*ledger.Ledger
	log   ledgertest.Log
	draft *ledger.Draft
}

// withMarkets runs a test on a cluster with a number of open markets in each home.
func withMarkets(t *testing.T, perHome int, test func(*testing.T, *exchange, *client.Client)) {
	withMarketsAt(t, protocol.Newest, perHome, test)
}

func withMarketsAt(t *testing.T, inForce protocol.Version, perHome int, test func(*testing.T, *exchange, *client.Client)) {
	synctest.Test(t, func(t *testing.T) {
		x := &exchange{fakeCluster: newFakeCluster(t), ledgers: map[topology.ShardID]*shardLedger{}}
		for _, n := range x.nodes {
			must(t, n.Amend(t.Context(), registry.Change{Kind: registry.ProtocolRaised, Protocol: inForce}))
		}
		for _, id := range topology.Shards(shards) {
			l := new(shardLedger)
			l.Ledger, _ = ledger.Load(ledger.NewMemIndex(), &l.log)
			l.draft = l.BeginDraft()
			x.ledgers[id] = l
		}
		for _, home := range []string{"north", "south"} {
			for n := range perHome {
				x.ids = append(x.ids, fmt.Sprintf("%s.m%05d", home, n))
				x.answer(&ledger.Request{Op: ledger.Create, Key: ledger.Key{Market: x.ids[len(x.ids)-1]}, Rules: ledger.Rules{Selections: 2}})
			}
		}
		x.meddle("", func(r *ledger.Request) (*shard.Answer, time.Duration) { return x.answer(r), commit })
		test(t, x, x.connect(client.Options{}))
	})
}

func (x *exchange) answer(r *ledger.Request) *shard.Answer {
	id, _ := topology.ShardOf(r.Market, shards)
	l := x.ledgers[id]
	if x.refuses != nil && x.refuses(id, r) {
		return &shard.Answer{Code: shard.Unavailable}
	}
	if r.Op == ledger.List {
		return &shard.Answer{Reading: &shard.Reading{View: ledger.View{Markets: l.List(r.From, int(r.Limit))}}}
	}
	if r.Op == ledger.Read {
		query := l.Query(r.Market, r.After, int(r.Limit))
		query.Run()
		view, err := l.ConcludeQuery(query)
		must(x.t, err)
		if view.Position == 0 && !r.UsesMarks() {
			return &shard.Answer{Code: shard.NotFound}
		}
		return &shard.Answer{Reading: x.readingOf(view)}
	}
	record, _, found, err := ledgertest.Find(l.Ledger, r.Key)
	must(x.t, err)
	if found {
		return &shard.Answer{Record: record, DurableIn: topology.BothRegions}
	}
	l.draft.Decide(r, 1)
	l.log = append(l.log, l.draft.Seal(nil))
	must(x.t, l.Apply(uint64(len(l.log)), ledgertest.Epoch, l.log[len(l.log)-1], nil))
	return x.answer(r)
}

func (x *exchange) refuse(refuses func(topology.ShardID, *ledger.Request) bool) {
	x.mu.Lock()
	defer x.mu.Unlock()
	x.refuses = refuses
}

// listed returns the ids of the markets that have a status.
func listed(t *testing.T, c *client.Client, prefix string, status client.MarketStatus) (ids []string) {
	t.Helper()
	for m, err := range c.ListMarkets(t.Context(), prefix) {
		if must(t, err); m.Status == status {
			ids = append(ids, m.Id)
		}
	}
	return ids
}

func TestAListHasEachMarketOnceAndInOrder(t *testing.T) {
	withMarkets(t, 12_000, func(t *testing.T, x *exchange, c *client.Client) {
		for _, prefix := range []string{"", "s", "north.", "south.m11", "north.m00007", "north.x", "west"} {
			want := slices.DeleteFunc(slices.Clone(x.ids), func(id string) bool { return !strings.HasPrefix(id, prefix) })
			if got := listed(t, c, prefix, client.Open); !slices.Equal(got, want) {
				t.Errorf("with the prefix %q the list has %d markets, want %d, in order", prefix, len(got), len(want))
			}
		}
	})
}

func TestAStoppedShardHoldsUpNoOtherShardsSuspensions(t *testing.T) {
	withMarkets(t, 100, func(t *testing.T, x *exchange, c *client.Client) {
		unlisted, unchanged := topology.Shard(topology.North, 1), topology.Shard(topology.South, 2)
		x.refuse(func(id topology.ShardID, r *ledger.Request) bool {
			return id == unlisted || id == unchanged && r.Op == ledger.SetStatus
		})
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		defer cancel()
		if _, err := c.SuspendAll(ctx, nil); !errors.Is(err, context.DeadlineExceeded) || !strings.Contains(err.Error(), "north/1") {
			t.Fatalf("got the error %v, want one that names the shard", err)
		}
		for m, err := range c.ListMarkets(t.Context(), "north") {
			if err == nil {
				t.Fatalf("a list that lacks a shard has %v", m)
			}
		}

		x.refuse(nil)
		left := slices.DeleteFunc(slices.Clone(x.ids), func(market string) bool {
			id, _ := topology.ShardOf(market, shards)
			return id != unlisted && id != unchanged
		})
		if open := listed(t, c, "", client.Open); !slices.Equal(open, left) {
			t.Fatalf("%v are open, want %v", open, left)
		}

		// A shard that comes back in time is finished by the same call.
		x.refuse(func(id topology.ShardID, r *ledger.Request) bool { return id == unlisted || r.Op == ledger.SetStatus })
		time.AfterFunc(3*time.Second, func() { x.refuse(nil) })
		if p, err := c.SuspendAll(t.Context(), nil); err != nil || p.Changed != len(left) || len(listed(t, c, "", client.Open)) > 0 {
			t.Errorf("got %+v and the error %v, want all %d that were left", p, err, len(left))
		}
	})
}

func TestAShardThatCannotAnswerHoldsUpOnePageAndIsNotMissed(t *testing.T) {
	withMarkets(t, 18_000, func(t *testing.T, x *exchange, c *client.Client) {
		stuck := topology.Shard(topology.North, 1)
		inStuck := func(market string) bool {
			id, _ := topology.ShardOf(market, shards)
			return id == stuck
		}
		mended := false
		x.meddle("", func(r *ledger.Request) (*shard.Answer, time.Duration) {
			if r.Op != ledger.List || !inStuck(r.Market) || mended {
				return x.answer(r), commit
			}
			if r.From > x.ids[0] {
				t.Errorf("the page from %q waits for it again", r.From)
			}
			return &shard.Answer{Code: shard.Unavailable}, shard.MaxWait
		})
		p, err := c.SuspendAll(t.Context(), func(p client.Progress) {
			x.mu.Lock()
			defer x.mu.Unlock()
			mended = mended || slices.Contains(p.Unreachable, stuck.String())
		})
		if err != nil || p.Changed != len(x.ids) {
			t.Errorf("got %+v and the error %v, want all %d markets", p, err, len(x.ids))
		}
	})
}

func TestReopenAllLeavesAMarketThatATraderSuspendsAfterItWasListed(t *testing.T) {
	withMarkets(t, 3, func(t *testing.T, x *exchange, c *client.Client) {
		_, err := c.SuspendAll(t.Context(), nil)
		must(t, err)
		x.refuse(func(_ topology.ShardID, r *ledger.Request) bool {
			if r.Status == ledger.Open && r.Market == x.ids[0] {
				x.answer(&ledger.Request{Op: ledger.SetStatus, Key: ledger.Key{Market: r.Market, RequestID: "goal"}, Status: ledger.Suspended})
			}
			return false
		})
		p, err := c.ReopenAll(t.Context(), nil)
		if suspended := listed(t, c, "", client.Suspended); err != nil || p.Changed != 5 || p.Skipped != 1 || !slices.Equal(suspended, x.ids[:1]) {
			t.Errorf("got %+v and the error %v, and %v are suspended", p, err, suspended)
		}
	})
}

func TestAReopenThatWaitsForAShardLeavesLaterSuspensionsAlone(t *testing.T) {
	withMarkets(t, 100, func(t *testing.T, x *exchange, c *client.Client) {
		stopped := topology.Shard(topology.North, 1)
		x.refuse(func(id topology.ShardID, _ *ledger.Request) bool { return id == stopped })
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		defer cancel()
		suspended := make(chan client.Progress, 1)
		time.AfterFunc(3*time.Second, func() {
			p, _ := c.SuspendAll(ctx, nil) // It cannot finish either.
			suspended <- p
		})
		reopened, _ := c.ReopenAll(ctx, nil)
		if p := <-suspended; p.Changed == 0 || reopened.Changed != 0 {
			t.Errorf("%d markets were suspended, and a reopen that began before that reopened %d", p.Changed, reopened.Changed)
		}
	})
}

// A region that is cut off from the others still answers, at once, that it reaches no shard.
func TestSweepsGoRoundARegionThatIsCutOff(t *testing.T) {
	for _, region := range []string{"north", "south"} {
		withMarkets(t, 1500, func(t *testing.T, x *exchange, c *client.Client) {
			x.meddle(region, func(*ledger.Request) (*shard.Answer, time.Duration) { return &shard.Answer{Code: shard.Unavailable}, 0 })
			ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
			defer cancel()
			for _, sweep := range []func(context.Context, func(client.Progress)) (client.Progress, error){c.SuspendAll, c.ReopenAll} {
				if p, err := sweep(ctx, nil); err != nil || p.Changed != len(x.ids) {
					t.Errorf("with %s cut off, it changed %d markets of %d: %v", region, p.Changed, len(x.ids), err)
				}
			}
		})
	}
}

func TestASweepEndsThoughNoRegionReachesEveryShard(t *testing.T) {
	withMarkets(t, 100, func(t *testing.T, x *exchange, c *client.Client) {
		for _, region := range []string{"north", "south"} {
			x.meddle(region, func(r *ledger.Request) (*shard.Answer, time.Duration) {
				if !strings.HasPrefix(r.Market, region) {
					return &shard.Answer{Code: shard.Unavailable}, 0
				}
				return x.answer(r), commit
			})
		}
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		defer cancel()
		if p, err := c.SuspendAll(ctx, nil); err != nil || p.Changed != len(x.ids) {
			t.Errorf("it changed %d markets of %d: %v", p.Changed, len(x.ids), err)
		}
	})
}

// change has a market's owner decide a change of status, as if another client had sent it.
func (x *exchange) change(market string, status ledger.Status, version uint64) ledger.Record {
	key := ledger.Key{Market: market, RequestID: client.NewRequestID()}
	return x.answer(&ledger.Request{Op: ledger.SetStatus, Key: key, Status: status, MarketVersion: version}).Record
}

// reopenLate delivers a reopen that has been held up on its way.
func (x *exchange) reopenLate(market string, version uint64) ledger.Record {
	x.mu.Lock()
	defer x.mu.Unlock()
	return x.change(market, ledger.Open, version)
}

func TestNoReopenThatWasOnItsWayUndoesSuspendAll(t *testing.T) {
	withMarkets(t, 1, func(t *testing.T, x *exchange, c *client.Client) {
		traders, swept := x.ids[0], x.ids[1]
		_, err := c.SetMarketStatus(t.Context(), client.StatusChange{Market: traders, Status: client.Suspended})
		must(t, err)
		for range 2 {
			var before []*client.Market
			for m, err := range c.ListMarkets(t.Context(), "") {
				must(t, err)
				before = append(before, m)
			}
			_, err := c.SuspendAll(t.Context(), nil)
			must(t, err)
			for _, m := range before {
				if got := x.reopenLate(m.Id, m.Version); got.Reason != ledger.VersionChanged {
					t.Fatalf("a reopen of %v got %+v", m, got)
				}
			}
		}
		_, err = c.ReopenAll(t.Context(), nil)
		if open := listed(t, c, "", client.Open); err != nil || !slices.Equal(open, []string{swept}) {
			t.Errorf("ReopenAll opened %v, with the error %v", open, err)
		}
	})
}

// A trader flips the market just before each of the sweep's first tries.
func TestSuspendAllHasTheLastWordOnAMarketInPlay(t *testing.T) {
	for flips := 1; flips <= 4; flips++ {
		withMarkets(t, 1, func(t *testing.T, x *exchange, c *client.Client) {
			market, left := x.ids[0], flips
			last := ledger.Record{Status: ledger.Open, Version: 1}
			x.refuse(func(_ topology.ShardID, r *ledger.Request) bool {
				if r.Op == ledger.SetStatus && r.Market == market && left > 0 {
					left--
					x.withoutRefusals(func() { last = x.change(market, ledger.Open+ledger.Suspended-last.Status, last.Version) })
				}
				return false
			})
			p, err := c.SuspendAll(t.Context(), nil)
			if err != nil || p.Changed != 2 || p.Found != 2 {
				t.Fatalf("after %d flips: got %+v and the error %v", flips, p, err)
			}
			if got := x.reopenLate(market, last.Version); got.Reason != ledger.VersionChanged {
				t.Errorf("after %d flips, the trader's next reopen got %+v", flips, got)
			}
			_, err = c.ReopenAll(t.Context(), nil)
			must(t, err)
			if open := slices.Contains(listed(t, c, "", client.Open), market); open != (last.Status == ledger.Open) {
				t.Errorf("after %d flips and ReopenAll, it is open: %t", flips, open)
			}
		})
	}
}

// withoutRefusals is for a change that is made from within refuses.
func (x *exchange) withoutRefusals(do func()) {
	refuses := x.refuses
	x.refuses = nil
	do()
	x.refuses = refuses
}

// Older releases reject a second blanket suspension.
func TestSuspendAllSaysIfAnOlderOwnerCannotRenewASuspension(t *testing.T) {
	withMarkets(t, 1, func(t *testing.T, x *exchange, c *client.Client) {
		_, err := c.SuspendAll(t.Context(), nil)
		must(t, err)
		x.meddle("", func(r *ledger.Request) (*shard.Answer, time.Duration) {
			if !r.Blanket {
				return x.answer(r), commit
			}
			rejection := ledger.Record{Key: r.Key, Outcome: ledger.Rejected, Reason: ledger.MarketSuspended, Status: r.Status, Version: 2, MarketVersion: r.MarketVersion, Cause: r.Cause}
			return &shard.Answer{Record: rejection, DurableIn: topology.BothRegions}, commit
		})
		if _, err := c.SuspendAll(t.Context(), nil); !strings.Contains(fmt.Sprint(err), "older release") {
			t.Errorf("got the error %v", err)
		}
		if p, err := c.ReopenAll(t.Context(), nil); err != nil || p.Changed != len(x.ids) {
			t.Errorf("the markets should have kept their marks: got %+v and the error %v", p, err)
		}
	})
}

// Another SuspendAll gets to each market first. An older owner rejects the renewal of that, just as it would a trader's.
func TestTwoBlanketSuspensionsAtAnOlderOwnerMakeNoTradersSuspension(t *testing.T) {
	withMarketsAt(t, protocol.Marks-1, 1, func(t *testing.T, x *exchange, c *client.Client) {
		x.meddle("", func(r *ledger.Request) (*shard.Answer, time.Duration) {
			if !r.Blanket {
				return x.answer(r), commit
			}
			other := *r
			other.RequestID = "other"
			other.MarketVersion = 0
			x.answer(&other)
			rejection := ledger.Record{Key: r.Key, Outcome: ledger.Rejected, Reason: ledger.MarketSuspended, Status: r.Status, Version: 2, MarketVersion: r.MarketVersion, Cause: r.Cause}
			return &shard.Answer{Record: rejection, DurableIn: topology.BothRegions}, commit
		})
		if _, err := c.SuspendAll(t.Context(), nil); !strings.Contains(fmt.Sprint(err), "older release") {
			t.Errorf("got the error %v", err)
		}
		for m, err := range c.ListMarkets(t.Context(), "") {
			if must(t, err); !m.Blanket {
				t.Errorf("%s has lost its blanket suspension", m.Id)
			}
		}
	})
}

// To read the version for the caller would be to end whatever suspension was made while that read was held up.
func TestAReopenWithNoVersionEndsNoSuspension(t *testing.T) {
	withMarkets(t, 1, func(t *testing.T, x *exchange, c *client.Client) {
		market := x.ids[0]
		_, err := c.SetMarketStatus(t.Context(), client.StatusChange{Market: market, Status: client.Suspended})
		must(t, err)
		x.meddle("", func(r *ledger.Request) (*shard.Answer, time.Duration) {
			if r.Op != ledger.Read {
				return x.answer(r), commit
			}
			goal := x.change(market, ledger.Suspended, 0)
			return &shard.Answer{Reading: &shard.Reading{View: ledger.View{Status: goal.Status, Version: goal.Version, Position: goal.Position}}}, commit
		})
		receipt, err := c.SetMarketStatus(t.Context(), client.StatusChange{Market: market, Status: client.Open})
		if !errors.Is(err, client.ErrInvalid) || slices.Contains(listed(t, c, "", client.Open), market) {
			t.Errorf("got %v and the error %v", receipt, err)
		}
	})
}
