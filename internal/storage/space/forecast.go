package space

import "time"

const (
	// SampleEvery is how often a Forecast wants a sample.
	SampleEvery = time.Minute
	// A forecast looks back a whole day, so that a peak counts for no more than its share.
	maxSamples = int(24*time.Hour/SampleEvery) + 1
	// never is further off than any disk lasts.
	never = 100 * 365 * 24 * time.Hour
)

// Forecast estimates when a disk will be full.
type Forecast struct{ samples []sample }

type sample struct {
	at   time.Duration
	used int64
}

// Add takes what is used and what is left at some time. It returns how long that lasts at the rate of
// the last day, or zero if the disk is not filling. The rate is of what is used, so growing the disk does not upset it.
func (f *Forecast) Add(at time.Duration, used, left int64) time.Duration {
	f.samples = append(f.samples[max(0, len(f.samples)+1-maxSamples):], sample{at, used})
	first := f.samples[0]
	if used <= first.used {
		return 0
	}
	lasts := float64(at-first.at) * float64(left) / float64(used-first.used)
	if lasts > float64(never) {
		return 0
	}
	return max(time.Second, time.Duration(lasts))
}

// KeepLatest makes the next estimate go by the time since the latest sample alone.
func (f *Forecast) KeepLatest() { f.samples = f.samples[max(0, len(f.samples)-1):] }
