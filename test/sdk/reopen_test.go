package sdk

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/kestrel-odds/homeward/client"
	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/ledger"
	"github.com/kestrel-odds/homeward/internal/core/shard"
)

// Both sweeps wait for one shard. When it is back, the older must not take the newer's suspensions there for those that it was to end.
func TestAReopenThatWaitsForAShardStopsForALaterSuspendAll(t *testing.T) {
	withMarkets(t, 100, func(t *testing.T, x *exchange, c *client.Client) {
		_, err := c.SuspendAll(t.Context(), nil)
		must(t, err)
		stopped := topology.Shard(topology.North, 1)
		x.refuse(func(id topology.ShardID, _ *ledger.Request) bool { return id == stopped })
		stall, wake := context.WithCancel(t.Context())
		var reopening sync.WaitGroup
		reopening.Go(func() {
			_, err = c.ReopenAll(t.Context(), func(p client.Progress) {
				if p.Changed > 0 && p.Changed == p.Found {
					<-stall.Done()
				}
			})
		})
		time.Sleep(3 * time.Second)
		x.refuse(nil)
		_, failure := c.SuspendAll(t.Context(), nil)
		wake()
		reopening.Wait()
		must(t, failure)
		if open := listed(t, c, "", client.Open); len(open) > 0 || !errors.Is(err, client.ErrSuspendedAgain) {
			t.Errorf("the older reopen ended %d later suspensions, and returned the error %v", len(open), err)
		}
	})
}

func TestAReopenThatStallsBetweenPagesStopsForALaterSuspendAll(t *testing.T) {
	withMarkets(t, 1500, func(t *testing.T, x *exchange, c *client.Client) {
		_, err := c.SuspendAll(t.Context(), nil)
		must(t, err)
		suspendAgain := sync.OnceFunc(func() {
			_, err := c.SuspendAll(t.Context(), nil)
			must(t, err)
		})
		_, err = c.ReopenAll(t.Context(), func(client.Progress) { suspendAgain() })
		if open := listed(t, c, "", client.Open); len(open) > 0 || !errors.Is(err, client.ErrSuspendedAgain) {
			t.Errorf("the older reopen ended %d later suspensions, and returned the error %v", len(open), err)
		}
	})
}

func TestAReopenThatHasListedNothingStopsForALaterSuspendAll(t *testing.T) {
	withMarkets(t, 10, func(t *testing.T, x *exchange, c *client.Client) {
		x.refuse(func(topology.ShardID, *ledger.Request) bool { return true })
		stall, wake := context.WithCancel(t.Context())
		var reopening sync.WaitGroup
		reopening.Go(func() { _, _ = c.ReopenAll(t.Context(), func(client.Progress) { <-stall.Done() }) })
		time.Sleep(3 * time.Second)
		x.refuse(nil)
		_, err := c.SuspendAll(t.Context(), nil)
		wake()
		reopening.Wait()
		must(t, err)
		if open := listed(t, c, "", client.Open); len(open) > 0 {
			t.Errorf("the older reopen ended %d later suspensions", len(open))
		}
	})
}

// Nothing answers it for a while. Another client gets through first, and suspends everything.
func TestAReopenThatGetsNoAnswerGivesUp(t *testing.T) {
	withMarkets(t, 10, func(t *testing.T, x *exchange, c *client.Client) {
		back := time.Now().Add(15 * time.Second)
		suspendAll := sync.OnceFunc(func() { x.suspendEach(x.ids) })
		x.meddle("", func(r *ledger.Request) (*shard.Answer, time.Duration) {
			if time.Now().Before(back) {
				return x.answer(r), time.Hour
			}
			suspendAll()
			return x.answer(r), commit
		})
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
		defer cancel()
		if p, err := c.ReopenAll(ctx, nil); err == nil || p.Changed > 0 {
			t.Errorf("it ended %d later suspensions, and returned the error %v", p.Changed, err)
		}
	})
}

// suspendEach does to open markets what a SuspendAll would.
func (x *exchange) suspendEach(markets []string) {
	for _, market := range markets {
		key := ledger.Key{Market: market, RequestID: client.NewRequestID()}
		x.answer(&ledger.Request{Op: ledger.SetStatus, Key: key, Status: ledger.Suspended, Cause: ledger.Cause{Blanket: true}})
	}
}

// reopenAcross starts a reopen that can list only North's markets, and stalls it while something else is done.
// It returns how many markets it went on to open.
func (x *exchange) reopenAcross(c *client.Client, meanwhile func()) int {
	x.refuse(func(id topology.ShardID, _ *ledger.Request) bool { return id.Home() == topology.South })
	ctx, cancel := context.WithTimeout(x.t.Context(), time.Minute)
	defer cancel()
	once := sync.OnceFunc(func() {
		x.refuse(nil)
		meanwhile()
	})
	p, _ := c.ReopenAll(ctx, func(client.Progress) { once() })
	return p.Changed
}

