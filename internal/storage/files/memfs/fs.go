package memfs

import (
	"cmp"
	"errors"
	"io"
	"io/fs"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/kestrel-odds/homeward/internal/storage/files"
)

// FS is a simulated disk, as one process sees it. It is safe for concurrent use.
// A relative path starts at the root.
type FS struct {
	interceptor atomic.Pointer[func(Op) error]

	mu             sync.Mutex
	root           *inode
	random         rand.PCG
	capacity, used int64
	changes        int64 // How many operations have tried to change something.
	haltAt         int64 // If not zero, the change that halts the FS instead of happening.
	halted         bool
}

var _ files.FS = (*FS)(nil)

// New returns an empty file system of 1 TiB. It draws its seed from rng, and does not keep it.
func New(rng *rand.Rand) *FS {
	return &FS{root: &inode{isDir: true}, random: *rand.NewPCG(rng.Uint64(), rng.Uint64()), capacity: 1 << 40}
}

// do runs an operation that either fails or takes effect as a whole.
func (m *FS) do(op Op, run func() error) error {
	return m.doOrFail(op, func(injected error) error {
		if injected != nil {
			return injected
		}
		return run()
	})
}

// doOrFail calls run under the lock, unless the FS has halted, and gives it any
// error that the interceptor wants the operation to fail with.
func (m *FS) doOrFail(op Op, run func(injected error) error) error {
	var err error
	if intercept := m.interceptor.Load(); intercept != nil {
		err = (*intercept)(op)
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	if op.Kind.Changes() && !m.halted {
		m.changes++
		m.halted = m.changes == m.haltAt
	}
	if m.halted {
		err = ErrHalted
	} else {
		err = run(err)
	}
	if err == nil || err == io.EOF {
		return err
	}
	return &fs.PathError{Op: string(op.Kind), Path: op.Path, Err: err}
}

func (m *FS) lookup(path string) (*inode, error) {
	n := m.root
	for name := range strings.SplitSeq(filepath.Clean(path), "/") {
		if name == "" || name == "." {
			continue
		} else if !n.isDir {
			return nil, syscall.ENOTDIR
		} else if n = n.names.find(name); n == nil {
			return nil, syscall.ENOENT
		}
	}
	return n, nil
}

func (m *FS) lookupDir(path string) (*inode, error) {
	n, err := m.lookup(path)
	if err == nil && !n.isDir {
		return nil, syscall.ENOTDIR
	}
	return n, err
}

func (m *FS) lookupFile(path string) (*inode, error) {
	n, err := m.lookup(path)
	if err == nil && n.isDir {
		return nil, syscall.EISDIR
	}
	return n, err
}

// parent returns the directory that path is in, and path's name there.
func (m *FS) parent(path string) (dir *inode, name string, err error) {
	path, name = filepath.Split(filepath.Clean(path))
	if name == "" || name == "." {
		return nil, "", syscall.EINVAL
	}
	dir, err = m.lookupDir(path)
	return dir, name, err
}

func (m *FS) lookupOrCreate(path string) (*inode, error) {
	dir, name, err := m.parent(path)
	if err != nil {
		return nil, err
	}
	if dir.names.find(name) == nil {
		dir.setName(name, &inode{users: 1}, m.changes)
	}
	return m.lookupFile(path)
}

// release drops one of a file's users, or the names of all the files under a directory.
func (m *FS) release(n *inode) {
	for _, e := range n.names {
		m.release(e.node)
	}
	if n.users--; n.users == 0 {
		m.used -= n.cached.size
	}
}

// Create implements files.FS.
func (m *FS) Create(path string) (files.File, error) {
	return m.open(Op{Kind: OpCreate, Path: path}, true, func(path string) (*inode, error) {
		n, err := m.lookupOrCreate(path)
		if err == nil && n.cached.size > 0 {
			m.used -= n.cached.size
			n.cached, n.dirty, n.truncated = content{}, nil, true
		}
		return n, err
	})
}

// Open implements files.FS.
func (m *FS) Open(path string) (files.File, error) {
	return m.open(Op{Kind: OpOpen, Path: path}, false, m.lookupFile)
}

// OpenUncached implements files.FS.
func (m *FS) OpenUncached(path string) (files.File, error) {
	f, err := m.Open(path)
	if err == nil {
		f.(*file).uncached = true
	}
	return f, err
}

// OpenReadWrite implements files.FS.
func (m *FS) OpenReadWrite(path string) (files.File, error) {
	return m.open(Op{Kind: OpOpen, Path: path}, true, m.lookupFile)
}

func (m *FS) open(op Op, writable bool, find func(path string) (*inode, error)) (f files.File, err error) {
	err = m.do(op, func() error {
		n, err := find(op.Path)
		if err == nil {
			n.users++
			f = &file{fs: m, node: n, path: op.Path, writable: writable}
		}
		return err
	})
	return f, err
}

// Lock implements files.FS.
func (m *FS) Lock(path string) (io.Closer, error) {
	f, err := m.open(Op{Kind: OpLock, Path: path}, false, func(path string) (*inode, error) {
		n, err := m.lookupOrCreate(path)
		if err != nil {
			return nil, err
		} else if n.locked {
			return nil, files.ErrLocked
		}
		n.locked = true
		return n, nil
	})
	if err != nil {
		return nil, err
	}
	f.(*file).holdsLock = true
	return f, nil
}

// Rename implements files.FS.
func (m *FS) Rename(from, to string) error {
	return m.do(Op{Kind: OpRename, Path: from}, func() error {
		fromDir, fromName, fromErr := m.parent(from)
		toDir, toName, toErr := m.parent(to)
		if err := cmp.Or(fromErr, toErr); err != nil {
			return err
		}
		moved, replaced := fromDir.names.find(fromName), toDir.names.find(toName)
		switch {
		case moved == nil:
			return syscall.ENOENT
		case replaced != nil && replaced.isDir:
			return syscall.EEXIST
		case replaced != nil && moved.isDir:
			return syscall.ENOTDIR
		case strings.HasPrefix(filepath.Join("/", to), filepath.Join("/", from)+"/"):
			return syscall.EINVAL
		case replaced == moved:
			return nil
		case replaced != nil:
			m.release(replaced)
		}
		fromDir.setName(fromName, nil, m.changes)
		toDir.setName(toName, moved, m.changes)
		return nil
	})
}

// Remove implements files.FS.
func (m *FS) Remove(path string) error {
	return m.do(Op{Kind: OpRemove, Path: path}, func() error {
		dir, name, err := m.parent(path)
		if err != nil {
			return err
		}
		n := dir.names.find(name)
		if n == nil {
			return syscall.ENOENT
		} else if len(n.names) > 0 {
			return syscall.ENOTEMPTY
		}
		m.release(n)
		dir.setName(name, nil, m.changes)
		return nil
	})
}

// RemoveAll implements files.FS. It removes one name at a time, so a crash can interrupt it.
func (m *FS) RemoveAll(path string) error {
	names, _ := m.List(path) // If this fails for a directory, so will Remove.
	for _, name := range names {
		if err := m.RemoveAll(filepath.Join(path, name)); err != nil {
			return err
		}
	}
	if err := m.Remove(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// MkdirAll implements files.FS.
func (m *FS) MkdirAll(path string) error {
	return m.do(Op{Kind: OpMkdir, Path: path}, func() error {
		dir := m.root
		for name := range strings.SplitSeq(filepath.Clean(path), "/") {
			if name == "" || name == "." {
				continue
			}
			if dir.names.find(name) == nil {
				dir.setName(name, &inode{isDir: true}, m.changes)
			}
			if dir = dir.names.find(name); !dir.isDir {
				return syscall.ENOTDIR
			}
		}
		return nil
	})
}

// SyncDir implements files.FS.
func (m *FS) SyncDir(path string) error {
	return m.do(Op{Kind: OpSyncDir, Path: path}, func() error {
		dir, err := m.lookupDir(path)
		if err == nil && len(dir.unsynced) > 0 {
			dir.durableNames, dir.unsynced = slices.Clone(dir.names), nil
		}
		return err
	})
}

// List implements files.FS.
func (m *FS) List(path string) (names []string, err error) {
	err = m.do(Op{Kind: OpList, Path: path}, func() error {
		dir, err := m.lookupDir(path)
		if err != nil {
			return err
		}
		names = make([]string, len(dir.names))
		for i, e := range dir.names {
			names[i] = e.name
		}
		return nil
	})
	return names, err
}

// Stat implements files.FS.
func (m *FS) Stat(path string) (info fs.FileInfo, err error) {
	err = m.do(Op{Kind: OpStat, Path: path}, func() error {
		n, err := m.lookup(path)
		if err == nil {
			info = fileInfo{filepath.Base(path), n.cached.size, n.isDir}
		}
		return err
	})
	return info, err
}

// Space implements files.FS. Only the lengths of files count as used.
func (m *FS) Space(path string) (free, size uint64, err error) {
	err = m.do(Op{Kind: OpStat, Path: path}, func() error {
		free, size = uint64(m.free()), uint64(m.capacity)
		_, err := m.lookup(path)
		return err
	})
	return free, size, err
}

// Inodes implements files.FS. There is no limit.
func (m *FS) Inodes(string) (free, total uint64, err error) { return 0, 0, nil }

// Apart implements files.FS. There are no links or mounts.
func (m *FS) Apart(string) bool { return false }

func (m *FS) free() int64 { return max(0, m.capacity-m.used) }

type fileInfo struct {
	name  string
	size  int64
	isDir bool
}

func (i fileInfo) Name() string       { return i.name }
func (i fileInfo) Size() int64        { return i.size }
func (i fileInfo) IsDir() bool        { return i.isDir }
func (i fileInfo) ModTime() time.Time { return time.Time{} }
func (i fileInfo) Sys() any           { return nil }

func (i fileInfo) Mode() fs.FileMode {
	if i.isDir {
		return fs.ModeDir | 0o700
	}
	return 0o600
}
