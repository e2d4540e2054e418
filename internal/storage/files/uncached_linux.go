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
	return &directFile{osFile: osFile{f}, pread: unix.Pread}, nil
}

// directFile reads whole blocks into a buffer of its own, so that its callers need align nothing.
type directFile struct {
	osFile
	position int64 // Of Read.
	pread    func(fd int, b []byte, offset int64) (int, error)

	mu     sync.Mutex
	buffer []byte
	cached *os.File // The same file, opened again once a direct read has been refused.
}

func (f *directFile) Read(b []byte) (int, error) {
	n, err := f.ReadAt(b, f.position)
	f.position += int64(n)
	return n, err
}

// WriteTo hides that of os.File, which would make unaligned reads.
func (f *directFile) WriteTo(w io.Writer) (int64, error) { return io.Copy(w, struct{ io.Reader }{f}) }

// ReadAt goes back to the cache if a read is refused: the disk's blocks may be larger than directAlignment, and
// a file system in user space may take the flag and then fail reads. Clearing the flag would not do, since such
// a one keeps that of the open. Any other error is left to the caller, since it may be damage.
func (f *directFile) ReadAt(b []byte, offset int64) (n int, err error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.cached == nil {
		if n, err = f.readDirect(b, offset); !errors.Is(err, unix.EINVAL) {
			return n, err
		}
		if f.cached, err = os.Open(f.Name()); err != nil {
			return 0, err
		}
	}
	return f.cached.ReadAt(b, offset)
}

func (f *directFile) Close() error {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.cached != nil {
		_ = f.cached.Close() // It was only read.
	}
	return f.osFile.Close()
}

func (f *directFile) readDirect(b []byte, offset int64) (int, error) {
	skip := int(offset % directAlignment)
	blocks := f.aligned((skip + len(b) + directAlignment - 1) / directAlignment * directAlignment)
	var got int
	err := Uninterrupted(func() (err error) {
		got, err = f.pread(int(f.Fd()), blocks, offset-int64(skip))
		return err
	})
	if err != nil {
		return 0, pathError("read", f.Name(), err)
	}
	n := copy(b, blocks[min(skip, got):got])
	if n < len(b) {
		return n, io.EOF
	}
	return n, nil
}

func (f *directFile) aligned(size int) []byte {
	if len(f.buffer) < size+directAlignment {
		f.buffer = make([]byte, size+directAlignment)
	}
	start := int(-uintptr(unsafe.Pointer(&f.buffer[0])) % directAlignment)
	return f.buffer[start:][:size]
}
