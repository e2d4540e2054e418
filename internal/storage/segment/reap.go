package segment

import (
	"errors"
	"io/fs"
	"time"
)

// reapBytesPerSecond paces the removal of files. A file system that discards
// freed blocks holds up every sync for some milliseconds for each.
const reapBytesPerSecond = 256 << 20

// reap removes the files that no head needs. Any that are left over by a crash
// or a failure are found again by the next Open.
func (l *Log) reap() {
	for l.await(l.wakeReaper) {
		l.mu.Lock()
		numbers := l.unneeded
		l.unneeded = nil
		l.mu.Unlock()
		for _, number := range numbers {
			if !l.sleep(time.Duration(l.remove(number)) * time.Second / reapBytesPerSecond) {
				return
			}
		}
	}
}

func (l *Log) remove(number uint64) (freed int64) {
	l.files.drop(number)
	info, err := l.dir.FS.Stat(l.dir.path(number))
	if err == nil {
		freed, err = info.Size(), l.dir.FS.Remove(l.dir.path(number))
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		l.dir.Log.Warn("cannot remove a segment that is no longer needed", "err", err)
	}
	return freed
}

// sleep returns false, early, if the log is closing.
func (l *Log) sleep(d time.Duration) bool {
	select {
	case <-l.closing:
		return false
	case <-time.After(d):
		return true
	}
}

// await returns false, early, if the log is closing.
func (l *Log) await(signal <-chan struct{}) bool {
	select {
	case <-l.closing:
		return false
	case <-signal:
		return true
	}
}

// wake leaves a signal, unless one is waiting already.
func wake(signal chan<- struct{}) {
	select {
	case signal <- struct{}{}:
	default:
	}
}
