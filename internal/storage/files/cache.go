package files

import (
	"slices"
	"sync"
)

// Cache keeps files open for reading. When it is full it closes the one that it opened first: to open a file
// again costs only microseconds. Its methods may be called from any goroutine.
type Cache[Key comparable] struct {
	open  func(Key) (File, error)
	limit int

	mu    sync.Mutex // Never held across I/O.
	kept  map[Key]*sharedFile
	order []Key  // Those of kept, oldest first.
	drops uint64 // How many times it has been told to let go.
}

// sharedFile is reference-counted. The cache holds one of the references.
type sharedFile struct {
	File
	users int
}

// NewCache returns one that keeps up to limit files.
func NewCache[Key comparable](limit int, open func(Key) (File, error)) *Cache[Key] {
	return &Cache[Key]{open: open, limit: limit, kept: map[Key]*sharedFile{}}
}

// Use lends a file until read returns.
func (c *Cache[Key]) Use(key Key, read func(File) error) error {
	f, drops := c.find(key)
	if f == nil {
		file, err := c.open(key)
		if err != nil {
			return err
		}
		f = &sharedFile{File: file, users: 1}
		c.release(c.keep(key, f, drops))
	}
	defer c.release(f)
	return read(f.File)
}

func (c *Cache[Key]) find(key Key) (f *sharedFile, drops uint64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if f = c.kept[key]; f != nil {
		f.users++
	}
	return f, c.drops
}

// keep returns the file that makes way, if any. It keeps none that may have been dropped while it was being opened.
func (c *Cache[Key]) keep(key Key, f *sharedFile, drops uint64) (evicted *sharedFile) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.kept[key] != nil || c.drops != drops {
		return nil
	}
	f.users++
	if c.kept[key], c.order = f, append(c.order, key); len(c.order) > c.limit {
		return c.remove(c.order[0])
	}
	return nil
}

// remove is called with mu held.
func (c *Cache[Key]) remove(key Key) *sharedFile {
	f := c.kept[key]
	delete(c.kept, key)
	c.order = slices.DeleteFunc(c.order, func(other Key) bool { return other == key })
	return f
}

// release does nothing if f is nil.
func (c *Cache[Key]) release(f *sharedFile) {
	if f == nil {
		return
	}
	c.mu.Lock()
	f.users--
	unused := f.users == 0
	c.mu.Unlock()
	if unused {
		_ = f.Close() // It was only read.
	}
}

// Drop closes a file that is about to be removed or replaced, once nobody reads it. An open file would keep its space.
func (c *Cache[Key]) Drop(key Key) {
	c.mu.Lock()
	f := c.remove(key)
	c.drops++
	c.mu.Unlock()
	c.release(f)
}

// Clear drops every file. The cache may still be used.
func (c *Cache[Key]) Clear() {
	c.mu.Lock()
	order, kept := c.order, c.kept
	c.order, c.kept, c.drops = nil, map[Key]*sharedFile{}, c.drops+1
	c.mu.Unlock()
	for _, key := range order {
		c.release(kept[key])
	}
}

// Len returns how many files it keeps.
func (c *Cache[Key]) Len() int {
	c.mu.Lock()
	defer c.mu.Unlock()
	return len(c.kept)
}
