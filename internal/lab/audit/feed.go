package audit

import (
	"context"
	"fmt"
	"hash/maphash"

	"golang.org/x/sync/errgroup"

	"github.com/kestrel-odds/homeward/client"
	"github.com/kestrel-odds/homeward/internal/lab/history"
)

// A page of a statement costs a node a read of the log for each entry, and millions take minutes. So
// a large audit takes the entries from the feed, and asks each account's owner only where it stands.
// That is a short cut and no more: an account whose entries do not fit is read in pages after all.

// pagedEvery has one group of accounts in so many read in pages regardless, as a customer would.
const pagedEvery = 64

// manyRequests is how many requests of funded accounts make the feed worth reading. Tests lower it.
var manyRequests = 20_000

// fed is the entries of a group of accounts, as one region's feed gave them.
type fed struct {
	entries history.Records
	digest  uint64 // Of them all, in any order.
}

// readFeeds returns each group's entries. A group has none if the regions' feeds differ on it.
func (a *auditor) readFeeds(ctx context.Context) (groups [accountGroups]history.Records, err error) {
	requests := 0
	for _, refs := range a.sent.byAccount {
		requests += len(refs)
	}
	if requests < manyRequests {
		return groups, nil
	}
	feeds := make([][accountGroups]fed, len(a.cluster.regions))
	group, ctx := errgroup.WithContext(ctx)
	for i, r := range a.cluster.regions {
		group.Go(func() error { return a.cluster.readFeed(ctx, r, a.FeedAfter, &feeds[i], i == 0) })
	}
	if err := group.Wait(); err != nil {
		return groups, err
	}
	first, last := &feeds[0], &feeds[len(feeds)-1]
	for i := range groups {
		if first[i].digest == last[i].digest && i%pagedEvery != 0 {
			groups[i] = first[i].entries
		}
	}
	return groups, nil
}

// readFeed asks one node of a region, which reads the replicas nearest to it.
func (c *cluster) readFeed(ctx context.Context, r *region, after string, into *[accountGroups]fed, keep bool) error {
	if err := r.failed(); err != nil {
		return fmt.Errorf("read the feed in %s: %w", r.site, err)
	}
	for page, err := range c.streams[r.nodes[0]].ReadFeed(ctx, client.Feed{After: after, AllKinds: true, Entries: true}) {
		if err != nil {
			return fmt.Errorf("read the feed in %s: %w", r.site, err)
		}
		for _, e := range page.GetEntries() {
			entry := history.LineOf(e)
			if entry.Position == 0 {
				continue // It is on no statement.
			}
			group := &into[groupOf(entry.Account)]
			group.digest += maphash.Comparable(groupSeed, entry)
			if keep {
				group.entries.Add(&entry)
			}
		}
	}
	return nil
}

// readHeads asks the owners where those accounts stand that have entries from the feed.
func (c *cluster) readHeads(ctx context.Context, accounts map[string]*account) error {
	reads := func(yield func(client.Request) bool) {
		for name, of := range accounts {
			if len(of.fed) > 0 && !yield(client.AccountRead{Account: name}) {
				return
			}
		}
	}
	return c.owners.SendAll(ctx, reads, func(read client.Request, result client.Result) error {
		if result.Err == nil {
			accounts[read.(client.AccountRead).Account].head = history.AccountViewOf(result.Account)
		}
		return nil
	})
}
