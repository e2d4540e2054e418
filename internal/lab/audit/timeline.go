package audit

import (
	"cmp"
	"slices"
	"sort"
	"sync"
	"time"

	"github.com/kestrel-odds/homeward/internal/lab/history"
)

// progress is how far a book is known to have got.
type progress struct{ position, epoch uint64 }

func (p progress) atLeast(q progress) progress {
	return progress{max(p.position, q.position), max(p.epoch, q.epoch)}
}

func (p progress) atMost(q progress) progress {
	return progress{min(p.position, q.position), min(p.epoch, q.epoch)}
}

// shown returns the progress that an answer proves.
func (b *book) shown(r *request) progress {
	switch {
	case r.Book() != b.Book:
		return b.shownByMarket(&r.Record)
	case r.Op == history.ReadOwner:
		return progress{r.View.Position, r.View.Epoch}
	case r.Op == history.ReadLocal:
		// A replica may have heard of an epoch in which nobody has been elected yet.
		return progress{position: r.View.Position}
	default:
		return progress{r.Record.Position, r.Record.Epoch}
	}
}

// timeline says how far clients knew a book to have got, at any moment. Every
// promise about real time comes down to comparing something with it.
type timeline struct {
	byMachine []steps
	merged    steps // Empty if there is only one machine.
	skew      time.Duration
}

func (b *book) newTimeline() timeline {
	machines := len(b.sent.offsets)
	t := timeline{byMachine: make([]steps, machines), skew: b.skew}
	var mu sync.Mutex
	inShares(len(b.requests), func(from, to int) {
		share := make([]steps, machines)
		for r := range b.sent.at(b.requests[from:to]) {
			if r.Result == history.OK {
				share[r.machine] = append(share[r.machine], step{r.Answered, b.shown(r)})
			}
		}
		for i := range share {
			news := share[i].rising() // What is no news to a share is none to the whole.
			mu.Lock()
			t.byMachine[i] = append(t.byMachine[i], news...)
			mu.Unlock()
		}
	})
	for i := range t.byMachine {
		t.byMachine[i] = t.byMachine[i].rising()
	}
	if machines > 1 {
		t.merged = slices.Concat(t.byMachine...).rising()
	}
	return t
}

// knownBefore returns what had certainly been answered before a request was sent.
func (t timeline) knownBefore(r *request) progress {
	return t.byMachine[r.machine].before(r.Sent).atLeast(t.merged.before(r.Sent - t.skew))
}

type step struct {
	at time.Duration
	progress
}

type steps []step

// rising sorts the steps by time, and keeps those that bring news.
func (s steps) rising() steps {
	slices.SortFunc(s, func(a, b step) int { return cmp.Compare(a.at, b.at) })
	var known progress
	kept := s[:0]
	for _, next := range s {
		if news := known.atLeast(next.progress); news != known {
			known = news
			kept = append(kept, step{next.at, known})
		}
	}
	return kept
}

func (s steps) before(t time.Duration) progress {
	n := sort.Search(len(s), func(i int) bool { return s[i].at >= t })
	if n == 0 {
		return progress{}
	}
	return s[n-1].progress
}
