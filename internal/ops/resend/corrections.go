package resend

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/kestrel-odds/homeward/client"
)

// A market that was corrected has no fixed order. A wrong payout comes before the withdrawal that spent it, that before
// the reversal, and that before whatever needs the escrow again. So its lines go in rounds, each as soon as it cannot be rejected.

// moveEscrows sends every release, void, payout and reversal, and each withdrawal that a reversal would leave unpaid.
func (s *sender) moveEscrows(ctx context.Context) error {
	settled := map[string]bool{}
	for {
		reversals, err := s.lost(ctx, s.requests("reversal"))
		if err != nil {
			return err
		}
		correcting, due := map[string]bool{}, map[string]bool{}
		for _, r := range reversals {
			correcting[keyOf(r).Market] = true
		}
		for _, r := range s.requests("release", "void", "payout", "reversal") {
			market := keyOf(r).Market
			due[market] = !correcting[market] && !settled[market]
		}
		if err := s.settle(ctx, due); err != nil || len(reversals) == 0 {
			return err
		}
		for market := range due {
			settled[market] = !correcting[market]
		}
		if err := s.do(ctx,
			func(ctx context.Context) error { return s.drawWhatFits(ctx, correcting) },
			func(ctx context.Context) error { return s.reverseSome(ctx, reversals) },
		); err != nil {
			return err
		}
	}
}

// settle sends the lines of markets that wait for no reversal.
func (s *sender) settle(ctx context.Context, markets map[string]bool) error {
	with := func(step func(context.Context, []client.Request) error, kinds ...string) func(context.Context) error {
		return func(ctx context.Context) error { return step(ctx, s.onMarkets(markets, kinds...)) }
	}
	return s.do(ctx,
		with(s.send, "reversal"),   // They are all in the ledger, but perhaps with other terms.
		with(s.release, "release"), // A payout could take the escrow that one of these needs.
		with(s.void, "void"),       // It would leave nothing for a release.
		with(s.send, "payout"),
	)
}

func (s *sender) onMarkets(markets map[string]bool, kinds ...string) []client.Request {
	return slices.DeleteFunc(s.requests(kinds...), func(r client.Request) bool { return !markets[keyOf(r).Market] })
}

// lost returns those of some markets' requests whose keys have no record, in the order of the file.
func (s *sender) lost(ctx context.Context, requests []client.Request) ([]client.Request, error) {
	byLookup := map[client.Request]client.Request{}
	for _, r := range requests {
		byLookup[client.Lookup(keyOf(r))] = r
	}
	var lost []client.Request
	err := s.client.SendAll(ctx, maps.Keys(byLookup), func(lookup client.Request, r client.Result) error {
		if !errors.Is(r.Err, client.ErrNotFound) {
			return r.Err
		}
		lost = append(lost, byLookup[lookup])
		return nil
	})
	slices.SortFunc(lost, func(a, b client.Request) int { return s.lines[keyOf(a)] - s.lines[keyOf(b)] })
	return lost, err
}

// reversed returns the keys of the payouts that the file reverses.
func (s *sender) reversed() map[client.Key]bool {
	keys := map[client.Key]bool{}
	for _, r := range s.requests("reversal") {
		keys[keyOf(payoutOf(r))] = true
	}
	return keys
}

func payoutOf(reversal client.Request) client.Request {
	r := reversal.(client.Reversal)
	return client.Payout{Market: r.Market, Account: r.Account, RequestID: r.PayoutRequestID}
}

// drawWhatFits sends the payouts and the partial releases that the escrows can pay now.
// Those that are to stand go only after all the wrong ones, whose room they could take for good.
func (s *sender) drawWhatFits(ctx context.Context, markets map[string]bool) error {
	lost, err := s.lost(ctx, s.onMarkets(markets, "release", "payout"))
	if err != nil {
		return err
	}
	type escrow struct {
		market string
		funded bool
	}
	left, lacksWrong := map[escrow]int64{}, map[string]bool{}
	err = s.eachRead(ctx, lost, ofMarket, func(r client.Result, keys []client.Key) error {
		funded := r.Reading.GetFundedEscrow()
		left[escrow{keys[0].Market, true}], left[escrow{keys[0].Market, false}] = funded, r.Reading.GetEscrow()-funded
		return nil
	})
	if err != nil {
		return err
	}
	var fitting []client.Request
	isWrong := s.reversed()
	for _, wrong := range []bool{true, false} {
		for _, r := range lost {
			key := keyOf(r)
			from, amount := escrow{key.Market, client.Funded(key.Account)}, s.amounts[key]
			switch {
			case isWrong[key] != wrong, amount == 0, !wrong && lacksWrong[key.Market]:
			case amount <= left[from]:
				left[from], fitting = left[from]-amount, append(fitting, r)
			case wrong:
				lacksWrong[key.Market] = true
			}
		}
	}
	return s.send(ctx, fitting)
}

// reverseSome sends at least one of the reversals, or finds a fault. Those of an account with
// a withdrawal that cannot be paid yet go last, since the others may bring what it needs.
func (s *sender) reverseSome(ctx context.Context, reversals []client.Request) error {
	unpaid, err := s.withdrawWhatFits(ctx)
	if err != nil || len(s.faults) > 0 {
		return err
	}
	var payouts []client.Request
	for _, r := range reversals {
		payouts = append(payouts, payoutOf(r))
	}
	if payouts, err = s.lost(ctx, payouts); err != nil {
		return err
	}
	isLost := map[client.Request]bool{}
	for _, p := range payouts {
		isLost[p] = true
	}
	ready := slices.DeleteFunc(slices.Clone(reversals), func(r client.Request) bool { return isLost[payoutOf(r)] })
	if len(ready) == 0 {
		for _, r := range reversals {
			s.fault(keyOf(r), fmt.Errorf("its payout %s is not in the ledger: add a line for that, or for the reversal that made room for it", keyOf(payoutOf(r)).RequestID))
		}
		return nil
	}
	harmless := slices.DeleteFunc(slices.Clone(ready), func(r client.Request) bool { return unpaid[keyOf(r).Account] })
	if len(harmless) > 0 {
		ready = harmless
	}
	return s.send(ctx, ready)
}

// withdrawWhatFits sends the lost withdrawals that their accounts can pay now, and returns the accounts that have more.
func (s *sender) withdrawWhatFits(ctx context.Context) (unpaid map[string]bool, _ error) {
	lost, err := s.lostWithdrawals(ctx)
	if err != nil {
		return nil, err
	}
	var requests []client.Request
	for _, w := range slices.Concat(slices.Collect(maps.Values(lost))...) {
		requests = append(requests, w)
	}
	slices.SortFunc(requests, func(a, b client.Request) int { return s.lines[keyOf(a)] - s.lines[keyOf(b)] })
	unpaid, fitting := map[string]bool{}, map[string][]client.Withdrawal{}
	err = s.eachRead(ctx, requests, ofAccount, func(r client.Result, keys []client.Key) error {
		left := r.Account.GetBalance() + r.Account.GetHeld()
		for _, key := range keys {
			w := client.Withdrawal{Account: key.Account, RequestID: key.RequestID, Amount: s.amounts[key]}
			if w.Amount > left {
				unpaid[w.Account] = true
			} else {
				left, fitting[w.Account] = left-w.Amount, append(fitting[w.Account], w)
			}
		}
		return nil
	})
	if err == nil {
		err = s.withdrawAll(ctx, fitting)
	}
	return unpaid, err
}
