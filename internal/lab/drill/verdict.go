package drill

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"
)

// The promised limits on time.
const (
	waitLimit      = 10 * time.Second
	steadyLimit    = 400 * time.Millisecond
	bystanderLimit = 250 * time.Millisecond
)

// miss is a limit on time that a run did not keep.
type miss struct {
	text  string
	fails bool // It fails the drill.
}

// misses lists the limits that the run did not keep. A long wait with a safe majority always
// fails it. The 400 ms and the 250 ms do so only if it is strict, because a machine that is small
// or busy misses them by itself. A slow recovery without a safe majority is nobody's fault.
func (r *Report) misses() (misses []miss) {
	if r.LongestWait > waitLimit.Seconds() {
		text := fmt.Sprintf("10 s: %s waited %.1f s while a safe majority existed", r.LongestWaiter, r.LongestWait)
		misses = append(misses, miss{text, true})
	}
	if r.Recovery != nil && *r.Recovery > waitLimit.Seconds() {
		text := fmt.Sprintf("10 s: recovery from a fault took %.1f s", *r.Recovery)
		misses = append(misses, miss{text, false})
	}
	steady := r.SteadyP999
	if r.tail != nil && r.tail.limit != 0 { // Its fault must take longer, so the bets in flight when that strikes are left out.
		steady = r.Worst10sP999
	}
	if r.Surge != nil { // Its bets wait their turn, and it has limits of its own.
		steady = nil
	}
	if steady != nil && *steady > milliseconds(steadyLimit) {
		text := fmt.Sprintf("400 ms: p99.9 of the steady bets was %.0f ms", *steady)
		misses = append(misses, miss{text, r.Strict})
	}
	if r.BystanderP99 != nil && *r.BystanderP99 >= milliseconds(bystanderLimit) {
		text := fmt.Sprintf("250 ms: p99 of the markets that did not move was %.0f ms, in the worst second after a fault", *r.BystanderP99)
		misses = append(misses, miss{text, r.Strict})
	}
	if r.HaltMS != nil && *r.HaltMS > milliseconds(r.haltTarget) {
		misses = append(misses, miss{fmt.Sprintf("%v: the halt was acknowledged after %.0f ms", r.haltTarget, *r.HaltMS), r.Strict})
	}
	if r.settles && r.Payouts != nil && r.Payouts.Took > payoutsLimit.Seconds() {
		misses = append(misses, miss{fmt.Sprintf("20 s: paying the winners took %.1f s", r.Payouts.Took), r.Strict})
	}
	if r.oneMarket && r.All != nil && r.All.P999 > milliseconds(oneMarketLimit) {
		misses = append(misses, miss{fmt.Sprintf("%s: p99.9 on the one market was %.0f ms", spell(oneMarketLimit), r.All.P999), r.Strict})
	}
	if r.Day != nil {
		for _, text := range r.Day.misses(r.Faults) {
			misses = append(misses, miss{text, r.Strict})
		}
	}
	if r.Tail != nil {
		for _, text := range r.Tail.misses() {
			misses = append(misses, miss{text, r.Strict})
		}
	}
	for _, text := range slices.Concat(r.Season.misses(), r.Surge.misses(r.Handovers)) {
		misses = append(misses, miss{text, r.Strict})
	}
	if r.Feed != nil {
		for _, text := range r.Feed.misses() {
			misses = append(misses, miss{text, r.Strict})
		}
	}
	return misses
}

// listMisses sets Missed, once every figure is in.
func (r *Report) listMisses() {
	r.Missed = []string{} // An empty list, and not null, in JSON.
	for _, m := range r.misses() {
		r.Missed = append(r.Missed, m.text)
	}
}

// Err returns nil if the drill passed, and otherwise every reason why it did not.
// A request that got no answer is judged by its wait, like any other.
func (r *Report) Err() error {
	reasons := slices.Clone(r.Failures)
	if r.Audit != nil {
		reasons = append(reasons, r.Audit.Wrongs()...)
	}
	for _, m := range r.misses() {
		if m.fails {
			reasons = append(reasons, "missed "+m.text)
		}
	}
	if len(reasons) == 0 {
		return nil
	}
	return errors.New(strings.Join(reasons, "; "))
}

// verdict sums up a drill that passed.
func (r *Report) verdict() string {
	if len(r.Missed) == 0 && r.Unanswered == 0 {
		return "every answer was right, and no limit on time was missed"
	}
	verdict := "every answer was right, and nothing waited over 10 s while a safe majority existed"
	if r.Unanswered > 0 {
		verdict += fmt.Sprintf(", but %d requests got no answer for want of one", r.Unanswered)
	}
	return verdict
}

func milliseconds(d time.Duration) float64 { return d.Seconds() * 1000 }
