package segment

import (
	"errors"
	"io/fs"
	"time"
)

// reapBytesPerSecond paces the removal of files. A file system that discards
// freed blocks holds up every sync for some milliseconds for each.
const reapBytesPerSecond = 256 << 20

// reapStep removes one file that no manifest needs. Any that are left over by a crash
// or a failure are found again by the next Open.
func (l *Log) reapStep() {
	l.mu.Lock()
	if len(l.unneeded) == 0 {
		l.mu.Unlock()
		return
	}
	number := l.unneeded[0]
	l.unneeded = l.unneeded[1:]
	l.mu.Unlock()
	l.reaper.Schedule(time.Duration(l.remove(number)) * time.Second / reapBytesPerSecond)
}

func (l *Log) remove(number uint64) (freed int64) {
	l.files.Drop(number)
	info, err := l.dir.FS.Stat(l.dir.path(number))
	if err == nil {
		freed, err = info.Size(), l.dir.FS.Remove(l.dir.path(number))
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		l.dir.Log.Warn("cannot remove a segment that is no longer needed", "err", err)
	}
	return freed
}
