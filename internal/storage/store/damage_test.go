package store

import (
	"bytes"
	"errors"
	"io"
	"maps"
	"math/rand/v2"
	"path/filepath"
	"runtime"
	"testing"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/storage/durable"
	"github.com/kestrel-odds/homeward/internal/storage/files"
)

// harms maps a file's contents to what is left of them. Nil deletes the file.
var harms = map[string]func([]byte, *rand.Rand) []byte{
	"deleted":   func([]byte, *rand.Rand) []byte { return nil },
	"emptied":   func([]byte, *rand.Rand) []byte { return []byte{} },
	"truncated": func(b []byte, rng *rand.Rand) []byte { return b[:somewhere(b, rng)] },
	"garbage":   func(b []byte, _ *rand.Rand) []byte { _, _ = rand.NewChaCha8([32]byte{}).Read(b); return b },
	"one bit":   func(b []byte, rng *rand.Rand) []byte { b[somewhere(b, rng)] ^= 4; return b },
	"zeroed": func(b []byte, rng *rand.Rand) []byte {
		start := somewhere(b, rng)
		clear(b[start:min(start+4096, len(b))])
		return b
	},
}

// somewhere picks an offset, though not in the zeros at the end of a file.
func somewhere(b []byte, rng *rand.Rand) int {
	used := len(b)
	for used > 1 && b[used-1] == 0 {
		used--
	}
	return rng.IntN(used)
}

// contentsOf returns the contents of all the files under a path.
func contentsOf(t testing.TB, fs files.FS, path string) map[string]string {
	info, err := fs.Stat(path)
	must(t, err)
	if !info.IsDir() {
		f, err := fs.Open(path)
		must(t, err)
		defer f.Close()
		data, err := io.ReadAll(f)
		must(t, err)
		return map[string]string{path: string(data)}
	}
	names, err := fs.List(path)
	must(t, err)
	all := make(map[string]string)
	for _, name := range names {
		for path, data := range contentsOf(t, fs, filepath.Join(path, name)) {
			all[path] = data
		}
	}
	return all
}

func putFile(t testing.TB, fs files.FS, path string, data []byte) {
	must(t, durable.MakeDir(fs, filepath.Dir(path)))
	if data == nil {
		must(t, fs.Remove(path))
	} else {
		f, err := fs.Create(path)
		must(t, err)
		_, err = f.Write(data)
		must(t, errors.Join(err, f.Sync(), f.Close()))
	}
	must(t, fs.SyncDir(filepath.Dir(path)))
}

// age gives a directory three lives and an index, and keeps their whole history.
// It returns the last mark.
func age(t *testing.T, dir directory, m *model) (mark topology.Mark) {
	for range 3 {
		d := mustOpen(t, dir)
		for range 20 {
			must(t, write(d, m.drawGroup()...))
		}
		putFile(t, dir.fs, filepath.Join(d.IndexDir(), "derived"), []byte{})
		mark = d.Mark()
		must(t, d.Close())
	}
	return mark
}

func TestDamageToAnyFileLeavesAnOldDisk(t *testing.T) {
	for role, forgets := range map[string]bool{"region": false, "witness": true} {
		t.Run(role, func(t *testing.T) {
			whole := formatted(t)
			m := newModel(7, forgets)
			mark := age(t, whole, m)
			for path, data := range contentsOf(t, whole.fs, whole.path) {
				for name, harm := range harms {
					if data == "" {
						continue
					}
					t.Run(filepath.Base(path)+" "+name, func(t *testing.T) {
						dir := crashed(whole, 100)
						putFile(t, dir.fs, path, harm([]byte(data), m.rng))
						survive(t, dir, *m, mark)
					})
				}
			}
		})
	}
}

// survive requires that damage is either harmless, or reported and repaired.
// It must come to light at Open or in the check that follows, with no read.
func survive(t *testing.T, dir directory, m model, mark topology.Mark) {
	m.history = maps.Clone(m.history)
	d := mustOpen(t, dir)
	expectIncarnationAndIndex(t, d, dir)
	if d.Found() == Intact {
		if d.BootMark() != mark {
			t.Fatalf("found intact at mark %d, after mark %d", d.BootMark(), mark)
		}
		verified := awaitVerdict(d)
		if sound := readEach(t, d, &m); verified && !sound {
			t.Fatal("a read met damage in a log that was verified")
		} else if verified {
			m.synced()
		} else {
			if err := write(d); !errors.Is(err, ErrDamaged) {
				t.Fatalf("after damage was found, a write got %v", err)
			}
			dir = crashed(dir, 0)
			if d = mustOpen(t, dir); d.Found() == Intact {
				t.Fatalf("after damage was found, found %v", d.Found())
			}
			expectIncarnationAndIndex(t, d, dir)
		}
	}
	var cut []topology.ShardID
	if d.Found() == PartlyDamaged {
		cut = expectOnlyCutBackToHaveLost(t, d, &m, mark)
	}
	m.adopt(t, d)
	repaired := maps.Clone(m.history)
	m.run(t, d, 5)
	after := mustOpen(t, crashed(dir, 0))
	m.adopt(t, after)
	if !awaitVerdict(after) || after.Found() != Intact || after.Incarnation() != d.Incarnation() {
		t.Fatalf("in the next life, found %v", after.Found())
	}
	// A loss must be remembered as a new incarnation is, until the replica's own state records it.
	for _, id := range cut {
		if stored, _ := after.Replica(id); !stored.CutBack && bytes.Equal(stored.State, repaired[id][0].state) {
			t.Fatalf("in the next life, shard %v has forgotten that it was cut back", id)
		}
	}
}

