package sdk

import (
	"cmp"
	"context"
	"errors"
	"testing"
	"time"

	"github.com/kestrel-odds/homeward/client"
	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/call"
	"github.com/kestrel-odds/homeward/internal/core/line"
	"github.com/kestrel-odds/homeward/internal/core/schema"
	"github.com/kestrel-odds/homeward/internal/core/shard"
)

const grant = 64

func (n *fakeNode) statement(uint16) line.Statement {
	n.cluster.mu.Lock()
	defer n.cluster.mu.Unlock()
	s := n.credits
	s.Allowance = cmp.Or(s.Allowance, 1<<20)
	return s
}

// connectWithFewCredits returns a client that has heard of its grant in both regions. Bets on north.hot then take so long.
func (f *fakeCluster) connectWithFewCredits(o client.Options, hotTakes time.Duration, silent ...uint32) *client.Client {
	f.mu.Lock()
	f.each("", func(n *fakeNode) { n.credits = line.Statement{Allowance: grant, Silent: silent} })
	f.mu.Unlock()
	c := f.connect(o)
	for _, via := range []string{"north", "south"} {
		must(f.t, (<-send(f.t, c, client.Call{Request: bet("north.hot"), Via: via})).Err)
	}
	f.meddle("", func(r *schema.Request) (*call.Answer, time.Duration) {
		if r.Market == "north.hot" && r.Op == schema.Place {
			return nil, hotTakes
		}
		return nil, commit
	})
	f.arrivals("")
	return c
}

func surge(t *testing.T, c *client.Client, bets int) (results []<-chan client.Result) {
	for range bets {
		results = append(results, send(t, c, client.Call{Request: bet("north.hot")}))
	}
	return results
}

func TestASurgeWaitsInTheClientAndHoldsUpNothingElse(t *testing.T) {
	simulate(t, func(t *testing.T, f *fakeCluster, o client.Options) {
		c := f.connectWithFewCredits(o, commit)
		results := surge(t, c, 10*grant)
		time.Sleep(commit - promptly)
		wantArrivals(t, f, map[string]int{"north-2": grant})

		wantLatency(t, c, bet("north.quiet"), commit)
		for _, request := range []client.Request{
			client.Resolve{Market: "north.hot", Account: "ana", RequestID: "in-doubt"},
			client.StatusChange{Market: "north.hot", Status: client.Closed},
		} {
			must(t, (<-send(t, c, client.Call{Request: request, Deadline: time.Now().Add(commit + promptly)})).Err)
		}
		for _, result := range results {
			must(t, (<-result).Err)
		}
	})
}

func TestABetThatNeverGotACreditIsNotInDoubt(t *testing.T) {
	const patience = 100 * time.Millisecond
	for noResend, want := range map[bool]time.Duration{false: patience, true: 0} {
		simulate(t, func(t *testing.T, f *fakeCluster, o client.Options) {
			o.NoResend = noResend
			c := f.connectWithFewCredits(o, time.Second)
			surge(t, c, grant)
			ctx, cancel := context.WithTimeout(t.Context(), patience)
			defer cancel()
			began := time.Now()
			if _, err := c.PlaceBet(ctx, bet("north.hot")); !errors.Is(err, client.ErrBusy) || time.Since(began) != want {
				t.Errorf("with NoResend %v, it ended after %v with: %v", noResend, time.Since(began), err)
			}
			time.Sleep(promptly)
			wantArrivals(t, f, map[string]int{"north-2": grant})
		})
	}
}

// The shard may be failing over, or starved. What has been sent to it cannot be taken back.
func TestAShardThatDoesNotAnswerGetsOnlySpareCreditsInTheOtherRegion(t *testing.T) {
	simulate(t, func(t *testing.T, f *fakeCluster, o client.Options) {
		c := f.connectWithFewCredits(o, shard.MaxWait)
		surge(t, c, 10*grant)
		time.Sleep(shard.MaxWait - promptly)
		wantArrivals(t, f, map[string]int{"north-2": grant, "south-2": grant / 2})
	})
}

