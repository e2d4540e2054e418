package index

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/base/wire"
	"github.com/kestrel-odds/homeward/internal/core/ledger"
	"github.com/kestrel-odds/homeward/internal/core/ledger/ledgertest"
	"github.com/kestrel-odds/homeward/internal/core/shardlog"
	"github.com/kestrel-odds/homeward/internal/storage/background"
	"github.com/kestrel-odds/homeward/internal/storage/files/memfs"
)

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// disk is a simulated disk, and the store that has it open.
type disk struct {
	t      testing.TB
	luck   *rand.Rand
	fs     *memfs.FS
	tasks  *background.Manual
	tuning Tuning
	store  *Store
	log    fakeLog
	boots  topology.Boot
}

// fakeLog has every entry up to last. From fork on, unless that is zero, they
// are those of another history.
type fakeLog struct {
	last, fork uint64
	other      shardlog.Entry
	err        error
}

func (l fakeLog) Entries(lo, _ uint64, _ int) ([]shardlog.Entry, error) {
	if l.fork != 0 && lo >= l.fork {
		return []shardlog.Entry{l.other}, l.err
	}
	return []shardlog.Entry{entryAt(lo)}, l.err
}

func entryAt(index uint64) shardlog.Entry {
	return shardlog.Entry{Point: shardlog.Point{Index: index, Epoch: 1}, Data: wire.Uint(nil, index)}
}

const mergeWidth = 4

var allEntries = ledger.Span{First: 1, Last: math.MaxUint64}

func newDisk(t testing.TB, seed uint64) *disk {
	d := &disk{t: t, luck: rand.New(rand.NewPCG(seed, 3)), tuning: SmallTuning(), log: fakeLog{last: 1 << 39}}
	d.fs, d.tuning.MergeWidth = memfs.New(d.luck), mergeWidth
	return d
}

func (d *disk) close() {
	if d.store != nil {
		must(d.t, d.store.Close())
		d.store = nil
	}
}

func (d *disk) open() *shardIndex {
	d.close()
	d.tasks = new(background.Manual)
	d.boots++
	var err error
	d.store, err = Open("index", Options{FS: d.fs, Runner: d.tasks, Random: d.luck.Uint64, Seed: uint64(d.boots) << 32, Tuning: d.tuning})
	must(d.t, err)
	index, err := d.store.Shard(topology.Shard(topology.North, 1), shardlog.Stored{Last: d.log.last}, d.log)
	must(d.t, err)
	return index.(*shardIndex)
}

// Boot implements ledgertest.Disk. It follows a clean stop, a kill or a power cut.
func (d *disk) Boot() ledger.Index {
	switch d.luck.IntN(4) {
	case 0:
		d.fs, d.store = d.fs.PowerCut(), nil
	case 1, 2:
		d.fs, d.store = d.fs.Kill(), nil
	}
	x := d.open()
	must(d.t, errors.Join(d.fs.SyncDir("/"), d.fs.SyncDir("index")))
	return x
}

// Step implements ledgertest.Disk.
func (d *disk) Step() bool { return d.tasks.Step() }

func newTinyDisk(t *testing.T, seed, ignoredHashBits uint64) ledgertest.Disk {
	d := newDisk(t, seed)
	d.tuning.MergeWidth, d.tuning.MarketCacheBytes, d.tuning.IgnoredHashBits = 2+int(seed%3), 1+int(seed%2*2000), ignoredHashBits
	return d
}

func TestConformance(t *testing.T) { ledgertest.Run(t, newTinyDisk) }

func TestEarlyCheckpointsChangeNoRecord(t *testing.T) {
	for seed := range uint64(4) {
		ledgertest.Scenario{Seed: seed, Requests: 1500, MaxBatch: 1 + 3*int(seed), MaxJobs: 10 * int(seed), EarlyCheckpoints: true}.Run(t, newTinyDisk)
	}
}

func FuzzScenario(f *testing.F) {
	f.Add(uint64(7), uint8(2), uint8(100))
	f.Fuzz(func(t *testing.T, seed uint64, maxBatch, maxJobs uint8) {
		ledgertest.Scenario{Seed: seed, Requests: 1500, MaxBatch: 1 + int(maxBatch%20), MaxJobs: int(maxJobs)}.Run(t, newTinyDisk)
	})
}

