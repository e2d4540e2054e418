package shard

import (
	"github.com/kestrel-odds/homeward/internal/invariant"
	"github.com/kestrel-odds/homeward/internal/lease"
	"github.com/kestrel-odds/homeward/internal/ledger"
)

// ownerRead is a read that must include every record acknowledged before it arrived.
type ownerRead struct {
	Call
	since lease.Instant
	// It waits for the entries appended before it arrived, since another
	// replica may have answered from them already,
	after uint64
	// and for a round begun after it arrived, since a newer owner may have. The
	// lease alone would not do: a frozen machine's clock freezes too.
	round uint64
}

func (s *Shard) submitRead(c *Call) {
	switch r := s.reign; {
	case c.Request.Local:
		s.read(c, false)
	case r == nil:
		s.undecided(c.Ticket, Unavailable, s.cfg.Self.String()+" does not own the market just now")
	case r.reads.len() >= maxWaiting:
		s.undecided(c.Ticket, Overloaded, "too many reads are waiting for this market's owner")
	default:
		r.reads.push(ownerRead{Call: *c, since: s.now.Mono, after: s.log.last, round: r.lease.Newest().Round + 1})
	}
}

// readsNeedRound reports whether to begin a round early, for reads to share.
func (s *Shard) readsNeedRound() bool {
	reads, newest := &s.reign.reads, s.reign.lease.Newest()
	return reads.len() > 0 && reads.at(reads.len()-1).round > newest.Round && s.now.Mono.Since(newest.SentAt) >= readRoundEvery
}

func (s *Shard) answerReads() {
	for r := s.reign; r.reads.len() > 0; r.reads.pop() {
		switch read := r.reads.at(0); {
		case s.applied() >= read.after && r.lease.Confirmed(read.round):
			s.read(&read.Call, true)
		case s.now.Mono.Since(read.since) > MaxWait:
			s.undecided(read.Ticket, Unavailable, s.whyWaiting())
		default:
			return
		}
	}
}

func (s *Shard) failReads() {
	for reads := &s.reign.reads; reads.len() > 0; {
		s.undecided(reads.pop().Ticket, Unavailable, "the market is moving to another owner")
	}
}

// read answers from the ledger as it stands.
func (s *Shard) read(c *Call, authoritative bool) {
	req := &c.Request
	if req.Op == ledger.Get {
		if !authoritative || !s.answerFromLedger(c) { // Submit has just looked for a local one.
			s.reply(c.Ticket, Answer{Code: NotFound, Detail: "no record has this key yet; to make that final, resolve it"})
		}
		return
	}
	view, err := s.ledger.Read(req.Market, req.After, int(req.Limit))
	invariant.Must(err)
	if view.Position == 0 {
		s.reply(c.Ticket, Answer{Code: NotFound, Detail: "no market has this id yet; create it first"})
		return
	}
	epoch := s.log.point(s.applied()).Epoch
	s.reply(c.Ticket, Answer{Reading: &Reading{View: view, Epoch: epoch, ServedBy: s.cfg.Self, Authoritative: authoritative}})
}
