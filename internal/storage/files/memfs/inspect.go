package memfs

import (
	"fmt"
	"path/filepath"

	"github.com/zeebo/xxh3"
)

// walk visits n and everything under it, in order of name.
func (n *inode) walk(path string, visit func(path string, n *inode)) {
	visit(path, n)
	for _, e := range n.names {
		e.node.walk(filepath.Join(path, e.name), visit)
	}
}

// Files returns the paths of all the files under dir, in a fixed order. Like the
// other methods that are not part of files.FS, it works after a halt and is not intercepted.
func (m *FS) Files(dir string) (paths []string) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if n, err := m.lookup(dir); err == nil {
		n.walk(dir, func(path string, n *inode) {
			if !n.isDir {
				paths = append(paths, path)
			}
		})
	}
	return paths
}

// Digest returns a hash of every name and byte that reads can see.
func (m *FS) Digest() uint64 {
	m.mu.Lock()
	defer m.mu.Unlock()
	hash := xxh3.New()
	m.root.walk("/", func(path string, n *inode) {
		fmt.Fprintf(hash, "%q %t %d\n", path, n.isDir, n.cached.size)
		for _, s := range n.cached.sectors {
			fmt.Fprint(hash, s == badSector)
			_, _ = hash.Write(s.bytes())
		}
	})
	return hash.Sum64()
}
