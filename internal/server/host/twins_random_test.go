package host

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/call"
	"github.com/kestrel-odds/homeward/internal/core/schema"
	"github.com/kestrel-odds/homeward/internal/storage/files/memfs"
	"github.com/kestrel-odds/homeward/internal/storage/index"
)

var twinHistories = flag.Int("twin-histories", 8, "how many random histories of replaced machines to play")

// Up to three more machines start under the names of one site, amid cuts and restarts, while every machine is sent bets and reads.
// In the end only the machine that last caught up is left of each name. It has lost nothing, so the shards must go on with no operator.
func TestRandomHistoriesOfReplacedMachines(t *testing.T) {
	if testing.Short() {
		t.Skip("it runs many clusters")
	}
	for seed := range uint64(*twinHistories) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			h := newTwinHistory(t, seed)
			for step := 0; step < 40 && !t.Failed(); step++ {
				h.dealFault()
				brief, short := time.Duration(1+h.IntN(30))*clusterTick, time.Duration(h.IntN(50))*10*time.Millisecond
				h.load([]time.Duration{brief, short, time.Second, 4 * time.Second}[h.IntN(4)])
			}
			h.settle()
		})
	}
}

// Machines are replaced or erased in any sites, with every copy in between. The replaced ones stay out of reach until one more disk
// has gone back, and then come and go. The shards may well wait for an operator after that, but must give no wrong answer.
func TestRandomHistoriesOfMachinesReplacedInSeveralSites(t *testing.T) {
	if testing.Short() {
		t.Skip("it runs many clusters")
	}
	for seed := range uint64(*twinHistories) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			h := newTwinHistory(t, seed)
			stranded := map[*diskNode]bool{}
			anyInUse := func() *diskNode { return h.holder[h.anyMachine().id] }
			for range 1 + h.IntN(3) {
				old := anyInUse()
				next := &diskNode{c: h.c, id: old.id, fs: memfs.New(h.c.random)}
				switch h.IntN(4) {
				case 0:
					old.Host = nil
				case 1:
					next.fs = old.fs.Clone()
				}
				h.c.nodes, stranded[old] = append(h.c.nodes, next), true
				h.cutWhere(func(from, to *diskNode) bool { return stranded[from] || stranded[to] })
				next.start()
				h.c.run(20 * time.Second)
				h.c.wantEveryCopy()
				h.noteHolders()
			}
			bad, absent := anyInUse(), anyInUse()
			h.cutWhere(func(from, to *diskNode) bool { return stranded[from] || stranded[to] || from == absent || to == absent })
			h.load(time.Second)
			earlier := bad.fs.Clone()
			h.load(time.Second)
			bad.kill()
			bad.fs = earlier
			bad.start()
			for step := 0; step < 4 && !t.Failed(); step++ {
				h.split()
				h.load(8 * time.Second)
			}
		})
	}
}

var twinMarkets = []string{"north.final", "south.final"}

// twinHistory deals the faults, and holds each answer against the earlier ones.
type twinHistory struct {
	*rand.Rand
	c      *diskCluster
	site   topology.Site // The one whose machines are replaced.
	spares int
	cut    map[[2]*diskNode]bool
	holder map[topology.NodeID]*diskNode // The machine of each name that caught up last.
	booted map[*diskNode]int             // The boot in which each last did.

	calls   uint64
	records map[schema.Key]schema.Record
	keys    map[string]schema.Key // By market and position.
	newest  map[string]uint64     // The highest position that was answered in each market.
	atLeast map[uint64]uint64     // That position, when each read was sent.
}

func newTwinHistory(t *testing.T, seed uint64) *twinHistory {
	h := &twinHistory{
		Rand: rand.New(rand.NewPCG(seed, 9)), spares: 3, cut: map[[2]*diskNode]bool{}, holder: map[topology.NodeID]*diskNode{}, booted: map[*diskNode]int{},
		records: map[schema.Key]schema.Record{}, keys: map[string]schema.Key{}, newest: map[string]uint64{}, atLeast: map[uint64]uint64{},
	}
	h.c = newDiskCluster(t, 1+h.IntN(3)/2, index.Tuning{})
	for _, market := range twinMarkets {
		h.c.nodes[0].accept(creationOf(market))
	}
	h.site = h.anyMachine().id.Site()
	h.c.linked = func(from, to *diskNode) bool { return !h.cut[[2]*diskNode{from, to}] }
	h.noteHolders()
	return h
}

func (h *twinHistory) anyMachine() *diskNode { return h.c.nodes[h.IntN(len(h.c.nodes))] }

func (h *twinHistory) cutWhere(isCut func(from, to *diskNode) bool) {
	for _, from := range h.c.nodes {
		for _, to := range h.c.nodes {
			h.cut[[2]*diskNode{from, to}] = isCut(from, to)
		}
	}
}

func (h *twinHistory) dealFault() {
	n := h.anyMachine()
	switch kind := h.IntN(12); {
	case kind < 2 && h.spares > 0:
		h.startSpare(n)
	case kind < 5:
		h.split()
	case kind < 7:
		h.cutWhere(func(_, _ *diskNode) bool { return h.IntN(4) == 0 })
	case kind < 8:
		h.cutWhere(func(from, to *diskNode) bool {
			return from.id.Site().IsRegion() && to.id.Site() == from.id.Site().Other()
		})
	case kind < 10:
		h.muteSomeTwins()
	case kind < 11:
		restart(n)
	default:
		for _, n := range h.c.nodes {
			if h.IntN(3) > 0 && (n.id.Site() != h.site || h.IntN(2) == 0) {
				restart(n)
			}
		}
	}
}

