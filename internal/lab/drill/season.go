package drill

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/url"
	"path/filepath"
	"runtime/debug"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"github.com/kestrel-odds/homeward/internal/base/pause"
	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/lab/history"
	"github.com/kestrel-odds/homeward/internal/lab/load"
	"github.com/kestrel-odds/homeward/internal/lab/rig"
	"github.com/kestrel-odds/homeward/internal/ops/bootstrap"
	"github.com/kestrel-odds/homeward/internal/server/config"
)

const seasonName = "season"

// What the scenario season adds to the peak, at scale 1.
const (
	seasonBets      = 30_000_000
	localRetryRate  = 30_000
	storedRetryRate = 1000
	// The last tenth of the history, up to maxRecentBets, is placed after the rest has been evicted. So it is on the disks when it is retried.
	maxRecentBets = 3_000_000
)

// The load is divided into seasonBeats, of 5 s unless --duration says otherwise. The first warms the heaps up.
const (
	quietFrom, retriesFrom, retriesUntil = 1, 3, 5
	nodeWipedAt, regionWipedAt           = 6, 10 // Each is down for one beat.
	regionWipedAgainAt                   = 14    // Then the other region dies, as soon as this one has its indexes.
	keptBeats, seasonBeats               = 8, 18
)

// season is the scenario of that name, and what it gathers as it runs.
type season struct {
	*load.Season
	plan   Plan
	beat   time.Duration
	config *config.Config

	stored, local load.Stretch
	unanswered    atomic.Int64 // Of the retries.

	mu                          sync.Mutex
	storedRetries, localRetries histogram
	report                      SeasonReport
}

func newSeason(p Plan, w load.Workload) Scenario {
	bets := cmp.Or(p.History, max(int(seasonBets*p.Scale), 1))
	return Scenario{History: bets, season: &season{Season: load.NewSeason(w, bets), plan: p, beat: w.Duration / seasonBeats}}
}

// equip gives the cluster an archive in its own folder, and some tens of volumes a shard, unless the flags say otherwise.
func (s *season) equip(o *rig.Options, bets int) error {
	dir, err := filepath.Abs(o.Dir)
	store := func(region string) string {
		address := url.URL{Scheme: "file", Path: filepath.Join(dir, "archive-"+region)}
		return region + "=" + strings.ReplaceAll(address.String(), ",", "%2C")
	}
	o.Archive = cmp.Or(o.Archive, store("north")+","+store("south"))
	o.KeepLocal = cmp.Or(o.KeepLocal, (keptBeats * s.beat).Round(time.Millisecond).String())
	o.VolumeBytes = cmp.Or(o.VolumeBytes, fmt.Sprint(min(max(bets/10, 16<<10), 32<<20)))
	return err
}

func (r *run) placeSeason(ctx context.Context) (err error) {
	defer debug.SetGCPercent(debug.SetGCPercent(400)) // The heap is small, and the nodes need the cores.
	s, bets := r.Scenario.season, r.Scenario.History
	if s.config, err = config.Load(filepath.Join(r.Rig.Dir, bootstrap.ConfigFile)); err != nil {
		return err
	}
	clock, before, recent := history.New(), r.bytesKept(), min(bets/10, maxRecentBets)
	atEachTenth := func(placed int) {
		s.mu.Lock()
		defer s.mu.Unlock()
		if placed*10/bets > len(s.report.RSS) {
			usage, _ := r.rig.Usage()
			s.report.RSS = append(s.report.RSS, megabytes(usage.RSSBytes))
			r.say("%6.0f s %10d bets, %4.0f MB in the largest node", clock.Now().Seconds(), placed, megabytes(usage.RSSBytes))
		}
	}
	if s.stored, err = s.Place(ctx, r.rig.Cluster(), bets-recent, atEachTenth); err != nil {
		return err
	}
	r.report.History, r.report.HistoryPerS = int64(bets), new(float64(int(float64(bets-recent)/clock.Now().Seconds())))
	if err := r.awaitEviction(ctx); err != nil {
		return err
	}
	s.report.KeptBytesPerBet = hundredths(float64(r.bytesKept()-before) / float64(2*s.config.Copies) / float64(bets-recent))
	r.say("Each copy has kept %.2f bytes a bet.", s.report.KeptBytesPerBet)
	s.local, err = s.Place(ctx, r.rig.Cluster(), recent, atEachTenth)
	return err
}

// awaitEviction returns at once if --keep-local is too long to wait for.
func (r *run) awaitEviction(ctx context.Context) error {
	keep := r.Scenario.season.config.Keeps()
	if keep > patience {
		return nil
	}
	r.say("Waiting for the volumes to leave the nodes' disks, which keep them for %v.", keep)
	if err := pause.For(ctx, keep); err != nil {
		return err
	}
	for left, changedAt := int64(-1), time.Now(); time.Since(changedAt) < patience; {
		if now := r.bytesOnNodes(func(path string) bool { return strings.HasSuffix(path, ".volume") }); now == 0 && left == 0 {
			return nil
		} else if now != left {
			left, changedAt = now, time.Now()
		}
		if err := pause.For(ctx, time.Second); err != nil {
			return err
		}
	}
	return fmt.Errorf("no volume has left the nodes' disks for %v: see what their logs say of the archive", patience)
}

