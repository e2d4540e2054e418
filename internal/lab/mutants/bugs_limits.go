package main

import "maps"

// limitsBugs are those in accounts' limits and exclusions. To plant only them: go run ./internal/lab/mutants -only ^Limits
var limitsBugs = []bug{
	{
		"Limits: reject a bet over debits that may be refunded", "core/ledger/draft_funds.go",
		"req.Op == schema.Debit && ls.mustWait(amount, a.held)",
		"req.Op == schema.Debit && ls.mustWait(amount, 0)",
	},
	{
		"Limits: let a refund count", "core/ledger/limits.go",
		"rec.givesBackADebit() && rec.refunds < l.from()",
		"rec.givesBackADebit()",
	},
	{
		"Limits: give back a debit that no count has", "core/ledger/limits.go",
		"rec.refunds < l.from()",
		"rec.refunds == 0",
	},
	{
		"Limits: give back a release that no count has", "core/ledger/released_debit.go",
		"s.Tagged == schema.KindRefund || s.refunds != 0",
		"s.Tagged == schema.KindRefund",
	},
	{
		"Limits: let winnings pass a limit of zero", "core/schema/limits.go",
		"if limit == 0 {",
		"if limit < 0 {",
	},
	{
		"Limits: let a deposit pass for the payment of a false debt", "core/ledger/draft_funds.go",
		"a.refundsMayCover(1-amount)",
		"a.held < 0",
	},
	{
		"Limits: let an exclusion end a freeze", "core/ledger/account.go",
		"!joins || a.status != schema.Frozen",
		"!joins || a.status != 0",
	},
	{
		"Limits: keep a rise that a cut has cancelled", "core/ledger/limits.go",
		"ls[i].amount, ls[i+1].used = amount, 0",
		"ls[i].amount = amount",
	},
	{
		"Limits: never end a week", "core/ledger/limits.go",
		"case newDay && ",
		"case newDay && l.period() != schema.Weekly && ",
	},
	{
		"Limits: forget the counts in a restart", "core/ledger/limits_store.go",
		"zigzag(l.used))\n",
		"zigzag(l.used*int64(l.bits&riseBit)))\n",
	},
	{
		"Limits: end an exclusion before its time", "core/ledger/stops.go",
		"Until: rec.Until, Raised",
		"Raised",
	},
	{
		"Limits: judge by a clock that no majority agrees with", "core/service/policy_limits.go",
		"sv.intake.agreed || ledger.GuardOf(sv.draft).ClockFor(req, sv.intake.now) == ledger.AnyClock",
		"true",
	},
	{
		"Limits: count a bet by a clock that was frozen", "core/service/policy_limits.go",
		"return guard.LimitsBets(req.Account)",
		"return false",
	},
	{
		"Limits: place a bet after the day of its debit", "core/service/policy_limits.go",
		"sv.intake.now < req.Heard.PlaceBy(), debitsDayIsOver",
		"true, debitsDayIsOver",
	},
	{
		"Limits: check a debit's day by a clock that was frozen", "core/service/policy_limits.go",
		"return sv.now.Wall < req.Heard.PlaceBy()",
		"return false",
	},
	{
		"Limits: reject a bet by a clock that was frozen", "core/ledger/draft_limits.go",
		" && ls.leaveRoom(req.Sum())",
		"",
	},
	{
		"Limits: trust a frozen clock in the last of a day", "core/ledger/draft_limits.go",
		"!isLateInItsDay(max(now, a.time)) && ",
		"",
	},
	{
		"Limits: begin a cooling-off by a clock that was frozen", "core/service/policy_limits.go",
		"return guard.ClockFor(req, sv.now.Wall) == ledger.CheckedClock",
		"return false",
	},
}

func init() {
	maps.Copy(caughtBy, map[string]tests{
		"Limits: give back a release that no count has":              {"core/ledger", "TestAReleaseGivesRoom"},
		"Limits: let winnings pass a limit of zero":                  {"core/ledger", "TestALossLimitOfZero"},
		"Limits: let a deposit pass for the payment of a false debt": {"core/service", "TestADepositThatMayOnlySeem"},
		"Limits: let an exclusion end a freeze":                      {"core/ledger", "TestAFrozenCustomerIsExcluded"},
		"Limits: give back a debit that no count has":                {"core/ledger", "TestARefundGivesRoom"},
		"Limits: judge by a clock that no majority agrees with":      {"lab/sim", "TestAWrongClockDelays"},
		"Limits: count a bet by a clock that was frozen":             {"lab/sim", "TestAnOwnerThatWasFrozenCountsNo"},
		"Limits: place a bet after the day of its debit":             {"lab/sim", "TestAFrozenOwnerOfAnotherShard"},
		"Limits: check a debit's day by a clock that was frozen":     {"lab/sim", "TestAFrozenOwnerOfAnotherShard"},
		"Limits: reject a bet by a clock that was frozen":            {"lab/sim", "TestAFrozenOwnerOfAnotherShard"},
		"Limits: trust a frozen clock in the last of a day":          {"lab/sim", "TestAFrozenOwnerOfAnotherShard"},
		"Limits: begin a cooling-off by a clock that was frozen":     {"lab/sim", "TestAnOwnerThatWasFrozenShortens"},
	})
}
