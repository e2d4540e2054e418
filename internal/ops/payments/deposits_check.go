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
	numbered := func(yield func(key) bool) {
		for _, r := range f.rows {
			if isNumber(r.requestID) && !yield(r.key) {
				return
			}
		}
	}
	err := eachUsedKey(ctx, c, numbered, func(k key) error {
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
			if r.paid || !isNumber(r.requestID) {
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
