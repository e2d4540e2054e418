package payments

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/kestrel-odds/homeward/client"
)

// booksAtOnce is how many accounts or markets are read side by side.
const booksAtOnce = 512

// Payment is a line of a file, or else a request that the ledger has accepted, whose Line is 0.
type Payment struct {
	client.Key
	Amount int64
	Line   int
}

func (p Payment) String() string {
	if p.Amount == 0 { // It is a change of status, or a release of all that is left.
		return "the request under " + p.RequestID
	}
	return fmt.Sprintf("%d to %s under %s", p.Amount, p.Account, p.RequestID)
}

// mayHaveTwin reports whether it has a name that is not text.
func (p Payment) mayHaveTwin() bool { return isValue(p.RequestID) || isValue(p.Account) }

// CheckTwins refuses new lines that may be other payments of their account or market, as 7 may be 007, unless those add up to others.
// It reads nothing for lines whose names are text, or for accounts that isUnused vouches for.
func CheckTwins(ctx context.Context, c *client.Client, lines []Payment, isUnused func(account string) bool, others int64) error {
	books := map[client.Key][]Payment{} // By market, or else by account.
	for _, l := range lines {
		if l.mayHaveTwin() {
			book := client.Key{Market: l.Market}
			if l.Market == "" {
				book.Account = l.Account
			}
			books[book] = append(books[book], l)
		}
	}
	var mu sync.Mutex
	var d doubts
	anyNew := false
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(booksAtOnce)
	for book, lines := range books {
		group.Go(func() (err error) {
			h := held{map[client.Key]Payment{}, map[string]bool{}}
			if book.Market != "" {
				err = h.addMarket(ctx, c, book.Market)
			} else if !isUnused(book.Account) {
				err = h.addAccount(ctx, c, book.Account)
			}
			if err != nil && !errors.Is(err, client.ErrNotFound) {
				return fmt.Errorf("read the history of %s%s: %w", book.Market, book.Account, err)
			}
			mu.Lock()
			defer mu.Unlock()
			all := slices.Clone(lines)
			for _, l := range lines {
				_, made := h.payments[l.Key]
				anyNew = anyNew || !made
				delete(h.payments, l.Key)
			}
			for _, unlisted := range h.payments {
				all = append(all, unlisted)
			}
			d.noteTwins(all)
			d.noteStrangers(lines, h.bettors)
			return nil
		})
	}
	if err := group.Wait(); err != nil || !anyNew || d.count == 0 {
		return err
	}
	return d.err(others)
}

// held is what one account or market has accepted under names that are not text.
type held struct {
	payments map[client.Key]Payment
	bettors  map[string]bool
}

func (h held) add(p Payment) {
	if p.Kind == client.KindBet && isValue(p.Account) {
		h.bettors[p.Account] = true
	} else if p.Kind != client.KindBet && p.mayHaveTwin() {
		h.payments[p.Key] = p
	}
}

func (h held) addAccount(ctx context.Context, c *client.Client, account string) error {
	for e, err := range c.Statement(ctx, account, 0) {
		if err != nil {
			return err
		} else if e.Market == "" && e.Outcome == client.Accepted {
			h.add(Payment{Key: key{account, e.RequestId}.in(""), Amount: e.Amount})
		}
	}
	return nil
}

func (h held) addMarket(ctx context.Context, c *client.Client, market string) error {
	head, err := c.ReadMarket(ctx, client.Read{Market: market})
	if err != nil {
		return err
	}
	for r, err := range c.RecordsBackward(ctx, market, head.Position) {
		if err != nil {
			return err
		} else if r.Outcome == client.Accepted {
			h.add(paymentOf(r))
		}
	}
	return nil
}

func paymentOf(r *client.Record) Payment {
	return Payment{Key: client.Key{Market: r.Market, Account: r.Account, RequestID: r.RequestId, Kind: r.Kind}, Amount: r.Amount}
}
