package load

import (
	"errors"
	"fmt"
	"iter"
	"strconv"
	"time"

	"github.com/kestrel-odds/homeward/internal/lab/history"
)

// Workload describes generated traffic. Arrivals are Poisson, accounts are drawn
// evenly, and the markets other than the hot one follow Zipf's law. Request ids
// are random, and new on every run.
type Workload struct {
	Duration time.Duration
	Accounts int
	Markets  int    // Half in each home. The hot market is one of them.
	Prefix   string // Starts the name of every market and funded account, to keep runs on one cluster apart.

	Rate    float64 // Bets a second, those on the hot market included.
	HotRate float64 // Bets a second on the hot market.
	HotHome string  // north or south.
	Away    float64 // The share of requests that enter in the region that is not their market's home.

	Reads       float64 // Reads a second, of markets drawn as for bets. Every tenth is an owner read.
	Suspensions float64 // Markets a second that are suspended, each until just before the next.
	Resolves    float64 // The share of bets that race a resolve of their key.
	Conflicts   float64 // The share of bets that race a bet with the same key and other terms.
	Deadlines   float64 // The share of bets that have a notAfter, which many of them miss.
	Cancels     float64 // The share of bets that are cancelled, and then released.
	Payouts     float64 // The share of bets whose stake is paid out instead.
	// NotAfter, if set, gives each of the other bets a notAfter that is this long after it is due.
	NotAfter time.Duration

	// Funded gives every account a home, and more money than it will spend. See LayGroundwork.
	Funded bool
	// Limits is how many limits each of those has, all beyond its reach. If it is not zero, Transfers also set some that the poor reach.
	Limits int
	// AtHome has each funded bet enter at its account's home, whatever Away is.
	AtHome bool
	// HotAccountRate is the bets a second of one account. They are part of Rate, and not on the hot market.
	HotAccountRate float64
	// Poor is the share of bets that come from a few funded accounts which keep running short,
	// and from some plain or unopened ones, on a few markets with limits.
	Poor float64
	// Transfers is the deposits, withdrawals, payouts and changes of status a second of those accounts.
	Transfers float64

	Surge Surge

	// Seed fixes everything but the request ids.
	Seed uint64

	accountPrefix string
	wave          string // Follows Prefix in the markets' names, but not in the accounts'.
}

// Surge multiplies a workload's rates for a while. The zero Surge does not.
type Surge struct {
	At, For time.Duration
	Times   float64
	HotOnly bool // Only the bets on the hot market surge.
	ByToken bool // What the surge adds comes from a token of its own.
	// Unruly sends the surge's bets on streams that heed neither credits nor refusals.
	Unruly bool
}

// Covers reports whether a moment of the load falls within the surge.
func (s Surge) Covers(t time.Duration) bool { return t >= s.At && t < s.At+s.For }

// surging returns the workload as it is during its surge.
func (w Workload) surging() Workload {
	times := max(w.Surge.Times, 1)
	if w.Surge.HotOnly {
		w.Rate += w.HotRate * (times - 1)
	} else {
		w.Rate *= times
		w.Reads *= times
		w.Suspensions *= times
	}
	w.HotRate *= times
	return w
}

// arrivals returns the rows a second. A suspension takes two: one suspends, and the next reopens.
func (w *Workload) arrivals() float64 { return w.Rate + w.Reads + w.Transfers + 2*w.Suspensions }

// Peak returns the traffic of a big match, for the given time.
func Peak(duration time.Duration) Workload {
	return Workload{
		Duration: duration, Accounts: 3_000_000, Markets: 200_000,
		Rate: 60_000, HotRate: 25_000, HotHome: "north", Away: 0.5,
	}
}

// Scaled multiplies the rates, and the numbers of accounts and markets.
func (w Workload) Scaled(x float64) Workload {
	w.Accounts, w.Markets = max(int(float64(w.Accounts)*x), 1), max(int(float64(w.Markets)*x), minMarkets)
	w.Rate, w.HotRate, w.Reads, w.Suspensions = w.Rate*x, w.HotRate*x, w.Reads*x, w.Suspensions*x
	w.HotAccountRate, w.Transfers = w.HotAccountRate*x, w.Transfers*x
	return w
}

const (
	minMarkets = 2
	maxMarkets = 20_000_000
	maxRate    = 10_000_000
)

func within(x, limit float64) bool { return x >= 0 && x <= limit }

