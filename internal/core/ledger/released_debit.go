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

// debitToState returns the key of the debit that a request's entry must state, if it must.
func (d *Draft) debitToState(req *schema.Request) (_ schema.Key, must bool) {
	if req.Tagged != schema.KindReleaseCredit || req.BetRequestID == "" || d.safeguards.Before15 {
		return schema.Key{}, false
	}
	_, ls := d.accounts.withLimits(req.Account)
	key := schema.Key{Market: req.Market, Account: req.Account, RequestID: req.BetRequestID, Tagged: schema.KindDebit}
	return key, slices.ContainsFunc(ls, func(l limit) bool { return l.kind() == schema.LossLimit })
}

// recallDebit returns the position for a request's entry to state, or zero. known is false if that needs a search.
func (d *Draft) recallDebit(req *schema.Request) (position uint64, known bool) {
	key, must := d.debitToState(req)
	if !must {
		return 0, true
	}
	l := d.ledger
	hash := l.Hash(&key)
	if raw := d.find(l.key, hash); raw != nil {
		return d.decode(raw).Position, true
	}
	if position, known = l.lastDebit.of((*tally)(&key)); !known {
		return 0, false
	}
	return position, true
}

// seekDebit adds the debit to a search for the key of a release's credit, if the owner will need it.
func (s *Search) seekDebit(l *Ledger, req *schema.Request) {
	if l.draft == nil {
		return
	}
	if key, must := l.draft.debitToState(req); must {
		s.debit = l.newEntrySearch(key)
	}
}

// concludeDebit remembers what that has found, for the decision that follows.
func (s *Search) concludeDebit(l *Ledger) {
	if e := s.debit; e != nil && e.catchUp(l, s) {
		l.lastDebit.set((*tally)(&e.keys[0].key), e.record.Position)
	}
}
