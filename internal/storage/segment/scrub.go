package segment

import (
	"errors"
	"slices"
	"time"

	"github.com/kestrel-odds/homeward/internal/storage/files"
)

const (
	// verifyBytesPerSecond is the pace of the first pass, for which a cluster waits
	// before it counts this log as a copy. It reads 100 GB in four minutes.
	verifyBytesPerSecond = 400 << 20
	// scrubBytesPerSecond is the pace of the later ones. It reads 100 GB in 100
	// minutes, and takes a few hundredths of a modest disk.
	scrubBytesPerSecond = 16 << 20
	// scrubStepBytes is how much is read between two rests.
	scrubStepBytes = 1 << 20
	// scrubPause is the wait between two passes.
	scrubPause = 2 * time.Second
)

var errClosing = errors.New("the log is closing")

// Verification says how far the check of the whole log has come since Open.
type Verification struct {
	Done          bool  // All of it was sound, and no later pass has found otherwise.
	Bytes, Target int64 // Checked so far, and to check in all.
}

// Verification waits for no I/O.
func (l *Log) Verification() Verification {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.verification
}

func (l *Log) changeVerification(change func(*Verification)) {
	l.mu.Lock()
	defer l.mu.Unlock()
	change(&l.verification)
}

// scrub reads the whole log over and over. Old entries are needed when another
// copy has just been lost, which is the worst time to find them rotten.
func (l *Log) scrub() {
	for {
		switch err := l.scrubOnce(); {
		case errors.Is(err, errClosing):
			return
		case errors.Is(err, ErrDamaged):
			l.changeVerification(func(v *Verification) { v.Done = false })
			// If it is in the tail, only memory knows where the later entries are.
			// A seal passes that on to Mending.
			l.dir.OnDamage(errors.Join(err, l.roll()))
			return
		case err != nil:
			l.dir.Log.Warn("cannot check the log, and will try again", "err", err)
		}
		if !l.sleep(scrubPause) {
			return
		}
	}
}

// scrubOnce checks all that was synced when it began.
func (l *Log) scrubOnce() error {
	segments, bytes := l.scrubList()
	pace, progress := l.pacer(scrubBytesPerSecond), func(func(*Verification)) {}
	if !l.Verification().Done {
		pace, progress = l.pacer(verifyBytesPerSecond), l.changeVerification
	}
	progress(func(v *Verification) { *v = Verification{Target: bytes} })
	for _, s := range segments {
		if err := l.scrubSegment(s, pace); err != nil {
			return err
		}
		progress(func(v *Verification) { v.Bytes = min(v.Bytes+s.end, v.Target) }) // The lock guards s.end too.
	}
	progress(func(v *Verification) { v.Done, v.Bytes = true, v.Target })
	return nil
}

func (l *Log) scrubList() (segments []*segment, bytes int64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	segments = append(slices.Clone(l.older), l.tail.segment)
	for _, s := range segments {
		bytes += s.end
	}
	return segments, bytes
}

func (l *Log) scrubSegment(s *segment, pace func(bytes int) error) error {
	l.mu.Lock()
	fixed, holdings := *s, l.replicas.holdingsIn(s) // The tail goes on growing.
	l.mu.Unlock()
	err := l.dir.read(s.number, func(f files.File) error { return verify(f, &fixed, holdings, l.dir.Stamp, pace) })

	l.mu.Lock()
	defer l.mu.Unlock()
	if s.spans == 0 && s != l.tail.segment && !errors.Is(err, errClosing) {
		return nil // Nothing in it is needed any more, and its file may be gone.
	}
	return err
}

// pacer returns a function that is told of bytes read, and rests after each step.
func (l *Log) pacer(bytesPerSecond int) func(bytes int) error {
	read, began := 0, time.Now()
	return func(bytes int) error {
		if read += bytes; read < scrubStepBytes {
			return nil
		}
		if !l.sleep(time.Duration(read)*time.Second/time.Duration(bytesPerSecond) - time.Since(began)) {
			return errClosing
		}
		read, began = 0, time.Now()
		return nil
	}
}
