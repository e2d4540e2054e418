// Package audit holds everything that clients sent and got back against the
// final ledger of both regions, promise by promise.
//
// It shares no logic with the server. It sees the ledger only through the
// public API, and works out every outcome and every sum for itself. It covers
// the markets that it is told of, one at a time, so it needs memory for
// the histories and the largest markets rather than for the whole ledger.
//
// Then it replays the statement of each funded account in the same way, and holds it against what
// the markets recorded of that account, which it has kept. If there are many accounts, most
// statements come from the feed: see feed.go.
//
// It reads each page once from each region, from the nodes there in turn. So it
// compares the regions whole, but only samples the copies within one.
//
// It assumes that the load has ended, and that the clocks of the nodes, and of the
// machines that made the histories, differ by no more than the stated skew.
package audit

import (
	"context"
	"errors"
	"fmt"
	"io"
	"runtime"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	homewardv1 "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/client"
	"github.com/kestrel-odds/homeward/internal/lab/history"
)

// DefaultPatience is how long the audit waits for any one page of the ledger.
const DefaultPatience = time.Minute

const progressEvery = 5 * time.Second

// Options say what to audit.
type Options struct {
	Cluster   client.Cluster
	Histories []*history.History
	// Created lists markets whose creation was acknowledged. They must exist,
	// and are audited even if no history names them.
	Created []string
	// Halts lists the halts that were acknowledged. The audit finds any others by itself.
	Halts []Halt
	// Skew bounds the difference between the clocks of the histories, the nodes
	// and this machine. Events on two machines count as concurrent unless
	// they are further apart. Within one history the order is exact.
	Skew time.Duration
	// Partial says that other clients wrote to these markets or accounts too. That rules
	// out the checks that need to know every request for a key.
	Partial bool
	// MayRefusePlain says that the cluster may have had a deposit, and so reject plain accounts' bets on any market.
	// At the first such rejection the audit asks, and allows none if the cluster shows that it has had no deposit.
	MayRefusePlain bool
	// Resolve settles the key of every write for an account that got no answer, before the audit.
	Resolve bool
	// Without names a region that is known to be down. It is left out.
	Without string
	// FeedAfter, if set, is a cursor of the feed that comes before every entry of the audited accounts. It only saves time and memory.
	FeedAfter string
	// Patience replaces DefaultPatience.
	Patience time.Duration
	// Progress, if set, gets a line now and then while a long audit runs.
	Progress io.Writer
}

// Run audits a cluster. An error means that the audit could not be carried
// out. Whether it passed is for the report's Err to say.
func Run(ctx context.Context, o Options) (*Report, error) {
	if len(o.Histories) == 0 {
		return nil, errors.New("there is nothing to audit: give the history of at least one load")
	}
	c, err := dial(ctx, o)
	if err != nil {
		return nil, err
	}
	defer c.close()

	sent := gather(o.Histories, o.Created)
	report := &Report{Requests: sent.requests, Unanswered: sent.unanswered}
	if o.Resolve {
		resolves, err := c.resolve(ctx, sent.inDoubt)
		if err != nil {
			return nil, err
		}
		if o.Progress != nil && len(sent.inDoubt) > resolveWindow {
			fmt.Fprintf(o.Progress, "Resolved %d keys in %s.\n", len(sent.inDoubt), resolves.Now().Round(time.Second))
		}
		sent.add(resolves)
		report.Resolved = int64(len(sent.inDoubt))
	} else if err := awaitSweep(ctx, sent.inDoubt); err != nil {
		return nil, err
	}
	a := &auditor{Options: o, cluster: c, sent: sent, report: report, reported: time.Now()}
	a.mayRefusePlain = sync.OnceValue(func() bool { return o.MayRefusePlain && c.past(ctx).mayHaveHadDeposit() })
	a.protocol14Until = sync.OnceValue(func() int64 { return c.past(ctx).protocol14Until() })
	if err := a.run(ctx); err != nil {
		return nil, err
	}
	report.Audited, report.NotAudited = c.coverage()
	return report, nil
}

