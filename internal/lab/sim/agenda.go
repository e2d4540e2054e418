package sim

import "time"

// agenda is a heap of things to do, by time and then by order of arrival. Most
// of a run's steps pass through it, so it does without container/heap's boxing.
type agenda struct {
	items []item
	count uint64
}

type item struct {
	at    time.Duration
	order uint64
	do    func()
}

func (a *item) before(b *item) bool { return a.at < b.at || a.at == b.at && a.order < b.order }

func (a *agenda) push(at time.Duration, do func()) {
	a.count++
	a.items = append(a.items, item{at, a.count, do})
	for h, i := a.items, len(a.items)-1; i > 0 && h[i].before(&h[(i-1)/2]); i = (i - 1) / 2 {
		h[i], h[(i-1)/2] = h[(i-1)/2], h[i]
	}
}

func (a *agenda) pop() item {
	first, last := a.items[0], len(a.items)-1
	a.items[0] = a.items[last]
	a.items = a.items[:last]
	for h, i, child := a.items, 0, 1; child < last; i, child = child, 2*child+1 {
		if child+1 < last && h[child+1].before(&h[child]) {
			child++
		}
		if !h[child].before(&h[i]) {
			break
		}
		h[i], h[child] = h[child], h[i]
	}
	return first
}
