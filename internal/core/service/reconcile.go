package service

import (
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/call"
	"github.com/kestrel-odds/homeward/internal/core/lease"
	"github.com/kestrel-odds/homeward/internal/core/ledger"
	"github.com/kestrel-odds/homeward/internal/core/replica"
	"github.com/kestrel-odds/homeward/internal/core/schema"
	"github.com/kestrel-odds/homeward/internal/core/shardlog"
)

const (
	// compareEvery is the rest between two questions to one shard, and the least between two passes.
	compareEvery = 200 * time.Millisecond
	// stoppedAfter so many questions in a row without an answer, a shard is not merely electing an owner.
	stoppedAfter = 5
	// firstDepth is how many entries the first pass goes back. It is about two seconds of a busy shard.
	firstDepth = 256
	// unreadFor so long, an entry ends its pass. The books may need only newer entries, which the next pass offers again.
	unreadFor = time.Second
	// inVainAfter so long without a change in any flow, a pass that has gone as far back as it can raises the alarm.
	// It outlasts an election, and the sweep of an open debit.
	inVainAfter = 10 * time.Second
	// awaitsOthersFor so long without a change in any flow, a repair that needs another to come first is judged without it.
	awaitsOthersFor = inVainAfter / 2
	// A pass reads no more while maxOffers are unanswered. One read takes up to passEntries, or ReplayBytes.
	maxOffers, passEntries = 1 << 10, 256
)

// reconciler is an owner's work to make its books agree with every shard's, after a loss. ledger/repair.go has the rules.
//
// No stamp says how much the other shard has lost, since it may have lost the repairs of an earlier loss. So the owner goes
// back through its log in passes, each twice as deep as the last, until the flows agree. Those alone say when it is done,
// so no offer needs an answer, and a new owner simply starts again. The work follows what was lost, and not the history.
type reconciler struct {
	owner *Service
	pairs []pair // In the order of topology.Shards.

	depth   uint64
	nextAt  lease.Instant // When another pass may begin.
	pass    *pass         // Nil between two.
	reading bool
	offers  int // Unanswered.
	// full has the accounts with no room for a refund. The stakes cannot agree without that, so their credits must not wait for the stakes.
	full map[string]bool
	// crowded is set once an escrow has had no room for a stake. Only releases and payouts can make that, so they must not wait either.
	crowded bool

	movedAt   lease.Instant // When a flow last changed, or a shard was found to be stopped.
	exhausted bool          // Since then, a pass has reached the first entry, or one that cannot be read.
	refused   *refusedWalk  // Nil until the flows agree.
	ended     bool          // It has written that all is done.
}

// pair is what the owner knows of its books with one shard.
type pair struct {
	with       topology.ShardID
	askAt      lease.Instant
	asking     bool
	theirs     *schema.Standing // Nil unless it has answered the last question.
	unanswered int              // Questions in a row.
	seen       [2]schema.Flows  // Ours and theirs, when they were last compared.
	// Once flows have agreed, neither shard has a half without its other, and no repair can give it one.
	stakesAgreed, agreed bool
}

// pass is one walk back through the log.
type pass struct {
	next, last uint64
	serial     uint64              // No more than the money records up to next.
	undone     map[schema.Key]bool // The transfers whose refunds or reversals it has met, and not yet what those undo. By the market's key.

	inArchive  bool          // It has come to entries that the disk has left to the stores.
	readAt     lease.Instant // When it began, or last got further.
	restsUntil lease.Instant // The next entry could not be read.
}

func newReconciler(owner *Service) *reconciler {
	r := &reconciler{owner: owner, depth: firstDepth, full: map[string]bool{}, movedAt: owner.now.Mono}
	for _, id := range topology.Shards(max(1, owner.cfg.Shards/2)) {
		r.pairs = append(r.pairs, pair{with: id})
	}
	return r
}

// beforeOpening reports whether the ledger has yet to learn that a generation has begun. It may remember
// a debit whose market has lost its verdict, or lack a bet that is about to be rebuilt.
func (sv *Service) beforeOpening() bool {
	return sv.cfg.Start.Epoch != 0 && sv.ledger.Applied() <= sv.cfg.Start.End.Index
}

