package funds

import (
	"errors"
	"fmt"
	"regexp"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/kestrel-odds/homeward/client"
	"github.com/kestrel-odds/homeward/internal/lab/rig"
	"github.com/kestrel-odds/homeward/internal/ops/payments"
	"github.com/kestrel-odds/homeward/test/harness"
)

// A turn's records are payouts, even for a file of deposits. The changelog tells such a reader what to do.
func TestAReaderOfBetsAloneStopsAtATurnAndThenMissesNothing(t *testing.T) {
	b := open(t, oneOfEach)
	b.create("north.m")
	harness.Must(t, b.payers("", "north.ana")["deposits"](t.Context(), []string{"7"}, payments.Queueing{}, quietly))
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
	if got := fmt.Sprint(records); got != "map[north.files-of-deposits:2 north.files-of-deposits-BATCH:1 north.files-of-deposits-BATCH-turn:2 north.m:2]" {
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
		pay := b.payers("", fmt.Sprint("south.n", i))["deposits"]
		for _, ids := range [][]string{{"007", "008"}, {"7", "8"}} {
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

// The turn survives, and its end does not. Its file cannot be run again either, since no payout is made during the halt.
func TestResendGoesOnFromATurnThatASalvageCutInTwo(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes a salvage")
	}
	b := open(t, rig.Options{Nodes: 2, Copies: 1, Shards: 1})
	b.stake("north.a")
	pay := b.payers("north.a", "north.a")["payouts"]
	loseTheRest := sync.OnceFunc(func() {
		b.AwaitEveryCopy()
		b.Fault("kill", "south-1")
	})
	harness.Must(t, pay(t.Context(), []string{"007", "008"}, payments.Queueing{}, func(p payments.Progress) {
		if !p.Checking {
			loseTheRest()
		}
	}))
	b.salvageWithoutNorth()

	resend := b.resend(everyColumn + "payout,north.a,north.a,007,100,,\npayout,north.a,north.a,009,100,,\n")
	stopped := wantHeldUp(t, errors.New(b.command(fails, resend, "nothing was sent")))
	for range 2 {
		b.command(succeeds, resend+" --stopped "+stopped)
	}
	b.awaitBalance("north.a", 200)
	b.command(succeeds, "books check")
}
