package e2e

import (
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	v1 "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/client"
	"github.com/kestrel-odds/homeward/internal/lab/rig"
	"github.com/kestrel-odds/homeward/test/harness"
)

// A third of the bets are cancelled, between 0.2 and 20 s after they were placed, and each cancel's answer sets off a release.
func TestCancelsAndReleasesAtThePeak(t *testing.T) {
	x := newExchange(t)
	x.bet(func(n int) bool {
		age := 0.2 * math.Pow(100, rand.Float64())
		if old := n - int(age*float64(x.rate)); n%3 == 0 && old >= 0 {
			bet, id := x.numbered(old), strconv.Itoa(n)
			x.send(n, client.Cancel{Market: bet.Market, Account: bet.Account, RequestID: id, BetRequestID: bet.RequestID}, func() {
				x.send(n, client.Release{Market: bet.Market, Account: bet.Account, RequestID: id, BetRequestID: bet.RequestID, Cause: client.Cancelled, All: true}, nil)
			})
		}
		return n < peakSeconds*x.rate
	})
	x.finish()
	for _, kind := range []client.Kind{client.KindCancel, client.KindRelease} {
		if x.wait(kind, 0.99) > x.wait(client.KindBet, 0.99)*11/10 {
			t.Errorf("%v waited longer than bets did", kind)
		}
	}
}

// The market has had a million bets, and has been closed for long enough to leave memory.
func TestAMillionPayoutsAtThePeak(t *testing.T) {
	const final, million = "north.final", 1_000_000
	x := newExchange(t, final)
	x.inBulk(million, func(account string) client.Request {
		return client.Bet{Market: final, Account: account, Selection: 1, Side: client.Back, Price: 200, Stake: 100}
	})
	_, err := x.client.SetMarketStatus(t.Context(), client.StatusChange{Market: final, Status: client.Closed})
	must(t, err)
	clear(x.waits)

	took := make(chan time.Duration, 1)
	time.AfterFunc(10*time.Second, func() {
		began := time.Now()
		x.inBulk(million, func(account string) client.Request {
			return client.Payout{Market: final, Account: account, RequestID: "won", Amount: 100}
		})
		took <- time.Since(began)
	})
	x.bet(func(int) bool { return len(took) == 0 })
	x.finish()
	payouts, tail := <-took, x.wait(client.KindBet, 0.999)
	if t.Logf("the payouts took %v", payouts); payouts >= 20*time.Second || tail >= 150*time.Millisecond {
		t.Fail()
	}
}

// exchange is a cluster under the peak's bets, and what its client has been told.
type exchange struct {
	t       *testing.T
	client  *client.Client
	rate    int
	markets []string // The first is hot.
	open    sync.WaitGroup

	mu     sync.Mutex
	waits  map[client.Kind][]time.Duration
	escrow int64 // Of all the markets.
	err    error
}

const exchangeMarkets = 2000

func newExchange(t *testing.T, further ...string) *exchange {
	x := &exchange{t: t, rate: peakRate(t), waits: map[client.Kind][]time.Duration{}}
	shape := rig.Defaults()
	shape.Dir, shape.Port = "", 0
	x.client = harness.Start(t, shape).Client()
	for i := range exchangeMarkets {
		x.markets = append(x.markets, regions[i%2]+".m"+strconv.Itoa(i))
	}
	x.markets = append(x.markets, further...)
	var markets []*client.Market
	for _, id := range x.markets {
		markets = append(markets, &client.Market{Id: id, Selections: 3, MaxLiability: 1e9})
	}
	must(t, x.client.CreateMarkets(t.Context(), markets...))
	must(t, x.client.Warm(t.Context()))
	return x
}

var regions = [2]string{"north", "south"}

func (x *exchange) numbered(n int) client.Bet {
	r := rand.NewPCG(uint64(n), 1).Uint64()
	market := x.markets[0]
	if r%12 >= 5 {
		market = x.markets[r>>8%exchangeMarkets]
	}
	account := "a" + strconv.FormatUint(r>>32%3_000_000, 10)
	return client.Bet{Market: market, Account: account, RequestID: strconv.FormatUint(r, 10), Selection: 1, Side: client.Back, Price: 200, Stake: 100}
}

// bet sends bets as they fall due, for as long as more says so.
func (x *exchange) bet(more func(n int) bool) {
	for n, began := 0, time.Now(); more(n); n++ {
		time.Sleep(time.Duration(n)*time.Second/time.Duration(x.rate) - time.Since(began))
		x.send(n, x.numbered(n), nil)
	}
}

// inBulk sends a request for each of so many accounts, with a bounded number unanswered, and waits for them all.
func (x *exchange) inBulk(accounts int, request func(account string) client.Request) {
	window := make(chan struct{}, 8192)
	for n := range accounts + cap(window) {
		if window <- struct{}{}; n < accounts {
			x.send(n, request("a"+strconv.Itoa(n)), func() { <-window })
		}
	}
}

// send has half of the requests enter in each region. Unless then is nil, it follows the answer.
func (x *exchange) send(n int, request client.Request, then func()) {
	sent := time.Now()
	x.open.Add(1)
	err := x.client.Send(client.Call{Request: request, Via: regions[n%2], Done: func(r client.Result) {
		defer x.open.Done()
		if x.note(r, time.Since(sent)); then != nil {
			then()
		}
	}})
	if err != nil {
		panic(err)
	}
}

func (x *exchange) note(r client.Result, waited time.Duration) {
	x.mu.Lock()
	defer x.mu.Unlock()
	if r.Err != nil {
		x.err = r.Err
		return
	}
	rec := r.Receipt.Record
	if x.waits[rec.Kind] = append(x.waits[rec.Kind], waited); rec.Outcome == v1.Outcome_OUTCOME_ACCEPTED {
		x.escrow += rec.Liability - rec.Amount
	}
}

// finish waits for every answer, and holds the markets' escrow against them.
func (x *exchange) finish() {
	x.open.Wait()
	must(x.t, x.err)
	for kind, waits := range x.waits {
		slices.Sort(waits)
		x.t.Logf("%d of %v: p50 %v, p99 %v, p99.9 %v", len(waits), kind, x.wait(kind, 0.5), x.wait(kind, 0.99), x.wait(kind, 0.999))
	}
	for _, market := range x.markets {
		x.open.Go(func() {
			reading, err := x.client.ReadMarket(x.t.Context(), client.Read{Market: market})
			x.mu.Lock()
			defer x.mu.Unlock()
			if x.escrow -= reading.GetEscrow(); err != nil {
				x.err = err
			}
		})
	}
	if x.open.Wait(); x.escrow != 0 || x.err != nil {
		x.t.Errorf("the answers add up to %d more than the escrow, with the error %v", x.escrow, x.err)
	}
}

func (x *exchange) wait(kind client.Kind, quantile float64) time.Duration {
	waits := x.waits[kind]
	return waits[int(quantile*float64(len(waits)))].Round(100 * time.Microsecond)
}
