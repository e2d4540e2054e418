package resend

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/kestrel-odds/homeward/client"
	"github.com/kestrel-odds/homeward/internal/ops/payments"
)

// statementsAtOnce is how many accounts are read side by side.
const statementsAtOnce = 16

// findLookalikes refuses a line that may have survived under another spelling of its request id. A spreadsheet saves 007
// as 7, which would pass for a lost request and move its money again. All that moves funds is on its account's statement.
func (s *sender) findLookalikes(ctx context.Context) error {
	inDoubt := map[string][]client.Key{}
	for _, kind := range []string{"deposit", "release", "payout", "withdrawal"} {
		for _, request := range s.byKind[kind] {
			if key := keyOf(request); client.Funded(key.Account) && payments.MayBeSaved(key.RequestID) && !s.AllowLookalikes {
				inDoubt[key.Account] = append(inDoubt[key.Account], key)
			}
		}
	}
	var mu sync.Mutex
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(statementsAtOnce)
	for account, keys := range inDoubt {
		group.Go(func() error {
			found, err := s.searchStatement(ctx, account, keys)
			mu.Lock()
			defer mu.Unlock()
			for key, was := range found {
				s.fault(key, fmt.Errorf("a spreadsheet may have made its request id of %s, which the ledger has: export that column as text, or give --allow-lookalikes", was))
			}
			return err
		})
	}
	return group.Wait()
}

// searchStatement returns, for each of some keys that the statement lacks, any request id like it that no line accounts for.
func (s *sender) searchStatement(ctx context.Context, account string, keys []client.Key) (map[client.Key]string, error) {
	found, survived := map[client.Key]string{}, []client.Key{}
	for e, err := range s.client.Statement(ctx, account, 0) {
		if errors.Is(err, client.ErrNotFound) {
			break
		} else if err != nil {
			return nil, err
		}
		has := client.Key{Market: e.Market, Account: account, RequestID: e.RequestId, Kind: e.RecordKind}
		if e.Market == "" {
			has.Kind = client.KindEntry
		}
		if s.lines[has] != 0 {
			survived = append(survived, has)
			continue
		}
		for _, key := range keys {
			if e.Outcome == client.Accepted && key.Kind == has.Kind && key.Market == has.Market && payments.MayBecome(has.RequestID, key.RequestID) {
				found[key] = has.RequestID
			}
		}
	}
	for _, key := range survived {
		delete(found, key)
	}
	return found, nil
}
