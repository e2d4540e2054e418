package feed

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/call"
	"github.com/kestrel-odds/homeward/internal/core/generation"
	"github.com/kestrel-odds/homeward/internal/core/node"
	"github.com/kestrel-odds/homeward/internal/core/peers"
	"github.com/kestrel-odds/homeward/internal/core/shard"
	"github.com/kestrel-odds/homeward/internal/core/shardlog"
)

var (
	northNode   = topology.Node(topology.North, 1)
	southNode   = topology.Node(topology.South, 1)
	witnessNode = topology.Node(topology.Witness, 1)
)

// badNetwork joins a node in each region, which keeps only that region's shard, and a witness, which
// keeps none. It loses, repeats and reorders their messages, and holds some until their fetch is over.
type badNetwork struct {
	logs        map[topology.ShardID]memoryLog
	fetchers    map[topology.NodeID]*Fetcher
	generations map[topology.NodeID]topology.Generation

	mu   sync.Mutex
	luck *rand.Rand
}

func newBadNetwork(ctx context.Context, seed uint64, logs map[topology.ShardID]memoryLog) *badNetwork {
	n := &badNetwork{logs: logs, fetchers: map[topology.NodeID]*Fetcher{}, luck: rand.New(rand.NewPCG(seed, 0))}
	n.generations = map[topology.NodeID]topology.Generation{}
	for _, id := range []topology.NodeID{northNode, southNode, witnessNode} {
		n.generations[id] = lineage[0]
		n.fetchers[id] = NewFetcher(ctx, endpoint{n, id}, n.luck.Uint64())
	}
	return n
}

// delays draws one for each copy of a message that arrives.
func (n *badNetwork) delays() []time.Duration {
	n.mu.Lock()
	defer n.mu.Unlock()
	quick := time.Duration(n.luck.Int64N(int64(fetchTimeout / 10)))
	late := time.Duration(n.luck.Int64N(int64(3 * fetchTimeout)))
	choices := [][]time.Duration{{}, {quick}, {quick}, {late}, {quick, late}}
	return choices[n.luck.IntN(len(choices))]
}

// endpoint is one Node of a badNetwork.
type endpoint struct {
	*badNetwork
	self topology.NodeID
}

func (e endpoint) Status() *node.Status {
	status := &node.Status{Node: e.self, Plan: &generation.Plan{Summary: generation.Summary{Generation: e.generations[e.self]}}, Routes: []node.Route{
		{Shard: north, Owner: northNode, Nearest: northNode},
		{Shard: south, Owner: southNode, Nearest: southNode},
	}}
	for _, r := range status.Routes {
		if r.Owner == e.self {
			status.Replicas = append(status.Replicas, shard.Status{
				Shard: r.Shard, Role: shard.Owning, Horizon: e.horizon(r.Shard),
			})
		}
	}
	return status
}

func (e endpoint) horizon(id topology.ShardID) shardlog.Point {
	return e.logs[id][len(e.logs[id])-1].Point
}

func (e endpoint) Log(id topology.ShardID) shardlog.Log { return e.logs[id] }

func (e endpoint) AskHorizon(id topology.ShardID, books bool, ticket call.Ticket) {
	ticket.Caller.Answer(ticket.Tag, &call.Answer{Reading: &call.Reading{Horizon: e.horizon(id)}})
}

func (e endpoint) Send(to topology.NodeID, payload []byte) {
	for _, delay := range e.delays() {
		time.AfterFunc(delay, func() { e.fetchers[to].Receive(e.self, slices.Clone(payload)) })
	}
}