func TestTheSameCallsWriteTheSameBytes(t *testing.T) {
	digests := func() (all []uint64) {
		var disks []*disk
		ledgertest.Scenario{Requests: 1000, MaxBatch: 3, MaxJobs: 10}.Run(t, func(t *testing.T, seed, _ uint64) ledgertest.Disk {
			disks = append(disks, newTinyDisk(t, seed, 0).(*disk))
			return disks[len(disks)-1]
		})
		for _, d := range disks {
			all = append(all, d.fs.Digest())
		}
		return all
	}
	if first, second := digests(), digests(); !slices.Equal(first, second) {
		t.Errorf("the disks hash to %x, and then to %x", first, second)
	}
}

// The tests below give entry n one link, under a tag made from n. Every tenth entry has a row too.
func tagOf(entry uint64) ledger.Tag { return ledger.Tag(rand.NewPCG(entry, 1).Uint64()) }

func linkOf(entry uint64) ledger.Link { return ledger.Link{Entry: entry, Previous: entry - 1} }

func rowOf(entry uint64) ledger.Row {
	return ledger.Row{Hash: uint64(tagOf(entry)), ID: fmt.Sprint("north.m", entry), Value: wire.Uint(nil, entry)}
}

// start opens the disk, and returns its index and the entry that it has reached.
func (d *disk) start() (*shardIndex, uint64) {
	x := d.open()
	restored, err := x.Restore()
	must(d.t, err)
	return x, restored.Applied
}

// checkpoint adds some entries, and begins to save them.
func (d *disk) checkpoint(x *shardIndex, entries uint64) {
	c := ledger.Checkpoint{Applied: x.recent.after + entries, State: []byte{0}}
	for entry := x.recent.after + 1; entry <= c.Applied; entry++ {
		if x.Add(tagOf(entry), linkOf(entry)); entry%10 == 0 {
			c.Rows = append(c.Rows, rowOf(entry))
		}
	}
	must(d.t, x.Checkpoint(c))
}

// grow adds some checkpoints, and lets the background finish with each.
func (d *disk) grow(x *shardIndex, checkpoints, entries uint64) {
	for range checkpoints {
		d.checkpoint(x, entries)
		d.tasks.Advance(time.Minute)
	}
}

// findAll looks up every entry up to last. Only an error excuses a miss.
func findAll(t *testing.T, x *shardIndex, last uint64) error {
	t.Helper()
	x.Publish()
	for entry := uint64(1); entry <= last; entry++ {
		var links []ledger.Link
		err := x.Links(tagOf(entry), allEntries, func(link ledger.Link) bool {
			links = append(links, link)
			return true
		})
		if err != nil {
			return err
		} else if !slices.Equal(links, []ledger.Link{linkOf(entry)}) {
			t.Fatalf("entry %d has links %v", entry, links)
		}
		row, found := rowOf(entry), false
		err = x.Rows(row.Hash, row.ID, allEntries, func(value []byte) bool {
			found = slices.Equal(value, row.Value)
			return false
		})
		if err != nil {
			return err
		} else if found != (entry%10 == 0 && entry <= x.Saved()) || found && !x.MayHaveRow(row.Hash) {
			t.Fatalf("entry %d has a row: %t", entry, found)
		}
	}
	return nil
}

// files returns the disk's contents by path.
func (d *disk) files() map[string][]byte {
	contents := map[string][]byte{}
	for _, path := range d.fs.Files("index") {
		f, err := d.fs.Open(path)
		must(d.t, err)
		contents[path], err = io.ReadAll(f)
		must(d.t, errors.Join(err, f.Close()))
	}
	return contents
}

func (d *disk) write(path string, content []byte) {
	f, err := d.fs.Create(path)
	must(d.t, err)
	_, err = f.Write(content)
	must(d.t, errors.Join(err, f.Close()))
}

func TestMergesKeepEveryLinkAndFewRuns(t *testing.T) {
	d := newDisk(t, 0)
	x, _ := d.start()
	d.grow(x, 16+4+1, 500) // The largest run has four levels.
	must(t, findAll(t, x, x.saved))
	if len(x.runs) != 3 || len(d.files()) != 3 {
		t.Fatalf("%d runs in %d files, want one of each tier", len(x.runs), len(d.files()))
	}
	x, last := d.start()
	if last != 21*500 {
		t.Fatalf("restored entry %d", last)
	}
	must(t, findAll(t, x, last))
}

