package files

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"testing/iotest"
)

func TestAnUncachedFileReadsAtAnyOffset(t *testing.T) {
	for _, size := range []int{0, 38, directAlignment, 2*directAlignment + 100} {
		data := make([]byte, size)
		_, _ = rand.NewChaCha8([32]byte{}).Read(data)
		path := filepath.Join(t.TempDir(), "file")
		if err := os.WriteFile(path, data, 0o600); err != nil {
			t.Fatal(err)
		}
		f, err := OS.OpenUncached(path)
		if err != nil {
			t.Fatal(err)
		}
		defer f.Close()
		for offset := 0; offset <= size; offset += 1000 {
			got, err := io.ReadAll(iotest.HalfReader(io.NewSectionReader(f, int64(offset), 1<<20)))
			if err != nil || !bytes.Equal(got, data[offset:]) {
				t.Fatalf("from byte %d of %d it read %d, with error %v", offset, size, len(got), err)
			}
		}
		var all bytes.Buffer
		if _, err := io.Copy(&all, f); err != nil || !bytes.Equal(all.Bytes(), data) {
			t.Fatalf("of %d bytes it copied %d, with error %v", size, all.Len(), err)
		}
	}
}

// The first block may be in the cache, so that it is no guide to the rest.
func TestOnlyAFileSystemThatRefusesDirectReadsIsReadThroughTheCache(t *testing.T) {
	path, data := filepath.Join(t.TempDir(), "file"), bytes.Repeat([]byte("sound"), directAlignment)
	if err := os.WriteFile(path, data, 0o600); err != nil {
		t.Fatal(err)
	}
	for failure, want := range map[error]error{syscall.EINVAL: nil, syscall.EIO: syscall.EIO} {
		plain, err := os.Open(path)
		if err != nil {
			t.Fatal(err)
		}
		f := &directFile{osFile: osFile{plain}, pread: func(fd int, b []byte, offset int64) (int, error) {
			if offset > 0 {
				return 0, failure
			}
			return syscall.Pread(fd, b, offset)
		}}
		defer f.Close()
		if got, err := io.ReadAll(f); !errors.Is(err, want) || err == nil && !bytes.Equal(got, data) {
			t.Errorf("after %v, it read %d bytes of %d, with error %v", failure, len(got), len(data), err)
		}
	}
}
