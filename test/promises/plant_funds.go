package main

import (
	"maps"
	"slices"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
	"google.golang.org/protobuf/proto"
)

// fundsSpoilings each break one rule, in a copy of books that pass.
var fundsSpoilings = map[string]func(*Books){
	"no-overdraft":       editEntries(entryWas(withdrawal, pb.Reason_REASON_INSUFFICIENT_FUNDS), func(e *pb.Entry) { e.Outcome = pb.Outcome(accepted) }),
	"statements-add-up":  editEntries(entryWas(credit, 0), func(e *pb.Entry) { e.Balance++ }),
	"money-is-conserved": editEntries(entryWas(deposit, 0), func(e *pb.Entry) { e.Amount++ }),
	"halves-match":       editEntries(entryWas(credit, 0), func(e *pb.Entry) { e.Amount-- }),
	"money-moves-once":   editEntries(entryWas(refund, 0), func(e *pb.Entry) { e.Kind = debit }),
	"stale-reopen-fails": editEntries(entryWas(statusChange, 0), func(e *pb.Entry) { e.AccountVersion = 1 }),
	"deposits-go-on":     editEntries(entryWas(deposit, 0), func(e *pb.Entry) { e.Outcome = pb.Outcome(rejected) }),
	"held-money-rejects-nothing": editEntries(entryWas(withdrawal, 0), func(e *pb.Entry) {
		e.Outcome, e.Reason = pb.Outcome(rejected), pb.Reason_REASON_INSUFFICIENT_FUNDS
	}),
	// These change only the market's half, so it takes the clients' times to catch them.
	"exclusion-holds":         redecide(kindBet, pb.Reason_REASON_ACCOUNT_FROZEN, 0),
	"frozen-is-the-reason":    redecide(kindBet, pb.Reason_REASON_ACCOUNT_FROZEN, pb.Reason_REASON_TOO_LATE),
	"frozen-only-if-so":       redecide(kindBet, pb.Reason_REASON_TOO_LATE, pb.Reason_REASON_ACCOUNT_FROZEN),
	"money-is-spendable":      redecide(kindBet, pb.Reason_REASON_TOO_LATE, pb.Reason_REASON_INSUFFICIENT_FUNDS),
	"payout-opens-no-account": redecide(kindPayout, 0, pb.Reason_REASON_UNKNOWN_ACCOUNT),
	"escrows-are-apart":       redecide(kindPayout, pb.Reason_REASON_INSUFFICIENT_ESCROW, 0),
	"funded-only-holds": func(b *Books) {
		for _, m := range b.Markets {
			m.Rules = &pb.Rules{FundedOnly: true}
		}
	},
	"nothing-stays-held":   editAccounts(func(a *pb.ReadAccountResponse) { a.Held++ }),
	"shortfalls-are-named": editAccounts(func(a *pb.ReadAccountResponse) { a.Debt++ }),
	"halt-stops-money":     func(b *Books) { b.Halts = [][2]Tick{{0, unanswered}} },
	"owner-read-is-fresh": func(b *Books) {
		for i := range b.Reads {
			b.Reads[i].Sent += 10 * second
		}
	},
	"safe-money-is-kept": func(b *Books) {
		b.Owed = b.Tries
		editEntries(entryWas(deposit, 0), func(e *pb.Entry) { e.RequestId += "x" })(b)
	},
}

