package ledger_test

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/ledger"
	"github.com/kestrel-odds/homeward/internal/core/ledger/ledgertest"
	"github.com/kestrel-odds/homeward/internal/core/schema"
)

const ana = "south.ana"

var north, south = topology.Shard(topology.North, 0), topology.Shard(topology.South, 0)

func anas(id string) schema.Key { return schema.Key{Market: final, Account: ana, RequestID: id} }

func cashier(op schema.Op, id string, amount int64) schema.Request {
	return schema.Request{Op: op, Key: schema.Key{Tagged: schema.KindCashier, Account: ana, RequestID: id}, Amount: amount}
}

func setAccount(id string, status schema.Status, version uint64) schema.Request {
	req := cashier(schema.SetAccountStatus, id, 0)
	req.Status, req.MarketVersion = status, version
	return req
}

// debit asks for a bet that North lacked up to a serial.
func debit(id string, stake int64, serial uint64) schema.Request {
	bet := place(id, stake)
	bet.Account, bet.Ref, bet.NotAfter, bet.MarketVersion = ana, "slip", 9, 1
	return bet.DebitRequest(northAt(serial))
}

func northAt(serial uint64) schema.Stamp { return schema.Stamp{Shard: north, Epoch: 1, Serial: serial} }

// everyTransfer has two shards write each shape of money record.
func everyTransfer(t testing.TB) *ledgertest.Shards {
	s := ledgertest.NewShards(t, 1)
	s.Decide(schema.Request{Op: schema.Create, Key: create.Key, Rules: schema.Rules{Selections: 2, FundedOnly: true}})
	s.Bet(anas("early"), 1, 10).Take(3)
	s.Cash(schema.Deposit, ana, "d", 100)
	s.Cash(schema.Withdraw, ana, "w", 5)
	s.Decide(cashier(schema.Resolve, "x", 0))
	s.Bet(anas("a"), 1, 60).Take(3)
	s.Bet(anas("refunded"), 3, 10).Take(3)
	release := schema.Request{Op: schema.Release, Key: anas("a").As(schema.KindRelease), BetRequestID: "a", Amount: 7}
	release.ReleaseCause = schema.Lapsed
	s.Decide(release)
	s.Close(release.Key, s.Decide(s.Ledger(north).Funds.Transfers()[0].CreditRequest(north)))
	s.Payout(anas("a"), 20).Take(3)
	s.Replay(south, "06011809736f7574682e616e61480001730109007c030003020100") // An exclusion, as protocol 12 wrote it.
	return s
}

// Logs are kept for ever. If this test fails, add a format instead of changing it.
func TestBatchFormat6IsFixed(t *testing.T) {
	const want = "e62d7a778fd0ce576b921a311b9c0370cc969750cef0d491cae8737407647a4d ec4a864984964d8"
	s, sum := everyTransfer(t), sha256.New()
	s.Decide(debit("terms", 1, 9))
	for _, id := range topology.Shards(1) {
		log, _ := s.Log(id)
		for _, batch := range log {
			sum.Write(batch.Records)
		}
	}
	if got := fmt.Sprintf("%x %x", sum.Sum(nil), schema.FlowOf(&schema.Record{Key: anas("a"), Liability: 1}).Hash); got != want {
		t.Errorf("got %s, want %s", got, want)
	}
}

func TestFlowsAgreeOnlyWhenNoHalfIsMissing(t *testing.T) {
	s := everyTransfer(t)
	agree := func() bool { return s.Ledger(north).Funds.Flows(south) == s.Ledger(south).Funds.Flows(north).Mirror() }
	markets, accounts := s.Ledger(north).Books(), s.Ledger(south).Books()
	if !agree() || markets.Escrow != 33 || accounts.Balances != 62 || accounts.Deposited != 100 || accounts.Withdrawn != 5 {
		t.Fatalf("at rest, North has %+v, and South %+v", markets, accounts)
	}
	s.Decide(setAccount("reopen", schema.Open, 2))
	for i, steps := range []*ledgertest.Steps{s.Bet(anas("b"), 1, 1), s.Payout(anas("b"), 1)} {
		if steps.Take(1); agree() {
			t.Errorf("the flows agree with half of transfer %d", i)
		}
		if steps.Take(1); !agree() {
			t.Errorf("the flows differ with both halves of transfer %d", i)
		}
	}
}

