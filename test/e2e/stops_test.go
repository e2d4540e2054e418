package e2e

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/client"
	"github.com/kestrel-odds/homeward/internal/lab/rig"
)

const (
	cupPrefix, cupWinner, cupGoals = "north.cup.", "north.cup.winner", "north.cup.goals"
	punter                         = "south.punter"
	// What a stop can bar, besides the bets on a market or from an account.
	everyBet, withdrawals = "every bet", "withdrawals"
)

// The model knows only what the clients saw. A stop is surely in force from its answer until its own maker first asks
// to end it. Nothing that it bars, and that was both sent and answered within that time, may have been accepted.
func TestNothingGetsPastAStopWhileOthersOverlapItUnderFaults(t *testing.T) {
	slow(t)
	c := start(t, rig.Options{})
	sdk, err := client.New(c.rig.Cluster(), client.Options{Patience: 2 * patience})
	must(t, err)
	t.Cleanup(sdk.Close)
	d := &stopDesks{cluster: c, sdk: sdk, made: map[string]int{}}
	c.operate("market create " + cupWinner + " " + cupGoals)
	c.operate("account deposit " + punter + " 1000000000 --request-id card")

	running, cancel := context.WithCancel(t.Context())
	var people sync.WaitGroup
	t.Cleanup(people.Wait)
	defer cancel()
	probes := []func(){func() { d.bet(cupWinner, "ana", cupWinner) }, func() { d.bet(cupGoals, "ana", cupGoals) }, func() { d.bet(derby, punter, punter) }, d.withdraw}
	exclude, freeze := func() { d.restrict(client.AccountExcluded, punter) }, func() { d.restrict(client.AccountFrozen, punter, withdrawals) }
	for i, work := range append(probes, d.suspend, d.suspend, d.suspendMatch, d.suspendMatch, exclude, exclude, freeze, freeze, d.halt) {
		people.Go(func() {
			for ; running.Err() == nil && !t.Failed(); time.Sleep(pollEvery) {
				if work(); i >= len(probes) {
					time.Sleep(rand.N(2 * time.Second))
				}
			}
		})
	}
	for _, f := range []struct{ do, undo, target string }{{"pause", "resume", "north"}, {"cut", "heal", "south"}, {"kill", "start", "north"}, {"cut", "heal", "north:south"}} {
		c.fault(f.do, f.target)
		d.awaitStops()
		c.fault(f.undo, f.target)
		c.awaitReady("north", "south", "witness")
	}
	d.awaitStops()
	cancel()
	people.Wait()
	d.delayed.Wait()

	for _, stop := range d.stops {
		for _, passed := range d.accepted {
			if passed.isWithin(stop) {
				t.Fatalf("%s was accepted while %s was in force", passed.what, stop.what)
			}
		}
	}
	d.accepted = nil
	for _, probe := range probes {
		probe()
	}
	must(t, expect(len(d.accepted) == len(probes), "each stop was ended by its maker, and only these are accepted: %v", d.accepted))
}

// stretch is the time for which a stop was surely in force, or within which a request was decided.
type stretch struct {
	what     string
	bars     []string // Or what would bar it.
	from, to time.Time
}

func (s stretch) isWithin(stop stretch) bool {
	barred := slices.ContainsFunc(s.bars, func(b string) bool { return slices.Contains(stop.bars, b) })
	return barred && s.from.After(stop.from) && s.to.Before(stop.to)
}

// stopDesks are the traders, the cashiers and the customers. All share one token, so only a stop's version tells it from another.
type stopDesks struct {
	*cluster
	sdk     *client.Client
	delayed sync.WaitGroup

	seenMu                    sync.Mutex
	stops, accepted, rejected []stretch
	made                      map[string]int // By kind, the stops that have kept something out.
}

// awaitStops waits until each kind of stop has been put to the test again.
func (d *stopDesks) awaitStops() {
	d.seenMu.Lock()
	clear(d.made)
	d.seenMu.Unlock()
	await(d.t, "stops of every kind", func() error {
		d.seenMu.Lock()
		defer d.seenMu.Unlock()
		return expect(len(d.made) == 5, "there were only %v", d.made)
	})
}

func (d *stopDesks) succeeded(err error) bool {
	if err != nil && d.t.Context().Err() == nil {
		d.t.Error(err)
	}
	return err == nil
}

