package sdk

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-odds/homeward/client"
	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/call"
	"github.com/kestrel-odds/homeward/internal/core/ledger"
	"github.com/kestrel-odds/homeward/internal/core/ledger/ledgertest"
	"github.com/kestrel-odds/homeward/internal/core/schema"
)

// exchange puts a real ledger for each shard behind a fake cluster, whose mutex guards it.
type exchange struct {
	*fakeCluster
	ids     []string // In order.
	ledgers map[topology.ShardID]*shardLedger
	// refuses, if set, says which requests are undecided.
	refuses func(topology.ShardID, *schema.Request) bool
}

type shardLedger struct {
	*ledger.Ledger
	log   ledgertest.Log
	draft *ledger.Draft
}

// withMarkets runs a test on a cluster with a number of open markets in each home.
func withMarkets(t *testing.T, perHome int, test func(*testing.T, *exchange, *client.Client)) {
	synctest.Test(t, func(t *testing.T) {
		x := &exchange{fakeCluster: newFakeCluster(t), ledgers: map[topology.ShardID]*shardLedger{}}
		for _, id := range topology.Shards(shards) {
			l := new(shardLedger)
			l.Ledger, _ = ledger.Load(ledgertest.NewMemIndex(), &l.log)
			l.draft = l.BeginDraft(2)
			x.ledgers[id] = l
		}
		for _, home := range []string{"north", "south"} {
			for n := range perHome {
				x.ids = append(x.ids, fmt.Sprintf("%s.m%05d", home, n))
				x.answer(&schema.Request{Op: schema.Create, Key: schema.Key{Market: x.ids[len(x.ids)-1]}, Rules: schema.Rules{Selections: 2}})
			}
		}
		x.meddle("", func(r *schema.Request) (*call.Answer, time.Duration) { return x.answer(r), commit })
		test(t, x, x.connect(client.Options{}))
	})
}

func (x *exchange) answer(r *schema.Request) *call.Answer {
	id, _ := topology.ShardOf(r.Market, shards)
	l := x.ledgers[id]
	if x.refuses != nil && x.refuses(id, r) {
		return &call.Answer{Code: call.Unavailable}
	}
	if r.Op == schema.List {
		return &call.Answer{Reading: &call.Reading{View: schema.View{Markets: l.List(r.From, int(r.Limit)), Halts: l.Halts()}}}
	}
	if r.Op == schema.Read {
		query := l.Query(r.Market, r.After, int(r.Limit))
		query.Run()
		view, err := l.ConcludeQuery(query)
		must(x.t, err)
		if view.Position == 0 {
			return &call.Answer{Code: call.NotFound}
		}
		return &call.Answer{Reading: &call.Reading{View: view}}
	}
	record, _, found, err := ledgertest.Find(l.Ledger, r.Key)
	must(x.t, err)
	if found && r.Op == schema.Create && r.Conflicts(&record) {
		return &call.Answer{Code: call.Conflict}
	}
	if found && r.Op == schema.Halt && !l.InForce(schema.HaltID(r.RequestID)) {
		return &call.Answer{Code: call.Conflict}
	}
	if found {
		return &call.Answer{Record: ledger.Pack(&record), DurableIn: topology.BothRegions}
	}
	if r.Op == schema.Get {
		return &call.Answer{Code: call.NotFound}
	}
	if r.Op == schema.Halt && !l.draft.MayHalt() {
		return &call.Answer{Code: call.Overloaded}
	}
	l.draft.Decide(r, schema.Micros(time.Now().UnixMicro()))
	l.log = append(l.log, l.draft.Seal(nil))
	must(x.t, l.Apply(uint64(len(l.log)), ledgertest.Epoch, l.log[len(l.log)-1], nil))
	return x.answer(r)
}

func (x *exchange) refuse(refuses func(topology.ShardID, *schema.Request) bool) {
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

// change has a market's owner decide a change of status, as if another client had sent it.
func (x *exchange) change(market string, status schema.Status, version uint64) schema.Record {
	key := schema.Key{Market: market, RequestID: client.NewRequestID()}
	return *x.answer(&schema.Request{Op: schema.SetStatus, Key: key, Status: status, MarketVersion: version}).Record.Unpack()
}

// reopenLate delivers a reopen that has been held up on its way.
func (x *exchange) reopenLate(market string, version uint64) schema.Record {
	x.mu.Lock()
	defer x.mu.Unlock()
	return x.change(market, schema.Open, version)
}

// To read the version for the caller would be to end whatever suspension was made while that read was held up.
func TestAReopenWithNoVersionEndsNoSuspension(t *testing.T) {
	withMarkets(t, 1, func(t *testing.T, x *exchange, c *client.Client) {
		market := x.ids[0]
		_, err := c.SetMarketStatus(t.Context(), client.StatusChange{Market: market, Status: client.Suspended})
		must(t, err)
		x.meddle("", func(r *schema.Request) (*call.Answer, time.Duration) {
			if r.Op != schema.Read {
				return x.answer(r), commit
			}
			goal := x.change(market, schema.Suspended, 0)
			return &call.Answer{Reading: &call.Reading{View: schema.View{Status: goal.Status, Version: goal.Version, Position: goal.Position}}}, commit
		})
		receipt, err := c.SetMarketStatus(t.Context(), client.StatusChange{Market: market, Status: client.Open})
		if !errors.Is(err, client.ErrInvalid) || slices.Contains(listed(t, c, "", client.Open), market) {
			t.Errorf("got %v and the error %v", receipt, err)
		}
	})
}
