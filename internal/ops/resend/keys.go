package resend

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/client"
)

// A rejection is final for its key. So a line is not sent while the ledger lacks something that the operator could still put back.

// eachRead makes each read that some lines need once, and gives judge its result with their keys. It is empty if there is no such book.
func (s *sender) eachRead(ctx context.Context, requests []client.Request, readFor func(client.Key) client.Request, judge func(client.Result, []client.Key) error) error {
	byRead := map[client.Request][]client.Key{}
	for _, request := range requests {
		read := readFor(keyOf(request))
		byRead[read] = append(byRead[read], keyOf(request))
	}
	return s.client.SendAll(ctx, maps.Keys(byRead), func(read client.Request, r client.Result) error {
		if r.Err != nil && !errors.Is(r.Err, client.ErrNotFound) {
			return r.Err
		}
		return judge(r, byRead[read])
	})
}

func ofMarket(key client.Key) client.Request  { return client.Read{Market: key.Market} }
func ofAccount(key client.Key) client.Request { return client.AccountRead{Account: key.Account} }

func (s *sender) checkMarkets(ctx context.Context) error {
	return s.eachRead(ctx, s.requests("close", "void", "suspend", "release", "payout", "reversal"), ofMarket, func(r client.Result, keys []client.Key) error {
		if r.Reading.GetRules() == nil {
			s.fault(keys[0], fmt.Errorf("there is no market %s: if its creation was lost too, repeat that with homeward market create", keys[0].Market))
		}
		return nil
	})
}

// checkVoids is needed because a market is either voided, or has a payout that stands.
func (s *sender) checkVoids(context.Context) error {
	lines := map[string]int{}
	for _, void := range s.requests("void") {
		lines[keyOf(void).Market] = s.lines[keyOf(void)]
	}
	reversed := s.reversed()
	for _, payout := range s.requests("payout") {
		if key := keyOf(payout); lines[key.Market] != 0 && !reversed[key] {
			s.fault(key, fmt.Errorf("line %d voids its market, and only one of them can have been accepted", lines[key.Market]))
		}
	}
	return nil
}

func (s *sender) checkPayees(ctx context.Context) error {
	funded := slices.DeleteFunc(s.requests("payout"), func(r client.Request) bool { return !client.Funded(keyOf(r).Account) })
	return s.eachRead(ctx, funded, ofAccount, func(r client.Result, keys []client.Key) error {
		if !r.Account.GetOpened() {
			s.fault(keys[0], fmt.Errorf("there is no account %s: add the deposit that opened it", keys[0].Account))
		}
		return nil
	})
}

// checkExclusions is needed because a frozen account rejects one.
func (s *sender) checkExclusions(ctx context.Context) error {
	return s.eachRead(ctx, s.requests("exclude"), ofAccount, func(r client.Result, keys []client.Key) error {
		if frozen, err := s.hasFreeze(ctx, keys[0].Account, r.Account); err != nil || !frozen {
			return err
		}
		for _, key := range keys {
			if _, err := s.client.GetEntry(ctx, key); errors.Is(err, client.ErrNotFound) {
				s.fault(key, isFrozen(key.Account))
			} else if err != nil {
				return err
			}
		}
		return nil
	})
}

// hasFreeze reads a debtor's statement, since a debt reads as frozen too, and rejects no exclusion.
func (s *sender) hasFreeze(ctx context.Context, name string, a *client.Account) (frozen bool, _ error) {
	if a.GetDebt() == 0 {
		return a.GetStatus() == client.AccountFrozen, nil
	}
	for e, err := range s.client.Statement(ctx, name, 0) {
		if err != nil {
			return false, err
		} else if e.Kind == pb.EntryKind_ENTRY_KIND_STATUS_CHANGE && e.Outcome == client.Accepted {
			frozen = e.Status == client.AccountFrozen
		}
	}
	return frozen, nil
}
