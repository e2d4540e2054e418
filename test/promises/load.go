package main

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/types/known/timestamppb"
)

// Options shape the load.
type Options struct {
	Rate, Replays                        Schedule
	ReadyOnly                            bool
	HotShare                             float64
	Markets, Reads, Workers              int
	Length, Lead, Hedge, Patience, Drain time.Duration

	// For the nemesis:
	Seed           uint64
	Varied, Capped bool        // see Workload
	Early          bool        // see Workload
	Stray          bool        // some requests go to any node at all, some as single JSON calls; each shard has canaries
	Backlog        Tick        // a shard's new bets are shed while this much of its load is in doubt
	Beside         func(*Load) // runs from the load's start, and is waited for
}

const canaryEvery = 200 * ms

// Load is one run. Bets fall due on a fixed schedule whatever the cluster does, and waits count from then.
type Load struct {
	*History
	Options
	cluster  *Cluster
	names    []string
	shardOf  []int
	versions [suspended]atomic.Uint32 // the last that a trader heard
	seen     []atomic.Uint32          // a recent position of each market
	singles  *singles
	share    []int         // how many of the bets are each shard's
	sweeps   atomic.Int32  // how often retry-early has been asked for
	hurry    chan struct{} // each that is taken has a late market created now
}

func (l *Load) now() Tick { return ticks(time.Since(l.Start)) }

