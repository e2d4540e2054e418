package main

import "maps"

// fundsBugs are those in the path of funded money. To plant only them: go run ./internal/lab/mutants -only ^Funds
var fundsBugs = []bug{
	// The debit.
	{
		"Funds: place a retry's stake on the first debit", "core/schema/request_funds.go",
		"= debit.Bet, debit.Ref, debit.MarketVersion,",
		"= r.Bet, debit.Ref, debit.MarketVersion,",
	},
	{
		"Funds: place a bet under its retry's deadline and version", "core/schema/request_funds.go",
		"debit.MarketVersion, debit.NotAfter",
		"r.MarketVersion, r.NotAfter",
	},
	{
		"Funds: give a retry with another ref the first one's record", "core/schema/request_funds.go",
		" || r.Ref != debit.Ref",
		"",
	},
	{
		"Funds: accept a bet that its account could not pay for", "core/ledger/market.go",
		"case req.Heard.Outcome == schema.Rejected:",
		"case req.Heard.Reason == schema.AccountFrozen:",
	},
	{
		"Funds: name no debit in a bet's record", "core/ledger/market.go",
		"req.Ref, req.Heard.Stamp",
		"req.Ref, schema.Stamp{Shard: req.Heard.Stamp.Shard, Epoch: req.Heard.Stamp.Epoch}",
	},
	{
		"Funds: let a bet begin a statement", "core/ledger/account.go",
		"rec.Position = 0 //",
		"_ = rec //",
	},
	{
		"Funds: wait by the applied balance, and not the draft's", "core/ledger/draft_funds.go",
		"\tamount := req.Sum()\n",
		"\ta, amount := d.ledger.Funds.accounts.get(req.Account), req.Sum()\n",
	},
	{
		"Funds: reject what open debits could pay for exactly", "core/ledger/account.go",
		"amount <= a.balance+a.held",
		"amount < a.balance+a.held",
	},
	{
		"Funds: park no withdrawal", "core/schema/request_funds.go",
		"return r.Op == Withdraw || r.Op == Debit",
		"return r.Op == Debit",
	},
	{
		"Funds: decide a parked request without finding its key again", "core/service/parked.go",
		"c.start(&leaving[i])",
		"c.decide(&leaving[i], leaving[i].from)",
	},
	{
		"Funds: keep an earlier epoch's parked requests", "core/service/calls.go",
		"c.parked = parked{}",
		"_ = c.parked",
	},

	// One round trip.
	{
		"Funds: let a call keep the verdict of an unreleased debit", "core/service/one_trip.go",
		"return sv.decide(&paid, from)",
		`if w := &sv.calls.waiting.calls; from == sv.cfg.Self && w.Len() > 0 && w.At(w.Newest()).Slab != nil {
			var waits call.Call
			if w.At(w.Newest()).Read(&waits); waits.Request.Key == paid.Key {
				waits.Request = paid
				w.At(w.Newest()).Ref = SlabOf(&waits).At(0)
			}
		}
		return sv.decide(&paid, from)`,
	},
	{
		"Funds: park no bet that shares its account's shard", "core/service/one_trip.go",
		" || draft.MustWait(&debit)",
		"",
	},
	{
		"Funds: debit again in the market's own shard", "core/service/one_trip.go",
		"presence == ledger.Absent &&",
		"presence != ledger.Forgotten &&",
	},
	{
		"Funds: overlook a debit in flight in the market's own shard", "core/service/one_trip.go",
		" && !draft.Has(&debit.Key)",
		"",
	},
	{
		"Funds: debit a bet whose record is in flight", "core/service/one_trip.go",
		"if draft.Has(&bet.Key) {",
		"if false {",
	},

	// Doomed bets.
	{
		"Funds: reject a bet on a suspended market unpaid", "core/ledger/unpaid.go",
		"m.status != schema.Closed",
		"m.status == schema.Open",
	},
	{
		"Funds: compare an unpaid record with a rival's terms", "core/service/doomed.go",
		"return sent.OtherTerms &&",
		"return false &&",
	},

	// Statuses, deposits and withdrawals.
	{
		"Funds: let a withdrawal pass a freeze", "core/ledger/account.go",
		"return a.status == schema.Frozen ||",
		"return a.status == schema.Frozen && op == schema.Debit ||",
	},
	{
		"Funds: let a bet pass a self-exclusion", "core/ledger/account.go",
		" || a.status == schema.Excluded && op == schema.Debit",
		"",
	},
	{
		"Funds: keep an excluded customer's money", "core/ledger/account.go",
		"a.status == schema.Excluded && op == schema.Debit",
		"a.status == schema.Excluded",
	},
	{
		"Funds: let a late reopen end a later exclusion", "core/ledger/stops.go",
		"case len(s.inForce) == 1:",
		"case len(s.inForce) >= 1:",
	},
	{
		"Funds: let a withdrawal pass a halt", "core/service/policy.go",
		"both(mayWithdraw, hasRoomForAccount)",
		"hasRoomForAccount",
	},
	{
		"Funds: let a withdrawal's retry meet a deposit", "core/schema/validate.go",
		"return rec.Op != r.Op || rec.Amount != r.Amount",
		"return rec.Amount != r.Amount",
	},
	{
		"Funds: bound each account's deposits, and not the shard's", "core/ledger/draft_funds.go",
		"d.roomFor(req.Amount)",
		"d.roomFor(req.Amount)+d.deposited-a.balance",
	},
	{
		"Funds: lose an account's status in a checkpoint", "core/ledger/checkpoint_account.go",
		"wire.Uint(b, a.status)",
		"wire.Uint(b, schema.Open)",
	},

	// Stamps.
	{
		"Funds: take a request older than the forgotten debits", "core/ledger/statements.go",
		"if stamp.Before(ts.forgottenUpTo",
		"if false && stamp.Before(ts.forgottenUpTo",
	},
	{
		"Funds: keep the last forgotten stamp, and not the newest", "core/ledger/transfers.go",
		"ts.forgottenUpTo.raise(oldest.by)",
		"*ts.forgottenUpTo.with(oldest.by.Shard) = oldest.by",
	},
	{
		"Funds: forget the forgotten stamps in a restart", "core/ledger/checkpoint_funds.go",
		"stamps{ts.closedUpTo.clone()}",
		"stamps{}",
	},
	{
		"Funds: forget the credited stamps in a restart", "core/ledger/checkpoint_funds.go",
		"ts.creditedUpTo = readStamps(&r)",
		"readStamps(&r)",
	},
	{
		"Funds: stamp with the newest entry's epoch, applied or not", "core/service/service.go",
		"Shard: sv.cfg.Shard, Epoch: sv.replica.AppliedEpoch()",
		"Shard: sv.cfg.Shard, Epoch: sv.replica.Epoch()",
	},

	// Refunds and the sweep.
	{
		"Funds: refund no aborted bet", "core/ledger/draft_funds.go",
		"heard.Outcome == schema.Accepted {",
		"heard.Outcome != schema.Rejected {",
	},
	{
		"Funds: refund a debit because a lookup found no bet", "core/service/sweeper.go",
		"if a.Code == call.OK && s.mayClose",
		"if !a.Code.Undecided() && s.mayClose",
	},
	{
		"Funds: close a transfer on an undecided answer", "core/service/sweeper.go",
		"if a.Code == call.OK && s.mayClose",
		"if a.Code != call.NotFound && s.mayClose",
	},
	{
		"Funds: close a transfer whose closing is in flight", "core/ledger/draft_funds.go",
		"if t == nil || !d.IsOpen(t) {",
		"if t == nil {",
	},
	{
		"Funds: inherit a refund, and leave its debit open", "core/ledger/draft_funds.go",
		"\t\tdebit.closingIn = d.number\n",
		"",
	},
	{
		"Funds: leave an earlier owner's transfers unswept", "core/service/sweeper.go",
		"range owner.ledger.Funds.Transfers() {",
		"range owner.ledger.Funds.Transfers()[:0] {",
	},
	{
		"Funds: start a debit's three seconds again under each owner", "core/service/sweeper.go",
		"Mono.Add(-age)",
		"Mono.Add(0 * age)",
	},
	{
		"Funds: resolve an open debit at the first sweep", "core/service/sweeper.go",
		"Since(c.since) >= resolveAfter",
		"Since(c.since) >= sweepEvery/2",
	},
	{
		"Funds: start a bet's two seconds again after its debit", "core/service/queue.go",
		"if q.Deadline == 0 {",
		"if true {",
	},
	{
		"Funds: go on debiting for a market that has stopped", "core/service/sweeper.go",
		`l.blamed[""] < maxOverdue && `,
		"",
	},

	// Credits.
	{
		"Funds: take the newest credit for a new one", "core/ledger/statements.go",
		"ts.creditedUpTo.of(stamp.Shard).Before(stamp)",
		"!stamp.Before(ts.creditedUpTo.of(stamp.Shard))",
	},
	{
		"Funds: send a credit with its sender's newest stamp", "core/service/sweeper.go",
		"req = c.CreditRequest(here)",
		"req = c.CreditRequest(here)\n\t\treq.Heard.Stamp = s.owner.stamp()",
	},
	{
		"Funds: reverse a payout before it is credited", "core/service/policy_funds.go",
		"sv.draft.AwaitsCredit(req)",
		"false",
	},
	{
		"Funds: reverse a payout twice", "core/ledger/tally.go",
		"rec.Tagged == t.loweredBy() &&",
		"rec.Tagged == schema.KindRelease &&",
	},
	{
		"Funds: keep a reversed payout among those paid", "core/ledger/reversal.go",
		"rec.paidOut -= rec.Amount",
		"",
	},
	{
		"Funds: answer a release before it is credited", "core/service/payments.go",
		"record.Settles() &&",
		"record.Settles() && record.Tagged != schema.KindRelease &&",
	},
	{
		"Funds: answer a payout's resolve before it is credited", "core/service/payments.go",
		"record.Settles() && !req.Local",
		"record.Settles() && req.Op != schema.Resolve && !req.Local",
	},
	{
		"Funds: say where a payout's settlement is durable", "core/service/payments.go",
		"t.Packed, t.Entry)",
		"t.Packed, c.ledger.Applied())",
	},
	{
		"Funds: pay an account that has a statement and no deposit", "core/ledger/account.go",
		"Opened: a.opened",
		"Opened: true",
	},
	{
		"Funds: believe any replica that an account is unknown", "core/service/payments.go",
		"case !sent.AskedOwner:",
		"case !sent.AskedOwner && a.Code.Undecided():",
	},
	{
		"Funds: pay a funded account from plain escrow", "core/ledger/settle.go",
		"case !covers(escrow, req.Amount, ",
		"case !covers(m.escrow+m.funded, req.Amount, ",
	},
	{
		"Funds: take a plain bet on a funded-only market", "core/ledger/market.go",
		"case (m.rules.FundedOnly || g.fundedOnly) &&",
		"case false &&",
	},

	// Reconciling.
	{
		"Funds: hold no withdrawal while reconciling", "core/service/reconcile.go",
		"return req.Op == schema.Withdraw",
		"return false",
	},
	{
		"Funds: hold no resolve while reconciling", "core/service/reconcile.go",
		"!req.Rebuilt && !sweeps(req)",
		"!req.Rebuilt && req.Op != schema.Resolve",
	},
	{
		"Funds: close a market before its bets are back", "core/service/reconcile.go",
		", req.Op == schema.SetStatus && req.Status == schema.Closed:",
		":",
	},
	{
		"Funds: create a lost market before its bets are refunded", "core/service/reconcile.go",
		"case req.Op == schema.Create, ",
		"case ",
	},
	{
		"Funds: count every refund as undone", "core/ledger/repair.go",
		"if !rec.Rebuilt || !rec.Undoes() {",
		"if !rec.Undoes() {",
	},
	{
		"Funds: forget what was undone in a restart", "core/ledger/checkpoint_account.go",
		"f.undone.Set(id, ",
		"new(Undoings).Set(id, ",
	},
	{
		"Funds: end reconciling once the stakes agree", "core/service/reconcile.go",
		"|| ours == mirror",
		"|| ours.Stakes == mirror.Stakes",
	},
	{
		"Funds: reject a rebuilt bet for the salvage's halt", "core/ledger/market.go",
		"case req.Rebuilt && m.live() && fits(",
		"case false && fits(",
	},
	{
		"Funds: credit a rebuilt payout again", "core/ledger/transfers.go",
		"return !rec.Rebuilt && (",
		"return !(rec.Rebuilt && rec.OnStatement()) && (",
	},
	{
		"Funds: give an account's versions again after a salvage", "core/ledger/account.go",
		"1 + a.changes + h.leaps",
		"1 + a.changes",
	},
}