// No market that it listed earlier shows a new blanket suspension, and that must not pass for a proof that there was none.
func TestAReopenStopsIfNoEarlierMarketCanTellOfASuspendAll(t *testing.T) {
	for name, hide := range map[string]func(*exchange){
		"stopped": func(x *exchange) {
			x.refuses = func(id topology.ShardID, _ *ledger.Request) bool { return id.Home() == topology.North }
		},
		"closed":                func(x *exchange) { x.change(x.ids[0], ledger.Closed, 0) },
		"suspended by a trader": func(x *exchange) { x.change(x.ids[0], ledger.Suspended, 0) },
	} {
		withMarkets(t, 1, func(t *testing.T, x *exchange, c *client.Client) {
			opened := x.reopenAcross(c, func() {
				_, err := c.SuspendAll(t.Context(), nil)
				must(t, err)
				x.mu.Lock()
				defer x.mu.Unlock()
				hide(x)
			})
			if opened > 0 {
				t.Errorf("with North's market %s, the older reopen ended a later suspension", name)
			}
		})
	}
}

func TestAReopenWaitsForAShardIfNothingIsSuspendedMeanwhile(t *testing.T) {
	withMarkets(t, 10, func(t *testing.T, x *exchange, c *client.Client) {
		_, err := c.SuspendAll(t.Context(), nil)
		must(t, err)
		if opened := x.reopenAcross(c, func() { time.Sleep(30 * time.Second) }); opened != len(x.ids) {
			t.Errorf("it opened %d markets of %d", opened, len(x.ids))
		}
	})
}

func TestAReopenStopsForASuspendAllThatHasYetToReachWhatItListed(t *testing.T) {
	withMarkets(t, 10, func(t *testing.T, x *exchange, c *client.Client) {
		var suspending sync.WaitGroup
		x.reopenAcross(c, func() {
			x.refuse(func(id topology.ShardID, r *ledger.Request) bool {
				return id.Home() == topology.North && r.Op == ledger.SetStatus
			})
			suspending.Go(func() {
				_, err := c.SuspendAll(t.Context(), nil)
				must(t, err)
			})
			time.Sleep(time.Second)
		})
		x.refuse(nil)
		suspending.Wait()
		if open := listed(t, c, "", client.Open); len(open) > 0 {
			t.Errorf("the older reopen ended %d later suspensions", len(open))
		}
	})
}

// Its very first call is held up until the whole of a SuspendAll could have run.
func TestAReopenThatIsSlowToStartEndsNoLaterSuspension(t *testing.T) {
	for _, stall := range []time.Duration{time.Second, 2900 * time.Millisecond, 3100 * time.Millisecond, 8 * time.Second} {
		withMarkets(t, 10, func(t *testing.T, x *exchange, c *client.Client) {
			var reopening sync.WaitGroup
			awake := time.Now().Add(stall)
			slow := x.connectThrough(func() { time.Sleep(time.Until(awake)) })
			reopening.Go(func() { _, _ = slow.ReopenAll(t.Context(), nil) })
			time.Sleep(time.Millisecond)
			_, err := c.SuspendAll(t.Context(), nil)
			reopening.Wait()
			must(t, err)
			if open := listed(t, c, "", client.Open); len(open) > 0 {
				t.Errorf("after a stall of %v, the older reopen ended %d later suspensions", stall, len(open))
			}
		})
	}
}

// connectThrough returns a client with a link of its own, which calls hold before it delivers anything that the client has sent.
func (x *exchange) connectThrough(hold func()) *client.Client {
	c, err := client.New(x.Cluster, client.Options{Dial: func(ctx context.Context, _, address string) (net.Conn, error) {
		near, far := net.Pipe()
		node, err := x.nodes[strings.TrimSuffix(address, ":80")].dial(ctx)
		if err != nil {
			return nil, err
		}
		sent := make(chan []byte, 1<<12)
		go func() {
			defer close(sent)
			for {
				b := make([]byte, 4<<10)
				n, err := far.Read(b)
				if err != nil {
					return
				}
				sent <- b[:n]
			}
		}()
		go func() {
			defer node.Close()
			for b := range sent {
				hold()
				_, _ = node.Write(b)
			}
		}()
		go func() {
			defer far.Close()
			_, _ = io.Copy(far, node)
		}()
		return near, nil
	}})
	must(x.t, err)
	x.t.Cleanup(c.Close)
	return c
}

