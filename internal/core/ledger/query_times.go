package ledger

import (
	"slices"
	"sort"

	"github.com/kestrel-odds/homeward/internal/core/schema"
)

// selection says which of a statement's entries a query wants. The zero value is all, oldest first.
type selection struct {
	newestFirst   bool
	since, before schema.Micros // Zero is no bound.
}

// For completes a Statement that has just been made for a Read, with that one's order and times, and with the account's limits.
func (q *Query) For(req *schema.Request, now func() schema.Micros) *Query {
	q.selection = selection{req.NewestFirst, req.Since, req.Until}
	q.view.Limits = q.ledger.Funds.Limits(req.Account, now)
	return q
}

// narrow turns a selection into the positions of its page. Times never decrease along a statement, so it bisects.
func (q *Query) narrow() error {
	after, last := q.after, q.head.position
	if q.newestFirst && q.after != 0 {
		after, last = 0, min(last, q.after-1)
	}
	var err error
	if q.since != 0 {
		after, err = q.lastBefore(q.since, after, last)
	}
	if q.before != 0 && err == nil {
		last, err = q.lastBefore(q.before, after, last)
	}
	if err != nil {
		return err
	}
	length := min(last-min(after, last), uint64(q.limit))
	if q.newestFirst {
		after = last - length
	}
	q.after, q.limit, q.narrowed = after, int(length), true
	return nil
}

// lastBefore returns the last position up to last whose entry is earlier than t, or after if none beyond that is.
// It probes only anchors, each of which costs one lookup and one read, and then reads the entries between two of them.
func (q *Query) lastBefore(t schema.Micros, after, last uint64) (_ uint64, err error) {
	const every = statementAnchorEvery
	for after < last {
		first, final := after/every+1, (last-1)/every // The anchors that lie between.
		if first > final {
			break
		}
		middle := (first + final) / 2 * every
		probe, err := q.entries(middle-1, 1)
		if err != nil {
			return 0, err
		}
		if probe[0].DecidedAt < t {
			after = middle
		} else {
			last = middle - 1
		}
	}
	if after >= last {
		return after, nil
	}
	rest, err := q.entries(after, last-after)
	return after + uint64(sort.Search(len(rest), func(i int) bool { return rest[i].DecidedAt >= t })), err
}

// entries reads some entries after a position, and leaves the query's own page alone.
func (q *Query) entries(after, count uint64) ([]schema.Record, error) {
	own, pauseEvery := q.after, q.pauseEvery
	defer func() { q.after, q.pauseEvery, q.page = own, pauseEvery, nil }()
	q.after, q.pauseEvery = after, 0
	err := q.fill(count)
	return q.page, err
}

// ordered returns a page that is full, in the order that was asked for.
func (q *Query) ordered() []schema.Record {
	if q.newestFirst {
		slices.Reverse(q.page)
	}
	return q.page
}
