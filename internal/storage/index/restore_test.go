package index

import (
	"errors"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/kestrel-odds/homeward/internal/core/ledger"
	"github.com/kestrel-odds/homeward/internal/storage/files/memfs"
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
			d := newDisk(t, 0)
			x, _ := d.start()
			d.grow(x, mergeWidth+2, 100)
			d.log = c.log
			x, last := d.start()
			if last != c.want || len(d.files()) != len(x.runs) {
				t.Fatalf("restored entry %d, want %d, and no other file", last, c.want)
			}
			must(t, findAll(t, x, last))
		})
	}
}

func TestARunOfAnotherIndexIsNotChained(t *testing.T) {
	ours, theirs := newDisk(t, 0), newDisk(t, 1)
	x, _ := ours.start()
	y, _ := theirs.start()
	ours.grow(x, 3, 100)
	theirs.grow(y, 3, 100)
	ours.write(x.runs[1].path, theirs.files()[theirs.fs.Files(y.dir)[1]])
	if _, last := ours.start(); last != 100 {
		t.Fatalf("restored entry %d, past a run whose hashes have another salt", last)
	}
}

func TestAFailureElsewhereCostsNoRun(t *testing.T) {
	d := newDisk(t, 0)
	x, _ := d.start()
	d.grow(x, 2, 100)

	d.log.err = errors.New("the log cannot be read")
	if _, err := d.open().Restore(); !errors.Is(err, d.log.err) {
		t.Fatalf("got %v, want the log's error", err)
	}
	d.log.err = nil

	d.fs.Intercept(func(op memfs.Op) error {
		if strings.HasSuffix(op.Path, ".run") {
			return syscall.EMFILE
		}
		return nil
	})
	if _, err := d.open().Restore(); !errors.Is(err, syscall.EMFILE) {
		t.Fatalf("got %v, want the system's error", err)
	}
	d.fs.Intercept(nil)

	if _, last := d.start(); last != 200 {
		t.Fatalf("restored entry %d, want all 200", last)
	}
}

func TestAnIndexWhoseFolderIsLostIsDamaged(t *testing.T) {
	d := newDisk(t, 0)
	x, _ := d.start()
	d.grow(x, 1, 100)
	must(t, d.fs.RemoveAll(x.dir))
	if d.grow(x, 1, 100); !errors.Is(x.err, ErrDamaged) {
		t.Errorf("it fails with %v, after which its node would not start again", x.err)
	}
}

func TestARunOfFormat3IsKeptUnlessItsStateHasHoldings(t *testing.T) {
	d := newDisk(t, 0)
	x, _ := d.start()
	d.grow(x, 1, 100)
	must(t, x.Checkpoint(ledger.Checkpoint{Applied: 200, State: []byte("\x00\x07north.m\x03ana\x0a")}))
	d.tasks.Advance(time.Minute)
	files := d.files()
	for _, r := range x.runs {
		old := r.footer
		old.version = 3
		d.write(r.path, append(files[r.path][:r.footerAt()], old.encode()...))
	}
	x, last := d.start()
	if last != 100 {
		t.Fatalf("restored entry %d, want 100", last)
	}
	must(t, findAll(t, x, last))
}
