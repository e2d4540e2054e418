package backup

import (
	"context"
	"iter"
	"sync"

	"github.com/kestrel-odds/homeward/client"
	"github.com/kestrel-odds/homeward/internal/core/shardlog"
)

// reportEvery is how many entries of one shard are read between two reports.
const reportEvery = 256

// Watch returns a source that reports the entries as they are read. Most jobs read a source more
// than once, so report is told which reading this is, from 1, and how many entries that has had.
func Watch(source Source, report func(reading, entries int64)) Source {
	return watchedSource{source, report}
}

type watchedSource struct {
	Source
	report func(reading, entries int64)
}

func (w watchedSource) open(ctx context.Context) (*ledgerCopy, error) {
	c, err := w.Source.open(ctx)
	if err != nil {
		return nil, err
	}
	var reading int64
	eachEntry := c.eachEntry
	c.eachEntry = func(ctx context.Context, visit visitor) error {
		reading++
		var mu sync.Mutex
		var entries int64
		untold := make([]struct {
			entries int64
			_       [56]byte // Each shard's goroutine has a cache line to itself.
		}, 2*c.shardsPerHome)
		tell := func(slot int) {
			mu.Lock()
			defer mu.Unlock()
			entries, untold[slot].entries = entries+untold[slot].entries, 0
			w.report(reading, entries)
		}
		err := eachEntry(ctx, func(slot int, e shardlog.Entry) error {
			if untold[slot].entries++; untold[slot].entries == reportEvery {
				tell(slot)
			}
			return visit(slot, e)
		})
		for slot := range untold {
			tell(slot)
		}
		return err
	}
	return c, nil
}

// WatchCluster returns a cluster that reports, after each page, how many entries it has given in all.
func WatchCluster(cluster Cluster, report func(entries int64)) Cluster {
	return &watchedCluster{cluster: cluster, report: report}
}

type watchedCluster struct {
	cluster Cluster
	report  func(entries int64)
	entries int64
}

func (w *watchedCluster) ReadLog(ctx context.Context, after string, interrupted func(error)) iter.Seq2[*client.LogPage, error] {
	return func(yield func(*client.LogPage, error) bool) {
		for page, err := range w.cluster.ReadLog(ctx, after, interrupted) {
			if err == nil {
				w.entries += int64(len(page.Entries))
				w.report(w.entries)
			}
			if !yield(page, err) {
				return
			}
		}
	}
}
