package keyed

// Lookahead fetches the cache lines of a run of items while earlier ones are being worked on. A [Prefetcher] overlaps
// misses only with each other, and a processor has room for about twenty at a time. This overlaps them with the work too.
type Lookahead struct {
	lines []*byte
	ends  []int // Of each item's.
	asked int   // Lines.
}

// Reset forgets the last run.
func (l *Lookahead) Reset() {
	clear(l.lines)
	l.lines, l.ends, l.asked = l.lines[:0], l.ends[:0], 0
}

// Add notes a cache line that the present item needs.
func (l *Lookahead) Add(line *byte) { l.lines = append(l.lines, line) }

// EndItem goes on to the next.
func (l *Lookahead) EndItem() { l.ends = append(l.ends, len(l.lines)) }

// Through asks for the lines of the items up to one, which may be beyond the last. It does not wait for them.
func (l *Lookahead) Through(item int) {
	if l.asked == len(l.lines) {
		return
	}
	if end := l.ends[min(item, len(l.ends)-1)]; end > l.asked {
		hint(l.lines[l.asked:end])
		l.asked = end
	}
}
