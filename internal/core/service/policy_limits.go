package service

import (
	"github.com/kestrel-odds/homeward/internal/base/protocol"
	"github.com/kestrel-odds/homeward/internal/core/call"
	"github.com/kestrel-odds/homeward/internal/core/ledger"
	"github.com/kestrel-odds/homeward/internal/core/schema"
)

// This file has the rules that the table in policy.go needs for accounts' limits. The ledger judges the limits themselves.

// limitsSince is the first protocol under which every owner rejects an excluded customer's deposit.
const limitsSince protocol.Version = 14

var (
	noAgreedPeriod  = &Refusal{Code: call.Unavailable, Detail: "a shard's owner cannot judge the account's limits or its exclusion, because no majority agrees with its clock"}
	debitsDayIsOver = &Refusal{Code: call.Unavailable, Detail: "the account's limits counted this bet in a day that is over, so it is about to be aborted: send it again to learn that"}
	frozenInUpgrade = &Refusal{Code: call.Unavailable, Detail: "the account is frozen, and can be excluded too only once every node has been upgraded: send this again"}
)

func (sv *Service) safeguards() ledger.Safeguards {
	s := ledger.Safeguards{ExcludedMayDeposit: before(sv, limitsSince), Before15: before(sv, 15)}
	if sv.cfg.CoolingOff != nil {
		s.CoolingOff = sv.cfg.CoolingOff()
	}
	return s
}

// before reports whether a protocol has yet to come into force, as far as this node knows.
func before(sv *Service, v protocol.Version) bool {
	return sv.cfg.Protocol != nil && sv.cfg.Protocol() < v
}

// keepsTheFreeze holds back an exclusion by which a replica of protocol 14 would end a freeze.
func keepsTheFreeze(sv *Service, req *schema.Request) *Refusal {
	return unless(!before(sv, 15) || !ledger.GuardOf(sv.draft).ExcludesTheFrozen(req), frozenInUpgrade)
}

func knowsTheTime(sv *Service, req *schema.Request) *Refusal {
	return unless(sv.intake.agreed || ledger.GuardOf(sv.draft).ClockFor(req, sv.intake.now) == ledger.AnyClock, noAgreedPeriod)
}

// needsFreshTime reports whether a limit makes a write wait for new readings of the clocks, as a bet with a deadline does.
// Without them, an owner that was frozen across midnight would count today's bets in yesterday.
//
// A debit that waited would cost its bet a round trip. So as a rule it is decided at once, provisionally, and the bet waits in its place:
// the market's owner has asked for its own readings beside the debit. model/provisional.pml checks this.
func (sv *Service) needsFreshTime(req *schema.Request) bool {
	switch guard := ledger.GuardOf(sv.draft); {
	case req.Op != schema.Place:
		return guard.ClockFor(req, sv.now.Wall) == ledger.CheckedClock
	case req.NeedsDebit(): // Its debit is to be decided with it. See one_trip.go.
		return guard.LimitsBets(req.Account)
	}
	return sv.now.Wall < req.Heard.PlaceBy()
}

// debitsDayLasts leaves a bet undecided if its debit may have been counted in the wrong period. The sweep then aborts and refunds it.
func debitsDayLasts(sv *Service, req *schema.Request) *Refusal {
	switch {
	case req.Heard.EndDay == 0:
		return nil
	case !sv.intake.agreed:
		return noAgreedPeriod
	}
	return unless(sv.intake.now < req.Heard.PlaceBy(), debitsDayIsOver)
}
