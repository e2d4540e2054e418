package service

// Backlog counts the calls and transfers that the service holds. See shard.Shard.Backlog.
func (sv *Service) Backlog(count func(what string, n int)) {
	c := &sv.calls
	count("queued calls", c.queued())
	count("places for waiting calls", c.waiting.calls.Len())
	count("unanswered calls", c.waiting.open)
	count("errands", sv.asked.open()+c.payments.asking.open())
	count("calls that wait for a credit", c.payments.crediting.calls.Len()+c.payments.crediting.open)
	count("calls that expire out of turn", len(c.waiting.late)+len(c.payments.crediting.late))
	count("parked requests", c.parked.count+len(c.parked.lines)+c.parked.due.Len())
	count("bets that wait for the clock", c.timedBets.count)
	count("owner reads", c.ownerReads.Len())
	count("unsent refusals", len(c.refusals))
	for i := range c.lookups {
		count("lookups", c.lookups[i].queued()+len(c.lookups[i].running))
	}
	if sv.tenure == nil {
		return
	}
	if sweeper := sv.sweeper; sweeper != nil {
		count("open transfers", sv.ledger.Funds.CountTransfers())
		count("transfers to sweep", sweeper.backlog())
	}
	count("records in flight", sv.inFlight())
}