func (w Workload) validate() error {
	switch {
	case w.Duration <= 0:
		return errors.New("the duration must be positive")
	case w.NotAfter < 0:
		return fmt.Errorf("--not-after is %v: give the time that a bet has to be decided, such as 5s", w.NotAfter)
	case w.Accounts < 1 || w.Markets < minMarkets || w.Markets > maxMarkets:
		return fmt.Errorf("a load needs at least 1 account, and from %d to %d markets", minMarkets, maxMarkets)
	case !within(w.Rate, maxRate) || !within(w.Reads, maxRate) || !within(w.Suspensions, maxRate):
		return fmt.Errorf("a rate must be from 0 to %d a second", maxRate)
	case w.Surge.For > 0 && !(w.Surge.Times >= 1 && w.surging().Rate <= maxRate):
		return fmt.Errorf("a surge must raise the rate, to at most %d a second", maxRate)
	case !within(w.HotRate, w.Rate):
		return fmt.Errorf("the hot market's rate of %g is part of the whole rate, so it must be from 0 to %g", w.HotRate, w.Rate)
	case !within(w.Away, 1) || !within(w.Resolves, 1) || !within(w.Conflicts, 1) || !within(w.Deadlines, 1):
		return errors.New("a share must be from 0 to 1")
	case !within(w.Cancels, 1) || !within(w.Payouts, 1) || w.Cancels+w.Payouts > 1:
		return errors.New("the shares of cancels and payouts must add up to from 0 to 1")
	case w.HotHome != "north" && w.HotHome != "south":
		return fmt.Errorf("the hot market's home is %q: use north or south", w.HotHome)
	case !marketID.MatchString("north." + w.Prefix + "m" + strconv.Itoa(maxMarkets)):
		return fmt.Errorf("the prefix %q cannot start a market's name: use up to 39 of a-z, 0-9, _ and -", w.Prefix)
	}
	return w.validateFunds()
}

// HotMarket returns the id of the hot market.
func (w Workload) HotMarket() string { return w.HotHome + "." + w.Prefix + "hot" }

// MarketIDs lists the hot market and then the rest, busiest first, and last those of the poor.
func (w Workload) MarketIDs() []string {
	ids := make([]string, w.Markets)
	for rank := range ids {
		ids[rank] = string(w.appendMarket(nil, rank))
	}
	for n := 0; w.Poor > 0 && n < poorMarkets; n++ {
		ids = append(ids, w.poorMarket(n))
	}
	return ids
}

// appendMarket names the market of a rank. Rank 0 is the hot market, and homes
// alternate from there, so each gets half of the markets and of the other bets.
func (w *Workload) appendMarket(b []byte, rank int) []byte {
	home := "south."
	if (w.HotHome == "north") == (rank%2 == 0) {
		home = "north."
	}
	b = append(append(append(b, home...), w.Prefix...), w.wave...)
	if rank == 0 {
		return append(b, "hot"...)
	}
	return strconv.AppendInt(append(b, 'm'), int64(rank), 10)
}

// Length returns the duration.
func (w Workload) Length() time.Duration { return w.Duration }

// Entries yields the requests as they would begin a history, in order of time,
// so that another system can be given the same traffic.
func (w Workload) Entries() iter.Seq[history.Entry] {
	return func(yield func(history.Entry) bool) {
		for r := range w.rows(0, 1) {
			if !yield(history.Entry{Op: r.op, Key: r.Key, Bet: r.bet, Via: r.via, Due: r.due}) {
				return
			}
		}
	}
}

func (w Workload) rates() (writes, reads float64) {
	most := w.surging()
	return most.Rate*(1+2*w.Cancels+w.Payouts) + w.Transfers, most.Reads
}

func (w Workload) rows(part, parts int) iter.Seq[row] {
	return w.withAfterwards(w.arrive(part, parts), part)
}

// arrive yields the rows that follow from no other.
func (w Workload) arrive(part, parts int) iter.Seq[row] {
	return func(yield func(row) bool) {
		g := newGenerator(w, part)
		surging := w.surging()
		var rows []row
		for seconds := 0.0; ; {
			g.Workload = &w
			if w.Surge.Covers(time.Duration(seconds * float64(time.Second))) {
				g.Workload = &surging
			}
			seconds += g.random.ExpFloat64() * float64(parts) / g.arrivals()
			if seconds >= w.Duration.Seconds() {
				break
			}
			due := time.Duration(seconds * float64(time.Second))
			switch x := g.random.Float64() * g.arrivals(); {
			case x < g.Rate:
				rows = g.appendBet(rows[:0], due)
			case x < g.Rate+g.Reads:
				rows = append(rows[:0], g.read(g.market(g.rank()), due))
			case x < g.Rate+g.Reads+g.Transfers:
				rows = g.appendTransfer(rows[:0], due)
			default:
				rows = append(rows[:0], g.flip(due))
			}
			for _, r := range rows {
				if !yield(r) {
					return
				}
			}
		}
		if g.suspended != "" {
			yield(g.flip(w.Duration))
		}
	}
}
