package generation

import (
	"math"
	"time"

	"github.com/kestrel-odds/homeward/internal/core/ledger"
	"github.com/kestrel-odds/homeward/internal/core/schema"
	"github.com/kestrel-odds/homeward/internal/core/shardlog"
)

// maxLookBack bounds the entries that are read to date a shard.
const maxLookBack = 4096

// NewestRecord answers Date for a node of the current generation. It reads a log back from the end of the range, an entry at a time.
//
// A shard that inherits its log goes on recording while it is halted: rejected bets, changes to markets and the registry's
// notes. Their times would pass over the bets that were given up, before the operator has accounted for those and ended the
// halt. So what it has written since its opening counts only once it has accepted a bet. Until then it keeps the time in the plan.
func NewestRecord(current *Plan, req Request, read func(index uint64) (shardlog.Entry, error)) (schema.Micros, error) {
	inherited, inherits := current.shardPlan(req.Shard)
	end := inherited.End.Index
	if !inherits || req.Last < end {
		newest, _, err := lookBack(req.First, req.Last, req.Now, read, func(*schema.Record) bool { return true })
		if inherits {
			newest = min(newest, inherited.Through)
		}
		return newest, err
	}
	newest, reopened, err := lookBack(max(req.First, end+1), req.Last, req.Now, read, isAcceptedBet)
	switch {
	case reopened || err != nil:
		return newest, err
	case req.First > end+1: // It is a witness's tail, and the entries before it may have such a bet.
		return 0, nil
	}
	return inherited.Through, nil
}

// TimeOf returns the time by which an entry would date a log, or zero.
func TimeOf(e shardlog.Entry) (schema.Micros, error) {
	return NewestRecord(nil, Request{First: e.Index, Last: e.Index, Now: math.MaxInt64}, func(uint64) (shardlog.Entry, error) { return e, nil })
}

func isAcceptedBet(r *schema.Record) bool {
	return r.Kind() == schema.KindBet && r.Outcome == schema.Accepted && !r.Rebuilt
}

// lookBack returns the newest time among the records that it reads, which it does until it has found one that it seeks.
// It passes over halts, and over times that have yet to come. After a clock that ran ahead, a market repeats such a time, in the bets
// that are lost too. So no record counts as later than the clock of the owner that decided it, or of any entry after it.
func lookBack(first, last uint64, now schema.Micros, read func(uint64) (shardlog.Entry, error), seeks func(*schema.Record) bool) (newest schema.Micros, found bool, err error) {
	later := laterClocks{now: now, earliest: math.MaxInt64}
	for index := last; !found && err == nil && index >= max(first, 1) && last-index < maxLookBack; index-- {
		var e shardlog.Entry
		var clock schema.Micros
		if e, err = read(index); err == nil {
			clock, err = ledger.ClockOf(e.Batch())
		}
		if err == nil && e.Batch() != nil && !later.showFast(clock) {
			err = ledger.Scan(e.Epoch, e.Batch(), func(r *schema.Record) {
				if at := min(r.DecidedAt, later.earliest); !r.IsOfHalt() && at <= now {
					newest, found = max(newest, at), found || seeks(r)
				}
			})
		}
	}
	return newest, found, err
}

// commandTime is more than a command takes from reading its clock to stopping the shards, which may take bets meanwhile.
const commandTime = schema.Micros(time.Minute / time.Microsecond)

// laterClocks is what the entries after some place in a log show of the time before it.
type laterClocks struct {
	now, earliest schema.Micros
	lead          schema.Micros // The clock of the next entry was fast by at least this much.
}

// showFast takes each entry's clock, from the last. A clock that is an hour fast has also written times that have come by now, and look true.
// It can have been right only before a leap of as much as it is known to have led by.
func (l *laterClocks) showFast(clock schema.Micros) bool {
	if l.earliest-clock >= l.lead {
		l.lead = 0
	}
	l.lead, l.earliest = max(l.lead, max(clock-l.now, 0)-commandTime), min(l.earliest, clock)
	return l.lead > 0
}
