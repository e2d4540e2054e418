package backup

import (
	"errors"
	"testing"

	"github.com/kestrel-odds/homeward/internal/storage/files/memfs"
)

// justCopied returns a disk to which a backup has just been copied, as cp, mv and rsync do it: with no sync.
func justCopied(t *testing.T, cluster oneShard) *memfs.FS {
	from, disk := on(newDisk()), newDisk()
	take(t, from, cluster)
	names, err := from.fs.List(from.path)
	must(t, err)
	must(t, disk.MkdirAll(from.path))
	for _, name := range names {
		file, err := disk.Create(from.join(name))
		must(t, err)
		_, err = file.Write(contents(t, from, name))
		must(t, errors.Join(err, file.Close()))
	}
	return disk
}

func TestABackupIntoACopiedFolderIsDurableOnceReported(t *testing.T) {
	cluster := withRecords(t, 12)
	disk := justCopied(t, cluster[:8])
	take(t, on(disk), cluster)
	if _, err := on(disk.Durable()).Verify(t.Context()); err != nil {
		t.Errorf("the run said that the folder holds every record, and after a power cut: %v", err)
	}
}

func TestAVerifiedCopyIsDurable(t *testing.T) {
	disk := justCopied(t, withRecords(t, 8))
	verified(t, on(disk))
	if _, err := on(disk.Durable()).Verify(t.Context()); err != nil {
		t.Errorf("the backup was good, and after a power cut: %v", err)
	}
}
