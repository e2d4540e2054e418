package payments

import (
	"context"
	"errors"
	"iter"

	"github.com/kestrel-odds/homeward/client"
	"github.com/kestrel-odds/homeward/internal/core/ledger"
)

// check refuses a file that a spreadsheet may have changed: see numbers.go. A statement
// can be years long, so it looks up each likely twin, and asks nothing about a request id that is no number.
func (f *Deposits) check(ctx context.Context, c *client.Client, report func(Progress)) error {
	inDoubt, err := f.accountsInDoubt(ctx, c)
	if err != nil {
		return err
	}
	mayHaveTwin := func(r row) bool { return !r.paid && inDoubt[r.account] && isNumber(r.requestID) }
	own := func(yield func(key) bool) {
		for i, r := range f.rows {
			report(Progress{Checking: true, Done: i, Total: len(f.rows)})
			if mayHaveTwin(r) && !yield(r.key) {
				return
			}
		}
	}
	err = eachUsedKey(ctx, c, own, func(k key) error {
		f.rows[f.byKey[k]].paid = true
		return nil
	})
	if err != nil {
		return err
	} else if err := f.checkRounding(); err != nil {
		return err
	}

	suspects := map[key]row{} // By their keys as saved.
	twins := func(yield func(key) bool) {
		for i, r := range f.rows {
			if !mayHaveTwin(r) {
				continue
			}
			report(Progress{Checking: true, Done: i, Total: len(f.rows)})
			suspects[r.asSaved()] = r
			for _, id := range spellings(r.requestID) {
				twin := key{r.account, id}
				if _, inFile := f.byKey[twin]; inFile || len(id) > ledger.MaxIDLength {
					continue // A file that has both has kept them apart.
				}
				if !yield(twin) {
					return
				}
			}
		}
	}
	return eachUsedKey(ctx, c, twins, func(twin key) error { return f.hasTwin(suspects[twin.asSaved()], twin) })
}

// accountsInDoubt returns those that have a number for a request id in the file, and exist. A read is
// far quicker than the lookups, and the longest files are those that open accounts.
func (f *Deposits) accountsInDoubt(ctx context.Context, c *client.Client) (map[string]bool, error) {
	inDoubt := map[string]bool{}
	reads := func(yield func(client.Request) bool) {
		for _, r := range f.rows {
			if isNumber(r.requestID) && !yield(client.AccountRead{Account: r.account}) {
				return
			}
		}
	}
	return inDoubt, c.SendAll(ctx, reads, func(request client.Request, result client.Result) error {
		if errors.Is(result.Err, client.ErrNotFound) {
			return nil
		}
		inDoubt[request.(client.AccountRead).Account] = true
		return result.Err
	})
}

// eachUsedKey visits those of some keys that have an entry.
func eachUsedKey(ctx context.Context, c *client.Client, keys iter.Seq[key], visit func(key) error) error {
	lookups := func(yield func(client.Request) bool) {
		for k := range keys {
			if !yield(client.Lookup{Account: k.account, RequestID: k.requestID, Kind: client.KindEntry}) {
				return
			}
		}
	}
	return c.SendAll(ctx, lookups, func(request client.Request, result client.Result) error {
		if errors.Is(result.Err, client.ErrNotFound) {
			return nil
		} else if result.Err != nil {
			return result.Err
		}
		asked := request.(client.Lookup)
		return visit(key{asked.Account, asked.RequestID})
	})
}
