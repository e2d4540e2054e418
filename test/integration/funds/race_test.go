package funds

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/kestrel-odds/homeward/client"
	"github.com/kestrel-odds/homeward/internal/ops/payments"
	"github.com/kestrel-odds/homeward/internal/ops/resend"
	"github.com/kestrel-odds/homeward/test/harness"
)

func TestAFileAndItsSavedCopyThatRunAtOncePayOnce(t *testing.T) {
	b := open(t, oneOfEach)
	b.create("north.final")
	b.accept(client.Deposit{Account: "north.ana", RequestID: "card", Amount: 1000})
	b.accept(bet("north.final", "north.ana", "b", 1000))
	pay := func(id string, report func(payments.Progress)) {
		f, err := payments.ReadPayouts(strings.NewReader(payments.Header+"\nnorth.ana,"+id+",100\n"), "north.final", payments.Options{Total: 100})
		harness.Must(t, err)
		_, err = f.Pay(t.Context(), b.sdk, report)
		t.Logf("the file with %s ends with %v", id, err) // Either may be refused.
	}
	pay("007", func(p payments.Progress) {
		if isCheckedAndUnsent := !p.Checking && p.Done == 0; isCheckedAndUnsent {
			pay("7", func(payments.Progress) {})
		}
	})
	if paid := 1000 - b.escrow("north.final"); paid != 100 {
		t.Errorf("%d was paid, of the 100 that is owed", paid)
	}
}

func TestAFileIsCheckedAgainIfAnotherWasPaidDuringItsCheck(t *testing.T) {
	b := open(t, oneOfEach)
	b.stake("north.a")
	pay := b.payers("north.a", "north.a")["payouts"]
	payCopy := sync.OnceFunc(func() { harness.Must(t, pay(t.Context(), []string{"7"}, payments.Queueing{}, quietly)) })
	if err := pay(t.Context(), []string{"007"}, payments.Queueing{}, func(payments.Progress) { payCopy() }); !strings.Contains(fmt.Sprint(err), "does not explain") {
		t.Errorf("the file that was overtaken ended with %v", err)
	}
	harness.Must(t, pay(t.Context(), []string{"7", "8"}, payments.Queueing{}, quietly))
	b.awaitBalance("north.a", 200)
}

// payer makes a file of payments of 100 to one account, in one of the four ways.
type payer func(ctx context.Context, ids []string, q payments.Queueing, report func(payments.Progress)) error

// payers gives each file of deposits a batch of its own, so that only its spelling can give a copy away.
func (b *bank) payers(market, account string) map[string]payer {
	return b.payersIn("", market, account)
}

func (b *bank) payersIn(batch, market, account string) map[string]payer {
	table := func(header, format string, ids []string) *strings.Reader {
		for _, id := range ids {
			header += "\n" + fmt.Sprintf(format, account, id)
		}
		return strings.NewReader(header + "\n")
	}
	options := func(ids []string, q payments.Queueing) payments.Options {
		return payments.Options{Total: 100 * int64(len(ids)), Queueing: q}
	}
	resent := func(format string) payer {
		return func(ctx context.Context, ids []string, q payments.Queueing, _ func(payments.Progress)) error {
			f, err := resend.Read(table(resend.Header, format, ids), len(ids))
			if err != nil {
				return err
			}
			f.Queueing = q
			_, err = f.Send(ctx, b.sdk, true)
			return err
		}
	}
	return map[string]payer{
		"payouts": func(ctx context.Context, ids []string, q payments.Queueing, report func(payments.Progress)) error {
			f, err := payments.ReadPayouts(table(payments.Header, "%s,%s,100", ids), market, options(ids, q))
			if err == nil {
				_, err = f.Pay(ctx, b.sdk, report)
			}
			return err
		},
		"deposits": func(ctx context.Context, ids []string, q payments.Queueing, report func(payments.Progress)) error {
			f, err := payments.ReadDeposits(table(payments.Header, "%s,%s,100", ids), cmp.Or(batch, fmt.Sprint(account, ids)), options(ids, q))
			if err == nil {
				_, err = f.Make(ctx, b.sdk, report)
			}
			return err
		},
		"resent payouts":  resent("payout," + market + ",%s,%s,100"),
		"resent deposits": resent("deposit,,%s,%s,100"),
	}
}

// stake leaves an account empty, and a market of the same name with all its money.
func (b *bank) stake(name string) {
	b.create(name)
	b.accept(client.Deposit{Account: name, RequestID: "card", Amount: 100_000})
	b.accept(bet(name, name, "b", 100_000))
}

func quietly(payments.Progress) {}

func TestOneOfSeveralSpellingsOfAFileIsPaid(t *testing.T) {
	b := open(t, oneOfEach)
	for i, ways := range [][]string{
		{"payouts", "payouts"}, {"deposits", "deposits"}, {"resent payouts", "resent payouts"},
		{"resent deposits", "resent deposits"}, {"payouts", "resent payouts"}, {"deposits", "resent deposits"},
	} {
		name := fmt.Sprintf("south.n%d", i)
		b.stake(name)
		var runs sync.WaitGroup
		for j, ids := range [][]string{{"007", "008"}, {"7", "8"}, {"8.0", "7.0"}, {"007", "008"}} {
			runs.Go(func() {
				err := b.payers(name, name)[ways[j%2]](t.Context(), ids, payments.Queueing{Wait: time.Minute}, quietly)
				if err != nil && !strings.Contains(err.Error(), "does not explain") {
					t.Errorf("%v: %v", ways, err)
				}
			})
		}
		runs.Wait()
		if paid := b.account(name).Balance; paid != 200 {
			t.Errorf("%v: %d was paid, of the 200 that is owed", ways, paid)
		}
	}
}

