package funds

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/kestrel-odds/homeward/client"
	"github.com/kestrel-odds/homeward/internal/lab/knownissue"
	"github.com/kestrel-odds/homeward/internal/lab/rig"
	"github.com/kestrel-odds/homeward/internal/ops/payments"
	"github.com/kestrel-odds/homeward/test/harness"
)

// A turn's records are payouts, even for a file of deposits. The changelog tells such a reader what to do.
func TestAReaderOfBetsAloneStopsAtATurnAndThenMissesNothing(t *testing.T) {
	b := open(t, oneOfEach)
	b.create("north.m")
	harness.Must(t, b.payer("deposits", "north.ana")(t.Context(), []string{"7"}, payments.Queueing{}, quietly))
	b.accept(bet("north.m", "north.ana", "b", 100))

	var feed client.Feed
	batchsHash := regexp.MustCompile(`[0-9a-f]{24}`)
	records := map[string]int{}
	read := func() error {
		for page, err := range b.sdk.ReadFeed(t.Context(), feed) {
			if err != nil {
				return err
			}
			feed.After = page.Cursor
			for _, r := range page.Records {
				records[batchsHash.ReplaceAllString(r.Market, "BATCH")]++
			}
		}
		return nil
	}
	if err := read(); !errors.Is(err, client.ErrInvalid) || !strings.Contains(err.Error(), "allKinds") {
		t.Fatalf("without allKinds, the feed ended with %v", err)
	}
	feed.AllKinds = true
	harness.Must(t, read())
	if got := fmt.Sprint(records); got != "map[north.files-of-deposits:2 north.files-of-deposits-BATCH:1 north.files-of-deposits-BATCH-0:1 north.files-of-deposits-BATCH-turn:2 north.m:2]" {
		t.Errorf("the reader got %s", got)
	}
}

func TestOneSpellingIsPaidAlthoughTheRotasRegionDiesAsTurnsAreTaken(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes a failover")
	}
	b := open(t, oneOfEach)
	const accounts = 6
	paying := make(chan struct{})
	notePaying := sync.OnceFunc(func() { close(paying) })
	var runs sync.WaitGroup
	for i := range accounts {
		pay := b.payer("deposits", fmt.Sprint("south.n", i))
		for _, ids := range [][]string{{"#007", "#008"}, {"7", "8"}} {
			runs.Go(func() {
				err := pay(t.Context(), ids, payments.Queueing{Wait: time.Minute}, func(p payments.Progress) {
					if !p.Checking {
						notePaying()
					}
				})
				if err != nil && !strings.Contains(err.Error(), "does not explain") {
					t.Errorf("%v: %v", ids, err)
				}
			})
		}
	}
	<-paying
	b.Fault("kill", "north-1")
	runs.Wait()
	for i := range accounts {
		b.awaitBalance(fmt.Sprint("south.n", i), 200)
	}
}

// The turn survives, and its end does not.
func TestATurnThatASalvageCutInTwoHoldsNothingUp(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes a salvage")
	}
	b := open(t, rig.Options{Nodes: 2, Copies: 1, Shards: 1})
	b.stake("north.a")
	pay := b.payer("payouts", "north.a")
	loseTheRest := sync.OnceFunc(func() {
		b.AwaitEveryCopy()
		b.Fault("kill", "south-1")
	})
	harness.Must(t, pay(t.Context(), []string{"#007", "#008"}, payments.Queueing{}, func(p payments.Progress) {
		if !p.Checking {
			loseTheRest()
		}
	}))
	b.salvageWithoutNorth()

	b.command(succeeds, b.resend(everyColumn+"payout,north.a,north.a,#007,100,,\n"))
	harness.Must(t, pay(t.Context(), []string{"#007", "#008", "#009"}, payments.Queueing{}, quietly))
	b.awaitBalance("north.a", 300)
	b.command(succeeds, "books check")
}

