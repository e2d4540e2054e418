package store

import (
	"encoding/json"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/storage/background"
	"github.com/kestrel-odds/homeward/internal/storage/files"
	"github.com/kestrel-odds/homeward/internal/storage/files/memfs"
)

func TestTheWrongDirectoryIsRefusedAndLeftAlone(t *testing.T) {
	formatted := func(cluster string, node topology.NodeID) func(*testing.T, string) {
		return func(t *testing.T, path string) { must(t, Format(path, cluster, node, Options{})) }
	}
	for want, prepare := range map[string]func(*testing.T, string){
		`belongs to cluster "other"`: formatted("other", self.Node),
		"belongs to north-2":         formatted(self.Cluster, self.Node+1),
		"is in format 3": func(t *testing.T, path string) {
			must(t, Format(path, self.Cluster, self.Node, Options{}))
			putFile(t, files.OS, filepath.Join(path, identityName), withChecksum([]byte(`{"format":3,"node":[]}`)))
		},
		"is not a Homeward data directory": func(t *testing.T, path string) {
			putFile(t, files.OS, filepath.Join(path, "thesis.tex"), []byte("mine"))
		},
		"is in use": func(t *testing.T, path string) {
			mustOpen(t, Options{Runner: new(background.Manual)}.at(path)) // It must delete no file while they are being listed.
		},
	} {
		t.Run(want, func(t *testing.T) {
			path := t.TempDir()
			prepare(t, path)
			before := contentsOf(t, files.OS, path)
			if _, err := Open(path, self.Cluster, self.Node, Options{}); err == nil || !strings.Contains(err.Error(), want) {
				t.Errorf("Open: %v", err)
			}
			if err := Format(path, self.Cluster, self.Node, Options{}); err == nil || !strings.Contains(err.Error(), "is not empty") {
				t.Errorf("Format: %v", err)
			}
			if want != "is in use" && !maps.Equal(before, contentsOf(t, files.OS, path)) {
				t.Error("the directory was changed")
			}
		})
	}
}

func TestAMissingDirectoryGetsANewIncarnation(t *testing.T) {
	dir := onDisk(filepath.Join(t.TempDir(), "new", "data"))
	first := mustOpen(t, dir)
	must(t, first.Close())
	second := mustOpen(t, dir)
	if first.Found() != Empty || first.Incarnation() == 0 || second.Found() != Intact || second.Incarnation() != first.Incarnation() {
		t.Fatalf("found %v as %d, then %v as %d", first.Found(), first.Incarnation(), second.Found(), second.Incarnation())
	}
}

func TestARestoredCopyIsIntactWithItsOldMark(t *testing.T) {
	dir := Options{Tuning: small}.at(t.TempDir())
	d, m := mustOpen(t, dir), newModel(12, false)
	m.run(t, d, 40)
	must(t, d.Close())
	restored := dir
	restored.path = t.TempDir()
	must(t, os.CopyFS(restored.path, os.DirFS(dir.path)))
	d = mustOpen(t, restored)
	m.adopt(t, d)
	if d.Found() != Intact || d.BootMark() != 40 {
		t.Fatalf("found %v at mark %d", d.Found(), d.BootMark())
	}
}

func FuzzIdentity(f *testing.F) {
	line, err := json.Marshal(self)
	must(f, err)
	f.Add(line)
	f.Add([]byte(`{"format":3}`))
	f.Fuzz(func(t *testing.T, line []byte) {
		_, _ = decodeIdentity(line)
		if id, err := decodeIdentity(withChecksum(line)); err == nil {
			_ = id.checkMatches(self, "data")
		}
	})
}

func FuzzMarkFile(f *testing.F) {
	f.Add(encodeMark(7))
	f.Fuzz(func(t *testing.T, data []byte) {
		if m, err := decodeMark(data); err == nil {
			if again, err := decodeMark(encodeMark(m)); err != nil || again != m {
				t.Fatalf("%d came back as %d, %v", m, again, err)
			}
		}
	})
}

// An operator's mkdir does not sync, and nor does a process that is killed just after its own.
func TestADirectoryThatSomebodyElseMadeSurvivesAPowerCut(t *testing.T) {
	fs := memfs.New(rand.New(rand.NewPCG(1, 2)))
	must(t, fs.MkdirAll("/node/data"))
	mustOpen(t, Options{FS: fs, Tuning: small}.at("/node/data"))
	if d := mustOpen(t, Options{FS: fs.Durable(), Tuning: small}.at("/node/data")); d.Found() != Intact {
		t.Errorf("found %v", d.Found())
	}
}

func TestAFolderThatIsKeptElsewhereIsRefused(t *testing.T) {
	for _, name := range []string{logName, indexName, asideName} {
		data, link := t.TempDir(), filepath.Join(t.TempDir(), "data")
		must(t, Format(data, self.Cluster, self.Node, Options{}))
		must(t, os.Symlink(data, link))
		must(t, Check(link, self.Cluster, self.Node, Options{})) // The whole directory may be anywhere.
		must(t, os.RemoveAll(filepath.Join(data, name)))
		must(t, os.Symlink(t.TempDir(), filepath.Join(data, name)))
		if err := Check(data, self.Cluster, self.Node, Options{}); err == nil || !strings.Contains(err.Error(), name) {
			t.Errorf("%s: %v", name, err)
		}
	}
}
