package index

import (
	"math"
	"slices"

	"github.com/kestrel-odds/homeward/internal/core/ledger"
)

// This file is the ledger.IndexReader, which any goroutine may call.

// Saved implements ledger.IndexReader.
func (x *shardIndex) Saved() uint64 {
	x.mu.Lock()
	defer x.mu.Unlock()
	return x.saved
}

// Links implements ledger.IndexReader.
func (x *shardIndex) Links(tag ledger.Tag, within ledger.Span, visit func(ledger.Link) bool) error {
	x.mu.Lock()
	links := x.recent.lookup(tag, nil)
	if x.saved < x.recent.after {
		links = x.previous.lookup(tag, links)
	}
	runs := x.runs
	err := x.pin(runs, within)
	x.mu.Unlock()
	if err != nil {
		return err
	}
	defer unpin(runs, within)

	more := true
	goOn := func(link ledger.Link) bool {
		more = !within.Contains(link.Entry) || visit(link)
		return more
	}
	err = x.seekIn(runs, within, (*footer).links, seek{
		starts:      []uint64{uint64(tag)},
		oldestFirst: true,
		visit:       func(_ uint64, value []byte) bool { return goOn(readLink(value)) },
	})
	if err != nil {
		return err // A later link is no answer: build 2920495c could decide a key twice, and the first record may be behind the damage.
	}
	for _, link := range slices.Backward(links) {
		if more && !goOn(link) {
			break
		}
	}
	return nil
}

// Tags implements ledger.IndexReader.
func (x *shardIndex) Tags(markets []ledger.Tag, within ledger.Span, visit func(ledger.Tag) bool) error {
	starts := make([]uint64, len(markets))
	for i, market := range markets {
		starts[i] = uint64(market)
	}
	return x.seekSaved(within, (*footer).links, seek{
		starts: starts, width: uint64(^ledger.Tag(math.MaxUint64).Market()),
		visit: func(key uint64, _ []byte) bool { return visit(ledger.Tag(key)) },
	})
}

// Rows implements ledger.IndexReader.
func (x *shardIndex) Rows(hash uint64, id string, within ledger.Span, visit func(value []byte) bool) error {
	return x.seekSaved(within, (*footer).rows, seek{
		starts: []uint64{hash},
		visit: func(_ uint64, row []byte) bool {
			rowID, value := readRow(row)
			return rowID != id || visit(value)
		},
	})
}

func (x *shardIndex) seekSaved(within ledger.Span, which func(*footer) tree, s seek) error {
	x.mu.Lock()
	runs := x.runs
	err := x.pin(runs, within)
	x.mu.Unlock()
	if err != nil {
		return err
	}
	defer unpin(runs, within)
	return x.seekIn(runs, within, which, s)
}

// seekIn makes the same seek in each run that overlaps a span, newest first unless the seek says otherwise.
func (x *shardIndex) seekIn(runs []*run, within ledger.Span, which func(*footer) tree, s seek) error {
	starts := s.starts
	for i, r := range runs {
		if !s.oldestFirst {
			r = runs[len(runs)-1-i]
		}
		if s.stopped || !r.overlaps(within) {
			continue
		}
		s.run, s.starts = r, starts
		if err := s.through(which(&r.footer)); err != nil {
			return r.markDamaged(err)
		}
	}
	return nil
}

// pin keeps the files of the runs that overlap a span open until unpin. The caller holds mu.
func (x *shardIndex) pin(runs []*run, within ledger.Span) error {
	if x.err != nil {
		return x.err
	}
	for _, r := range runs {
		if r.overlaps(within) {
			r.users.Add(1)
		}
	}
	return nil
}

func unpin(runs []*run, within ledger.Span) {
	for _, r := range runs {
		if r.overlaps(within) {
			r.release()
		}
	}
}
