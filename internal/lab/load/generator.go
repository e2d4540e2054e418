package load

import (
	"encoding/base64"
	"encoding/binary"
	"math"
	"math/rand/v2"
	"time"

	"github.com/kestrel-odds/homeward/internal/lab/history"
)

// generator makes up the rows of one part of a workload.
type generator struct {
	*Workload
	random    *rand.Rand
	idBits    func() uint64 // Unlike random, it differs from run to run.
	zipf      zipf
	reads     int
	suspended string // The market that the next flip reopens.
	frozen    string // The account that the next flipAccount reopens.
	text      []byte
}

func newGenerator(w Workload, part int) *generator {
	return &generator{Workload: &w, random: rand.New(rand.NewPCG(w.Seed, uint64(part))), idBits: rand.Uint64, zipf: newZipf(w.Markets - 1)}
}

func (g *generator) bet(key history.Key, due time.Duration) row {
	r := row{Key: key, due: due, op: history.Place, bet: history.Bet{
		Selection: 1 + g.random.Uint32N(selections),
		Side:      history.Back + history.Side(g.random.Uint32N(2)),
		Price:     101 + g.random.Uint32N(2000),
		Stake:     100 + g.random.Int64N(10_000),
	}}
	if r.via = g.via(r.Market); g.AtHome && history.Funded(r.Account) {
		r.via = history.SiteOf(r.Account)
	}
	if g.Deadlines > 0 && g.random.Float64() < g.Deadlines {
		r.notAfter = due + g.timeToDeadline()
	} else if g.NotAfter > 0 {
		r.notAfter = due + g.NotAfter
	}
	return r
}

// appendBet appends a bet, and whatever races with it.
func (g *generator) appendBet(rows []row, due time.Duration) []row {
	r := g.bet(g.betKey(), due)
	rows = append(rows, r)
	if g.random.Float64() < g.Conflicts {
		r.bet.Stake++
		r.via = g.via(r.Market)
		rows = append(rows, r)
	}
	if g.random.Float64() < g.Resolves {
		rows = append(rows, row{Key: r.Key, due: due, op: history.Resolve, via: g.via(r.Market)})
	}
	return rows
}

// timeToDeadline draws from 0.1 ms to 1 s, evenly over the powers of ten. So however long a bet
// takes to reach its owner, some are too late, some are in time, and many are close.
func (g *generator) timeToDeadline() time.Duration {
	return time.Duration(float64(time.Second) * math.Pow(10, -4*g.random.Float64()))
}

// accountReadEvery makes one read in so many an account's, if there are poor ones to watch.
const accountReadEvery = 5

func (g *generator) read(market string, due time.Duration) row {
	g.reads++
	if g.Poor > 0 && g.random.IntN(accountReadEvery) == 0 {
		account := g.poorAccount()
		return row{Key: history.Key{Account: account, Kind: history.KindEntry}, due: due, op: readOp(g.reads), via: g.via(account)}
	}
	return row{Key: history.Key{Market: market}, due: due, op: readOp(g.reads), via: g.via(market)}
}

// flip reopens the market that it last suspended, or else suspends one. It spares
// the hot market, whose bets would otherwise mostly be rejections.
func (g *generator) flip(due time.Duration) row {
	market, op := g.suspended, history.Reopen
	g.suspended = ""
	if market == "" {
		market, op = g.market(g.zipf.rank(g.random.Float64())), history.Suspend
		g.suspended = market
	}
	return row{Key: history.Key{Market: market, RequestID: string(appendRequestID(nil, g.idBits))}, due: due, op: op, via: g.via(market)}
}

func (g *generator) rank() int {
	if g.random.Float64()*g.Rate < g.HotRate {
		return 0
	}
	return g.zipf.rank(g.random.Float64())
}

func (g *generator) via(book string) history.Sites {
	home := history.SiteOf(book)
	if g.random.Float64() < g.Away {
		return otherRegion(home)
	}
	return home
}

func (g *generator) market(rank int) string {
	g.text = g.appendMarket(g.text[:0], rank)
	return string(g.text)
}

func (g *generator) betKey() history.Key {
	if g.Poor > 0 && g.random.Float64() < g.Poor {
		return g.poorKey()
	}
	rank := g.rank()
	market := g.appendMarket(g.text[:0], rank)
	if rank > 0 && g.HotAccountRate > 0 && g.random.Float64()*(g.Rate-g.HotRate) < g.HotAccountRate {
		return g.keyOf(market, busiest, 0)
	}
	return g.key(market)
}

// key draws an account and a request id for a market, whose name it appends to.
func (g *generator) key(market []byte) history.Key {
	return g.keyOf(market, ordinary, g.random.IntN(g.Accounts))
}

// keyOf is key for the n-th account of a class. The three strings share one allocation.
func (g *generator) keyOf(market []byte, class byte, n int) history.Key {
	account := len(market)
	b := g.appendAccount(market, class, n)
	id := len(b)
	g.text = appendRequestID(b, g.idBits)
	s := string(g.text)
	return history.Key{Market: s[:account], Account: s[account:id], RequestID: s[id:]}
}

func newRequestID() string { return string(appendRequestID(nil, rand.Uint64)) }

// appendRequestID appends 128 random bits as 22 characters. Unlike the SDK's ids
// they have no order, which is the hardest case for an index.
func appendRequestID(b []byte, draw func() uint64) []byte {
	var bits [16]byte
	binary.LittleEndian.PutUint64(bits[:8], draw())
	binary.LittleEndian.PutUint64(bits[8:], draw())
	return base64.RawURLEncoding.AppendEncode(b, bits[:])
}

// zipf draws ranks from 1 to n, rank r with a weight close to 1/r^0.8.
//
// With that exponent the busiest of 200,000 markets takes 2% of the bets, or some
// 700 a second at peak, and the hot market stays by far the hottest even at ten
// times the load. The classic exponent of 1 would give it 8%, and at ten times
// the load a second hot market.
//
// It inverts the integral of x^-0.8 from 0.5 to n+0.5, which needs no table.
type zipf struct {
	n         int
	low, high float64
}

func newZipf(n int) zipf {
	return zipf{n, math.Pow(0.5, 0.2), math.Pow(float64(n)+0.5, 0.2)}
}

// rank maps u, which is uniform from 0 to 1, to a rank.
func (z zipf) rank(u float64) int {
	x := z.low + u*(z.high-z.low)
	return min(max(int(x*x*x*x*x+0.5), 1), z.n)
}
