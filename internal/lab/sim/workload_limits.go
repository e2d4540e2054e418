package sim

import (
	"time"

	"github.com/kestrel-odds/homeward/internal/core/schema"
)

// coolingOff is short enough that rises come due in the middle of a run's faults.
const coolingOff = 1500 * time.Millisecond

// limitChange draws an amount that a few bets or deposits reach. Most are for a day, so that changes meet each other.
func (cs *customers) limitChange(account string) schema.Request {
	change := schema.Request{Op: schema.SetAccountLimit, LimitTerms: schema.LimitTerms{
		LimitKind:   pick(cs.dice, schema.DepositLimit, schema.StakeLimit, schema.StakeLimit, schema.LossLimit),
		LimitPeriod: pick(cs.dice, schema.Daily, schema.Daily, schema.Daily, schema.Weekly, schema.Monthly),
		Lifts:       cs.oneIn(5),
	}}
	if !change.Lifts {
		change.Amount = cs.Int64N(pick[int64](cs.dice, 2, 4, 12) * modestFunds)
	}
	return cs.cashier(change, account)
}

// changeLimit has bets and deposits race a change of limit, and each other, through any nodes.
func (cs *customers) changeLimit(account string) {
	cs.tryThenResolve(cs.limitChange(account), followUpTries, func() {})
	for range 1 + cs.IntN(3) {
		cs.writeLater(100*ms, cs.betFrom(account))
	}
	cs.thenSpend(cs.cashier(schema.Request{Op: schema.Deposit, Amount: 1 + cs.Int64N(modestFunds)}, account))
}
