package segment

import (
	"errors"
	"slices"
	"time"

	"github.com/kestrel-odds/homeward/internal/storage/background"
	"github.com/kestrel-odds/homeward/internal/storage/files"
)

const (
	// verifyBytesPerSecond is the pace of the first pass, for which a cluster waits
	// before it counts this log as a copy. It reads 100 GB in four minutes.
	verifyBytesPerSecond = 400 << 20
	// scrubBytesPerSecond is the pace of the later ones. It reads 100 GB in 100
	// minutes, and takes a few hundredths of a modest disk.
	scrubBytesPerSecond = 16 << 20
)

// Verification says how far the check of the whole log has come since Open.
type Verification struct {
	Done          bool  // All of it was sound, or has been healed, and no later pass has found otherwise.
	Bytes, Target int64 // Checked so far, and to check in all.
	// LastingHoles means that it would be Done, but for entries of which no copy has come for a long time.
	LastingHoles bool

	stuck bool // A segment cannot be checked, for some reason other than damage. Nor can those after it.
}

// And returns the state of two checks together.
func (v Verification) And(w Verification) Verification {
	both := Verification{Done: v.Done && w.Done, Bytes: v.Bytes + w.Bytes, Target: v.Target + w.Target}
	both.LastingHoles = !both.Done && (v.Done || v.LastingHoles) && (w.Done || w.LastingHoles)
	return both
}

// Verification waits for no I/O.
func (l *Log) Verification() Verification {
	l.mu.Lock()
	defer l.mu.Unlock()
	v := l.verification
	v.Done = v.Done && !v.stuck
	mayHealSoon := func(w *damagedSegment) bool { return !w.examined || w.quiet < lastingSteps }
	v.LastingHoles = v.Done && len(l.damaged) > 0 && !slices.ContainsFunc(l.damaged, mayHealSoon)
	v.Done = v.Done && len(l.damaged) == 0
	return v
}

func (l *Log) changeVerification(change func(*Verification)) {
	l.mu.Lock()
	defer l.mu.Unlock()
	change(&l.verification)
}

// scrubber reads the whole log over and over. Old entries are needed when another
// copy has just been lost, which is the worst time to find them rotten. A pass checks
// all that was synced when it began, as the disk has it and not the kernel's cache. Only the scrubber's job touches its fields.
type scrubber struct {
	log *Log
	job *background.Job

	segments []*segment // What is left of this pass.
	current  *verifier  // Of segments[0], once its file is open.
	file     files.File // That file.
	first    bool       // No pass has finished yet, so this one is quick and reports progress.
	budget   int        // Bytes that may still be read. A large frame leaves a debt.
	pauseDue bool       // A pass has ended or failed, and the pause after that has not begun.
}

func newScrubber(l *Log) *scrubber {
	sc := &scrubber{log: l, first: true}
	sc.job = l.tasks.NewJob(sc.step)
	return sc
}

func (sc *scrubber) step() {
	l := sc.log
	switch {
	case sc.pauseDue:
		sc.pauseDue = false
		sc.job.Schedule(l.tuning.ScrubPause)
		return
	case len(sc.segments) == 0:
		sc.beginPass()
	}
	// Scheduling comes first, so that the time spent reading counts towards the pace.
	sc.job.ScheduleSpare(time.Duration(l.tuning.ScrubStepBytes) * time.Second / sc.bytesPerSecond())
	sc.budget += l.tuning.ScrubStepBytes
	var err error
	for err == nil && sc.budget > 0 && len(sc.segments) > 0 {
		err = sc.checkSegment(sc.segments[0])
	}
	switch {
	case err != nil:
		l.dir.Log.Warn("cannot check the log, and will try again", "err", err)
	case len(sc.segments) > 0:
		return
	default:
		sc.report(func(v *Verification) { v.Done, v.Bytes = true, v.Target })
		sc.first = false
	}
	sc.pause()
}

func (sc *scrubber) bytesPerSecond() time.Duration {
	if sc.first {
		return verifyBytesPerSecond
	}
	return scrubBytesPerSecond
}

// report records the progress of the first pass.
func (sc *scrubber) report(change func(*Verification)) {
	if sc.first {
		sc.log.changeVerification(change)
	}
}

func (sc *scrubber) beginPass() {
	l, bytes := sc.log, int64(0)
	l.mu.Lock()
	sc.segments = append(slices.Clone(l.older), l.tail.segment)
	for _, s := range sc.segments {
		bytes += s.end
	}
	l.mu.Unlock()
	sc.report(func(v *Verification) { *v = Verification{Target: bytes} })
}

// pause follows the end of a pass, or an error. After an error the pass goes on from the start of that segment.
func (sc *scrubber) pause() {
	sc.closeSegment()
	sc.budget = 0
	sc.pauseDue = true
}

// checkSegment reads on until the budget runs out, or s is finished and leaves the list.
func (sc *scrubber) checkSegment(s *segment) (err error) {
	if sc.current == nil && !sc.log.isDamaged(s) {
		err = sc.openSegment(s)
	}
	for err == nil && sc.current != nil && !sc.current.done() {
		if sc.budget <= 0 {
			return nil
		}
		var bytes int
		bytes, err = sc.current.next()
		sc.budget -= bytes
	}
	if err == nil && sc.current != nil && sc.current.segment.finalized && sc.log.keeps(s) {
		sc.log.keepSpareFooter(s)
	}
	if err = sc.log.dir.readError(s.number, err); err != nil && sc.log.lists(s) {
		if !errors.Is(err, ErrDamaged) {
			sc.log.changeVerification(func(v *Verification) { v.stuck = true })
			return err
		}
		if sc.log.keeps(s) {
			sc.log.noteDamage(s, err)
		} else if err := sc.log.roll(); err != nil { // Nothing in it is needed, so it is enough to leave it out.
			return err
		}
	}
	sc.closeSegment()
	sc.segments = sc.segments[1:]
	sc.log.changeVerification(func(v *Verification) { v.stuck = false })
	sc.report(func(v *Verification) { v.Bytes = min(v.Bytes+s.end, v.Target) }) // The lock guards s.end too.
	return nil
}

func (sc *scrubber) openSegment(s *segment) error {
	l := sc.log
	l.mu.Lock()
	fixed, held := *s, []heldEntries(nil)
	if s.badFrames {
		held = l.replicas.heldIn(s)
	}
	l.mu.Unlock()
	f, err := l.dir.FS.OpenUncached(l.dir.path(s.number))
	if err == nil {
		sc.current = newVerifier(f, fixed, held, l.dir.NodeHash)
		sc.file = f
	}
	return err
}

func (sc *scrubber) closeSegment() {
	if sc.current != nil {
		_ = sc.file.Close() // It was only read.
		sc.current = nil
	}
}

// lists reports whether the newest manifest names s, so that the next Open would read it. If
// not, its file may be gone.
func (l *Log) lists(s *segment) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return s == l.tail.segment || containsSegment(l.older, s.number)
}

// keeps reports whether the next manifest would name s too.
func (l *Log) keeps(s *segment) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return s.spans > 0 || s == l.tail.segment
}
