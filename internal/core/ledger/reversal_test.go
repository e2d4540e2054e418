package ledger_test

import (
	"encoding/hex"
	"fmt"
	"math"
	"slices"
	"testing"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/ledger"
	"github.com/kestrel-odds/homeward/internal/core/ledger/ledgertest"
	"github.com/kestrel-odds/homeward/internal/core/schema"
)

func reversal(id, payout string) schema.Request {
	req := later(schema.ReversePayout, id)
	req.BetRequestID = payout
	return req
}

// funded makes a request north.bo's, and has that account agree to it.
func funded(req schema.Request) schema.Request {
	if req.Account = "north.bo"; req.Op == schema.Place || req.Op == schema.PayOut {
		req.Heard = schema.Verdict{Outcome: schema.Accepted, Stamp: schema.Stamp{Epoch: 1, Serial: 1}}
	}
	return req
}

func charge(id string, amount int64) schema.Request {
	req := funded(reversal(id, "p"))
	req.Op, req.Tagged, req.Amount = schema.Credit, schema.KindCharge, amount
	req.Heard = schema.Verdict{Outcome: schema.Accepted, Stamp: schema.Stamp{Epoch: 1, Serial: 3}}
	return req
}

func TestTheFormatOfReversalsIsFixed(t *testing.T) {
	const want = "088080e2c4f2a29903170b6e6f7274682e66696e616c00000101000101030000641c0b6e6f7274682e66696e616c03616e61016101020201f4033c3c083c240b6e6f7274682e66696e616c086e6f7274682e626f016101030401f40309090001010809190b6e6f7274682e66696e616c4703616e610170010406053705220b6e6f7274682e66696e616c47086e6f7274682e626f017001050807020c802001011b0b6e6f7274682e66696e616c4f03616e61017201060a0170053c071c0b6e6f7274682e66696e616c4f03616e6105616761696e62070c0170250b6e6f7274682e66696e616c4f086e6f7274682e626f017201080e01700709003c8020000022086e6f7274682e626f500b6e6f7274682e66696e616c01720101100d000103017007"
	batch := seal(newReplica().BeginDraft(2), create, place("a", 60), funded(place("a", 9)), payout("p", 5), funded(payout("p", 7)),
		reversal("r", "p"), reversal("again", "p"), funded(reversal("r", "p")), charge("r", 7))
	if got := hex.EncodeToString(batch); got != want {
		t.Errorf("got  %s\nwant %s", got, want)
	}
}

func TestTheRulesOfAReversal(t *testing.T) {
	bet, paid, reversed := place("a", 60), payout("p", 60), reversal("r", "p")
	for name, c := range map[string]struct {
		requests []schema.Request
		want     schema.Reason // Of the last. The others are accepted.
	}{
		"the money can be paid again":          {[]schema.Request{bet, paid, reversed, payout("q", 60)}, 0},
		"but no more":                          {[]schema.Request{bet, paid, reversed, payout("q", 61)}, schema.InsufficientEscrow},
		"or the market voided":                 {[]schema.Request{bet, paid, reversed, void("v", "a")}, 0},
		"unless another payout stands":         {[]schema.Request{bet, payout("p", 1), payout("q", 1), reversed, void("v", "a")}, schema.MarketPaidOut},
		"a second reversal":                    {[]schema.Request{bet, paid, reversed, reversal("s", "p")}, schema.AlreadyReversed},
		"a payout with the ids of a spent bet": {[]schema.Request{bet, place("p", 9), release("x", "p", 0), paid, reversed}, 0},
		"a bet with those of a reversed one":   {[]schema.Request{bet, place("p", 9), paid, reversed, release("x", "p", 9)}, 0},
	} {
		got := outcomes(t, append([]schema.Request{create}, c.requests...)...)
		if want := append(make([]schema.Reason, len(c.requests)), c.want); !slices.Equal(got, want) {
			t.Errorf("%s: the reasons are %v, want %v", name, got, want)
		}
	}
}

