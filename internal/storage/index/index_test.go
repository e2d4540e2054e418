package index

import (
	"errors"
	"io/fs"
	"log/slog"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/base/wire"
	"github.com/kestrel-odds/homeward/internal/core/ledger"
	"github.com/kestrel-odds/homeward/internal/core/ledger/ledgertest"
	"github.com/kestrel-odds/homeward/internal/core/shard"
	"github.com/kestrel-odds/homeward/internal/storage/files"
)

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// disk is a directory, and the store that has it open.
type disk struct {
	t     testing.TB
	dir   string
	store *Store
	log   fakeLog
}

// fakeLog has every entry up to last. From fork on, unless that is zero, they
// are those of another history.
type fakeLog struct {
	last, fork uint64
	other      shard.Entry
	err        error
}

func (l fakeLog) Entries(lo, _ uint64, _ int) ([]shard.Entry, error) {
	if l.fork != 0 && lo >= l.fork {
		return []shard.Entry{l.other}, l.err
	}
	return []shard.Entry{entryAt(lo)}, l.err
}

func entryAt(index uint64) shard.Entry {
	return shard.Entry{Point: shard.Point{Index: index, Epoch: 1}, Data: wire.Uint(nil, index)}
}

func newDisk(t testing.TB) *disk {
	d := &disk{t: t, dir: filepath.Join(t.TempDir(), "index"), log: fakeLog{last: maxEntry}}
	t.Cleanup(d.close)
	return d
}

func (d *disk) close() {
	if d.store != nil {
		must(d.t, d.store.Close())
		d.store = nil
	}
}

func (d *disk) boot() ledger.Index {
	d.close()
	var err error
	d.store, err = Open(d.dir, slog.New(slog.DiscardHandler))
	must(d.t, err)
	index, err := d.store.Shard(topology.Shard(topology.North, 1), shard.Stored{Last: d.log.last}, d.log)
	must(d.t, err)
	return index
}

func TestConformance(t *testing.T) {
	ledgertest.Run(t, func(t *testing.T) ledgertest.Boot { return newDisk(t).boot })
}

// Tests give entry n one link, under a hash made from n.
func hashOf(entry uint64) uint64 { return rand.NewPCG(entry, 1).Uint64() }

func linkOf(entry uint64) ledger.Link { return ledger.Link{Entry: entry, Previous: entry - 1} }

// start boots the disk, and returns its index and the entry that it has reached.
func (d *disk) start() (*shardIndex, uint64) {
	x := d.boot().(*shardIndex)
	restored, err := x.Restore()
	must(d.t, err)
	return x, restored.Applied
}

// grow adds some checkpoints, and waits for the background to go quiet.
func (d *disk) grow(x *shardIndex, checkpoints, entries uint64) {
	state, _ := ledger.Fold(0, nil)
	for range checkpoints {
		for entry := x.last + 1; entry <= x.last+entries; entry++ {
			x.Add(hashOf(entry), linkOf(entry))
		}
		must(d.t, x.Checkpoint(x.last+entries, state))
	}
	d.store.background.Wait()
}

// findAll looks up every entry up to last. Only an error excuses a miss.
func findAll(t *testing.T, x *shardIndex, last uint64) error {
	t.Helper()
	for entry := uint64(1); entry <= last; entry++ {
		links, err := x.Lookup(hashOf(entry), nil)
		if err != nil {
			return err
		}
		if !slices.Equal(links, []ledger.Link{linkOf(entry)}) {
			t.Fatalf("entry %d has links %v", entry, links)
		}
	}
	return nil
}

// contentsOf returns a directory's contents by path.
func contentsOf(t *testing.T, dir string) map[string][]byte {
	paths, err := filepath.Glob(filepath.Join(dir, "*"))
	must(t, err)
	contents := map[string][]byte{}
	for _, path := range paths {
		contents[path], err = os.ReadFile(path)
		must(t, err)
	}
	return contents
}

