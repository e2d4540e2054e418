package main

import (
	"context"
	"errors"
	"fmt"
	"slices"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/client"
)

const (
	fans    = 2000
	deposit = 100_000_000
)

// account is funded, since it begins with a home. Homeward can erase nothing, so a real one would be a pseudonym too.
func (d *day) account(home, name string) string { return fmt.Sprint(home, ".", d.name, "-", name) }

func (d *day) fan(i int) string {
	return d.account([]string{"north", "south"}[i%2], fmt.Sprint("fan", i))
}
func (d *day) house() string { return d.account("north", "house") }

// fund opens every account. A real deposit's request id is its payment's reference.
func (d *day) fund(ctx context.Context) error {
	deposits := []client.Request{client.Deposit{Account: d.house(), RequestID: "opening", Amount: 1}}
	for i := range fans {
		deposits = append(deposits, client.Deposit{Account: d.fan(i), RequestID: "opening", Amount: deposit})
	}
	return d.cashier.SendAll(ctx, slices.Values(deposits), func(_ client.Request, r client.Result) error { return entered(r.Entry, r.Err) })
}

// limit has a customer limit a day's stakes, and then try to stake more.
func (d *day) limit(ctx context.Context) error {
	careful := d.account("south", "careful")
	if err := errors.Join(
		entered(d.cashier.Deposit(ctx, client.Deposit{Account: careful, RequestID: "opening", Amount: deposit})),
		entered(d.compliance.SetAccountLimit(ctx, client.LimitChange{Account: careful, RequestID: "at-sign-up", Kind: client.StakeLimit, Period: client.Daily, Amount: 1000})),
	); err != nil {
		return err
	}
	placed, err := d.bets.PlaceBet(ctx, client.Bet{Market: d.markets[0].id, Account: careful, Selection: 1, Side: client.Back, Price: 200, Stake: 1500})
	if err == nil && placed.Reason != pb.Reason_REASON_ACCOUNT_LIMIT {
		return fmt.Errorf("a bet over its customer's limit got %v", placed.Record)
	}
	return err
}

// cashOut has the house buy back a bet that it took. The stake is shared out at once, whatever the result will be.
func (d *day) cashOut(ctx context.Context) error {
	const price = 800
	bet := client.Bet{Market: d.markets[0].id, Account: d.fan(0), RequestID: "single1", Ref: "house:1", Selection: 1, Side: client.Back, Price: 200, Stake: 1000}
	if err := accepted(d.bets.PlaceBet(ctx, bet)); err != nil {
		return err
	}
	id := "cash-out." + bet.RequestID
	return errors.Join(
		accepted(d.settling.PayOut(ctx, client.Payout{Market: bet.Market, Account: bet.Account, RequestID: id, Amount: price})),
		accepted(d.settling.PayOut(ctx, client.Payout{Market: bet.Market, Account: d.house(), RequestID: id, Amount: bet.Stake - price})),
	)
}

func entered(r client.EntryReceipt, err error) error {
	if err == nil && r.Outcome != client.Accepted {
		return fmt.Errorf("not accepted: %v", r.Entry)
	}
	return err
}
