package sdk

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/kestrel-odds/homeward/client"
	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/ledger"
	"github.com/kestrel-odds/homeward/internal/core/shard"
)

// These are the slowest that a healthy cluster should be.
const (
	fundedCommit = 150 * time.Millisecond
	payoutCommit = 250 * time.Millisecond
)

func fundedBet(market string) client.Bet {
	b := bet(market)
	b.Account = "south.ana"
	return b
}

// takeRoundTrips makes each kind of request as slow as it may be when all is well.
func takeRoundTrips(r *ledger.Request) (*shard.Answer, time.Duration) {
	switch {
	case r.Kind == ledger.Payout:
		return nil, payoutCommit
	case r.Kind == ledger.OnMarket && ledger.Funded(r.Account):
		return nil, fundedCommit
	}
	return nil, commit
}

func payouts(n int) iter.Seq[client.Request] {
	return func(yield func(client.Request) bool) {
		for i := 0; i < n && yield(client.Payout{Market: "north.m", Account: "south.ana", RequestID: fmt.Sprint(i), Amount: 1}); i++ {
		}
	}
}

func TestHealthyFundedBetsAndPayoutsAreNeitherHedgedNorHeldBack(t *testing.T) {
	simulate(t, func(t *testing.T, f *fakeCluster, o client.Options) {
		o.NoResend = true // So a bet that is held back fails.
		c := f.connect(o)
		start := time.Now()
		f.meddle("", func(r *ledger.Request) (*shard.Answer, time.Duration) {
			_, slowest := takeRoundTrips(r)
			return nil, min(2*commit+time.Since(start)/4, slowest) // They slow by degrees, so answers never stop.
		})
		var results []<-chan client.Result
		for _, perTick := range []int{1, 40} { // A quiet spell, and then a burst.
			for range 100 {
				for range perTick {
					results = append(results, send(t, c, client.Call{Request: fundedBet("north.m")}))
				}
				results = append(results, send(t, c, client.Call{Request: client.Payout{Market: "north.m", Account: "south.ana", Amount: 1}}))
				time.Sleep(10 * time.Millisecond)
			}
		}
		for _, result := range results {
			must(t, (<-result).Err)
		}
		wantArrivals(t, f, map[string]int{"north-2": len(results)})
	})
}

// A step leaves a gap in the answers, which looks like a region that is cut off. Only the bets of that gap may be hedged.
func TestFundedBetsThatSlowAllAtOnceAreNotHeldBackAndSoonNotHedged(t *testing.T) {
	simulate(t, func(t *testing.T, f *fakeCluster, o client.Options) {
		o.NoResend = true
		c := f.connect(o)
		f.meddle("", func(*ledger.Request) (*shard.Answer, time.Duration) { return nil, 2 * commit })
		const tick = 10 * time.Millisecond
		var results []<-chan client.Result
		for _, perTick := range []int{1, 1, 40} { // Quick answers, slow ones, and then a burst of those.
			for range 100 {
				for range perTick {
					results = append(results, send(t, c, client.Call{Request: fundedBet("north.m")}))
				}
				time.Sleep(tick)
			}
			f.meddle("", takeRoundTrips)
		}
		for _, result := range results {
			must(t, (<-result).Err)
		}
		if hedged, gap := len(f.arrivals("south")), int((fundedCommit-hedge)/tick)+1; hedged > gap {
			t.Errorf("%d bets were hedged, and only %d were overdue before the first slow answer", hedged, gap)
		}
	})
}

func TestHealthyFundedBetsDoNotDelayAPlainBetsHedge(t *testing.T) {
	simulate(t, func(t *testing.T, f *fakeCluster, o client.Options) {
		c := f.connect(o)
		f.meddle("north", func(r *ledger.Request) (*shard.Answer, time.Duration) {
			if !ledger.Funded(r.Account) {
				return nil, time.Second
			}
			return takeRoundTrips(r)
		})
		go func() {
			for range 200 {
				send(t, c, client.Call{Request: fundedBet("north.m")})
				time.Sleep(10 * time.Millisecond)
			}
		}()
		time.Sleep(time.Second)
		wantLatency(t, c, bet("north.m"), hedge+commit)
		time.Sleep(2 * time.Second)
	})
}

