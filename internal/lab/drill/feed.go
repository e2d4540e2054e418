package drill

import (
	"context"
	"fmt"
	"io"
	"sync"
	"time"

	"github.com/kestrel-odds/homeward/client"
	"github.com/kestrel-odds/homeward/internal/lab/history"
)

// MaxReaders lets the readers of both regions fit on one node.
const MaxReaders = 16

// FeedReport says how long after its answer each bet's record reached a following reader. One that came first counts as zero.
type FeedReport struct {
	// Of the bets that were answered at least a second before the first fault.
	OwnersRegion *Latency `json:"owners_region"`
	// Those among them that the other region answered. It does so half a round trip before the owner can know.
	OwnersRegionAway *Latency `json:"owners_region_away"`
	OwnersRegionHome *Latency `json:"owners_region_home"`
	OtherRegion      *Latency `json:"other_region"`
	// Of all later bets, at the readers of both regions.
	ThroughFaults *Latency `json:"through_faults"`
	Moves         int      `json:"moves"` // How often a reader had to leave its node.
}

// follower reads one part of the feed, from one region.
type follower struct {
	region history.Sites
	client *client.Client
	feed   client.Feed

	markets map[string]*arrivals
	moves   int
	err     error
}

// followersEpoch is what arrivals are timed from, since followers begin before the history does.
var followersEpoch = time.Now()

// arrivals has the time at which each of a market's records came, from some position on.
type arrivals struct {
	first uint64
	at    []time.Duration
}

// follow starts Options.Readers followers in each region, and waits until each has had its
// first page. Once the cluster is whole again, finish reports on them.
func (r *run) follow(ctx context.Context) (finish func(), err error) {
	following, stop := context.WithCancel(ctx)
	var followers []*follower
	var begun, running sync.WaitGroup
	for _, region := range []string{"north", "south"} {
		sdk, err := client.New(r.rig.WithSpares(), client.Options{Region: region})
		if err != nil {
			stop()
			return nil, err
		}
		for part := range r.Readers {
			f := &follower{region: history.SiteOf(region), client: sdk, markets: map[string]*arrivals{}}
			f.feed = client.Feed{FromNow: true, AllKinds: true, Part: part, Parts: r.Readers, Follow: true, Interrupted: func(error) { f.moves++ }}
			followers = append(followers, f)
			begun.Add(1)
			running.Go(func() { f.read(following, sync.OnceFunc(begun.Done)) })
		}
	}
	begun.Wait()
	return func() {
		stop()
		running.Wait()
		for _, f := range followers {
			defer f.client.Close()
			f.feed.Follow = false
			f.read(ctx, func() {}) // Whatever it had yet to get.
		}
		r.judgeFollowers(followers)
	}, nil
}

func (f *follower) read(ctx context.Context, hasBegun func()) {
	for page, err := range f.client.ReadFeed(ctx, f.feed) {
		if hasBegun(); err != nil {
			if ctx.Err() == nil {
				f.err = err
			}
			return
		}
		at := time.Since(followersEpoch)
		for _, record := range page.Records {
			a := f.markets[record.Market]
			if a == nil {
				a = &arrivals{first: record.Position}
				f.markets[record.Market] = a
			}
			if next := a.first + uint64(len(a.at)); record.Position != next && f.err == nil {
				f.err = fmt.Errorf("it got position %d of %s where %d belongs", record.Position, record.Market, next)
			}
			a.at = append(a.at, at)
		}
		f.feed.After = page.Cursor
	}
}

func (r *run) judgeFollowers(followers []*follower) {
	report := new(FeedReport)
	got := map[history.Sites]map[string]*arrivals{history.North: {}, history.South: {}}
	for _, f := range followers {
		for market, a := range f.markets {
			if got[f.region][market] != nil {
				f.err = fmt.Errorf("it got %s, and so did the reader of another part", market)
			}
			got[f.region][market] = a
		}
		if report.Moves += f.moves; f.err != nil {
			r.report.Failures = append(r.report.Failures, fmt.Sprintf("a reader of the feed in %v failed: %v", f.region, f.err))
		}
	}
	if missing := report.measure(r.history, got); missing > 0 {
		r.report.Failures = append(r.report.Failures, fmt.Sprintf("the readers of the feed missed %d answered bets", missing))
	}
	r.report.Feed = report
}

// measure takes each market's home for its owner's region, which it is until the first fault.
func (f *FeedReport) measure(h *history.History, got map[history.Sites]map[string]*arrivals) (missing int) {
	var owners, away, home, other, faults histogram
	calmUntil, start := h.Now(), h.Start().Sub(followersEpoch)
	if all := h.Faults(); len(all) > 0 {
		calmUntil = all[0].Began - time.Second
	}
	for e := range h.All() {
		if firstAnswer := e.Op == history.Place && e.Result == history.OK && !e.Retry && !e.Echo; !firstAnswer {
			continue
		}
		for region, markets := range got {
			a := markets[e.Market]
			if a == nil || e.Record.Position-a.first >= uint64(len(a.at)) {
				missing++
				continue
			}
			switch lag := max(a.at[e.Record.Position-a.first]-start-e.Answered, 0); {
			case e.Answered > calmUntil:
				faults.add(lag)
			case region != history.SiteOf(e.Market):
				other.add(lag)
			case e.From == region:
				owners.add(lag)
				home.add(lag)
			default:
				owners.add(lag)
				away.add(lag)
			}
		}
	}
	f.OwnersRegion, f.OwnersRegionAway, f.OwnersRegionHome = owners.summary(), away.summary(), home.summary()
	f.OtherRegion, f.ThroughFaults = other.summary(), faults.summary()
	return missing
}

func (f *FeedReport) misses() (misses []string) {
	if l := f.OwnersRegion; l != nil && l.P99 > 20 {
		misses = append(misses, fmt.Sprintf("20 ms: p99 of the feed in the owner's region was %.1f ms", l.P99))
	}
	if l := f.OtherRegion; l != nil && l.P99 > 45 {
		misses = append(misses, fmt.Sprintf("45 ms: p99 of the feed in the other region was %.1f ms", l.P99))
	}
	if l := f.ThroughFaults; l != nil && l.Max > 500 {
		misses = append(misses, fmt.Sprintf("500 ms: after a fault, a record came in the feed %.0f ms after its answer", l.Max))
	}
	return misses
}

func (f *FeedReport) print(out io.Writer) {
	printLatencies(out, "The feed, in ms after the answer", []latencyRow{
		{"in the owner's region", f.OwnersRegion},
		{"  answered there", f.OwnersRegionHome},
		{"  answered in the other", f.OwnersRegionAway},
		{"in the other region", f.OtherRegion},
		{"in both, from the first fault on", f.ThroughFaults},
	})
	fmt.Fprintf(out, "Readers had to leave a node %d times.\n", f.Moves)
}
