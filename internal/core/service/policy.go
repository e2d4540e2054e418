package service

import (
	"github.com/kestrel-odds/homeward/internal/core/call"
	"github.com/kestrel-odds/homeward/internal/core/registry"
	"github.com/kestrel-odds/homeward/internal/core/schema"
)

// policy says how an operation meets load, the disk's reserve, deadlines and tokens.
type policy struct {
	// urgent calls go ahead of bets. A suspension stops losses, and a resolve frees a bettor's funds.
	urgent bool
	// bulk calls go behind bets, a few in each turn. Credits must all have one priority: any that was overtaken would be looked up on the disk.
	bulk bool
	// flow says whom it competes with, for a narrow path and for the disk.
	flow flow
	// yields is set if it should rather go to the other region than wait in one that is cut off.
	yields bool

	// The owner asks these in turn, and decides the request if none refuses it. Nil refuses nothing.
	// Every write meets tokens alike: see Service.whyNot.

	// allowed judges the request by the clock and the ledger. It comes first, since the others spend allowances.
	allowed rule
	// whileOpen is asked while the shard takes bets, and whileClosed while it takes none, because of
	// a backlog or a full disk. It is what keeps the disk's reserve for those who need it.
	whileOpen, whileClosed rule
}

// rule returns why an owner will not decide a request just now, or nil.
type rule func(sv *Service, req *schema.Request) *Refusal

// flow is a class of calls that compete with each other.
type flow uint8

const (
	// ordinary calls are bets, and what there may be as many of.
	ordinary flow = iota
	// resolving calls have turns of their own, since a key in doubt must get its turn.
	resolving
	// incidental calls are like ordinary ones, but do not use up the bets' turn on a narrow path.
	incidental
	// transferring calls are those by which a shard closes its transfers. It bounds them itself, and they
	// have a queue of their own for the disk: they must neither wait behind clients, nor hold up a suspension.
	transferring
	// vital calls are the operator's means to stop a flood, so no flood keeps them out. A resolve
	// is not one, since any bettor can send millions.
	vital
)

var policies = [schema.Ops]policy{
	schema.Place:     {yields: true, allowed: both(clockIsAgreed, debitsDayLasts), whileClosed: refuseBet},
	schema.Resolve:   {urgent: true, flow: resolving, allowed: both(notBetsTurn, hasRoomForAccount), whileClosed: paceResolve},
	schema.Create:    {flow: incidental, allowed: hasRoomForMarket, whileOpen: paceCreation, whileClosed: refuseAll},
	schema.SetStatus: {urgent: true, flow: vital, whileClosed: rationChange},
	schema.Amend:     {urgent: true, flow: vital, whileClosed: refuseIfFull},
	// There can be as many of these as of bets, so they stop when bets do, and leave the disk's reserve alone.
	// Nor are they urgent: a cancel that overtook its own bet would abort it.
	schema.Cancel:  {yields: true, whileClosed: refuseBet},
	schema.Release: {bulk: true, yields: true, allowed: both(notHalted, accountKeepsUp), whileClosed: refuseBet},
	schema.PayOut:  {bulk: true, yields: true, allowed: both(notHalted, accountKeepsUp), whileClosed: refuseBet},

	schema.ReversePayout: {bulk: true, yields: true, allowed: both(both(notHalted, accountKeepsUp), mayReverse), whileClosed: refuseBet},

	// A halt needs no ration. There are at most MaxHalts, and one more for each resume.
	schema.Halt:      {urgent: true, flow: vital, allowed: hasRoomForHalt},
	schema.AbortHalt: {urgent: true, flow: vital, whileClosed: rationOther},
	schema.Resume:    {urgent: true, flow: vital, allowed: haltIsInForce, whileClosed: rationOther},

	schema.Deposit:          {yields: true, allowed: both(notOnHold, both(knowsTheTime, hasRoomForAccount)), whileOpen: paceOpening, whileClosed: refuseBet},
	schema.Withdraw:         {yields: true, allowed: both(notOnHold, both(mayWithdraw, hasRoomForAccount)), whileClosed: refuseBet},
	schema.SetAccountStatus: {urgent: true, flow: vital, allowed: both(knowsTheTime, both(keepsTheFreeze, hasRoomForAccount)), whileClosed: rationAccountChange},
	// A limit is not urgent: there may be millions, and all that one bounds stops when bets do.
	schema.SetAccountLimit: {yields: true, allowed: both(knowsTheTime, hasRoomForAccount), whileOpen: paceOpening, whileClosed: refuseBet},
	// There is one for each generation, so it needs no ration.
	schema.ResumeFunds: {urgent: true, flow: vital},
	schema.Debit:       {flow: incidental, yields: true, allowed: both(knowsTheTime, marketKeepsUp), whileClosed: refuseBet},
	// A credit's money has left its market, so it goes on after bets have stopped. But another shard
	// may send any number, so it stops short of the room for freezes, and is sent again.
	schema.Credit: {bulk: true, flow: transferring, allowed: balanceFits, whileClosed: paceResolve},
}

