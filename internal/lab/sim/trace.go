package sim

import (
	"bytes"
	"fmt"
	"log/slog"
	"reflect"
	"strings"

	"github.com/kestrel-odds/homeward/internal/core/call"
	"github.com/kestrel-odds/homeward/internal/core/node"
	"github.com/kestrel-odds/homeward/internal/core/schema"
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
		p.logf("%v <- %v call %x: %v", p.id, f.From.Node, c.Tag, &clientCall{Request: c.Request()})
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
		return fmt.Sprintf("Forward %d requests", m.Len())
	case *shard.Renewal:
		line := fmt.Sprintf("Renewal %d %+v serving %v vouch %v", m.Round, m.Cursors, m.Serving, m.Vouch.Index)
		if m.Trim != nil {
			line += fmt.Sprintf(" seed %v", m.Trim.Point)
		}
		return line
	}
	return kindOf(body) + " " + strings.TrimPrefix(fmt.Sprintf("%+v", body), "&")
}

func kindOf(body shard.Body) string { return reflect.TypeOf(body).Elem().Name() }

var (
	opNames = [schema.Ops]string{schema.Place: "bet", schema.Resolve: "resolve", schema.Create: "create", schema.SetStatus: "set-status", schema.Get: "get", schema.Read: "read",
		schema.Halt: "halt", schema.AbortHalt: "abort-halt", schema.Resume: "resume", schema.ResumeFunds: "resume-funds",
		schema.Cancel: "cancel", schema.Release: "release", schema.PayOut: "pay-out", schema.Amend: "amend", schema.ReversePayout: "reverse", schema.GetRemaining: "get-remaining",
		schema.Deposit: "deposit", schema.Withdraw: "withdraw", schema.SetAccountStatus: "set-account-status", schema.Debit: "post", schema.Credit: "post", schema.Settle: "settle",
		schema.SetAccountLimit: "set-account-limit", schema.Agree: "agree", schema.Compare: "compare"}
	kindNames = map[schema.Kind]string{
		schema.KindRelease: "release ", schema.KindPayout: "payout ", schema.KindDebit: "debit ", schema.KindRefund: "refund ",
		schema.KindReleaseCredit: "release-credit ", schema.KindPayoutCredit: "credit ", schema.KindReleaseUndone: "release-reversal ", schema.KindPayoutUndone: "reversal ",
		schema.KindReversal: "payout-reversal ", schema.KindCharge: "charge ", schema.KindChargeUndone: "charge-refund ",
	}
	// reasonNames has those that concern funds.
	reasonNames = map[schema.Reason]string{
		schema.InsufficientFunds: " (insufficient funds)", schema.AccountFrozen: " (account frozen)", schema.UnknownAccount: " (unknown account)",
		schema.AccountLimit: " (account limit)", schema.InsufficientEscrow: " (insufficient escrow)", schema.TooMuchMoney: " (too much money)", schema.OverRelease: " (over release)",
		schema.UnknownPayout: " (unknown payout)", schema.AlreadyReversed: " (already reversed)",
	}
	outcomeNames = [...]string{schema.Accepted: "accepted", schema.Rejected: "rejected", schema.Aborted: "aborted"}
	codeNames    = [...]string{call.NotFound: "not found", call.Conflict: "conflict", call.Unavailable: "unavailable", call.Overloaded: "overloaded"}
)

func nameOf(key schema.Key) string {
	return fmt.Sprintf("%s%s/%.16s/%.8s", kindNames[key.Kind()], key.Market, key.Account, key.RequestID)
}

// outcome says in a few words what a client was told.
func outcome(a *call.Answer) string {
	switch {
	case a.Code != call.OK:
		return codeNames[a.Code]
	case a.Reading != nil && a.Reading.Debt > 0:
		return fmt.Sprintf("position=%d debt=%d held=%d", a.Reading.Position, a.Reading.Debt, a.Reading.Held)
	case a.Reading != nil && a.Reading.Opened:
		return fmt.Sprintf("position=%d balance=%d held=%d", a.Reading.Position, a.Reading.Balance, a.Reading.Held)
	case a.Reading != nil:
		return fmt.Sprintf("position=%d escrow=%d", a.Reading.Position, a.Reading.Escrow)
	}
	return fmt.Sprintf("%s durable=%v", describeRecord(a.Record.Unpack()), a.DurableIn)
}

func describeRecord(rec *schema.Record) string {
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
