package replica

import "github.com/kestrel-odds/homeward/internal/core/shardlog"

// hashFinder finds the hash of one committed entry at a time, which may have left the log's memory.
// It never blocks on the disk: on a miss it starts a Read, and the caller asks again later.
type hashFinder struct {
	found   shardlog.Place // By the last Read. It has no hash if the entry could not be read.
	reading bool
}

// find returns the place at an index that the log knows.
func (h *hashFinder) find(log *replicaLog, out *Effects, index uint64) (p shardlog.Place, ready bool) {
	if p = log.place(index); p.Hash.Known() {
		return p, true
	}
	if h.found.Point == p.Point {
		return h.found, true
	}
	if h.reading {
		return p, false
	}
	h.reading = true
	unread := p
	out.readEntries(ReadReplay, log.disk, index, index+1, 0, func(entries []shardlog.Entry, err error) bool {
		if h.reading = false; err == nil {
			h.found = entries[0].Place()
		} else if !h.has(index) { // The log reports its own damage.
			h.found = unread
		}
		return false
	})
	return p, false
}

func (h *hashFinder) has(index uint64) bool { return h.found.Index == index && h.found.Hash.Known() }

// learn takes a place of this log that has come from elsewhere.
func (h *hashFinder) learn(p shardlog.Place) { h.found = p }