// concurrency bounds the markets, or resolves, in progress. Each waits a round
// trip between the regions, so it takes many to keep a machine busy.
func concurrency() int { return min(256*runtime.GOMAXPROCS(0), 4096) }

// maxInHand bounds the requests of the large markets that are in progress, and so the memory
// for their records. A long big day has a market of eight million for each half minute.
const maxInHand = 32 << 20

// auditor is one audit in progress.
type auditor struct {
	Options
	cluster *cluster
	sent    *traffic
	placed  placements

	mayRefusePlain  func() bool
	protocol14Until func() int64

	mu       sync.Mutex
	report   *Report
	reported time.Time
}

func (a *auditor) run(ctx context.Context) error {
	var fed [accountGroups]history.Records
	group, reading := errgroup.WithContext(ctx)
	group.Go(func() error { return a.auditMarkets(reading) })
	group.Go(func() (err error) {
		if fed, err = a.readFeeds(reading); err != nil && reading.Err() == nil && a.Progress != nil {
			a.mu.Lock()
			defer a.mu.Unlock()
			fmt.Fprintf(a.Progress, "Every statement will be read in pages, which is slow. Could not %v.\n", err)
		}
		return nil
	})
	if err := group.Wait(); err != nil {
		return err
	}
	if err := a.auditAccounts(ctx, &fed); err != nil {
		return err
	}
	if a.report.Accounts > 0 && !a.Partial {
		a.report.checkConservation()
	}
	return nil
}

func (a *auditor) auditMarkets(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(concurrency())
	halts := a.cluster.readHaltsOnce(ctx)
	room := semaphore.NewWeighted(maxInHand)
	for _, id := range a.sent.busiestFirst() {
		weight := min(int64(len(a.sent.byMarket[id])), maxInHand)
		group.Go(func() error {
			if weight > maxInHand/64 { // The many small markets go on beside those that wait.
				if err := room.Acquire(ctx, weight); err != nil {
					return err
				}
				defer room.Release(weight)
			}
			b := a.newBook(history.Book{Name: id}, a.sent.byMarket[id])
			b.acknowledged = a.Halts
			if err := a.cluster.fetch(ctx, b); err != nil {
				return err
			}
			if b.mayHaveMetHalts() {
				log, err := halts()
				if err != nil {
					return err
				}
				b.meet(log)
			}
			b.checkLedger()
			b.checkHistory()
			a.placed.keep(b.records)
			a.count(b)
			return nil
		})
	}
	return group.Wait()
}

func (a *auditor) count(b *book) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.report.add(b)
	if a.Progress != nil && time.Since(a.reported) > progressEvery {
		a.reported = time.Now()
		fmt.Fprintf(a.Progress, "Audited %d of %d markets", a.report.Markets, len(a.sent.byMarket))
		if b.Statement {
			fmt.Fprintf(a.Progress, ", and %d accounts,", a.report.Accounts)
		}
		fmt.Fprintln(a.Progress, " so far.")
	}
}

func (a *auditor) newBook(id history.Book, requests []ref) *book {
	return &book{Book: id, sent: a.sent, requests: requests, skew: a.Skew, complete: !a.Partial, mayRefusePlain: a.mayRefusePlain, protocol14Until: a.protocol14Until}
}

// book is the audit of one market's ledger, or of one account's statement.
type book struct {
	history.Book
	Findings
	requests     []ref // For a statement, all that name the account.
	sent         *traffic
	skew         time.Duration
	complete     bool // The histories hold every request that the book ever got.
	acknowledged []Halt

	// From the cluster.
	records []history.Record
	final   []history.View           // The owner's read and each region's, which must fit the records too.
	halts   []*homewardv1.HaltRecord // Its shard's,
	precede []uint64                 // and where they fall: see marketHalts.

	// Worked out from the records.
	states               []state            // states[p] is the market after p records, and the halts and resumes before the next.
	passed               map[uint64][]state // By position, the states that those halts and resumes ended.
	rules                rules              // As of the record that is being replayed.
	index                *index
	line                 timeline
	bets                 int64
	deposited, withdrawn int64

	mayRefusePlain  func() bool  // See Options.
	protocol14Until func() int64 // See past.
}