// limitSpoilings are the same for books that have limits and reversals, in a cluster that takes only funded bets.
var limitSpoilings = map[string]func(*Books){
	"no-limit-is-passed": editEntries(entryWas(debit, overLimit), func(e *pb.Entry) { e.Outcome, e.Reason = pb.Outcome(accepted), 0 }),
	"limit-rejects-truly": editEntries(entryWas(limitChange, 0), func(e *pb.Entry) {
		if e.Limit.Amount != nil {
			*e.Limit.Amount += coin
		}
	}),
	"rises-wait-and-cuts-do-not": editEntries(entryWas(limitChange, 0), func(e *pb.Entry) { e.Limit.AppliesAt = nil }),
	"limits-are-read-truly":      editEntries(entryWas(credit, 0), func(e *pb.Entry) { e.Amount++ }),
	"entries-are-dated-truly":    editEntries(entryWas(limitChange, 0), func(e *pb.Entry) { e.DecidedAt.Seconds -= 2 }),
	"exclusion-lasts-its-term":   editEntries(func(e *pb.Entry) bool { return e.Until != nil }, func(e *pb.Entry) { e.Until.Seconds++ }),
	"exclusion-can-be-ended":     editEntries(func(e *pb.Entry) bool { return e.Until != nil }, func(e *pb.Entry) { e.Until.Seconds-- }),
	"reversed-at-most-once":      redecide(kindReversal, pb.Reason_REASON_ALREADY_REVERSED, 0),
	"reversal-rejects-truly":     redecide(kindReversal, 0, pb.Reason_REASON_UNKNOWN_PAYOUT),
	"halves-match":               editEntries(entryWas(reversal, 0), func(e *pb.Entry) { e.Amount-- }),
	"no-overdraft":               editEntries(entryWas(deposit, 0), func(e *pb.Entry) { e.Debt++ }),
	"deposits-go-on":             editEntries(entryWas(deposit, 0), func(e *pb.Entry) { e.Outcome, e.Reason = pb.Outcome(rejected), overLimit }),
	"deadlines-hold":             redecide(kindBet, pb.Reason_REASON_TOO_LATE, 0),
	"a-deposit-ends-plain-bets":  redecide(kindBet, pb.Reason_REASON_FUNDED_ONLY, 0),
}

var midnightSpoilings = map[string]func(*Books){
	"no-bet-counts-in-a-day-that-is-over": editEntries(entryWas(debit, 0), func(e *pb.Entry) { e.DecidedAt.Seconds -= 3 }),
}

// entryWas matches entries by their reason, or with none those that were accepted.
func entryWas(kind pb.EntryKind, reason pb.Reason) func(*pb.Entry) bool {
	return func(e *pb.Entry) bool { return e.Kind == kind && e.Reason == reason }
}

func editEntries(match func(*pb.Entry) bool, edit func(*pb.Entry)) func(*Books) {
	return func(b *Books) {
		b.each(func(*pb.Record) {}, func(e *pb.Entry) {
			if match(e) {
				edit(e)
			}
		})
	}
}

func editAccounts(edit func(*pb.ReadAccountResponse)) func(*Books) {
	return func(b *Books) {
		for _, a := range b.Accounts {
			edit(a)
		}
	}
}

// redecide gives records another reason. To have none is to be accepted.
func redecide(kind pb.RecordKind, from, to pb.Reason) func(*Books) {
	return func(b *Books) {
		b.each(func(r *pb.Record) {
			if r.Kind != kind || r.Reason != from || uint8(r.Outcome) == aborted {
				return
			}
			if r.Outcome, r.Reason = pb.Outcome(rejected), to; to == 0 {
				r.Outcome = pb.Outcome(accepted)
			}
		}, func(*pb.Entry) {})
	}
}

// plantInBooks reports a rule as breached only if it caught the error that was planted for it.
func plantInBooks(b *Books, spoilings map[string]func(*Books), expect expecter) {
	for planted, spoil := range spoilings {
		spoilt := *b
		spoilt.Reads, spoilt.Accounts, spoilt.Markets = slices.Clone(b.Reads), maps.Clone(b.Accounts), maps.Clone(b.Markets)
		for id, a := range b.Accounts {
			spoilt.Accounts[id] = proto.CloneOf(a)
		}
		for id, m := range b.Markets {
			spoilt.Markets[id] = proto.CloneOf(m)
		}
		spoil(&spoilt)
		only := func(rule string, so bool, format string, args ...any) bool {
			return so || rule == planted && expect(rule, so, format, args...)
		}
		checkBooks(&spoilt, only)
		judgeBooksCheck(&spoilt, "", true, only)
	}
}
