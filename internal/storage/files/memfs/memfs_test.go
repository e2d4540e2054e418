package memfs

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/kestrel-odds/homeward/internal/storage/files"
)

func seeded(seed uint64) *FS { return New(rand.New(rand.NewPCG(seed, 0))) }

func must(t *testing.T, errs ...error) {
	t.Helper()
	if err := errors.Join(errs...); err != nil {
		t.Fatal(err)
	}
}

// sectors returns a sector full of each letter.
func sectors(letters string) (b []byte) {
	for _, c := range []byte(letters) {
		b = append(b, bytes.Repeat([]byte{c}, SectorBytes)...)
	}
	return b
}

func write(f files.File, sector int64, letters string) error {
	_, err := f.WriteAt(sectors(letters), sector*SectorBytes)
	return err
}

// put durably creates a file in the root.
func put(t *testing.T, m *FS, path, letters string) files.File {
	t.Helper()
	f, err := m.Create(path)
	must(t, err)
	must(t, write(f, 0, letters), f.Sync(), m.SyncDir("/"))
	return f
}

// describe gives each file's path and the first letter of each sector: 0 for zeros, ! if it is bad.
func describe(m *FS) string {
	var all []string
	for _, path := range m.Files("/") {
		f, _ := m.Open(path)
		text := path + "="
		for b, offset := []byte{0}, int64(0); ; offset += SectorBytes {
			if _, err := f.ReadAt(b, offset); err == io.EOF {
				break
			} else if err != nil {
				b[0] = '!'
			}
			text += strings.ReplaceAll(string(b), "\x00", "0")
		}
		all = append(all, text)
		_ = f.Close()
	}
	return strings.Join(all, " ")
}

// expectOutcomes requires that power cuts leave every one of want, and nothing else.
func expectOutcomes(t *testing.T, m *FS, want ...string) {
	t.Helper()
	got := make(map[string]bool)
	for range 500 {
		got[describe(m.AfterPowerLoss(0.5))] = true
	}
	for _, outcome := range want {
		if !got[outcome] {
			t.Errorf("no power cut left %q", outcome)
		}
		delete(got, outcome)
	}
	for outcome := range got {
		t.Errorf("a power cut left %q", outcome)
	}
	if durable := describe(m.Durable()); durable != want[0] {
		t.Errorf("%q is durable, want %q", durable, want[0])
	}
}

func TestPowerLossKeepsAnySubsetOfDirtySectors(t *testing.T) {
	m := seeded(1)
	f := put(t, m, "/f", "ab")
	must(t, write(f, 1, "xyz"), f.WriteBack())
	expectOutcomes(t, m, "/f=ab", "/f=ax", "/f=aby", "/f=axy", "/f=ab00", "/f=ax00", "/f=aby0", "/f=axy0", "/f=ab0z", "/f=ax0z", "/f=abyz", "/f=axyz")
	must(t, f.SyncData())
	expectOutcomes(t, m, "/f=axyz")

	f, err := m.Create("/f")
	must(t, err, write(f, 0, "n"))
	expectOutcomes(t, m, "/f=axyz", "/f=", "/f=0", "/f=n")
}

func TestNamesAndDataAreSyncedApart(t *testing.T) {
	m := seeded(1)
	must(t, m.MkdirAll("/d"))
	f, err := m.Create("/d/f")
	must(t, err, write(f, 0, "a"), f.Sync(), m.SyncDir("/d"))
	expectOutcomes(t, m, "", "/d/f=a")
	must(t, m.SyncDir("/"), m.Remove("/d/f"))
	_, err = m.Create("/d/g")
	must(t, err)
	expectOutcomes(t, m, "/d/f=a", "", "/d/f=a /d/g=", "/d/g=")
}

func TestARenameIsAtomicButDoesNotSyncItsFile(t *testing.T) {
	m := seeded(1)
	put(t, m, "/old", "a")
	must(t, write(put(t, m, "/new", ""), 0, "b"), m.Rename("/new", "/old"))
	expectOutcomes(t, m, "/new= /old=a", "/new=0 /old=a", "/new=b /old=a", "/old=", "/old=0", "/old=b")
}

func TestAFailedSyncIsNotMadeGoodByASecond(t *testing.T) {
	lost := 0
	for seed := range uint64(20) {
		m := seeded(seed)
		f := put(t, m, "/f", "a")
		must(t, write(f, 0, "b"))
		m.Intercept(func(Op) error { return syscall.EIO })
		if err := f.Sync(); !errors.Is(err, syscall.EIO) {
			t.Fatalf("got %v", err)
		}
		m.Intercept(nil)
		if must(t, f.Sync()); describe(m) != "/f=b" {
			t.Fatalf("reads see %s", describe(m))
		}
		if describe(m.AfterPowerLoss(1)) == "/f=a" {
			lost++
		}
		must(t, write(f, 0, "b"), f.Sync())
		expectOutcomes(t, m, "/f=b")
	}
	if lost == 0 || lost == 20 {
		t.Errorf("%d of 20 failed syncs lost their data", lost)
	}
}

func TestAKillKeepsTheCacheAndEndsTheProcess(t *testing.T) {
	m := seeded(1)
	f := put(t, m, "/f", "a")
	_, err := m.Lock("/f")
	must(t, err)
	m.HaltAfter(1)
	must(t, write(f, 0, "b"))
	for _, err := range []error{f.Sync(), write(f, 0, "c"), m.Remove("/f")} {
		if !errors.Is(err, ErrHalted) || !m.Halted() {
			t.Fatalf("after the halt, got %v", err)
		}
	}
	next := m.Kill()
	if _, err := next.Lock("/f"); err != nil || describe(next) != "/f=b" {
		t.Fatalf("the next process finds %s, and %v", describe(next), err)
	}
	expectOutcomes(t, next, "/f=a", "/f=b")
}

