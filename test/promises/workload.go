package main

import (
	"cmp"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"math/bits"
	"math/rand/v2"
	"strconv"
	"strings"
	"time"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/zeebo/xxh3"
)

var sites = [3]string{"north", "south", "witness"}

const (
	accounts   = 3_000_000
	selections = 3
	hotMarket  = 0 // its home is North, as is that of every even market
)

// Workload derives every name and term from a seed, so that a history holds only numbers.
type Workload struct {
	Seed    uint64
	Markets int
	Varied  bool // markets have limits, and some are created late or closed
	Capped  bool // the hot market has limits too
	Early   bool // many more are created late
}

const liabilityCap = 60_000 // a few bets' worth

func (w Workload) rules(m uint32) *pb.Rules {
	r := &pb.Rules{Selections: selections}
	switch {
	case m == hotMarket && w.Capped:
		r.MaxStake, r.MaxLiability = 9500, liabilityCap
	case m == hotMarket || !w.Varied:
	case m%7 == 3 || m%7 == 4:
		r.MinStake, r.MaxStake = 1000, 8000
	case w.capped(m):
		r.MaxLiability = liabilityCap
	}
	return r
}

func (w Workload) capped(m uint32) bool {
	return m == hotMarket && w.Capped || w.Varied && (m%7 == 1 || m%7 == 5 || m%7 == 6)
}

// late markets take bets before they are created, and closing ones after they are closed.
func (w Workload) late(m uint32) bool {
	if m >= 500 {
		return w.Early && m%9 == 0 // these get a bet or two at most
	}
	return w.Varied && m >= suspended && (m%25 == 24 || w.Early && m%3 == 0)
}

func (w Workload) closing(m uint32) bool {
	return w.Varied && m >= suspended && m < 500 && m%15 == 2 && !w.late(m)
}

// newWorkload draws a seed that puts the hot market on north/0, so that a fault can be aimed at its owner.
func newWorkload(o Options, perHome int) Workload {
	for seed := cmp.Or(o.Seed, rand.Uint64()); ; seed++ {
		if shardsOf(Workload{Seed: seed, Markets: 1}.marketNames(), perHome)[hotMarket] == 0 {
			return Workload{seed, o.Markets, o.Varied, o.Capped, o.Early}
		}
	}
}

func (w Workload) marketNames() []string {
	names := make([]string, w.Markets)
	for m := range names {
		names[m] = fmt.Sprintf("%s.r%06x-%d", sites[m%2], w.Seed&0xffffff, m)
	}
	names[hotMarket] = fmt.Sprintf("north.final-%06x", w.Seed&0xffffff)
	return names
}

// shardsOf numbers North's shards first, by the formula in cluster.proto.
func shardsOf(names []string, perHome int) []int {
	shards := make([]int, len(names))
	for m, id := range names {
		_, name, _ := strings.Cut(id, ".")
		shards[m] = m%2*perHome + int(xxh3.HashString(name)%uint64(perHome))
	}
	return shards
}

// draw gives a bet's nth random number.
func (w Workload) draw(bet uint32, n uint64) uint64 {
	x := w.Seed + (uint64(bet)<<3|n)*0x9e3779b97f4a7c15
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}

// bettor numbers a bet's account. A capped market has few enough that they reach the cap, and the hot one more than a shard keeps in memory.
func (h *History) bettor(bet uint32) uint64 {
	among := uint64(accounts)
	if m := h.Bets[bet].Market; m == hotMarket && h.Capped {
		among = 30_000
	} else if h.capped(m) {
		among = 2 + 3000/uint64(m)
	}
	return h.draw(bet, 0) % among
}

func (h *History) account(bet uint32) string {
	var b [12]byte
	return string(strconv.AppendUint(append(b[:0], 'u'), h.bettor(bet), 10))
}

// requestID is random at the front, as real ones are, and ends in the bet's number.
func (w Workload) requestID(bet uint32) string {
	var raw [12]byte
	var text [24]byte
	binary.BigEndian.PutUint64(raw[:], w.draw(bet, 1))
	binary.BigEndian.PutUint32(raw[8:], bet)
	hex.Encode(text[:], raw[:])
	return string(text[:])
}

