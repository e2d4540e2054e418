package sim

import (
	"time"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/base/wire"
	"github.com/kestrel-odds/homeward/internal/core/shard"
)

// network carries encoded messages. Left alone, each link keeps their order.
type network struct {
	*cluster
	links [][]link // By sender and receiver.
	weather
	// intercept, unless nil, may take a message off the network.
	intercept func(*packet) (taken bool)
	scratch   []byte
}

// weather is what befalls messages on every link. Each chance is one in so many.
type weather struct {
	loss, duplication, reordering int
	// A straggler is a copy that arrives seconds later, perhaps after both ends have restarted.
	stragglers int
}

type link struct {
	cut    bool
	parks  bool // The cut holds messages back, as TCP would, and does not lose them.
	parked []*packet
	slowBy time.Duration
	busyTo time.Duration // When its last message arrives.
}

// maxParked is how many messages a cut link holds back before it loses the rest.
const maxParked = 256

type packet struct {
	from, to *node
	boot     topology.Boot
	body     shard.Body // Only to choose by. The receiver gets what payload decodes to.
	payload  []byte
}

func (w *network) init(c *cluster) {
	w.cluster = c
	for range c.nodes {
		w.links = append(w.links, make([]link, len(c.nodes)))
	}
}

func (w *network) link(from, to *node) *link { return &w.links[from.number][to.number] }

func (w *network) send(from *node, m *shard.Message) {
	w.scratch = shard.AppendMessage(w.scratch[:0], m)
	w.digest(w.scratch)
	p := &packet{from: from, to: w.node(m.To), boot: m.Boot, body: m.Body, payload: append([]byte(nil), w.scratch...)}
	if w.intercept != nil && w.intercept(p) {
		return
	}
	if w.oneIn(w.stragglers) {
		w.after(w.between(100*ms, 6*time.Second), func() {
			if w.stragglers > 0 {
				w.arrive(p)
			}
		})
	}
	if w.oneIn(w.duplication) {
		w.carry(p)
	}
	if !w.oneIn(w.loss) {
		w.carry(p)
	}
}

func (w *network) carry(p *packet) {
	l := w.link(p.from, p.to)
	if l.cut {
		if l.parks && len(l.parked) < maxParked {
			l.parked = append(l.parked, p)
		}
		return
	}
	delay := w.oneWay(p.from.id.Site(), p.to.id.Site())
	delay += w.upTo(delay/8) + l.slowBy
	if w.oneIn(w.reordering) {
		delay += w.between(ms, 100*ms)
	} else {
		delay = max(delay, l.busyTo-w.now)
		l.busyTo = w.now + delay
	}
	w.after(delay, func() { w.arrive(p) })
}

func (w *network) oneWay(from, to topology.Site) time.Duration {
	switch {
	case from == to:
		return ms / 4
	case from.IsRegion() && to.IsRegion():
		return w.regionRTT / 2
	}
	return w.witnessRTT / 2
}

func (w *network) arrive(p *packet) {
	p.to.input(func(now shard.Time) {
		r := wire.NewReader(p.payload)
		m := shard.ReadMessage(&r)
		if err := r.Close(); err != nil {
			w.fail("messages decode", "a %T from %v: %v", p.body, p.from.id, err)
			return
		}
		m.From, m.To, m.Boot = p.from.id, p.to.id, p.boot
		if p.from.boot != 0 && p.from.boot != p.boot {
			w.reach(MessageFromEarlierBoot)
		}
		to := p.to.replica(m.Shard)
		if w.trace != nil {
			w.logf("%v <- %v epoch %d %s", to, m.From, m.Epoch, describe(m.Body))
		}
		to.referee.sawArrival(to, &m)
		to.core.Receive(now, m)
	})
}

// each visits the links from some nodes to others.
func (w *network) each(from, to []*node, visit func(*link)) {
	for _, a := range from {
		for _, b := range to {
			if a != b {
				visit(w.link(a, b))
			}
		}
	}
}

// cut stops messages in one direction.
func (w *network) cut(from, to []*node, parks bool) {
	w.each(from, to, func(l *link) { l.cut, l.parks = true, parks })
}

// mend makes links whole and fast again, in both directions.
func (w *network) mend(a, b []*node) {
	mend := func(l *link) {
		parked := l.parked
		*l = link{busyTo: l.busyTo}
		for _, p := range parked {
			w.carry(p)
		}
	}
	w.each(a, b, mend)
	w.each(b, a, mend)
}
