package service

import (
	"github.com/kestrel-odds/homeward/internal/base/protocol"
	"github.com/kestrel-odds/homeward/internal/core/call"
	"github.com/kestrel-odds/homeward/internal/core/schema"
)

// A write holds a place in its shard's window until it is answered, which bounds the work that queues for the shard. A write
// that waits for something else adds nothing to that work, and if it kept its place, enough of them would keep every other
// write out. So it is set aside: it waits as before, and its caller gets a notice ahead of the answer. It is set aside when it waits for
//
//   - a store,
//   - an account's shard that has no owner, or refuses all bets,
//   - its account's earlier bets to be refunded, or
//   - a debit that has itself been set aside.
//
// Each of those waits has a bound of its own. A notice that is lost only leaves the place taken.

// AsideSince is the first protocol in which nodes may send each other such a notice.
const AsideSince protocol.Version = 15

var asideNotice = Refusal{Code: call.Unavailable, Subcode: call.SetAside, Detail: "set aside"}

// setAside sends the notice to wherever a call waits, at most once.
func setAside(c *calls, q *queued) {
	switch {
	case !q.Request.Op.Writes():
	case q.from == c.self:
		setAsideWaiting(c, q.Request.Key)
	case q.forwarded():
		if speaks(c, AsideSince) {
			c.refuseWith(q, asideNotice)
		}
	default:
		setAsideRef(c, q.ref)
		q.Aside = true
	}
}

func setAsideRef(c *calls, ref call.Ref) {
	if ref.SetAside() {
		c.reply(ref.Ticket(), retryAnswer(asideNotice))
	}
}

// setAsideWaiting is for the calls that wait here for a record, while the owner has their request.
// None does if the replica has no ledger, as when a notice for its node's last boot finds it with an empty disk.
func setAsideWaiting(c *calls, keys ...schema.Key) {
	for i := 0; i < len(keys) && c.waiting.open > 0; i++ {
		for w := range c.waiting.on(&keys[i], c.ledger.Hash(&keys[i])) {
			setAsideRef(c, w.Ref)
		}
	}
}

// setAsideIfStopped takes a call that is about to wait for its account's shard.
func setAsideIfStopped(c *calls, q *queued) {
	if accountIsStopped(c, q) {
		setAside(c, q)
	}
}

func accountIsStopped(c *calls, q *queued) bool {
	ownerless, blocked := c.payments.stateOf(c.host.shardOf(q.Request.Account))
	return ownerless || blocked
}