// A region that is cut off still answers probes. Its funded bets must not wait for longer than plain ones.
func TestAFundedBetIsHedgedAsSoonAsAPlainOneWhenItsNodeStopsAnsweringBets(t *testing.T) {
	simulate(t, func(t *testing.T, f *fakeCluster, o client.Options) {
		c := f.connect(o)
		wantLatency(t, c, fundedBet("south.m"), commit)
		f.meddle("north", func(*ledger.Request) (*shard.Answer, time.Duration) { return nil, time.Second })
		wantLatency(t, c, fundedBet("south.m"), hedge+commit)
	})
}

func TestAFundedBetIsHedgedInTheEndThoughItsNodeAnswersOthers(t *testing.T) {
	simulate(t, func(t *testing.T, f *fakeCluster, o client.Options) {
		c := f.connect(o)
		f.meddle("north", func(r *ledger.Request) (*shard.Answer, time.Duration) {
			if ledger.Funded(r.Account) {
				return nil, time.Second
			}
			return nil, commit
		})
		for i := range 50 {
			time.AfterFunc(time.Duration(10*i+5)*time.Millisecond, func() { send(t, c, client.Call{Request: bet("north.m")}) })
		}
		wantLatency(t, c, fundedBet("north.m"), 2*hedge+commit)
		time.Sleep(time.Second)
	})
}

func TestARegionThatAnswersNothingIsLeftAsSoonForMoneyAsForABet(t *testing.T) {
	const probing = 30 * time.Millisecond // The silence is counted from the first probe.
	for _, request := range []client.Request{
		fundedBet("north.m"),
		client.Deposit{Account: "north.ana", Amount: 1},
		client.Payout{Market: "north.m", Account: "north.ana", Amount: 1},
	} {
		simulate(t, func(t *testing.T, f *fakeCluster, o client.Options) {
			c := f.connect(o)
			f.each("north", (*fakeNode).pause)
			start := time.Now()
			r := <-send(t, c, client.Call{Request: request})
			if took := time.Since(start); r.Err != nil || took > probing+hedge+commit {
				t.Errorf("%T got %v after %v", request, r.Err, took)
			}
		})
	}
}

func TestADepositEntersAtItsAccountsEntrance(t *testing.T) {
	simulate(t, func(t *testing.T, f *fakeCluster, _ client.Options) {
		id, _ := topology.ShardOf("south.Ana", shards)
		f.firstServes.Store(&id)
		_, err := f.connect(client.Options{}).Deposit(t.Context(), client.Deposit{Account: "south.Ana", Amount: 1})
		must(t, err)
		wantArrivals(t, f, map[string]int{"south-1": 1})
	})
}

func TestAWriteOfMoneyInDoubtIsResolvedUnderItsOwnKindOfKey(t *testing.T) {
	simulate(t, func(t *testing.T, f *fakeCluster, o client.Options) {
		c := f.connect(o)
		doubt := func(request client.Request) client.Key {
			r := <-send(t, c, client.Call{Request: request, Deadline: time.Now().Add(commit / 2)})
			doubt, ok := errors.AsType[*client.InDoubtError](r.Err)
			if !ok {
				t.Fatalf("%T got %v", request, r.Err)
			}
			if _, err := c.ResolveBet(t.Context(), doubt.Key); !errors.Is(err, client.ErrInvalid) {
				t.Errorf("resolving %v as a bet got %v", doubt.Key, err)
			}
			return doubt.Key
		}
		key := doubt(client.Withdrawal{Account: "north.ana", Amount: 5})
		entry, err := c.ResolveEntry(t.Context(), key)
		must(t, err)
		found, err := c.GetEntry(t.Context(), key)
		if err != nil || entry.Outcome != client.Accepted || found.Amount != 5 {
			t.Errorf("resolved %v, and found %v (%v)", entry, found, err)
		}
		if _, err := c.Deposit(t.Context(), client.Deposit{Account: key.Account, RequestID: key.RequestID, Amount: 5}); !errors.Is(err, client.ErrConflict) {
			t.Errorf("a deposit under a withdrawal's key got %v", err)
		}

		key = doubt(client.Payout{Market: "north.m", Account: "ana", Amount: 7})
		receipt, err := c.ResolvePayout(t.Context(), key)
		must(t, err)
		record, err := c.GetPayout(t.Context(), key)
		if err != nil || receipt.Outcome != client.Accepted || record.Amount != 7 {
			t.Errorf("resolved %v, and found %v (%v)", receipt, record, err)
		}
	})
}

