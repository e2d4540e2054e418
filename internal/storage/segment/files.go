package segment

import (
	"sync"

	"github.com/kestrel-odds/homeward/internal/storage/files"
)

// fileCache keeps segments open for reading. When it is full it closes any one
// of them: to open a file again costs only microseconds.
type fileCache struct {
	dir   folder
	limit int

	mu   sync.Mutex
	open map[uint64]*sharedFile
}

// sharedFile is closed by the last of its users. The cache is one of them.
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
		c.open[number] = f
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
	for number, f := range c.open {
		if len(c.open) <= n {
			return
		}
		delete(c.open, number)
		f.leave()
	}
}

// drop lets go of a file that is to be removed, or its space would stay in use.
func (c *fileCache) drop(number uint64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if f := c.open[number]; f != nil {
		delete(c.open, number)
		f.leave()
	}
}

func (c *fileCache) close() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.shrinkTo(0)
}
