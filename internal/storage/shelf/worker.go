package shelf

import (
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/ledger"
	"github.com/kestrel-odds/homeward/internal/core/shardlog"
	"github.com/kestrel-odds/homeward/internal/storage/background"
	"github.com/kestrel-odds/homeward/internal/storage/segment"
)

const (
	// lookPause lets the states of many replicas be saved for one look at what is due.
	lookPause = 250 * time.Millisecond
	// Packing goes just fast enough to read all that is in segments within packWithin, and no slower than leastPace. So it takes
	// a steady share of a core, a twentieth at the peak. Bursts would come on all of a shard's replicas at once, and delay its bets.
	packWithin = 20 * time.Second
	leastPace  = 6 << 20 // Bytes a second.
	// Volumes that have ended, and are still in segments, are more urgent: until they are written the store gets their entries twice.
	overdueWithin = time.Second
	// leastPause lets the log's syncs by, however urgent the work is.
	leastPause = 500 * time.Microsecond
	// retryPause follows a round in which some file could not be written.
	retryPause = 2 * time.Second
	// healPause is how often the worker looks whether the copies for a damaged file have come.
	healPause = 100 * time.Millisecond
	// sweepEvery bounds how late a volume is made on a node that is too quiet to fill its segments.
	sweepEvery = time.Hour
)

// worker writes files, one at a time. Only its job touches the plain fields.
type worker struct {
	*Shelf
	// A job that is scheduled keeps its delay. So each reason to wait has one of its own, which then starts the first.
	job, looking, retrying, healing, sweeping *background.Job

	reachAtOpen map[topology.ShardID]uint64 // See keepCutVolume.

	task    *task
	failed  map[subject]bool          // Since the last retryPause. They let the others by.
	unswept map[topology.ShardID]bool // In this sweep.
	warned  bool                      // Of a failure, since the last success.
	overdue int64                     // What the replicas had in segments at the last plan, beyond a volume each.

	recording          atomic.Bool // The log has yet to sync its record of the last file.
	retryDue, sweepDue atomic.Bool
	stale              atomic.Pointer[[]segment.Hole] // See StaleCommits.
}

// subject is what a task is for: a shard's backlog, one of its damaged files, or its bridge.
type subject struct {
	shard   topology.ShardID
	damaged *file
	bridges bool
}

func (w *worker) init(s *Shelf) {
	w.Shelf, w.failed, w.unswept = s, map[subject]bool{}, map[topology.ShardID]bool{}
	w.reachAtOpen = map[topology.ShardID]uint64{}
	for _, id := range s.log.Shards() {
		w.reachAtOpen[id] = s.reach(id)
	}
	w.job, w.healing = s.tasks.NewJob(w.step), s.tasks.NewJob(w.countQuiet)
	w.looking = s.tasks.NewJob(func() { w.job.Schedule(0) })
	w.retrying = s.tasks.NewJob(func() {
		w.retryDue.Store(true)
		w.job.Schedule(0)
	})
	w.sweeping = s.tasks.NewJob(func() {
		w.sweepDue.Store(true)
		w.job.Schedule(0)
		w.sweeping.Schedule(sweepEvery)
	})
}

func (w *worker) start() {
	if w.Wake(); w.Packs {
		w.sweeping.Schedule(sweepEvery)
	}
	w.countQuiet()
}

// Wake says that more entries may be committed.
func (s *Shelf) Wake() {
	if s.Packs && (s.Bytes() > 0 || s.log.Outgrows(s.Tuning.VolumeBytes)) {
		s.worker.looking.Schedule(lookPause)
	}
}

// countQuiet runs every healPause while any file is damaged.
func (w *worker) countQuiet() {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, f := range w.damaged {
		f.damage.Load().quiet++
	}
	if len(w.damaged) > 0 {
		w.job.Schedule(0)
		w.healing.Schedule(healPause)
	}
}

func (w *worker) step() {
	if w.recording.Load() {
		return
	}
	if w.task == nil {
		if w.task = w.plan(); w.task == nil {
			return
		}
	}
	t := w.task
	done, err := t.step()
	if errors.Is(err, errBrokenChain) && t.damaged != nil {
		w.distrustCopies(t, err)
	}
	if err != nil {
		w.abandon()
		w.fail(t.subject, err)
	} else if done {
		w.task, w.warned = nil, false
		w.finish(t)
	}
	if t.damaged != nil { // A call may wait for those entries.
		w.job.Schedule(leastPause)
	} else {
		w.job.ScheduleSpare(w.pauseAfter(t))
	}
}

// pauseAfter does not hold back work that makes up for a peer's lost copy.
func (w *worker) pauseAfter(t *task) time.Duration {
	if w.peerWaits() {
		return leastPause
	}
	pace := max(leastPace, w.log.Bytes()/int64(packWithin/time.Second), w.overdue/int64(overdueWithin/time.Second))
	return max(leastPause, time.Duration(t.stepBytes)*time.Second/time.Duration(pace))
}

func (w *worker) peerWaits() bool {
	return slices.ContainsFunc(w.log.Shards(), func(id topology.ShardID) bool { return w.wantedThrough(id) > w.log.Packed(id) })
}

func (w *worker) finish(t *task) {
	w.scrubber.job.Schedule(passPause)
	if t.damaged != nil {
		w.Log.Info("mended a damaged volume", "shard", t.shard, "file", t.writer.Name().String())
	} else if !t.bridges {
		w.record(t.shard, t.writer.End.Point)
	}
}

func (w *worker) record(id topology.ShardID, through shardlog.Point) {
	w.recording.Store(true)
	w.Record(id, through, func(err error) {
		pause := time.Duration(0)
		if err != nil {
			pause = retryPause // Only the work is lost: the file will be written again.
		}
		w.tasks.Run(pause, func() {
			w.recording.Store(false)
			w.job.Schedule(0)
		})
	})
}

// fail stops nothing but that work. The entries are still where they were, so the node can go on taking bets.
func (w *worker) fail(what subject, err error) {
	w.failed[what] = true
	w.retrying.Schedule(retryPause)
	if !w.warned && !errors.Is(err, ledger.ErrMending) {
		w.warned = true
		w.Log.Warn("cannot write a volume, and will keep trying", "shard", what.shard, "err", err)
	}
}

func (w *worker) abandon() {
	if w.task != nil {
		w.task.discard()
		w.task = nil
	}
}

// StaleCommits lists the entries that keep an old segment on the disk only
// because their replica's saved state does not know them to be committed.
func (s *Shelf) StaleCommits() []segment.Hole {
	if stale := s.worker.stale.Load(); stale != nil {
		return *stale
	}
	return nil
}
