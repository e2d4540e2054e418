package books

import "github.com/kestrel-odds/homeward/internal/core/ledger"

// match holds one key's legs against each other. A bet and a payout may share a key, and are judged apart.
func (c *checker) match(key ledger.Key, l *legs) {
	for _, kind := range []ledger.Kind{ledger.OnMarket, ledger.Payout, ledger.Cashier} {
		if l[kind].count > 1 {
			c.find(key, 0, "the key was accepted %d times", l[kind].count)
		}
	}
	debited := l[ledger.Debit].amount - l[ledger.Refund].amount
	staked := l[ledger.OnMarket].amount
	if owed := c.missing(key.As(ledger.Debit), debited, staked); owed != 0 {
		c.find(key, owed, "the account paid %d for the bet, and the escrow got %d", debited, staked)
	}
	paid := l[ledger.Payout].amount
	credited := l[ledger.Credit].amount
	if owed := c.missing(key.As(ledger.Payout), paid, credited); owed != 0 {
		c.find(key, owed, "the escrow paid out %d, and the account got %d", paid, credited)
	}
}

// missing returns how much of what was sent has neither arrived nor is on its way. It is on its way
// only while its transfer is open, because after that no owner will follow it up.
func (c *checker) missing(key ledger.Key, sent, arrived int64) int64 {
	var inTransit int64
	if arrived == 0 {
		inTransit = c.open[key].amount
	}
	c.report.InTransit += inTransit
	return sent - arrived - inTransit
}
