package ledger

import (
	"slices"

	"github.com/kestrel-odds/homeward/internal/core/schema"
)

// A release gives room under a loss limit only if that limit's count has its bet's debit. Otherwise a customer could cancel
// a bet from before the limit, or from an earlier period, and lose the whole of it again on top of what the limit allows.
//
// So the owner looks the debit up, and states its position in the credit, as it does in a refund. Only accounts with a loss limit pay for that.

// givesBackADebit reports whether an entry counts only where the debit at position refunds does. A release's credit that states
// none counts everywhere: it is from before protocol 15, or its debit was lost and will be rebuilt after it. Its undoing states the same.
func (s *stored) givesBackADebit() bool {
	return s.Tagged == schema.KindRefund || s.refunds != 0
}

// counting is what an entry states for its account's limits. Its undoing must go by the same.
type counting struct {
	refunds   uint64
	uncounted periodSet
}

// origin is the entry that another takes back: a release's debit, a charge's credit, or whatever is undone.
type origin struct {
	position  uint64 // Zero if there is none.
	time      schema.Micros
	uncounted periodSet
}

func originOf(rec *schema.Record, uncounted periodSet) origin {
	return origin{rec.Position, rec.DecidedAt, uncounted}
}

// originKey returns the key of a request's origin, if the owner must know that. For a charge, see uncounted.go.
func (d *Draft) originKey(req *schema.Request) (_ schema.Key, must bool) {
	kind := schema.KindDebit
	if req.Tagged == schema.KindCharge && HoldOf(d).lasts() {
		kind = schema.KindPayoutCredit
	} else if req.Tagged != schema.KindReleaseCredit {
		return schema.Key{}, false
	}
	if req.BetRequestID == "" || d.safeguards.Before15 {
		return schema.Key{}, false
	}
	_, ls := d.accounts.withLimits(req.Account)
	key := schema.Key{Market: req.Market, Account: req.Account, RequestID: req.BetRequestID, Tagged: kind}
	return key, slices.ContainsFunc(ls, func(l limit) bool { return l.kind() == schema.LossLimit })
}

// recallOrigin returns a zero origin if none is needed. known is false if it takes a search.
func (d *Draft) recallOrigin(req *schema.Request) (_ origin, known bool) {
	key, must := d.originKey(req)
	if !must {
		return origin{}, true
	}
	l := d.ledger
	hash := l.Hash(&key)
	if raw := d.find(l.key, hash); raw != nil {
		rec := d.decode(raw)
		return originOf(&rec.Record, rec.uncounted), true
	}
	if o, known := l.lastOrigin.of((*tally)(&key)); known {
		return o, true
	}
	return origin{}, false
}

// stateOrigin adds to a request's new entry what the counts of these limits must know.
func stateOrigin(d *Draft, req *schema.Request, rec *stored, ls limits) {
	o, _ := d.recallOrigin(req)
	if rec.Tagged == schema.KindReleaseCredit {
		rec.refunds = o.position
	}
	rec.uncounted = HoldOf(d).uncounted(&rec.Record, o, ls)
}

// seekOrigin adds the origin to a search for a request's key, if the owner will need it.
func (s *Search) seekOrigin(l *Ledger, req *schema.Request) {
	if l.draft == nil {
		return
	}
	if key, must := l.draft.originKey(req); must {
		s.origin = l.newEntrySearch(key)
	}
}

// concludeOrigin remembers what that has found, for the decision that follows.
func (s *Search) concludeOrigin(l *Ledger) {
	if e := s.origin; e != nil && e.catchUp(l, s) {
		l.lastOrigin.set((*tally)(&e.keys[0].key), originOf(&e.record, e.stated.uncounted))
	}
}
