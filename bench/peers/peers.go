// Package peers gives Homeward's traffic to the systems that one would build a
// bet ledger, or a wallet, on instead, and measures them as a drill measures Homeward.
//
// Each peer takes writes in North. Its copies are behind the relay, with the
// delays of a drill, and sync to disk before a bet is answered. Writers beside
// it batch whatever is waiting. A bet that enters in South crosses the relay to
// reach them, and its answer crosses back. The load is open loop, and latency
// runs from when a bet was due.
//
// Where there was a choice, it favours the peer: there is no TLS and no retry,
// and the CPU of the writers is not counted.
package peers

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/kestrel-odds/homeward/internal/lab/history"
	"github.com/kestrel-odds/homeward/internal/lab/load"
)

// System is a peer, which can be started once.
type System interface {
	// start returns once the markets exist and writes are replicated.
	start(ctx context.Context, on *machine, markets []string) error
	batching() batching
	// write returns once a batch is durable in two sites.
	write(ctx context.Context, batch []*history.Entry) error
	// stored counts the bets, and checks whatever else the peer promises of them.
	stored(ctx context.Context) (int64, error)
	disconnect()
}

// placer is a System whose write only prepares a bet. It calls answer once the bet has ended.
type placer interface {
	place(bet *history.Entry, answer func(*history.Entry))
}

// batching is how a peer is best fed.
type batching struct {
	queues, writersPerQueue, maxBatch int
	queueOf                           func(market string) int
}

// Outcome is what a run came to.
type Outcome struct {
	All, Near  Latencies // Near is the bets that entered in North.
	Answered   int64
	Unanswered int64 // They count as answered when the load gave up.
	Elapsed    time.Duration
	CPUSeconds float64 // Of all the peer's processes, during the load.
}

// Run starts a fresh peer in a new folder inside dir, loads it and checks what
// it stored. If anything fails, the folder is kept for its logs.
func Run(ctx context.Context, system System, w load.Workload, dir string) (*Outcome, error) {
	on, err := newMachine(dir)
	if err != nil {
		return nil, err
	}
	outcome, err := run(ctx, system, w, on)
	system.disconnect()
	on.stop()
	if err != nil && ctx.Err() == nil {
		return nil, fmt.Errorf("%w; the logs are in %s", err, on.dir)
	}
	return outcome, errors.Join(err, os.RemoveAll(on.dir))
}

func run(ctx context.Context, system System, w load.Workload, on *machine) (*Outcome, error) {
	if err := system.start(ctx, on, w.MarketIDs()); err != nil {
		return nil, err
	}
	before := on.cpuSeconds()
	outcome, err := drive(ctx, system, w, on)
	if err != nil {
		return nil, err
	}
	outcome.CPUSeconds = on.cpuSeconds() - before
	stored, err := system.stored(ctx)
	if err == nil && stored != outcome.Answered {
		err = fmt.Errorf("%d bets were acknowledged, and %d are stored", outcome.Answered, stored)
	}
	return outcome, err
}

func liability(b history.Bet) int64 {
	if b.Side == history.Lay {
		return (b.Stake*int64(b.Price-100) + 99) / 100
	}
	return b.Stake
}
