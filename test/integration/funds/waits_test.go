package funds

import (
	"cmp"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-odds/homeward/client"
	"github.com/kestrel-odds/homeward/internal/core/schema"
	"github.com/kestrel-odds/homeward/internal/lab/knownissue"
	"github.com/kestrel-odds/homeward/internal/lab/rig"
	"github.com/kestrel-odds/homeward/internal/ops/books"
	"github.com/kestrel-odds/homeward/internal/ops/payments"
	"github.com/kestrel-odds/homeward/test/harness"
)

// markAsRival writes what another file's run does to take a turn ("ask") or to give it up ("left").
func (b *bank) markAsRival(rota, step string) {
	b.t.Helper()
	b.want("ABORTED", client.Resolve{Market: rota, Account: "homeward", RequestID: step + ":file:rival:0", Kind: client.KindPayout})
}

// The rival does what the command of 88e2db18 does after its check: it takes the one turn of all deposits, and pays.
func TestAFileOfDepositsWaitsForAnOlderCommandInAnotherBatch(t *testing.T) {
	b := open(t, oneOfEach)
	b.markAsRival(schema.DepositsRota, "ask")
	wantHeldUp(t, b.depositIn("saved", "7", quietly, "north.ana"))
	harness.Must(t, b.depositIn("text", "card-7", quietly, "north.bo"))
	b.accept(client.Deposit{Account: "north.ana", RequestID: "007", Amount: 100})
	b.markAsRival(schema.DepositsRota, "left")
	if err := b.depositIn("saved", "7", quietly, "north.ana"); !strings.Contains(fmt.Sprint(err), "give --others 100") {
		t.Errorf("the copy ended with %v", err)
	}
	b.awaitBalance("north.ana", 100)
}

// A replay of the turns is read in pages, which must reach back to the holder's mark.
func TestATurnIsSeenBehindManyOtherRecords(t *testing.T) {
	b := open(t, oneOfEach)
	b.markAsRival(schema.DepositsRota, "ask")
	for n := range 20 {
		b.want("ABORTED", client.Resolve{Market: schema.DepositsRota, Account: "homeward", RequestID: fmt.Sprintf("ask:other:r%d:0", n), Kind: client.KindPayout})
		b.want("UNKNOWN_MARKET", bet(schema.DepositsRota, "homeward", fmt.Sprint("b", n), 1))
		if runs := wantHeldUp(t, b.depositIn("may", "7", quietly, "north.ana")); runs != "rival" {
			t.Fatalf("the turn is that of %s", runs)
		}
	}
}

func wantLossAwaited(t *testing.T, err error) {
	t.Helper()
	if !strings.Contains(fmt.Sprint(err), "run homeward books resend to its end") {
		t.Errorf("the file ended with %v, and should have waited for what was lost", err)
	}
}

// salvageAndReconcile is for a ledger that may have only plain accounts, whose status says nothing of a hold.
func (b *bank) salvageAndReconcile() {
	b.salvageUntil("Betting is halted")
	harness.Await(b.t, "every shard to be on hold", func() error {
		report, err := books.Check(b.t.Context(), b.sdk, nil)
		return cmp.Or(err, harness.Expect(err == nil && report.EveryShardOnHold(), "some are not"))
	})
}

func TestNoFileIsPaidBetweenAResendThatFailedAndItsNextRun(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes a salvage")
	}
	for _, account := range []string{"north.a", "plain"} {
		t.Run(account, func(t *testing.T) {
			b := open(t, rig.Options{Nodes: 2, Copies: 1, Shards: 1})
			if client.Funded(account) {
				b.accept(client.Deposit{Account: account, RequestID: "card", Amount: 2000})
			}
			for _, market := range []string{"north.listed", "north.forgotten"} {
				b.create(market)
				b.accept(bet(market, account, "b", 1000))
			}
			b.beginLosing()
			lost := func(market string) string { return fmt.Sprintf("payout,%s,%s,win-1,400,\n", market, account) }
			correct := func(market string, q payments.Queueing) error {
				return b.pay(t.Context(), "payouts", market, []line{{account, "right-1", 450}}, 450, q, quietly)
			}
			b.accept(client.Payout{Market: "north.listed", Account: account, RequestID: "win-1", Amount: 400})
			b.salvageAndReconcile()

			waited := make(chan error, 1)
			go func() { waited <- correct("north.listed", payments.Queueing{Wait: 5 * time.Minute}) }()
			b.command(fails, b.resend(withReversals+lost("north.listed")+"reversal,north.listed,"+account+",undo,,mistyped\n"), "line 3")
			wantLossAwaited(t, correct("north.listed", payments.Queueing{}))
			wantLossAwaited(t, correct("north.forgotten", payments.Queueing{}))
			b.command(succeeds, b.resend(withReversals+lost("north.listed")+lost("north.forgotten")))
			for _, err := range []error{<-waited, correct("north.forgotten", payments.Queueing{})} {
				if !strings.Contains(fmt.Sprint(err), "give --others 400") {
					t.Errorf("the correction ended with %v", err)
				}
			}
		})
	}
}

func TestOnlyFundedFilesWaitForAHoldWhoseHaltWasEndedByHand(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes a salvage")
	}
	b := open(t, rig.Options{Nodes: 2, Copies: 1, Shards: 1})
	b.create("north.m")
	b.accept(bet("north.m", "plain", "b", 1000))
	b.create("north.funded")
	b.accept(client.Deposit{Account: "north.cy", RequestID: "card", Amount: 100})
	b.accept(bet("north.funded", "north.cy", "b", 100))
	b.beginLosing()
	b.salvageAndReconcile()
	status, err := b.sdk.Status(t.Context())
	harness.Must(t, err)
	b.command(succeeds, "market reopen --all --halt "+status.Generation.Halt)

	harness.Must(t, b.pay(t.Context(), "payouts", "north.m", []line{{"plain", "win", 100}}, 100, payments.Queueing{}, quietly))
	wantLossAwaited(t, b.pay(t.Context(), "payouts", "north.funded", []line{{"north.cy", "win", 100}}, 100, payments.Queueing{}, quietly))
	wantLossAwaited(t, b.depositIn("may", "card", quietly, "north.ana"))
	b.command(succeeds, "books resend --nothing")
	harness.Must(t, b.pay(t.Context(), "payouts", "north.funded", []line{{"north.cy", "win", 100}}, 100, payments.Queueing{}, quietly))
	harness.Must(t, b.depositIn("may", "card", quietly, "north.ana"))
}

func TestAFundedMarketsVoidWaitsForAHoldWhoseHaltWasEndedByHand(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes a salvage")
	}
	known := knownissue.Open(t, "a-void-runs-during-a-hold")
	b := open(t, rig.Options{Nodes: 2, Copies: 1, Shards: 1})
	b.create("north.funded")
	b.accept(client.Deposit{Account: "north.cy", RequestID: "card", Amount: 100})
	b.accept(bet("north.funded", "north.cy", "b", 100))
	b.command(succeeds, "market close north.funded")
	b.beginLosing()
	b.salvageAndReconcile()
	status, err := b.sdk.Status(t.Context())
	harness.Must(t, err)
	b.command(succeeds, "market reopen --all --halt "+status.Generation.Halt)

	_, err = payments.Void(t.Context(), b.sdk, "north.funded", 0, payments.Queueing{}, quietly, func() error { return nil })
	if err == nil {
		known.Miss(true, "the void ran before what was lost had been put back")
		return
	}
	wantLossAwaited(t, err)
}