// Each command has a link that stalls. Shards stop, for lists or for changes, and answers come late.
func TestNoReopenOutlastsALaterSuspendAllHoweverTheyInterleave(t *testing.T) {
	const withTwoStops = 150 // From this seed on, another SuspendAll began before the reopens.
	seeds := uint64(190)
	if testing.Short() {
		seeds = 6
	}
	var stops, reopens int
	for seed := range seeds {
		withMarkets(t, 6, func(t *testing.T, x *exchange, c *client.Client) {
			c.Close()
			d := &dice{Rand: rand.New(rand.NewPCG(seed, 0))}
			for _, market := range x.ids {
				if d.IntN(3) > 0 {
					x.suspendEach([]string{market})
				}
			}
			x.stopShardsAtRandom(d)
			ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
			defer cancel()

			var reopening sync.WaitGroup
			if seed >= withTwoStops {
				other := x.connectThrough(d.stalls())
				reopening.Go(func() { _, _ = other.SuspendAll(ctx, nil) })
				time.Sleep(d.pause(1))
			}
			reopened := make([]client.Progress, 1+seed%2)
			for i := range reopened {
				reopener := x.connectThrough(d.stalls())
				reopening.Go(func() { reopened[i], _ = reopener.ReopenAll(ctx, nil) })
			}
			time.Sleep(time.Millisecond + d.pause(1))
			_, err := x.connectThrough(d.stalls()).SuspendAll(ctx, nil)
			atExit := x.open()
			reopening.Wait()
			time.Sleep(10 * time.Second) // Whatever is still on its way arrives.
			if err == nil && len(atExit)+len(x.open()) > 0 {
				t.Errorf("seed %d: %v were open when SuspendAll succeeded, and %v in the end", seed, atExit, x.open())
			}
			if err == nil {
				stops++
			}
			if reopened[0].Changed > 0 {
				reopens++
			}
		})
	}
	if stops < int(seeds)*3/4 || reopens == 0 && !testing.Short() {
		t.Errorf("of %d seeds, SuspendAll succeeded in only %d, and ReopenAll opened a market in %d", seeds, stops, reopens)
	}
}

// dice is a source of chance that goroutines may share.
type dice struct {
	mu sync.Mutex
	*rand.Rand
}

// pause is zero but for one time in so many. It is then anything from milliseconds to 8 s.
func (d *dice) pause(oneIn int) time.Duration {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.IntN(oneIn) > 0 {
		return 0
	}
	return time.Duration(d.Int64N(int64(8 * time.Second >> d.IntN(6))))
}

// stalls returns what holds up a link: at its start, and now and then.
func (d *dice) stalls() func() {
	awake := time.Now().Add(d.pause(2))
	return func() { time.Sleep(max(time.Until(awake), d.pause(60))) }
}

func (x *exchange) stopShardsAtRandom(d *dice) {
	type kind struct {
		topology.ShardID
		ledger.Op
	}
	until := map[kind]time.Time{}
	x.refuse(func(id topology.ShardID, r *ledger.Request) bool {
		k := kind{id, r.Op}
		if time.Now().After(until[k]) {
			until[k] = time.Now().Add(d.pause(6))
		}
		return time.Now().Before(until[k])
	})
	x.meddle("", func(r *ledger.Request) (*shard.Answer, time.Duration) { return x.answer(r), commit + d.pause(30) })
}

// open returns the open markets, straight from the ledgers.
func (x *exchange) open() (ids []string) {
	x.mu.Lock()
	defer x.mu.Unlock()
	for _, l := range x.ledgers {
		for _, m := range l.List("", len(x.ids)) {
			if m.Status == ledger.Open {
				ids = append(ids, m.ID)
			}
		}
	}
	return ids
}

func TestNeitherBetsNorAStoppedHomeKeepAReopenFromItsMarkets(t *testing.T) {
	withMarkets(t, 10, func(t *testing.T, x *exchange, c *client.Client) {
		_, err := c.SuspendAll(t.Context(), nil)
		must(t, err)
		x.refuse(func(id topology.ShardID, r *ledger.Request) bool {
			if r.Op == ledger.Read {
				x.withoutRefusals(func() {
					for range 1500 {
						x.answer(&ledger.Request{Op: ledger.Resolve, Key: ledger.Key{Market: r.Market, Account: "eve", RequestID: client.NewRequestID()}})
					}
				})
			}
			return id.Home() == topology.North
		})
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		defer cancel()
		if p, err := c.ReopenAll(ctx, nil); p.Changed != 10 || !strings.Contains(fmt.Sprint(err), "could not be listed") {
			t.Errorf("it opened %d of South's 10 markets, and returned the error %v", p.Changed, err)
		}
	})
}

func TestSuspendAllSweepsOnceIfNothingOverlapsIt(t *testing.T) {
	withMarkets(t, 10, func(t *testing.T, x *exchange, c *client.Client) {
		for range 2 {
			for _, sweep := range []func(context.Context, func(client.Progress)) (client.Progress, error){c.SuspendAll, c.ReopenAll} {
				if p, err := sweep(t.Context(), nil); err != nil || p.Found != len(x.ids) {
					t.Fatalf("got %+v and the error %v", p, err)
				}
			}
		}
	})
}
