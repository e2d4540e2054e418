package ledger_test

import (
	"math"
	"math/rand/v2"
	"reflect"
	"strings"
	"testing"

	"github.com/kestrel-odds/homeward/internal/base/wire"
	"github.com/kestrel-odds/homeward/internal/core/ledger"
	"github.com/kestrel-odds/homeward/internal/core/ledger/ledgertest"
	"github.com/kestrel-odds/homeward/internal/core/schema"
)

func TestValidateNamesTheProblem(t *testing.T) {
	type request = schema.Request
	for _, c := range []struct {
		want  string // Empty if the request is valid.
		req   request
		spoil func(*request)
	}{
		{"", place(strings.Repeat("Z", 64), math.MaxInt64), func(r *request) { r.Market = "south." + strings.Repeat("z", 48) }},
		{"market", place("a", 1), func(r *request) { r.Market = "witness.final" }},
		{"market", place("a", 1), func(r *request) { r.Market = "north." }},
		{"market", place("a", 1), func(r *request) { r.Market = "north.Final" }},
		{"market", place("a", 1), func(r *request) { r.Market = "north." + strings.Repeat("z", 49) }},
		{"account", place("a", 1), func(r *request) { r.Account = "" }},
		{"account", resolve("a"), func(r *request) { r.Account = "" }},
		{"marketVersion", reopen("a", 1), func(r *request) { r.MarketVersion = 0 }},
		{"", setStatus("a", schema.Suspended), func(r *request) { r.MarketVersion = 0 }},
		{"account", setStatus("a", schema.Open), func(r *request) { r.Account = "ana" }},
		{"requestId", place("a", 1), func(r *request) { r.RequestID = strings.Repeat("z", 65) }},
		{"requestId", place("a", 1), func(r *request) { r.RequestID = "a\x00" }},
		{"requestId", setStatus("a", schema.Open), func(r *request) { r.RequestID = "" }},
		{"requestId", create, func(r *request) { r.RequestID = "a" }},
		{"selection", place("a", 1), func(r *request) { r.Bet.Selection = 0 }},
		{"side", place("a", 1), func(r *request) { r.Bet.Side = 3 }},
		{"price", place("a", 1), func(r *request) { r.Bet.Price = 100 }},
		{"price", place("a", 1), func(r *request) { r.Bet.Price = 100_001 }},
		{"stake", place("a", 1), func(r *request) { r.Bet.Stake = 0 }},
		{"liability", place("a", math.MaxInt64), func(r *request) { r.Bet.Side = schema.Lay }},
		{"status", setStatus("a", schema.Open), func(r *request) { r.Status = 0 }},
		{"selections", create, func(r *request) { r.Rules.Selections = 0 }},
		{"negative", create, func(r *request) { r.Rules.MaxLiability = -1 }},
		{"minimum", create, func(r *request) { r.Rules.MinStake, r.Rules.MaxStake = 2, 1 }},
		{"limit", create, func(r *request) { r.Op, r.Limit = schema.Read, 1001 }},
		{"", place("order:7.1", 1), func(r *request) { r.Market, r.Ref = "north.cup.final", "slip:1.a" }},
		{"account", place("a", 1), func(r *request) { r.Account = "west.ana" }},
		{"ref", place("a", 1), func(r *request) { r.Ref = "a/b" }},
		{"status", create, func(r *request) { r.Status = schema.Closed }},
		{"betRequestId", cancel("c", ""), func(*request) {}},
		{"kind", cancel("c", "a"), func(r *request) { r.Tagged = 0 }},
		{"kind", resolve("a"), func(r *request) { r.Tagged = schema.KindBet }},
		{"", resolve("a"), func(r *request) { r.Tagged = schema.KindPayout }},
		{"requestId", resolve(""), func(r *request) { r.Account, r.OfChange = "", true }},
		{"cause", release("r", "a", 1), func(r *request) { r.ReleaseCause = 0 }},
		{"void", void("r", "a"), func(r *request) { r.ReleaseCause = schema.Lapsed }},
		{"negative", release("r", "a", -1), func(*request) {}},
		{"amount", payout("p", 0), func(*request) {}},
		{"marketVersion", remove("x", 0, 1), func(*request) {}},
		{"removedSelections", remove("x", 1, 0), func(*request) {}},
		{"nothing", amend("x", 1, 0, schema.Rules{}), func(*request) {}},
		{"taken away", amend("x", 1, schema.RuleMaxLiability, schema.Rules{}), func(*request) {}},
		{"kind", create, func(r *request) { r.Op = 0 }},
	} {
		c.spoil(&c.req)
		if err := c.req.Validate(); (err == nil) != (c.want == "") || (err != nil && !strings.Contains(err.Error(), c.want)) {
			t.Errorf("%+v: got error %v, want one that mentions %q", c.req, err, c.want)
		}
	}
}

