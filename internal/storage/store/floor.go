package store

import (
	"errors"
	"fmt"
	"strconv"
	"time"

	"github.com/kestrel-odds/homeward/internal/base/topology"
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
	stop chan struct{}
	done chan error
}

func (dir directory) keepFloor(mark func() topology.Mark) (*floorKeeper, error) {
	file, err := dir.fs.OpenReadWrite(dir.join(floorName))
	if err != nil {
		return nil, err
	}
	k := &floorKeeper{stop: make(chan struct{}), done: make(chan error, 1)}
	go func() { k.done <- errors.Join(k.run(file, mark), file.SyncData(), file.Close()) }()
	return k, nil
}

func (k *floorKeeper) run(file files.File, mark func() topology.Mark) error {
	tick := time.NewTicker(floorInterval)
	defer tick.Stop()
	var floor topology.Mark
	for stopping := false; !stopping; {
		select {
		case <-tick.C:
		case <-k.stop:
			stopping = true
		}
		if m := mark(); m > floor {
			if _, err := file.WriteAt(encodeFloor(m), 0); err != nil {
				return err
			}
			floor = m
		}
	}
	return nil
}

func (k *floorKeeper) close() error {
	close(k.stop)
	return <-k.done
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
