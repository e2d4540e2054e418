// Package audit holds everything that clients sent and got back against the
// final ledger of both regions, promise by promise.
//
// It shares no logic with the server. It sees the ledger only through the
// public API, and works out every outcome and every sum for itself. It covers
// the markets that it is told of, one at a time, so it needs memory for
// the histories and the largest markets rather than for the whole ledger.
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
	// Partial says that other clients wrote to these markets too. That rules
	// out the checks that need to know every request for a key.
	Partial bool
	// Resolve settles the key of every bet that got no answer, before the audit.
	Resolve bool
	// Without names a region that is known to be down. It is left out.
	Without string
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
	}
	if err := auditMarkets(ctx, c, sent, o, report); err != nil {
		return nil, err
	}
	report.Audited, report.NotAudited = c.coverage()
	return report, nil
}

// concurrency bounds the markets, or resolves, in progress. Each waits a round
// trip between the regions, so it takes many to keep a machine busy.
func concurrency() int { return min(256*runtime.GOMAXPROCS(0), 4096) }

func auditMarkets(ctx context.Context, c *cluster, sent *traffic, o Options, report *Report) error {
	var mu sync.Mutex
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(concurrency())
	halts := c.readHaltsOnce(ctx)
	ids, reported := sent.busiestFirst(), time.Now()
	for _, id := range ids {
		group.Go(func() error {
			m := &market{id: id, sent: sent, skew: o.Skew, complete: !o.Partial, acknowledged: o.Halts}
			if err := c.fetch(ctx, m); err != nil {
				return err
			}
			if m.mayHaveMetHalts() {
				log, err := halts()
				if err != nil {
					return err
				}
				m.meet(log)
			}
			m.checkLedger()
			m.checkHistory()

			mu.Lock()
			defer mu.Unlock()
			report.Findings.add(&m.Findings)
			report.Markets++
			report.Records += int64(len(m.records))
			report.Bets += m.bets
			if o.Progress != nil && time.Since(reported) > progressEvery {
				reported = time.Now()
				fmt.Fprintf(o.Progress, "Audited %d of %d markets so far.\n", report.Markets, len(ids))
			}
			return nil
		})
	}
	return group.Wait()
}

// market is the audit of one market.
type market struct {
	Findings
	id           string
	sent         *traffic
	skew         time.Duration
	complete     bool // The histories hold every request that the market ever got.
	acknowledged []Halt

	// From the cluster.
	records []history.Record
	final   []history.View           // The owner's read and each region's, which must fit the records too.
	halts   []*homewardv1.HaltRecord // Its shard's,
	precede []uint64                 // and where they fall: see marketHalts.

	// Worked out from the records.
	states []state            // states[p] is the market after p records, and the halts and resumes before the next.
	passed map[uint64][]state // By position, the states that those halts and resumes ended.
	rules  rules              // As of the record that is being replayed.
	index  *index
	bets   int64
}