// pause starts a run of payouts, and holds it between its check and its first payment until the test ends. To others, it is a killed run.
func (b *bank) pause(pay payer, ids ...string) {
	paused := make(chan struct{})
	var run sync.WaitGroup
	run.Go(func() {
		_ = pay(b.t.Context(), ids, payments.Queueing{}, func(p payments.Progress) { // It ends with the test's context.
			if !p.Checking && p.Done == 0 {
				close(paused)
				<-b.t.Context().Done()
			}
		})
	})
	b.t.Cleanup(run.Wait)
	<-paused
}

func wantHeldUp(t *testing.T, err error) (runs string) {
	t.Helper()
	found := regexp.MustCompile(`--stopped (\S+)`).FindStringSubmatch(fmt.Sprint(err))
	if found == nil {
		t.Fatalf("the file ended with %v, and should have been held up by another", err)
	}
	return found[1]
}

func TestAKilledRunKeepsItsTurnUntilItsFileIsFinished(t *testing.T) {
	b := open(t, oneOfEach)
	b.stake("north.a")
	b.stake("north.b")
	pay, now := b.payers("north.a", "north.a")["payouts"], payments.Queueing{}
	b.pause(pay, "007", "008")
	wantHeldUp(t, pay(t.Context(), []string{"7", "8"}, now, quietly))
	harness.Must(t, b.payers("north.b", "north.b")["payouts"](t.Context(), []string{"7"}, now, quietly))
	harness.Must(t, pay(t.Context(), []string{"008", "007"}, now, quietly))
	harness.Must(t, pay(t.Context(), []string{"007", "008", "009"}, now, quietly))
	b.awaitBalance("north.a", 300)
}

func TestOnlyTheRunsThatAreNamedAsStoppedLoseTheirTurn(t *testing.T) {
	b := open(t, oneOfEach)
	b.stake("north.a")
	pay := b.payers("north.a", "north.a")["payouts"]
	b.pause(pay, "007")
	first := wantHeldUp(t, pay(t.Context(), []string{"7"}, payments.Queueing{}, quietly))
	b.pause(pay, "007")
	second := wantHeldUp(t, pay(t.Context(), []string{"7"}, payments.Queueing{Stopped: []string{first}}, quietly))
	path := filepath.Join(t.TempDir(), "payouts.csv")
	harness.Must(t, os.WriteFile(path, []byte(payments.Header+"\nnorth.a,7,100\n"), 0o600))
	for range 2 {
		b.command(true, "market payout north.a --total 100 --file "+path+" --stopped "+first+","+second)
	}
	b.awaitBalance("north.a", 100)
}

// A payout is undecided during a halt, and so could still be made after the run that sent it has ended.
func TestARunThatEndsInDoubtKeepsItsTurn(t *testing.T) {
	b := open(t, oneOfEach)
	b.stake("north.a")
	pay := b.payers("north.a", "north.a")["payouts"]
	_, err := b.sdk.Halt(t.Context(), "h", nil)
	harness.Must(t, err)
	ctx, interrupt := context.WithCancel(t.Context())
	defer interrupt()
	err = pay(ctx, []string{"007"}, payments.Queueing{}, func(p payments.Progress) {
		if !p.Checking {
			time.AfterFunc(500*time.Millisecond, interrupt)
		}
	})
	if !strings.Contains(fmt.Sprint(err), "at least 0 of the 1") {
		t.Fatalf("the run ended with %v", err)
	}
	_, err = b.sdk.ReopenAll(t.Context(), "h", nil)
	harness.Must(t, err)
	wantHeldUp(t, pay(t.Context(), []string{"7"}, payments.Queueing{}, quietly))
	harness.Must(t, pay(t.Context(), []string{"007"}, payments.Queueing{}, quietly))
	b.awaitBalance("north.a", 100)
}

func TestATruthValueInAnotherLanguageIsPaidOnce(t *testing.T) {
	b := open(t, oneOfEach)
	for i, ids := range [][2]string{{"TRUE", "WAAR"}, {"false", "FALSCH"}, {"waar", "WAAR"}, {"WAAR", "TRUE"}} {
		for j, way := range []string{"deposits", "resent deposits"} {
			account := fmt.Sprintf("north.n%d-%d", i, j)
			pay := b.payers("", account)[way]
			b.accept(client.Deposit{Account: account, RequestID: ids[0], Amount: 100})
			if err := pay(t.Context(), ids[1:], payments.Queueing{}, quietly); !strings.Contains(fmt.Sprint(err), "may repeat") {
				t.Errorf("%s: %s saved as %s ended with %v", way, ids[0], ids[1], err)
			}
		}
	}
	for _, id := range []string{"BONUS", "REFUND"} {
		harness.Must(t, b.payers("", "north.ana")["deposits"](t.Context(), []string{id}, payments.Queueing{}, quietly))
	}
}
