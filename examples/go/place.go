package main

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/kestrel-odds/homeward/client"
)

// patience is how long a bettor waits for a bet before it is resolved instead.
const patience = 400 * time.Millisecond

// place tells the bettor what became of a bet. If this program crashes first, no
// money is stranded: Homeward either accepts the bet or refunds it.
func place(ctx context.Context, homeward *client.Client, bet client.Bet) error {
	bet.RequestID = client.NewRequestID()
	soon, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	receipt, err := homeward.PlaceBet(soon, bet)
	if inDoubt(err) {
		// Silence is not a no. A bettor who was told so would bet again, and might be charged twice.
		fmt.Println(bet.RequestID, "in-doubt")
		receipt, err = resolve(ctx, homeward, client.Key{Market: bet.Market, Account: bet.Account, RequestID: bet.RequestID})
	}
	if err != nil {
		return err
	}
	funds, err := describeFunds(ctx, homeward, bet.Account)
	fmt.Printf("%s %s liability=%d%s\n", bet.RequestID, outcome(receipt), receipt.Liability, funds)
	return err
}

// resolve learns a bet's fate. If it has none yet, the key is aborted, and the bet can never get in.
func resolve(ctx context.Context, homeward *client.Client, key client.Key) (client.Receipt, error) {
	for {
		receipt, err := homeward.ResolveBet(ctx, key)
		if !inDoubt(err) || ctx.Err() != nil {
			return receipt, err
		}
	}
}

// describeFunds has nothing to say of a plain account, or of one that has had no deposit.
func describeFunds(ctx context.Context, homeward *client.Client, name string) (string, error) {
	if !client.Funded(name) {
		return "", nil
	}
	account, err := homeward.ReadAccount(ctx, client.AccountRead{Account: name})
	if errors.Is(err, client.ErrNotFound) {
		return "", nil
	}
	if err != nil {
		return "", err
	}
	return fmt.Sprintf(" balance=%d held=%d", account.Balance, account.Held), nil
}

func inDoubt(err error) bool {
	_, ok := errors.AsType[*client.InDoubtError](err)
	return ok
}

// outcome is accepted, aborted, or the reason for a rejection.
func outcome(r client.Receipt) string {
	if r.Outcome == client.Rejected {
		return strings.ToLower(strings.TrimPrefix(r.Reason.String(), "REASON_"))
	}
	return strings.ToLower(strings.TrimPrefix(r.Outcome.String(), "OUTCOME_"))
}