func TestNoFileIsCheckedUntilWhatWasLostIsBack(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes a salvage")
	}
	b := open(t, rig.Options{Nodes: 2, Copies: 1, Shards: 1})
	b.stake("north.a")
	b.AwaitEveryCopy()
	b.Fault("kill", "south-1")
	b.accept(client.Payout{Market: "north.a", Account: "north.a", RequestID: "win-1", Amount: 100})
	b.accept(client.Deposit{Account: "north.a", RequestID: "007", Amount: 100})
	b.salvageWithoutNorth()

	var runs sync.WaitGroup
	for want, run := range map[string]func(payments.Queueing) error{
		"under win-1": func(q payments.Queueing) error {
			return b.payer("payouts", "north.a")(t.Context(), []string{"right-1"}, q, quietly)
		},
		"under 007": func(q payments.Queueing) error {
			return b.payer("deposits", "north.a")(t.Context(), []string{"7"}, q, quietly)
		},
		"--wrong is 0": func(q payments.Queueing) error {
			f, err := payments.ReadPayouts(strings.NewReader(payments.Header+"\nnorth.a,right-2,150\n"), "north.a", payments.Options{Total: 150, Queueing: q})
			if err == nil {
				_, err = f.Resettle(t.Context(), b.sdk, 0, quietly)
			}
			return err
		},
	} {
		if err := run(payments.Queueing{}); !strings.Contains(fmt.Sprint(err), "nothing was sent: the ledger is halted after a loss") {
			t.Errorf("a file that does not wait ended with %v", err)
		}
		runs.Go(func() {
			if err := run(payments.Queueing{Wait: 5 * time.Minute}); !strings.Contains(fmt.Sprint(err), want) {
				t.Errorf("a file that waited ended with %v, and should say %q", err, want)
			}
		})
	}
	b.command(succeeds, b.resend(everyColumn+"payout,north.a,north.a,win-1,100,,\ndeposit,,north.a,#007,100,,\n"))
	runs.Wait()
	b.awaitBalance("north.a", 200)

	// Earlier releases take their turns under this name in every generation, and name no generation in a run.
	sum := sha256.Sum256([]byte("north.a"))
	b.want("ABORTED", client.Resolve{Market: fmt.Sprintf("north.files-of-%x", sum[:12]), Account: "homeward", RequestID: "ask:file:earlier:0", Kind: client.KindPayout})
	wantHeldUp(t, b.payer("payouts", "north.a")(t.Context(), []string{"win-1", "win-2"}, payments.Queueing{}, quietly))
}

func TestAPayoutUnderAMarksKeyKeepsNoTurnFromEnding(t *testing.T) {
	b := open(t, oneOfEach)
	b.stake("north.a")
	sum := sha256.Sum256([]byte("north.a"))
	rota := fmt.Sprintf("north.files-of-%x", sum[:12])
	b.want("ABORTED", client.Resolve{Market: rota, Account: "homeward", RequestID: "ask:file:killed:0", Kind: client.KindPayout})
	b.want("UNKNOWN_MARKET", client.Payout{Market: rota, Account: "homeward", RequestID: "left:file:killed:0", Amount: 1})
	harness.Must(t, b.payer("payouts", "north.a")(t.Context(), []string{"win-1"}, payments.Queueing{Stopped: []string{"killed"}}, quietly))
}

// whilePaying runs a file of two payouts, and calls do once it has its turn and has sent nothing.
func (b *bank) whilePaying(market string, do func()) error {
	once := sync.OnceFunc(do)
	return b.payer("payouts", market)(b.t.Context(), []string{"win-1", "win-2"}, payments.Queueing{}, func(p payments.Progress) {
		if !p.Checking {
			once()
		}
	})
}

func TestARunThatLivesThroughASalvageDoesNotSucceed(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes a salvage")
	}
	b := open(t, rig.Options{Nodes: 2, Copies: 1, Shards: 1})
	b.stake("north.a")
	b.AwaitEveryCopy()
	b.Fault("kill", "south-1")
	err := b.payer("deposits", "north.a")(t.Context(), []string{"card-1"}, payments.Queueing{}, func(p payments.Progress) {
		if isAnswered := !p.Checking; isAnswered {
			b.salvageWithoutNorth()
		}
	})
	if lost := b.account("north.a").Balance == 0; !lost || !strings.Contains(fmt.Sprint(err), "may not all stand") {
		t.Errorf("the file ended with %v, and the account as %v", err, b.account("north.a"))
	}
}

func TestNoCommandReversesThePayoutsOfAFileThatIsRunning(t *testing.T) {
	b := open(t, oneOfEach)
	b.stake("north.a")
	b.accept(client.StatusChange{Market: "north.a", RequestID: "off", Status: client.Closed})
	b.accept(client.Payout{Market: "north.a", Account: "north.a", RequestID: "win-1", Amount: 100})
	harness.Must(t, b.whilePaying("north.a", func() {
		_, err := payments.Void(t.Context(), b.sdk, "north.a", 100, payments.Queueing{}, quietly, func() error { return nil })
		wantHeldUp(t, err)
		b.command(fails, "market reverse north.a north.a win-1", "nothing was sent", "If it was wrong", "--stopped")
	}))
	b.awaitBalance("north.a", 200)
	b.command(succeeds, "market resettle north.a --wrong 200 --void", "took back 200")
}

