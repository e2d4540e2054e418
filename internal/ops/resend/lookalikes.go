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

// booksAtOnce is how many accounts or markets are read side by side.
const booksAtOnce = 16

// book is where a request's money shows: on a funded account's statement, or else in its market.
type book struct{ account, market string }

func bookOf(key client.Key) book {
	if client.Funded(key.Account) {
		return book{account: key.Account}
	}
	return book{market: key.Market}
}

// findLookalikes refuses a line that may have survived under another spelling of its key. A spreadsheet
// saves 007 as 7, which would pass for a lost request and move its money again.
func (s *sender) findLookalikes(ctx context.Context) error {
	inDoubt := map[book][]client.Key{}
	for _, request := range s.requests("deposit", "release", "payout", "withdrawal") {
		if key := keyOf(request); !s.AllowLookalikes && (payments.MayBeSaved(key.RequestID) || payments.MayBeSaved(key.Account)) {
			inDoubt[bookOf(key)] = append(inDoubt[bookOf(key)], key)
		}
	}
	var mu sync.Mutex
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(booksAtOnce)
	for b, keys := range inDoubt {
		group.Go(func() error {
			found, err := s.search(ctx, b, keys)
			mu.Lock()
			defer mu.Unlock()
			for key, was := range found {
				s.fault(key, fmt.Errorf("the ledger has %s of %s, which a spreadsheet may have made into this: export those columns as text, or give --allow-lookalikes", was.RequestID, was.Account))
			}
			return err
		})
	}
	return group.Wait()
}

// search returns, for each of some keys that a book lacks, any key like it that no line accounts for.
func (s *sender) search(ctx context.Context, b book, keys []client.Key) (map[client.Key]client.Key, error) {
	survived, unlisted := map[client.Key]bool{}, []client.Key{}
	err := b.eachAccepted(ctx, s.client, func(key client.Key) {
		if s.lines[key] != 0 {
			survived[key] = true
		} else if key.Kind != client.KindBet {
			unlisted = append(unlisted, key)
		}
	})
	if err != nil && !errors.Is(err, client.ErrNotFound) {
		return nil, err
	}
	found := map[client.Key]client.Key{}
	for _, key := range keys {
		if survived[key] {
			continue
		}
		for _, was := range unlisted {
			if key.Kind == was.Kind && key.Market == was.Market && payments.MayBecome(was.Account, key.Account) && payments.MayBecome(was.RequestID, key.RequestID) {
				found[key] = was
			}
		}
	}
	return found, nil
}

func (b book) eachAccepted(ctx context.Context, c *client.Client, visit func(client.Key)) error {
	if b.account == "" {
		return eachAcceptedRecord(ctx, c, b.market, visit)
	}
	for e, err := range c.Statement(ctx, b.account, 0) {
		if err != nil {
			return err
		}
		key := client.Key{Market: e.Market, Account: b.account, RequestID: e.RequestId, Kind: e.RecordKind}
		if e.Market == "" {
			key.Kind = client.KindEntry
		}
		if e.Outcome == client.Accepted {
			visit(key)
		}
	}
	return nil
}

func eachAcceptedRecord(ctx context.Context, c *client.Client, market string, visit func(client.Key)) error {
	head, err := c.ReadMarket(ctx, client.Read{Market: market})
	if err != nil {
		return err
	}
	for r, err := range c.RecordsBackward(ctx, market, head.Position) {
		if err != nil {
			return err
		} else if r.Outcome == client.Accepted {
			visit(client.Key{Market: market, Account: r.Account, RequestID: r.RequestId, Kind: r.Kind})
		}
	}
	return nil
}