// hold keeps a stop that has just been answered until it has kept something out, and for a while longer.
func (d *stopDesks) hold(kind, id string, bars ...string) {
	stop := stretch{what: kind + " " + id, bars: bars, from: time.Now()}
	time.Sleep(rand.N(500 * time.Millisecond))
	for tried := false; !tried && d.t.Context().Err() == nil && time.Since(stop.from) < 5*time.Second; time.Sleep(pollEvery) {
		d.seenMu.Lock()
		stop.to = time.Now()
		if tried = slices.ContainsFunc(d.rejected, func(s stretch) bool { return s.isWithin(stop) }); tried {
			d.made[kind]++
		}
		d.seenMu.Unlock()
	}
	d.seenMu.Lock()
	defer d.seenMu.Unlock()
	d.stops = append(d.stops, stop)
}

// sendAgainLater stands for an attempt that its sender gave up, and that arrives among other people's stops.
func (d *stopDesks) sendAgainLater(end func()) {
	d.delayed.Go(func() {
		time.Sleep(rand.N(2 * time.Second))
		end()
	})
}

func (d *stopDesks) saw(s stretch, outcome pb.Outcome) {
	s.to = time.Now()
	d.seenMu.Lock()
	defer d.seenMu.Unlock()
	if outcome == client.Accepted {
		d.accepted = append(d.accepted, s)
	} else {
		d.rejected = append(d.rejected, s)
	}
}

func (d *stopDesks) bet(market, account, barredAs string) {
	sent := time.Now()
	r, err := d.sdk.PlaceBet(d.t.Context(), client.Bet{Market: market, Account: account, Selection: 1, Side: client.Back, Price: 200, Stake: 1})
	if d.succeeded(err) {
		d.saw(stretch{what: r.String(), bars: []string{everyBet, barredAs}, from: sent}, r.Outcome)
	}
}

func (d *stopDesks) withdraw() {
	sent := time.Now()
	e, err := d.sdk.Withdraw(d.t.Context(), client.Withdrawal{Account: punter, RequestID: client.NewRequestID(), Amount: 1})
	if d.succeeded(err) {
		d.saw(stretch{what: e.String(), bars: []string{withdrawals}, from: sent}, e.Outcome)
	}
}

func (d *stopDesks) suspend() {
	own, err := d.sdk.SetMarketStatus(d.t.Context(), client.StatusChange{Market: cupWinner, Status: client.Suspended})
	if !d.succeeded(err) {
		return
	}
	d.hold("suspension", own.RequestId, cupWinner)
	isRejected := func(version uint64) bool {
		r, err := d.sdk.SetMarketStatus(d.t.Context(), client.StatusChange{Market: cupWinner, Status: client.Open, MarketVersion: version})
		return d.succeeded(err) && r.Outcome != client.Accepted
	}
	for version := own.Version; version != 0 && isRejected(version); { // A halt has come between.
		version = 0
		for m, err := range d.sdk.ListMarkets(d.t.Context(), cupWinner) {
			d.succeeded(err)
			for _, s := range m.GetSuspensions() {
				if s.RequestId == own.RequestId {
					version = s.Version
				}
			}
		}
	}
	d.sendAgainLater(func() { isRejected(own.Version) })
}

func (d *stopDesks) suspendMatch() {
	swept, err := d.sdk.SetStatusByPrefix(d.t.Context(), cupPrefix, client.Suspended)
	if !d.succeeded(err) {
		return
	}
	d.hold("blanket suspension", swept.Suspension, cupWinner, cupGoals)
	d.endTwice(func() error {
		_, err := d.sdk.ReopenSuspension(d.t.Context(), cupPrefix, swept.Suspension)
		return err
	})
}

func (d *stopDesks) restrict(status client.AccountStatus, bars ...string) {
	own, err := d.sdk.SetAccountStatus(d.t.Context(), client.AccountChange{Account: punter, Status: status})
	if !d.succeeded(err) {
		return
	}
	if own.Outcome != client.Accepted {
		d.t.Errorf("a stop was not accepted: %v", own)
		return
	}
	d.hold(fmt.Sprint(status), own.RequestId, bars...)
	d.endTwice(func() error {
		_, err := d.sdk.SetAccountStatus(d.t.Context(), client.AccountChange{Account: punter, Status: client.AccountOpen, AccountVersion: own.Version})
		return err
	})
}

func (d *stopDesks) halt() {
	p, err := d.sdk.SuspendAll(d.t.Context(), nil)
	if !d.succeeded(err) {
		return
	}
	d.hold("halt", p.Halt, everyBet)
	d.endTwice(func() error {
		_, err := d.sdk.ReopenAll(d.t.Context(), p.Halt, nil)
		return err
	})
}

func (d *stopDesks) endTwice(end func() error) {
	d.succeeded(end())
	d.sendAgainLater(func() { d.succeeded(end()) })
}
