package e2e

import (
	"context"
	"sync"
	"time"

	"github.com/kestrel-odds/homeward/client"
)

// keepBetting places bets on every shard through the SDK, from both regions, so
// that some are in flight at any fault. stop waits for each to be accepted.
func (c *cluster) keepBetting() (stop func()) {
	c.t.Helper()
	running, cancel := context.WithCancel(c.t.Context())
	var bettors sync.WaitGroup
	for _, region := range []string{"north", "south"} {
		sdk, err := client.New(c.rig.Cluster(), client.Options{Region: region, Patience: 2 * patience})
		must(c.t, err)
		c.t.Cleanup(sdk.Close)
		for _, market := range markets {
			bettors.Go(func() { c.betUntil(running, sdk, market) })
		}
	}
	stop = func() {
		cancel()
		bettors.Wait()
	}
	c.t.Cleanup(stop)
	return stop
}

// flood places many bets at once, and waits for each to be accepted.
func (c *cluster) flood(market string, bets int) {
	c.t.Helper()
	sdk, err := client.New(c.rig.Cluster(), client.Options{Patience: 2 * patience})
	must(c.t, err)
	defer sdk.Close()
	var bettors sync.WaitGroup
	for range bets {
		bettors.Go(func() { c.bet(sdk, market) })
	}
	bettors.Wait()
}

func (c *cluster) betUntil(running context.Context, sdk *client.Client, market string) {
	const pause = 10 * time.Millisecond
	for running.Err() == nil && c.bet(sdk, market) {
		time.Sleep(pause)
	}
}

// bet reports whether a new bet was accepted, and fails the test if not.
func (c *cluster) bet(sdk *client.Client, market string) bool {
	receipt, err := sdk.PlaceBet(c.t.Context(), client.Bet{Market: market, Account: "bo", Selection: 2, Side: client.Lay, Price: 333, Stake: 7})
	if err != nil || receipt.Outcome != client.Accepted {
		if !c.t.Failed() { // The first failure explains the rest.
			c.t.Errorf("a good bet got %v, %v", receipt.Record, err)
		}
		return false
	}
	c.remember(receipt.Record)
	return true
}