func TestSendAllPaysEachOnceThoughARegionDies(t *testing.T) {
	simulate(t, func(t *testing.T, f *fakeCluster, o client.Options) {
		const n = 1000
		o.MaxInFlight = n / 5
		c := f.connect(o)
		time.AfterFunc(5*commit/2, func() { f.each("north", (*fakeNode).pause) })
		paid := map[string]int{}
		must(t, c.SendAll(t.Context(), payouts(n), func(request client.Request, r client.Result) error {
			if r.Err == nil && r.Receipt.RequestId == request.(client.Payout).RequestID {
				paid[r.Receipt.RequestId]++
			}
			return r.Err
		}))
		if len(paid) != n || len(f.records) != n || len(f.arrivals("south")) == 0 {
			t.Errorf("%d payouts had %d results and left %d records", n, len(paid), len(f.records))
		}
	})
}

func TestSendAllAccountsForAllThatItTookWhenItIsStopped(t *testing.T) {
	simulate(t, func(t *testing.T, f *fakeCluster, o client.Options) {
		o.MaxInFlight = 10
		c := f.connect(o)
		ctx, cancel := context.WithTimeout(t.Context(), 3*commit/2)
		defer cancel()
		answered, inDoubt := 0, 0
		err := c.SendAll(ctx, payouts(100), func(_ client.Request, r client.Result) error {
			if _, ok := errors.AsType[*client.InDoubtError](r.Err); ok {
				inDoubt++
			} else {
				answered++
			}
			return nil
		})
		if !errors.Is(err, context.DeadlineExceeded) || answered != 10 || inDoubt != 10 {
			t.Errorf("got %v, with %d answered and %d in doubt", err, answered, inDoubt)
		}

		enough, results := errors.New("enough"), 0
		err = c.SendAll(t.Context(), payouts(100), func(client.Request, client.Result) error {
			results++
			return enough
		})
		if err != enough || results != 10 {
			t.Errorf("got %v after %d results", err, results)
		}
	})
}

func TestAStatementEndsThoughItsAccountKeepsGrowing(t *testing.T) {
	simulate(t, func(t *testing.T, f *fakeCluster, o client.Options) {
		newest := uint64(500)
		f.meddle("", func(r *ledger.Request) (*shard.Answer, time.Duration) {
			newest += 2000
			view := ledger.View{Position: newest}
			for p := r.After + 1; p <= min(newest, r.After+uint64(r.Limit)); p++ {
				view.Records = append(view.Records, ledger.Record{Key: r.Key, Position: p})
			}
			return &shard.Answer{Reading: &shard.Reading{View: view}}, commit
		})
		var positions []uint64
		for entry, err := range f.connect(o).Statement(t.Context(), "north.ana", 100) {
			must(t, err)
			positions = append(positions, entry.Position)
		}
		if len(positions) != 2400 || positions[0] != 101 || positions[2399] != 2500 || !slices.IsSorted(positions) {
			t.Errorf("got %d entries, want those from 101 to 2500", len(positions))
		}
	})
}

