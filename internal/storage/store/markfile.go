package store

import (
	"errors"
	"fmt"
	"strconv"
	"sync"
	"time"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/storage/background"
	"github.com/kestrel-odds/homeward/internal/storage/files"
	"github.com/kestrel-odds/homeward/internal/storage/segment"
)

// markFileInterval is how far the mark file may lag the log when a process is killed.
const markFileInterval = 50 * time.Millisecond

// markFile keeps a copy of the log's mark outside the log. A log whose end was cut off or
// overwritten looks just like one that crashed during a write. If it ends before this
// mark, it has lost synced data. Only marks that are already synced are copied, so no
// write waits for this file's fsync: any value that it ever held is a valid lower bound.
type markFile struct {
	dir   directory
	mark  func() topology.Mark
	tasks *background.Group
	job   *background.Job

	mu      sync.Mutex // Held across I/O. An append never takes it.
	file    files.File
	written topology.Mark
	synced  topology.Mark
	err     error
}

func (dir directory) openMarkFile(mark func() topology.Mark) (*markFile, error) {
	file, err := dir.fs.OpenReadWrite(dir.join(markName))
	if err != nil {
		return nil, err
	}
	k := &markFile{dir: dir, file: file, mark: mark, tasks: background.NewGroup(dir.runner)}
	k.job = k.tasks.NewJob(k.update)
	k.schedule()
	return k, nil
}

// schedule is called whenever the mark may have moved.
func (k *markFile) schedule() { k.job.Schedule(markFileInterval) }

func (k *markFile) update() {
	k.mu.Lock()
	defer k.mu.Unlock()
	if m := k.mark(); m > k.written && k.err == nil {
		_, k.err = k.file.WriteAt(encodeMark(m), 0)
		k.written = m
	}
}

// check reads the file back. It takes the lock so as not to see half of a write.
// It syncs first, or good bytes that are only in the cache would hide rot on the disk.
func (k *markFile) check() error {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.synced < k.written {
		if err := k.file.SyncData(); err != nil {
			return segment.Damaged("%w", err)
		}
		k.synced = k.written
	}
	_, err := k.dir.readMarkFile()
	return err
}

// rewrite puts a new file in place of a damaged one, which may be on a bad sector.
func (k *markFile) rewrite() error {
	k.mu.Lock()
	defer k.mu.Unlock()
	mark := k.mark()
	if err := k.dir.replaceFile(markName, encodeMark(mark)); err != nil {
		return err
	}
	file, err := k.dir.fs.OpenReadWrite(k.dir.join(markName))
	if err != nil {
		return err
	}
	_ = k.file.Close() // Its contents no longer matter.
	k.file, k.written, k.err = file, mark, nil
	return nil
}

func (k *markFile) close() error {
	k.tasks.Close()
	k.update()
	return errors.Join(k.err, k.file.SyncData(), k.file.Close())
}

func (dir directory) resetMarkFile() error { return dir.replaceFile(markName, encodeMark(0)) }

func (dir directory) readMarkFile() (topology.Mark, error) {
	data, err := dir.readFile(markName)
	if err != nil {
		return 0, err
	}
	return decodeMark(data)
}

// encodeMark has a fixed size, well within a sector, so a crash cannot tear it.
func encodeMark(m topology.Mark) []byte { return withChecksum(fmt.Appendf(nil, "%020d", m)) }

func decodeMark(data []byte) (topology.Mark, error) {
	line, ok := checkedLine(data)
	m, err := strconv.ParseUint(string(line), 10, 64)
	if !ok || err != nil {
		return 0, segment.Damaged("%s fails its checksum", markName)
	}
	return topology.Mark(m), nil
}
