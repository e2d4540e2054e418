// A match day at an exchange: a crowd, a trading desk, and a matcher in each region. See docs/settling.md.
//
//	go run ./examples/matchday -rate 1000 -for 20s FOLDER
//
// The folder has a cluster file for each role that the day needs, such as bets.json.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/kestrel-odds/homeward/client"
)

func main() {
	rate, length := flag.Int("rate", 1000, "orders a second"), flag.Duration("for", 20*time.Second, "how long the crowd bets")
	flag.Parse()
	err := errors.New("give a positive -rate and -for, and then a folder with a cluster file for each role: see docs/settling.md")
	if flag.NArg() == 1 && *rate > 0 && *length > 0 {
		err = run(flag.Arg(0), *rate, *length)
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

func run(folder string, rate int, length time.Duration) error {
	ctx, fail := context.WithCancelCause(context.Background())
	defer fail(nil)
	d := &day{name: fmt.Sprint("day", time.Now().UnixMilli()), fail: fail}
	var inNorth, inSouth *client.Client
	for _, c := range []struct {
		client       **client.Client
		role, region string
	}{
		{&d.bets, "bets", ""}, {&d.trading, "trading", ""}, {&d.settling, "settling", ""}, {&d.cashier, "cashier", ""}, {&d.compliance, "compliance", ""},
		{&inNorth, "settling", "north"}, {&inSouth, "settling", "south"},
	} {
		cluster, err := client.LoadCluster(filepath.Join(folder, c.role+".json"))
		if err != nil {
			return err
		}
		if *c.client, err = client.New(cluster, client.Options{Region: c.region}); err != nil {
			return err
		}
		defer (*c.client).Close()
	}
	if err := d.open(ctx); err != nil {
		return err
	}

	var north, south map[string]*book
	var running sync.WaitGroup
	running.Go(func() { north = d.follow(ctx, inNorth) })
	running.Go(func() { south = d.follow(ctx, inSouth) })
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
	for _, event := range []struct {
		minute time.Duration
		happen func(context.Context) error
		news   string
	}{
		{10, d.limit, "A bet over its customer's limit is rejected."},
		{22, d.goal, "A goal: the bets that were in their delay are void."},
		{40, d.withdrawHorse, "A non-runner: every bet on it is void."},
		{55, d.accumulator, "An accumulator met the non-runner, and its other legs were unwound."},
		{70, d.cashOut, "A customer cashes out."},
		{90, d.fullTime, "Full time."},
		{90, d.correct, "The result was wrong: its payouts are reversed, and the other side is paid."},
	} {
		time.Sleep(length*event.minute/90 - time.Since(began))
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
		reading, err := d.trading.ReadMarket(ctx, client.Read{Market: m.id})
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
