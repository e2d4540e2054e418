package load

import (
	"slices"

	"github.com/kestrel-odds/homeward/internal/lab/history"
)

// changes chooses the version that each of a sender's reopens names: the newest
// among the answers to the earlier changes of its market or account. If a stop overtook
// a reopen, and so is still in force, it names that stop. Only the goroutine that sends the rows uses it.
type changes struct {
	last map[history.Book]*change
	// before holds the change that preceded each key's first row. A row that
	// repeats the key is a retry, so it names the same version.
	before map[history.Key]*change
}

// change is a suspension, reopen or close on its way.
type change struct {
	named    uint64      // The version that its request names.
	answered chan uint64 // Receives the version in its record, or zero if it got none.

	settled chan struct{} // Closed once it and all of the market's earlier changes have ended.
	newest  uint64        // The newest version among their records.
	stops   []uint64      // The versions of those that no reopen has named, in order.
}

func newChanges() changes {
	return changes{last: map[history.Book]*change{}, before: map[history.Key]*change{}}
}

// send dispatches a suspension or a close at once. A reopen waits for the market's
// earlier changes in a goroutine of its own, so that it holds up no other row.
func (cs changes) send(r *request, dispatch func(*request)) {
	earlier := cs.last[r.Book()]
	c := &change{answered: make(chan uint64, 1), settled: make(chan struct{})}
	r.change, cs.last[r.Book()] = c, c
	basis, retry := cs.before[r.Key]
	if !retry {
		basis, cs.before[r.Key] = earlier, earlier
	}
	stops := r.op != history.Reopen && !retry
	settle := func() {
		version := <-c.answered
		if c.newest = max(version, earlier.wait()); earlier != nil {
			c.stops = slices.DeleteFunc(slices.Clone(earlier.stops), func(stop uint64) bool { return stop == c.named })
		}
		if stops && version != 0 {
			c.stops = append(c.stops, version)
			slices.Sort(c.stops)
		}
		close(c.settled)
	}
	if r.op != history.Reopen {
		dispatch(r)
		go settle()
		return
	}
	go func() {
		earlier.wait()
		if c.named = basis.wait(); basis != nil && len(basis.stops) > 0 {
			c.named = basis.stops[len(basis.stops)-1]
		}
		dispatch(r)
		settle()
	}()
}

// version returns the version that c's request names, or zero if c is nil.
func (c *change) version() uint64 {
	if c == nil {
		return 0
	}
	return c.named
}

// wait returns the market's newest version once c has settled. A nil change
// stands for the market's creation, which is version 1.
func (c *change) wait() uint64 {
	if c == nil {
		return 1
	}
	<-c.settled
	return c.newest
}
