package ledger

import (
	"strings"

	"github.com/kestrel-odds/homeward/internal/core/schema"
)

// A payout that comes back after a loss was first credited at some time since the shard's last surviving entry. It must
// make no room under a loss limit whose count may have begun after that, or the customer could lose those winnings on top of the limit.
//
// So until the hold ends, a payout counts only under the limits that survived, and that are still in the period of that last entry.
// A reversal and an undoing go by the same rule, so that none takes away room that its payout did not give. But each counts
// wherever its origin does, which may have been written under protocol 14, or by an owner that knew more of the loss. The owner
// states in the entry which counts leave it out, and so a replica that lacks the loss arrives at the same sums.

// periodSet has some of an account's loss limits, by their periods.
type periodSet uint8

const everyPeriod = 1<<schema.Monthly - 1

func only(p schema.LimitPeriod) periodSet { return 1 << (p - schema.Daily) }

func (ls limits) onLosses() (set periodSet) {
	for i := range ls {
		if ls[i].kind() == schema.LossLimit {
			set |= only(ls[i].period())
		}
	}
	return set
}

// noteLimits takes the loss limits that an entry has added to its account.
func (l *loss) noteLimits(account string, added periodSet) {
	if added == 0 {
		return
	}
	if l.newLimits == nil {
		l.newLimits = map[string]periodSet{}
	}
	l.newLimits[strings.Clone(account)] |= added
}

// uncounted returns the counts that an entry is left out of. It takes the limits that the entry meets.
func (h Hold) uncounted(rec *schema.Record, o origin, ls limits) periodSet {
	f := &h.draft.ledger.Funds
	if !h.lasts() || h.draft.safeguards.Before15 || !movesWinnings(rec) {
		return 0
	}
	applied := f.accounts.get(rec.Account)
	sure := f.accounts.limits.of(&applied).onLosses() &^ f.loss.newLimits[rec.Account]
	for p := schema.Daily; p <= schema.Monthly; p++ {
		if p.End(f.loss.lastKept) != p.End(rec.DecidedAt) {
			sure &^= only(p)
		}
	}
	for i := range ls {
		l, p := &ls[i], ls[i].period()
		if l.kind() == schema.LossLimit && !l.isRise() && o.position >= l.from() && p.End(o.time) == p.End(rec.DecidedAt) {
			sure |= only(p) &^ o.uncounted
		}
	}
	return ls.onLosses() &^ sure
}

func movesWinnings(rec *schema.Record) bool {
	switch rec.Tagged {
	case schema.KindPayoutCredit, schema.KindPayoutUndone, schema.KindCharge, schema.KindChargeUndone:
		return true
	}
	return false
}