func TestAPayoutCannotLandAfterItsReversal(t *testing.T) {
	o := newOwner(t, 0)
	o.ask(place("p", 60))
	rejection, _ := o.ask(reversal("r", "p"))
	if paid, _ := o.ask(payout("p", 1)); rejection.Reason != schema.UnknownPayout || paid.Outcome != schema.Aborted {
		t.Errorf("the reversal is %+v, and the payout %+v", rejection, paid)
	}
}

func TestWhatWasSpentOfAReversedPayoutIsADebt(t *testing.T) {
	s, shard := ledgertest.NewShards(t, 1), topology.Shard(topology.North, 0)
	key := schema.Key{Market: "south.m", Account: "north.bo", RequestID: "p"}
	s.Create(key.Market)
	s.Cash(schema.Deposit, key.Account, "d", 50)
	s.Bet(key, 1, 50).Take(3)
	s.Payout(key, 50).Take(3)
	s.Cash(schema.Withdraw, key.Account, "w", 30)
	s.Reversal(key, 50).Take(3)

	books := s.Ledger(shard).Books()
	if v := s.Ledger(shard).Funds.Account(key.Account); v.Debt != 30 || v.Status != schema.Frozen || !slices.Equal(slices.Collect(books.Debts.After("")), []ledger.Debt{{Account: key.Account, Amount: 30, FromReversals: true}}) {
		t.Errorf("the account is %+v, and the books %+v", v, books)
	}
	if n := s.Ledger(shard).Funds.CountDebtors(); n != 0 {
		t.Errorf("%d accounts are said to have spent money that was lost", n)
	}
	if market := s.Ledger(topology.Shard(topology.South, 0)).Books(); market.Escrow != 50 || market.Flows[shard] != books.Flows[topology.Shard(topology.South, 0)].Mirror() {
		t.Errorf("the market's books are %+v, and the account's %+v", market, books)
	}
}

// Payouts that were spent and then reversed leave debts, and those pay for what another account has won.
func TestDebtsLetNoBalanceOverflow(t *testing.T) {
	const huge = schema.MaxDeposit
	s, shard := ledgertest.NewShards(t, 1), topology.Shard(topology.North, 0)
	var arrivals []schema.Request
	for i := range math.MaxInt64/huge + 1 {
		credit := charge(fmt.Sprint(i), huge)
		debt := credit
		credit.Tagged, credit.Account = schema.KindPayoutCredit, "north.winner"
		if arrivals = []schema.Request{credit, debt}; i < math.MaxInt64/huge {
			s.Decide(credit)
			s.Decide(debt)
		}
	}
	draft := s.Ledger(shard).BeginDraft(2)
	for _, req := range arrivals {
		if draft.HasRoomFor(&req) {
			t.Errorf("%s has room for one more", req.Account)
		}
		if req.Amount = 1; !draft.HasRoomFor(&req) {
			t.Errorf("%s has no room for a penny", req.Account)
		}
	}
	deposit := schema.Request{Op: schema.Deposit, Key: schema.Key{Tagged: schema.KindCashier, Account: "north.winner", RequestID: "d"}, Amount: huge}
	if got := s.Decide(deposit); got.Reason != schema.TooMuchMoney {
		t.Errorf("the deposit got %+v", got)
	}
}

func TestAReversalLetsNoHugeBetsFillTheEscrow(t *testing.T) {
	const huge = 1<<62 - 1
	uncapped := schema.Request{Op: schema.Create, Key: create.Key, Rules: schema.Rules{Selections: 1}}
	got := outcomes(t, uncapped, place("first", huge), payout("p", huge), place("second", huge), reversal("r", "p"),
		release("x", "second", 0), reversal("again", "p"), place("ordinary", 100))
	if want := []schema.Reason{0, 0, 0, 0, schema.EscrowFull, 0, 0, 0}; !slices.Equal(got, want) {
		t.Errorf("got the reasons %d, want %d", got, want)
	}
}
