package segment

import (
	"errors"
	"syscall"
	"testing"

	"github.com/kestrel-odds/homeward/internal/core/shard"
	"github.com/kestrel-odds/homeward/internal/storage/files/memfs"
)

// The manifest may be on the disk although its sync failed. It says where the old tail
// ends, so the next boot would ignore anything that was appended there afterwards.
func TestNothingIsAppendedAfterANewHeadFails(t *testing.T) {
	inBubble(t, func(t *testing.T, f *fixture) {
		f.add(busy, 1)
		fs, next := f.directory.FS.(*memfs.FS), f.directory.path(f.tail.number+1)
		fs.Intercept(func(op memfs.Op) error {
			if op.Path == next && op.Kind == memfs.OpSyncData {
				return syscall.EIO
			}
			return nil
		})
		if err := f.roll(); !errors.Is(err, syscall.EIO) {
			t.Fatalf("the roll gave %v", err)
		}
		fs.Intercept(nil)
		if err := f.RollFailure(); !errors.Is(err, syscall.EIO) {
			t.Fatalf("a node that appends nothing is told %v", err)
		}
		if err := f.Append([]shard.Write{{Shard: busy, Entries: []shard.Entry{testEntry(11)}}}); !errors.Is(err, syscall.EIO) {
			t.Fatalf("the next append gave %v", err)
		}
		f.must(f.reopen())
		f.expectEntries(busy, 10)
	})
}
