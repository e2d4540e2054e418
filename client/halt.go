package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	v1 "github.com/kestrel-odds/homeward/api/homeward/v1"
)

type (
	// Halt is a halt that is in force.
	Halt = v1.Halt
	// HaltRecord is the beginning or the end of a halt in one shard, as the feed has it.
	HaltRecord = v1.HaltRecord
)

// ErrTooManyHalts is the cause of an [*InDoubtError] if each shard that lacks a halt has no room for it. No shard then takes bets.
var ErrTooManyHalts = errors.New("64 halts are in force, and a shard may have no more")

// Progress says how far SuspendAll, Halt or ReopenAll has got.
type Progress struct {
	Halt string // Its id.
	// Unreachable names the shards that have yet to answer, once any node has.
	Unreachable []string
}

// SuspendAll is [Client.Halt] under a new id. The Progress has that id, even after an error.
func (c *Client) SuspendAll(ctx context.Context, report func(Progress)) (Progress, error) {
	return c.Halt(ctx, NewRequestID(), report)
}

// Halt stops the bets on every market, including any that is created or reopened later, until
// [Client.ReopenAll] names the same id. It returns nil once every shard has recorded that.
//
// A shard that cannot answer holds up no other, and is tried until ctx ends. After an [*InDoubtError], some shards may be
// halted: call it again with the same id. An id whose halt has been ended is [ErrConflict]. If the call may have halted a shard
// before it learned that, it is in doubt with that cause: [Client.ReopenAll] then ends the halt everywhere.
//
// If report is not nil, it is called after each try that leaves some shards out.
func (c *Client) Halt(ctx context.Context, id string, report func(Progress)) (Progress, error) {
	return c.tellEveryShard(ctx, haltRequest{id: id}, report, func(Result) {})
}

// ReopenAll ends one halt. A market that is suspended for another reason, or by another halt, stays so. If the halt is
// still on its way, it will do nothing. An id that no shard has had is [ErrNotFound]. In all else it is like [Client.Halt].
func (c *Client) ReopenAll(ctx context.Context, halt string, report func(Progress)) (Progress, error) {
	found := false
	p, err := c.tellEveryShard(ctx, haltRequest{id: halt, resume: true}, report, func(r Result) { found = found || r.resumed })
	if err == nil && !found {
		err = fmt.Errorf("%w: no shard has had the halt %s", ErrNotFound, halt)
	}
	return p, err
}

// ListHalts returns the halts that are in force, oldest first, and the shards that neither region could ask.
func (c *Client) ListHalts(ctx context.Context) (halts []*Halt, unreachable []string, err error) {
	all, err := c.ReadHalts(ctx)
	return all.GetHalts(), all.GetUnreachable(), err
}

// ReadHalts is [Client.ListHalts], and also says whether funds are on hold after a loss.
func (c *Client) ReadHalts(ctx context.Context) (*v1.ListHaltsResponse, error) {
	r := c.awaitVia(ctx, c.firstRegion().String(), haltQuery{})
	if answered, _ := parseRegion(r.Region); len(r.halts.GetUnreachable()) > 0 {
		other := c.awaitVia(ctx, answered.other().String(), haltQuery{})
		if other.Err == nil && len(other.halts.Unreachable) < len(r.halts.Unreachable) {
			r = other
		}
	}
	return r.halts, r.Err
}

// passPause comes before another try at the shards that gave no answer.
const passPause = 50 * time.Millisecond

// tellEveryShard repeats a request until each shard has answered it once.
//
// A region that is cut off may answer at once that it reaches no shard. That is neither an
// error nor silence, so no call would try the other region. The passes therefore take them in turn.
// It may also answer a hedge before the sound region has answered the pass itself, every time. So the slower answer counts too.
func (c *Client) tellEveryShard(ctx context.Context, request haltRequest, report func(Progress), answered func(Result)) (Progress, error) {
	p, heard := Progress{Halt: request.id}, make(everyAnswer, 16)
	finishes := func(r Result) bool {
		answered(r)
		p.Unreachable = stillLeft(p.Unreachable, r.undecided)
		return len(p.Unreachable) == 0
	}
	for via := c.firstRegion(); ; via = via.other() {
		r := c.awaitCall(ctx, Call{Request: request, Via: via.String(), Observer: heard})
		if r.Err != nil && len(p.Unreachable) > 0 {
			// An earlier pass may have been recorded, whatever became of this one.
			return p, fmt.Errorf("%w; these shards gave no answer: %v", inDoubt(request.key(), r.Err), p.Unreachable)
		} else if r.Err != nil {
			return p, r.Err
		}
		if finishes(r) {
			return p, nil
		}
		if len(stillLeft(p.Unreachable, r.full)) == len(p.Unreachable) {
			return p, inDoubt(request.key(), ErrTooManyHalts)
		}
		if report != nil {
			report(p)
		}
		sleep(ctx, passPause)
		for len(heard) > 0 {
			if r := <-heard; r.Err == nil && finishes(r) {
				return p, nil
			}
		}
	}
}

// everyAnswer is an Observer that keeps the answers for which it has room. One that it drops only costs another pass.
type everyAnswer chan Result

func (everyAnswer) Sent() {}

func (kept everyAnswer) Answered(r Result) {
	select {
	case kept <- r:
	default:
	}
}

// stillLeft returns the shards that every pass has left out. before is empty at the first.
func stillLeft(before, now []string) []string {
	if len(before) == 0 {
		return now
	}
	return slices.DeleteFunc(slices.Clone(now), func(shard string) bool { return !slices.Contains(before, shard) })
}

// inDoubt is for a call of several steps, which fails after one of them may have been recorded.
func inDoubt(key Key, err error) error {
	if _, already := errors.AsType[*InDoubtError](err); already {
		return err
	}
	return &InDoubtError{Key: key, Cause: err}
}

// firstRegion returns the region in which a call about every shard begins.
func (c *Client) firstRegion() region {
	first, _ := parseRegion(cmp.Or(c.options.Region, north.String()))
	return first
}