// startSpare leaves the old machine cut off both ways, or one way, or not at all.
func (h *twinHistory) startSpare(old *diskNode) {
	for old.id.Site() != h.site {
		old = h.anyMachine()
	}
	spare := &diskNode{c: h.c, id: old.id, fs: memfs.New(h.c.random)}
	if h.IntN(3) > 0 {
		spare.fs = old.fs.Clone()
	}
	h.c.nodes, h.spares = append(h.c.nodes, spare), h.spares-1
	reach := h.IntN(4)
	for _, n := range h.c.nodes {
		h.cut[[2]*diskNode{old, n}], h.cut[[2]*diskNode{n, old}] = reach < 3, reach < 2
		cut := h.IntN(4) == 0
		h.cut[[2]*diskNode{n, spare}], h.cut[[2]*diskNode{spare, n}] = cut, cut
	}
	spare.start()
}

// split makes two sides, with machines of one name on both.
func (h *twinHistory) split() {
	left, last := map[*diskNode]bool{}, map[topology.NodeID]*diskNode{}
	for _, n := range h.c.nodes {
		if left[n] = h.IntN(2) == 0; last[n.id] != nil {
			left[n] = !left[last[n.id]]
		}
		last[n.id] = n
	}
	oneWay := h.IntN(3) == 0
	h.cutWhere(func(from, to *diskNode) bool { return left[from] != left[to] && (left[from] || !oneWay) })
}

// muteSomeTwins mends every link, but nobody hears some of the machines that share a name.
func (h *twinHistory) muteSomeTwins() {
	mute := map[*diskNode]bool{}
	for _, n := range h.c.nodes {
		for _, other := range h.c.nodes {
			if other != n && other.id == n.id && h.IntN(2) == 0 {
				mute[n] = true
			}
		}
	}
	h.cutWhere(func(from, _ *diskNode) bool { return mute[from] })
}

// load sends a call every few ticks. Most bets repeat a recent key.
func (h *twinHistory) load(d time.Duration) {
	for tick := range d / clusterTick {
		if n := h.anyMachine(); tick%4 == 0 && n.Host != nil && n.id.Site().IsRegion() {
			h.calls++
			market := twinMarkets[h.IntN(len(twinMarkets))]
			req := betOn(market, max(0, int(h.calls)/3-h.IntN(40)))
			if h.IntN(4) == 0 {
				req, h.atLeast[h.calls] = schema.Request{Op: schema.Read, Key: schema.Key{Market: market}}, h.newest[market]
			}
			n.Submit([]call.Call{{Request: req, Ticket: call.Ticket{Caller: h, Tag: h.calls}}})
		}
		h.c.run(clusterTick)
		h.noteHolders()
	}
}

func (h *twinHistory) noteHolders() {
	for _, n := range h.c.nodes {
		if n.Host != nil && h.booted[n] != n.boots && n.caughtUp() {
			h.holder[n.id], h.booted[n] = n, n.boots
		}
	}
}

func (h *twinHistory) Answer(tag uint64, a *call.Answer) {
	if a.Code != call.OK {
		return
	}
	if a.Reading != nil {
		if a.Reading.Position < h.atLeast[tag] {
			h.c.Errorf("at %v a read shows position %d, after %d was answered", h.c.now, a.Reading.Position, h.atLeast[tag])
		}
		return
	}
	r := *a.Record.Unpack()
	if earlier, seen := h.records[r.Key]; seen && (earlier.Position != r.Position || earlier.Epoch != r.Epoch) {
		h.c.Errorf("at %v a key is decided twice: %+v, and then %+v", h.c.now, earlier, r)
	}
	place := fmt.Sprint(r.Market, " ", r.Position)
	if earlier, seen := h.keys[place]; seen && earlier != r.Key {
		h.c.Errorf("at %v both %v and %v are at %s", h.c.now, earlier, r.Key, place)
	}
	h.records[r.Key], h.keys[place], h.newest[r.Market] = r, r.Key, max(h.newest[r.Market], r.Position)
}

// settle ends the faults, and asks again for every bet that was answered.
func (h *twinHistory) settle() {
	for _, n := range h.c.nodes {
		if n.Host == nil {
			h.c.Errorf("%v has exited: %v", n.id, n.exit)
		}
		if n != h.holder[n.id] {
			n.kill()
		}
	}
	clear(h.cut)
	h.load(12 * time.Second)
	south := h.holder[topology.Node(topology.South, 1)]
	for _, market := range twinMarkets {
		south.accept(betOn(market, "last"))
	}
	var retries []schema.Request
	for key := range h.records {
		retries = append(retries, betOn(key.Market, key.RequestID))
	}
	for tag, a := range south.ask(retries...) {
		if a.Code != call.OK {
			h.c.Fatalf("a retry of %v gets %+v", retries[tag].Key, a)
		}
		h.Answer(tag, &a)
	}
}
