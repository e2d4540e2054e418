package shard

import (
	"slices"

	"github.com/kestrel-odds/homeward/internal/core/ledger"
)

// deciding reports whether this replica may make records now.
func (s *Shard) deciding() bool { return s.reign != nil && s.reign.draft != nil && s.reign.heir == 0 }

func (s *Shard) decideWaiting() {
	var in intake
	for c := s.waiting.next(); c != nil; c = s.waiting.next() {
		if refusal := s.decide(&c.Request, &in); refusal != nil {
			s.refuse(&c.Request.Key, refusal)
		}
	}
}

// intake holds what the owner works out once for a run of requests, and its reasons
// for leaving some undecided.
type intake struct {
	checked         bool
	now             ledger.Micros
	agreed, closed  bool
	noRoom, noClock Refusal
}

func (s *Shard) checkIntake(in *intake) {
	in.checked = true
	in.now, in.agreed = s.decisionTime()
	in.noRoom = Refusal{Code: Overloaded, Detail: "the market's owner has too many bets in flight"}
	in.noClock = Refusal{Code: Unavailable, Detail: "the market's owner cannot judge notAfter, because no majority agrees with its clock"}
	if why := s.whyFull(); why != "" {
		in.closed, in.noRoom.Detail = true, why
	}
}

// decide makes a record for a request whose key is not in the ledger, unless one
// is in flight already. If it cannot just now, it returns why not.
func (s *Shard) decide(req *ledger.Request, in *intake) *Refusal {
	if !in.checked {
		s.checkIntake(in)
	}
	draft := s.reign.draft
	switch {
	case in.closed && req.Op == ledger.Place || !hasRoom(req, draft.InFlight(), maxInFlight):
		return &in.noRoom
	case req.NotAfter != 0 && !in.agreed:
		return &in.noClock
	}
	if !s.ledger.CanDecide(req.Market) { // It was evicted while the call waited.
		if _, _, _, err := s.find(req.Key); mending(err) {
			return &in.noRoom
		}
	}
	draft.Decide(req, in.now)
	if draft.Size() >= maxBatchBytes {
		s.seal()
	}
	return nil
}

// Unsealed reports whether there are decisions that wait for Seal.
func (s *Shard) Unsealed() bool {
	return s.reign != nil && s.reign.draft != nil && s.reign.draft.Size() > 0
}

// Seal appends the decisions made since the last Seal to the log, as one entry.
// The driver chooses when, so that many shards can share a frame and a sync.
// It reports whether there were any.
func (s *Shard) Seal(now Time) (sealed bool) {
	s.observe(now)
	s.dispatch()
	sealed = s.Unsealed()
	s.seal()
	return sealed
}

func (s *Shard) seal() {
	if s.Unsealed() {
		r := s.reign
		r.scratch = r.draft.Seal(append(r.scratch[:0], entryBatch))
		s.propose(r.scratch)
	}
}

func (s *Shard) onForward(p *peer, m *Forward) {
	if !s.deciding() {
		return // The sender will try the next owner.
	}
	if max(p.match, p.standing.End.Index)+behindEntries < s.log.last {
		// These waited out a cut, and most have since been decided by another way. To find
		// each in the log would hold up new bets. The sender repeats those that it still lacks.
		return
	}
	var in intake
	for group := range slices.Chunk(m.Requests, ledger.GroupSize) {
		keys := make([]*ledger.Key, 0, ledger.GroupSize)
		for i := range group {
			keys = append(keys, &group[i].Key)
		}
		s.ledger.Warm(keys)
		for i := range group {
			req := &group[i]
			_, _, found, err := s.find(req.Key)
			if mending(err) {
				continue // The sender will repeat it.
			}
			if found {
				continue
			}
			if refusal := s.decide(req, &in); refusal != nil {
				refusal.Keys = append(refusal.Keys, req.Key)
			}
		}
	}
	p.wants = s.log.last + 1
	for _, refusal := range []Refusal{in.noRoom, in.noClock} {
		if len(refusal.Keys) > 0 {
			s.send(p.node, new(refusal))
		}
	}
}
