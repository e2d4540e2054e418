package load

import (
	"context"
	"fmt"
	"hash/maphash"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/kestrel-odds/homeward/client"
	"github.com/kestrel-odds/homeward/internal/lab/history"
)

// Audit reads the feed of the season's markets in one region. They must have exactly the records that were answered,
// each once, with no gap in their positions. It tells progress, from any goroutine, what share of them it has seen.
//
// A node limits the rate of its readers, so each is asked for a part.
func (s *Season) Audit(ctx context.Context, cluster client.Cluster, region string, progress func(share float64)) error {
	nodes := slices.DeleteFunc(slices.Clone(cluster.Nodes), func(n client.Node) bool { return n.Site != region })
	whole := s.newAudit(region)
	group, ctx := errgroup.WithContext(ctx)
	for i := range nodes {
		for _, home := range []history.Sites{history.North, history.South} {
			part, one := whole, cluster
			part.positions, one.Nodes = map[string]uint64{}, nodes[i:i+1]
			feed := client.Feed{AllKinds: true, Prefix: regionNames[home] + "." + seasonPrefix, Part: uint32(i), Parts: uint32(len(nodes))}
			group.Go(func() error { return part.read(ctx, one, feed, progress) })
		}
	}
	err := group.Wait()
	if err == nil {
		whole.conclude()
	}
	return err
}

type seasonAudit struct {
	*Season
	region    string
	found     *checksum         // The parts share it.
	positions map[string]uint64 // Of the markets that have yet to close: a few waves' worth.
}

func (s *Season) newAudit(region string) seasonAudit {
	return seasonAudit{s, region, new(checksum), map[string]uint64{}}
}

func (a *seasonAudit) read(ctx context.Context, cluster client.Cluster, feed client.Feed, progress func(share float64)) error {
	c, err := client.New(cluster, client.Options{Region: a.region, KeepToListed: true})
	if err != nil {
		return err
	}
	defer c.Close()
	for page, err := range c.ReadFeed(ctx, feed) {
		if err != nil {
			return fmt.Errorf("read the feed in %s: %w", a.region, err)
		}
		for _, record := range page.Records {
			a.see(history.RecordOf(record))
		}
		progress(float64(a.found.count.Load()) / float64(a.answered.count.Load()))
	}
	return nil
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
