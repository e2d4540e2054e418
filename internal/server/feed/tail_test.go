package feed

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/call"
	"github.com/kestrel-odds/homeward/internal/core/generation"
	"github.com/kestrel-odds/homeward/internal/core/node"
	"github.com/kestrel-odds/homeward/internal/core/shard"
	"github.com/kestrel-odds/homeward/internal/core/shardlog"
)

var neighbour = topology.Node(topology.North, 2)

// liveCluster has one log, which grows, in both of its shards. The readers are at northNode.
type liveCluster struct {
	fetchers         map[topology.NodeID]*Fetcher
	reads, sentBytes atomic.Int64

	mu       sync.Mutex
	log      memoryLog // Its last entry is never released.
	keeper   topology.NodeID
	dead     topology.NodeID
	delaysOf func() []time.Duration // One for each copy of a message that arrives.
}

func newLiveCluster(ctx context.Context, keeper topology.NodeID) *liveCluster {
	c := &liveCluster{fetchers: map[topology.NodeID]*Fetcher{}, log: logOf(1, 1), keeper: keeper}
	c.delaysOf = func() []time.Duration { return []time.Duration{time.Millisecond} }
	for _, id := range []topology.NodeID{northNode, neighbour, southNode} {
		c.fetchers[id] = NewFetcher(ctx, liveNode{c, id}, 0)
	}
	return c
}

func (c *liveCluster) released() memoryLog {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.log[:len(c.log)-1]
}

func (c *liveCluster) change(do func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	do()
}

// turns has each node take some turns, 8 ms apart, and releases so many entries in each.
func (c *liveCluster) turns(turns, entries int) {
	for range turns {
		for range entries {
			c.change(func() {
				c.log = append(c.log, shardlog.Link(c.log[len(c.log)-1].Place(), 1, fmt.Appendf(nil, "%-4000d", len(c.log))))
			})
		}
		for id, f := range c.fetchers {
			if id != c.dead {
				f.Publish(func(topology.ShardID) Replica { return c })
			}
		}
		time.Sleep(8 * time.Millisecond)
		synctest.Wait()
	}
}

func (c *liveCluster) Role() (shard.Role, topology.Epoch) { return shard.Following, 1 }

func (c *liveCluster) Newest(after uint64, maxBytes int) (shardlog.Point, []shardlog.Entry) {
	log := c.released()
	return log[len(log)-1].Point, log[max(int(after), len(log)-maxBytes/4000):]
}

func (c *liveCluster) Entries(lo, hi uint64, maxBytes int) (entries []shardlog.Entry, err error) {
	c.reads.Add(1)
	c.change(func() { entries, err = c.log.Entries(lo, hi, maxBytes) })
	return entries, err
}

type liveNode struct {
	*liveCluster
	self topology.NodeID
}

func (n liveNode) Status() *node.Status {
	status := &node.Status{Node: n.self, Plan: &generation.Plan{Summary: generation.Summary{Generation: lineage[0]}}}
	horizon, _ := n.Newest(0, 0)
	n.change(func() {
		for _, id := range topology.Shards(1) {
			status.Routes = append(status.Routes, node.Route{Shard: id, Preferred: n.keeper, Owner: n.keeper, Nearest: n.keeper})
			status.Replicas = append(status.Replicas, shard.Status{Shard: id, Role: shard.Following, Horizon: horizon})
		}
	})
	return status
}

func (n liveNode) Log(topology.ShardID) shardlog.Log { return n }

func (n liveNode) AskHorizon(_ topology.ShardID, books bool, ticket call.Ticket) {
	horizon, _ := n.Newest(0, 0)
	ticket.Caller.Answer(ticket.Tag, &call.Answer{Reading: &call.Reading{Horizon: horizon}})
}

func (n liveNode) Send(to topology.NodeID, payload []byte) {
	n.sentBytes.Add(int64(len(payload)))
	n.change(func() {
		for _, delay := range n.delaysOf() {
			time.AfterFunc(delay, func() { n.fetchers[to].Receive(n.self, slices.Clone(payload)) })
		}
	})
}

