package e2e

import (
	"errors"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/kestrel-odds/homeward/client"
	"github.com/kestrel-odds/homeward/internal/lab/rig"
)

// North is dead, and a sync at the witness takes 200 ms. A bet then
// needs about 370 ms, at any rate that this test offers. The wallet is that of docs/integrating.md:
// it waits 400 ms for a bet, and then resolves its key.
func TestNoKeyStaysInDoubtWithARegionDeadAndASlowDiskAtTheWitness(t *testing.T) {
	if testing.Short() {
		t.Skip("it needs strace, and the right to trace")
	}
	const (
		rate     = 1000 // Bets a second, on one market.
		length   = 15 * time.Second
		patience = 400 * time.Millisecond
		promised = 10 * time.Second
	)
	c := start(t, rig.Options{RTT: 35 * time.Millisecond, WitnessRTT: 50 * time.Millisecond})
	sdk, err := client.New(c.rig.Cluster(), client.Options{Region: "south"})
	must(t, err)
	defer sdk.Close()
	c.fault("kill", "north")
	c.accept("south-1", derby)
	c.delaySyncs("witness-1", 200*time.Millisecond)

	var (
		mu       sync.Mutex
		open     sync.WaitGroup
		answered []time.Duration // Of the bets that were answered within the wallet's patience.
		doubts   []time.Duration // From when a key fell in doubt until it was resolved, or the test gave up.
	)
	note := func(list *[]time.Duration, since time.Time) {
		mu.Lock()
		defer mu.Unlock()
		*list = append(*list, time.Since(since))
		open.Done()
	}
	sent := 0
	for began := time.Now(); time.Since(began) < length; time.Sleep(2 * time.Millisecond) {
		for ; sent < int(time.Since(began).Seconds()*rate); sent++ {
			at := time.Now()
			open.Add(1)
			bet := client.Bet{Market: derby, Account: "ana", Selection: 1, Side: client.Back, Price: 200, Stake: 1}
			must(t, sdk.Send(client.Call{Request: bet, Deadline: at.Add(patience), Done: func(r client.Result) {
				doubt, ok := errors.AsType[*client.InDoubtError](r.Err)
				if !ok {
					note(&answered, at)
					return
				}
				since := time.Now()
				resolve := client.Call{Request: client.Resolve(doubt.Key), Deadline: since.Add(2 * promised), Done: func(client.Result) { note(&doubts, since) }}
				if sdk.Send(resolve) != nil {
					note(&doubts, since)
				}
			}}))
		}
	}
	open.Wait()

	late := len(slices.DeleteFunc(slices.Clone(doubts), func(d time.Duration) bool { return d <= promised }))
	t.Logf("of %d bets, %d were answered within %v and %d fell in doubt", sent, len(answered), patience, len(doubts))
	if late > 0 {
		t.Errorf("%d keys were still in doubt after %v, though the shard had a safe majority throughout", late, promised)
	}
}
