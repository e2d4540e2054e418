package service

import (
	"errors"

	"github.com/kestrel-odds/homeward/internal/core/call"
	"github.com/kestrel-odds/homeward/internal/core/ledger"
	"github.com/kestrel-odds/homeward/internal/core/replica"
	"github.com/kestrel-odds/homeward/internal/core/schema"
	"github.com/kestrel-odds/homeward/internal/core/shardlog"
)

// maxConfirmed bounds the owner reads that one Flush goes on with. One round of renewals
// frees all that were waiting, and to serve them all at once could take longer than the lease.
const maxConfirmed = 1024

const moving = "the market is moving to another owner"

// revokedReader is for a token that the call's own node still takes, since it has been frozen or cut off.
const revokedReader = "this was sent with a token that has been revoked, or that the replica which would answer cannot yet judge: send it again, in either region"

// ownerRead is a read that must include every record acknowledged before it arrived.
type ownerRead struct {
	queued
	// after is the end of the log when the read arrived. The read waits until that is applied,
	// since a replica in the other region may already have answered a bet from it (see near.go).
	after uint64
	// round is the first round of renewals begun after the read arrived. The read waits until a
	// majority accepts it, which proves that no newer owner has answered a bet. This is Raft's
	// ReadIndex. The lease alone would not do: a frozen machine's clock freezes too.
	round uint64
}

// startRead answers a read of a market or an account, or a list, from memory, if it may and can.
func (c *calls) startRead(q *queued) {
	switch req := &q.Request; {
	case c.host.revoked(req):
		c.refuse(q, call.Unavailable, revokedReader)
	case !req.Local && q.confirmedBy == nil:
		c.awaitConfirmation(q)
	case req.Op == schema.GetRemaining:
		c.find(q)
	case req.Op == schema.Compare:
		reading := c.host.reading()
		reading.Standing = c.host.standing(req.Heard.Stamp.Shard)
		c.reply(q.Ticket, call.Answer{Reading: reading})
	case req.Op == schema.List:
		reading := c.host.reading()
		reading.Markets = c.ledger.List(req.From, int(req.Limit))
		reading.Halts, reading.Halted = c.ledger.Halts(), c.ledger.Funds.Reconciling() || c.ledger.Funds.OnHold()
		reading.Authoritative = true
		c.reply(q.Ticket, call.Answer{Reading: reading})
	case req.Book() == "":
		reading := c.host.reading()
		if req.OnStatement() && reading.Horizon.Index == c.ledger.Applied() {
			reading.Books = c.ledger.Funds.TryBooks() // The feed asks again until it gets them.
		}
		c.reply(q.Ticket, call.Answer{Reading: reading})
	default:
		if view, ok := headOf(c.ledger, &req.Key); ok && !req.WantsRecords(view.Position) {
			if req.OnStatement() {
				view.Limits = c.ledger.Funds.Limits(req.Account, c.replica.WallTime)
			}
			q.readIn = 0
			c.answerRead(q, view, nil)
		} else {
			q.readIn = c.host.reading().Epoch
			c.lookUp(q)
		}
	}
}

// headOf returns a key's market or account without records, if that is in memory.
func headOf(books *ledger.Ledger, key *schema.Key) (_ schema.View, ok bool) {
	if key.OnStatement() {
		return books.Funds.Account(key.Account), true
	}
	return books.Head(key.Market)
}

func (c *calls) answerRead(q *queued, view schema.View, err error) {
	switch lease, _ := c.host.leadership(); {
	case q.confirmedBy != nil && q.confirmedBy != lease:
		// It stepped down while the disk was read, and the answer would name its successor's epoch.
		c.undecided(q.Ticket, call.Unavailable, moving)
	case errors.Is(err, ledger.ErrOvertaken):
		c.startRead(q)
	case q.Request.Local && q.readIn != 0 && q.readIn != c.host.reading().Epoch:
		c.startRead(q) // Or it would state an epoch in which the market had already moved on.
	case replica.Mending(shardlog.Blame(c.shard, err)):
		c.refuseMending(q, err)
	case view.Position == 0 && q.Request.OnStatement():
		c.reply(q.Ticket, call.Answer{Code: call.NotFound, Detail: "no account has this name yet; its first deposit opens it"})
	case view.Position == 0:
		c.reply(q.Ticket, call.Answer{Code: call.NotFound, Detail: "no market has this id yet; create it first"})
	default:
		reading := c.host.reading()
		reading.View, reading.Authoritative = view, q.confirmedBy != nil
		a := call.Answer{Reading: reading}
		if view.Opened {
			a.Stamp = c.host.stamp()
		}
		c.reply(q.Ticket, a)
	}
}

func (c *calls) awaitConfirmation(q *queued) {
	switch lease, last := c.host.leadership(); {
	case lease == nil:
		c.refuse(q, call.Unavailable, c.self.String()+" does not own the market just now")
	case !hasRoom(&q.Request, c.ownerReads.Len()):
		c.refuse(q, call.Overloaded, "too many reads are waiting for this market's owner")
	default:
		c.ownerReads.Push(ownerRead{queued: *q, after: last, round: lease.Newest().Round + 1})
	}
}

// readsNeedRound reports whether to begin a round of renewals early, for reads to share.
func (c *calls) readsNeedRound() bool {
	lease, _ := c.host.leadership()
	reads, newest := &c.ownerReads, lease.Newest()
	return reads.Len() > 0 && reads.At(reads.Len()-1).round > newest.Round && c.now.Since(newest.SentAt) >= readRoundEvery
}

// confirmReads goes on with the owner reads that have waited for enough, and reports whether it left any.
func (c *calls) confirmReads() (more bool) {
	lease, _ := c.host.leadership()
	countBooks(c)
	for n := 0; c.ownerReads.Len() > 0; n++ {
		switch read := c.ownerReads.At(0); {
		case c.now.Since(read.since) > MaxWait:
			c.refuse(&read.queued, call.Unavailable, c.replica.WhyWaiting())
		case c.ledger.Applied() < read.after || !lease.Confirmed(read.round):
			return false
		case n >= maxConfirmed:
			return true
		default:
			if read.Request.Op == schema.List {
				n += int(read.Request.Limit) // Each market is about as much work as a read of it.
			}
			read.confirmedBy = lease
			c.start(&read.queued)
		}
		c.ownerReads.Pop()
	}
	return false
}

// countBooks works for a read that will be sent again. It takes one step in a turn, and asks for
// no more, or the node would give it all the time that it allows a replica which is behind.
func countBooks(c *calls) {
	if c.ledger != nil && c.countedAt != c.now {
		c.countedAt = c.now
		c.ledger.Funds.CountBooks()
	}
}

// failReads answers the waiting owner reads as undecided, when the owner steps down.
func (c *calls) failReads() {
	for c.ownerReads.Len() > 0 {
		c.undecided(c.ownerReads.Pop().Ticket, call.Unavailable, moving)
	}
}