func (h *History) terms(bet uint32) *pb.Bet {
	x := h.draw(bet, 2)
	b := &pb.Bet{Selection: uint32(1 + x%selections), Side: pb.Side(1 + x>>8&1), Price: uint32(101 + x>>16%2000), Stake: int64(1 + x>>40%10000)}
	if h.Varied && h.bettor(bet)%3 == 0 { // round sums, which meet the limits exactly
		b.Price, b.Stake = 100*(2+b.Price%3), 1000*(1+b.Stake%10)
	}
	if h.Varied && h.draw(bet, 5)%1000 == 0 {
		b.Selection = selections + 1
	}
	return b
}

// grace is how long after it is due a bet's notAfter falls. One bet in 20 has 2 s, and one in 500 is 5 s late already.
func (w Workload) grace(bet uint32) (time.Duration, bool) {
	switch x := w.draw(bet, 3) % 500; {
	case x == 0:
		return -5 * time.Second, true
	case x <= 25:
		return 2 * time.Second, true
	}
	return 0, false
}

func liability(b *pb.Bet) int64 {
	if b.Side == pb.Side_SIDE_LAY {
		return (b.Stake*int64(b.Price-100) + 99) / 100
	}
	return b.Stake
}

func changeID(n uint32) string { return fmt.Sprint("change-", n) }

func digest(market, account, request string, b *pb.Bet) uint32 {
	x := xxh3.HashString(market) ^ bits.RotateLeft64(xxh3.HashString(account), 21) ^ bits.RotateLeft64(xxh3.HashString(request), 42)
	if b != nil {
		x += (uint64(b.Selection)<<56 ^ uint64(b.Side)<<52 ^ uint64(b.Price)<<32 ^ uint64(b.Stake)) * 0x9e3779b97f4a7c15
	}
	return uint32(x ^ x>>32)
}

func rulesDigest(market string, r *pb.Rules) uint32 {
	return digest(market, fmt.Sprint(r.GetSelections(), r.GetMinStake(), r.GetMaxStake(), r.GetMaxLiability()), "", nil)
}

func entryOf(r *pb.Record) Entry {
	e := Entry{
		Epoch: r.Epoch, DecidedAt: r.DecidedAt.AsTime().UnixMicro(), Liability: r.Liability,
		Position: uint32(r.Position), Version: uint32(r.Version), Digest: digest(r.Market, r.Account, r.RequestId, r.Bet),
		Outcome: uint8(r.Outcome), Reason: uint8(r.Reason), Status: uint8(r.Status), Named: uint32(r.MarketVersion), Blanket: r.Blanket,
	}
	if r.RequestId == "" {
		e.Class, e.Digest = creation, rulesDigest(r.Market, r.Rules)
	} else if n, ok := strings.CutPrefix(r.RequestId, "change-"); ok {
		if key, err := strconv.ParseUint(n, 10, 32); err == nil {
			e.Class, e.Key = change, uint32(key)
		}
	} else if r.Account != "" && len(r.RequestId) == 24 {
		if key, err := strconv.ParseUint(r.RequestId[16:], 16, 32); err == nil {
			e.Class, e.Key = betting, uint32(key)
		}
	}
	return e
}

func siteBits(names []string) (set uint8) {
	for _, name := range names {
		for i, site := range sites {
			if name == site {
				set |= 1 << i
			}
		}
	}
	return set
}

// Schedule is a rate that changes in steps, written as 60000,30s=600000,50s=60000.
type Schedule []step

type step struct {
	from Tick
	rate float64
}

func (s *Schedule) String() string { return fmt.Sprint(*s) }

func (s *Schedule) Set(text string) error {
	*s = nil
	for part := range strings.SplitSeq(text, ",") {
		at, rate, ok := strings.Cut(part, "=")
		if !ok {
			at, rate = "0s", part
		}
		from, err := time.ParseDuration(at)
		if err != nil {
			return err
		}
		r, err := strconv.ParseFloat(rate, 64)
		if err != nil {
			return err
		}
		*s = append(*s, step{ticks(from), r})
	}
	return nil
}

// times yields the moment at which each event before end is due.
func (s Schedule) times(end Tick, yield func(Tick)) {
	for i, st := range s {
		to := end
		if i+1 < len(s) {
			to = min(end, s[i+1].from)
		}
		for t := float64(st.from); st.rate > 0 && t < float64(to); t += 1e6 / st.rate {
			yield(Tick(t))
		}
	}
}

func (s Schedule) at(t Tick) (rate float64) {
	for _, st := range s {
		if st.from <= t {
			rate = st.rate
		}
	}
	return rate
}
