package main

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"
)

// book is what the load remembers of a market.
type book struct {
	id      string
	version atomic.Uint64 // the last that anyone heard
	length  atomic.Uint64 // a recent position
	over    atomic.Bool

	mu   sync.Mutex
	bets []*pb.Record // as they were asked for
}

func (b *book) placed() []*pb.Record {
	b.mu.Lock()
	defer b.mu.Unlock()
	return slices.Clip(b.bets)
}

// laterLoad is an exchange whose programs get in each other's way. Its first markets last for the whole run, so that old bets
// are released from volumes and after rebuilds. Each of the others is closed and settled after a few seconds, and replaced.
type laterLoad struct {
	*laterClient
	books [lastingMarkets + briefMarkets]atomic.Pointer[book]
	past  []*book // every one so far; see keep
}

const lastingMarkets, briefMarkets = 4, 6

func chance(percent int) bool { return rand.IntN(100) < percent }

// anyBook favours the first.
func (l *laterLoad) anyBook() *book {
	return l.books[count(chance(75))*rand.IntN(len(l.books))].Load()
}

// atOnce settles some requests, which race.
func (l *laterLoad) atOnce(asks ...*pb.Record) {
	var wg sync.WaitGroup
	for _, ask := range asks {
		wg.Go(func() { l.settle(ask, place) })
		switch rand.IntN(20) {
		case 0, 1:
			wg.Go(func() { l.settle(ask, place) })
		case 2:
			wg.Go(func() { l.settle(ask, resolve) })
		case 3:
			wg.Go(func() { l.settle(withOtherTerms(ask), place) })
		}
	}
	wg.Wait()
}

func withOtherTerms(ask *pb.Record) *pb.Record {
	other := proto.CloneOf(ask)
	switch {
	case ask.Kind == kindBet:
		other.Ref += "x"
	case ask.Kind == kindChange && (ask.Amendment == nil || chance(50)):
		other.MarketVersion++
	case ask.Kind == kindChange:
		other.Amendment.MinStake = new(ask.Amendment.GetMinStake() + 1)
	case ask.Kind == kindCancel, ask.Kind == kindRelease && chance(30):
		other.BetRequestId += "x"
	case ask.Kind == kindRelease && !ask.WholeMarket && chance(30):
		other.Cause = ask.Cause%3 + 1
	default:
		other.Amount++
	}
	return other
}

// customer places one bet. A cancel or a release may overtake it, and others follow it.
func (l *laterLoad) customer() {
	b := l.anyBook()
	bet := &pb.Record{Kind: kindBet, Market: b.id, Account: fmt.Sprint("u", rand.IntN(1+rand.IntN(3000))), RequestId: l.newID() + ".a:b",
		Bet: &pb.Bet{Selection: 1 + rand.Uint32N(1+rand.Uint32N(10)), Side: pb.Side(1 + rand.IntN(2)), Price: 101 + rand.Uint32N(300), Stake: 100 * (1 + rand.Int64N(10))}}
	if chance(30) {
		bet.Ref = fmt.Sprint("acca:", rand.IntN(1000))
	}
	if chance(20) {
		bet.MarketVersion = b.version.Load()
	}
	if chance(30) {
		grace := anyOf([]time.Duration{-5 * time.Second, time.Second, time.Second, time.Minute, time.Minute})
		bet.NotAfter = timestamppb.New(time.Now().Add(grace).Truncate(time.Microsecond))
	}
	b.mu.Lock()
	b.bets = append(b.bets, bet)
	b.mu.Unlock()
	if chance(10) {
		l.atOnce(bet, l.sequel(bet))
	} else if r := l.settle(bet, place); r != nil {
		b.length.Store(r.Position)
	}
	if chance(40) {
		bet = anyOf(b.placed())
	}
	sequels := make([]*pb.Record, rand.IntN(4))
	for i := range sequels {
		sequels[i] = l.sequel(bet)
	}
	l.atOnce(sequels...)
}

// sequel draws a cancel or a release of a bet. Amounts often use up the liability exactly, or pass it by one.
func (l *laterLoad) sequel(bet *pb.Record) *pb.Record {
	ask := &pb.Record{Kind: kindCancel, Market: bet.Market, Account: bet.Account, RequestId: l.newID(), BetRequestId: bet.RequestId}
	if chance(10) {
		ask.RequestId = bet.RequestId
	}
	if chance(2) {
		ask.Account = "stranger"
	}
	if chance(75) {
		all := liability(bet.Bet)
		ask.Kind, ask.Cause = kindRelease, pb.ReleaseCause(1+rand.IntN(3))
		ask.Amount = anyOf([]int64{0, 1, all / 4, all / 2, all / 2, all/2 + 1, all, all + 1, rand.Int64N(all)})
	}
	return ask
}

// repeater asks again about a key of any age.
func (l *laterLoad) repeater() {
	var ask *pb.Record
	l.keep(func() {
		if len(l.Exchanges) > 0 {
			ask = anyOf(l.Exchanges).Ask
		}
	})
	switch {
	case ask == nil:
	case ask.Kind != kindChange && chance(25):
		l.settle(ask, lookup)
	default:
		l.atOnce(ask)
	}
}

