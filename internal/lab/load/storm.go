package load

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/kestrel-odds/homeward/internal/lab/history"
)

// Storm is a burst of retries on top of the load, as anxious users would send
// after a failure. It repeats bets that are in doubt, and when there are not
// enough of those, other recent ones. The zero Storm sends nothing.
type Storm struct {
	Rate    float64 // Retries a second.
	At, For time.Duration
	Via     string  // north or south. If empty, each retry draws one.
	Of      Oldest  // If set, it repeats these instead.
	Pages   float64 // With Of: reads a second of the first page of those bets' markets.
}

func (s Storm) validate() error {
	if !(s.Rate >= 0 && s.Rate <= maxRate) || s.At < 0 || s.For < 0 {
		return fmt.Errorf("a storm needs a rate from 0 to %d a second, and times that are not negative", maxRate)
	}
	if s.Via != "" && s.Via != "north" && s.Via != "south" {
		return fmt.Errorf("the storm's region is %q: use north or south, or leave it out for both", s.Via)
	}
	return nil
}

func (s Storm) end() time.Duration {
	if s.Rate == 0 {
		return 0
	}
	return s.At + s.For
}

// doubtAfter is how long a bet that was sent during a storm goes unanswered
// before it counts as in doubt. One that was open when the storm began does at once.
const doubtAfter = 120 * time.Millisecond

func (s *sender) storm(ctx context.Context, storm Storm, bets *recentBets) {
	pace := pacer{history: s.history}
	for seconds := 0.0; ; {
		seconds += rand.ExpFloat64() * float64(s.parts) / (storm.Rate + storm.Pages)
		due := storm.At + time.Duration(seconds*float64(time.Second))
		if seconds >= storm.For.Seconds() || !pace.await(ctx, due) {
			return
		}
		row, ok := bets.pick(max(storm.At, due-doubtAfter))
		if old := storm.Of.rows; len(old) > 0 {
			row, ok = old[rand.N(len(old))], true
		}
		if !ok {
			continue
		}
		row.due, row.retry, row.via = due, true, history.SiteOf(storm.Via)
		if rand.Float64()*(storm.Rate+storm.Pages) < storm.Pages {
			row = pageOf(row.Market, due)
		}
		if row.via == 0 {
			row.via = history.North << rand.N(2)
		}
		s.send(row)
	}
}

// pageOf returns a read of a market's first page, as long as a page may be.
func pageOf(market string, due time.Duration) row {
	const maxPage = 1000
	return row{Key: history.Key{Market: market}, due: due, op: readOp(rand.N(10)), limit: maxPage}
}

// maxRecentBets is about the last second of a sender's bets at peak.
const maxRecentBets = 1 << 16

// recentBets is a ring of the bets that a sender sent last.
type recentBets struct {
	mu     sync.Mutex
	ring   []*request
	added  int
	passed int // The bets before this one were answered, or have had their turn.
}

func newRecentBets() *recentBets { return &recentBets{ring: make([]*request, maxRecentBets)} }

func (b *recentBets) add(r *request) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.ring[b.added%maxRecentBets] = r
	b.added++
}

// pick returns the oldest bet that was due by cutoff, has no answer and has not
// had its turn. If there is none, it returns any.
func (b *recentBets) pick(cutoff time.Duration) (row, bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.added == 0 {
		return row{}, false
	}
	for b.passed = max(b.passed, b.added-maxRecentBets); b.passed < b.added; {
		r := b.ring[b.passed%maxRecentBets]
		if r.due > cutoff {
			break
		}
		b.passed++
		if !r.entered.Load() {
			return r.row, true
		}
	}
	return b.ring[rand.N(min(b.added, maxRecentBets))].row, true
}