// follower is a following stream, and what it has got of north/0.
type follower struct {
	stop func()
	mu   sync.Mutex
	got  []Entry
	gaps []time.Duration // Between its pages.
}

func (c *liveCluster) follow(t *testing.T, fromNow bool) *follower {
	ctx, stop := context.WithCancel(t.Context())
	f, saved, last := &follower{stop: stop}, "", time.Now()
	send := func(page []Entry, cursor string) error {
		f.mu.Lock()
		defer f.mu.Unlock()
		f.got = append(f.got, slices.DeleteFunc(slices.Clone(page), func(e Entry) bool { return e.Slot != 0 })...)
		f.gaps, saved, last = append(f.gaps, time.Since(last)), cursor, time.Now()
		return nil
	}
	go func() {
		for ctx.Err() == nil {
			s := streamAfter(saved, c.fetchers[northNode], send)
			s.Follow, s.Tail, s.FromNow = true, c.fetchers[northNode].Tail, fromNow && saved == ""
			_ = s.Run(ctx)
		}
	}()
	return f
}

func (f *follower) has(log memoryLog) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return log.equals(f.got)
}

func TestAFollowerIsPushedEachEntryInTheTurnThatReleasesIt(t *testing.T) {
	for _, keeper := range []topology.NodeID{northNode, neighbour} {
		synctest.Test(t, func(t *testing.T) {
			c := newLiveCluster(t.Context(), keeper)
			f := c.follow(t, false)
			c.turns(20, 0)
			reads := c.reads.Load()
			for turn := range 200 {
				if c.turns(1, turn%3); !f.has(c.released()) {
					t.Fatalf("from %v, it has %d entries of %d", keeper, len(f.got), len(c.released()))
				}
			}
			if more := c.reads.Load() - reads; more > 0 {
				t.Errorf("%v read its disk %d times", keeper, more)
			}
		})
	}
}

func TestAnEntryReachesANodeOnceForAllOfItsReadersAndNotAtAllForNone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newLiveCluster(t.Context(), neighbour)
		sent := func() int64 {
			c.turns(100, 0)
			before := c.sentBytes.Load()
			c.turns(100, 1)
			return c.sentBytes.Load() - before
		}
		readers := []*follower{c.follow(t, false)}
		one := sent()
		for range 7 {
			readers = append(readers, c.follow(t, false))
		}
		eight := sent()
		for _, f := range readers {
			f.stop()
		}
		if none := sent(); one == 0 || eight > one*101/100 || none > 0 || c.fetchers[neighbour].publisher.watched.Load() {
			t.Errorf("%d bytes were sent for one reader, %d for eight, and %d for none", one, eight, none)
		}
	})
}

func TestAFollowerGetsTheWholeLogWhateverBecomesOfThePushes(t *testing.T) {
	nodes := []topology.NodeID{northNode, neighbour, southNode}
	for seed := range uint64(10) {
		synctest.Test(t, func(t *testing.T) {
			c, luck := newLiveCluster(t.Context(), neighbour), rand.New(rand.NewPCG(seed, 1))
			sound := c.delaysOf
			c.delaysOf = newBadNetwork(t.Context(), seed, nil).delays
			f := c.follow(t, false)
			for range 20 {
				c.change(func() { c.keeper, c.dead = nodes[luck.IntN(3)], nodes[1+luck.IntN(2)] })
				c.turns(luck.IntN(30), luck.IntN(2))
				c.turns(1, luck.IntN(50))
			}
			c.change(func() { c.delaysOf, c.dead = sound, 0 })
			if c.turns(500, 0); !f.has(c.released()) {
				t.Errorf("seed %d: its %d entries are not the %d that were released", seed, len(f.got), len(c.released()))
			}
		})
	}
}

