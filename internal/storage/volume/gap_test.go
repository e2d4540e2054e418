package volume

import (
	"bytes"
	"errors"
	"slices"
	"testing"

	"github.com/kestrel-odds/homeward/internal/core/shardlog"
)

func TestASkippedEntryCostsNoOther(t *testing.T) {
	const every = 5
	log, file := upgradedLog(1003), new(bytes.Buffer)
	w := NewWriter(file, testShard, shardlog.Root, false)
	for _, e := range log.Entries {
		if e.Index%every == 0 {
			w.Skip(e.Index)
		} else {
			must(t, w.Add(e))
		}
	}
	must(t, w.Close())
	r := open(t, file.Bytes())
	for _, e := range log.Entries {
		switch got, err := r.Entries(e.Index, e.Index+1, 0); {
		case e.Index%every == 0 && errors.Is(err, ErrCorrupt):
		case err != nil || got[0].Point != e.Point || !bytes.Equal(got[0].Data, e.Data):
			t.Fatalf("entry %d reads back as %v, with error %v", e.Index, got, err)
		default:
			wantPicks(t, r, e)
		}
	}
	if r.End != log.End() || r.Scrub().Run() == nil {
		t.Errorf("it ends at %v, or passes for sound", r.End)
	}
}

func TestEpochsAreFoundAroundAHoleOrNotAtAll(t *testing.T) {
	var entries []shardlog.Entry
	for at := shardlog.Root; at.Index < 40; at = entries[at.Index].Place() {
		entries = append(entries, shardlog.Link(at, at.Epoch, nil))
		if at.Index%10 == 0 {
			entries[at.Index] = shardlog.Link(at, at.Epoch+1, nil)
		}
	}
	want := []shardlog.Point{entries[0].Point, entries[10].Point, entries[20].Point, entries[30].Point}
	for lost := uint64(1); lost < 40; lost++ {
		file := new(bytes.Buffer)
		w := NewWriter(file, testShard, shardlog.Root, false)
		for _, e := range entries {
			if e.Index == lost {
				w.Skip(lost)
			} else {
				must(t, w.Add(e))
			}
		}
		must(t, w.Close())
		got, err := open(t, file.Bytes()).Epochs(w.End.Point)
		if inDoubt := lost%10 <= 1; inDoubt != (err != nil) || !inDoubt && !slices.Equal(got, want) {
			t.Errorf("without entry %d, it finds %v, with error %v", lost, got, err)
		}
	}
}
