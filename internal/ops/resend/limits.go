package resend

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"

	"github.com/kestrel-odds/homeward/client"
)

// Nothing says which change of a limit was made last, and the customer may have made another since the loss. So no line
// ever loosens a limit. One that would is aborted, unless it survived, and the customer can ask again.

func amountOf(change client.LimitChange) int64 {
	if change.Lift {
		return math.MaxInt64
	}
	return change.Amount
}

// loosens reports whether a change asks for more than an account's limit, and than any rise that is waiting.
func loosens(change client.LimitChange, limits []*client.Limit) bool {
	return slices.ContainsFunc(limits, func(l *client.Limit) bool {
		isLifting := l.Pending != nil && l.Pending.Amount == nil
		return l.Kind == change.Kind && l.Period == change.Period && !isLifting && amountOf(change) > max(l.Amount, l.Pending.GetAmount())
	})
}

// setLimits sends the changes of each limit one after another, with the strictest last.
func (s *sender) setLimits(ctx context.Context) error {
	changes := map[client.Key]client.LimitChange{}
	for _, request := range s.requests("limit") {
		changes[keyOf(request)] = request.(client.LimitChange)
	}
	var cuts []client.LimitChange
	var rises []client.Request
	err := s.eachRead(ctx, s.requests("limit"), ofAccount, func(r client.Result, keys []client.Key) error {
		for _, key := range keys {
			if loosens(changes[key], r.Account.GetLimits()) {
				rises = append(rises, client.Resolve(key))
			} else {
				cuts = append(cuts, changes[key])
			}
		}
		return nil
	})
	if err == nil {
		err = s.abort(ctx, rises)
	}
	for _, round := range inRounds(cuts) {
		if err == nil {
			err = s.send(ctx, round)
		}
	}
	return err
}

func (s *sender) abort(ctx context.Context, resolves []client.Request) error {
	return s.client.SendAll(ctx, slices.Values(resolves), func(resolve client.Request, r client.Result) error {
		s.turn.Note(r.Err)
		key := client.Key(resolve.(client.Resolve))
		switch {
		case r.Err != nil:
			return fmt.Errorf("line %d: %w", s.lines[key], r.Err)
		case r.Entry.Outcome != client.Aborted && r.Entry.Limit == nil:
			s.fault(key, fmt.Errorf("the ledger has another entry under its key: see position %d of %s", r.Entry.Position, key.Account))
		}
		return nil
	})
}

// inRounds puts no two changes of one limit in the same round, and the larger in the earlier.
func inRounds(changes []client.LimitChange) (rounds [][]client.Request) {
	slices.SortStableFunc(changes, func(a, b client.LimitChange) int { return cmp.Compare(amountOf(b), amountOf(a)) })
	earlier := map[client.LimitChange]int{}
	for _, change := range changes {
		limit := client.LimitChange{Account: change.Account, Kind: change.Kind, Period: change.Period}
		if earlier[limit] == len(rounds) {
			rounds = append(rounds, nil)
		}
		rounds[earlier[limit]] = append(rounds[earlier[limit]], change)
		earlier[limit]++
	}
	return rounds
}
