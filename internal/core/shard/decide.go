package shard

import (
	"slices"

	"github.com/kestrel-odds/homeward/internal/base/invariant"
	"github.com/kestrel-odds/homeward/internal/core/ledger"
)

// deciding reports whether this replica may make records now.
func (s *Shard) deciding() bool { return s.reign != nil && s.reign.draft != nil && s.reign.heir == 0 }

func (s *Shard) decideWaiting() {
	var verdict intake
	for c := s.waiting.next(); c != nil; c = s.waiting.next() {
		if !s.decide(&c.Request, &verdict) {
			s.refuse(&c.Request.Key, verdict.why)
		}
	}
}

// intake remembers, over a run of requests, why the owner refuses some.
type intake struct {
	checked, closed bool
	why             string
}

// decide makes a record for a request whose key is not in the ledger, unless one
// is in flight already. It returns false if there is no room for it.
func (s *Shard) decide(req *ledger.Request, in *intake) bool {
	if !in.checked {
		in.checked, in.why = true, "the market's owner has too many bets in flight"
		if why := s.whyFull(); why != "" {
			in.closed, in.why = true, why
		}
	}
	draft := s.reign.draft
	if in.closed && req.Op == ledger.Place || !hasRoom(req, draft.InFlight(), maxInFlight) {
		return false
	}
	draft.Decide(req, s.now.Wall)
	if draft.Size() >= maxBatchBytes {
		s.seal()
	}
	return true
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
	var verdict intake
	var refused []ledger.Key
	for group := range slices.Chunk(m.Requests, ledger.GroupSize) {
		keys := make([]*ledger.Key, 0, ledger.GroupSize)
		for i := range group {
			keys = append(keys, &group[i].Key)
		}
		s.ledger.Warm(keys)
		for i := range group {
			req := &group[i]
			_, _, found, err := s.ledger.Find(req.Key)
			invariant.Must(err)
			if !found && !s.decide(req, &verdict) {
				refused = append(refused, req.Key)
			}
		}
	}
	p.wants = s.log.last + 1
	if len(refused) > 0 {
		s.send(p.node, &Refusal{Keys: refused, Detail: verdict.why})
	}
}
