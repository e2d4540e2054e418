package lean

import (
	"context"
	"time"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/lab/history"
)

const (
	// maxItems bounds only memory, at about 250 bytes each.
	maxItems = 1 << 19
	// A node answers every item within a few seconds, so one that is older than itemTimeout has been lost.
	itemTimeout = 10 * time.Second
	// A hedge that would only add to an overload waits this long.
	futileHedgeAfter = 4 * silence
)

// streams sends requests as the Go SDK does: in batches, each to its shard's entrance or reader, within the credits
// that the node has granted. It hedges only with credits to spare, and not while the shard is late in both regions.
// Unlike the SDK it has no budget for retries, which only the back-off and the credits bound.
type streams struct {
	sender  *Sender
	perHome int
	to      []*stream // By node. One that has ended is replaced when it is next needed.
	paces   [2][]pace // By region and shard.
}

// pace says when a shard last answered a bet's first attempt, by way of one region. Zero is never.
type pace struct{ quickAt, lateAt time.Duration }

func newStreams(s *Sender) *streams {
	return &streams{sender: s, to: make([]*stream, len(s.cluster.nodes))}
}

func (*streams) maxOpen() int { return maxItems }
func (*streams) close()       {}

func (ss *streams) warm(ctx context.Context) error {
	s := ss.sender
	perHome, err := s.cluster.followRoutes(ctx)
	if err != nil {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	ss.perHome = perHome
	for r := range ss.paces {
		ss.paces[r] = make([]pace, ss.shards())
	}
	for _, n := range s.cluster.nodes {
		ss.streamTo(n)
	}
	return nil
}

func (ss *streams) shards() int { return len(ss.paces) * ss.perHome }

func (ss *streams) streamTo(n *node) *stream {
	st := &ss.to[n.index]
	if *st == nil || (*st).over {
		*st = openStream(ss, n)
	}
	return *st
}

// streamFor returns nil if no node of the region answers.
func (ss *streams) streamFor(p *pending, r region) *stream {
	n := ss.sender.cluster.nodeFor(r, int(p.shard), p.Op == history.ReadLocal)
	if n == nil {
		return nil
	}
	return ss.streamTo(n)
}

func (ss *streams) begin(p *pending) {
	shard, _ := topology.ShardOf(p.Market, ss.perHome)
	p.shard = uint16(indexOf(shard, ss.perHome))
	p.next = ss.sender.cluster.firstThatServes(p.next, int(p.shard), p.Op)
	ss.advance(p)
}

func (ss *streams) advance(p *pending) {
	s := ss.sender
	hedging := !p.idle() && !p.resend
	if hedging && ss.hedgeIsFutile(p) {
		s.wake(p, silence)
		return
	}
	for _, r := range [...]region{p.next, p.next.other()} {
		if p.legs[r].node != nil {
			continue
		}
		st := ss.streamFor(p, r)
		switch {
		case st == nil:
			continue
		case st.send(p, hedging):
		case !p.idle(): // It asks ever less often, or in a long overload asking would take all of the CPU.
			s.wake(p, max(silence, s.now-p.sent)/2)
		case s.options.NoResend:
			s.giveUp(p)
		default:
			st.credits.join(p, s.now)
		}
		return
	}
	// With an attempt in each region it needs no alarm. Each ends within itemTimeout, and its stream wakes it if the node goes silent.
	if p.legs[north].node == nil || p.legs[south].node == nil {
		s.backOff(p, 0)
	}
}

// hedgeIsFutile is true of a young bet whose shard still answers through its region, but late, and is no quicker through
// the other. That is an overload. A region that does not answer at all is when a hedge is of most use.
func (ss *streams) hedgeIsFutile(p *pending) bool {
	now, waitsIn := ss.sender.now, p.next.other()
	within := func(at, time time.Duration) bool { return at != 0 && now-at < time }
	young := p.Op == history.Place && now-p.sent < futileHedgeAfter
	late := within(ss.paces[waitsIn][p.shard].lateAt, silence*2/3)
	quickAcross := within(ss.paces[p.next][p.shard].quickAt, silence)
	return young && late && !quickAcross
}

func (ss *streams) notePace(a attempt) {
	if a.Op != history.Place || a.Retry || a.number > 1 {
		return
	}
	now, pace := ss.sender.now, &ss.paces[a.region][a.shard]
	waited := now - a.sent
	if waited < silence {
		pace.quickAt = now
	}
	if waited > silence*2/3 {
		pace.lateAt = now
	}
}

func (ss *streams) turn() {
	for _, st := range ss.to {
		if st != nil {
			st.serveLines()
			st.turn()
		}
	}
}
