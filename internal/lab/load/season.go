package load

import (
	"context"
	"fmt"
	"hash/maphash"
	"math/rand/v2"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kestrel-odds/homeward/client"
	"github.com/kestrel-odds/homeward/internal/lab/history"
	"github.com/kestrel-odds/homeward/internal/lab/probe"
)

const (
	// A wave creates some markets, bets on them by Zipf's law, and closes them.
	betsPerWave = 2000 * BetsPerClosedMarket
	// maxSampled bounds the bets of a season whose records are remembered, for retries.
	maxSampled = 4 << 20
	// seasonPrefix follows the home in the names of a season's markets.
	seasonPrefix = "season"
)

// Season is a history that is too long to keep in memory. Each bet is made from its number, so none is stored. Of the answers
// it keeps a checksum, which Audit holds the ledger to, and the hashes of a sample, which Retry holds the retries to.
// So it takes 32 MiB at most, whatever its length.
type Season struct {
	workload Workload
	stride   int      // Every so many bets, one is sampled.
	sampled  []uint64 // The hashes of their records.
	seed     maphash.Seed

	placed, waves int
	answered      checksum

	mu     sync.Mutex
	wrong  int64
	wrongs []string // The first few.
}

// checksum stands for a set of records. It does not depend on their order.
type checksum struct{ count, sum atomic.Uint64 }

func (c *checksum) add(hash uint64) {
	c.count.Add(1)
	c.sum.Add(hash)
}

// NewSeason returns one of so many bets, like a workload's, none of which has been placed.
func NewSeason(w Workload, bets int) *Season {
	stride := 1 + bets/maxSampled
	w = Workload{Rate: 1, Accounts: w.Accounts, HotHome: w.HotHome, Prefix: seasonPrefix, Seed: w.Seed}
	return &Season{workload: w, stride: stride, sampled: make([]uint64, bets/stride+1), seed: maphash.MakeSeed()}
}

// Stretch is some consecutive bets of a season, which one call of Place has placed.
type Stretch struct{ first, bets, firstWave int }

// dealer makes bets from their numbers.
type dealer struct {
	*generator
	source *rand.PCG
	Stretch
}

func (s *Season) newDealer(of Stretch) *dealer {
	d := &dealer{generator: newGenerator(s.workload, 0), source: new(rand.PCG), Stretch: of}
	d.random, d.idBits = rand.New(d.source), d.source.Uint64
	return d
}

// turnTo begins the stretch's i-th wave, and returns the numbers of its bets.
func (d *dealer) turnTo(i int) (from, to int) {
	from, to = d.first+i*betsPerWave, d.first+min((i+1)*betsPerWave, d.bets)
	d.wave, d.Markets = fmt.Sprint(d.firstWave+i, "-"), max((to-from)/BetsPerClosedMarket, minMarkets)
	d.zipf = newZipf(d.Markets - 1)
	return from, to
}

// deal returns a bet of the present wave.
func (d *dealer) deal(number int) row {
	const scatter = 0x9e3779b97f4a7c15 // Neighbouring seeds would give related draws.
	d.source.Seed(d.Seed, uint64(number)*scatter)
	return d.bet(d.betKey(), 0)
}

// Place places the next so many bets, as fast as the cluster takes them. After each wave it calls placed, from any goroutine.
func (s *Season) Place(ctx context.Context, cluster client.Cluster, bets int, placed func(total int)) (Stretch, error) {
	stretch, waves := Stretch{s.placed, bets, s.waves}, (bets+betsPerWave-1)/betsPerWave
	s.placed, s.waves = s.placed+bets, s.waves+waves
	var taken, done atomic.Int64
	group, ctx := errgroup.WithContext(ctx)
	for range min(max(runtime.GOMAXPROCS(0)/2, 2), 16) {
		group.Go(func() error {
			// A full window waits in queues on purpose, so a hedge would only add work.
			c, err := client.New(cluster, client.Options{Linger: maxLinger, HedgeAfter: 5 * time.Second})
			if err != nil {
				return err
			}
			defer c.Close()
			nodes, err := probe.Dial(ctx, cluster)
			if err != nil {
				return err
			}
			defer nodes.Close()
			d := s.newDealer(stretch)
			for i := int(taken.Add(1)) - 1; i < waves; i = int(taken.Add(1)) - 1 {
				from, to := d.turnTo(i)
				if err := s.placeWave(ctx, c, nodes, d, from, to); err != nil {
					return fmt.Errorf("place the history: %w", err)
				}
				placed(stretch.first + int(done.Add(int64(to-from))))
			}
			return nil
		})
	}
	return stretch, group.Wait()
}