// heldBack reports whether a request could move money twice or wrongly, if it were decided before the shard had reconciled.
// A resolve or a cancel is too: it would abort a bet that can be rebuilt.
func (sv *Service) heldBack(req *schema.Request) bool {
	switch {
	case !sv.ledger.Funds.Reconciling() && !sv.beforeOpening():
		return false
	case req.Op == schema.ResumeFunds:
		return true
	case req.Tagged == schema.KindCashier:
		return req.Op == schema.Withdraw || req.Op == schema.Deposit && !req.Resent
	case req.Op == schema.Create, req.Op == schema.SetStatus && req.Status == schema.Closed:
		// Either would decide, by when it happened to come, which of its market's bets were rebuilt.
		return !schema.IsInternal(req.Market) && sv.reconciler.expectsStakes(req)
	}
	return schema.Funded(req.Account) && !req.Rebuilt && !sweeps(req) && req.Op != schema.Credit
}

// reconcile does what is due. The owner must be deciding.
func (sv *Service) reconcile() {
	switch {
	case !sv.ledger.Funds.Reconciling() || sv.beforeOpening():
		sv.reconciler = nil
	case sv.reconciler == nil:
		sv.reconciler = newReconciler(sv)
	case !sv.reconciler.ended:
		sv.reconciler.step()
	}
}

func (r *reconciler) done() bool {
	return !slices.ContainsFunc(r.pairs, func(p pair) bool { return !p.agreed })
}

func (r *reconciler) hasStakes() bool {
	return r != nil && !slices.ContainsFunc(r.pairs, func(p pair) bool { return !p.stakesAgreed })
}

func (r *reconciler) wantsDraws() bool { return r.hasStakes() || r != nil && r.crowded }

// expectsStakes is the opposite of hasStakes, for the close of a market that survived: a log with no sign of funds may only
// have lost them all. Any other market has no bets that are sure to come back. For those, such a shard does without a stopped
// one once the operator has ended the halt. A cluster with only plain accounts must not lose its other shards to that.
func (r *reconciler) expectsStakes(req *schema.Request) bool {
	if r == nil {
		return true
	}
	survived := req.Op != schema.Create && !r.owner.ledger.BeganSinceOpening(req.Market)
	patient := survived || r.owner.ledger.Funds.Serial() > 0 || len(r.owner.ledger.Halts()) > 0
	return slices.ContainsFunc(r.pairs, func(p pair) bool {
		// A lost market's stakes are refunded, so its payouts must be reversed too before it can be created again.
		settled := p.agreed || p.stakesAgreed && req.Op != schema.Create
		return !settled && (patient || p.unanswered < stoppedAfter)
	})
}

// standing answers another shard's Compare.
func (sv *Service) standing(with topology.ShardID) *schema.Standing {
	funds := &sv.ledger.Funds
	return &schema.Standing{Flows: funds.Flows(with), HasStakes: sv.reconciler.wantsDraws(), Reconciled: !funds.Reconciling(), LacksReversal: funds.LacksReversal()}
}

func (r *reconciler) step() {
	sv, owesAny := r.owner, false
	for i := range r.pairs {
		p := &r.pairs[i]
		r.compare(p)
		owesAny = owesAny || slices.ContainsFunc(halves, func(kind schema.Kind) bool { return r.owes(p, kind) })
	}
	switch {
	case r.done():
		r.finish()
	case !owesAny:
		r.pass = nil
	case r.pass == nil && sv.now.Mono >= r.nextAt:
		top := sv.ledger.Funds.OpenedAt()
		r.pass = &pass{next: top, last: top - min(r.depth, top-1), serial: sv.ledger.Funds.OpenedSerial(), undone: map[schema.Key]bool{}, readAt: sv.now.Mono}
		r.depth, r.nextAt = min(2*r.depth, top), sv.now.Mono.Add(compareEvery)
	}
	r.readOn()
}

// finish does what is left once the flows agree.
func (r *reconciler) finish() {
	sv := r.owner
	if r.refused == nil {
		r.refused, r.pass, r.exhausted = newRefusedWalk(sv, r.pairs), nil, false
	}
	if r.ended = r.refused.step(); r.ended {
		sv.draft.EndReconciling(sv.intakeNow().now)
		sv.Seal()
	}
}

// inVain reports whether every shard answers, all that can be read has been offered, and the books still differ. The passes go on.
func (r *reconciler) inVain() bool {
	return r != nil && r.exhausted && r.owner.now.Mono.Since(r.movedAt) >= inVainAfter
}

