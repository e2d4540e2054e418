package load

import (
	"context"
	"fmt"
	"hash/maphash"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/kestrel-odds/homeward/client"
	"github.com/kestrel-odds/homeward/internal/lab/history"
)

// Audit reads the feed of the season's markets in one region. They must have exactly the records that were answered,
// each once, with no gap in their positions. It tells progress what share of them it has seen.
func (s *Season) Audit(ctx context.Context, cluster client.Cluster, region string, progress func(share float64)) error {
	c, err := client.New(cluster, client.Options{Region: region})
	if err != nil {
		return err
	}
	defer c.Close()
	a := seasonAudit{Season: s, region: region, positions: map[string]uint64{}}
	var seeing sync.Mutex
	group, ctx := errgroup.WithContext(ctx)
	for _, home := range []history.Sites{history.North, history.South} {
		group.Go(func() error {
			for page, err := range c.ReadFeed(ctx, client.Feed{AllKinds: true, Prefix: regionNames[home] + "." + seasonPrefix}) {
				if err != nil {
					return fmt.Errorf("read the feed in %s: %w", region, err)
				}
				seeing.Lock()
				for _, record := range page.Records {
					a.see(history.RecordOf(record))
				}
				progress(float64(a.found.count.Load()) / float64(s.answered.count.Load()))
				seeing.Unlock()
			}
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	a.conclude()
	return nil
}

type seasonAudit struct {
	*Season
	region    string
	found     checksum
	positions map[string]uint64 // Of the markets that have yet to close: a few waves' worth.
}

func (a *seasonAudit) see(r history.Record) {
	if last := a.positions[r.Market]; r.Position != last+1 {
		a.noteWrong("in %s, %v has position %d, after %d", a.region, r.Key, r.Position, last)
	}
	if a.positions[r.Market] = r.Position; r.Status == history.Closed {
		delete(a.positions, r.Market)
	}
	if isCreation := r.IsChange() && r.Position == 1; !isCreation { // That was answered with no record.
		a.found.add(maphash.Comparable(a.seed, r))
	}
}

func (a *seasonAudit) conclude() {
	if found, answered := a.found.count.Load(), a.answered.count.Load(); found != answered {
		a.noteWrong("%s has %d of the history's bets and closes, and %d were answered", a.region, found, answered)
	} else if a.found.sum.Load() != a.answered.sum.Load() {
		a.noteWrong("in %s, some record of the history is not the one that was answered", a.region)
	}
}