func (s *Season) placeWave(ctx context.Context, c *client.Client, nodes *probe.Nodes, d *dealer, from, to int) error {
	var markets []*client.Market
	for _, id := range d.MarketIDs() {
		markets = append(markets, &client.Market{Id: id, Selections: selections})
	}
	if err := c.CreateMarkets(ctx, markets...); err != nil {
		return err
	}
	left, err := s.placeDirect(ctx, nodes, d, from, to)
	if err != nil {
		return err
	}
	numbers := map[string]int{} // Of the bets in flight.
	bets := func(yield func(client.Request) bool) {
		for _, n := range left {
			r := d.deal(n)
			if numbers[r.RequestID] = n; !yield(r.request(0, time.Time{})) {
				return
			}
		}
	}
	err = c.SendAll(ctx, bets, func(request client.Request, result client.Result) error {
		if result.Err != nil {
			return result.Err
		}
		id := request.(client.Bet).RequestID
		n := numbers[id]
		delete(numbers, id)
		s.noteAnswer(numberedRow{d.deal(n), n}, result.Receipt.Record)
		return nil
	})
	if err != nil {
		return err
	}
	closes := func(yield func(client.Request) bool) {
		for _, m := range markets {
			if !yield(client.StatusChange{Market: m.Id, RequestID: "close", Status: client.Closed}) {
				return
			}
		}
	}
	return c.SendAll(ctx, closes, func(_ client.Request, result client.Result) error {
		if result.Err == nil {
			s.answered.add(maphash.Comparable(s.seed, history.RecordOf(result.Receipt.Record)))
		}
		return result.Err
	})
}

func (s *Season) noteAnswer(sent numberedRow, record *client.Record) {
	got := history.RecordOf(record)
	if got.Key != sent.Key || got.Bet != sent.bet || got.Outcome != history.Accepted {
		s.noteWrong("the bet %v, with %+v, was answered with %+v", sent.Key, sent.bet, got)
	}
	hash := maphash.Comparable(s.seed, got)
	if s.answered.add(hash); sent.n%s.stride == 0 {
		s.sampled[sent.n/s.stride] = hash
	}
}

// Retry sends a stretch's sampled bets again, at random and in an open loop, by a history's clock.
// It tells took, from any goroutine, when each was due and how long it waited. It returns how many got no answer.
func (s *Season) Retry(ctx context.Context, cluster client.Cluster, of Stretch, storm Storm, clock *history.History, took func(due, wait time.Duration)) (int64, error) {
	c, err := client.New(cluster, client.Options{Linger: time.Millisecond})
	if err != nil {
		return 0, err
	}
	defer c.Close()
	defer context.AfterFunc(ctx, c.Close)()
	if err := c.Warm(ctx); err != nil {
		return 0, err
	}
	var open sync.WaitGroup
	var unanswered atomic.Int64
	d, pace := s.newDealer(of), pacer{history: clock}
	first, end := (of.first+s.stride-1)/s.stride, (of.first+of.bets+s.stride-1)/s.stride
	for due := storm.At; first < end && due < storm.end() && pace.await(ctx, due); due += time.Duration(rand.ExpFloat64() / storm.Rate * float64(time.Second)) {
		sample, due := first+rand.N(end-first), due
		d.turnTo((sample*s.stride - of.first) / betsPerWave)
		r := d.deal(sample * s.stride)
		done := func(result client.Result) {
			defer open.Done()
			took(due, clock.Now()-due)
			if resultOf(result.Err) == history.Unanswered {
				unanswered.Add(1)
			} else if result.Err != nil || maphash.Comparable(s.seed, history.RecordOf(result.Receipt.Record)) != s.sampled[sample] {
				s.noteWrong("a retry of %v got %v (%v), which is not its first record", r.Key, result.Receipt.Record, result.Err)
			}
		}
		open.Add(1)
		call := client.Call{Request: r.request(0, time.Time{}), Via: regionNames[history.North<<rand.N(2)], Deadline: clock.Start().Add(storm.end() + Grace), Done: done}
		if err := c.Send(call); err != nil {
			done(client.Result{Err: err})
		}
	}
	open.Wait()
	return unanswered.Load(), nil
}

func (s *Season) noteWrong(format string, args ...any) {
	const maxNamed = 5
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.wrong++; len(s.wrongs) < maxNamed {
		s.wrongs = append(s.wrongs, fmt.Sprintf(format, args...))
	}
}

// Violations counts the wrong answers and records so far, and describes the first few.
func (s *Season) Violations() (int64, []string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.wrong, s.wrongs
}
