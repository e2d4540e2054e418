package feed

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/base/wire"
	"github.com/kestrel-odds/homeward/internal/core/call"
	"github.com/kestrel-odds/homeward/internal/core/node"
	"github.com/kestrel-odds/homeward/internal/core/shardlog"
	"github.com/kestrel-odds/homeward/internal/transport/peer"
)

const (
	// fetchTimeout is how long a node waits for excerpts, its own included, beyond the round trips that they need.
	fetchTimeout = time.Second
	// maxServedFetches bounds those that a node works on at once. More are dropped.
	maxServedFetches = 64
)

// Each message between nodes starts with one of these.
const (
	wantsMessage    byte = iota // And the fetch's id.
	excerptsMessage             // The same.
	watchMessage
	newsMessage
)

// Node is what a Fetcher needs of the node that it runs beside. No method waits.
type Node interface {
	Status() *node.Status
	Log(topology.ShardID) shardlog.Log
	AskHorizon(id topology.ShardID, books bool, t call.Ticket)
	// Send takes a message to another node's Fetcher.Receive. It may be lost.
	Send(to topology.NodeID, payload []byte)
}

// Fetcher is a Source. It lets any node serve the whole feed, although it keeps only
// some of the shards. The gateway bounds how many fetches are open.
type Fetcher struct {
	Tail      *Tail
	publisher publisher

	node    Node
	running context.Context
	reader  *reader
	serving chan struct{} // Holds one for each fetch that is being served.

	mu     sync.Mutex
	nextID uint64
	open   map[uint64]chan []Excerpt
}

// NewFetcher returns a Fetcher that works until ctx ends. Its ids start at firstID,
// which must be random, so that a late answer to an earlier boot matches nothing.
func NewFetcher(ctx context.Context, n Node, firstID uint64) *Fetcher {
	f := &Fetcher{
		node: n, running: ctx, reader: newReader(n), serving: make(chan struct{}, maxServedFetches),
		nextID: firstID, open: map[uint64]chan []Excerpt{},
	}
	f.Tail = &Tail{status: n.Status, watch: f.watch, windows: map[topology.ShardID]*window{}}
	f.publisher.watchers = map[topology.NodeID]*watcher{}
	return f
}

// Publish passes on what the node's replicas have released. Call it after each turn, before the next. It never waits for a reader.
func (f *Fetcher) Publish(replica func(topology.ShardID) Replica) {
	f.publisher.publish(replica, f.tell)
	f.reader.lull.note(f.node.Status(), time.Now)
}

// Idle reports whether the node's logs have lately stood still, so that readers need leave no room for bets.
func (f *Fetcher) Idle() bool { return f.reader.lull.idle.Load() }

func (f *Fetcher) watch(at topology.NodeID, shards []topology.ShardID) {
	if at == f.node.Status().Node {
		f.watchedBy(at, shards)
	} else {
		f.node.Send(at, appendShards([]byte{watchMessage}, shards))
	}
}

func (f *Fetcher) watchedBy(by topology.NodeID, shards []topology.ShardID) {
	status := f.node.Status()
	unknown := func(id topology.ShardID) bool { return status.Route(id).Preferred == 0 }
	f.publisher.watch(by, by.Site() == status.Node.Site(), slices.DeleteFunc(shards, unknown))
}

func (f *Fetcher) tell(to topology.NodeID, all []news) {
	if to == f.node.Status().Node {
		f.Tail.hear(to, all)
	} else {
		f.node.Send(to, appendNews([]byte{newsMessage}, all))
	}
}

// Fetch implements Source. A want goes where a bet would: to the nearest replica that
// hears an owner.
func (f *Fetcher) Fetch(ctx context.Context, wants []Want) []Excerpt {
	ctx, cancel := context.WithTimeout(ctx, f.patience())
	defer cancel()
	excerpts, shares, status := make([]Excerpt, len(wants)), map[topology.NodeID][]int{}, f.node.Status()
	for i, w := range wants {
		r := status.Route(w.Shard)
		to := r.Nearest
		if w.End {
			to = r.Owner
		}
		if to == 0 {
			excerpts[i].Problem = r.Why
		} else {
			shares[to] = append(shares[to], i)
		}
	}
	var asking sync.WaitGroup
	for to, share := range shares {
		asking.Go(func() {
			asked := make([]Want, len(share))
			for j, i := range share {
				asked[j] = wants[i]
			}
			for j, x := range f.ask(ctx, to, asked) {
				excerpts[share[j]] = x
			}
		})
	}
	asking.Wait()
	return excerpts
}