// read carries a cursor on to the end at one node, and tries again whenever the stream gives up.
func (n *badNetwork) read(ctx context.Context, at topology.NodeID, saved string) (got [2][]Entry, err error) {
	defer time.Sleep(time.Minute) // On the test's own clock, until the last message has arrived.
	ctx, cancel := context.WithTimeout(ctx, 10*time.Minute)
	defer cancel()
	send := func(page []Entry, cursor string) error {
		for _, b := range page {
			got[b.Slot] = append(got[b.Slot], b)
		}
		saved = cursor
		return nil
	}
	for {
		err := streamAfter(saved, n.fetchers[at], send).Run(ctx)
		if err == nil || errors.Is(err, ErrRefused) || ctx.Err() != nil {
			return got, err
		}
	}
}

func TestTheFeedCrossesABadNetworkWhole(t *testing.T) {
	logs := map[topology.ShardID]memoryLog{north: logOf(slices.Repeat([]topology.Epoch{1}, 1500)...), south: logOf(1, 2, 2, 7)}
	for seed := range uint64(10) {
		synctest.Test(t, func(t *testing.T) {
			got, err := newBadNetwork(t.Context(), seed, logs).read(t.Context(), witnessNode, "")
			if err != nil {
				t.Fatalf("seed %d: %v", seed, err)
			}
			for slot, id := range topology.Shards(1) {
				if !logs[id].equals(got[slot]) {
					t.Errorf("seed %d: the %d entries of %v are not those of its log", seed, len(got[slot]), id)
				}
			}
		})
	}
}

func TestEveryNodeRefusesACursorThatOnlyAnotherCanJudge(t *testing.T) {
	logs := map[topology.ShardID]memoryLog{north: logOf(1, 1, 5, 5), south: logOf(1)}
	givenUp := Cursor{Generation: lineage[0], Places: []Place{PlaceOf(logOf(1, 1, 1)[3]), {}}}.String()
	for _, at := range []topology.NodeID{northNode, southNode, witnessNode} {
		synctest.Test(t, func(t *testing.T) {
			if _, err := newBadNetwork(t.Context(), 1, logs).read(t.Context(), at, givenUp); !errors.Is(err, ErrRefused) {
				t.Errorf("%v said %v", at, err)
			}
		})
	}
}

// To end without an error is to say that the reader has all that was acknowledged, which the other side cannot know.
func TestANodeOfAnotherGenerationGivesAStreamNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := newBadNetwork(t.Context(), 1, map[topology.ShardID]memoryLog{north: logOf(1, 1), south: logOf(1)})
		n.generations[northNode]++
		if got, err := n.read(t.Context(), witnessNode, ""); err == nil || errors.Is(err, ErrRefused) || len(got[0]) > 0 {
			t.Errorf("it read %d entries, and ended with %v", len(got[0]), err)
		}
	})
}

// farEndpoint is a Node whose peers are all a long round trip away, on sound links.
type farEndpoint struct{ endpoint }

const farRoundTrip = 600 * time.Millisecond

func (e farEndpoint) Status() *node.Status {
	status := e.endpoint.Status()
	status.Peers = []node.Peer{{Facts: peers.Facts{Alive: true, RoundTrip: farRoundTrip}}}
	return status
}

func (e farEndpoint) AskHorizon(id topology.ShardID, books bool, ticket call.Ticket) {
	time.AfterFunc(farRoundTrip, func() { e.endpoint.AskHorizon(id, books, ticket) })
}

func (e farEndpoint) Send(to topology.NodeID, payload []byte) {
	time.AfterFunc(farRoundTrip/2, func() { e.fetchers[to].Receive(e.self, payload) })
}

func TestAnEndIsFetchedOverALongPath(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		end := shardlog.Point{Index: 1, Epoch: 1}
		n := newBadNetwork(t.Context(), 1, map[topology.ShardID]memoryLog{north: {{Point: end}}, south: {{Point: end}}})
		for id := range n.fetchers {
			n.fetchers[id] = NewFetcher(t.Context(), farEndpoint{endpoint{n, id}}, 0)
		}
		if x := n.fetchers[southNode].Fetch(t.Context(), []Want{{Shard: north, Generation: lineage[0], End: true}})[0]; x.Horizon != end {
			t.Errorf("it gets %+v", x)
		}
	})
}
