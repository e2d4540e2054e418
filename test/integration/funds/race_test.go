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
	"github.com/kestrel-odds/homeward/internal/ops/resend"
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

// pay runs a file of payouts from a market, or else of deposits in a batch. If way begins with "resent", books resend runs it.
func (b *bank) pay(ctx context.Context, way, where string, lines []line, total int64, q payments.Queueing, report func(payments.Progress)) error {
	if kind, resent := map[string]string{"resent payouts": "payout," + where, "resent deposits": "deposit,"}[way]; resent {
		text := resend.Header + "\n"
		for _, l := range lines {
			text += fmt.Sprintf("%s,%s,%s,%d\n", kind, l.account, l.id, l.amount)
		}
		f, err := resend.Read(strings.NewReader(text), len(lines))
		if err == nil {
			f.Queueing = q
			_, err = f.Send(ctx, b.sdk, true)
		}
		return err
	}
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

// Each file of deposits has a batch of its own, so that only its spelling can give a copy away.
func TestOneOfSeveralSpellingsOfAFileIsPaid(t *testing.T) {
	b := open(t, oneOfEach)
	for i, ways := range [][]string{
		{"payouts", "payouts"}, {"deposits", "deposits"}, {"resent payouts", "resent payouts"},
		{"resent deposits", "resent deposits"}, {"payouts", "resent payouts"}, {"deposits", "resent deposits"},
	} {
		name := fmt.Sprintf("south.n%d", i)
		b.stake(name)
		var runs sync.WaitGroup
		for j, ids := range [][]string{{"#007", "#008"}, {"7", "8"}, {"#8.0", "#7.0"}, {"#007", "#008"}} {
			runs.Go(func() {
				way, where := ways[j%2], name
				if way == "deposits" {
					where = fmt.Sprint(name, ids)
				}
				err := b.pay(t.Context(), way, where, []line{{name, ids[0], 100}, {name, ids[1], 100}}, 200, payments.Queueing{Wait: time.Minute}, quietly)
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

// Their first accounts differ, so nothing puts them in order before each has asked for the turns that they share.
func TestFilesThatShareSomeAccountsAreBothPaid(t *testing.T) {
	b := open(t, oneOfEach)
	for round := range 3 {
		var runs sync.WaitGroup
		for file := range 2 {
			lines := []line{{fmt.Sprintf("north.r%d-a%d", round, file), "1", 100}}
			for i := range 40 {
				lines = append(lines, line{fmt.Sprintf("%s.r%d-c%d", []string{"north", "south"}[i%2], round, i), fmt.Sprint(5000 + 100*file + i), 100})
			}
			runs.Go(func() {
				if err := b.pay(t.Context(), "deposits", fmt.Sprint("r", round, "f", file), lines, 4100, payments.Queueing{Wait: time.Minute}, quietly); err != nil {
					t.Error(err)
				}
			})
		}
		runs.Wait()
		if paid := b.account(fmt.Sprintf("south.r%d-c1", round)).Balance; paid != 200 {
			t.Fatalf("%d was paid, of the 200 that is owed", paid)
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

func TestATruthValueInAnotherLanguageIsPaidOnce(t *testing.T) {
	b := open(t, oneOfEach)
	for i, ids := range [][2]string{{"TRUE", "#WAAR"}, {"false", "#FALSCH"}, {"waar", "#WAAR"}, {"WAAR", "#TRUE"}} {
		for j, way := range []string{"deposits", "resent deposits"} {
			account := fmt.Sprintf("north.n%d-%d", i, j)
			b.accept(client.Deposit{Account: account, RequestID: ids[0], Amount: 100})
			if err := b.payer(way, account)(t.Context(), ids[1:], payments.Queueing{}, quietly); !strings.Contains(fmt.Sprint(err), "under another spelling") {
				t.Errorf("%s: %s saved as %s ended with %v", way, ids[0], ids[1], err)
			}
		}
	}
	for _, id := range []string{"BONUS", "REFUND"} {
		harness.Must(t, b.depositIn(id, id, quietly, "north.ana"))
	}
}

func TestOneOthersHoldsThroughAnInterruptionAndForNoOtherFile(t *testing.T) {
	b := open(t, oneOfEach)
	b.stake("north.m")
	for i, way := range []string{"deposits", "payouts", "resent deposits"} {
		amounts := map[string]int64{fmt.Sprint("north.ana", i): 30, fmt.Sprint("north.bo", i): 400}
		payOne := func(account, id string) {
			if way == "payouts" {
				b.accept(client.Payout{Market: "north.m", Account: account, RequestID: id, Amount: amounts[account]})
			} else {
				b.accept(client.Deposit{Account: account, RequestID: id, Amount: amounts[account]})
			}
		}
		file := func(id string) string {
			var plain, resent string
			for account, amount := range amounts {
				plain, resent = plain+fmt.Sprintf("%s;%s;%d\n", account, id, amount), resent+fmt.Sprintf("deposit,,%s,%s,%d,,\n", account, id, amount)
			}
			return []string{"account deposit --batch " + id + " --file " + b.file(plain), "market payout north.m --file " + b.file(plain), b.resend(everyColumn + resent)}[i]
		}
		for account := range amounts {
			b.accept(client.Deposit{Account: account, RequestID: "opening", Amount: 1})
		}
		b.command(fails, file("#2027-03-12")+" --others 430", "leave --others out")
		for account := range amounts {
			payOne(account, "2027-03-11")
		}
		b.command(fails, file("#2027-03-12"), "give --others 430")
		payOne(fmt.Sprint("north.bo", i), "2027-03-12") // As a run that was interrupted leaves it.
		b.command(succeeds, file("#2027-03-12")+" --others 430")
		b.command(fails, file("#12-Mar")+" --others 430", "give --others 860")
	}
}
