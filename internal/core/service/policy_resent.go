package service

import (
	"github.com/kestrel-odds/homeward/internal/base/protocol"
	"github.com/kestrel-odds/homeward/internal/core/call"
	"github.com/kestrel-odds/homeward/internal/core/ledger"
	"github.com/kestrel-odds/homeward/internal/core/schema"
)

// resentRuleSince is the first protocol whose nodes keep the rule in ledger/hold.go, and can read its refusal and its part of a checkpoint.
const resentRuleSince protocol.Version = 15

// whyUnacceptable says, for each reason that a resent request can meet, what the operator may have left out.
var whyUnacceptable = map[schema.Reason]string{
	schema.InsufficientFunds: "its account has too little: list each deposit, payout, release and void that paid for it. " +
		"Write the rest off with a deposit only if none is missing, or the account gets that money twice",
	schema.InsufficientEscrow: "its market holds too little, and has lost no bet: list the reversal that made room for it",
	schema.AccountFrozen:      "its account is frozen, excluded or in debt, and funds are not on hold",
	schema.AccountLimit:       "it would pass a limit of its account, and funds are not on hold",
	schema.UnknownAccount:     "there is no such account: list the deposit that opened it",
	schema.UnknownMarket:      "there is no such market",
	schema.UnknownBet:         "its market has no such bet, and has lost none",
	schema.UnknownPayout:      "its payout is not in the ledger: list that too",
	schema.AlreadyReversed:    "its payout has been reversed under another request id",
	schema.OverRelease:        "its bet has less left",
	schema.MarketVoided:       "its market has been voided: list its reversal too",
	schema.MarketPaidOut:      "its market has a payout that stands: list the reversal of that",
	schema.TooMuchMoney:       "it would not fit in 64 bits",
	schema.EscrowFull:         "it would not fit in 64 bits",
}

// mayResend keeps a resent request's key free, where a rejection would use it up.
func mayResend(sv *Service, req *schema.Request) *Refusal {
	if !req.Resent {
		return nil
	}
	reason := ledger.HoldOf(sv.draft).WhyUnacceptable(req, sv.intake.now)
	if reason == 0 {
		return nil
	}
	why := &Refusal{Code: call.Unavailable, Detail: "it is not recorded, since " + whyUnacceptable[reason]}
	if !before(sv, resentRuleSince) {
		why.Subcode = call.Unacceptable
	}
	return why
}
