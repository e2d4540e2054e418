package files

import (
	"errors"
	"io"
	"os"
	"sync"
	"unsafe"

	"golang.org/x/sys/unix"
)

// directAlignment is what O_DIRECT asks of a read's offset, length and buffer, on all common disks.
const directAlignment = 4096

// OpenUncached uses O_DIRECT. Dropping the file's pages instead would take them from its other readers.
func (fs osFS) OpenUncached(path string) (File, error) {
	f, err := os.OpenFile(path, os.O_RDONLY|unix.O_DIRECT, 0)
	if errors.Is(err, unix.EINVAL) { // The file system has no such thing.
		return fs.Open(path)
	} else if err != nil {
		return nil, err
	}
	direct := &directFile{osFile: osFile{f}}
	if refusesDirectReads(direct) {
		_ = f.Close() // It was only read.
		return fs.Open(path)
	}
	return direct, nil
}

// refusesDirectReads finds a file system that takes the flag and then fails every read, as one in user space may.
// Any other error is left to the caller's own read, since it may be damage.
func refusesDirectReads(f io.ReaderAt) bool {
	_, err := f.ReadAt(make([]byte, 1), 0)
	return errors.Is(err, unix.EINVAL)
}

// directFile reads whole blocks into a buffer of its own, so that its callers need align nothing.
type directFile struct {
	osFile
	position int64 // Of Read.

	mu     sync.Mutex
	buffer []byte
}

func (f *directFile) Read(b []byte) (int, error) {
	n, err := f.ReadAt(b, f.position)
	f.position += int64(n)
	return n, err
}

// WriteTo hides that of os.File, which would make unaligned reads.
func (f *directFile) WriteTo(w io.Writer) (int64, error) { return io.Copy(w, struct{ io.Reader }{f}) }

func (f *directFile) ReadAt(b []byte, offset int64) (int, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	skip := int(offset % directAlignment)
	blocks := f.aligned((skip + len(b) + directAlignment - 1) / directAlignment * directAlignment)
	got, err := f.pread(blocks, offset-int64(skip))
	if err != nil {
		return 0, pathError("read", f.Name(), err)
	}
	n := copy(b, blocks[min(skip, got):got])
	if n < len(b) {
		return n, io.EOF
	}
	return n, nil
}

// pread goes back to the cache if the disk's blocks are larger than directAlignment.
func (f *directFile) pread(b []byte, offset int64) (int, error) {
	n, err := unix.Pread(int(f.Fd()), b, offset)
	if err == unix.EINVAL {
		if _, err = unix.FcntlInt(f.Fd(), unix.F_SETFL, 0); err == nil {
			n, err = unix.Pread(int(f.Fd()), b, offset)
		}
	}
	for err == unix.EINTR {
		n, err = unix.Pread(int(f.Fd()), b, offset)
	}
	return n, err
}

func (f *directFile) aligned(size int) []byte {
	if len(f.buffer) < size+directAlignment {
		f.buffer = make([]byte, size+directAlignment)
	}
	start := int(-uintptr(unsafe.Pointer(&f.buffer[0])) % directAlignment)
	return f.buffer[start:][:size]
}
