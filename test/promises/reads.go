package main

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
	"google.golang.org/grpc"
)

// A reader sends owner and local reads in equal parts, each once.
type reader struct {
	*Load
	links []*Link[*pb.ReadItem]

	mu    sync.Mutex
	asked map[uint64]Read
}

func newReader(ctx context.Context, wg *sync.WaitGroup, l *Load) *reader {
	r := &reader{Load: l, asked: map[uint64]Read{}}
	for n := range l.Nodes {
		r.links = append(r.links, openLink(ctx, wg, l.cluster, n, "MarketService/ReadMarkets",
			func(items []*pb.ReadItem) any { return &pb.ReadMarketsRequest{Items: items} }, r.receive))
	}
	return r
}

func (r *reader) run() {
	for now := r.now(); now < r.Meta.Length; now = r.now() {
		r.mu.Lock()
		for ; r.ReadsSent < int(now/ms)*r.Options.Reads/1000; r.ReadsSent++ {
			m, tag := r.pickMarket(), uint64(r.ReadsSent)
			read := Read{Market: m, After: r.seen[m].Load(), Sent: now, Owner: tag%2 == 0}
			read.After -= min(read.After, rand.N(uint32(2)))
			read.Node = r.cluster.entrance(rand.IntN(2), r.shardOf[m])
			if n := rand.IntN(4 * len(r.Nodes)); r.Stray && n < len(r.Nodes) && (read.Owner || r.Nodes[n].region() < 2) {
				read.Node = uint8(n) // a stale owner is seldom the entrance
			}
			item := &pb.ReadItem{Market: r.names[m], After: uint64(read.After), Limit: 1, Tag: tag, Consistency: pb.Consistency_CONSISTENCY_LOCAL}
			if read.Owner {
				item.Consistency = pb.Consistency_CONSISTENCY_OWNER
			}
			r.asked[tag] = read
			r.links[read.Node].push(item)
		}
		r.mu.Unlock()
		for _, link := range r.links {
			link.flush()
		}
		time.Sleep(3 * time.Millisecond)
	}
}

func (r *reader) receive(s grpc.ClientStream) error {
	var in pb.ReadMarketsResponse
	if err := s.RecvMsg(&in); err != nil {
		return err
	}
	now := r.now()
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, a := range in.Answers {
		read, got := r.asked[a.Tag], a.Reading
		delete(r.asked, a.Tag)
		if a.Error.GetCode() == pb.ErrorCode_ERROR_CODE_NOT_FOUND && read.Owner {
			got = &pb.ReadMarketResponse{Authoritative: true} // as good as a read at position 0, which is stale
		} else if a.Error != nil {
			r.ReadsFailed++
			continue
		}
		read.Head, read.Epoch, read.At = headOf(got), got.Epoch, now
		read.ServedBy, read.Authoritative = uint8(r.cluster.index(got.ServedBy)), got.Authoritative
		if len(got.Records) > 0 {
			read.Page = entryOf(got.Records[0])
		}
		r.History.Reads.add(read)
	}
	return nil
}

// suspended is how many of the busiest markets are suspended and reopened all through a run.
const suspended = 12

// createNow creates up to so many of the late markets that are still to come.
func (l *Load) createNow(markets int) {
	for range markets {
		select {
		case l.hurry <- struct{}{}:
		default:
		}
	}
}

func (l *Load) trade() {
	var conns []*grpc.ClientConn
	for n := range l.Nodes {
		conns = append(conns, l.cluster.dial(n))
		defer conns[n].Close()
	}
	var mu sync.Mutex
	set := func(m uint32, status pb.MarketStatus) {
		var named uint32
		if status == pb.MarketStatus_MARKET_STATUS_OPEN {
			named = l.versions[m].Load()
		}
		mu.Lock()
		key := uint32(len(l.Changes))
		l.Changes = append(l.Changes, Change{Market: m, Named: named, Sent: l.now(), Asked: uint8(status), Answer: Answer{At: never}})
		mu.Unlock()
		in := &pb.SetMarketStatusRequest{Market: l.names[m], RequestId: changeID(key), Status: status, MarketVersion: uint64(named)}
		for region := rand.IntN(2); l.now() < l.Meta.Length+ticks(l.Drain); region = 1 - region {
			node, out := l.cluster.entrance(region, l.shardOf[m]), new(pb.SetMarketStatusResponse)
			if l.cluster.call(conns[node], probeLimit, "MarketService/SetMarketStatus", in, out) == nil {
				mu.Lock()
				l.Changes[key].Answer = Answer{Entry: entryOf(out.Record), At: l.now(), Node: node, DurableIn: siteBits(out.DurableIn)}
				mu.Unlock()
				if m < suspended {
					l.versions[m].Store(uint32(out.Record.Version))
				}
				return
			}
			time.Sleep(50 * time.Millisecond)
		}
	}
	create := func(m uint32) {
		in := &pb.CreateMarketsRequest{Markets: []*pb.Market{l.marketOf(m)}}
		for region := rand.IntN(2); l.now() < l.Meta.Length+ticks(l.Drain); region = 1 - region {
			if l.cluster.call(conns[l.cluster.entrance(region, l.shardOf[m])], probeLimit, "MarketService/CreateMarkets", in, new(pb.CreateMarketsResponse)) == nil {
				mu.Lock()
				l.Created[m] = l.now()
				mu.Unlock()
				return
			}
			time.Sleep(50 * time.Millisecond)
		}
	}
	var wg sync.WaitGroup
	for m := range uint32(len(l.names)) {
		if l.late(m) || l.closing(m) {
			wg.Go(func() {
				span := l.Options.Length
				if l.Options.Early && l.late(m) && m%2 == m/2%2 { // half of them, in both homes, in time for most of their bets
					span /= 6
				}
				if l.closing(m) {
					time.Sleep(rand.N(span))
					set(m, pb.MarketStatus_MARKET_STATUS_CLOSED)
					return
				}
				select {
				case <-time.After(rand.N(span)):
				case <-l.hurry:
				}
				create(m)
			})
		}
	}
	for m := range uint32(suspended) {
		wg.Go(func() {
			for time.Sleep(rand.N(2 * time.Second)); l.now() < l.Meta.Length; time.Sleep(time.Second + rand.N(2*time.Second)) {
				set(m, pb.MarketStatus_MARKET_STATUS_SUSPENDED)
				time.Sleep(100 * time.Millisecond)
				set(m, pb.MarketStatus_MARKET_STATUS_OPEN)
			}
		})
	}
	wg.Wait()
}