func TestCopiesAreIndependent(t *testing.T) {
	m := seeded(1)
	f := put(t, m, "/f", "ab")
	must(t, write(f, 1, "c"))
	clone, durable, snapshot := m.Clone(), m.Durable(), m.DurableFiles(nil, "/")[0]
	g, err := clone.OpenReadWrite("/f")
	must(t, err, write(g, 2, "y"), g.Sync(), write(f, 2, "x"), f.Sync(), m.FlipBit("/f", 0, 1), m.Rename("/f", "/g"))
	for want, disk := range map[string]*FS{"/g=ccx": m, "/f=acy": clone, "/f=ab": durable} {
		if got := describe(disk); got != want {
			t.Errorf("got %s, want %s", got, want)
		}
	}
	if offset, differ := snapshot.Compare(&clone.DurableFiles(nil, "/")[0]); !differ || offset != SectorBytes {
		t.Errorf("the snapshot differs from the clone at %d (%t)", offset, differ)
	}
}

func TestABadSectorLastsUntilAllOfItIsWritten(t *testing.T) {
	m := seeded(1)
	put(t, m, "/f", "abc")
	must(t, m.FailReads("/f", SectorBytes+9, 1))
	m = m.PowerCut()
	f, err := m.OpenReadWrite("/f")
	must(t, err)
	n, readErr := f.ReadAt(make([]byte, 3*SectorBytes), 0)
	if _, err := f.WriteAt([]byte("x"), SectorBytes); n != SectorBytes || !errors.Is(readErr, syscall.EIO) || !errors.Is(err, syscall.EIO) {
		t.Fatalf("read %d bytes and %v, and a partial write got %v", n, readErr, err)
	}
	must(t, write(f, 1, "x"))
	expectOutcomes(t, m, "/f=a!c", "/f=axc")
}

func TestSpaceComesBackWhenARemovedFileIsClosed(t *testing.T) {
	m := seeded(1)
	m.SetCapacity(4 * SectorBytes)
	expectFree := func(m *FS, sectors uint64) {
		t.Helper()
		if free, _, err := m.Space("/"); err != nil || free != sectors*SectorBytes {
			t.Fatalf("%d bytes are free, want %d sectors (%v)", free, sectors, err)
		}
	}
	f, g := put(t, m, "/f", "abc"), put(t, m, "/g", "")
	if err := write(g, 0, "xy"); !errors.Is(err, syscall.ENOSPC) || describe(m) != "/f=abc /g=x" {
		t.Fatalf("got %v, and %s", err, describe(m))
	}
	must(t, write(f, 0, "d"), m.Remove("/f"))
	expectFree(m, 0)
	expectFree(m.Clone(), 3)
	expectFree(m.Durable(), 1)
	must(t, f.Close())
	expectFree(m, 3)
}

// Random calls must have the same results here as on the real file system.
func TestItBehavesAsTheOperatingSystemDoes(t *testing.T) {
	for seed := range uint64(20) {
		m, root := seeded(seed), t.TempDir()
		must(t, m.MkdirAll(root))
		real, simulated := exercise(files.OS, root, seed), exercise(m, root, seed)
		for i := range real {
			if real[i] != simulated[i] {
				t.Fatalf("seed %d, call %d:\nreal:      %.200s\nsimulated: %.200s", seed, i, real[i], simulated[i])
			}
		}
	}
}

func exercise(fsys files.FS, root string, seed uint64) (results []string) {
	rng := rand.New(rand.NewPCG(seed, 1))
	path := func() string {
		return filepath.Join(root, []string{"a", "b", "c", "a/a", "a/b", "b/a", "a/a/a"}[rng.IntN(7)])
	}
	note := func(call, path string, value any, err error) {
		results = append(results, fmt.Sprint(call, " ", path, " ", err == nil, err == io.EOF, errors.Is(err, fs.ErrNotExist), errors.Is(err, files.ErrLocked), value))
	}
	var open []files.File
	for range 300 {
		switch p, n := path(), rng.IntN(14); {
		case n == 0:
			note("mkdir", p, nil, fsys.MkdirAll(p))
		case n == 1:
			note("remove", p, nil, fsys.Remove(p))
		case n == 2 && rng.IntN(4) == 0:
			note("remove all", p, nil, fsys.RemoveAll(p))
		case n == 3:
			note("rename", p, nil, fsys.Rename(p, path()))
		case n == 4:
			names, err := fsys.List(p)
			note("list", p, names, err)
		case n == 5:
			held, err := fsys.Lock(p)
			if note("lock", p, nil, err); err == nil {
				_, err = fsys.Lock(p)
				note("lock again", p, held.Close(), err)
			}
		case n < 9:
			f, err := []func(string) (files.File, error){fsys.Create, fsys.OpenReadWrite}[n%2](p)
			if note("open", p, nil, err); err == nil {
				defer f.Close()
				open = append(open, f)
			}
		case len(open) > 0:
			f, b, offset := open[rng.IntN(len(open))], bytes.Repeat([]byte{byte(rng.IntN(3))}, 1+rng.IntN(1200)), rng.Int64N(1500)
			do := []func() (int, error){
				func() (int, error) { return f.WriteAt(b, offset) }, func() (int, error) { return f.Write(b) },
				func() (int, error) { return f.ReadAt(b, offset) }, func() (int, error) { return f.Read(b) },
			}
			which := rng.IntN(len(do))
			count, err := do[which]()
			size, _ := f.Size()
			note("read or write", p, []any{which, count, size, b[:count]}, err)
		}
	}
	return results
}