func TestFromNowLeavesOutJustWhatWasReleasedBefore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newLiveCluster(t.Context(), neighbour)
		c.turns(1, 10)
		before, f := len(c.released()), c.follow(t, true)
		c.turns(10, 0)
		if c.turns(10, 1); !f.has(c.released()[before:]) {
			t.Errorf("it got %d entries", len(f.got))
		}
	})
}

// growingLogs gain an entry between any two fetches.
type growingLogs struct{ last uint64 }

func (g *growingLogs) Fetch(_ context.Context, wants []Want) (excerpts []Excerpt) {
	g.last++
	for _, w := range wants {
		end := shardlog.Point{Index: g.last, Epoch: 1}
		x := Excerpt{Horizon: end, Place: Place{Index: end.Index, Epoch: end.Epoch}}
		if !w.End {
			x.Entries = []shardlog.Entry{{Point: end, Data: logOf(1, 1)[0].Data}}
		}
		excerpts = append(excerpts, x)
	}
	return excerpts
}

// An export asks so for the cursor that comes before its first line.
func TestAStreamFromNowThatDoesNotFollowGivesOnlyTheCursorOfThePresent(t *testing.T) {
	var cursors []string
	s := streamAfter("", new(growingLogs), func(page []Entry, cursor string) error {
		if cursors = append(cursors, cursor); len(page) > 0 {
			t.Errorf("it sent %d entries", len(page))
		}
		return nil
	})
	s.FromNow = true
	if err := s.Run(t.Context()); err != nil || len(cursors) != 1 || s.Cursor.Places[0].Index != 1 {
		t.Errorf("it ended at %v with %v, after %d pages", s.Cursor.Places, err, len(cursors))
	}
}

// Its reader would save the cursor of the beginning.
func TestAStreamFromNowSendsNothingUntilEveryOwnerHasAnswered(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pages := 0
		source := shakyReplicas{map[topology.ShardID]memoryLog{south: logOf(1, 1)}, rand.New(rand.NewPCG(1, 0))}
		s := streamAfter("", source, func([]Entry, string) error { pages++; return nil })
		s.Follow, s.FromNow = true, true
		if err := s.Run(t.Context()); err == nil || pages > 0 {
			t.Errorf("it sent %d pages, and ended with %v", pages, err)
		}
	})
}

func TestOnlyAStreamThatCanReadEveryShardBeatsQuickly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newLiveCluster(t.Context(), neighbour)
		f := c.follow(t, false)
		c.turns(200, 0)
		f.stop()
		if synctest.Wait(); slices.Max(f.gaps) != quickBeat {
			t.Errorf("an idle stream was silent for %v", slices.Max(f.gaps))
		}

		pages := 0
		s := streamAfter("", shakyReplicas{luck: rand.New(rand.NewPCG(1, 0))}, func([]Entry, string) error { pages++; return nil })
		s.Follow = true
		if _ = s.Run(t.Context()); pages != 1+int(stuckAfter/slowBeat) {
			t.Errorf("a stream that could read nothing sent %d pages", pages)
		}
	})
}

func TestAWindowKeepsToItsRoomAndToOneChain(t *testing.T) {
	w, log := window{room: 20_000}, logOf(slices.Repeat([]topology.Epoch{1}, 20)...)
	for _, e := range log[:20] {
		w.add(e)
	}
	if len(w.entries) != 4 || !w.holds(20) {
		t.Errorf("it holds %d entries from %d", len(w.entries), w.entries[0].Index)
	}
	if w.add(logOf(slices.Repeat([]topology.Epoch{2}, 20)...)[20]); w.holds(20) {
		t.Error("it joined two ledgers")
	}
}

// An auditor's heads are such places, and a backup leaves out the elections after a shard's last records.
func TestThePresentIsPlacedAtTheLastRecords(t *testing.T) {
	log := logOf(1, 1)
	want := PlaceOf(log[len(log)-1])
	log = append(log, shardlog.Link(log[len(log)-1].Place(), 2, nil))
	if got := placed(log, Excerpt{Horizon: log[len(log)-1].Point}); got.Place != want {
		t.Errorf("it is placed at %v, and not at %v", got.Place, want)
	}
}