func runLoad(c *Cluster, o Options) (*History, error) {
	began := time.Now()
	h := &History{Meta: Meta{Workload: newWorkload(o, c.shards), Length: ticks(o.Length), Nodes: c.Nodes, Shards: c.shards, Created: map[uint32]Tick{}}}
	l := &Load{History: h, Options: o, cluster: c, names: h.marketNames(), seen: make([]atomic.Uint32, o.Markets)}
	l.hurry = make(chan struct{})
	l.shardOf = shardsOf(l.names, c.shards)
	total := 0
	o.Rate.times(h.Length, func(Tick) { total++ })
	h.Bets = make([]Bet, 0, total)
	o.Rate.times(h.Length, func(due Tick) { h.Bets = append(h.Bets, Bet{Market: l.pickMarket(), Due: due}) })
	if o.Stray {
		l.addCanaries()
		l.singles = newSingles(l)
	}
	l.share = make([]int, 2*c.shards)
	for _, b := range h.Bets {
		l.share[l.shardOf[b.Market]]++
	}
	if err := l.createMarkets(); err != nil {
		return nil, err
	}

	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	var links, actors sync.WaitGroup
	var workers []*worker
	for id := range o.Workers {
		workers = append(workers, newWorker(ctx, &links, l, id))
	}
	reader := newReader(ctx, &links, l)
	time.Sleep(max(time.Until(began.Add(o.Lead)), 500*time.Millisecond))
	h.Start = time.Now()
	fmt.Printf("load began at %.3f; the hot market is on %s\n", float64(h.Start.UnixMilli())/1000, shardName(l.shardOf[hotMarket], c.shards))
	for _, w := range workers {
		actors.Go(w.run)
	}
	actors.Go(reader.run)
	actors.Go(l.trade)
	if o.Beside != nil {
		actors.Go(func() { o.Beside(l) })
	}
	actors.Wait()
	cancel()
	links.Wait()
	if l.singles != nil {
		h.Singles = l.singles.wait()
	}

	for _, w := range workers {
		w.takeIn()
		h.Retries, h.Errors = append(h.Retries, w.retries...), append(h.Errors, w.errors...)
		h.Answers, h.Unsent = append(h.Answers, w.answers...), h.Unsent+w.unsent
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	for s, at := range c.sightings {
		s.At = ticks(at.Sub(h.Start))
		h.Sightings = append(h.Sightings, s)
	}
	slices.SortFunc(h.Sightings, func(a, b Sighting) int { return int(a.At) - int(b.At) })
	return h, nil
}

// addCanaries gives every shard a steady trickle of bets, on its last market.
func (l *Load) addCanaries() {
	last := make([]uint32, 2*l.Shards)
	for m, shard := range l.shardOf {
		last[shard] = uint32(m)
	}
	for shard, m := range last {
		for due := canaryEvery * Tick(shard) / Tick(len(last)); due < l.Meta.Length; due += canaryEvery {
			l.Bets = append(l.Bets, Bet{Market: m, Due: due, Canary: true})
		}
	}
	slices.SortStableFunc(l.Bets, func(a, b Bet) int { return int(a.Due) - int(b.Due) })
}

func (l *Load) marketOf(m uint32) *pb.Market {
	r := l.rules(m)
	return &pb.Market{Id: l.names[m], Selections: r.Selections, MinStake: r.MinStake, MaxStake: r.MaxStake, MaxLiability: r.MaxLiability}
}

// pickMarket gives the hot market its share, and the rest Zipf's law with exponent 1.
func (l *Load) pickMarket() uint32 {
	if rand.Float64() < l.HotShare {
		if l.Options.Early { // two markets that are created late share it, so that most of an index is theirs
			return anyOf([]uint32{hotMarket, 12, 12, 15})
		}
		return hotMarket
	}
	return min(uint32(math.Pow(float64(len(l.names)), rand.Float64())), uint32(len(l.names)-1))
}

func (l *Load) createMarkets() error {
	conn := l.cluster.dial(int(l.cluster.entrance(0, 0)))
	defer conn.Close()
	var all []*pb.Market
	for m := range uint32(len(l.names)) {
		if !l.late(m) {
			all = append(all, l.marketOf(m))
		}
	}
	for markets := range slices.Chunk(all, 10_000) {
		in := &pb.CreateMarketsRequest{Markets: markets}
		for try := 0; ; try++ {
			err := l.cluster.call(conn, 10*time.Second, "MarketService/CreateMarkets", in, new(pb.CreateMarketsResponse))
			if err == nil {
				break
			} else if try == 20 {
				return fmt.Errorf("creating markets: %w", err)
			}
			time.Sleep(probeLimit)
		}
	}
	return nil
}

type request struct {
	bet  uint32
	kind Kind
}

// reply is an answer or, with a code, an error.
type reply struct {
	Answer
	code       uint8
	retryAfter Tick
}

type progress struct {
	next          Tick // when to try again
	tries, region uint8
	done          bool
}

// A worker looks after every nth bet, over streams of its own.
type worker struct {
	*Load
	id, sent, open, unsent int
	sweep, swept           int // the newest sweep that it has begun, and how far that has come
	links                  []*Link[request]
	progress               []progress
	inDoubt                []int          // by shard
	wheel                  [8192][]uint32 // bets to look at again, by millisecond
	retries, errors        Log[Attempt]
	answers                Log[Answer]

	mu    sync.Mutex
	inbox [][]reply
}

func newWorker(ctx context.Context, wg *sync.WaitGroup, l *Load, id int) *worker {
	w := &worker{Load: l, id: id, progress: make([]progress, len(l.Bets)/l.Workers+1), inDoubt: make([]int, 2*l.Shards)}
	for n := range l.Nodes {
		w.links = append(w.links, openLink(ctx, wg, l.cluster, n, "BetService/PlaceBets", l.encode,
			func(s grpc.ClientStream) error { return w.receive(s, uint8(n)) }))
	}
	return w
}

func (l *Load) encode(batch []request) any {
	items := make([]pb.Item, len(batch))
	out := &pb.PlaceBetsRequest{Items: make([]*pb.Item, len(batch))}
	for i, r := range batch {
		it, b := &items[i], &l.Bets[r.bet]
		out.Items[i] = it
		it.Market, it.Account, it.RequestId = l.names[b.Market], l.account(r.bet), l.requestID(r.bet)
		it.Tag = uint64(r.bet)<<2 | uint64(r.kind)
		if it.Resolve = r.kind == resolve; it.Resolve {
			continue
		}
		it.Bet, it.MarketVersion = l.terms(r.bet), uint64(b.Version)
		if r.kind == altered {
			it.Bet.Stake++
		}
		if at, ok := l.notAfter(r.bet); ok {
			it.NotAfter = timestamppb.New(time.UnixMicro(at))
		}
	}
	return out
}

// notAfter is in Unix microseconds.
func (h *History) notAfter(bet uint32) (int64, bool) {
	grace, ok := h.grace(bet)
	return h.Start.UnixMicro() + int64(h.Bets[bet].Due) + grace.Microseconds(), ok
}

func (w *worker) receive(s grpc.ClientStream, node uint8) error {
	var in pb.PlaceBetsResponse
	if err := s.RecvMsg(&in); err != nil {
		return err
	}
	now, replies := w.now(), make([]reply, len(in.Answers))
	for i, a := range in.Answers {
		r := &replies[i]
		r.Bet, r.Kind, r.At, r.Node = uint32(a.Tag>>2), Kind(a.Tag&3), now, node
		if a.Error != nil {
			r.code, r.retryAfter = max(uint8(a.Error.Code), 1), ticks(a.Error.RetryAfter.AsDuration())
		} else {
			r.Entry, r.DurableIn = entryOf(a.Record), siteBits(a.DurableIn)
		}
	}
	w.deliver(replies...)
	return nil
}

func (w *worker) deliver(replies ...reply) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.inbox = append(w.inbox, replies)
}

