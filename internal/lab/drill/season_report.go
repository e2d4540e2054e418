package drill

import (
	"context"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"math"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/kestrel-odds/homeward/internal/lab/rig"
	"github.com/kestrel-odds/homeward/internal/storage/archive"
)

// The season's own limits.
const (
	voteLimit = 10 * time.Second
	riseLimit = 10 * time.Millisecond // Of new bets' p99.9, beside the retries.
)

// SeasonReport holds the figures that only the season has.
type SeasonReport struct {
	// KeptBytesPerBet is what the history had added to each copy, once evicted: indexes, stubs and any volumes.
	// It leaves out segments and pieces, which do not grow with history. Report.LocalBytes has them all.
	KeptBytesPerBet float64   `json:"kept_bytes_per_bet"`
	RSS             []float64 `json:"rss_mb"` // Of the largest node, after each tenth of the history.

	// New bets, before the retries and beside them.
	Quiet         *Latency `json:"quiet"`
	BesideRetries *Latency `json:"beside_retries"`
	// Those retries: of bets on the nodes' disks, and of the older ones, nearly all of which are only in the stores.
	LocalRetries  *Latency `json:"local_retries"`
	StoredRetries *Latency `json:"stored_retries"`
	LongestRetry  float64  `json:"longest_retry_s"` // Through the faults too.

	Node   Rebuild `json:"node"`
	Region Rebuild `json:"region"`
	Alone  Alone   `json:"alone"`
	Audit  float64 `json:"history_audit_s"`
}

// Rebuild is what followed the start of a wiped node or region.
type Rebuild struct {
	Target     string  `json:"target"`
	At         float64 `json:"started_at_s"`
	Vote       float64 `json:"vote_s"`
	Redundancy float64 `json:"redundancy_s"`
	// The files and catch-up that it had received by then, from its own region and from the other.
	NearBytes int64    `json:"near_bytes"`
	FarBytes  int64    `json:"far_bytes"`
	Bets      *Latency `json:"bets"` // Those that were due meanwhile.
}

// Alone is what followed the region's second wipe.
type Alone struct {
	Index    float64 `json:"index_s"`    // From its start until it had every index, when the other region was killed.
	Takeover float64 `json:"takeover_s"` // From then until it took bets on every shard.
}

func (s *season) addLatencies(m *meter) {
	due := func(from, to float64) *Latency {
		var sum histogram
		for at := int(from); at < min(int(to), len(m.seconds)); at++ {
			sum.merge(m.seconds[at].due)
		}
		return sum.summary()
	}
	r, beat := &s.report, s.beat.Seconds()
	r.Quiet, r.BesideRetries = due(quietFrom*beat, retriesFrom*beat), due(retriesFrom*beat, retriesUntil*beat)
	r.LocalRetries, r.StoredRetries = s.localRetries.summary(), s.storedRetries.summary()
	for _, b := range []*Rebuild{&r.Node, &r.Region} {
		b.Bets = due(b.At, math.Ceil(b.At+b.Redundancy))
	}
}

func (r *run) bytesKept() int64 {
	return r.bytesOnNodes(func(path string) bool {
		return strings.Contains(path, "/shard-index/") || strings.HasSuffix(path, ".stub") || strings.HasSuffix(path, ".volume")
	})
}

// bytesOnNodes passes over files that go as it looks.
func (r *run) bytesOnNodes(counts func(path string) bool) (sum int64) {
	for _, node := range r.rig.Cluster().Nodes {
		_ = filepath.WalkDir(node.DataDir, func(path string, entry fs.DirEntry, err error) error {
			if err == nil && entry.Type().IsRegular() && counts(path) {
				if info, err := entry.Info(); err == nil {
					sum += info.Size()
				}
			}
			return nil
		})
	}
	return sum
}

