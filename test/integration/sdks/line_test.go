package sdks

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	v1 "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/test/harness"
)

// burst places bets all at once, and returns when each has its record.
func (d *driver) burst(bets int) {
	var answers []func() string
	for i := range bets {
		answers = append(answers, d.begin(place(fmt.Sprint("north.final/ana/b", i), 1)))
	}
	for _, await := range answers {
		harness.Must(d.t, harness.Mentions(await(), "record "))
	}
}

// Both regions lead to one owner, which is steady but has about 2 s of line. Every hedge makes that line longer.
// A machine that stalls makes the node look silent, which rightly earns hedges, so one good burst is enough.
func longLine(t *testing.T, s sdk) {
	t.Parallel()
	const bets, mostAttempts, bursts = 1000, 1250, 24 // A minute has room for no more that fail.
	var owner sync.Mutex
	var attempts atomic.Int32
	d := startBeside(t, s, puppets(t, func(context.Context) *v1.ItemError {
		owner.Lock()
		defer owner.Unlock()
		attempts.Add(1)
		time.Sleep(2 * time.Millisecond)
		return nil
	}))
	for range bursts {
		attempts.Store(0)
		d.burst(bets)
		if attempts.Load() <= mostAttempts {
			return
		}
	}
	t.Errorf("every burst was sent again: the last one's %d bets took %d attempts", bets, attempts.Load())
}

// North says that it is ready and goes on answering, but is offered eight times what it can take. Its line must not have every later bet
// wait: once hedges have shown that South is quick, new bets go there. Hedges alone would take far fewer than half.
func lateRegion(t *testing.T, s sdk) {
	t.Parallel()
	var inSouth atomic.Int32
	all := puppets(t, func(context.Context) *v1.ItemError {
		inSouth.Add(1)
		return nil
	})
	all[0].decide = func(context.Context) *v1.ItemError {
		time.Sleep(harness.PollEvery * 2 / 5)
		return nil
	}
	d := startBeside(t, s, all)
	sent := 0
	harness.Await(t, "South to have had half of the bets", func() error {
		for range 20 {
			d.begin(place(fmt.Sprint("north.final/ana/b", sent), 1))
			sent++
		}
		return harness.Expect(2*int(inSouth.Load()) > sent, "it has had %d of %d", inSouth.Load(), sent)
	})
}

// Java's SDK copies a bet into a stream's item field by field, since reflection is slow.
func TestJavaKnowsEveryFieldOfABet(t *testing.T) {
	if count := new(v1.PlaceBetRequest).ProtoReflect().Descriptor().Fields().Len(); count != 8 {
		t.Errorf("PlaceBetRequest now has %d fields: have Carrier.java copy them all, and then change this test", count)
	}
}
