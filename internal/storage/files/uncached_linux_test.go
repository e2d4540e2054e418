package files

import (
	"bytes"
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

type failingReader struct{ err error }

func (r failingReader) ReadAt([]byte, int64) (int, error) { return 0, pathError("read", "f", r.err) }

func TestOnlyAFileSystemThatRefusesDirectReadsIsReadThroughTheCache(t *testing.T) {
	for err, want := range map[error]bool{syscall.EINVAL: true, syscall.EIO: false} {
		if got := refusesDirectReads(failingReader{err}); got != want {
			t.Errorf("after %v, it goes back to the cache: %v", err, got)
		}
	}
}