// expectOnlyCutBackToHaveLost requires that a disk which has kept its incarnation
// hides no loss. It returns the replicas that own up to one.
func expectOnlyCutBackToHaveLost(t *testing.T, d *Disk, m *model, mark topology.Mark) (cut []topology.ShardID) {
	t.Helper()
	for _, id := range shards {
		im, err := readImage(d, id)
		must(t, err)
		stored, _ := d.Replica(id)
		if stored.CutBack == im.equal(m.now(id)) || d.BootMark() != mark {
			t.Fatalf("at mark %d of %d, shard %v is described as %+v", d.BootMark(), mark, id, stored)
		} else if stored.CutBack {
			cut = append(cut, id)
		}
	}
	return cut
}

// awaitVerdict reports whether the check after Open finds the log sound.
func awaitVerdict(d *Disk) bool {
	for !d.Verification().Done && d.Damage() == nil {
		runtime.Gosched()
	}
	return d.Damage() == nil
}

// readEach requires every entry to be as it was written, unless its read reports
// damage. It reads them singly, so that one report cannot hide a wrong entry.
func readEach(t *testing.T, d *Disk, m *model) (sound bool) {
	sound = true
	for _, id := range shards {
		want := m.now(id)
		stored, log := d.Replica(id)
		if stored.Base != want.base || stored.Last != want.last() || !bytes.Equal(stored.State, want.state) {
			t.Fatalf("found intact, with shard %v described as %+v", id, stored)
		}
		for i, e := range want.entries {
			if got, err := log.Entries(e.Index, e.Index+1, 0); errors.Is(err, ErrDamaged) {
				sound = false
			} else if err != nil || !sameEntries(got, want.entries[i:i+1]) {
				t.Fatalf("entry %d of shard %v came back changed, with error %v", e.Index, id, err)
			}
		}
	}
	return sound
}

// expectIncarnationAndIndex requires that a repair of the whole disk, and nothing else, has replaced them.
func expectIncarnationAndIndex(t *testing.T, d *Disk, dir directory) {
	t.Helper()
	_, indexErr := dir.fs.Stat(d.IndexDir())
	if damaged := d.Found() == Damaged; damaged != (d.Incarnation() != 0) || damaged != (indexErr != nil) {
		t.Fatalf("found %v, with incarnation %d and index error %v", d.Found(), d.Incarnation(), indexErr)
	}
}

// Nothing within the log can tell this from a crash.
func TestALogThatLosesItsLastSyncIsDamaged(t *testing.T) {
	dir := formatted(t)
	d, m := mustOpen(t, dir), newModel(13, false)
	m.run(t, d, 5)
	earlier := crashed(dir, 0)
	must(t, write(d, m.draw()))
	must(t, d.Close())
	minMark, err := dir.readFile(markName)
	must(t, err)
	putFile(t, earlier.fs, earlier.join(markName), minMark)
	d = mustOpen(t, earlier)
	if m.adopt(t, d); d.Found() != Damaged {
		t.Fatalf("found %v", d.Found())
	}
}

func TestALostIdentityCostsNoEntries(t *testing.T) {
	dir := formatted(t)
	m := newModel(8, true)
	age(t, dir, m)
	m.synced()
	putFile(t, dir.fs, dir.join(identityName), nil)
	m.adopt(t, mustOpen(t, dir))
}

func TestAnotherNodesLogIsNeverAdopted(t *testing.T) {
	dir := formatted(t)
	age(t, dir, newModel(9, false))
	putFile(t, dir.fs, dir.join(identityName), nil)
	other := self
	other.Node++
	d, err := dir.open(other)
	must(t, err)
	defer d.Close()
	newModel(0, false).adopt(t, d)
	if len(contentsOf(t, dir.fs, dir.join(asideName))) == 0 {
		t.Fatal("nothing was set aside")
	}
}

func TestPowerLossDuringARepairNeverRevivesTheOldIncarnation(t *testing.T) {
	damaged := formatted(t)
	m := newModel(10, false)
	age(t, damaged, m)
	var largest, contents string
	for path, data := range contentsOf(t, damaged.fs, damaged.join(logName)) {
		if len(data) > len(contents) {
			largest, contents = path, data
		}
	}
	putFile(t, damaged.fs, largest, []byte(contents[:200]))
	for step := 0; ; step += 1 + step/40 {
		watched, cut := cutPowerAfter(step, crashed(damaged, 100), m.rng)
		must(t, mustOpen(t, watched).Close())
		if cut.happened() == nil {
			return
		}
		d := mustOpen(t, *cut.happened())
		if _, err := m.check(d); err != nil || d.Incarnation() == 0 {
			t.Fatalf("after step %d: incarnation %d, %v", step, d.Incarnation(), err)
		}
		must(t, d.Close())
	}
}
