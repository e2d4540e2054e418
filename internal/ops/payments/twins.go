package payments

import (
	"context"
	"errors"
	"fmt"
	"iter"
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

// CheckTwins refuses new lines that may be other payments of their account or market, unless those add up to others. Those count
// which the batch listed and the file does not, and any that a line resembles, as 7 does 007. It reads no account that isUnused vouches for.
func (b *Batch) CheckTwins(ctx context.Context, c *client.Client, lines iter.Seq[Payment], isUnused func(account string) bool, others int64) error {
	if err := b.read(ctx, c); err != nil {
		return fmt.Errorf("read the batch's earlier lines: %w", err)
	}
	books := map[client.Key][]Payment{} // By market, or else by account.
	for l := range lines {
		if l.mayHaveTwin() || len(b.unlisted) > 0 {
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
			h := held{b, map[client.Key]Payment{}, map[string]bool{}}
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
			anyNew = h.compare(lines, &d) || anyNew
			return nil
		})
	}
	if err := group.Wait(); err != nil || !anyNew {
		return err
	}
	return d.err(others)
}

// held is what one account or market has accepted, but for bets, and its bettors whose names could be respelt.
type held struct {
	batch    *Batch
	payments map[client.Key]Payment
	bettors  map[string]bool
}

func (h held) add(p Payment) {
	if p.Kind != client.KindBet {
		h.payments[p.Key] = p
	} else if len(savedAs(p.Account)) > 1 {
		h.bettors[p.Account] = true
	}
}

// compare takes the lines of that account or market, and reports whether any is new.
func (h held) compare(lines []Payment, d *doubts) (anyNew bool) {
	all := slices.Clone(lines)
	for _, l := range lines {
		_, made := h.payments[l.Key]
		anyNew = anyNew || !made
		delete(h.payments, l.Key)
	}
	for _, p := range h.payments {
		if h.batch.leftOut(p) {
			d.add(p.Amount, "another file of this batch has made %v, which this one does not list", p)
		} else if len(savedAs(p.RequestID))+len(savedAs(p.Account)) > 2 {
			all = append(all, p)
		}
	}
	d.noteTwins(all)
	d.noteStrangers(lines, h.bettors)
	return anyNew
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