func (w *worker) run() {
	var turned, last Tick
	var replays float64
	for {
		time.Sleep(time.Millisecond)
		w.takeIn()
		now := w.now()
		for ; w.nth(w.sent) < len(w.Bets) && w.Bets[w.nth(w.sent)].Due <= now; w.sent++ {
			w.begin(uint32(w.nth(w.sent)), now)
		}
		for ; turned < now/ms; turned++ {
			slot := &w.wheel[int(turned)%len(w.wheel)]
			due := *slot
			*slot = nil
			for _, bet := range due {
				if p := w.state(bet); !p.done && p.next/ms == turned {
					w.again(bet, now)
				} else if !p.done && p.next/ms > turned && int(p.next/ms-turned)%len(w.wheel) == 0 {
					*slot = append(*slot, bet) // its turn is a lap later
				}
			}
		}
		if now < w.Meta.Length && w.sent > 0 {
			for replays += w.Replays.at(now) * float64(now-last) / 1e6 / float64(w.Workers); replays >= 1; replays-- {
				w.replay(now)
			}
		}
		last = now
		w.retryEarly(now)
		for _, link := range w.links {
			link.flush()
		}
		if now > w.Meta.Length+second/2 && (w.open == 0 || now > w.Meta.Length+ticks(w.Drain)) {
			return
		}
	}
}

func (w *worker) nth(i int) int              { return i*w.Workers + w.id }
func (w *worker) state(bet uint32) *progress { return &w.progress[int(bet)/w.Workers] }

func (w *worker) wakeAt(bet uint32, at Tick) {
	w.state(bet).next = at
	slot := &w.wheel[int(at/ms)%len(w.wheel)]
	*slot = append(*slot, bet)
}

func (w *worker) send(bet uint32, kind Kind, region int) uint8 {
	shard := w.shardOf[w.Bets[bet].Market]
	node := w.cluster.entrance(region, shard)
	if p := w.state(bet); p.tries > 0 && !p.done && !w.ReadyOnly && w.Nodes[node].region() != region {
		node = w.cluster.fallback(region, shard)
	}
	if w.Stray {
		switch x := rand.IntN(100); {
		case kind == lookup || x < 3:
			if to := uint8(rand.IntN(len(w.Nodes))); w.singles.send(w, to, request{bet, kind}) || kind == lookup {
				return to
			}
		case x < 6: // even a witness, a paused node, or one that was removed
			node = uint8(rand.IntN(len(w.Nodes)))
		case w.Bets[bet].Canary && x < 50:
			node = uint8(w.cluster.anyAnswering(2))
		}
	}
	if !w.links[node].push(request{bet, kind}) {
		w.unsent++
	}
	return node
}

func (w *worker) resend(bet uint32, kind Kind, region int, now Tick) {
	w.retries.add(Attempt{Bet: bet, At: now, Kind: kind, Node: w.send(bet, kind, region)})
}

