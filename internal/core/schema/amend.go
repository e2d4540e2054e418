package schema

import (
	"errors"
	"fmt"
	"slices"
)

// An amendment is a change that sets some of a live market's rules, and leaves its status alone. Its
// record says what was asked for, as every change's does. The market's View has the sum of them all.

// RuleSet says which of its Rules an amendment sets. It is needed because a limit may be set to zero.
type RuleSet uint8

// The rules. Their bits are stored.
const (
	RuleSelections RuleSet = 1 << iota // Only to as many or more.
	RuleRemoved                        // Adds to those that are removed already.
	RuleMinStake
	RuleMaxStake
	RuleMaxLiability // Only on a market that was created with one, and never to zero.

	EveryRule = RuleSet(1<<iota - 1)
)

// Has reports whether the set includes a rule.
func (s RuleSet) Has(rule RuleSet) bool { return s&rule != 0 }

// Amended returns the rules as an amendment would leave them.
func (r Rules) Amended(set RuleSet, to Rules) Rules {
	if set.Has(RuleSelections) {
		r.Selections = to.Selections
	}
	if set.Has(RuleRemoved) {
		r.Removed = SelectionsOf(append(r.Removed.List(), to.Removed.List()...)...)
	}
	if set.Has(RuleMinStake) {
		r.MinStake = to.MinStake
	}
	if set.Has(RuleMaxStake) {
		r.MaxStake = to.MaxStake
	}
	if set.Has(RuleMaxLiability) {
		r.MaxLiability = to.MaxLiability
	}
	return r
}

// RejectAmendment returns why the rules cannot be amended as asked, or zero.
func (r Rules) RejectAmendment(req *Request) Reason {
	after := r.Amended(req.Amends, req.Rules)
	switch removed := after.Removed.List(); {
	case after.Selections < r.Selections, len(removed) > MaxRemoved, after.stakesCross():
		return InvalidAmendment
	case r.MaxLiability == 0 && after.MaxLiability != 0: // Nobody has kept the accounts' totals so far.
		return InvalidAmendment
	case len(removed) > 0 && slices.Max(removed) > after.Selections:
		return UnknownSelection
	}
	return 0
}

// validateAmendment makes an amendment name a version, so that one which was delayed cannot undo a later one.
func (r *Request) validateAmendment() error {
	set, to := r.Amends, r.Rules
	switch {
	case r.MarketVersion == 0:
		return errors.New("an amendment has no marketVersion: give the version of the market that it should amend")
	case set == 0 || set > EveryRule:
		return errors.New("an amendment changes nothing: give selections, removedSelections, minStake, maxStake or maxLiability")
	case to != (Rules{}).Amended(set, to):
		return errors.New("an amendment gives a value for a rule that it does not set")
	case set.Has(RuleSelections) && to.Selections == 0:
		return errors.New("selections is 0: a market's selections can only be added to")
	case set.Has(RuleMaxLiability) && to.MaxLiability == 0:
		return errors.New("maxLiability is 0: a market's cap can be changed, but not taken away")
	case set.Has(RuleRemoved) && to.Removed == "", to.Removed.Has(0), to.Removed.Len() > MaxRemoved:
		return fmt.Errorf("removedSelections is not valid: give 1 to %d selections, which are numbered from 1", MaxRemoved)
	}
	return to.validateLimits()
}
