package shelf

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/kestrel-odds/homeward/internal/core/shardlog"
	"github.com/kestrel-odds/homeward/internal/storage/background"
	"github.com/kestrel-odds/homeward/internal/storage/files"
	"github.com/kestrel-odds/homeward/internal/storage/segment"
	"github.com/kestrel-odds/homeward/internal/storage/volume"
)

// The paces are those of the log's scrub. A cluster waits for the first pass before it counts this disk as a copy.
const (
	verifyBytesPerSecond = 400 << 20
	scrubBytesPerSecond  = 16 << 20
	passPause            = 2 * time.Second
)

// scrubber reads every file over and over, from the disk and not the kernel's cache. Only its job touches the plain fields.
type scrubber struct {
	*Shelf
	job *background.Job

	pending []*file // What is left of this pass.
	passed  bool    // The first is over.

	file   *file // The one being read, if any.
	handle files.File
	end    shardlog.Place
	check  *volume.Check // Nil for a stub, which is checked as it is opened.

	// The shelf's mutex guards these.
	progress segment.Verification
	stuck    bool // A file cannot be checked, for some reason other than damage.
}

func (sc *scrubber) init(s *Shelf) { sc.Shelf, sc.job = s, s.tasks.NewJob(sc.step) }

// start leaves a shelf with no files alone. The worker schedules the scrub when it adds one.
func (sc *scrubber) start() {
	sc.beginPass()
	sc.passed = len(sc.pending) == 0
	sc.progress = segment.Verification{Done: sc.passed, Target: sc.Bytes()}
	if !sc.passed {
		sc.job.Schedule(0)
	}
}

// Verification says how far the check of the files has come since Open. It waits for no I/O.
func (s *Shelf) Verification() segment.Verification {
	s.mu.Lock()
	defer s.mu.Unlock()
	v := s.scrubber.progress
	v.Done = v.Done && !s.scrubber.stuck
	mayHealSoon := func(f *file) bool { return !f.damage.Load().examined || f.damage.Load().quiet < lastingRounds }
	v.LastingHoles = v.Done && len(s.damaged) > 0 && !slices.ContainsFunc(s.damaged, mayHealSoon)
	v.Done = v.Done && len(s.damaged) == 0
	return v
}

func (sc *scrubber) beginPass() {
	for _, id := range sc.shards() {
		sc.pending = append(sc.pending, sc.chain(id)...)
	}
}

func (sc *scrubber) step() {
	if sc.file == nil && len(sc.pending) == 0 {
		sc.beginPass()
	}
	budget, pace := 4*int64(sc.Tuning.StepBytes), time.Duration(scrubBytesPerSecond)
	if !sc.passed || sc.unexamined() != nil {
		pace = verifyBytesPerSecond
	}
	pause := time.Duration(budget) * time.Second / pace
	var err error
	for err == nil && budget > 0 && sc.pickFile() {
		var read int64
		read, err = sc.readOn()
		budget -= max(read, int64(sc.Tuning.BlockBytes))
	}
	if err != nil {
		sc.Log.Warn("cannot check a volume, and will try again", "err", err)
	}
	over := sc.file == nil && len(sc.pending) == 0
	if over {
		sc.dropMarks()
	}
	if sc.passed = sc.passed || over; over || err != nil {
		pause = passPause
	}
	sc.mu.Lock()
	sc.progress.Done, sc.stuck = sc.passed, err != nil
	sc.mu.Unlock()
	sc.job.ScheduleSpare(pause)
}

// pickFile reports whether there is one to read. One in which a read has met damage goes first, since it cannot be mended until then.
func (sc *scrubber) pickFile() bool {
	if sc.file == nil {
		sc.file = sc.unexamined()
	}
	if sc.file == nil && len(sc.pending) > 0 {
		sc.file, sc.pending = sc.pending[0], sc.pending[1:]
	}
	return sc.file != nil
}

func (s *Shelf) unexamined() *file {
	s.mu.Lock()
	defer s.mu.Unlock()
	if i := slices.IndexFunc(s.damaged, func(f *file) bool { return !f.damage.Load().examined }); i >= 0 {
		return s.damaged[i]
	}
	return nil
}

// readOn reads some more of the file. After an error, which is not damage, it will start that file again.
func (sc *scrubber) readOn() (read int64, _ error) {
	f := sc.file
	if f.missing || !sc.lists(f) {
		return 0, sc.conclude(nil)
	}
	if sc.check == nil {
		if err := sc.open(); err != nil {
			return 0, sc.conclude(err, f.Range())
		}
		if err := sc.syncCopy(); err != nil {
			sc.closeFile()
			return 0, err
		}
	}
	if f.Stub {
		return f.size, sc.conclude(sc.checkChain(), f.Range())
	}
	read, done := sc.check.Step(4 * sc.Tuning.StepBytes)
	switch {
	case !done:
		return read, nil
	case sc.check.Err != nil:
		return read, sc.conclude(sc.check.Err, sc.check.Lost...)
	}
	return read, sc.conclude(sc.checkChain(), f.Range())
}

func (sc *scrubber) open() (err error) {
	if sc.handle, err = sc.FS.OpenUncached(sc.path(sc.file)); err != nil {
		return err
	}
	if sc.file.Stub {
		stub, err := sc.readStub(sc.file, sc.handle)
		if err == nil {
			sc.end = stub.End
		}
		return err
	}
	r, err := sc.readFooter(sc.file, sc.handle)
	if err == nil {
		sc.end, sc.check = r.End, r.Scrub()
	}
	return err
}

// syncCopy is for the first pass. An operator may just have copied the directory here, and cp does not sync.
func (sc *scrubber) syncCopy() error {
	if sc.passed {
		return nil
	}
	if err := sc.handle.Sync(); err != nil || sc.file.After > 0 {
		return err
	}
	return errors.Join(sc.FS.SyncDir(sc.folder(sc.file.shard)), sc.FS.SyncDir(sc.Dir))
}

// checkChain shows that a sound file is of this ledger: the entry after it follows from its end. So
// each file is vouched for by the next, and the last by the segments.
func (sc *scrubber) checkChain() error {
	f := sc.file
	if f.Last > sc.log.Packed(f.shard) {
		return nil
	}
	next, err := sc.Entries(f.shard, f.Last+1, f.Last+2, 0)
	if disowned := err == nil && !next[0].Follows(sc.end.Hash); disowned || sc.stubDisowns(f.shard, sc.end) {
		return errors.New("it is of another ledger")
	}
	return nil
}

// conclude ends the reading of a file, and reports any damage. It returns a failure that is not damage.
func (sc *scrubber) conclude(failure error, lost ...volume.Range) error {
	f := sc.file
	if sc.closeFile(); failure != nil && sc.lists(f) {
		err := segment.Classify(fmt.Errorf("%s: %w", sc.path(f), failure))
		if !errors.Is(err, segment.ErrDamaged) {
			return err
		}
		sc.noteDamage(f, err, lost...)
	}
	sc.file = nil
	sc.mu.Lock()
	defer sc.mu.Unlock()
	if d := f.damage.Load(); d != nil {
		d.examined = true
	}
	sc.progress.Bytes = min(sc.progress.Bytes+f.size, sc.progress.Target)
	return nil
}

func (sc *scrubber) closeFile() {
	if sc.handle != nil {
		_ = sc.handle.Close() // It was only read.
	}
	sc.handle, sc.check = nil, nil
}
