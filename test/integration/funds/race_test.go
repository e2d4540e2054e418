package funds

import (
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
	"github.com/kestrel-odds/homeward/test/harness"
)

func TestAFileAndItsCorrectionAreNotMixed(t *testing.T) {
	b := open(t, oneOfEach)
	for i, way := range []string{"payouts", "deposits"} {
		name := fmt.Sprint("north.n", i)
		b.stake(name)
		wrong, right := []line{{name, "win-1", 100}, {name, "win-2", 100}}, []line{{name, "win-2", 150}, {name, "win-1", 100}}
		overtake := sync.OnceFunc(func() { wantHeldUp(t, b.pay(t.Context(), way, name, right, 250, payments.Queueing{}, quietly)) })
		harness.Must(t, b.pay(t.Context(), way, name, wrong, 200, payments.Queueing{}, func(p payments.Progress) {
			if !p.Checking {
				overtake()
			}
		}))
		if err := b.pay(t.Context(), way, name, right, 250, payments.Queueing{}, quietly); !strings.Contains(fmt.Sprint(err), "nothing was sent: line 2") {
			t.Errorf("%s: the correction ended with %v", way, err)
		}
		b.awaitBalance(name, 200)
	}
}

func TestAFileIsCheckedAgainIfAnotherWasPaidDuringItsCheck(t *testing.T) {
	b := open(t, oneOfEach)
	b.stake("north.a")
	pay := b.payer("payouts", "north.a")
	payCopy := sync.OnceFunc(func() { harness.Must(t, pay(t.Context(), []string{"7"}, payments.Queueing{}, quietly)) })
	if err := pay(t.Context(), []string{"#007"}, payments.Queueing{}, func(payments.Progress) { payCopy() }); !strings.Contains(fmt.Sprint(err), "does not explain") {
		t.Errorf("the file that was overtaken ended with %v", err)
	}
	harness.Must(t, pay(t.Context(), []string{"7", "8"}, payments.Queueing{}, quietly))
	b.awaitBalance("north.a", 200)
}

// line is one of a file's, as it is spelt there.
type line struct {
	account, id string
	amount      int64
}

// pay runs a file of payouts from a market, or else of deposits in a batch.
func (b *bank) pay(ctx context.Context, way, where string, lines []line, total int64, q payments.Queueing, report func(payments.Progress)) error {
	text := payments.Header + "\n"
	for _, l := range lines {
		text += fmt.Sprintf("%s,%s,%d\n", l.account, l.id, l.amount)
	}
	options := payments.Options{Total: total, Queueing: q}
	if way == "deposits" {
		f, err := payments.ReadDeposits(strings.NewReader(text), where, options)
		if err == nil {
			_, err = f.Make(ctx, b.sdk, report)
		}
		return err
	}
	f, err := payments.ReadPayouts(strings.NewReader(text), where, options)
	if err == nil {
		_, err = f.Pay(ctx, b.sdk, report)
	}
	return err
}

// payer runs a file that pays one account 100 under each id.
type payer func(ctx context.Context, ids []string, q payments.Queueing, report func(payments.Progress)) error

// payer pays an account from the market, or in the batch, that has its name.
func (b *bank) payer(way, name string) payer {
	return func(ctx context.Context, ids []string, q payments.Queueing, report func(payments.Progress)) error {
		var lines []line
		for _, id := range ids {
			lines = append(lines, line{name, id, 100})
		}
		return b.pay(ctx, way, name, lines, 100*int64(len(ids)), q, report)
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
	for i, way := range []string{"payouts", "deposits"} {
		name := fmt.Sprintf("south.n%d", i)
		b.stake(name)
		var runs sync.WaitGroup
		for _, ids := range [][]string{{"#007", "#008"}, {"7", "8"}, {"8", "7"}, {"#007", "#008"}} {
			runs.Go(func() {
				err := b.payer(way, name)(t.Context(), ids, payments.Queueing{Wait: time.Minute}, quietly)
				if err != nil && !strings.Contains(err.Error(), "does not explain") {
					t.Errorf("%s: %v", way, err)
				}
			})
		}
		runs.Wait()
		b.awaitBalance(name, 200)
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
	pay, now := b.payer("payouts", "north.a"), payments.Queueing{}
	b.pause(pay, "#007", "#008")
	wantHeldUp(t, pay(t.Context(), []string{"7", "8"}, now, quietly))
	harness.Must(t, b.payer("payouts", "north.b")(t.Context(), []string{"7"}, now, quietly))
	harness.Must(t, pay(t.Context(), []string{"#008", "#007"}, now, quietly))
	harness.Must(t, pay(t.Context(), []string{"#007", "#008", "#009"}, now, quietly))
	b.awaitBalance("north.a", 300)
}

func TestOnlyTheRunsThatAreNamedAsStoppedLoseTheirTurn(t *testing.T) {
	b := open(t, oneOfEach)
	b.stake("north.a")
	pay := b.payer("payouts", "north.a")
	b.pause(pay, "#007")
	first := wantHeldUp(t, pay(t.Context(), []string{"7"}, payments.Queueing{}, quietly))
	b.pause(pay, "#007")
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
	pay := b.payer("payouts", "north.a")
	_, err := b.sdk.Halt(t.Context(), "h", nil)
	harness.Must(t, err)
	ctx, interrupt := context.WithCancel(t.Context())
	defer interrupt()
	err = pay(ctx, []string{"#007"}, payments.Queueing{}, func(p payments.Progress) {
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
	harness.Must(t, pay(t.Context(), []string{"#007"}, payments.Queueing{}, quietly))
	b.awaitBalance("north.a", 100)
}
