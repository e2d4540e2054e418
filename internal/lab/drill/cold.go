package drill

import (
	"context"
	"errors"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"time"

	"github.com/kestrel-odds/homeward/internal/base/pause"
	"github.com/kestrel-odds/homeward/internal/lab/history"
	"github.com/kestrel-odds/homeward/internal/lab/load"
)

// What the scenario cold-history adds to the peak, at scale 1.
const (
	coldHistoryBets = 30_000_000
	coldRetryRate   = 2000
	coldPageRate    = 20
	// evictEvery keeps the cache cold. The retries and the nodes' scrubbers would soon warm it.
	evictEvery = time.Second
)

// ColdReport is what a drill on a cold history found.
type ColdReport struct {
	ClosedMarkets int `json:"closed_markets"`
	// The largest node during the load. Report.MaxRSS includes the placing of the history.
	LoadRSS float64 `json:"load_rss_mb"`
	// What all the nodes fetched from the disk during the load, their scrubbers included.
	DiskRead float64 `json:"disk_read_mb"`
}

func coldHistory(p Plan, w load.Workload) Scenario {
	return Scenario{
		History: max(int(coldHistoryBets*p.Scale), 1), Cold: true,
		Storm: load.Storm{Rate: coldRetryRate * p.Scale, Pages: coldPageRate * p.Scale, For: w.Duration},
	}
}

// placeArchive stores the scenario's history on markets that it then closes, and aims the storm at the oldest.
func (r *run) placeArchive(ctx context.Context, options load.Options, w load.Workload) error {
	clock := history.New()
	archive, err := load.PlaceArchive(ctx, options, w, r.Scenario.History, func(bets int) {
		usage, _ := r.rig.Usage()
		r.say("%6.0f s %9d bets, %4.0f MB in the largest node", clock.Now().Seconds(), bets, megabytes(usage.RSSBytes))
	})
	r.preloaded = append(r.preloaded, archive.Histories...)
	r.Scenario.Storm.Of = archive.Oldest
	r.report.Cold = &ColdReport{ClosedMarkets: archive.Markets}
	return err
}

// keepCold evicts the nodes' files from the page cache until the load's time is up, and watches their memory.
func (r *run) keepCold(ctx context.Context) error {
	first, err := r.rig.Usage()
	for cold := r.report.Cold; err == nil && r.history.Now() < r.Scenario.Source.Length(); {
		usage, usageErr := r.rig.Usage()
		cold.LoadRSS, cold.DiskRead = max(cold.LoadRSS, megabytes(usage.RSSBytes)), megabytes(usage.ReadBytes-first.ReadBytes)
		err = errors.Join(usageErr, r.evict(), pause.For(ctx, evictEvery))
	}
	return err
}

// evict drops the nodes' files from the page cache, and no others.
func (r *run) evict() (err error) {
	for _, node := range r.rig.Cluster().Nodes {
		err = errors.Join(err, filepath.WalkDir(node.DataDir, func(path string, entry fs.DirEntry, err error) error {
			if err == nil && entry.Type().IsRegular() {
				var f *os.File
				if f, err = os.Open(path); err == nil {
					err = errors.Join(dropFromCache(f), f.Close())
				}
			}
			if errors.Is(err, fs.ErrNotExist) {
				return nil // The node has just deleted it.
			}
			return err
		}))
	}
	return err
}

func megabytes(bytes int64) float64 { return math.Round(float64(bytes) / (1 << 20)) }