func init() {
	maps.Copy(caughtBy, map[string]tests{
		"Funds: bound each account's deposits, and not the shard's":    script("funds-no-overflow"),
		"Funds: forget the forgotten stamps in a restart":              script("funds-a-request-older-than-memory"),
		"Funds: keep the last forgotten stamp, and not the newest":     script("funds-a-request-older-than-memory"),
		"Funds: forget the credited stamps in a restart":               script("funds-repeated-credit-and-refund"),
		"Funds: start a debit's three seconds again under each owner":  script("funds-nothing-is-stranded"),
		"Funds: start a bet's two seconds again after its debit":       script("funds-one-deadline"),
		"Funds: let a call keep the verdict of an unreleased debit":    script("funds-in-one-shard"),
		"Funds: debit a bet whose record is in flight":                 script("funds-in-one-shard"),
		"Funds: close a market before its bets are back":               script("funds-a-trader-races-the-repair"),
		"Funds: create a lost market before its bets are refunded":     script("funds-a-trader-races-the-repair"),
		"Funds: forget what was undone in a restart":                   script("funds-a-trader-races-the-repair"),
		"Funds: stamp with the newest entry's epoch, applied or not":   {"core/service", "TestAStampCovers"},
		"Funds: decide a parked request without finding its key again": {"core/service", "TestAParkedDebitWhoseKey"},
		"Funds: go on debiting for a market that has stopped":          {"core/service", "TestAShardThatClosesNoTransfers"},
		"Funds: hold no withdrawal while reconciling":                  {"core/service", "TestAfterALossNothingIs"},
		"Funds: compare an unpaid record with a rival's terms":         {"core/service", "TestOnlyOtherTerms"},
		"Funds: hold no resolve while reconciling":                     {"core/service", "TestAfterALossNothingIs"},
	})
}
