package audit

import (
	"fmt"
	"math/bits"
	"sync"
	"time"

	"github.com/kestrel-odds/homeward/internal/lab/history"
)

// origin sums up the requests that could have caused a record. Any of them may
// be the one, so the record is held only to the least that was known before them.
type origin struct {
	asked bool
	known progress
	sent  time.Duration
	// deadline says that a request which fits the record in all else had a notAfter.
	deadline bool
}

// origins holds an origin for each record. Any goroutine may add to it.
type origins struct {
	byRecord []origin
	locks    []sync.Mutex // Each guards the records whose number ends in its own.
}

const maxOriginLocks = 256

func newOrigins(records int) *origins {
	return &origins{byRecord: make([]origin, records), locks: make([]sync.Mutex, min(records, maxOriginLocks))}
}

func (o *origins) add(i int, more origin) {
	lock := &o.locks[i%len(o.locks)]
	lock.Lock()
	defer lock.Unlock()
	sum := &o.byRecord[i]
	sum.deadline = sum.deadline || more.deadline
	switch {
	case more.asked && sum.asked:
		sum.known = sum.known.atMost(more.known)
		sum.sent = min(sum.sent, more.sent)
	case more.asked:
		sum.asked = true
		sum.known, sum.sent = more.known, more.sent
	}
}

// checkHistory holds every answer against the ledger, and then every record against the requests.
func (b *book) checkHistory() {
	b.line = b.newTimeline()
	causes := newOrigins(len(b.records))
	b.inShares(len(b.requests), func(share *book, from, to int) {
		for r := range b.sent.at(b.requests[from:to]) {
			if r.Book() == b.Book {
				share.checkRequest(r, b.line.knownBefore(r), causes)
			} else {
				share.noteTransfer(r, b.line.knownBefore(r), causes)
			}
		}
	})
	if b.complete {
		b.inShares(len(b.records), func(share *book, from, to int) {
			for i := from; i < to; i++ {
				share.checkOrigin(i, causes.byRecord[i])
			}
		})
	}
}

// inShares spreads checks over the cores. Each share has findings of its own, which end up in b's.
func (b *book) inShares(n int, check func(share *book, from, to int)) {
	if n < minShare {
		check(b, 0, n)
		return
	}
	var mu sync.Mutex
	blank := *b
	blank.Findings = Findings{}
	inShares(n, func(from, to int) {
		share := blank
		check(&share, from, to)
		mu.Lock()
		defer mu.Unlock()
		b.Findings.add(&share.Findings)
	})
}

func (b *book) checkRequest(r *request, known progress, causes *origins) {
	if r.Result != history.Unanswered {
		refused := r.Result == history.Refused || r.Result == history.NotFound && !r.Op.Reads() ||
			r.Result == history.AlreadyExists && r.Op.Reads()
		b.check(Decided, !refused || !wellFormed(r), func() string { return fmt.Sprintf("%s got %s", r, r.Result) })
	}
	if r.Op.Reads() {
		b.checkRead(r, known)
		return
	}
	if r.Op == history.Cancel || r.Op == history.Release || r.Op == history.Reverse { // It aborts a bet or a payout that has yet to arrive.
		if bet, found := b.index.find(betOf(r.Key, r.Details)); found && b.records[bet].Outcome == history.Aborted {
			causes.add(bet, origin{asked: true, known: known, sent: r.Sent})
		}
	}
	i, found := b.index.find(r.Key)
	if !found {
		b.checkAnswer(r, nil)
		return
	}
	b.checkAnswer(r, &b.records[i])
	if rec := &b.records[i]; couldCause(r, rec, b.states[i]) || b.couldBeSwept(r, rec) {
		causes.add(i, origin{asked: fitsDeadline(r, rec, b.earliest(i)), known: known, sent: r.Sent, deadline: r.NotAfter != 0})
	}
}

// earliest returns the earliest time that the owner's clock can have shown when it decided
// the i-th record. That is the record's own time, unless it repeats that of the record before:
// it may then be held up by a clock that was ahead, though by no more than the skew.
func (b *book) earliest(i int) int64 {
	at := b.records[i].DecidedAt
	if i > 0 && at == b.records[i-1].DecidedAt {
		return at - b.skew.Microseconds()
	}
	return at
}

