package audit

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kestrel-odds/homeward/internal/base/pause"
	"github.com/kestrel-odds/homeward/internal/lab/history"
)

const (
	groupsAtOnce = 16
	// sweepTime is long enough for a healthy cluster to close every debit and payout that is open.
	sweepTime = sweepAfter + 2*time.Second
)

// awaitSweep lets the cluster decide what was left in doubt and may have moved money.
// Otherwise a market could be read before that, and the statement after.
func awaitSweep(ctx context.Context, inDoubt []history.Key) error {
	if !slices.ContainsFunc(inDoubt, func(s history.Key) bool { return history.Funded(s.Account) }) {
		return nil
	}
	return pause.For(ctx, sweepTime)
}

// placements holds what the markets recorded of funded accounts, in the accounts' groups.
type placements [accountGroups]struct {
	mu      sync.Mutex
	records history.Records
}

func (p *placements) keep(records []history.Record) {
	for i := range records {
		if rec := &records[i]; history.Funded(rec.Account) && rec.Kind != history.KindCancel {
			group := &p[groupOf(rec.Account)]
			group.mu.Lock()
			group.records.Add(rec)
			group.mu.Unlock()
		}
	}
}

// account is all that is known of a funded account before its statement is read.
type account struct {
	requests []ref
	placed   []history.Record
	fed      []history.Record // Its entries, if the feed gave them.
	head     history.View     // The owner's, if it has such entries.
}

// auditAccounts comes after auditMarkets, and covers each account that a history or a market names.
func (a *auditor) auditAccounts(ctx context.Context, fed *[accountGroups]history.Records) error {
	restBy := time.Now().Add(min(sweepTime, a.cluster.patience))
	paged, ctx := errgroup.WithContext(ctx)
	paged.SetLimit(concurrency())
	var groups errgroup.Group
	groups.SetLimit(groupsAtOnce)
	for group := range accountGroups {
		groups.Go(func() error {
			accounts := a.accountsIn(group, &fed[group])
			if fed[group].Len() > 0 {
				if err := a.cluster.readHeads(ctx, accounts); err != nil {
					return err
				}
			}
			for name, of := range accounts {
				if len(of.fed) == 0 || of.head.Position != uint64(len(of.fed)) || of.head.Held != 0 {
					paged.Go(func() error { return a.auditByPages(ctx, name, of, restBy) })
					continue
				}
				b := a.newBook(history.Book{Name: name, Statement: true}, of.requests)
				b.records = of.fed
				b.final = []history.View{of.head}
				b.Findings[Identical].Checks += int64(len(of.fed)) // By the group's digest.
				a.auditAccount(b, of)
			}
			return nil
		})
	}
	interrupted := groups.Wait()
	return cmp.Or(paged.Wait(), interrupted)
}

// accountsIn sorts a group by account. Nothing can be recorded under a malformed name.
func (a *auditor) accountsIn(group int, fed *history.Records) map[string]*account {
	accounts := map[string]*account{}
	named := func(name string) *account {
		if accounts[name] == nil {
			accounts[name] = new(account)
		}
		return accounts[name]
	}
	refs := a.sent.byAccount[group]
	for r := range a.sent.at(refs) {
		of := named(r.Account)
		of.requests = append(of.requests, refs[0])
		refs = refs[1:]
	}
	placed := &a.placed[group].records
	for i := range placed.Len() {
		of := named(placed.AccountAt(i))
		of.placed = append(of.placed, placed.At(i))
	}
	for i := range fed.Len() {
		if of := accounts[fed.AccountAt(i)]; of != nil {
			of.fed = append(of.fed, fed.At(i))
		}
	}
	maps.DeleteFunc(accounts, func(name string, _ *account) bool { return !fundedID.MatchString(name) })
	return accounts
}

// auditByPages waits until restBy for the account to learn what became of its last bets.
func (a *auditor) auditByPages(ctx context.Context, name string, of *account, restBy time.Time) error {
	for {
		b := a.newBook(history.Book{Name: name, Statement: true}, of.requests)
		if err := a.cluster.fetch(ctx, b); err != nil {
			return err
		}
		if b.final[0].Held == 0 || time.Now().After(restBy) {
			a.auditAccount(b, of)
			return nil
		}
		time.Sleep(retryPause)
	}
}

func (a *auditor) auditAccount(b *book, of *account) {
	b.checkLedger()
	b.checkHistory()
	b.checkTransfers(of.placed)
	a.count(b)
}
