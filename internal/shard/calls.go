package shard

import (
	"fmt"

	"github.com/kestrel-odds/homeward/internal/invariant"
	"github.com/kestrel-odds/homeward/internal/lease"
	"github.com/kestrel-odds/homeward/internal/ledger"
)

// Submit takes a call for one of this shard's markets.
//
// Any replica takes a write. If its ledger has the key, that record is the
// answer. Otherwise the call waits here for one, and goes to whoever owns the
// shard, again and again if owners change. Nobody replies to it: the answer is
// the record, when this replica applies it. So there is one way to be answered,
// and it cannot show anything that was not released.
func (s *Shard) Submit(now Time, c *Call) {
	s.observe(now)
	req := &c.Request
	switch {
	case s.ledger == nil || s.trust != lease.Vouched:
		s.undecided(c.Ticket, Unavailable, s.whyWaiting())
	case req.Op != ledger.Read && s.answerFromLedger(c):
	case !req.Op.Writes():
		s.submitRead(c)
	case !hasRoom(req, s.waiting.calls.len(), s.congestion.room()):
		s.undecided(c.Ticket, Overloaded, "too many requests are waiting for this market's shard")
	default:
		s.waiting.add(c, now.Mono)
	}
}

// hasRoom lets urgent requests into a queue when bets no longer fit.
func hasRoom(req *ledger.Request, used, limit int) bool {
	return used < limit || req.Op.Urgent() && used < limit+urgentRoom
}

func (s *Shard) answerFromLedger(c *Call) bool {
	record, entry, found, err := s.ledger.Find(c.Request.Key)
	invariant.Must(err)
	if found && entry > s.released {
		// It was applied before a restart, and where it is durable has been forgotten.
		s.undecided(c.Ticket, Unavailable, s.whyWaiting())
	} else if found {
		s.answer(c, &record, entry)
	}
	return found
}

func (s *Shard) answer(c *Call, record *ledger.Record, entry uint64) {
	if c.Request.Op.Writes() && c.Request.Conflicts(record) {
		s.reply(c.Ticket, Answer{Code: Conflict, Detail: "this key was already used with other terms"})
		return
	}
	s.reply(c.Ticket, Answer{Record: *record, DurableIn: s.durableIn(entry)})
}

// answerer returns what to do with each record of an entry as it is applied.
func (s *Shard) answerer(entry uint64) func(*ledger.Record) {
	if len(s.waiting.byKey) == 0 {
		return nil
	}
	return func(record *ledger.Record) {
		s.waiting.take(record.Key, func(c *Call) {
			s.congestion.answered++
			s.answer(c, record, entry)
		})
	}
}

// serving reports whether the shard has an owner that takes requests.
func (s *Shard) serving() bool { return s.following.serving || s.reign != nil && s.reign.draft != nil }

// onServing is for when a new owner starts to take requests.
func (s *Shard) onServing() {
	s.waiting.rewind(s.now.Mono)
	s.congestion.servedSince, s.election.without = s.now.Mono, nil
}

// deciding reports whether this replica may make records now.
func (s *Shard) deciding() bool { return s.reign != nil && s.reign.draft != nil && s.reign.heir == 0 }

// dispatch takes new calls to the owner, if there is one.
func (s *Shard) dispatch() {
	switch {
	case s.deciding():
		var verdict admission
		for c := s.waiting.next(); c != nil; c = s.waiting.next() {
			if !s.decide(&c.Request, &verdict) {
				s.refuse(c.Request.Key, verdict.why)
			}
		}
	case s.following.serving:
		for c := s.waiting.next(); c != nil; {
			m := &Forward{Requests: make([]ledger.Request, 0, min(maxForward, 1+s.waiting.newest()-s.waiting.dispatched))}
			for ; c != nil && len(m.Requests) < maxForward; c = s.waiting.next() {
				m.Requests = append(m.Requests, c.Request)
			}
			s.send(s.following.owner, m)
		}
	}
}

// admission remembers, over a run of requests, why the owner refuses some.
type admission struct {
	checked, closed bool
	why             string
}

// decide makes a record for a request whose key is not in the ledger, unless one
// is in flight already. It returns false if there is no room for it.
func (s *Shard) decide(req *ledger.Request, a *admission) bool {
	if !a.checked {
		a.checked, a.why = true, "the market's owner has too many bets in flight"
		if witness := s.witnessFull(); witness != 0 {
			a.closed, a.why = true, fmt.Sprintf("%v has spent its disk budget: bring the missing replicas back, or raise witness_budget", witness)
		}
	}
	draft := s.reign.draft
	if a.closed && req.Op == ledger.Place || !hasRoom(req, draft.InFlight(), maxInFlight) {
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
	var verdict admission
	var refused []ledger.Key
	for i := range m.Requests {
		req := &m.Requests[i]
		_, _, found, err := s.ledger.Find(req.Key)
		invariant.Must(err)
		if !found && !s.decide(req, &verdict) {
			refused = append(refused, req.Key)
		}
	}
	p.wants = s.log.last + 1
	if len(refused) > 0 {
		s.send(p.node, &Refusal{Keys: refused, Detail: verdict.why})
	}
}

func (s *Shard) onRefusal(m *Refusal) {
	for _, key := range m.Keys {
		s.refuse(key, m.Detail)
	}
}

func (s *Shard) refuse(key ledger.Key, why string) {
	s.waiting.take(key, func(c *Call) { s.undecided(c.Ticket, Overloaded, why) })
}

func (s *Shard) tickCalls() {
	w, now, why := &s.waiting, s.now.Mono, ""
	w.sweep(now.Add(-MaxWait), func(c *Call) {
		if why == "" {
			why = s.whyWaiting()
		}
		s.undecided(c.Ticket, Unavailable, why)
	})
	s.judgeCongestion()
	// An owner that is slow, but answering, would only be made slower.
	if s.following.serving && w.calls.len() > 0 && !s.crawling() && now.Since(max(w.calls.at(0).since, w.rewoundAt)) > forwardAgainAfter {
		w.rewind(now)
	}
}