// patience allows for a round trip to an owner, and the one by which that confirms an end. It is at most three times fetchTimeout.
func (f *Fetcher) patience() time.Duration {
	var longest time.Duration
	for _, p := range f.node.Status().Peers {
		if p.Alive {
			longest = max(longest, p.RoundTrip)
		}
	}
	return fetchTimeout + 2*min(longest, fetchTimeout)
}

// ask waits for this node as it does for any other, since its own disk may hang too.
func (f *Fetcher) ask(ctx context.Context, to topology.NodeID, wants []Want) []Excerpt {
	id, answer := f.begin()
	defer f.end(id)
	if to == f.node.Status().Node {
		f.serve(wants, func(excerpts []Excerpt) { f.answered(id, excerpts) })
	} else {
		f.node.Send(to, appendWants(wire.Word([]byte{wantsMessage}, id), wants))
	}
	for waits := true; waits; {
		select {
		case excerpts := <-answer:
			if len(excerpts) == len(wants) {
				return excerpts
			}
			waits = false
		case <-time.After(pollEvery):
			waits = !f.isSilent(to) // The other nodes' answers wait for this one.
		case <-ctx.Done():
			waits = false
		}
	}
	return unanswered(len(wants), to.String()+" did not answer in time")
}

func (f *Fetcher) isSilent(id topology.NodeID) bool {
	for _, p := range f.node.Status().Peers {
		if p.Node == id {
			return !p.Alive
		}
	}
	return false
}

// Receive takes another Fetcher's message.
func (f *Fetcher) Receive(from topology.NodeID, payload []byte) {
	r := wire.NewReader(payload)
	switch byte(r.UintUpTo(uint64(newsMessage))) {
	case wantsMessage:
		if id, wants := r.Word(), readWants(&r); r.Close() == nil {
			f.serve(wants, func(excerpts []Excerpt) {
				f.node.Send(from, appendExcerpts(wire.Word([]byte{excerptsMessage}, id), fitFrame(excerpts)))
			})
		}
	case excerptsMessage:
		if id, excerpts := r.Word(), readExcerpts(&r); r.Close() == nil {
			f.answered(id, excerpts)
		}
	case watchMessage:
		if shards := readShards(&r); r.Close() == nil {
			f.watchedBy(from, shards)
		}
	case newsMessage:
		if all := readNews(&r); r.Close() == nil {
			f.Tail.hear(from, all)
		}
	}
}

// serve answers a fetch in the background. Nobody waits for that when the node stops: a
// closed disk refuses to read, and a closed network drops what it is given.
func (f *Fetcher) serve(wants []Want, answer func([]Excerpt)) {
	select {
	case f.serving <- struct{}{}:
	default:
		return
	}
	go func() {
		defer func() { <-f.serving }()
		ctx, cancel := context.WithTimeout(f.running, f.patience())
		defer cancel()
		answer(f.reader.excerpts(ctx, wants))
	}()
}

func unanswered(wants int, why string) []Excerpt {
	return slices.Repeat([]Excerpt{{Problem: why}}, wants)
}

func (f *Fetcher) begin() (id uint64, answer chan []Excerpt) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.nextID++
	f.open[f.nextID] = make(chan []Excerpt, 1)
	return f.nextID, f.open[f.nextID]
}

// end returns where the fetch's answer should go, or nil if it has ended already.
func (f *Fetcher) end(id uint64) chan []Excerpt {
	f.mu.Lock()
	defer f.mu.Unlock()
	answer := f.open[id]
	delete(f.open, id)
	return answer
}

func (f *Fetcher) answered(id uint64, excerpts []Excerpt) {
	if answer := f.end(id); answer != nil {
		answer <- excerpts
	}
}

// fitFrame drops the entries that would overfill a frame. Each shard gives at least
// one, and hundreds of shards can add up to that. The reader sees from the
// horizon that there is more, and asks again. Books that do not fit are asked for again too.
func fitFrame(excerpts []Excerpt) []Excerpt {
	size := 0
	for i := range excerpts {
		if size > peer.MaxPayload/2 {
			excerpts[i].Entries = nil
			if excerpts[i].Books != nil {
				excerpts[i] = Excerpt{Problem: "its books did not fit beside those of other shards"}
			}
		}
		size += len(excerpts[i].Books)
		for _, e := range excerpts[i].Entries {
			size += len(e.Data)
		}
	}
	return excerpts
}
