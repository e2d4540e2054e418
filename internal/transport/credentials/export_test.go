package credentials

import "time"

// SkewClock sets the clock by which peers' certificates are judged.
func (f *Folder) SkewClock(by time.Duration) { f.now = func() time.Time { return time.Now().Add(by) } }
