package node

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/base/wire"
	"github.com/kestrel-odds/homeward/internal/server/feed"
	"github.com/kestrel-odds/homeward/internal/transport/peer"
)

const (
	// fetchTimeout is how long a node waits for excerpts, its own included.
	fetchTimeout = time.Second
	// maxServedFetches bounds those that a node works on for its peers. More are dropped.
	maxServedFetches = 64
)

// fetches lets any node serve the whole feed, although it keeps only some of the
// shards. The gateway bounds how many of its own are open.
type fetches struct {
	node    *Node
	turn    chan time.Time // Lets one fetch read at a time. It holds when the rest that is owed ends.
	serving chan struct{}  // Holds one for each fetch that is being served.

	mu     sync.Mutex
	nextID uint64
	open   map[uint64]chan []feed.Excerpt
}

func (f *fetches) init(n *Node) {
	f.node, f.turn, f.serving = n, make(chan time.Time, 1), make(chan struct{}, maxServedFetches)
	f.turn <- n.started
	// Ids start anywhere, so that a late answer to an earlier boot matches nothing.
	f.nextID, f.open = uint64(n.boot), map[uint64]chan []feed.Excerpt{}
}

// Fetch implements feed.Source. A want goes where a bet would: to the nearest
// replica that hears an owner.
func (n *Node) Fetch(ctx context.Context, wants []feed.Want) []feed.Excerpt {
	ctx, cancel := context.WithTimeout(ctx, fetchTimeout)
	defer cancel()
	excerpts, shares := make([]feed.Excerpt, len(wants)), map[topology.NodeID][]int{}
	routes := n.router.plan.Load().routes
	for i, w := range wants {
		r := &routes[n.slot(w.Shard)]
		to := r.writes
		if w.End {
			to = r.Owner
		}
		if to == 0 {
			excerpts[i].Problem = r.why
		} else {
			shares[to] = append(shares[to], i)
		}
	}
	var asking sync.WaitGroup
	for to, share := range shares {
		asking.Go(func() {
			asked := make([]feed.Want, len(share))
			for j, i := range share {
				asked[j] = wants[i]
			}
			for j, x := range n.fetches.ask(ctx, to, asked) {
				excerpts[share[j]] = x
			}
		})
	}
	asking.Wait()
	return excerpts
}

// ask waits for this node as it does for any other, since its own disk may hang too.
func (f *fetches) ask(ctx context.Context, to topology.NodeID, wants []feed.Want) []feed.Excerpt {
	id, answer := f.begin()
	defer f.end(id)
	if to == f.node.Self {
		f.serve(to, id, wants)
	} else {
		f.send(to, itemFetch, feed.AppendWants(wire.Word(nil, id), wants))
	}
	select {
	case excerpts := <-answer:
		if len(excerpts) == len(wants) {
			return excerpts
		}
	case <-ctx.Done():
	}
	return unanswered(len(wants), to.String()+" did not answer in time")
}

func unanswered(wants int, why string) []feed.Excerpt {
	return slices.Repeat([]feed.Excerpt{{Problem: why}}, wants)
}

func (f *fetches) begin() (id uint64, answer chan []feed.Excerpt) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.nextID++
	f.open[f.nextID] = make(chan []feed.Excerpt, 1)
	return f.nextID, f.open[f.nextID]
}

// end returns where the fetch's answer should go, or nil if it has ended already.
func (f *fetches) end(id uint64) chan []feed.Excerpt {
	f.mu.Lock()
	defer f.mu.Unlock()
	answer := f.open[id]
	delete(f.open, id)
	return answer
}

func (f *fetches) answered(id uint64, excerpts []feed.Excerpt) {
	if answer := f.end(id); answer != nil {
		answer <- excerpts
	}
}

// inBackground drops work if too much is under way. Close does not wait for it: a
// closed disk refuses to read, and a closed mesh drops what it is given.
func (f *fetches) inBackground(work func()) {
	select {
	case f.serving <- struct{}{}:
	default:
		return
	}
	go func() {
		defer func() { <-f.serving }()
		work()
	}()
}

func (f *fetches) serve(from topology.NodeID, id uint64, wants []feed.Want) {
	f.inBackground(func() {
		ctx, cancel := context.WithTimeout(f.node.ctx, fetchTimeout)
		defer cancel()
		if excerpts := f.node.excerpts(ctx, wants); from == f.node.Self {
			f.answered(id, excerpts)
		} else {
			f.send(from, itemExcerpts, feed.AppendExcerpts(wire.Word(nil, id), fitFrame(excerpts)))
		}
	})
}

// fitFrame drops the entries that would overfill a frame. Each shard gives at least
// one, and hundreds of shards can add up to that. The reader sees from the
// horizon that there is more, and asks again.
func fitFrame(excerpts []feed.Excerpt) []feed.Excerpt {
	size := 0
	for i := range excerpts {
		if size > peer.MaxPayload/2 {
			excerpts[i].Entries = nil
		}
		for _, e := range excerpts[i].Entries {
			size += len(e.Data)
		}
	}
	return excerpts
}

func (f *fetches) send(to topology.NodeID, kind byte, item []byte) {
	f.node.mesh.Send(to, peer.Bulk, append([]byte{kind}, item...))
}