func TestMergesKeepEveryLinkAndFewRuns(t *testing.T) {
	d := newDisk(t)
	x, _ := d.start()
	d.grow(x, 16+4, 3000) // The largest run takes several chunks.
	d.grow(x, 1, itemsPerPage)
	must(t, findAll(t, x, x.last))
	if len(x.runs) != 3 || len(contentsOf(t, x.dir)) != 3 {
		t.Fatalf("%d runs in %d files, want one of each tier", len(x.runs), len(contentsOf(t, x.dir)))
	}
	x, last := d.start()
	if last != 20*3000+itemsPerPage {
		t.Fatalf("restored entry %d", last)
	}
	must(t, findAll(t, x, last))
}

func TestRunsWithoutItems(t *testing.T) {
	d := newDisk(t)
	x, _ := d.start()
	state, _ := ledger.Fold(0, nil)
	for entry := range uint64(mergeWidth) {
		must(t, x.Checkpoint(entry+1, state))
	}
	d.store.background.Wait()
	x, last := d.start()
	if links, err := x.Lookup(1, nil); last != mergeWidth || len(links) != 0 || err != nil {
		t.Fatalf("restored entry %d, with links %v and error %v", last, links, err)
	}
}

// A crash can keep any of the files that ever had a name, and a torn one that had not.
func TestAnySetOfFilesIsACheckpoint(t *testing.T) {
	d := newDisk(t)
	x, _ := d.start()
	d.grow(x, 3, 100)
	ever := contentsOf(t, x.dir)
	d.grow(x, 2, 100)
	maps.Copy(ever, contentsOf(t, x.dir))
	paths := slices.Sorted(maps.Keys(ever)) // 0-100, 0-400, 100-200, 200-300, 400-500.

	for kept := range 1 << len(paths) {
		d.close()
		want := uint64(0)
		for i, path := range paths {
			must(t, os.RemoveAll(path))
			must(t, os.WriteFile(path+".tmp", ever[path][:50], 0o600))
			if s, _ := parseFileName(filepath.Base(path)); kept>>i&1 == 1 {
				must(t, os.WriteFile(path, ever[path], 0o600))
				if s.after == want || s.after == 0 {
					want = s.last
				}
			}
		}
		x, last := d.start()
		if last != want || len(contentsOf(t, x.dir)) != len(x.runs) {
			t.Fatalf("files %05b: restored entry %d, want %d, and no other file", kept, last, want)
		}
		must(t, findAll(t, x, last))
	}
}