func TestRunsWithoutItems(t *testing.T) {
	d := newDisk(t, 0)
	x, _ := d.start()
	for entry := range uint64(mergeWidth) {
		must(t, x.Checkpoint(ledger.Checkpoint{Applied: entry + 1, State: []byte{0}}))
		d.tasks.Advance(time.Minute)
	}
	x, last := d.start()
	if err := x.Links(1, allEntries, nil); last != mergeWidth || len(x.runs) != 1 || err != nil || x.MayHaveRow(1) {
		t.Fatalf("restored entry %d in %d runs, with error %v", last, len(x.runs), err)
	}
}

// A crash can keep any of the files that ever had a name, and a torn one that had not.
func TestAnySetOfFilesIsACheckpoint(t *testing.T) {
	d := newDisk(t, 0)
	x, _ := d.start()
	d.grow(x, 3, 100)
	ever := d.files()
	d.grow(x, 2, 100)
	maps.Copy(ever, d.files())
	paths := slices.Sorted(maps.Keys(ever)) // 0-100, 0-400, 100-200, 200-300, 400-500.

	for kept := range 1 << len(paths) {
		d.close()
		want := uint64(0)
		for i, path := range paths {
			must(t, d.fs.RemoveAll(path))
			d.write(tempPath(path), ever[path][:50])
			if s, _ := parseFileName(filepath.Base(path)); kept>>i&1 == 1 {
				d.write(path, ever[path])
				if s.after == want || s.after == 0 {
					want = s.last
				}
			}
		}
		x, last := d.start()
		if last != want || len(d.files()) != len(x.runs) {
			t.Fatalf("files %05b: restored entry %d, want %d, and no other file", kept, last, want)
		}
		must(t, findAll(t, x, last))
	}
}

func TestDamageIsNeverAMiss(t *testing.T) {
	const perRun, page = 100, minPageBytes
	d := newDisk(t, 0)
	x, _ := d.start()
	d.grow(x, 2, perRun)
	paths := d.fs.Files("index")
	other, sound := d.files()[paths[0]], d.files()[paths[1]]

	damaged := [][]byte{
		nil, sound[:len(sound)-1], sound[page:],
		slices.Concat(sound[page:2*page], sound[:page], sound[2*page:]),
		slices.Concat(other[:page], sound[page:]),
		other,
	}
	for at := len(sound) - 1; at >= 0; at -= 1 + (len(sound)-at)/32 { // Densest in the small parts at the end.
		flipped := slices.Clone(sound)
		flipped[at] ^= 1 << (at % 8)
		damaged = append(damaged, flipped)
	}
	for i, content := range damaged {
		d.close()
		d.write(paths[1], content)
		x, last := d.start()
		if err := findAll(t, x, last); errors.Is(err, ErrDamaged) {
			x, last = d.start()
		}
		if last != perRun || findAll(t, x, last) != nil {
			t.Fatalf("damage %d: the index is at entry %d, want it sound at %d", i, last, perRun)
		}
	}
}

func TestAMergeDoesNotLaunderDamage(t *testing.T) {
	d := newDisk(t, 0)
	x, _ := d.start()
	d.grow(x, mergeWidth-1, 300)
	must(t, d.fs.FlipBit(x.runs[1].path, minPageBytes+30, 0))
	d.grow(x, 1, 300)
	if len(x.runs) != mergeWidth || d.store.DamagedRuns() != 1 {
		t.Fatalf("the merge left %d runs, of which %d are known to be damaged", len(x.runs), d.store.DamagedRuns())
	}
	if err := findAll(t, x, x.saved); !errors.Is(err, ErrDamaged) {
		t.Fatalf("got error %v, want ErrDamaged", err)
	}
	if _, last := d.start(); last != 300 {
		t.Fatalf("restored entry %d, want the end of the last sound run", last)
	}
}

func TestASlowDiskPutsCheckpointsOffAndThenStopsTheLedger(t *testing.T) {
	d := newDisk(t, 0)
	x, _ := d.start()
	due, full := x.store.Tuning.CheckpointWork, x.store.Tuning.MaxWork
	if x.Due(due-1) || !x.Due(due) || x.Full(full) {
		t.Fatal("the first checkpoint is not due on time")
	}
	d.checkpoint(x, 20)
	must(t, findAll(t, x, 20))
	if x.Due(full) || x.Full(full-1) || !x.Full(full) {
		t.Fatal("the second checkpoint is not put off, or the ledger is not stopped at MaxWork")
	}
	if d.tasks.Advance(0); !x.Due(due) || x.Full(full) {
		t.Fatal("the index is still behind")
	}
}

