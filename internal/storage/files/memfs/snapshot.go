package memfs

import (
	"io"
	"path/filepath"
	"strings"
	"syscall"
)

// Snapshot is the durable version of one file at one moment. It never changes.
type Snapshot struct {
	Name    string
	content content
}

// DurableFiles appends the files that dir durably holds, sorted by name. It gives the
// same files as Durable, at a few nanoseconds each. It leaves out directories.
func (m *FS) DurableFiles(into []Snapshot, dir string) []Snapshot {
	m.mu.Lock()
	defer m.mu.Unlock()
	n := m.root
	for name := range strings.SplitSeq(filepath.Clean(dir), "/") {
		if name == "" || name == "." {
			continue
		} else if n = n.durableNames.find(name); n == nil {
			return into
		}
	}
	for _, e := range n.durableNames {
		if !e.node.isDir {
			into = append(into, Snapshot{e.name, e.node.durable.share()})
		}
	}
	return into
}

// Size returns the file's length.
func (s *Snapshot) Size() int64 { return s.content.size }

// ReadAt implements io.ReaderAt.
func (s *Snapshot) ReadAt(b []byte, offset int64) (int, error) {
	n, bad := s.content.read(b, offset)
	if bad {
		return n, syscall.EIO
	} else if n < len(b) {
		return n, io.EOF
	}
	return n, nil
}

// Compare returns the offset of the first byte that differs between two snapshots, or
// that only one of them has. It does not read sectors that they share.
func (s *Snapshot) Compare(other *Snapshot) (offset int64, differ bool) {
	a, b := s.content.sectors, other.content.sectors
	common := min(s.Size(), other.Size())
	if common == 0 || &a[0] == &b[0] {
		return common, s.Size() != other.Size()
	}
	for i := range sectorsFor(common) {
		if a[i] == b[i] {
			continue
		} else if a[i] == badSector || b[i] == badSector {
			return int64(i) * SectorBytes, true
		}
		x, y := a[i].bytes(), b[i].bytes()
		for j := range x {
			if x[j] != y[j] {
				return min(int64(i)*SectorBytes+int64(j), common), true
			}
		}
	}
	return common, s.Size() != other.Size()
}
