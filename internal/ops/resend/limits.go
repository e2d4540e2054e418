package resend

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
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

func limitOf(change client.LimitChange) client.LimitChange {
	return client.LimitChange{Account: change.Account, Kind: change.Kind, Period: change.Period}
}

// loosens reports whether a change asks for more than an account's limit, and than any rise that is waiting.
func loosens(change client.LimitChange, limits []*client.Limit) bool {
	return slices.ContainsFunc(limits, func(l *client.Limit) bool {
		isLifting := l.Pending != nil && l.Pending.Amount == nil
		return l.Kind == change.Kind && l.Period == change.Period && !isLifting && amountOf(change) > max(l.Amount, l.Pending.GetAmount())
	})
}

// isMet reports whether the limit in force is no looser than a change. Nothing is then lost if an earlier run has aborted that.
func isMet(change client.LimitChange, limits []*client.Limit) bool {
	return change.Lift || slices.ContainsFunc(limits, func(l *client.Limit) bool {
		return l.Kind == change.Kind && l.Period == change.Period && l.Amount <= change.Amount
	})
}

// limitSetter returns the step that sends some limits' lines, one limit's after another, with the strictest last.
func (s *sender) limitSetter(lines []client.Request) func(context.Context) error {
	return func(ctx context.Context) error {
		changes := map[client.Key]client.LimitChange{}
		for _, request := range lines {
			changes[keyOf(request)] = request.(client.LimitChange)
		}
		var rises, met []client.Request
		err := s.eachRead(ctx, lines, ofAccount, func(r client.Result, keys []client.Key) error {
			for _, key := range keys {
				isStricter := func(other client.Key) bool {
					return limitOf(changes[other]) == limitOf(changes[key]) && amountOf(changes[other]) < amountOf(changes[key])
				}
				if loosens(changes[key], r.Account.GetLimits()) {
					rises = append(rises, client.Resolve(key))
					continue
				} else if isMet(changes[key], r.Account.GetLimits()) {
					met = append(met, client.Lookup(key))
				}
				if slices.ContainsFunc(keys, isStricter) {
					s.leftOut[s.lines[key]] = fmt.Errorf("a stricter line of that limit overrides it: if this one came last, %s must ask again", key.Account)
				}
			}
			return nil
		})
		if err != nil {
			return err
		}
		err = s.client.SendAll(ctx, slices.Values(append(rises, met...)), func(asked client.Request, r client.Result) error {
			if errors.Is(r.Err, client.ErrNotFound) {
				return nil
			}
			s.turn.Note(r.Err)
			if key := keyOf(asked); r.Err == nil && r.Entry.Outcome == client.Aborted {
				s.leftOut[s.lines[key]] = fmt.Errorf("it would loosen a limit, so it is aborted, and %s must ask again, if they have not", key.Account)
				delete(changes, key)
			}
			return r.Err
		})
		for _, round := range inRounds(slices.Collect(maps.Values(changes))) { // With those that survived, so that their terms are compared.
			if err == nil {
				err = s.send(ctx, round)
			}
		}
		return err
	}
}

// inRounds puts no two changes of one limit in the same round, and the larger in the earlier.
func inRounds(changes []client.LimitChange) (rounds [][]client.Request) {
	slices.SortStableFunc(changes, func(a, b client.LimitChange) int { return cmp.Compare(amountOf(b), amountOf(a)) })
	earlier := map[client.LimitChange]int{}
	for _, change := range changes {
		limit := limitOf(change)
		if earlier[limit] == len(rounds) {
			rounds = append(rounds, nil)
		}
		rounds[earlier[limit]] = append(rounds[earlier[limit]], change)
		earlier[limit]++
	}
	return rounds
}
