package main

// fundsBugs are those in the path of money. To plant only them: go run ./internal/lab/mutants -only ^Funds
var fundsBugs = []bug{
	{
		"Funds: place a retry's stake on the first debit", "core/shard/debits.go",
		"\treq.Bet = debit.Bet\n",
		"",
	},
	{
		"Funds: place the first stake under a retry's deadline and version", "core/shard/debits.go",
		"req.MarketVersion = debit.MarketVersion\n\t\treq.NotAfter = debit.NotAfter\n",
		"",
	},
	{
		"Funds: give a retry with other terms the first one's record", "core/shard/debits.go",
		"bet.otherTerms = req.Bet != debit.Bet",
		"bet.otherTerms = false",
	},
	{
		"Funds: accept a bet that its account could not pay for", "core/ledger/market.go",
		"case req.Heard.Outcome == Rejected:",
		"case req.Heard.Reason == AccountFrozen:",
	},
	{
		"Funds: decide by the applied balance, and not the draft's", "core/ledger/draft_funds.go",
		"\ta := d.account(req.Account)\n\treturn a.mustWait",
		"\ta := d.ledger.Funds.accounts.get(req.Account)\n\treturn a.mustWait",
	},
	{
		"Funds: reject what open debits could pay for exactly", "core/ledger/account.go",
		"amount-a.balance <= a.held",
		"amount-a.balance < a.held",
	},
	{
		"Funds: park no withdrawal", "core/ledger/request.go",
		"return r.Op == Withdraw || r.Op == Post",
		"return r.Op == Post",
	},
	{
		"Funds: let a small bet overtake a parked one", "core/shard/funds.go",
		"(sv.parked.first(req.Account) != nil || sv.draft.MustWait(req))",
		"sv.draft.MustWait(req)",
	},
	{
		"Funds: leave a request parked after its key is decided", "core/shard/service.go",
		"\t\tsv.parked.remove(&req.Key)\n",
		"",
	},
	{
		"Funds: let a withdrawal pass a freeze", "core/ledger/account.go",
		"\t\trec.Reason = a.rejectSpending(req.Amount)\n",
		"\t\trec.Reason = (&account{balance: a.balance}).rejectSpending(req.Amount)\n",
	},
	{
		"Funds: let a bet open an account", "core/ledger/account.go",
		"rec.Position = 0 //",
		"_ = rec //",
	},
	{
		"Funds: take a request older than the forgotten debits", "core/ledger/statements.go",
		"p == Absent && mark.before(",
		"false && mark.before(",
	},
	{
		"Funds: keep the last forgotten mark, and not the newest", "core/ledger/transfers.go",
		"ts.forgottenUpTo.raise(oldest.by)",
		"ts.forgottenUpTo[oldest.by.Shard] = oldest.by",
	},
	{
		"Funds: forget the forgotten marks in a restart", "core/ledger/checkpoint_funds.go",
		"maps.Clone(ts.closedUpTo)",
		"maps.Clone(marks{})",
	},
	{
		"Funds: forget the credited marks in a restart", "core/ledger/checkpoint_funds.go",
		"\tts.creditedUpTo = readMarks(&r)\n",
		"\treadMarks(&r)\n",
	},
	{
		"Funds: take the newest credit for a new one", "core/ledger/statements.go",
		"ts.creditedUpTo[mark.Shard].before(mark)",
		"!mark.before(ts.creditedUpTo[mark.Shard])",
	},
	{
		"Funds: send a credit with the sender's newest mark", "core/shard/sweeper.go",
		"ledger.Mark{Shard: here.Shard, Epoch: c.Epoch, Serial: c.Serial}",
		"here",
	},
	{
		"Funds: give a mark the replica's epoch, and not its applied entry's", "core/shard/funds.go",
		"Epoch: sv.log.point(sv.release.applied()).Epoch",
		"Epoch: sv.log.point(sv.log.last).Epoch",
	},
	{
		"Funds: answer a payout before it is credited", "core/shard/calls.go",
		"case record.Kind == ledger.Payout &&",
		"case false &&",
	},
	{
		"Funds: answer a payout's resolve before it is credited", "core/shard/calls.go",
		"case record.Kind == ledger.Payout &&",
		"case call.Request.Op == ledger.PayOut &&",
	},
	{
		"Funds: close a transfer on an undecided answer", "core/shard/funds.go",
		"case a.Code == OK && sv.deciding():",
		"case a.Code != NotFound && sv.deciding():",
	},
	{
		"Funds: refund a debit because a lookup found no bet", "core/shard/funds.go",
		"case a.Code == OK && sv.deciding():",
		"case !a.Code.Undecided() && sv.deciding():",
	},
	{
		"Funds: refund no aborted bet", "core/ledger/draft_funds.go",
		"heard.Outcome == Accepted {",
		"heard.Outcome != Rejected {",
	},
	{
		"Funds: close a transfer whose closing is in flight", "core/ledger/draft_funds.go",
		"\tif t == nil || !d.IsOpen(t) {",
		"\tif t == nil {",
	},
	{
		"Funds: inherit a refund, and leave its debit open", "core/ledger/draft_funds.go",
		"\t\tdebit.closingIn = d.number\n",
		"",
	},
	{
		"Funds: leave an earlier owner's transfers unswept", "core/shard/service.go",
		"sv.sweeper.begin(sv.ledger.Funds.Transfers(),",
		"sv.sweeper.begin(nil,",
	},
	{
		"Funds: start a debit's three seconds again under each owner", "core/shard/sweeper.go",
		"now.Mono.Add(-age)",
		"now.Mono.Add(0 * age)",
	},
	{
		"Funds: resolve an open debit at the first sweep", "core/shard/sweeper.go",
		"now.Since(c.since) < resolveAfter",
		"now.Since(c.since) < sweepEvery/2",
	},
	{
		"Funds: pay a funded account from plain escrow", "core/ledger/market.go",
		"\tif Funded(account) {\n\t\treturn m.funded",
		"\tif Funded(account) {\n\t\treturn m.escrow",
	},
	{
		"Funds: pay a plain account from funded escrow", "core/ledger/market.go",
		"return m.escrow - m.funded",
		"return m.escrow",
	},
	{
		"Funds: free no room under the cap with a payout", "core/ledger/market.go",
		"rec.Freed = min(req.Amount, held)",
		"rec.Freed = 0",
	},
	{
		"Funds: name no debit in a bet's record", "core/ledger/market.go",
		"rec.Needs = req.Heard.Mark",
		"rec.Needs = Mark{Shard: req.Heard.Mark.Shard, Epoch: req.Heard.Mark.Epoch}",
	},
	{
		"Funds: let a withdrawal's retry meet a deposit", "core/ledger/validate_funds.go",
		"return rec.Op != r.Op || rec.Amount != r.Amount",
		"return rec.Amount != r.Amount",
	},
	{
		"Funds: bound each account's deposits, and not the shard's", "core/ledger/draft_funds.go",
		"max(d.deposited, 0)",
		"a.balance",
	},
	{
		"Funds: debit a bet before it is admitted", "core/shard/debits.go",
		"\tif !ok {\n\t\tc.turnAway(q)\n\t\treturn\n\t}\n\tc.window.Withdrawn(seat)",
		"\tif ok {\n\t\tc.window.Withdrawn(seat)\n\t}",
	},
	{
		"Funds: queue payouts among the bets", "core/shard/calls.go",
		"queue = &c.payouts",
		"queue = &c.ordinary",
	},
	{
		"Funds: refuse a credit while bets are refused", "core/shard/service.go",
		" || req.Kind == ledger.Credit",
		"",
	},
	{
		"Funds: start a bet's two seconds again after its debit", "core/shard/waiting.go",
		"q.deadline.Since(q.since) < MaxWait-hurryAfter",
		"false",
	},
	{
		"Funds: say where a payout's settlement is durable", "core/shard/debits.go",
		"&payout.Record, payout.Entry)",
		"&payout.Record, c.ledger.Applied())",
	},
	{
		"Funds: keep an earlier epoch's parked requests", "core/shard/service.go",
		"\tsv.parked = parked{}\n",
		"",
	},
	{
		"Funds: inherit deposits, and leave them out of the bound", "core/ledger/draft_funds.go",
		"\td.deposited += rec.deposited()\n\treturn true,",
		"\treturn true,",
	},
	{
		"Funds: number a new epoch's sweep from one", "core/shard/sweeper.go",
		"sweeper{lastID: s.lastID}",
		"sweeper{}",
	},
	{
		"Funds: mark an answer with the epoch of the entry before", "core/shard/calls.go",
		"max(a.Mark.Epoch, record.Epoch)",
		"min(a.Mark.Epoch, record.Epoch)",
	},
	{
		"Funds: cut a backup by counts, whatever their epochs", "ops/backup/cut.go",
		"cmp.Or(cmp.Compare(m.Epoch, old.Epoch), cmp.Compare(m.Serial, old.Serial))",
		"cmp.Compare(m.Serial, old.Serial)",
	},
	{
		"Funds: sweep for every shard in one lane", "core/shard/sweeper.go",
		"\treturn id\n",
		"\treturn id & 0\n",
	},
	{
		"Funds: go on debiting for a market that has stopped", "core/shard/sweeper.go",
		"l.overdue >= maxOverdue || ",
		"",
	},
	{
		"Funds: shed a bet that has been paid for from the queue", "core/shard/limiter.go",
		" || req.Debited())",
		")",
	},
	{
		"Funds: have a frozen account's bet wait for open debits", "core/ledger/account.go",
		"a.status != Frozen && a.balance < amount",
		"a.balance < amount",
	},
	{
		"Funds: write a funded-only market in the format before funds", "core/ledger/batch.go",
		" || rec.Rules.FundedOnly",
		"",
	},
}