// playSeason is the scenario's script. Retries of bets in the stores go on through the faults.
func (r *run) playSeason(ctx context.Context) error {
	s := r.Scenario.season
	group, ctx := errgroup.WithContext(ctx)
	retry := func(of load.Stretch, rate float64, until time.Duration, into *histogram) {
		group.Go(func() error {
			storm := load.Storm{Rate: rate * s.plan.Scale, At: retriesFrom * s.beat, For: (until - retriesFrom) * s.beat}
			unanswered, err := s.Retry(ctx, r.rig.Cluster(), of, storm, r.history, func(due, wait time.Duration) {
				s.mu.Lock()
				defer s.mu.Unlock()
				if s.report.LongestRetry = max(s.report.LongestRetry, seconds(wait)); due < retriesUntil*s.beat {
					into.add(wait)
				}
			})
			s.unanswered.Add(unanswered)
			return err
		})
	}
	retry(s.local, localRetryRate, retriesUntil, &s.localRetries)
	retry(s.stored, storedRetryRate, seasonBeats, &s.storedRetries)
	group.Go(func() (err error) {
		if err := r.until(ctx, nodeWipedAt*s.beat); err != nil {
			return err
		}
		hot, _ := topology.ShardOf(r.Scenario.Source.(load.Workload).HotMarket(), r.shardsPerHome)
		if s.report.Node, err = r.wipeAndRebuild(ctx, r.watcher.owner(hot.String()), nodeWipedAt*s.beat); err != nil {
			return err
		}
		if s.report.Region, err = r.wipeAndRebuild(ctx, s.plan.Region, regionWipedAt*s.beat); err != nil {
			return err
		}
		s.report.Alone, err = r.wipeAndLeaveAlone(ctx, s.plan.Region, regionWipedAgainAt*s.beat)
		return err
	})
	return group.Wait()
}

func (r *run) wipeAndStart(ctx context.Context, target string, at time.Duration) error {
	if err := r.until(ctx, at); err != nil {
		return err
	}
	if err := errors.Join(r.sayAndAct("wipe", target), pause.For(ctx, r.Scenario.season.beat)); err != nil {
		return err
	}
	return r.sayAndAct("start", target)
}

func (r *run) sayAndAct(action, target string) error {
	r.say("%6.1f s  %s %s", r.history.Now().Seconds(), action, target)
	return r.act(action, target)
}

// wipeAndLeaveAlone kills the other region once a wiped one has its indexes, whatever else that lacks. It stays dead until the load is over.
func (r *run) wipeAndLeaveAlone(ctx context.Context, region string, at time.Duration) (a Alone, _ error) {
	if err := r.wipeAndStart(ctx, region, at); err != nil {
		return a, err
	}
	w, site := r.watcher, history.SiteOf(region)
	if err := w.await(ctx, func() string { return w.withoutIndex(site) }); err != nil {
		return a, err
	}
	killedAt := r.history.Now()
	if err := r.sayAndAct("kill", otherRegion[region]); err != nil {
		return a, err
	}
	if err := w.await(ctx, func() string { return w.notServedFrom(site) }); err != nil {
		return a, err
	}
	return Alone{Index: hundredths(killedAt.Seconds() - *r.report.MendedAt), Takeover: seconds(r.history.Now() - killedAt)}, nil
}

func (r *run) wipeAndRebuild(ctx context.Context, target string, at time.Duration) (b Rebuild, _ error) {
	if err := r.wipeAndStart(ctx, target, at); err != nil {
		return b, err
	} else if err := r.watcher.awaitRedundancy(ctx); err != nil {
		return b, err
	}
	r.timeRedundancy()
	b = Rebuild{Target: target, At: *r.report.MendedAt, Vote: *cmp.Or(r.report.Vote, r.report.Redundancy), Redundancy: *r.report.Redundancy}
	r.say("%s voted after %.2f s, and had every copy after %.2f s.", target, b.Vote, b.Redundancy)
	home := history.SiteOf(target).String()
	for _, n := range r.rig.Cluster().Nodes {
		if n.Name != target && n.Site != target {
			continue
		}
		for from, sum := range map[string]*int64{home: &b.NearBytes, otherRegion[home]: &b.FarBytes} {
			bytes, err := scrape(ctx, r.rig.Cluster().HTTPClient(), n.URL, fmt.Sprintf("homeward_bulk_received_bytes_total{from=%q}", from))
			if err != nil {
				return b, fmt.Errorf("read the metrics of %s: %w", n.Name, err)
			}
			*sum += int64(bytes)
		}
	}
	return b, nil
}

// judgeSeason audits the history in both regions, and adds the season's figures to the report.
func (r *run) judgeSeason(ctx context.Context, m *meter, usage rig.Usage) error {
	s := r.Scenario.season
	if err := r.auditSeason(ctx, s); err != nil {
		return err
	}
	s.addLatencies(m)
	r.report.Season = &s.report
	region := &s.report.Region // Its second rebuild was cut short on purpose, so the report's figures are those of its first.
	r.report.MendedAt, r.report.Vote, r.report.Redundancy, r.report.Restart = &region.At, &region.Vote, &region.Redundancy, nil
	r.report.listMisses()
	return r.addSizes(ctx, usage)
}

func (r *run) auditSeason(ctx context.Context, s *season) error {
	report, clock := r.report, history.New()
	group, reading := errgroup.WithContext(ctx)
	for region := range otherRegion {
		group.Go(func() error {
			atTimes := rate.Sometimes{Interval: preloadLineEvery}
			return s.Audit(reading, r.rig.Cluster(), region, func(share float64) {
				atTimes.Do(func() { r.say("Audited %.0f%% of the history in %s.", 100*share, region) })
			})
		})
	}
	if err := group.Wait(); err != nil {
		return fmt.Errorf("audit: %w", err)
	}
	s.report.Audit = seconds(clock.Now())
	count, wrongs := s.Violations()
	report.Violations, report.Failures = report.Violations+count, append(report.Failures, wrongs...)
	if lost := s.unanswered.Load(); lost > 0 {
		report.Unanswered, report.Failures = report.Unanswered+lost, append(report.Failures, fmt.Sprint(lost, " retries of old bets got no answer"))
	}
	return nil
}
