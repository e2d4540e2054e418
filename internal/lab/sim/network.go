package sim

import (
	"slices"
	"time"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/node"
	"github.com/kestrel-odds/homeward/internal/core/registry"
)

// network carries frames. Left alone, each channel of each link keeps their order.
type network struct {
	*cluster
	links [][]link // By sender and receiver.
	weather
	// intercept, unless nil, returns what is to be sent of a frame, or nil.
	intercept  func(*packet) *packet
	queueBytes int // Where a channel's queue starts to drop frames.
}

// weather is what befalls frames on every link. Each chance is one in so many.
type weather struct {
	noFiles bool // No rebuild gets anywhere, so faults strike replicas that have only a vote.

	loss, duplication, reordering int
	// A straggler is a copy that arrives seconds later, perhaps after both ends have restarted.
	stragglers int
}

// link is one direction between two machines.
type link struct {
	cut    bool
	parks  bool // The cut holds frames back, as TCP would, and does not lose them.
	parked []*packet
	slowBy time.Duration
	thinTo int64 // Bytes a second, if a fault has taken most of its bandwidth.
	// bottlenecks are where it shares what is left with other links, if it does.
	bottlenecks []*bottleneck

	channels [node.Bulk + 1]channel
}

// channel is one connection of a link, with a queue of its own.
type channel struct {
	queue     []*packet // The first is being transmitted.
	bytes     int
	stalled   bool
	sending   bool          // The end of a transmission is on the agenda.
	arrivesAt time.Duration // That of the last frame to have left.
}

const (
	// maxParked is how many frames a cut link holds back before it loses the rest.
	maxParked = 256
	// maxQueuedBytes is the size of a channel's queue in a seed. The real ones are
	// larger, and so is their traffic.
	maxQueuedBytes = 32 << 10
	// frameOverhead is the header of package peer, and those of TLS, TCP and IP.
	frameOverhead = 100
	// negligible is a time of transmission that is not worth a step of its own.
	negligible = 200 * time.Microsecond
)

// packet is a frame on its way.
type packet struct {
	sender   node.Sender
	from, to *machine
	channel  node.Channel
	payload  []byte
	hello    registry.Introduction // What its sender said of itself as it connected.
}

func (w *network) init(c *cluster) {
	w.cluster = c
	w.queueBytes = maxQueuedBytes
	for range c.nodes {
		w.links = append(w.links, make([]link, len(c.nodes)))
	}
}

func (w *network) link(from, to *machine) *link { return &w.links[from.number][to.number] }

func (w *network) send(p *packet) {
	if w.intercept != nil {
		if p = w.intercept(p); p == nil {
			return
		}
	}
	if w.noFiles && p.channel == node.Bulk && p.carriesFiles() {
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

// carry puts a frame in its channel's queue.
func (w *network) carry(p *packet) {
	l := w.link(p.from, p.to)
	switch ch := &l.channels[p.channel]; {
	case l.cut:
		if l.parks && len(l.parked) < maxParked {
			l.parked = append(l.parked, p)
		}
	case len(ch.queue) == 0 && !ch.stalled && w.transmissionTime(l, p) < negligible:
		w.propagate(l, p)
	case ch.bytes >= w.queueBytes:
		w.reach(QueueOverflowed)
	default:
		ch.queue, ch.bytes = append(ch.queue, p), ch.bytes+len(p.payload)+frameOverhead
		w.transmit(l, ch)
	}
}

// transmissionTime shares the link's bandwidth equally between the channels that are busy.
func (w *network) transmissionTime(l *link, p *packet) time.Duration {
	if l.bottlenecks != nil {
		return l.timeThroughBottlenecks(p)
	}
	rate, sharers := w.bandwidth, 1+l.busyChannels()
	if l.thinTo > 0 {
		rate = l.thinTo
	}
	return time.Duration(sharers*(len(p.payload)+frameOverhead)) * time.Second / time.Duration(rate)
}

func (l *link) busyChannels() (busy int) {
	for i := range l.channels {
		if l.channels[i].sending {
			busy++
		}
	}
	return busy
}

// transmit starts on the first frame in a queue, unless one is under way.
func (w *network) transmit(l *link, ch *channel) {
	if ch.sending || ch.stalled || len(ch.queue) == 0 {
		return
	}
	p, wasThin := ch.queue[0], l.thinTo > 0
	doneAt := w.now + w.transmissionTime(l, p)
	var finish func()
	finish = func() {
		// A large frame on a thin link takes many seconds, but not once that fault is over.
		if left := doneAt - w.now; left > 0 && (!wasThin || l.thinTo > 0) {
			w.after(min(left, 100*ms), finish)
			return
		}
		ch.queue, ch.bytes, ch.sending = ch.queue[1:], ch.bytes-len(p.payload)-frameOverhead, false
		w.propagate(l, p)
		w.transmit(l, ch)
	}
	w.after(min(doneAt-w.now, 100*ms), finish)
	ch.sending = true
}

// propagate takes a frame that has been transmitted to the other end.
func (w *network) propagate(l *link, p *packet) {
	delay := w.oneWay(p.from.id.Site(), p.to.id.Site())
	delay += w.upTo(delay/8) + l.slowBy
	if ch := &l.channels[p.channel]; w.oneIn(w.reordering) {
		delay += w.between(ms, 100*ms)
	} else {
		delay = max(delay, ch.arrivesAt-w.now)
		ch.arrivesAt = w.now + delay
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
	if p.to.up() {
		p.to.process.receive(p)
	}
}

// each visits the links from some machines to others.
func (w *network) each(from, to []*machine, visit func(*link)) {
	for _, a := range from {
		for _, b := range to {
			if a != b {
				visit(w.link(a, b))
			}
		}
	}
}

// cut stops frames in one direction.
func (w *network) cut(from, to []*machine, parks bool) {
	w.each(from, to, func(l *link) { l.cut, l.parks = true, parks })
}

// stall holds up one channel, as a lost packet holds up one connection, or lets it go on.
func (w *network) stall(from, to []*machine, which node.Channel, stalled bool) {
	w.each(from, to, func(l *link) {
		l.channels[which].stalled = stalled
		w.transmit(l, &l.channels[which])
	})
}

// mend ends the cuts and delays between machines, in both directions.
func (w *network) mend(a, b []*machine) {
	mend := func(l *link) {
		parked := l.parked
		l.cut, l.parked, l.slowBy = false, nil, 0
		for _, p := range parked {
			w.carry(p)
		}
	}
	w.each(a, b, mend)
	w.each(b, a, mend)
}

func (p *packet) carriesFiles() bool {
	decoded, err := node.DecodePacket(p.sender, p.to.id, p.payload)
	return err == nil && slices.ContainsFunc(decoded.Frames, (*node.Frame).CarriesFiles)
}