func TestARunThatWasWronglyNamedAsStoppedDoesNotCallAReversedLinePaid(t *testing.T) {
	b := open(t, oneOfEach)
	b.stake("north.a")
	b.accept(client.Payout{Market: "north.a", Account: "north.a", RequestID: "win-1", Amount: 100})
	err := b.whilePaying("north.a", func() {
		run := wantHeldUp(t, b.payer("payouts", "north.a")(t.Context(), []string{"other"}, payments.Queueing{}, quietly))
		b.command(succeeds, "market reverse north.a north.a win-1 --stopped "+run)
	})
	if !strings.Contains(fmt.Sprint(err), "has been reversed") {
		t.Errorf("the file ended with %v", err)
	}
}

func TestABetNeitherTakesATurnNorEndsOne(t *testing.T) {
	b := open(t, oneOfEach)
	b.stake("north.a")
	sum := sha256.Sum256([]byte("north.a"))
	rota := fmt.Sprintf("north.files-of-%x", sum[:12])
	forge := func(mark string) {
		b.want("UNKNOWN_MARKET", bet(rota, "homeward", mark, 1))
		b.want("ABORTED", client.Resolve{Market: rota, Account: "homeward", RequestID: mark, Kind: client.KindCancel})
	}
	forge("ask:file:mallory:0")
	harness.Must(t, b.whilePaying("north.a", func() {
		marks, err := b.sdk.ReadMarket(t.Context(), client.Read{Market: rota, Limit: 10, AllKinds: true})
		harness.Must(t, err)
		forge(strings.Replace(marks.Records[2].RequestId, "ask:", "done:", 1))
		wantHeldUp(t, b.payer("payouts", "north.a")(t.Context(), []string{"other"}, payments.Queueing{}, quietly))
	}))
}

func TestNoCommandCallsAReversedPayoutAccepted(t *testing.T) {
	b := open(t, oneOfEach)
	b.stake("north.a")
	const pay = "market payout north.a north.a 500 --request-id win-1"
	for range 2 {
		b.command(succeeds, pay, "accepted")
	}
	b.command(succeeds, "market reverse north.a north.a win-1")
	for command, exit := range map[string]bool{pay: fails, "bet get north.a north.a win-1 --kind payout": succeeds, "bet resolve north.a north.a win-1 --kind payout": succeeds} {
		if out := b.command(exit, command, "reversed"); strings.Contains(out, "accepted") {
			t.Errorf("%s says %s", command, out)
		}
	}
}

func TestAFileOfDepositsToNewAccountsNeedsNoStore(t *testing.T) {
	if testing.Short() {
		t.Skip("it waits for volumes to be evicted")
	}
	stores := filepath.Join(t.TempDir(), "stores")
	b := open(t, rig.Options{
		Nodes: 1, Copies: 1, Shards: 1, VolumeBytes: "4KiB", KeepLocal: "1s",
		Archive: fmt.Sprintf("north=file://%s/north,south=file://%[1]s/south", stores),
	})
	harness.Must(t, b.depositIn("first", "880001", quietly, "north.ana"))
	harness.Await(t, "the first file's volumes to be evicted", func() error {
		for range 20 {
			b.accept(client.Deposit{Account: "north.filler", RequestID: client.NewRequestID(), Amount: 10})
		}
		stubs, _ := filepath.Glob(filepath.Join(b.Dir, "*-1", "data", "shard-volumes", "north-0", "*.stub"))
		return harness.Expect(len(stubs) >= 6, "there are %d stubs", len(stubs))
	})
	harness.Must(t, os.Rename(stores, stores+"-away"))
	for _, node := range []string{"north-1", "south-1"} { // So that nothing is left in their caches.
		b.Fault("kill", node)
		b.Fault("start", node)
	}
	b.accept(client.Deposit{Account: "north.single", RequestID: "880003", Amount: 100})
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	err := b.pay(ctx, "deposits", "last", []line{{"north.bo", "880004", 100}}, 100, payments.Queueing{}, quietly)
	known := knownissue.Open(t, "a-file-of-deposits-needs-a-store")
	if err != nil {
		known.Miss(strings.Contains(err.Error(), "nothing was sent") && strings.Contains(err.Error(), "archive"), "the file ended with %v", err)
	}
}
