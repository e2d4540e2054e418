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
	noAgreedPeriod = &Refusal{Code: call.Unavailable, Detail: "the account's owner cannot judge its limits or its exclusion, because no majority agrees with its clock"}
	depositsOnHold = &Refusal{Code: call.Unavailable, Detail: "since a salvage or a restore, a limit may lack lost deposits until the operator has run `homeward books resend`: send this again"}
)

func (sv *Service) safeguards() ledger.Safeguards {
	return ledger.Safeguards{CoolingOff: sv.cfg.CoolingOff, ExcludedMayDeposit: sv.cfg.Protocol != nil && sv.cfg.Protocol() < limitsSince}
}

func knowsTheTime(sv *Service, req *schema.Request) *Refusal {
	return unless(sv.intake.agreed || !ledger.GuardOf(sv.draft).TurnsOnClock(req), noAgreedPeriod)
}

func hasEveryDeposit(sv *Service, req *schema.Request) *Refusal {
	return unless(!ledger.GuardOf(sv.draft).MayLackDeposits(req), depositsOnHold)
}

// needsFreshTime reports whether a write of an account must wait for new readings of the clocks, as a bet with a deadline does.
// For a debit that costs a round trip. Without it, an owner that was frozen across midnight would count today's bets in yesterday.
func (sv *Service) needsFreshTime(req *schema.Request) bool {
	return ledger.GuardOf(sv.draft).TurnsOnClock(req)
}
