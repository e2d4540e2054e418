package e2e

import (
	"errors"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/client"
	"github.com/kestrel-odds/homeward/internal/lab/rig"
)

// sdkFor returns a client in a region, with a new token.
func (c *cluster) sdkFor(name, role, region string) *client.Client {
	c.t.Helper()
	words := strings.Fields(c.operate("token create " + name + " --role " + role))
	cluster := c.rig.Cluster()
	cluster.Token = words[len(words)-1]
	sdk, err := client.New(cluster, client.Options{Region: region, Patience: patience})
	must(c.t, err)
	c.t.Cleanup(sdk.Close)
	return sdk
}

func TestAFundedAccountFromItsFirstDepositToItsStatement(t *testing.T) {
	const ana = "south.Ana"
	c := start(t, rig.Options{})
	ctx := t.Context()
	till := c.sdkFor("till", "funds", "north")
	shops := []*client.Client{c.sdkFor("north-shop", "bets", "north"), c.sdkFor("south-shop", "bets", "south")}
	stake := func(market string, amount int64) client.Bet {
		return client.Bet{Market: market, Account: ana, Selection: 1, Side: client.Back, Price: 250, Stake: amount}
	}
	// want checks a decision. No reason means accepted.
	type decision interface {
		GetOutcome() pb.Outcome
		GetReason() pb.Reason
	}
	want := func(reason pb.Reason) func(decision, error) {
		return func(d decision, err error) {
			t.Helper()
			must(t, err)
			must(t, expect(d.GetReason() == reason && (d.GetOutcome() == client.Accepted) == (reason == 0), "got %v, want the reason %v", d, reason))
		}
	}
	accepted := want(0)
	short := want(pb.Reason_REASON_INSUFFICIENT_FUNDS)
	frozen := want(pb.Reason_REASON_ACCOUNT_FROZEN)

	// A bet opens no account, and a shop cannot fund one.
	short(shops[0].PlaceBet(ctx, stake(derby, 1)))
	_, err := shops[0].Deposit(ctx, client.Deposit{Account: ana, Amount: 1})
	must(t, expect(errors.Is(err, client.ErrDenied), "a shop's deposit got %v", err))
	_, err = till.ReadAccount(ctx, client.AccountRead{Account: ana})
	must(t, expect(errors.Is(err, client.ErrNotFound), "reading an account that was never opened got %v", err))

	deposit := client.Deposit{Account: ana, RequestID: "card-1", Amount: 1200}
	accepted(till.Deposit(ctx, deposit))
	accepted(till.Deposit(ctx, deposit))
	deposit.Amount++
	_, err = till.Deposit(ctx, deposit)
	must(t, expect(errors.Is(err, client.ErrConflict), "a deposit's key with another amount got %v", err))

	accepted(shops[0].PlaceBet(ctx, stake(derby, 200)))
	short(shops[1].PlaceBet(ctx, stake(derby, 1001)))
	want(pb.Reason_REASON_UNKNOWN_MARKET)(shops[0].PlaceBet(ctx, stake("north.none", 1000))) // The next bets need its refund.

	var taken atomic.Int64
	var bets sync.WaitGroup
	for i := range 100 {
		bets.Go(func() {
			switch receipt, err := shops[i%2].PlaceBet(ctx, stake(markets[i/2%len(markets)], 100)); {
			case err == nil && receipt.Outcome == client.Accepted:
				taken.Add(1)
			case err != nil || receipt.Reason != pb.Reason_REASON_INSUFFICIENT_FUNDS:
				t.Errorf("a bet got %v, %v", receipt, err)
			}
		})
	}
	bets.Wait()
	must(t, expect(taken.Load() == 10, "%d bets of 100 were accepted from 1,000", taken.Load()))

	// Plain money cannot be paid to a funded account, and a payout can be spent at once.
	c.accept("north-1", derby)
	market := c.ownerRead("south-1", derby)
	want(pb.Reason_REASON_INSUFFICIENT_ESCROW)(till.PayOut(ctx, client.Payout{Market: derby, Account: ana, Amount: market.FundedEscrow + 1}))
	paid, err := till.PayOut(ctx, client.Payout{Market: derby, Account: ana, Amount: 200})
	accepted(paid, err)
	must(t, expect(paid.Payout && paid.AskedBy == "till" && c.ownerRead("south-1", derby).Escrow == market.Escrow-200, "the payout is %v", paid))
	accepted(till.Withdraw(ctx, client.Withdrawal{Account: ana, Amount: 150}))
	short(till.Withdraw(ctx, client.Withdrawal{Account: ana, Amount: 51}))

	accepted(till.SetAccountStatus(ctx, client.AccountChange{Account: ana, Status: client.AccountFrozen}))
	frozen(shops[1].PlaceBet(ctx, stake(derby, 1)))
	frozen(till.Withdraw(ctx, client.Withdrawal{Account: ana, Amount: 1}))
	accepted(till.SetAccountStatus(ctx, client.AccountChange{Account: ana, Status: client.AccountOpen}))
	accepted(shops[1].PlaceBet(ctx, stake(derby, 20)))

	// The statement adds up, and outlives the account's home.
	c.fault("kill", "south")
	var balance int64
	var position uint64
	for entry, err := range shops[0].Statement(ctx, ana, 0) {
		must(t, err)
		position++
		balance += changeOf(entry)
		must(t, expect(entry.Position == position && entry.Balance == balance, "entry %d should leave %d, and is %v", position, balance, entry))
		must(t, expect((entry.AskedBy == "till") == (entry.Market == ""), "the asker is wrong in %v", entry))
	}
	await(t, "nothing to be held", func() error {
		account, err := till.ReadAccount(ctx, client.AccountRead{Account: ana})
		if err != nil {
			return err
		}
		if account.Balance != 30 || balance != 30 || account.Held != 0 || account.Position != position {
			return fmt.Errorf("%d entries leave %d, and the account is %v", position, balance, account)
		}
		return nil
	})
}

// changeOf returns what an entry adds to its account's balance.
func changeOf(entry *pb.Entry) int64 {
	switch {
	case entry.Outcome != client.Accepted:
		return 0
	case entry.Kind == pb.EntryKind_ENTRY_KIND_WITHDRAWAL, entry.Kind == pb.EntryKind_ENTRY_KIND_DEBIT:
		return -entry.Amount
	}
	return entry.Amount
}