// compare judges a pair by the last answer, and asks again.
func (r *reconciler) compare(p *pair) {
	sv := r.owner
	if p.theirs != nil {
		ours, mirror := sv.ledger.Funds.Flows(p.with), p.theirs.Flows.Mirror()
		p.agreed = p.agreed || p.theirs.Reconciled || ours == mirror
		p.stakesAgreed = p.stakesAgreed || p.agreed || ours.Stakes == mirror.Stakes
		if seen := [2]schema.Flows{ours, mirror}; seen != p.seen {
			p.seen, r.movedAt, r.exhausted = seen, sv.now.Mono, false
		}
	} else if p.unanswered >= stoppedAfter { // It has an alarm of its own.
		r.movedAt = sv.now.Mono
	}
	if p.agreed || p.asking || sv.now.Mono < p.askAt {
		return
	}
	p.asking = true
	sv.ask(schema.CompareRequest(sv.cfg.Shard, p.with), func(a *call.Answer) {
		p.asking, p.askAt, p.theirs = false, sv.now.Mono.Add(compareEvery), nil
		if p.unanswered++; a.Code == call.OK {
			p.theirs, p.unanswered = a.Reading.Standing, 0
		}
	})
}

// halves has one kind of record for each of a pair's flows.
var halves = []schema.Kind{schema.KindBet, schema.KindDebit, schema.KindPayout, schema.KindPayoutCredit}

// owes reports whether to offer a shard the halves of one kind. The side with fewer waits, since the other must have some to offer.
func (r *reconciler) owes(p *pair, kind schema.Kind) bool {
	if p.agreed || p.theirs == nil || (&schema.Key{Tagged: kind}).IsArrival() && !p.theirs.HasStakes {
		return false
	}
	all, mirror := r.owner.ledger.Funds.Flows(p.with), p.theirs.Flows.Mirror()
	ours, theirs := *all.Of(kind), *mirror.Of(kind)
	return ours != theirs && int64(ours.Count-theirs.Count) >= 0
}

// readOn reads the pass's next entries, if there is room for their offers.
func (r *reconciler) readOn() {
	p, sv := r.pass, r.owner
	if p == nil || r.reading || r.offers >= maxOffers || sv.reconciler != r || sv.now.Mono < p.restsUntil {
		return
	}
	r.reading = true
	var found []foundHalf
	var unread error
	next, serial := p.next, p.serial
	kind, log := p.source(sv)
	sv.out.Reads = append(sv.out.Reads, &replica.Read{
		Kind: kind,
		Run:  func() { found, next, unread = readHalves(log, next, p.last, &serial) },
		Then: func() {
			if r.reading = false; sv.reconciler != r || r.pass != p {
				return
			}
			stuck := p.advance(next, unread, sv.now.Mono, unreadFor)
			if p.serial = serial; next < p.last || stuck {
				r.pass, r.exhausted = nil, r.exhausted || stuck || next == 0
			}
			for i := range found {
				r.consider(p, &found[i])
			}
		},
	})
}

// source returns where the next entries are.
func (p *pass) source(sv *Service) (replica.ReadKind, ledger.Batches) {
	if p.inArchive {
		return replica.ReadStoredLog, sv.calls.stored
	}
	return replica.ReadReplay, sv.replica.Log()
}

// advance takes what readBack returned, and reports whether the next entry has been unreadable for too long.
func (p *pass) advance(next uint64, unread error, now lease.Instant, patience time.Duration) (stuck bool) {
	if next < p.next {
		p.next, p.readAt = next, now
	}
	if errors.Is(unread, shardlog.ErrArchived) {
		p.inArchive = true
	} else if unread != nil {
		p.restsUntil, stuck = now.Add(compareEvery), now >= p.readAt.Add(patience)
	}
	return stuck
}

// readBack visits some entries from next back to last, up to one that cannot be read, and returns where to go on from.
func readBack(log ledger.Batches, next, last uint64, visit func(topology.Epoch, []byte)) (_ uint64, unread error) {
	for size, stop := 0, max(last, next-min(next, passEntries)); next >= stop && size < replica.ReplayBytes; next-- {
		epoch, batch, err := log.Read(next)
		if err != nil {
			return next, err
		}
		visit(epoch, batch)
		size += len(batch)
	}
	return next, nil
}

type foundHalf struct {
	schema.Record
	// after is a serial up to which the log has never had its key. It spares an account a search of its oldest entries.
	after uint64
}

