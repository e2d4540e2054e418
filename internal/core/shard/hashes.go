package shard

// hashFinder finds the hash of one committed entry at a time, which may have left the log's memory.
// It never blocks on the disk: on a miss it starts a Read, and the caller asks again later.
type hashFinder struct {
	found   Place // By the last Read. It has no hash if the entry could not be read.
	reading bool
}

// find returns the place at an index that the log knows.
func (h *hashFinder) find(log *replicaLog, out *Effects, index uint64) (p Place, ready bool) {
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
	out.readEntries(ReadReplay, log.disk, index, index+1, 0, func(entries []Entry, err error) bool {
		if h.found, h.reading = unread, false; err == nil { // The log reports its own damage.
			h.found = entries[0].Place()
		}
		return false
	})
	return p, false
}