func TestDamageIsNeverAMiss(t *testing.T) {
	const perRun = 300
	d := newDisk(t)
	x, _ := d.start()
	d.grow(x, 2, perRun)
	path := x.runs[1].path
	sound := contentsOf(t, x.dir)[path]

	damaged := [][]byte{
		nil, sound[:len(sound)-1], sound[pageSize:],
		slices.Concat(sound[pageSize:2*pageSize], sound[:pageSize], sound[2*pageSize:]),
		slices.Concat(contentsOf(t, x.dir)[x.runs[0].path][:pageSize], sound[pageSize:]),
		contentsOf(t, x.dir)[x.runs[0].path],
	}
	for at := len(sound) - 1; at >= 0; at -= 1 + (len(sound)-at)/32 { // Densest in the small parts at the end.
		flipped := slices.Clone(sound)
		flipped[at] ^= 1 << (at % 8)
		damaged = append(damaged, flipped)
	}
	for i, content := range damaged {
		must(t, os.WriteFile(path, content, 0o600))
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
	d := newDisk(t)
	x, _ := d.start()
	d.grow(x, mergeWidth-1, 300)
	path := x.runs[1].path
	content := contentsOf(t, x.dir)[path]
	content[pageSize+3] ^= 1
	must(t, os.WriteFile(path, content, 0o600))

	d.grow(x, 1, 300)
	if len(x.runs) != mergeWidth || d.store.DamagedRuns() != 1 {
		t.Fatalf("the merge left %d runs, of which %d are known to be damaged", len(x.runs), d.store.DamagedRuns())
	}
	if err := findAll(t, x, x.last); !errors.Is(err, ErrDamaged) {
		t.Fatalf("got error %v, want ErrDamaged", err)
	}
	if _, last := d.start(); last != 300 {
		t.Fatalf("restored entry %d, want the end of the last sound run", last)
	}
}

func TestASlowDiskPutsCheckpointsOff(t *testing.T) {
	d := newDisk(t)
	x, _ := d.start()
	d.store.writing[0].Lock()
	defer d.store.writing[0].Unlock()
	if x.Due(checkpointWork-1) || !x.Due(checkpointWork) {
		t.Fatal("the first checkpoint is not due on time")
	}
	x.Add(hashOf(1), linkOf(1))
	must(t, x.Checkpoint(1, nil))
	must(t, findAll(t, x, 1))
	if x.Due(maxWork-1) || !x.Due(maxWork) {
		t.Fatal("the second checkpoint is not put off until maxWork")
	}
}

func TestAFailedWriteIsReported(t *testing.T) {
	d := newDisk(t)
	x, _ := d.start()
	must(t, os.Remove(x.dir))
	d.grow(x, 1, 10)
	if !x.Due(checkpointWork) || !errors.Is(x.Checkpoint(11, nil), os.ErrNotExist) {
		t.Fatal("the next checkpoint does not report the last one's failure")
	}
}

func TestErase(t *testing.T) {
	d := newDisk(t)
	x, _ := d.start()
	d.grow(x, 1, 10)
	d.close()
	must(t, errors.Join(Erase(d.dir), Erase(d.dir)))
	if after, last := d.start(); last != 0 || after.seed == x.seed {
		t.Fatalf("restored entry %d, want an empty index with a new seed", last)
	}
}

func TestFilterLetsFewThrough(t *testing.T) {
	const n = 200_000
	f, passed := make(filter, filterSize(n)), 0
	for i := range uint64(n) {
		f.add(tagOf(hashOf(i)))
	}
	for i := range uint64(n) {
		if f.mayHold(tagOf(hashOf(n + i))) {
			passed++
		}
	}
	if t.Logf("%d of %d absent tags passed", passed, n); passed > n/700 {
		t.Error("want about one in a thousand")
	}
}

func TestItemKeepsItsWidestValues(t *testing.T) {
	for _, link := range []ledger.Link{{Entry: maxEntry}, {Previous: maxEntry}, {Entry: maxEntry, Previous: maxEntry - 1}} {
		for _, want := range []tag{0, 1<<hashBits - 1} {
			if it := readItem(appendItem(nil, newItem(want, link))); it.tag() != want || it.link() != link {
				t.Errorf("%#x %v came back as %#x %v", want, link, it.tag(), it.link())
			}
		}
	}
}

func FuzzRun(f *testing.F) {
	d := newDisk(f)
	x, _ := d.start()
	d.grow(x, 1, 3)
	sound, err := os.ReadFile(x.runs[0].path)
	must(f, err)
	f.Add(sound)
	f.Add(x.runs[0].encode())
	f.Fuzz(func(t *testing.T, content []byte) {
		path := filepath.Join(t.TempDir(), "run")
		must(t, os.WriteFile(path, content, 0o600))
		r, _, err := openRun(files.OS, path)
		if err != nil {
			return
		}
		defer r.file.Close()
		if links, err := r.lookup(tagOf(hashOf(2)), nil, new([pageSize]byte)); err == nil && !slices.Contains(links, linkOf(2)) {
			t.Fatal("a link went missing without an error")
		}
	})
}

func BenchmarkIndex(b *testing.B) {
	d := newDisk(b)
	ledgertest.BenchmarkIndex(b, d.boot)
	d.close()
	var size int64
	must(b, filepath.Walk(d.dir, func(_ string, info fs.FileInfo, err error) error {
		if err == nil {
			size += info.Size()
		}
		return err
	}))
	b.ReportMetric(float64(size)/float64(b.N), "disk-B/op")
}
