package service

import (
	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/call"
	"github.com/kestrel-odds/homeward/internal/core/ledger"
	"github.com/kestrel-odds/homeward/internal/core/schema"
)

// Two kinds of funded bet take one round trip, and not two. Neither needs a record, a message or a step of recovery of its own.
//
// A bet whose account is in its market's shard goes to the owner as a plain one does. That writes the debit, and
// then the bet, without waiting in between. A log keeps only prefixes, so no replica can have the bet without its debit.
//
// A bet that enters in its account's region, for a market that is owned in the other, is also sent ahead, unpaid, to
// that owner. The owner asks for the same debit, just as a retry there would, and has it as soon as the entry has crossed:
//
//	North:  the debit is sealed ─╮                            ╭─▶ the bet is released, and answered
//	South:                       ╰─▶ released, and the bet is sealed

// crowdedAt so many open debits, a replica sends no bet ahead. That is about 50,000 bets a second. A bet that goes ahead costs its owner
// twice the work, and only takes one round trip where others take two. A hot market's owner is better spent on keeping up.
const crowdedAt = 2048

// staysHere reports whether a request that moves funds is a bet whose account is in this shard.
func (sv *Service) staysHere(req *schema.Request) bool {
	return req.Op == schema.Place && sv.shardOf(req.Account) == sv.cfg.Shard
}

// debitAndDecide is decide for such a bet, and for any other that looked doomed.
func (sv *Service) debitAndDecide(bet *schema.Request, from topology.NodeID) *Refusal {
	in, draft, here := sv.intakeNow(), sv.draft, sv.stamp()
	if draft.Has(&bet.Key) {
		sv.tenure.ExpectCalls(from)
		return nil
	}
	if unpaid, doomed := judgeUnpaid(sv, bet); doomed {
		return sv.decide(&unpaid, from)
	}
	debit := bet.DebitRequest(here)
	if why := sv.whyNot(bet); why != nil {
		return why
	} else if !sv.staysHere(bet) {
		consultFor(sv, bet, from)
		return nil
	} else if why := sv.whyNot(&debit); why != nil {
		return why
	}
	var earlier schema.Record
	_, presence, _ := sv.ledger.FindPosting(&debit, &earlier)
	if isNew := presence == ledger.Absent && !draft.Has(&debit.Key); !isNew || draft.MustWait(&debit) {
		consultFor(sv, bet, from)
		return nil
	}
	// Only a copy gets the verdict. The call may outlive this epoch, and the debit may not.
	paid := *bet
	paid.Heard = draft.DecideDebit(&debit, sv.replica.Epoch(), in.now)
	return sv.decide(&paid, from)
}

// consultFor has the owner ask for the debit of a bet whose call waits at from.
func consultFor(sv *Service, bet *schema.Request, from topology.NodeID) {
	q := new(queued)
	q.read(SlabOf(&call.Call{Request: *bet}).At(0), sv.now.Mono)
	q.from = from
	sv.calls.payments.consult(&sv.calls, q)
}

// worthSendingAhead reports whether an account is at home in this region, and a wide path leads to an owner in the other.
// Such a bet then only saves a trip that others must make anyway, so a node that is short of CPU spares itself the work.
//
// A bet that wants readings of the clocks also goes ahead to an owner in this region. That could otherwise
// ask for them only once the bet was paid for, and the bet would take a third round trip.
func (sv *Service) worthSendingAhead(account string, wantsReadings bool) bool {
	if owner := sv.replica.ForwardTo(); owner.Site() == sv.cfg.Self.Site() {
		return wantsReadings
	}
	short := sv.cfg.ShortOfCPU != nil && sv.cfg.ShortOfCPU()
	return !short && sv.replica.WidePathAcross() && sv.shardOf(account).Home() == sv.cfg.Self.Site()
}

// sendAhead sends each bet only once. If that is lost, the bet takes two round trips.
func (p *payments) sendAhead(c *calls) {
	if owner := c.replica.ForwardTo(); owner != 0 {
		if c.host.gathering() {
			return
		}
		for _, bet := range p.ahead {
			c.forwarder.add(c, owner, bet)
		}
		c.forwarder.send(c, owner)
	}
	p.ahead = nil
}
