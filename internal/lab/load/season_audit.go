package load

import (
	"context"
	"fmt"
	"hash/maphash"
	"strings"

	"github.com/kestrel-odds/homeward/client"
	"github.com/kestrel-odds/homeward/internal/lab/history"
)

// Audit reads the whole feed in one region. The season's markets must have exactly the records that were answered,
// each once, with no gap in their positions. It tells progress what share of them it has seen.
func (s *Season) Audit(ctx context.Context, cluster client.Cluster, region string, progress func(share float64)) error {
	c, err := client.New(cluster, client.Options{Region: region})
	if err != nil {
		return err
	}
	defer c.Close()
	a := seasonAudit{Season: s, region: region, positions: map[string]uint64{}}
	for page, err := range c.ReadFeed(ctx, client.Feed{AllKinds: true}) {
		if err != nil {
			return fmt.Errorf("read the feed in %s: %w", region, err)
		}
		for _, record := range page.Records {
			if _, name, _ := strings.Cut(record.Market, "."); strings.HasPrefix(name, seasonPrefix) {
				a.see(history.RecordOf(record))
			}
		}
		progress(float64(a.found.count.Load()) / float64(s.answered.count.Load()))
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
