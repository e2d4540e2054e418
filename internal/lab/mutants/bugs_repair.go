package main

// repairBugs are those in the repair of a loss. To plant only them: go run ./internal/lab/mutants -only ^Repair
var repairBugs = []bug{
	{
		"Repair: debit a retry before its market has reconciled", "core/service/payments.go",
		"case c.host.heldBack(req):",
		"case false:",
	},
	{
		"Repair: decide funded requests while reconciling", "core/service/policy.go",
		"} else if sv.heldBack(req) {",
		"} else if false {",
	},
	{
		"Repair: answer for funds before the opening is applied", "core/service/service.go",
		"case sv.beforeOpening() &&",
		"case false &&",
	},
	{
		"Repair: remember closed debits through a loss", "core/ledger/repair.go",
		"\tf.transfers.forgetClosed()\n",
		"",
	},
	{
		"Repair: judge a payout before the stakes are in", "core/service/reconcile.go",
		"{ return !p.stakesAgreed }",
		"{ return false }",
	},
	{
		"Repair: go no deeper in each pass", "core/service/reconcile.go",
		"min(2*r.depth, top)",
		"r.depth",
	},
	{
		"Repair: rebuild a bet whose debit was refunded", "core/service/reconcile.go",
		"p.undone[half.Mirror()] = true",
		"_ = p",
	},
	{
		"Repair: rebuild a bet whose debit is still open", "core/service/reconcile.go",
		" && !sv.ledger.Funds.IsOpen(&half.Key)",
		"",
	},
	{
		"Repair: agree twice while the first entry is in flight", "core/ledger/repair.go",
		"d.Has(&req.Key) || d.Has(&undoing) || ",
		"",
	},
	{
		"Repair: take a half of another amount for the same", "core/ledger/repair.go",
		" && (!stands || newest.Amount == req.Amount)",
		"",
	},
	{
		"Repair: credit a rebuilt payout again", "core/ledger/transfers.go",
		"!rec.Rebuilt && (rec.Tagged == schema.KindDebit ||",
		"(!rec.Rebuilt && rec.Tagged == schema.KindDebit ||",
	},
	{
		"Repair: take a reversed credit for one that stands", "core/ledger/statements.go",
		"p == Present && entry < l.Funds.openedAt",
		"false",
	},
	{
		"Repair: leave the keys of refused bets free", "core/service/refused.go",
		"case isRefusal(rec):",
		"case isRefusal(rec):\n\t\t\tcontinue",
	},
	{
		"Repair: take a rebuilt bet for a survivor", "core/service/refused.go",
		" && !found.Rebuilt",
		"",
	},
	{
		"Repair: stop short of the debits that were open beside a survivor", "core/service/refused.go",
		"w.backTo[with] = w.oldestSettled",
		"w.backTo[with] = math.MaxUint64",
	},
}

func init() {
	for _, b := range repairBugs {
		caughtBy[b.name] = tests{"core/service", "Loss"}
	}
}