// readHalves returns the halves in some entries from next back to last, newest first, and where to go on from.
// It takes their money records off serial. It stops at an entry that cannot be read: that may hold the refund of an older
// debit, which would then pass for the stake of an accepted bet.
func readHalves(log ledger.Batches, next, last uint64, serial *uint64) (found []foundHalf, _ uint64, unread error) {
	next, unread = readBack(log, next, last, func(epoch topology.Epoch, batch []byte) {
		from := len(found)
		_ = ledger.Scan(epoch, batch, func(rec *schema.Record) { // It has been applied, so it decodes.
			if rec.MovesFunds() && *serial > 0 {
				*serial--
			}
			if rec.IsHalf() {
				found = append(found, foundHalf{Record: *rec})
			}
		})
		for i := from; i < len(found); i++ {
			if !found[i].Rebuilt { // One that is rebuilt is younger than its other half.
				found[i].after = *serial
			}
		}
		slices.Reverse(found[from:])
	})
	return found, next, unread
}

// consider offers a half, if it stands and may be wanted. One that is open is the sweep's: its bet may never have been accepted.
func (r *reconciler) consider(p *pass, half *foundHalf) {
	sv := r.owner
	i := slices.IndexFunc(r.pairs, func(p pair) bool { return p.with == half.Needs.Shard })
	if half.Undoes() {
		p.undone[half.Mirror()] = true
	} else if p.undone[half.Mirror()] {
		delete(p.undone, half.Mirror())
	} else if (r.owes(&r.pairs[i], half.Kind()) || r.urgent(half)) && !sv.ledger.Funds.IsOpen(&half.Key) {
		r.offer(half, sv.stamp())
	}
}

func (r *reconciler) urgent(half *foundHalf) bool { return half.IsCredit() && r.full[half.Account] }

func (r *reconciler) offer(half *foundHalf, at schema.Stamp) {
	r.offers++
	req, flow := half.Offer(at), schema.FlowOf(&half.Record)
	req.After = half.after
	r.owner.ask(req, func(a *call.Answer) {
		r.offers--
		theirs := a.Record.Unpack()
		if decided := a.Code == call.OK && req.Op != schema.Agree; decided && (theirs.Outcome != schema.Accepted || schema.FlowOf(theirs) != flow) {
			r.offer(&foundHalf{Record: *theirs}, a.Stamp)
		}
	})
}

// agree decides an Agree, given the statement's newest entry for its transfer.
func (sv *Service) agree(req *schema.Request, newest *schema.Record) {
	if sv.deciding() {
		if full := sv.draft.Agree(req, newest, sv.intakeNow().now, func() bool { return sv.whyNot(req) == nil }); full {
			sv.reconciler.full[strings.Clone(req.Account)] = true
		}
		sv.afterWriting(&req.Key)
	}
}

var (
	repairPolicy = policy{flow: transferring, allowed: mayRepair, whileClosed: paceResolve}

	reconciling = &Refusal{Code: call.Unavailable, Detail: "the shards are making their books agree after a salvage or a restore, which needs an owner for each: send this again"}
	noRepair    = &Refusal{Code: call.Unavailable, Detail: "the shard is not ready for that repair"}
)

// mayRepair holds a release until its bet is back, or it would be reversed for nothing.
//
// Draws are usually offered once all the stakes are in. But money that was staked and drawn again and again may not fit in an escrow
// all at once, so a stake may wait for draws too. If those are lost from both logs, the flows stand still, and the stake is rejected.
func mayRepair(sv *Service, req *schema.Request) *Refusal {
	r := sv.reconciler
	if r == nil {
		return noRepair
	}
	moreMayCome := sv.now.Mono.Since(r.movedAt) < awaitsOthersFor
	switch req.Op {
	case schema.Place:
		if moreMayCome && sv.draft.NeedsAnotherRepair(req) {
			r.crowded = true
			return noRepair
		}
	case schema.Release, schema.PayOut:
		tooEarly := moreMayCome && !r.hasStakes() && sv.draft.NeedsAnotherRepair(req)
		return unless(!tooEarly, noRepair)
	case schema.ReversePayout: // Halves are offered newest first, so its payout is usually still to come.
		return unless(!moreMayCome || !sv.draft.NeedsAnotherRepair(req), noRepair)
	}
	return nil
}
