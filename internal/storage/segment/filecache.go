package segment

import (
	"slices"
	"sync"

	"github.com/kestrel-odds/homeward/internal/storage/files"
)

// fileCache keeps segments open for reading. When it is full it closes the one that
// it opened first: to open a file again costs only microseconds.
type fileCache struct {
	dir   directory
	limit int

	mu    sync.Mutex
	open  map[uint64]*sharedFile
	order []uint64 // The keys of open, oldest first.
}

// sharedFile is reference-counted. The cache holds one of the references.
type sharedFile struct {
	files.File
	users int
}

func (c *fileCache) use(number uint64, read func(files.File) error) error {
	f, err := c.acquire(number)
	if err != nil {
		return err
	}
	defer c.release(f)
	return read(f.File)
}

// acquire opens the file under the lock, so that two readers cannot both do so.
// Appends never come here.
func (c *fileCache) acquire(number uint64) (*sharedFile, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	f := c.open[number]
	if f == nil {
		file, err := c.dir.FS.Open(c.dir.path(number))
		if err != nil {
			return nil, err
		}
		c.shrinkTo(c.limit - 1)
		f = &sharedFile{File: file, users: 1}
		c.open[number], c.order = f, append(c.order, number)
	}
	f.users++
	return f, nil
}

func (c *fileCache) release(f *sharedFile) {
	c.mu.Lock()
	defer c.mu.Unlock()
	f.leave()
}

func (f *sharedFile) leave() {
	if f.users--; f.users == 0 {
		_ = f.Close() // It was only read.
	}
}

func (c *fileCache) shrinkTo(n int) {
	for len(c.order) > n {
		c.evict(0)
	}
}

func (c *fileCache) evict(place int) {
	number := c.order[place]
	c.open[number].leave()
	delete(c.open, number)
	c.order = slices.Delete(c.order, place, place+1)
}

// drop closes a file that is about to be removed or replaced. An open file would keep its
// space.
func (c *fileCache) drop(number uint64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if place := slices.Index(c.order, number); place >= 0 {
		c.evict(place)
	}
}

func (c *fileCache) close() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.shrinkTo(0)
}
