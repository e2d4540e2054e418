package service

import (
	"github.com/kestrel-odds/homeward/internal/core/call"
	"github.com/kestrel-odds/homeward/internal/core/lease"
	"github.com/kestrel-odds/homeward/internal/core/schema"
)

// This file has the rules that the table in policy.go needs for funded accounts.

var (
	tooManyAccounts = &Refusal{Code: call.Overloaded, Detail: "this account's shard has as many funded accounts as it may: raise max_accounts"}
	marketBehind    = &Refusal{Code: call.Unavailable, Detail: "the market's shard has yet to decide earlier bets that were paid for: see `homeward status`, and send this again"}
	accountBehind   = &Refusal{Code: call.Unavailable, Detail: "the account's shard has yet to credit earlier releases and payouts: see `homeward status`, and send this again"}
	accountBlocked  = &Refusal{Code: call.Unavailable, Detail: "the account's shard takes no money just now: see `homeward status`, and send this again"}
	haltedAccount   = &Refusal{Code: call.Unavailable, Detail: "this account's shard is halted, so nothing is withdrawn: end the halt (see `homeward market reopen --all`), and send this again"}
	fundsOnHold     = &Refusal{Code: call.Unavailable, Detail: "since a salvage or a restore, nothing is deposited or withdrawn until the operator has run `homeward books resend`: send this again"}
	payoutOnItsWay  = &Refusal{Code: call.Unavailable, Detail: "the payout has yet to reach its account: send this again"}
	balanceIsFull   = &Refusal{Code: call.Overloaded, Detail: "the account's balance or debt would not fit in 64 bits"}
	retriesFirst    = &Refusal{Code: call.Overloaded, Subcode: call.RetriesFirst, Detail: call.RetriesFirstWords}
	ownerIsFull     = &Refusal{Code: call.Overloaded, Detail: "the market's owner takes no bets, because a disk is full or a witness has spent its budget: see `homeward status`"}
)

// sweepPolicy is for the resolve of a bet that has been paid for. No disk is too full for it, or its
// money would stay held. There are few, since no bet is debited for a shard that is known to be full.
var sweepPolicy = policy{urgent: true, flow: transferring, whileOpen: paceSweep, whileClosed: paceSweep}

// whyFull returns the refusal that a bet would get for lack of disk, as far as this replica knows.
func (sv *Service) whyFull() *Refusal {
	if sv.draft != nil && sv.intakeNow().full {
		return refuseAll(sv, nil)
	}
	return unless(!sv.replica.OwnerIsFull(), ownerIsFull)
}

// hasRoomForAccount lets anybody exclude themselves. Otherwise they could open an account and bet as soon as the bound was raised.
// A resolve may pass the bound by a tenth, since a deposit that was refused for it stays in doubt until its key is aborted.
func hasRoomForAccount(sv *Service, req *schema.Request) *Refusal {
	most, excludes := sv.cfg.MaxAccounts, req.Op == schema.SetAccountStatus && req.Status == schema.Excluded
	if req.Op == schema.Resolve {
		most += (most + 9) / 10
	}
	return unless(most <= 0 || excludes || sv.draft.Accounts() < most || !sv.draft.AddsAccount(req), tooManyAccounts)
}

// paceOpening counts a new account as a market, since the reserve must have room to freeze it.
func paceOpening(sv *Service, req *schema.Request) *Refusal {
	return unless(!sv.draft.AddsAccount(req) || sv.creations.take(sv.now.Awake), tooManyCreations)
}

// notOnHold keeps in an account what may have been withdrawn already, and out of it what a lost exclusion or limit may forbid.
func notOnHold(sv *Service, req *schema.Request) *Refusal {
	return unless(!sv.ledger.Funds.OnHold() || req.Resent, fundsOnHold)
}

func mayWithdraw(sv *Service, _ *schema.Request) *Refusal {
	return unless(sv.draft.MayDraw(), haltedAccount)
}

func marketKeepsUp(sv *Service, req *schema.Request) *Refusal {
	return unless(sv.sweeper.keepsUp(req.Market), marketBehind)
}

// accountKeepsUp sends no new credit to a shard that refuses bets. If its disks are full, each would spend the room that is kept for resolves.
func accountKeepsUp(sv *Service, req *schema.Request) *Refusal {
	if !req.MovesFunds() {
		return nil
	}
	shard := sv.shardOf(req.Account)
	if _, blocked := sv.calls.payments.stateOf(shard); blocked && shard != sv.cfg.Shard {
		return accountBlocked
	}
	return unless(sv.sweeper.keepsUp(req.Account), accountBehind)
}

// mayReverse counts a closed market that is to hold funded money again as a new one, since it comes back into memory.
func mayReverse(sv *Service, req *schema.Request) *Refusal {
	if sv.draft.AwaitsCredit(req) {
		return payoutOnItsWay
	}
	if sv.draft.Revives(req) {
		return hasRoomForMarket(sv, req)
	}
	return nil
}

func balanceFits(sv *Service, req *schema.Request) *Refusal {
	return unless(sv.draft.HasRoomFor(req), balanceIsFull)
}

// rationAccountChange always lets an account be frozen or excluded. The reserve has room for that, if the account has a statement.
func rationAccountChange(sv *Service, req *schema.Request) *Refusal {
	if sv.draft.Restricts(req) && !sv.draft.AddsAccount(req) {
		return nil
	}
	return rationOther(sv, req)
}

// sweepRun is a series of sweeps with no gap as long as resolveAfter. A refused sweep
// is back sooner than that, so it stays in one run, and a run gives way to bets only once.
type sweepRun struct {
	lastAt      lease.Instant // By Time.Awake.
	yieldsUntil lease.Instant // Zero until it has given way.
}

// paceSweep is paceResolve, but for the disks. It also gives bets that were kept out of
// the log time to come back. Sweeps are urgent, so they would overtake those and abort them.
func paceSweep(sv *Service, req *schema.Request) *Refusal {
	now, run := sv.now.Awake, &sv.sweepRun
	if now.Since(run.lastAt) >= resolveAfter {
		*run = sweepRun{}
	}
	run.lastAt = now
	switch {
	case sv.intake.closed != "" && sv.tenure.TooFarBehindForResolves():
		return refuseAll(sv, req)
	case now.Since(sv.tenure.CrowdAt()) >= sweepsYieldFor:
		return nil
	case run.yieldsUntil == 0:
		run.yieldsUntil = now.Add(sweepsYieldFor)
	}
	return unless(now >= run.yieldsUntil, retriesFirst)
}
