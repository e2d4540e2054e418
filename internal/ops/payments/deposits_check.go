package payments

import (
	"context"
	"errors"
	"fmt"
	"slices"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/client"
)

const (
	// entriesPerPage is few enough to be read in time where each costs a request to a store. A node starts
	// each page of a statement at a multiple of 32, so fewer would cost it no less.
	entriesPerPage = 32
	// entriesAtOnce bounds the entries that are asked for together, which the nodes must read from their disks.
	entriesAtOnce = 8000
)

// standing is an account as the check found it. It is zero for a name that no request has used.
type standing struct {
	entries uint64
	opened  bool
}

// check marks the rows that have been made, and refuses a file that could not be made in full, or that may repeat a deposit.
func (f *Deposits) check(ctx context.Context, c *client.Client, report func(Progress)) (map[string]standing, error) {
	accounts, err := f.readAccounts(ctx, c)
	if err != nil {
		return nil, err
	}
	if err := f.lookUpKeys(ctx, c, accounts, report); err != nil {
		return nil, err
	}
	return accounts, searchStatements(ctx, c, f.findRepeats(nil), accounts)
}

// readAccounts comes first because a read is far quicker than a lookup, and the longest files are those that open accounts.
func (f *Deposits) readAccounts(ctx context.Context, c *client.Client) (map[string]standing, error) {
	accounts := map[string]standing{}
	reads := func(yield func(client.Request) bool) {
		for _, r := range f.rows {
			if _, asked := accounts[r.account]; asked {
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
		return f.notePaid(payment{k, e.Amount}, e)
	})
}

// accountsInDoubt returns those with an unpaid line whose request id may have been changed or cut.
func (f *file) accountsInDoubt() map[string]bool {
	accounts := map[string]bool{}
	for _, r := range f.rows {
		changed, cut := !f.AllowLookalikes && mayBeSaved(r.requestID), f.unended == "request_id" && r == f.last()
		if !r.paid && (changed || cut) {
			accounts[r.account] = true
		}
	}
	return accounts
}

// searchStatements compares every deposit of the accounts that have a line in doubt.
func searchStatements(ctx context.Context, c *client.Client, search *repeats, accounts map[string]standing) error {
	var pages []client.Request
	var asked uint64
	readPages := func() error {
		defer func() { pages, asked = nil, 0 }()
		return c.SendAll(ctx, slices.Values(pages), func(request client.Request, result client.Result) error {
			return comparePage(ctx, c, search, request.(client.AccountRead), result)
		})
	}
	for account := range search.accountsInDoubt() {
		for after, end := uint64(0), accounts[account].entries; after < end; after += entriesPerPage {
			limit := min(end-after, entriesPerPage)
			pages = append(pages, client.AccountRead{Account: account, After: after, Limit: uint32(limit)})
			if asked += limit; asked < entriesAtOnce {
				continue
			}
			if err := readPages(); err != nil {
				return err
			}
		}
	}
	if err := readPages(); err != nil {
		return err
	}
	return search.err()
}

// comparePage takes the result of a read, and reads on if the page is short.
func comparePage(ctx context.Context, c *client.Client, search *repeats, read client.AccountRead, result client.Result) error {
	for page, err := result.Account, result.Err; ; page, err = c.ReadAccount(ctx, read) {
		if err != nil {
			return fmt.Errorf("read the statement of %s: %w", read.Account, err)
		} else if len(page.Entries) == 0 {
			return fmt.Errorf("the statement of %s ends at entry %d, and was longer just now: run this again", read.Account, read.After)
		}
		for _, e := range page.Entries {
			if e.Kind == pb.EntryKind_ENTRY_KIND_DEPOSIT && e.Outcome == client.Accepted {
				search.compare(payment{key{read.Account, e.RequestId}, e.Amount})
			}
			read.After, read.Limit = e.Position, read.Limit-1
		}
		if read.Limit == 0 {
			return nil
		}
	}
}