func TestOnlyMoneyOpensAnAccount(t *testing.T) {
	r := newReplica()
	for _, req := range []schema.Request{
		debit("a", 1, 0), cashier(schema.Withdraw, "w", 1), cashier(schema.Resolve, "x", 0), setAccount("s", schema.Excluded, 0),
	} {
		r.decide(t, req, 1)
		if view := r.Funds.Account(ana); view.Verdict(schema.Stamp{}).Reason != schema.UnknownAccount {
			t.Fatalf("a payout could go to an account that has had only %+v", req)
		}
	}
	resent := cashier(schema.Deposit, "d", 10)
	r.Funds.SetReconciling(true)
	resent.Resent = true // No other deposit gets past an exclusion.
	r.decide(t, resent, 1)
	if got := r.decide(t, debit("b", 1, 0), 1); got.Reason != schema.AccountFrozen {
		t.Errorf("a deposit ended an exclusion: %+v", got)
	}
	if got := r.decide(t, cashier(schema.Withdraw, "all", 10), 1); got.Outcome != schema.Accepted {
		t.Errorf("an excluded customer cannot have their money: %+v", got)
	}
}

func TestAFrozenCustomerIsExcludedAndStaysFrozen(t *testing.T) {
	for _, version := range []uint64{0, 2} {
		r := newReplica()
		r.want(t, 0, cashier(schema.Deposit, "before", 5), 1)
		freeze, exclusion := r.want(t, 0, setAccount("fraud", schema.Frozen, 0), 1), setAccount("self", schema.Excluded, version)
		if !r.BeginDraft(2).Restricts(&exclusion) {
			t.Error("a full disk would keep the exclusion out")
		}
		r.want(t, 0, exclusion, 1)
		r.want(t, schema.AccountFrozen, cashier(schema.Deposit, "in", 5), 1)
		r.want(t, schema.AccountFrozen, cashier(schema.Withdraw, "out", 5), 1)
		r.want(t, 0, setAccount("cleared", schema.Open, freeze.Version), 1)
		r.want(t, schema.AccountFrozen, debit("bet", 5, 0), 1)
		r.want(t, 0, cashier(schema.Withdraw, "at-last", 5), 1)
	}
}

func TestOnlyStricterStatusesRestrict(t *testing.T) {
	d := newReplica().BeginDraft(2)
	for i, step := range []struct {
		status    schema.Status
		restricts bool
	}{{schema.Excluded, true}, {schema.Excluded, false}, {schema.Frozen, true}, {schema.Frozen, false}, {schema.Excluded, false}, {schema.Open, false}} {
		req := setAccount(fmt.Sprint(i), step.status, uint64(i+1))
		if d.Restricts(&req) != step.restricts || d.AddsAccount(&req) != (i == 0) || d.Accounts() != min(i, 1) {
			t.Errorf("step %d restricts: %t, and adds to %d accounts: %t", i, d.Restricts(&req), d.Accounts(), d.AddsAccount(&req))
		}
		d.Decide(&req, 1)
	}
}

// refunded returns a replica whose debit "a" was refunded at time 1, after North's fifth money record.
func refunded(t *testing.T) *replica {
	r, req := newReplica(), debit("a", 10, 0)
	r.decide(t, cashier(schema.Deposit, "d", 10), 1)
	r.decide(t, req, 1)
	d := r.BeginDraft(2)
	d.Close(&req.Key, schema.Verdict{Outcome: schema.Aborted, Stamp: northAt(5)}, 1)
	if err := r.apply(d.Seal(nil)); err != nil {
		t.Fatal(err)
	}
	r.DropDraft()
	return r
}

func (r *replica) expectPosting(t *testing.T, req schema.Request, want ledger.Presence) {
	t.Helper()
	if _, got, err := r.FindPosting(&req, new(schema.Record)); got != want || err != nil {
		t.Errorf("%+v has presence %d and error %v, want %d", req.Key, got, err, want)
	}
}

func TestAStaleRequestCannotRepeatAForgottenDebit(t *testing.T) {
	r := refunded(t)
	r.expectPosting(t, debit("a", 10, 4), ledger.Present)
	r.decide(t, cashier(schema.Deposit, "later", 1), 2_000_000)
	r.expectPosting(t, debit("a", 10, 4), ledger.Forgotten)
	r.expectPosting(t, debit("b", 10, 5), ledger.Absent)
}

