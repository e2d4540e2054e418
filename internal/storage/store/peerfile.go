package store

import (
	"cmp"
	"encoding/hex"
	"sync/atomic"
	"time"

	"github.com/kestrel-odds/homeward/internal/storage/background"
)

// peerFileRetry is how long a failed write of the peer file waits to be tried again.
const peerFileRetry = 5 * time.Second

// peerFile keeps what a node has seen of the other nodes' disks and boots. Nothing waits for it.
type peerFile struct {
	disk    *Disk
	tasks   *background.Group
	job     *background.Job
	unsaved atomic.Pointer[[]byte]
	failing bool
}

func newPeerFile(d *Disk) *peerFile {
	f := &peerFile{disk: d, tasks: background.NewGroup(cmp.Or(d.dir.choreRunner, d.dir.runner))}
	f.job = f.tasks.NewJob(f.save)
	return f
}

// PeerMarks is to KeepPeerMarks as Registry is to SaveRegistry.
func (d *Disk) PeerMarks() []byte { return decodePeerMarks(d.peerMarks) }

// SavedPeerMarks is Disk.PeerMarks for a directory that another process may be using.
func SavedPeerMarks(dir string, o Options) []byte {
	line, _ := o.at(dir).readLine(peersName)
	return decodePeerMarks(line)
}

func decodePeerMarks(line []byte) []byte {
	marks, _ := hex.AppendDecode(nil, line)
	return marks
}

// KeepPeerMarks returns at once, and saves the marks in the background, or at the latest in Close.
func (d *Disk) KeepPeerMarks(marks []byte) {
	d.peerFile.unsaved.Store(&marks)
	d.peerFile.job.Schedule(0)
}

func (f *peerFile) save() {
	marks := f.unsaved.Load()
	if marks == nil {
		return
	}
	err := f.disk.saveLine(peersName, hex.AppendEncode(nil, *marks))
	if err != nil && !f.failing {
		f.disk.logger.Warn("cannot save how far the other nodes' disks have come, and will try again", "error", err)
	}
	if f.failing = err != nil; f.failing {
		f.job.Schedule(peerFileRetry)
	} else {
		f.unsaved.CompareAndSwap(marks, nil)
	}
}

func (f *peerFile) close() {
	f.tasks.Close()
	f.save()
}
