package segment

import (
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// scrubBytesPerSecond reads 100 GB in seven hours, and takes a hundredth or so
	// of a modest disk.
	scrubBytesPerSecond = 4 << 20
	// scrubPause is the wait before each pass.
	scrubPause = time.Minute
)

var errClosing = errors.New("the log is closing")

// scrub reads sealed segments over and over. Old entries are needed when
// another copy has just been lost, which is the worst time to find them rotten.
func (l *Log) scrub() {
	for l.sleep(scrubPause) {
		for _, s := range l.scrubOrder() {
			err := l.dir.read(s.number, func(f vfs.File) error { return verify(f, s, l.dir.Stamp, l.scrubPacer()) })
			switch {
			case errors.Is(err, errClosing):
				return
			case err == nil || !l.needs(s):
			case errors.Is(err, ErrDamaged):
				l.dir.OnDamage(err)
				return
			default:
				l.dir.Log.Warn("cannot check a segment", "err", err)
			}
		}
	}
}

// scrubOrder starts at a random place, or a node that restarts often would
// never get to the end.
func (l *Log) scrubOrder() []*segment {
	l.mu.Lock()
	defer l.mu.Unlock()
	sealed := slices.DeleteFunc(slices.Clone(l.older), func(s *segment) bool { return !s.sealed })
	start := rand.IntN(len(sealed) + 1)
	return slices.Concat(sealed[start:], sealed[:start])
}

func (l *Log) scrubPacer() func(bytes int) error {
	var owed time.Duration
	return func(bytes int) error {
		if owed += time.Duration(bytes) * time.Second / scrubBytesPerSecond; owed < 50*time.Millisecond {
			return nil
		}
		if !l.sleep(owed) {
			return errClosing
		}
		owed = 0
		return nil
	}
}
