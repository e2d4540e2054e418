package shard

import (
	"github.com/kestrel-odds/homeward/internal/core/lease"
	"github.com/kestrel-odds/homeward/internal/core/ledger"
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

// answerReads reports whether it left reads that are ready. One round frees all
// that were waiting, and to serve them all at once could take longer than the lease.
func (s *Shard) answerReads() (more bool) {
	for r, work := s.reign, 0; r.reads.len() > 0; r.reads.pop() {
		read := r.reads.at(0)
		ready := s.applied() >= read.after && r.lease.Confirmed(read.round)
		switch {
		case s.now.Mono.Since(read.since) > MaxWait:
			s.undecided(read.Ticket, Unavailable, s.whyWaiting())
		case !ready:
			return false
		case work >= maxReadRecords:
			return true
		default:
			work += 1 + s.read(&read.Call, true)
		}
	}
	return false
}

func (s *Shard) failReads() {
	for reads := &s.reign.reads; reads.len() > 0; {
		s.undecided(reads.pop().Ticket, Unavailable, "the market is moving to another owner")
	}
}

// read answers from the ledger as it stands, and returns the length of the page, if any.
func (s *Shard) read(c *Call, authoritative bool) (records int) {
	req := &c.Request
	if req.Op == ledger.Get {
		if !authoritative || !s.answerFromLedger(c) { // Submit has just looked for a local one.
			s.reply(c.Ticket, Answer{Code: NotFound, Detail: "no record has this key yet; to make that final, resolve it"})
		}
		return 0
	}
	if req.Market == "" {
		s.reply(c.Ticket, Answer{Reading: &Reading{Horizon: s.horizon()}})
		return 0
	}
	view, err := s.view(req)
	if mending(err) {
		s.undecided(c.Ticket, Unavailable, s.whyMending())
		return 0
	}
	if view.Position == 0 {
		s.reply(c.Ticket, Answer{Code: NotFound, Detail: "no market has this id yet; create it first"})
		return 0
	}
	epoch := s.log.point(s.applied()).Epoch
	s.reply(c.Ticket, Answer{Reading: &Reading{View: view, Epoch: epoch, ServedBy: s.cfg.Self, Authoritative: authoritative}})
	return len(view.Records)
}

// view reads a market, and waits for the disk if it must.
func (s *Shard) view(req *ledger.Request) (ledger.View, error) {
	if head, ok := s.ledger.Head(req.Market); ok && (req.Limit == 0 || req.After >= head.Position) {
		return head, nil
	}
	query := s.ledger.Query(req.Market, req.After, int(req.Limit))
	query.Run()
	return s.ledger.ConcludeQuery(query)
}
