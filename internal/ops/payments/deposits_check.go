package payments

import (
	"context"
	"errors"
	"fmt"
	"slices"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/client"
)

// standing is an account as the check found it. It is zero for a name that no request has used.
type standing struct {
	entries uint64
	opened  bool
}

// check marks the rows that have been made, and refuses a file that could not be made in full, or that may repeat a deposit.
func (f *Deposits) check(ctx context.Context, c *client.Client, report func(Progress)) (map[string]standing, error) {
	accounts, err := f.readAccounts(ctx, c, client.Funded) // A read is far quicker than a lookup, and the longest files are those that open accounts.
	if err != nil {
		return nil, err
	}
	if err := f.lookUpKeys(ctx, c, accounts, report); err != nil {
		return nil, err
	}
	if !slices.ContainsFunc(f.rows, func(r row) bool { return !r.paid }) {
		return accounts, f.batch.read(ctx, c) // It may lack these keys, if a loss took them or another command paid them.
	}
	return accounts, f.batch.CheckTwins(ctx, c, f.lines, func(account string) bool { return accounts[account].entries == 0 }, f.Others)
}

func (f *file) readAccounts(ctx context.Context, c *client.Client, wanted func(account string) bool) (map[string]standing, error) {
	accounts := map[string]standing{}
	reads := func(yield func(client.Request) bool) {
		for _, r := range f.rows {
			if _, asked := accounts[r.account]; asked || !wanted(r.account) {
				continue
			}
			if accounts[r.account] = (standing{}); !yield(client.AccountRead{Account: r.account}) {
				return
			}
		}
	}
	return accounts, c.SendAll(ctx, reads, func(request client.Request, result client.Result) error {
		if errors.Is(result.Err, client.ErrNotFound) {
			return nil
		}
		accounts[request.(client.AccountRead).Account] = standing{result.Account.GetPosition(), result.Account.GetOpened()}
		return result.Err
	})
}

func (f *Deposits) lookUpKeys(ctx context.Context, c *client.Client, accounts map[string]standing, report func(Progress)) error {
	lookups := func(yield func(client.Request) bool) {
		for i, r := range f.rows {
			report(Progress{Checking: true, Done: i, Total: len(f.rows)})
			if accounts[r.account].entries > 0 && !yield(client.Lookup{Account: r.account, RequestID: r.requestID, Kind: client.KindEntry}) {
				return
			}
		}
	}
	return c.SendAll(ctx, lookups, func(_ client.Request, result client.Result) error {
		if errors.Is(result.Err, client.ErrNotFound) {
			return nil
		} else if result.Err != nil {
			return result.Err
		}
		e := result.Entry
		k := key{e.Account, e.RequestId}
		if e.Kind != pb.EntryKind_ENTRY_KIND_DEPOSIT && e.Outcome != client.Aborted {
			return fmt.Errorf("line %d: %s has used the request id %s for an entry of %v: give the deposit another", f.rows[f.byKey[k]].line, k.account, k.requestID, e.Kind)
		}
		if f.noteRejection(e.Entry) {
			f.rows[f.byKey[k]].paid = true
			return nil
		}
		return f.notePaid(k, e.Amount, e)
	})
}
