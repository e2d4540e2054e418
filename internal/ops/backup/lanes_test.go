package backup

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/kestrel-odds/homeward/internal/core/shardlog"
)

func TestLanesRunSideBySideAndEachInOrder(t *testing.T) {
	l, met := newLanes(2), make(chan struct{})
	var done [2][]int
	must(t, l.add(0, 0, func() error { <-met; return nil })) // It ends only once the other lane has run.
	for i := range 100 {
		must(t, l.add(i%2, 0, func() error { done[i%2] = append(done[i%2], i); return nil }))
	}
	must(t, l.add(1, 0, func() error { close(met); return nil }))
	if must(t, l.wait()); len(done[0])+len(done[1]) != 100 || !slices.IsSorted(done[0]) || !slices.IsSorted(done[1]) {
		t.Errorf("the tasks ran as %v", done)
	}
}

func TestLanesReportTheFailureThatComesFirstInTheBackup(t *testing.T) {
	l, failed, first := newLanes(2), make(chan struct{}), errors.New("first")
	_ = l.add(0, 0, func() error { <-failed; return first })
	_ = l.add(1, 0, func() error { defer close(failed); return errors.New("second") })
	_ = l.add(0, 2*maxLaneBytes, func() error { t.Error("a task ran after one in its lane had failed"); return nil })
	if err := l.wait(); err != first {
		t.Errorf("got %v", err)
	}
}

func TestReadingAheadGivesEachEntryUpToTheFirstFailure(t *testing.T) {
	const entries = 20_000 // Several bundles.
	unread, unwanted := errors.New("unread"), errors.New("unwanted")
	for last, want := range map[uint64]error{1: unwanted, entries / 2: unwanted, entries: unwanted, entries + 1: unread} {
		var seen uint64
		err := readAhead(func(visit func(shardlog.Entry) error) error {
			var e shardlog.Entry
			for e.Index = 1; e.Index <= entries; e.Index++ {
				e.Data = fmt.Append(e.Data[:0], e.Index)
				if err := visit(e); err != nil {
					return err
				}
			}
			return unread
		}, func(e shardlog.Entry) error {
			if seen++; string(e.Data) != fmt.Sprint(seen) {
				t.Fatalf("entry %d is %q", seen, e.Data)
			} else if seen == last {
				return unwanted
			}
			return nil
		})
		if err != want || seen != min(last, entries) {
			t.Errorf("to stop at %d: saw %d, with error %v", last, seen, err)
		}
	}
}
