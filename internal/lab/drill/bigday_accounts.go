package drill

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"os"
	"path/filepath"

	"github.com/prometheus/procfs"

	"github.com/kestrel-odds/homeward/client"
	"github.com/kestrel-odds/homeward/internal/lab/audit"
	"github.com/kestrel-odds/homeward/internal/lab/load"
	"github.com/kestrel-odds/homeward/internal/ops/books"
	"github.com/kestrel-odds/homeward/internal/storage/files"
)

// What a funded account with a limit takes of a machine that has all four of its copies. The disk's share includes the nodes' reserve.
const accountMemory, accountDisk = 800, 1000

// AccountsThatFit returns how many funded accounts a big day may have on this machine, with its data in dir.
// They get half of the memory and the disk that are free. The rest is for the day's bets, and their audit.
func AccountsThatFit(dir string) int {
	most := uint64(math.MaxInt32)
	if fs, err := procfs.NewDefaultFS(); err == nil {
		if memory, err := fs.Meminfo(); err == nil && memory.MemAvailableBytes != nil {
			most = *memory.MemAvailableBytes / 2 / accountMemory
		}
	}
	for dir = cmp.Or(dir, os.TempDir()); ; dir = filepath.Dir(dir) { // It may have yet to be made.
		if free, _, err := files.OS.Space(dir); err == nil {
			most = min(most, free/2/accountDisk)
			break
		} else if dir == filepath.Dir(dir) {
			break
		}
	}
	const round = 100_000
	return int(max(most/round, 1) * round)
}

// openIdleAccounts also notes where the feed then stands, so that the audit need not read their entries.
func (r *run) openIdleAccounts(ctx context.Context, options load.Options) (err error) {
	r.idle, err = load.OpenIdleAccounts(ctx, options, func(done string) { r.say("%s", done) })
	if err != nil || r.idle.Accounts == 0 {
		return err
	}
	c, err := client.New(r.rig.Cluster(), client.Options{})
	if err != nil {
		return err
	}
	defer c.Close()
	for page, err := range c.ReadFeed(ctx, client.Feed{FromNow: true, AllKinds: true, Entries: true}) {
		if err != nil {
			return fmt.Errorf("find the end of the feed: %w", err)
		}
		r.afterIdle = page.GetCursor()
	}
	return nil
}

// checkIdleAccounts covers the accounts that the audit has left out: the cluster's books must be the audit's, and theirs.
func (r *run) checkIdleAccounts(ctx context.Context, audited *audit.Report) error {
	if r.idle.Accounts == 0 {
		return nil
	}
	c, err := client.New(r.rig.Cluster(), client.Options{})
	if err != nil {
		return err
	}
	defer c.Close()
	found, err := books.Check(ctx, c, nil)
	if err != nil {
		return fmt.Errorf("check the books: %w", err)
	}
	if err := cmp.Or(found.Err(), explains(found, audited, r.idle)); err != nil {
		r.report.Failures = append(r.report.Failures, err.Error())
		return nil
	}
	r.say("The books balance, and have all %d accounts and their money.", found.Accounts)
	return nil
}

func explains(found *books.Report, audited *audit.Report, idle load.Idle) error {
	type sums struct{ Accounts, Deposited, Balances int64 }
	got := sums{int64(found.Accounts), int64(found.Deposited), found.Balances}
	want := sums{int64(audited.Accounts) + int64(idle.Accounts), audited.Funds.Deposited + idle.Deposited, audited.Funds.Balances + idle.Deposited}
	if got != want {
		return fmt.Errorf("the books have %+v, but the audited accounts and the idle ones make %+v", got, want)
	}
	return nil
}