func TestBetsForAShardWithNoOwnerWaitAtTheNode(t *testing.T) {
	simulate(t, func(t *testing.T, f *fakeCluster, o client.Options) {
		hot, _ := topology.ShardOf("north.hot", shards)
		c := f.connectWithFewCredits(o, time.Second, uint32(hot.Number()))
		surge(t, c, 2*grant)
		for range grant {
			send(t, c, client.Call{Request: bet("south.other")})
		}
		time.Sleep(commit - promptly)
		wantArrivals(t, f, map[string]int{"north-2": 3 * grant})
	})
}

// A credit that was never given back would narrow the stream for good.
func TestARefusedBetGivesItsCreditBack(t *testing.T) {
	simulate(t, func(t *testing.T, f *fakeCluster, o client.Options) {
		o.NoResend = true
		c := f.connectWithFewCredits(o, commit)
		f.meddle("", refuse(time.Second))
		for range 3 * grant {
			if _, err := c.PlaceBet(t.Context(), bet("north.hot")); errors.Is(err, client.ErrBusy) {
				t.Fatal(err)
			}
		}
	})
}

func TestABacklogOfReadsIsNotSentToTheOtherRegionAsWell(t *testing.T) {
	simulate(t, func(t *testing.T, f *fakeCluster, o client.Options) {
		const reads = 10_000
		c := f.connect(o)
		f.meddle("", func(*schema.Request) (*call.Answer, time.Duration) { return nil, shard.MaxWait })
		for after := range uint64(reads) {
			send(t, c, client.Call{Request: client.Read{Market: "north.hot", After: after}})
		}
		time.Sleep(time.Second)
		if hedges := len(f.arrivals("south")); hedges == 0 || hedges > reads/4 {
			t.Errorf("%d of %d reads were hedged", hedges, reads)
		}
	})
}

func TestHeldBackBetsLeaveInOrderAsSoonAsCreditsComeBack(t *testing.T) {
	simulate(t, func(t *testing.T, f *fakeCluster, o client.Options) {
		o.HedgeAfter = time.Minute
		c := f.connectWithFewCredits(o, commit)
		began := time.Now()
		for i, result := range surge(t, c, 10*grant) {
			must(t, (<-result).Err)
			if rounds := time.Duration(1 + i/grant); time.Since(began) > rounds*(commit+promptly) {
				t.Fatalf("bet %d took %v", i, time.Since(began))
			}
		}
	})
}

// The nodes still name an owner, so only the grant keeps the client from filling them with bets that will expire.
func TestALongOutageNeitherRaisesAGrantNorLeavesItShut(t *testing.T) {
	for _, outage := range []time.Duration{2 * shard.MaxWait, 5 * shard.MaxWait, time.Minute} {
		simulate(t, func(t *testing.T, f *fakeCluster, o client.Options) {
			o.Patience = 2 * time.Minute
			c := f.connectWithFewCredits(o, commit)
			f.meddle("", func(*schema.Request) (*call.Answer, time.Duration) {
				return &call.Answer{Code: call.Unavailable, Detail: "its owner has not answered in time"}, shard.MaxWait
			})
			backlog := surge(t, c, 10*grant)
			for range outage / shard.MaxWait {
				time.Sleep(shard.MaxWait - promptly)
				if sent := len(f.arrivals("")); sent > 2*grant {
					t.Fatalf("the two regions hold %d bets, and have each granted %d", sent, grant)
				}
			}
			f.meddle("", func(*schema.Request) (*call.Answer, time.Duration) { return nil, commit })
			ended := time.Now()
			for _, result := range backlog {
				must(t, (<-result).Err)
			}
			if took := time.Since(ended); took > 2*shard.MaxWait {
				t.Errorf("after an outage of %v, the backlog took %v", outage, took)
			}
			wantLatency(t, c, bet("north.hot"), commit)
		})
	}
}
