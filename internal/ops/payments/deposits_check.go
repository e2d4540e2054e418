package payments

import (
	"context"
	"errors"
	"fmt"
	"maps"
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
	search := f.newSearch(f.batch)
	if err := search.readStatements(ctx, c, accounts); err != nil {
		return nil, err
	}
	return accounts, search.err()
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
		if f.noteRejection(e.Entry) {
			f.rows[f.byKey[k]].paid = true
			return nil
		}
		return f.notePaid(payment{k, e.Amount}, e)
	})
}

// search holds a file of deposits against its accounts' statements. An account has many deposits that no file lists,
// so only those count which are of its batch, or are like one of its lines. No spreadsheet changes a funded account's name.
type search struct {
	*file
	batch   *Batch
	doubts  Doubts
	inDoubt map[string][]*row     // The lines that could repeat a deposit, by account. It is empty if all of those are paid.
	indexes map[string]likenesses // Of the accounts that are being read. Those of all could take several times the file's memory.
}

func (f *file) newSearch(batch *Batch) *search {
	s := &search{file: f, batch: batch, inDoubt: map[string][]*row{}, indexes: map[string]likenesses{}}
	rows := f.savedRows()
	if batch.HasUnlisted() {
		rows = f.allRows()
	}
	if !slices.ContainsFunc(rows, func(r *row) bool { return !r.paid }) {
		return s
	}
	for _, r := range rows {
		s.inDoubt[r.account] = append(s.inDoubt[r.account], r)
	}
	s.doubts.noteRounded(rows)
	return s
}

// compare takes one of the ledger's deposits.
func (s *search) compare(p payment) {
	if _, listed := s.byKey[p.key]; listed {
		return
	} else if s.indexes[p.account] == nil {
		s.indexes[p.account] = newLikenesses(s.inDoubt[p.account])
	}
	s.doubts.noteUnlisted(s.indexes[p.account], p, s.batch.IsUnlisted(p.ofEntry()))
}

func (s *search) err() error {
	if len(s.inDoubt) == 0 {
		return nil
	}
	return s.doubts.Err(s.Others)
}

// readStatements compares every deposit of the accounts that have a line in doubt.
func (s *search) readStatements(ctx context.Context, c *client.Client, accounts map[string]standing) error {
	var pages []client.Request
	var asked uint64
	readPages := func() error {
		defer func() { pages, asked = nil, 0 }()
		return c.SendAll(ctx, slices.Values(pages), func(request client.Request, result client.Result) error {
			return s.comparePage(ctx, c, request.(client.AccountRead), result)
		})
	}
	for account := range s.inDoubt {
		for after, end := uint64(0), accounts[account].entries; after < end; after += entriesPerPage {
			limit := min(end-after, entriesPerPage)
			pages = append(pages, client.AccountRead{Account: account, After: after, Limit: uint32(limit)})
			if asked += limit; asked < entriesAtOnce {
				continue
			}
			if err := readPages(); err != nil {
				return err
			}
			maps.DeleteFunc(s.indexes, func(other string, _ likenesses) bool { return other != account })
		}
	}
	return readPages()
}

// comparePage takes the result of a read, and reads on if the page is short.
func (s *search) comparePage(ctx context.Context, c *client.Client, read client.AccountRead, result client.Result) error {
	for page, err := result.Account, result.Err; ; page, err = c.ReadAccount(ctx, read) {
		if err != nil {
			return fmt.Errorf("read the statement of %s: %w", read.Account, err)
		} else if len(page.Entries) == 0 {
			return fmt.Errorf("the statement of %s ends at entry %d, and was longer just now: run this again", read.Account, read.After)
		}
		for _, e := range page.Entries {
			if e.Kind == pb.EntryKind_ENTRY_KIND_DEPOSIT && e.Outcome == client.Accepted {
				s.compare(payment{key{read.Account, e.RequestId}, e.Amount})
			}
			read.After, read.Limit = e.Position, read.Limit-1
		}
		if read.Limit == 0 {
			return nil
		}
	}
}