// begin sends a bet through a random region. One in a thousand races a resolve through the other.
func (w *worker) begin(bet uint32, now Tick) {
	b, region := &w.Bets[bet], rand.IntN(2)
	shard := w.shardOf[b.Market]
	if w.Backlog > 0 && !b.Canary && w.inDoubt[shard] > 50+w.share[shard]*int(w.Backlog)/int(w.Meta.Length)/w.Workers {
		b.Sent = never
		return
	}
	w.inDoubt[shard]++
	if b.Market < suspended && rand.IntN(10) == 0 {
		b.Version = w.versions[b.Market].Load()
	}
	b.Sent, b.Node = now, w.send(bet, place, region)
	w.state(bet).region = uint8(w.Nodes[b.Node].region() % 2)
	w.open++
	w.wakeAt(bet, now+ticks(w.Hedge))
	if rand.IntN(1000) == 0 {
		w.resend(bet, resolve, 1-region, now)
	}
}

// again tries the other region, and waits twice as long each time. Once the bettor has given up, it resolves.
// One bettor in ten gives up at the first doubt.
func (w *worker) again(bet uint32, now Tick) {
	p, kind := w.state(bet), place
	p.tries, p.region = min(p.tries+1, 10), 1-p.region
	if now-w.Bets[bet].Due > ticks(w.Patience) || w.draw(bet, 4)%10 == 0 {
		kind = resolve
	}
	w.resend(bet, kind, int(p.region), now)
	w.wakeAt(bet, now+jitter(min(ticks(w.Hedge)<<p.tries, w.longestPause())))
}

// longestPause is shorter when the backlog is bounded, so that the end of a stall is seen promptly.
func (l *Load) longestPause() Tick {
	if l.Backlog > 0 {
		return second
	}
	return 2 * second
}

func jitter(t Tick) Tick { return t + rand.N(t/4+1) }

// replay asks again about a key that has been answered: mostly a recent one, and sometimes any.
func (w *worker) replay(now Tick) {
	back := min(w.sent, 100_000/w.Workers)
	if rand.IntN(10) == 0 {
		back = w.sent
	}
	bet := uint32(w.nth(w.sent - 1 - rand.IntN(back)))
	if p := w.state(bet); p.done {
		kinds := [10]Kind{resolve, resolve, altered}
		if w.Stray && rand.IntN(3) == 0 {
			kinds[3] = lookup
		}
		w.resend(bet, kinds[rand.IntN(len(kinds))], 1-int(p.region), now)
	}
}

// retryEarly takes a sweep a little further. A sweep sends again the answered bets of the markets that were created late:
// every one, but for a sample of the two busiest.
func (w *worker) retryEarly(now Tick) {
	if asked := int(w.sweeps.Load()); asked > w.sweep {
		w.sweep = asked
		w.swept = w.sent
	}
	for room := 5; room > 0 && w.swept > 0; {
		w.swept--
		bet := uint32(w.nth(w.swept))
		if m := w.Bets[bet].Market; w.late(m) && w.state(bet).done && (m > 15 || rand.IntN(20) == 0) {
			w.resend(bet, place, rand.IntN(2), now)
			room--
		}
	}
}

func (w *worker) takeIn() {
	w.mu.Lock()
	inbox := w.inbox
	w.inbox = nil
	w.mu.Unlock()
	now := w.now()
	for _, replies := range inbox {
		for i := range replies {
			r := &replies[i]
			p := w.state(r.Bet)
			if r.code != 0 {
				w.errors.add(Attempt{r.Bet, r.At, r.Kind, r.Node, r.code})
				if !p.done {
					w.wakeAt(r.Bet, now+jitter(max(r.retryAfter, min(25*ms<<p.tries, w.longestPause()))))
				}
				continue
			}
			if w.answers.add(r.Answer); !p.done {
				p.done = true
				w.open--
				w.inDoubt[w.shardOf[w.Bets[r.Bet].Market]]--
				w.seen[w.Bets[r.Bet].Market].Store(r.Position)
			}
		}
	}
}
