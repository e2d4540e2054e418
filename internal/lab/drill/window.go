package drill

import (
	"iter"
	"time"
)

// windowSeconds is the stretch of time over which a tail is judged.
const windowSeconds = 10

// Window is the p99.9 of 10 s of bets.
type Window struct {
	From int     `json:"from_s"`
	To   int     `json:"to_s"` // More than 10 s later, if a fault's aftermath lies between.
	P999 float64 `json:"p999_ms"`

	seconds []int
}

// windows yields a window of steady bets, less those in flight at a fault, for each second at which one can begin.
// A window passes over a fault's aftermath. Otherwise one at the edge of that would hold only a sliver of a second,
// whose slowest bet would stand for all ten.
func (m *meter) windows() iter.Seq[Window] {
	var kept []int
	for at, s := range m.seconds {
		if s.untouched.counts != nil {
			kept = append(kept, at)
		}
	}
	return windowsOf(kept, func(at int) histogram { return m.seconds[at].untouched })
}

// windowsOf slides over some seconds, each of which has bets.
func windowsOf(kept []int, bets func(at int) histogram) iter.Seq[Window] {
	width := min(windowSeconds, len(kept))
	return func(yield func(Window) bool) {
		for first := 0; width > 0 && first+width <= len(kept); first++ {
			seconds := kept[first:][:width]
			var sum histogram
			for _, at := range seconds {
				sum.merge(bets(at))
			}
			if !yield(Window{From: seconds[0], To: seconds[width-1] + 1, P999: sum.summary().P999, seconds: seconds}) {
				return
			}
		}
	}
}

func secondsFrom(at, count int) span {
	return span{time.Duration(at) * time.Second, time.Duration(at+count) * time.Second}
}

func (s span) overlaps(other span) bool { return s.from < other.to && other.from < s.to }

func duration(seconds float64) time.Duration { return time.Duration(seconds * float64(time.Second)) }
