package store

import (
	"errors"
	"fmt"
	"strconv"
	"time"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/storage/background"
	"github.com/kestrel-odds/homeward/internal/storage/files"
	"github.com/kestrel-odds/homeward/internal/storage/segment"
)

// floorInterval is how far the floor may lag the log when a process is killed.
const floorInterval = 50 * time.Millisecond

// floorKeeper copies the log's mark to a file outside the log. A log whose end
// was cut off or overwritten looks just like one that crashed during a write;
// this floor tells them apart. Only marks that are already synced are copied,
// so the file needs no sync of its own: any value that it ever held is true.
type floorKeeper struct {
	file  files.File
	mark  func() topology.Mark
	tasks *background.Group
	job   *background.Job

	// Only the job touches these, and close after it.
	written topology.Mark
	err     error
}

func (dir directory) keepFloor(mark func() topology.Mark) (*floorKeeper, error) {
	file, err := dir.fs.OpenReadWrite(dir.join(floorName))
	if err != nil {
		return nil, err
	}
	k := &floorKeeper{file: file, mark: mark, tasks: background.NewGroup(dir.runner)}
	k.job = k.tasks.NewJob(k.update)
	k.schedule()
	return k, nil
}

// schedule is called whenever the mark may have moved. An idle disk has no timer.
func (k *floorKeeper) schedule() { k.job.Schedule(floorInterval) }

func (k *floorKeeper) update() {
	if m := k.mark(); m > k.written && k.err == nil {
		_, k.err = k.file.WriteAt(encodeFloor(m), 0)
		k.written = m
	}
}

func (k *floorKeeper) close() error {
	k.tasks.Close()
	k.update()
	return errors.Join(k.err, k.file.SyncData(), k.file.Close())
}

func (dir directory) resetFloor() error { return dir.replaceFile(floorName, encodeFloor(0)) }

func (dir directory) readFloor() (topology.Mark, error) {
	data, err := dir.readFile(floorName)
	if err != nil {
		return 0, err
	}
	return decodeFloor(data)
}

// encodeFloor has a fixed size, well within a sector, so a crash cannot tear it.
func encodeFloor(m topology.Mark) []byte { return withChecksum(fmt.Appendf(nil, "%020d", m)) }

func decodeFloor(data []byte) (topology.Mark, error) {
	line, ok := checkedLine(data)
	m, err := strconv.ParseUint(string(line), 10, 64)
	if !ok || err != nil {
		return 0, segment.Damaged("%s fails its checksum", floorName)
	}
	return topology.Mark(m), nil
}