// latecomer asks for more money from a market that may have been settled long ago, and have left the nodes' memory.
func (l *laterLoad) latecomer() {
	var b *book
	l.keep(func() { b = anyOf(l.past[lastingMarkets:]) })
	if bets := b.placed(); len(bets) > 0 && b.over.Load() {
		l.atOnce(l.sequel(anyOf(bets)), &pb.Record{Kind: kindPayout, Market: b.id, Account: "late", RequestId: l.newID(), Amount: 1 + rand.Int64N(1000)})
	}
}

// open puts a new market in a slot.
func (l *laterLoad) open(slot int) *book {
	b := &book{id: fmt.Sprintf("%s.match-%d.%s", sites[slot%2], slot/2, l.newID())}
	m := &pb.Market{Id: b.id, Selections: 8, Status: pb.MarketStatus(open)}
	if slot%4 < 2 {
		m.MaxLiability = 3000
	}
	if slot >= lastingMarkets && chance(40) {
		m.Status = pb.MarketStatus(halted)
	}
	l.keep(func() { l.Created[m.Id], l.past = m, append(l.past, b) })
	l.books[slot].Store(b) // so a few requests come before the market does
	within(2*mendLimit, func() bool {
		in := &pb.CreateMarketsRequest{Markets: []*pb.Market{m}}
		return l.cluster.call(l.conns[l.cluster.anyAnswering(2)], time.Second, "MarketService/CreateMarkets", in, new(pb.CreateMarketsResponse)) == nil
	})
	if m.Status != pb.MarketStatus(open) {
		l.setStatus(b, open)
	}
	return b
}

func (l *laterLoad) setStatus(b *book, status uint8) {
	ask := &pb.Record{Kind: kindChange, Market: b.id, RequestId: l.newID(), Status: pb.MarketStatus(status)}
	if status == open {
		ask.MarketVersion = l.versionOf(b)
	}
	l.settle(ask, place)
}

func (l *laterLoad) versionOf(b *book) uint64 {
	if r := l.read(l.cluster.anyAnswering(2), &pb.ReadMarketRequest{Market: b.id}); r.Code == success {
		b.version.Store(r.Out.Version)
	}
	return max(1, b.version.Load())
}

// trader makes two amendments of one version, of which some do not fit the market.
func (l *laterLoad) trader() {
	b := l.anyBook()
	version := l.versionOf(b)
	amendment := func() *pb.Record {
		a := anyOf([]*pb.Amendment{
			{Selections: 7 + rand.Uint32N(4)},
			{RemovedSelections: []uint32{6 + rand.Uint32N(6)}},
			{Selections: 10, RemovedSelections: []uint32{7, 10}},
			{MinStake: new(anyOf([]int64{0, 0, 200, 300}))},
			{MaxStake: new(anyOf([]int64{0, 0, 0, 800, 900, 900, 250}))},
			{MaxLiability: new(1000 * (2 + rand.Int64N(5)))},
		})
		return &pb.Record{Kind: kindChange, Market: b.id, RequestId: l.newID(), MarketVersion: version, Amendment: a}
	}
	l.atOnce(amendment(), amendment())
	l.versionOf(b)
}

// match plays a brief market's life. At its end, a void and payouts race for the escrow.
func (l *laterLoad) match(slot int) {
	b := l.books[slot].Load()
	time.Sleep(time.Second + rand.N(3*time.Second))
	var wg sync.WaitGroup
	defer b.over.Store(true)
	defer wg.Wait()
	wg.Go(func() {
		time.Sleep(200 * time.Millisecond)
		l.open(slot)
	})
	if chance(70) {
		l.setStatus(b, closed)
	}
	escrow := l.read(l.cluster.anyAnswering(2), &pb.ReadMarketRequest{Market: b.id}).Out.Escrow
	var asks []*pb.Record
	for range rand.IntN(8) {
		asks = append(asks, &pb.Record{Kind: kindPayout, Market: b.id, Account: "winner", RequestId: l.newID(), Amount: max(1, escrow/anyOf([]int64{1, 2, 4}))})
	}
	if bets := b.placed(); chance(35) {
		wg.Go(func() { l.void(b) })
		time.Sleep(rand.N(time.Second))
	} else if len(bets) > 0 {
		for range 12 {
			ask := l.sequel(anyOf(bets))
			if ask.Kind == kindRelease && chance(50) {
				ask.Cause, ask.WholeMarket, ask.Amount = pb.ReleaseCause_RELEASE_CAUSE_VOID, true, 0
			}
			asks = append(asks, ask)
		}
	}
	rand.Shuffle(len(asks), func(i, j int) { asks[i], asks[j] = asks[j], asks[i] })
	l.atOnce(asks...)
}

// void runs the operator's command, which may first be killed half way.
func (l *laterLoad) void(b *book) {
	if chance(30) {
		_, _ = l.cli(rand.N(500*time.Millisecond), "market", "void", b.id, "--yes")
	}
	began := time.Now()
	out, err := l.cli(mendLimit, "market", "void", b.id, "--yes")
	l.say("homeward market void %s: ok=%v after %.1f s: %s", b.id, err == nil, time.Since(began).Seconds(), lastLines(out, 2))
	l.keep(func() { l.Voids[b.id] = err == nil })
}

// reader reads a page of any age, and does not always say that it knows every kind.
func (l *laterLoad) reader() {
	b := l.anyBook()
	l.read(l.cluster.anyAnswering(2), &pb.ReadMarketRequest{Market: b.id, After: rand.Uint64N(1 + b.length.Load()), Limit: rand.Uint32N(4),
		Consistency: pb.Consistency(1 + rand.IntN(2)), AllKinds: chance(50)})
}
