package shard

import (
	"slices"

	"github.com/kestrel-odds/homeward/internal/core/lease"
	"github.com/kestrel-odds/homeward/internal/core/ledger"
)

// Submit takes a call for one of this shard's markets.
//
// Any replica takes a write. If its ledger has the key, that record is the
// answer. Otherwise the call waits here for one, and goes to whoever owns the
// shard, again and again if owners change. Nobody replies to it: the answer is
// the record, when this replica applies it. So there is one way to be answered,
// and it cannot show anything that was not released.
//
// Writes are looked up in groups, so even a retry may wait for the next Flush.
func (s *Shard) Submit(now Time, c *Call) {
	s.observe(now)
	req := &c.Request
	switch {
	case s.ledger == nil || s.trust != lease.Vouched:
		s.undecided(c.Ticket, Unavailable, s.whyWaiting())
	case req.Op.Writes():
		if s.arrivals = append(s.arrivals, *c); len(s.arrivals) == ledger.GroupSize {
			s.takeArrivals()
		}
	case req.Op == ledger.Read || !s.answerFromLedger(c):
		s.submitRead(c)
	}
}

// takeArrivals looks up the writes that have gathered, all together. An owner
// decides them too, while what it fetched for them is still in its cache.
func (s *Shard) takeArrivals() {
	if len(s.arrivals) == 0 {
		return
	}
	keys := make([]*ledger.Key, 0, ledger.GroupSize)
	for i := range s.arrivals {
		keys = append(keys, &s.arrivals[i].Request.Key)
	}
	hashes := s.ledger.Warm(keys)
	s.waiting.calls.Warm(hashes)
	for i, hash := range hashes {
		switch c := &s.arrivals[i]; {
		case s.answerFromLedger(c):
		case !hasRoom(&c.Request, s.waiting.calls.Len(), s.congestion.room()):
			s.undecided(c.Ticket, Overloaded, "too many requests are waiting for this market's shard")
		default:
			s.waiting.add(c, hash, s.now.Mono)
		}
	}
	s.congestion.hold(s.waiting.calls.Len())
	s.arrivals = slices.Delete(s.arrivals, 0, len(s.arrivals))
	if s.deciding() {
		s.decideWaiting()
	}
}

// hasRoom lets urgent requests into a queue when bets no longer fit.
func hasRoom(req *ledger.Request, used, limit int) bool {
	return used < limit || req.Op.Urgent() && used < limit+urgentRoom
}

// find looks for a key's record, and waits for the disk if it must.
func (s *Shard) find(key ledger.Key) (record ledger.Record, entry uint64, found bool, err error) {
	record, entry, presence, err := s.ledger.Find(key)
	for presence == ledger.Unknown && err == nil {
		search := s.ledger.Search(key)
		search.Run()
		record, entry, presence, err = s.ledger.Conclude(search)
	}
	return record, entry, presence == ledger.Present, err
}

func (s *Shard) answerFromLedger(c *Call) bool {
	record, entry, found, err := s.find(c.Request.Key)
	if mending(err) {
		s.undecided(c.Ticket, Unavailable, s.whyMending())
		return true
	}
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

// answerer returns what to do with the records of an entry as they are applied.
func (s *Shard) answerer(entry uint64) ledger.Visitor {
	if s.waiting.open == 0 {
		return nil
	}
	return func(records []*ledger.Record, hashes []uint64) {
		s.waiting.calls.WarmItems(hashes)
		for i, record := range records {
			s.waiting.take(&record.Key, hashes[i], func(c *Call) {
				s.congestion.answered++
				s.answer(c, record, entry)
			})
		}
	}
}

// serving reports whether the shard has an owner that takes requests.
func (s *Shard) serving() bool { return s.following.serving || s.reign != nil && s.reign.draft != nil }

// onServing is for when a new owner starts to take requests.
func (s *Shard) onServing() {
	s.waiting.rewind(s.now.Mono)
	s.congestion.servedSince, s.election.permission = s.now.Mono, lease.Permission{}
}

// dispatch takes new calls to the owner, if there is one.
func (s *Shard) dispatch() {
	s.takeArrivals()
	switch {
	case s.deciding():
		s.decideWaiting()
	case s.following.serving && !s.behind(): // Otherwise the answers may be in what it has yet to apply.
		for c := s.waiting.next(); c != nil; {
			m := &Forward{Requests: make([]ledger.Request, 0, min(maxForward, 1+s.waiting.calls.Newest()-s.waiting.dispatched))}
			for ; c != nil && len(m.Requests) < maxForward; c = s.waiting.next() {
				m.Requests = append(m.Requests, c.Request)
			}
			s.send(s.following.owner, m)
		}
	}
}

func (s *Shard) onRefusal(m *Refusal) {
	for i := 0; i < len(m.Keys) && s.waiting.open > 0; i++ {
		s.refuse(&m.Keys[i], m)
	}
}

func (s *Shard) refuse(key *ledger.Key, why *Refusal) {
	s.waiting.take(key, s.ledger.Hash(key), func(c *Call) { s.undecided(c.Ticket, why.Code, why.Detail) })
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
	if s.following.serving && w.calls.Len() > 0 && !s.crawling() && now.Since(max(w.oldest().since, w.rewoundAt)) > forwardAgainAfter {
		w.rewind(now)
	}
}
