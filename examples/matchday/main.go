// A match day at an exchange: a crowd, a trading desk, and a matcher in each region. See docs/settling.md.
//
//	go run ./examples/matchday -rate 1000 -for 20s .homeward/cluster.json
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/kestrel-odds/homeward/client"
)

func main() {
	rate, length := flag.Int("rate", 1000, "orders a second"), flag.Duration("for", 20*time.Second, "how long the crowd bets")
	flag.Parse()
	err := errors.New("give a positive -rate and -for, and then a cluster.json")
	if flag.NArg() == 1 && *rate > 0 && *length > 0 {
		err = run(flag.Arg(0), *rate, *length)
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

func run(clusterFile string, rate int, length time.Duration) error {
	cluster, err := client.LoadCluster(clusterFile)
	if err != nil {
		return err
	}
	in := map[string]*client.Client{}
	for _, region := range []string{"north", "south", ""} {
		if in[region], err = client.New(cluster, client.Options{Region: region}); err != nil {
			return err
		}
		defer in[region].Close()
	}
	ctx, fail := context.WithCancelCause(context.Background())
	defer fail(nil)
	d := &day{homeward: in[""], prefix: fmt.Sprint("north.day", time.Now().UnixMilli(), "."), fail: fail}
	if err := d.open(ctx); err != nil {
		return err
	}

	var north, south map[string]*book
	var running sync.WaitGroup
	running.Go(func() { north = d.follow(ctx, in["north"]) })
	running.Go(func() { south = d.follow(ctx, in["south"]) })
	running.Go(func() { d.crowd(ctx, rate, length) })
	if err := d.play(ctx, length); err != nil {
		fail(err)
	}
	running.Wait()
	if d.calls.Wait(); ctx.Err() != nil {
		return context.Cause(ctx)
	}
	return d.check(ctx, north, south)
}

func (d *day) play(ctx context.Context, length time.Duration) error {
	began := time.Now()
	fmt.Println("Kick-off.")
	for quarter, event := range []struct {
		happen func(context.Context) error
		news   string
	}{
		{d.goal, "A goal: the bets that were in their delay are void."},
		{d.withdrawHorse, "A non-runner: every bet on it is void."},
		{d.accumulator, "An accumulator met the non-runner, and its other legs were unwound."},
		{d.fullTime, "Full time."},
	} {
		time.Sleep(length*time.Duration(quarter+1)/4 - time.Since(began))
		if err := event.happen(ctx); err != nil {
			return err
		}
		fmt.Printf("%4.1f s, %d orders. %s\n", time.Since(began).Seconds(), d.orders.Load(), event.news)
	}
	return nil
}

func (d *day) check(ctx context.Context, north, south map[string]*book) error {
	matches := 0
	for _, m := range d.markets {
		if !slices.EqualFunc(north[m.id].matches, south[m.id].matches, sameMatch) {
			return fmt.Errorf("the matchers disagree on %s", m.id)
		}
		reading, err := d.homeward.ReadMarket(ctx, client.Read{Market: m.id})
		if err != nil {
			return err
		}
		if reading.Escrow != 0 {
			return fmt.Errorf("%s has %d left in escrow", m.id, reading.Escrow)
		}
		matches += len(north[m.id].matches)
	}
	fmt.Printf("Of %d orders and %d cancels, both matchers made the same %d matches. Every escrow is 0.\n", d.orders.Load(), d.cancelled.Load(), matches)
	return nil
}
