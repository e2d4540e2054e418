package index

import (
	"errors"
	"os"
	"syscall"
	"testing"
)

func TestOnlyRunsOfThisLogAreRestored(t *testing.T) {
	laterEpoch, otherData := entryAt(500), entryAt(400)
	laterEpoch.Epoch, otherData.Data = 2, []byte("other")
	for name, c := range map[string]struct {
		log  fakeLog
		want uint64
	}{
		"the same log":               {fakeLog{last: 600}, 600},
		"an older log":               {fakeLog{last: 599}, 500},
		"an empty log":               {fakeLog{}, 0},
		"a log with another tail":    {fakeLog{last: 900, fork: 500, other: laterEpoch}, 400},
		"the log of another cluster": {fakeLog{last: 900, fork: 1, other: otherData}, 0},
	} {
		t.Run(name, func(t *testing.T) {
			d := newDisk(t)
			x, _ := d.start()
			d.grow(x, mergeWidth+2, 100)
			d.log = c.log
			x, last := d.start()
			if last != c.want || len(contentsOf(t, x.dir)) != len(x.runs) {
				t.Fatalf("restored entry %d, want %d, and no other file", last, c.want)
			}
			must(t, findAll(t, x, last))
		})
	}
}

func TestARunOfAnotherIndexIsNotChained(t *testing.T) {
	ours, theirs := newDisk(t), newDisk(t)
	x, _ := ours.start()
	y, _ := theirs.start()
	ours.grow(x, 3, 100)
	theirs.grow(y, 3, 100)
	must(t, os.Rename(y.runs[1].path, x.runs[1].path))
	if _, last := ours.start(); last != 100 {
		t.Fatalf("restored entry %d, past a run whose hashes have another seed", last)
	}
}

func TestAFailureElsewhereCostsNoRun(t *testing.T) {
	d := newDisk(t)
	x, _ := d.start()
	d.grow(x, 2, 100)

	d.log.err = errors.New("the log cannot be read")
	if _, err := d.boot().Restore(); !errors.Is(err, d.log.err) {
		t.Fatalf("got %v, want the log's error", err)
	}
	d.log.err = nil

	path, kept := x.runs[0].path, d.dir+".kept"
	must(t, errors.Join(os.Rename(path, kept), os.Symlink(path, path)))
	if _, err := d.boot().Restore(); !errors.Is(err, syscall.ELOOP) {
		t.Fatalf("got %v, want the system's error", err)
	}
	must(t, os.Rename(kept, path))

	if _, last := d.start(); last != 200 {
		t.Fatalf("restored entry %d, want all 200", last)
	}
}