// Funded bets take 105 ms while the witness stands in, and their promise is 250.
func TestNoFundedBetWaitsLongerThanAHedgeWhenARegionDiesOrIsCutOff(t *testing.T) {
	const standIn = 105 * time.Millisecond
	for name, strike := range map[string]func(*fakeCluster){
		"dead": func(f *fakeCluster) { f.each("north", (*fakeNode).pause) },
		"cut off": func(f *fakeCluster) {
			f.meddle("north", func(*ledger.Request) (*shard.Answer, time.Duration) { return nil, 2 * time.Second })
		},
	} {
		simulate(t, func(t *testing.T, f *fakeCluster, o client.Options) {
			c := f.connect(o)
			f.meddle("", func(*ledger.Request) (*shard.Answer, time.Duration) { return nil, standIn })
			waits := make([]time.Duration, 600)
			var open sync.WaitGroup
			for i := range waits {
				if i == 300 {
					strike(f)
				}
				open.Go(func() {
					start := time.Now()
					if _, err := c.PlaceBet(t.Context(), fundedBet("south.m")); err != nil {
						t.Error(err)
					}
					waits[i] = time.Since(start)
				})
				time.Sleep(time.Millisecond)
			}
			open.Wait()
			if worst := slices.Max(waits); worst >= 250*time.Millisecond {
				t.Errorf("with North %s, a bet took %v", name, worst)
			}
		})
	}
}

// The cluster would take the second for a retry of the first, and the tally would count both.
func TestBulkTransfersThatShareAKeyAreRefusedBeforeAnyIsSent(t *testing.T) {
	simulate(t, func(t *testing.T, f *fakeCluster, o client.Options) {
		twice := client.Deposit{Account: "south.ana", RequestID: "bonus", Amount: 100}
		other := client.Deposit{Account: "south.bo", RequestID: "bonus", Amount: 100}
		c := f.connect(o)
		tally, err := c.DepositAll(t.Context(), []client.Deposit{twice, other, twice}, nil)
		if !errors.Is(err, client.ErrInvalid) || len(f.records) != 0 {
			t.Errorf("got %+v and %v, and %d were made", tally, err, len(f.records))
		}
		_, err = c.DepositAll(t.Context(), []client.Deposit{twice, other}, nil)
		must(t, err)
	})
}

func TestPayOutAllAfterACrashCountsOnlyWhatWasPaidAndFitsEachEscrow(t *testing.T) {
	simulate(t, func(t *testing.T, f *fakeCluster, o client.Options) {
		const market = "north.m"
		paid := ledger.Record{
			Key:      ledger.Key{Kind: ledger.Payout, Market: market, Account: "south.ana", RequestID: "p"},
			Position: 1, Outcome: ledger.Accepted, Amount: 20,
		}
		f.records[paid.Key] = paid
		f.meddle("", func(r *ledger.Request) (*shard.Answer, time.Duration) {
			if r.Op != ledger.Read {
				return nil, commit
			}
			view := ledger.View{Version: 1, Position: 1, Escrow: 15, FundedEscrow: 10, Records: []ledger.Record{paid}}
			return &shard.Answer{Reading: &shard.Reading{View: view}}, commit
		})
		c := f.connect(o)
		payOut := func(account string, amount int64) (client.Tally, error) {
			return c.PayOutAll(t.Context(), market, []client.Payout{{Market: market, Account: account, RequestID: "p", Amount: amount}}, nil)
		}
		if tally, err := payOut("south.ana", 20); err != nil || tally.Amount != 20 {
			t.Errorf("the same amount got %+v and %v", tally, err)
		}
		if tally, err := payOut("south.ana", 30); err != nil || len(tally.Failures) != 1 || !errors.Is(tally.Failures[0].Err, client.ErrConflict) {
			t.Errorf("another amount got %+v and %v", tally, err)
		}
		if _, err := payOut("plain", 6); !errors.Is(err, client.ErrEscrowShort) {
			t.Errorf("more than the plain escrow got %v", err)
		}
	})
}
