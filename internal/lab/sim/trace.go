package sim

import (
	"bytes"
	"fmt"
	"log/slog"
	"strings"

	"github.com/kestrel-odds/homeward/internal/core/ledger"
	"github.com/kestrel-odds/homeward/internal/core/node"
	"github.com/kestrel-odds/homeward/internal/core/shard"
)

// logger puts a node's own log into the trace.
func (n *machine) logger() *slog.Logger {
	if n.trace == nil {
		return slog.New(slog.DiscardHandler)
	}
	withoutTime := func(_ []string, a slog.Attr) slog.Attr {
		if a.Key == slog.TimeKey {
			return slog.Attr{}
		}
		return a
	}
	return slog.New(slog.NewTextHandler(logWriter{n}, &slog.HandlerOptions{ReplaceAttr: withoutTime}))
}

type logWriter struct{ *machine }

func (w logWriter) Write(line []byte) (int, error) {
	w.logf("%v logs %s", w.id, bytes.TrimSpace(line))
	return len(line), nil
}

// traceFrame leaves out heartbeats, which would be most of the trace.
func (p *process) traceFrame(f *node.Frame) {
	for _, m := range f.Messages {
		p.logf("%v <- %v epoch %d %s", p.replica(m.Shard), m.From, m.Epoch, describe(m.Body))
	}
	for _, c := range f.Calls {
		p.logf("%v <- %v call %x: %v", p.id, f.From.Node, c.Tag, &call{Request: c.Request})
	}
	for _, a := range f.Answers {
		p.logf("%v <- %v answer %x: %s %s", p.id, f.From.Node, a.Tag, outcome(&a.Answer), a.Answer.Detail)
	}
}

// describe puts a message on one line of a trace.
func describe(body shard.Body) string {
	switch m := body.(type) {
	case *shard.Append:
		return fmt.Sprintf("Append %d entries after %v %+v", len(m.Entries), m.Prev, m.Cursors)
	case *shard.Forward:
		return fmt.Sprintf("Forward %d requests", len(m.Requests))
	case *shard.Renewal:
		line := fmt.Sprintf("Renewal %d %+v serving %v vouch %v", m.Round, m.Cursors, m.Serving, m.Vouch.Index)
		if m.Trim != nil {
			line += fmt.Sprintf(" seed %v", m.Trim.Point)
		}
		return line
	}
	return kindOf(body) + " " + strings.TrimPrefix(fmt.Sprintf("%+v", body), "&")
}

func kindOf(body shard.Body) string { return strings.TrimPrefix(fmt.Sprintf("%T", body), "*shard.") }

var (
	opNames = [ledger.Ops]string{ledger.Place: "bet", ledger.Resolve: "resolve", ledger.Create: "create", ledger.SetStatus: "set-status", ledger.Get: "get", ledger.Read: "read",
		ledger.Halt: "halt", ledger.AbortHalt: "abort-halt", ledger.Resume: "resume", ledger.ResumeFunds: "resume-funds",
		ledger.Cancel: "cancel", ledger.Release: "release", ledger.PayOut: "pay-out", ledger.Amend: "amend",
		ledger.Deposit: "deposit", ledger.Withdraw: "withdraw", ledger.SetAccountStatus: "set-account-status", ledger.Debit: "post", ledger.Credit: "post", ledger.Settle: "settle",
		ledger.Agree: "agree", ledger.Compare: "compare"}
	kindNames = map[ledger.Kind]string{
		ledger.KindRelease: "release ", ledger.KindPayout: "payout ", ledger.KindDebit: "debit ", ledger.KindRefund: "refund ",
		ledger.KindReleaseCredit: "release-credit ", ledger.KindPayoutCredit: "credit ", ledger.KindReleaseReversal: "release-reversal ", ledger.KindPayoutReversal: "reversal ",
	}
	// reasonNames has those that concern funds.
	reasonNames = map[ledger.Reason]string{
		ledger.InsufficientFunds: " (insufficient funds)", ledger.AccountFrozen: " (account frozen)", ledger.UnknownAccount: " (unknown account)",
		ledger.InsufficientEscrow: " (insufficient escrow)", ledger.TooMuchMoney: " (too much money)", ledger.OverRelease: " (over release)",
	}
	outcomeNames = [...]string{ledger.Accepted: "accepted", ledger.Rejected: "rejected", ledger.Aborted: "aborted"}
	codeNames    = [...]string{shard.NotFound: "not found", shard.Conflict: "conflict", shard.Unavailable: "unavailable", shard.Overloaded: "overloaded"}
)

func nameOf(key ledger.Key) string {
	return fmt.Sprintf("%s%s/%.16s/%.8s", kindNames[key.Kind()], key.Market, key.Account, key.RequestID)
}

// outcome says in a few words what a client was told.
func outcome(a *shard.Answer) string {
	switch {
	case a.Code != shard.OK:
		return codeNames[a.Code]
	case a.Reading != nil && a.Reading.Debt > 0:
		return fmt.Sprintf("position=%d debt=%d held=%d", a.Reading.Position, a.Reading.Debt, a.Reading.Held)
	case a.Reading != nil && a.Reading.Opened:
		return fmt.Sprintf("position=%d balance=%d held=%d", a.Reading.Position, a.Reading.Balance, a.Reading.Held)
	case a.Reading != nil:
		return fmt.Sprintf("position=%d escrow=%d", a.Reading.Position, a.Reading.Escrow)
	}
	return fmt.Sprintf("%s durable=%v", describeRecord(&a.Record), a.DurableIn)
}

func describeRecord(rec *ledger.Record) string {
	line := fmt.Sprintf("%s%s position=%d", outcomeNames[rec.Outcome], reasonNames[rec.Reason], rec.Position)
	if rec.Amount != 0 {
		line += fmt.Sprintf(" amount=%d", rec.Amount)
	}
	if rec.OnStatement() {
		line += fmt.Sprintf(" balance=%d", rec.Balance)
	}
	if rec.Rebuilt {
		line += " rebuilt"
	}
	return line
}