func TestConflicts(t *testing.T) {
	r := newReplica()
	if err := r.apply(everyKind()); err != nil {
		t.Fatal(err)
	}
	otherRules, otherConditions := create, place("a", 60)
	otherRules.Rules.MinStake = 1
	otherConditions.MarketVersion, otherConditions.NotAfter = 9, 9
	otherVersion := setStatus("d", schema.Closed)
	otherVersion.MarketVersion = 1
	otherToken := create
	otherToken.AskedBy = "desk"
	for want, requests := range map[bool][]schema.Request{
		false: {create, otherToken, place("a", 60), otherConditions, resolve("a"), place("c", 5), setStatus("d", schema.Closed), reopen("e", 7)},
		true:  {otherRules, place("a", 61), place("b", 1), reopen("d", 1), reopen("e", 2), otherVersion},
	} {
		for _, req := range requests {
			if rec, _, found, _ := r.Find(req.Key); !found || req.Conflicts(&rec) != want {
				t.Errorf("%+v against %+v: want conflict %t", req, rec, want)
			}
		}
	}
}

func TestTheTermsOfTheLaterKinds(t *testing.T) {
	r := newReplica()
	if err := r.apply(laterKinds()); err != nil {
		t.Fatal(err)
	}
	bet, lapsed := place("a", 60), release("a", "a", 10)
	bet.Ref, lapsed.ReleaseCause = "slip:7", schema.Lapsed
	for want, requests := range map[bool][]schema.Request{
		false: {bet, cancel("a", "a"), release("a", "a", 10), release("r", "a", 51), void("v", "a"), payout("a", 5), remove("x", 2, 2, 3), remove("y", 1, 1)},
		true: {
			create, place("a", 60), cancel("a", "b"), lapsed, release("a", "a", 0), release("v", "a", 0), payout("a", 6),
			remove("x", 2, 2), remove("x", 3, 2, 3), reopen("x", 2), remove("o", 1, 1),
		},
	} {
		for _, req := range requests {
			if rec, _, found, _ := r.Find(req.Key); !found || req.Conflicts(&rec) != want {
				t.Errorf("%+v against %+v: want conflict %t", req, rec, want)
			}
		}
	}
}

func FuzzLiability(f *testing.F) {
	for _, stake := range []int64{1, 99, 100, math.MaxInt64 / 999, math.MaxInt64/999 + 1, math.MaxInt64} {
		for _, price := range []uint32{101, 200, 201, 100_000} {
			f.Add(stake, price)
		}
	}
	f.Fuzz(func(t *testing.T, stake int64, price uint32) {
		if stake <= 0 || price < schema.MinPrice || price > schema.MaxPrice {
			return
		}
		bet := schema.Bet{Side: schema.Lay, Price: price, Stake: stake}
		want := ledgertest.Liability(bet)
		if got, ok := bet.Liability(); ok != want.IsInt64() || (ok && got != want.Int64()) {
			t.Fatalf("%+v: got %d, %t; want %v", bet, got, ok, want)
		}
	})
}

// fuzzMessage checks that the seeds, and whatever else decodes, survive a round trip.
func fuzzMessage[T any](f *testing.F, write func([]byte, *T) []byte, read func(*wire.Reader, *T), seeds []T) {
	decode := func(b []byte) (v T, err error) {
		r := wire.NewReader(b)
		read(&r, &v)
		return v, r.Close()
	}
	roundTrip := func(t testing.TB, want T) {
		if got, err := decode(write(nil, &want)); err != nil || !reflect.DeepEqual(got, want) {
			t.Fatalf("got  %+v, error %v\nwant %+v", got, err, want)
		}
	}
	for _, seed := range seeds {
		roundTrip(f, seed)
		f.Add(write(nil, &seed))
	}
	f.Fuzz(func(t *testing.T, b []byte) {
		if v, err := decode(b); err == nil {
			roundTrip(t, v)
		}
	})
}

func FuzzRequest(f *testing.F) {
	seeds := []schema.Request{
		{Op: schema.Get, Key: place("a", 1).Key, Local: true},
		{Op: schema.Read, Key: create.Key, After: 5, Limit: 1000, Local: true},
		{Op: schema.List, Key: create.Key, From: "north.a", Limit: schema.MaxList},
		blanket("s"), debit("a", 1, 2), cashier(schema.Deposit, "d", 1), setAccount("s", schema.Excluded, 2),
	}
	for r := rand.New(rand.NewPCG(1, 1)); len(seeds) < 100; {
		seeds = append(seeds, ledgertest.RandomRequest(r, 1000), ledgertest.Sequel(r, []schema.Key{place("a", 1).Key}))
	}
	fuzzMessage(f, schema.AppendRequest, schema.ReadRequest, seeds)
}

func FuzzView(f *testing.F) {
	r := newReplica()
	if err := r.apply(laterKinds()); err != nil {
		f.Fatal(err)
	}
	view, _ := r.Read(final, 0, 20)
	view.Records[0].AskedBy = "desk"
	list := schema.View{Markets: []schema.Listed{{ID: final, Status: schema.Suspended, Blanket: true, Version: 2, Rules: create.Rules}}}
	fuzzMessage(f, ledger.AppendView, ledger.ReadView, []schema.View{{}, view, list, {Status: schema.Excluded, Balance: 1, Held: 2, Debt: 3, Opened: true}})
}
