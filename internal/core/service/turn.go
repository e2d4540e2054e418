package service

import (
	"github.com/kestrel-odds/homeward/internal/base/invariant"
	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/call"
	"github.com/kestrel-odds/homeward/internal/core/message"
	"github.com/kestrel-odds/homeward/internal/core/replica"
)

// This file is the rest of what a shard has its service do in a turn. The replica has set the time by then.

// Receive takes a message of the present epoch, and ignores it unless it is for a service.
func (sv *Service) Receive(from topology.NodeID, body message.Body) {
	switch body := body.(type) {
	case *message.Forward:
		sv.onForward(from, body)
	case *message.SecondWanted:
		sv.onSecondWanted(from, body)
	case *message.Second:
		sv.onSecond(from, body)
	case *Refusal:
		if body.Subcode == call.SetAside {
			setAsideWaiting(&sv.calls, body.Keys...)
		} else {
			sv.calls.onRefusal(body)
		}
	}
}

// HasCalls reports whether TakeCalls has anything to do.
func (sv *Service) HasCalls() bool {
	return sv.hasQueued() || sv.calls.hasBacklog() || len(sv.calls.payments.debited) > 0
}

func (sv *Service) hasQueued() bool { return sv.calls.queued() > 0 && !sv.replica.Lapsed() }

// TakeCalls starts on a few hundred of the queued calls. An owner decides them.
// It reports whether it is worth calling again in this turn. Bulk calls that are left wait for the next.
func (sv *Service) TakeCalls() (again bool) {
	if sweeper := sv.sweeper; sweeper != nil {
		sweeper.closeTold()
		sweeper.closeFound()
	}
	calls := &sv.calls
	calls.payments.takeDebited(calls)
	if calls.timedBets.release(calls); sv.hasQueued() {
		taken := calls.take()
		if calls.hasBacklog() { // They have joined it, and it must shrink however many come.
			calls.decideWaiting(2 * taken)
		}
	}
	if sv.hasQueued() && pressing(calls) > 0 {
		return true
	}
	sv.workOffBacklog()
	return false
}

// Dispatch gives the owner, if there is one, the waiting calls that it has not had yet.
func (sv *Service) Dispatch() { sv.calls.dispatch() }

// Tick expires calls, and forwards again those that may have been lost.
func (sv *Service) Tick() {
	sv.calls.tick()
	freeCallsIfHung(sv)
}

// freeCallsIfHung answers the calls that wait for a record as undecided, so that their clients try another node at once.
// This replica can apply nothing until its disk moves, and would only hold them until they expired.
func freeCallsIfHung(sv *Service) {
	c := &sv.calls
	if c.waiting.calls.Len() == 0 || !sv.replica.Hung() {
		return
	}
	why := sv.replica.WhyWaiting()
	c.waiting.sweep(sv.now.Mono, func(t call.Ticket) { c.undecided(t, call.Unavailable, why) })
}

// Lead does a leader's work after Apply, and reports whether it left any for the next turn.
// news means that the replica wants a renewal, which the service's own reasons for one can share.
func (sv *Service) Lead(news bool) (more bool) {
	t, calls := sv.tenure, &sv.calls
	if t == nil {
		return false
	}
	opened := sv.open()
	if news || opened || calls.readsNeedRound() {
		t.Renew()
	}
	if opened {
		sv.workOffBacklog()
	}
	if sv.deciding() {
		sv.sweeper.sweep()
		sv.reconcile()
	}
	return calls.confirmReads()
}

// Flush dispatches waiting calls, starts disk lookups, and sends refusals.
func (sv *Service) Flush() { sv.calls.flush() }

// CheckInvariants stops the node if the service and its replica disagree.
func (sv *Service) CheckInvariants() {
	if broken := brokenDraft(sv); broken != "" {
		invariant.Fail("%v in epoch %d: %s", sv.cfg.Shard, sv.replica.Epoch(), broken)
	}
}

// brokenDraft checks that there is a draft for exactly as long as the replica takes requests.
func brokenDraft(sv *Service) string {
	switch t := sv.replica.Tenure(); {
	case sv.tenure != t:
		return "its service has another epoch's tenure"
	case (sv.draft != nil) != (t != nil && t.Stage().Open):
		return "it has a draft but takes no requests, or the reverse"
	}
	return ""
}

// Describe adds to a replica's status what only the service knows.
func (sv *Service) Describe(st *replica.Status) {
	if st.Role == replica.Owning {
		st.Halts = sv.ledger.Halts()
	}
	if sweeper := sv.sweeper; sweeper != nil {
		sweeper.describe(st)
		st.Occupancy = sv.occupancy()
	}
}

// FoundNoRoom reports whether the service has met a write at this moment, and found the disks too full for bets.
func (sv *Service) FoundNoRoom(now replica.Time) bool { return sv.intake.full && sv.intake.at == now }

// Pending is what the node asks of a service, to decide what can wait for the beat.
type Pending struct{ sv *Service }

// Pending returns that view of the service.
func (sv *Service) Pending() Pending { return Pending{sv} }

// Unsealed reports whether there are decisions that wait for Seal.
func (p Pending) Unsealed() bool { return p.sv.unsealed() }

// Unforwarded reports whether there are requests that wait only for Config.Gathering to end.
func (p Pending) Unforwarded() bool {
	calls := &p.sv.calls
	return (!calls.waiting.allDispatched() || len(calls.payments.ahead) > 0) && p.sv.replica.ForwardTo() != 0
}

// ClocksWanted says which readings of the voters' clocks the owner's bets have needed so far.
func (p Pending) ClocksWanted() ClocksWanted { return p.sv.calls.timedBets.wanted }

// AwaitsClocks reports whether any bet waits for such readings, and whether one that came with a reading does.
func (p Pending) AwaitsClocks() (some, forwarded bool) {
	waiting := &p.sv.calls.timedBets
	return waiting.count > 0, waiting.anySeen()
}
