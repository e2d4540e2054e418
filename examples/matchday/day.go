package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kestrel-odds/homeward/client"
)

const (
	selections, nonRunner = 3, 3
	inPlayDelay           = time.Second
	// closeID carries the result, so that it too has a place in the market's order.
	closeID = "winner.%d"
)

// day is the customers and the trading desk. The matchers learn of all that they do from the feed alone.
type day struct {
	// Each has only the role of its name.
	bets, trading, settling, cashier, compliance *client.Client

	name    string
	markets []market // The first is a match in play, and the second a race.
	fail    func(error)

	calls             sync.WaitGroup
	orders, cancelled atomic.Int64
}

type market struct {
	id      string
	delay   time.Duration
	results int // How many will be declared, so that the matchers know when to go home.
}

func (d *day) prefix() string { return "north." + d.name + "." }

func (d *day) open(ctx context.Context) error {
	var create []*client.Market
	for i := range 4 {
		d.markets = append(d.markets, market{fmt.Sprint(d.prefix(), "match", i), inPlayDelay, 1}, market{fmt.Sprint(d.prefix(), "race", i), 0, 1})
	}
	d.markets[0].results = 2
	for _, m := range d.markets {
		create = append(create, &client.Market{Id: m.id, Selections: selections})
	}
	return errors.Join(d.trading.CreateMarkets(ctx, create...), d.fund(ctx))
}

// send calls then with the request's record. If there is none, the day has failed, and it gets nil.
func (d *day) send(homeward *client.Client, request client.Request, then func(*client.Record)) {
	d.calls.Add(1)
	done := func(r client.Result) {
		defer d.calls.Done()
		if r.Err != nil {
			d.fail(r.Err)
		}
		then(r.Receipt.Record)
	}
	if err := homeward.Send(client.Call{Request: request, Done: done}); err != nil {
		done(client.Result{Err: err})
	}
}

// crowd sends each order when it is due, however slow the answers are, and cancels every third a little later.
func (d *day) crowd(ctx context.Context, rate int, length time.Duration) {
	began := time.Now()
	for i := 0; i < int(length.Seconds()*float64(rate)) && ctx.Err() == nil; i++ {
		time.Sleep(time.Duration(i)*time.Second/time.Duration(rate) - time.Since(began))
		bet := client.Bet{
			Market: d.markets[rand.N(1+rand.N(len(d.markets)))].id, Account: d.fan(rand.N(fans)), RequestID: fmt.Sprint(i),
			Selection: 1 + rand.N[uint32](selections), Side: client.Back + rand.N[client.Side](2), Price: 185 + 20*rand.N[uint32](3), Stake: 100 + rand.N[int64](5000),
		}
		d.send(d.bets, bet, func(*client.Record) {
			if d.orders.Add(1); i%3 != 0 {
				return
			}
			d.calls.Go(func() {
				time.Sleep(rand.N(2 * inPlayDelay))
				cancel := client.Cancel{Market: bet.Market, Account: bet.Account, RequestID: bet.RequestID, BetRequestID: bet.RequestID}
				d.send(d.bets, cancel, func(*client.Record) { d.cancelled.Add(1) })
			})
		})
	}
}

// goal suspends the match, and reopens it. The matchers void the bets that were still in their delay.
func (d *day) goal(ctx context.Context) error {
	suspended, err := d.trading.SetMarketStatus(ctx, client.StatusChange{Market: d.markets[0].id, RequestID: "goal", Status: client.Suspended})
	if err := accepted(suspended, err); err != nil {
		return err
	}
	return accepted(d.trading.SetMarketStatus(ctx, client.StatusChange{Market: d.markets[0].id, Status: client.Open, MarketVersion: suspended.Version}))
}

// withdrawHorse has Homeward reject later bets on it. The matchers void the earlier ones.
func (d *day) withdrawHorse(ctx context.Context) error {
	return accepted(d.trading.AmendMarket(ctx, client.Amendment{Market: d.markets[1].id, MarketVersion: 1, RemovedSelections: []uint32{nonRunner}}))
}

// accumulator places one leg after another. The last is on the non-runner, so those before it are unwound.
func (d *day) accumulator(ctx context.Context) error {
	leg := client.Bet{Account: d.fan(1), RequestID: "acca1", Ref: "acca:1", Side: client.Back, Price: 200, Stake: 500}
	var unwind []client.Release
	for _, pick := range []struct{ market, selection uint32 }{{0, 1}, {2, 2}, {1, nonRunner}} {
		leg.Market, leg.Selection = d.markets[pick.market].id, pick.selection
		placed, err := d.bets.PlaceBet(ctx, leg)
		if err != nil {
			return err
		}
		if placed.Outcome != client.Accepted {
			for _, release := range unwind {
				err = errors.Join(err, accepted(d.settling.ReleaseBet(ctx, release)))
			}
			return err
		}
		unwind = append(unwind, client.Release{Market: leg.Market, Account: leg.Account, RequestID: leg.Ref, BetRequestID: leg.RequestID, Cause: client.Void, All: true})
	}
	return errors.New("a bet on the non-runner was accepted")
}

func (d *day) fullTime(ctx context.Context) (err error) {
	for i, m := range d.markets {
		err = errors.Join(err, accepted(d.declare(ctx, m, 1+i%2)))
	}
	return err
}

// correct gives the match to the other side. The matchers reverse its payouts, and pay again.
func (d *day) correct(ctx context.Context) error {
	_, err := d.declare(ctx, d.markets[0], 2)
	return err
}

func (d *day) declare(ctx context.Context, m market, winner int) (client.Receipt, error) {
	return d.trading.SetMarketStatus(ctx, client.StatusChange{Market: m.id, RequestID: fmt.Sprintf(closeID, winner), Status: client.Closed})
}

func accepted(r client.Receipt, err error) error {
	if err == nil && r.Outcome != client.Accepted {
		return fmt.Errorf("not accepted: %v", r.Record)
	}
	return err
}