// registryPolicy refuses nothing, since the token at fault is revoked through the registry.
var registryPolicy = policy{urgent: true, flow: vital}

// haltLookupPolicy is a halt's own, since a halt is not answered without its lookups.
var haltLookupPolicy = policy{urgent: true, flow: vital}

func policyOf(req *schema.Request) *policy {
	switch {
	case req.Market == registry.Market:
		return &registryPolicy
	case req.Rebuilt:
		return &repairPolicy
	case sweeps(req):
		return &sweepPolicy
	case req.Op == schema.Get && req.IsOfHalt():
		return &haltLookupPolicy
	}
	return &policies[req.Op]
}

// Urgent reports whether requests of a kind go ahead of bets.
func Urgent(op schema.Op) bool { return policies[op].urgent }

// isStop reports whether a request stops a market, an account or a shard, or else may be needed to: a
// halt has lookups, and a token is revoked through the registry. No other call queues ahead of one.
func isStop(req *schema.Request) bool {
	switch p := policyOf(req); p {
	case &policies[schema.SetStatus], &policies[schema.SetAccountStatus]:
		return req.Status != schema.Open
	case &policies[schema.Halt], &haltLookupPolicy, &registryPolicy:
		return true
	}
	return false
}

// LabelOf returns the label of a slab that may hold a call, but for its Slot.
func LabelOf(c *call.Call) call.Label {
	return call.Label{Bearer: c.Request.Bearer, Class: ClassOf(&c.Request), Token: c.Token, Doubted: c.Doubted}
}

// SlabOf returns a slab of one call.
func SlabOf(c *call.Call) *call.Slab {
	slab := &call.Slab{Label: LabelOf(c)}
	slab.Add(c)
	return slab
}

// ClassOf returns how a request is queued and routed.
func ClassOf(req *schema.Request) call.Class {
	p := policyOf(req)
	class := call.Class{Priority: call.Ordinary, Reach: call.Owner, Vital: p.flow == vital, Paid: req.Debited()}
	class.Timed, class.Unpaid = hasDeadline(req), req.NeedsDebit()
	switch {
	case p.urgent && isStop(req):
		class.Priority = call.Stop
	case p.urgent:
		class.Priority = call.Urgent
	case p.bulk:
		class.Priority = call.Bulk
	case req.Op == schema.Read:
		class.Priority = call.Reads
	}
	switch {
	case req.Op.Writes():
		class.Reach = call.Nearest
	case req.Op == schema.Settle:
		class.Reach = call.TellOwner
	case req.Local:
		class.Reach = call.InRegion
	}
	return class
}

// essential reports whether a request is written even while bets are refused.
func essential(req *schema.Request) bool { return policyOf(req).flow == vital }

// whyNot returns why the owner will not decide a request just now, or nil. Its key is not in flight.
func (sv *Service) whyNot(req *schema.Request) *Refusal {
	if sv.revoked(req) {
		return revokedBearer
	} else if sv.heldBack(req) {
		return reconciling
	}
	p := policyOf(req)
	load := p.whileOpen
	if sv.intake.closed != "" {
		load = p.whileClosed
	}
	for _, rule := range [...]rule{p.allowed, mayResend, load} {
		if rule == nil {
			continue
		}
		if why := rule(sv, req); why != nil {
			return why
		}
	}
	return nil
}