// checkAnswer takes the ledger's record for the request's key, or nil.
func (b *book) checkAnswer(r *request, rec *history.Record) {
	switch r.Result {
	case history.AlreadyExists:
		if rec != nil && abortsFundedBet(r, rec) {
			return // Its debit may hold other terms. See checkConflicts.
		}
		b.check(Terms, rec != nil && conflicts(r, rec), func() string {
			return fmt.Sprintf("%s got already_exists, but no other terms hold its key", r)
		})
	case history.OK:
		answer := &r.Record
		if b.check(Kept, rec != nil, func() string { return fmt.Sprintf("%s was answered, and is not in the ledger", describe(answer)) }) {
			if b.sent.beforeStops[r.machine] {
				answer.BeginsStop, answer.EndsStop = rec.BeginsStop, rec.EndsStop
			}
			b.check(SameAnswer, *answer == *rec, func() string {
				return fmt.Sprintf("the answer was %s, but the ledger has %s", describe(answer), describe(rec))
			})
		}
		if r.Op == history.Reopen {
			b.check(Suspension, r.MarketVersion != 0, func() string { return fmt.Sprintf("%s named no version, and was not refused", r) })
		}
		b.check(Terms, !conflicts(r, answer), func() string {
			return fmt.Sprintf("%s, with terms %+v, was answered with %s", r, r.Bet, describe(answer))
		})
		if r.Op == history.Place || r.Op.Afterwards() || r.Op.Banks() || r.Op == history.SetLimit || r.DurableIn != 0 { // The others need not say.
			b.check(TwoSites, bits.OnesCount8(uint8(r.DurableIn)) >= 2, func() string {
				return fmt.Sprintf("%s was answered as durable in %q", r, r.DurableIn)
			})
		}
	}
}

func (b *book) checkRead(r *request, known progress) {
	if r.Result != history.OK && r.Result != history.NotFound {
		return
	}
	v := r.View // Position 0 if the book was not found.
	if r.Op == history.ReadOwner {
		b.check(FreshReads, v.Position >= known.position && (v.Authoritative || r.Result == history.NotFound), func() string {
			return fmt.Sprintf("%s got position %d from %s (authoritative: %t), after position %d had been answered",
				r, v.Position, v.ServedBy, v.Authoritative, known.position)
		})
	}
	if r.Result == history.NotFound {
		return
	}
	b.checkPrefix(v)
	if r.Op == history.ReadLocal {
		b.checkLocal(v, r.From)
		return
	}
	b.check(Epochs, v.Epoch >= known.epoch, func() string {
		return fmt.Sprintf("%s was served by %s in epoch %d, after epoch %d had answered", r, v.ServedBy, v.Epoch, known.epoch)
	})
}

func (b *book) checkLocal(v history.View, receivedIn history.Sites) {
	b.check(LocalReads, history.SiteOf(v.ServedBy) == receivedIn && !v.Authoritative, func() string {
		return fmt.Sprintf("a local read of %s sent to %s was served by %s (authoritative: %t)", b.Name, receivedIn, v.ServedBy, v.Authoritative)
	})
}

// checkOrigin checks that somebody asked for the i-th record, and that it took
// effect no earlier than they asked.
func (b *book) checkOrigin(i int, o origin) {
	rec := &b.records[i]
	if creates(rec) || b.index.repeats[i] {
		return // A history leaves out the making of markets, and a duplicate is reported already.
	}
	if rec.Line == history.Refund {
		return // Nobody asks for one. See checkRefund.
	}
	if o.deadline && !b.check(Deadlines, o.asked, func() string { return fmt.Sprintf("%s goes against its notAfter", describe(rec)) }) {
		return
	}
	promise := Asked
	if rec.Outcome == history.Aborted {
		promise = Aborts
	}
	if !b.check(promise, o.asked, func() string { return fmt.Sprintf("nobody asked for %s", describe(rec)) }) {
		return
	}
	b.check(Order, rec.Position > o.known.position, func() string {
		return fmt.Sprintf("%s was first sent after position %d had been answered", describe(rec), o.known.position)
	})
	b.check(Epochs, rec.Epoch >= o.known.epoch, func() string {
		return fmt.Sprintf("%s was first sent after epoch %d had answered", describe(rec), o.known.epoch)
	})
	b.checkHalts(i, o.sent)
	then := b.states[min(o.known.position, uint64(len(b.records)))]
	if then.stops(rec) {
		if promise = Suspension; b.Statement {
			promise = Freezes
		}
		reopened := !b.states[i].stops(rec) && b.states[i].version > then.version
		b.check(promise, rec.Outcome != history.Accepted || reopened, func() string {
			return fmt.Sprintf("%s was first sent after %s was known to be %s at position %d", describe(rec), b.Name, then.status, o.known.position)
		})
	}
}

func (r *request) String() string {
	subject := r.Key.String()
	if r.Op.Reads() {
		subject = r.Book().Name
	}
	return fmt.Sprintf("the %s of %s sent at %s", r.Op, subject, r.Sent)
}