func TestANewGenerationTrustsNoOldDebitOrVersion(t *testing.T) {
	r := refunded(t)
	if err := r.apply(ledger.Opening(south, "salvage", ledger.LeapFrom(0), 1)); err != nil {
		t.Fatal(err)
	}
	// The market has lost its rejection, so the retry must pay again.
	retry := debit("a", 10, 5)
	r.expectPosting(t, retry, ledger.Absent)
	second := r.decide(t, retry, 1)
	if newest, _, _, err := r.Find(retry.Key); err != nil || newest.Position != second.Position {
		t.Errorf("the transfer's newest entry is %+v, with error %v", newest, err)
	}
	r.decide(t, setAccount("exclusion", schema.Excluded, 0), 1)
	if got := r.decide(t, setAccount("delayed", schema.Open, 2), 1); got.Reason != schema.VersionChanged {
		t.Errorf("a reopen from the lost history got %+v", got)
	}
}

func TestAHugeDepositLeavesRoomForOrdinaryOnes(t *testing.T) {
	r := newReplica()
	for i, amount := 0, int64(schema.MaxDeposit); amount > 1e12; i++ {
		if r.decide(t, cashier(schema.Deposit, fmt.Sprint(i), amount), 1).Reason == schema.TooMuchMoney {
			amount /= 2
		}
	}
	for i := range 10 {
		if got := r.decide(t, cashier(schema.Deposit, fmt.Sprint("ordinary", i), 1e12), 1); got.Outcome != schema.Accepted {
			t.Fatalf("got %+v", got)
		}
	}
}

func TestAClientCannotSpeakForAShard(t *testing.T) {
	paid := place("a", 1)
	paid.Account, paid.Heard.Outcome = ana, schema.Accepted
	credit := schema.Request{Op: schema.Credit, Key: anas("a").As(schema.KindPayoutCredit), Amount: 1}
	settle := schema.Request{Op: schema.Settle, Key: anas("a").As(schema.KindDebit), Heard: schema.Verdict{Outcome: schema.Aborted}}
	for _, req := range []schema.Request{paid, debit("a", 1, 0), credit, settle} {
		if req.Validate() == nil || req.ValidateFromNode() != nil {
			t.Errorf("%+v: a client gets %v, and a node %v", req, req.Validate(), req.ValidateFromNode())
		}
	}
	if abort := (schema.Request{Op: schema.Resolve, Key: credit.Key}); abort.ValidateFromNode() == nil {
		t.Error("a credit can be aborted, and its money would then never arrive")
	}
}

func TestApplyRefusesAStatementWithAPieceMissing(t *testing.T) {
	log, _ := everyTransfer(t).Log(south)
	for gap := range len(log) - 1 {
		if records, _ := ledger.ScanNeeds(1, log[gap].Records, func(schema.Stamp) {}); records == 0 {
			continue // A lost settlement only leaves its transfer open.
		}
		var batches [][]byte
		for _, b := range slices.Delete(slices.Clone(log), gap, gap+1) {
			batches = append(batches, b.Records)
		}
		if err := newReplica().apply(batches...); err == nil || !strings.Contains(err.Error(), "applying entry") {
			t.Errorf("without batch %d: %v", gap, err)
		}
	}
}

// onStatement returns a batch with most kinds of entry.
func onStatement() []byte {
	credit := schema.Request{Op: schema.Credit, Key: anas("p").As(schema.KindPayoutCredit), Amount: 3}
	return seal(newReplica().BeginDraft(2), debit("early", 1, 0), cashier(schema.Deposit, "d", 9), debit("a", 1, 0), credit,
		cashier(schema.Withdraw, "w", 99), cashier(schema.Resolve, "x", 0), setAccount("s", schema.Frozen, 0))
}

func FuzzFunds(f *testing.F) {
	f.Add(uint64(7), uint8(4), uint8(5))
	f.Fuzz(func(t *testing.T, seed uint64, batch, jobs uint8) {
		ledgertest.Scenario{Seed: seed, Requests: 800, MaxBatch: 1 + int(batch%32), MaxJobs: int(jobs % 32), Funds: true}.Run(t, newMemDisk)
	})
}