var (
	// revokedBearer is not final, since the same key may be on its way with another token.
	revokedBearer  = &Refusal{Code: call.Unavailable, Detail: "this key was sent with a token that has been revoked, or that is too new for the market's owner: send it again"}
	noAgreedClock  = &Refusal{Code: call.Unavailable, Detail: "the market's owner cannot judge notAfter, because no majority agrees with its clock"}
	betsTurn       = &Refusal{Code: call.Overloaded, Detail: "the only path to a majority is narrow, and a bet has the next turn on it"}
	tooManyMarkets = &Refusal{
		Code:   call.Overloaded,
		Detail: "this market's shard has as many open and suspended markets as it may: close those that are over (see `homeward market list`), pay out any that hold funded money, and send this again",
	}
	tooManyCreations = &Refusal{Code: call.Overloaded, Detail: "markets or accounts are being created too quickly for the room that is left on the disk: send this again"}
	tooManyHalts     = &Refusal{Code: call.Overloaded, Detail: "this shard is halted, by as many halts as it may have: end some (see `homeward market reopen --all`), and send this again"}
	halted           = &Refusal{Code: call.Unavailable, Detail: "this market's shard is halted, so no money leaves it: end the halt (see `homeward market reopen --all`), and send this again"}
	noSuchHalt       = &Refusal{Code: call.Unavailable, Detail: "this shard's owner has no such halt in force: send this again"}
)

// unless returns why, unless all is well.
func unless(well bool, why *Refusal) *Refusal {
	if well {
		return nil
	}
	return why
}

func both(first, second rule) rule {
	return func(sv *Service, req *schema.Request) *Refusal {
		if why := first(sv, req); why != nil {
			return why
		}
		return second(sv, req)
	}
}

func refuseAll(sv *Service, _ *schema.Request) *Refusal {
	return &Refusal{Code: call.Overloaded, Detail: sv.intake.closed}
}

func clockIsAgreed(sv *Service, req *schema.Request) *Refusal {
	return unless(req.NotAfter == 0 || sv.intake.agreed, noAgreedClock)
}

// refuseBet gives bets the next turn on a narrow path, if a resolve had the last. See turns.
func refuseBet(sv *Service, req *schema.Request) *Refusal {
	if !sv.intake.full {
		sv.tenure.NoteCrowd()
	}
	pathIsFull := sv.tenure.Backlogged() && sv.tenure.RefusesResolves()
	if pathIsFull && sv.turns.resolved {
		sv.turns.betsUntil = sv.now.Awake.Add(MaxWait / 2)
	}
	return refuseAll(sv, req)
}

func notBetsTurn(sv *Service, _ *schema.Request) *Refusal {
	return unless(sv.now.Awake >= sv.turns.betsUntil, betsTurn)
}

// paceResolve lets resolves go on after bets have stopped, and slowly if the disks are full.
func paceResolve(sv *Service, req *schema.Request) *Refusal {
	if sv.tenure.RefusesResolves() {
		return refuseAll(sv, req)
	}
	return whileFull(sv, req, func() bool { return sv.resolves.take(sv.now.Awake) })
}

func hasRoomForMarket(sv *Service, _ *schema.Request) *Refusal {
	most := sv.cfg.MaxLiveMarkets
	return unless(most <= 0 || sv.draft.LiveMarkets()+sv.ledger.UnpaidMarkets() < most, tooManyMarkets)
}

func paceCreation(sv *Service, _ *schema.Request) *Refusal {
	return unless(sv.creations.take(sv.now.Awake), tooManyCreations)
}

func hasRoomForHalt(sv *Service, _ *schema.Request) *Refusal {
	return unless(sv.draft.MayHalt(), tooManyHalts)
}

func haltIsInForce(sv *Service, req *schema.Request) *Refusal {
	return unless(sv.draft.MayResume(schema.HaltID(req.RequestID)), noSuchHalt)
}

func notHalted(sv *Service, _ *schema.Request) *Refusal { return unless(sv.draft.MayDraw(), halted) }

func rationChange(sv *Service, req *schema.Request) *Refusal {
	return whileFull(sv, req, func() bool { return sv.ration.take(req, sv.draft) })
}

func rationOther(sv *Service, req *schema.Request) *Refusal {
	return whileFull(sv, req, sv.ration.takeOther)
}

// refuseIfFull leaves the reserve to suspensions, which stop all that an amendment could, in far fewer bytes.
func refuseIfFull(sv *Service, req *schema.Request) *Refusal {
	return whileFull(sv, req, func() bool { return false })
}

// whileFull refuses a request if the disks are full, and it cannot take from its allowance.
func whileFull(sv *Service, req *schema.Request, take func() bool) *Refusal {
	if sv.intake.full && !take() {
		return refuseAll(sv, req)
	}
	return nil
}