func (r *run) addSizes(ctx context.Context, usage rig.Usage) error {
	c, largest := r.Scenario.season.config, int64(0)
	for _, address := range c.Archive {
		store, err := address.Open("")
		if err != nil {
			return err
		}
		bytes, err := bytesUnder(ctx, store, path.Join(c.Cluster, "volumes"))
		if err != nil {
			return fmt.Errorf("list the archive: %w", err)
		}
		largest = max(largest, bytes)
	}
	r.report.LocalBytes = new(slices.Max(slices.Collect(maps.Values(usage.DiskBytes))))
	r.report.ArchiveBytesPerBet = ratio(float64(largest), r.report.Bets+r.report.History)
	return nil
}

func bytesUnder(ctx context.Context, store archive.Store, folder string) (sum int64, _ error) {
	objects, err := store.List(ctx, folder, "")
	for _, o := range objects {
		if o.IsFolder {
			if o.Size, err = bytesUnder(ctx, store, path.Join(folder, o.Name)); err != nil {
				break
			}
		}
		sum += o.Size
	}
	return sum, err
}

// misses names the season's limits on time that the run did not keep. Any other drill's report is nil, and has none.
func (s *SeasonReport) misses() (misses []string) {
	if s == nil {
		return nil
	}
	if s.Quiet != nil && s.BesideRetries != nil && s.BesideRetries.P999-s.Quiet.P999 > milliseconds(riseLimit) {
		misses = append(misses, fmt.Sprintf("%s: beside the retries, p99.9 of new bets rose from %.0f ms to %.0f ms", spell(riseLimit), s.Quiet.P999, s.BesideRetries.P999))
	}
	for _, b := range []Rebuild{s.Node, s.Region} {
		if b.Vote > voteLimit.Seconds() {
			misses = append(misses, fmt.Sprintf("%s: %s could vote only after %.1f s", spell(voteLimit), b.Target, b.Vote))
		}
		if b.Bets != nil && b.Bets.P999 > milliseconds(strainedLimit) {
			misses = append(misses, fmt.Sprintf("%s: while %s was rebuilt, p99.9 was %.0f ms", spell(strainedLimit), b.Target, b.Bets.P999))
		}
	}
	if s.LongestRetry > waitLimit.Seconds() {
		misses = append(misses, fmt.Sprintf("%s: a retry of an old bet waited %.1f s", spell(waitLimit), s.LongestRetry))
	}
	return misses
}

func (r *Report) printSeason(out io.Writer) {
	s := r.Season
	printLatencies(out, "The season, in ms", []latencyRow{
		{"bets before the retries", s.Quiet},
		{"bets beside them", s.BesideRetries},
		{"retries of recent history", s.LocalRetries},
		{"retries of the older history", s.StoredRetries},
		{"bets while the node was rebuilt", s.Node.Bets},
		{"bets while the region was", s.Region.Bets},
	})
	fmt.Fprintf(out, "\n%-20s %10s %12s %16s %16s\n", "Wiped", "voted", "every copy", "from its region", "from the other")
	for _, b := range []Rebuild{s.Node, s.Region} {
		fmt.Fprintf(out, "  %-18s %8.2f s %10.2f s %13.0f MB %13.0f MB\n", b.Target, b.Vote, b.Redundancy, megabytes(b.NearBytes), megabytes(b.FarBytes))
	}
	fmt.Fprintf(out, "Wiped again, %s had its indexes after %.2f s. The other region was killed then, and every shard took bets %.2f s later.\n", s.Region.Target, s.Alone.Index, s.Alone.Takeover)
	fmt.Fprintf(out, "The history left %.1f bytes a bet on each copy's disk. The largest node has %.0f MB in all, and a store's volumes take %s bytes a bet.\n",
		s.KeptBytesPerBet, megabytes(*r.LocalBytes), figure("%.1f", r.ArchiveBytesPerBet, 1))
	fmt.Fprintf(out, "All of it was audited from each region's feed, in %.0f s.\n", s.Audit)
}
