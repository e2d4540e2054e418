package funds

import (
	"fmt"
	"strings"
	"testing"

	"github.com/kestrel-odds/homeward/client"
	"github.com/kestrel-odds/homeward/internal/lab/rig"
)

const derby, ana, bo, cy = "north.derby", "south.ana", "north.bo", "south.cy"

// payWrongly has three customers stake 100 each. Cy cashes out for 50, and Ana is paid the rest.
func (b *bank) payWrongly() {
	b.create(derby)
	for _, account := range []string{ana, bo, cy} {
		b.accept(client.Deposit{Account: account, RequestID: "card", Amount: 100})
		b.accept(bet(derby, account, "b", 100))
	}
	b.accept(client.Payout{Market: derby, Account: cy, RequestID: "cash-out", Amount: 50})
	b.accept(client.StatusChange{Market: derby, RequestID: "off", Status: client.Closed})
	b.accept(client.Payout{Market: derby, Account: ana, RequestID: "win", Amount: 250})
}

func TestAWrongResultIsCorrectedOnceAndWhatWasSpentIsADebt(t *testing.T) {
	b := open(t, oneOfEach)
	b.payWrongly()
	b.accept(client.Withdrawal{Account: ana, RequestID: "bank", Amount: 200})
	b.accept(client.AccountChange{Account: ana, RequestID: "inquiry", Status: client.AccountFrozen})

	const right = bo + ";win;250\n"
	resettle := func(wrong int, lines string) string {
		return fmt.Sprintf("market resettle %s --wrong %d --file %s", derby, wrong, b.file(lines))
	}
	b.command(fails, resettle(250, right), "nothing was sent", "cash-out", "--wrong 300")
	b.command(fails, resettle(250, cy+";cash-out;50\n"+bo+";win;251\n"), "nothing was sent")
	b.awaitBalance(ana, 50)

	b.command(succeeds, resettle(250, cy+";cash-out;50\n"+right), "took back 250")
	b.command(succeeds, resettle(250, cy+";cash-out;50\n"+right), "took back 0")
	b.awaitBalance(bo, 250)
	b.awaitBalance(cy, 50)
	if a := b.account(ana); a.Balance != 0 || a.Debt != 200 || b.escrow(derby) != 0 {
		t.Errorf("the escrow ends as %d, and the account as %v", b.escrow(derby), a)
	}
	b.command(succeeds, "books check", ana, "a payout that was reversed")
	b.want("ALREADY_REVERSED", client.Reversal{Market: derby, Account: ana, RequestID: "again", PayoutRequestID: "win"})
	b.command(fails, "market reverse "+derby+" "+ana+" never", "unknown payout")

	// The first result stands after all, but its payout is spent as a key.
	b.command(fails, resettle(250, cy+";cash-out;50\n"+ana+";win;250\n"), "nothing was sent", "reversed")
}

func TestACashOutDoesNotBlockAVoid(t *testing.T) {
	b := open(t, oneOfEach)
	b.payWrongly()
	b.command(fails, "market void "+derby, "market resettle")
	b.command(succeeds, "bet get "+derby+" "+ana+" b --remaining", "100")
	b.command(succeeds, "market reverse "+derby+" "+cy+" cash-out") // As a run that was stopped leaves it.
	for range 2 {
		b.command(succeeds, "market resettle "+derby+" --wrong 300 --void")
	}
	for _, account := range []string{ana, bo, cy} {
		b.awaitBalance(account, 100)
	}
	if _, left, err := b.sdk.GetRemaining(t.Context(), client.Key{Market: derby, Account: ana, RequestID: "b"}); left != 0 || err != nil {
		t.Errorf("%d is left of a void bet, with the error %v", left, err)
	}
	b.command(succeeds, "books check")
}

func TestTwoResettlementsAtOnceReverseEachPayoutOnce(t *testing.T) {
	const winners = 2000
	b := open(t, oneOfEach)
	b.create(derby)
	b.accept(client.Deposit{Account: ana, RequestID: "card", Amount: winners}, client.Deposit{Account: bo, RequestID: "card", Amount: 1})
	b.accept(bet(derby, ana, "b", winners))
	var wrong strings.Builder
	for i := range winners {
		fmt.Fprintf(&wrong, "%s;win-%d;1\n", ana, i)
	}
	b.command(succeeds, "market payout "+derby+" --file "+b.file(wrong.String()))

	ends := make(chan error)
	for range 2 {
		go func() {
			_, err := b.sdk.ReversePayouts(t.Context(), derby, nil, nil)
			ends <- err
		}()
	}
	for range 2 {
		if err := <-ends; err != nil {
			t.Error(err)
		}
	}
	if a := b.account(ana); a.Balance != 0 || a.Debt != 0 || b.escrow(derby) != winners {
		t.Errorf("the escrow ends as %d, and the account has %d and owes %d", b.escrow(derby), a.Balance, a.Debt)
	}
}

// The whole story is lost. Ana withdrew her cash-out and a wrong payout together, and Bo then withdrew the right one.
func TestResendPutsBackACorrectionAndItsDebt(t *testing.T) {
	b := open(t, rig.Options{Nodes: 2, Copies: 1, Shards: 1})
	const oaks, ana = "north.oaks", "north.ana"
	b.create(derby, oaks)
	b.accept(client.Deposit{Account: ana, RequestID: "card", Amount: 100}, client.Deposit{Account: bo, RequestID: "card", Amount: 107})
	b.accept(bet(derby, ana, "b", 100), bet(derby, bo, "b", 100), bet(oaks, bo, "b", 7))
	b.AwaitEveryCopy()
	b.Fault("kill", "south-1")
	b.salvageWithoutNorth()

	lines := []string{
		"withdrawal,,north.bo,bank,187,", "payout,north.derby,north.bo,right,180,", "reversal,north.derby,north.ana,undo,,wrong",
		"void,north.oaks,,,,", "reversal,north.oaks,north.bo,undo,,early", "payout,north.oaks,north.bo,early,5,",
		"withdrawal,,north.ana,bank,200,", "payout,north.derby,north.ana,cash-out,20,", "payout,north.derby,north.ana,wrong,180,",
	}
	resend := func(lines ...string) string {
		return b.resend("kind,market,account,request_id,amount,payout_request_id\n" + strings.Join(lines, "\n") + "\n")
	}
	b.command(fails, resend(lines[2]), "line 2", "its payout is not in the ledger")
	for range 2 {
		b.command(succeeds, resend(lines...))
	}
	if a := b.account(ana); a.Debt != 180 || b.escrow(derby) != 0 || b.escrow(oaks) != 0 {
		t.Errorf("the escrows end as %d and %d, and the account as %v", b.escrow(derby), b.escrow(oaks), a)
	}
	b.awaitBalance(bo, 0)
	b.command(succeeds, "books check")
}