func TestAFullDiskFailsTheIndexAndLeavesItsLastCheckpoint(t *testing.T) {
	const perRun = 100
	for name, c := range map[string]struct {
		refused span
		want    uint64
	}{
		"in a checkpoint": {span{3 * perRun, 4 * perRun}, 3 * perRun},
		"in a merge":      {span{0, 4 * perRun}, 4 * perRun},
	} {
		t.Run(name, func(t *testing.T) {
			d := newDisk(t, 0)
			x, _ := d.start()
			d.fs.Intercept(func(op memfs.Op) error {
				if op.Kind == memfs.OpWrite && strings.Contains(op.Path, c.refused.fileName()) {
					return syscall.ENOSPC
				}
				return nil
			})
			d.grow(x, mergeWidth, perRun)
			if err := x.Checkpoint(ledger.Checkpoint{}); !x.Due(0) || !errors.Is(err, syscall.ENOSPC) || errors.Is(err, ErrDamaged) {
				t.Fatalf("got %v, want a full disk, which is not damage", err)
			}
			if len(d.files()) != len(x.runs) {
				t.Fatalf("%d runs left %v", len(x.runs), d.fs.Files("index"))
			}
			x, last := d.start()
			if last != c.want {
				t.Fatalf("restored entry %d, want %d", last, c.want)
			}
			must(t, findAll(t, x, last))
		})
	}
}

func TestAReaderOutlivesAMergeAndNotTheStore(t *testing.T) {
	d := newDisk(t, 0)
	x, _ := d.start()
	d.grow(x, mergeWidth-1, 100)
	var markets []ledger.Tag
	for entry := range uint64(300) {
		markets = append(markets, tagOf(entry+1).Market())
	}
	slices.Sort(markets)
	seen, inputs := 0, x.runs
	must(t, x.Tags(markets, allEntries, func(ledger.Tag) bool {
		if seen++; seen == 1 {
			d.grow(x, 1, 100)
		}
		return true
	}))
	if err := inputs[0].verifyState(); seen != 300 || len(x.runs) != 1 || !errors.Is(err, os.ErrClosed) {
		t.Fatalf("saw %d tags, and left %d runs; reading a merged one gave %v", seen, len(x.runs), err)
	}
	d.close()
	if err := findAll(t, x, 1); !errors.Is(err, fs.ErrClosed) || len(d.files()) != 1 {
		t.Fatalf("after Close, a read gave %v and left %d files", err, len(d.files()))
	}
}

func TestCloseFinishesACheckpoint(t *testing.T) {
	d := newDisk(t, 0)
	x, _ := d.start()
	d.checkpoint(x, 100)
	if _, last := d.start(); last != 100 {
		t.Fatalf("restored entry %d", last)
	}
}

func TestErase(t *testing.T) {
	d := newDisk(t, 0)
	x, _ := d.start()
	d.grow(x, 1, 10)
	d.close()
	must(t, errors.Join(x.store.Erase(x.id), x.store.Erase(x.id)))
	if after, last := d.start(); last != 0 || after.salt == x.salt {
		t.Fatalf("restored entry %d, want an empty index with a new salt", last)
	}
}

func TestATableKeepsItsWidestValues(t *testing.T) {
	const widest = 1<<(64-offsetBits) - 1
	tb, want := table{after: widest - (1<<offsetBits - 1)}, ledger.Link{Entry: widest, Previous: widest}
	tb.add(7, want)
	tb.publish(1)
	if got := tb.lookup(7, nil); len(got) != 1 || readLink(appendLink(nil, got[0])) != want {
		t.Errorf("%v came back as %v", want, got)
	}
}

func FuzzRun(f *testing.F) {
	d := newDisk(f, 0)
	x, _ := d.start()
	d.grow(x, 1, 10)
	path := d.fs.Files("index")[0]
	f.Add(d.files()[path])
	f.Add(x.runs[0].encode())
	f.Fuzz(func(t *testing.T, content []byte) {
		d := newDisk(t, 0)
		d.open()
		d.write(path, content)
		x, last := d.start()
		if err := findAll(t, x, last); err != nil && !errors.Is(err, ErrDamaged) {
			t.Fatal(err)
		}
	})
}
