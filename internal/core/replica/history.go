package replica

import (
	"errors"
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/kestrel-odds/homeward/internal/base/invariant"
	"github.com/kestrel-odds/homeward/internal/core/lease"
	"github.com/kestrel-odds/homeward/internal/core/shardlog"
)

const (
	// These bound the entries of one read, unless readAtLeast asks for more. One for catch-up becomes one message, with as much again from the tail.
	catchUpBytes, ReplayBytes = 64 << 10, 256 << 10
	// maxChunks lets every follower lag at a different place, while the ledger replays too.
	maxChunks = 8
)

// history is a small cache of entries that are no longer in the log's in-memory tail. It
// serves a ledger that is replaying, and followers that lag. It never blocks on the disk: on a
// miss it starts a Read, and the caller asks again when that has finished.
type history struct {
	log       *replicaLog
	out       *Effects
	committed *uint64 // The replicator's.

	now    lease.Instant
	chunks []*chunk
	wanted int // See readAtLeast.
	spared int // See spare.
	// afterLoan is the entry after the last that was borrowed. The next read from there does not wait for a store again.
	afterLoan uint64
}

// chunk is the entries of one read.
type chunk struct {
	first   uint64
	cuts    uint64           // See replicaLog.cuts.
	entries []shardlog.Entry // Nil while it is loading, or if they are damaged.
	loading bool
	// unreadable means that no store has given them, and that no witness has been asked yet. See loan.go.
	unreadable bool
	usedAt     lease.Instant
}

func (h *history) setTime(now lease.Instant) { h.now = now }

// readAtLeast raises the bound on the reads that start from now on, for a follower that is sent one append at a time.
func (h *history) readAtLeast(bytes int) { h.wanted = bytes }

// spare notes that a follower which lags has been spared a new entry. It may be sent as many old bytes without
// pacing, which cost no more than a follower that keeps up. So however fast a shard writes, its laggards gain.
func (h *history) spare(bytes int) { h.spared = min(h.spared+bytes, maxAppendBytes) }

// get returns some of the entries from lo up to hi, starting at lo, or none if they have
// yet to be read. lo must lie before the tail.
func (h *history) get(kind ReadKind, lo, hi uint64) []shardlog.Entry {
	asked := false
	for _, c := range h.chunks {
		if c.cuts != h.log.cuts || lo < c.first {
			continue
		}
		if skip := lo - c.first; skip < uint64(len(c.entries)) {
			c.usedAt = h.now
			return c.entries[skip:min(uint64(len(c.entries)), hi-c.first)]
		}
		asked = asked || lo == c.first
	}
	if !asked && h.makeRoom() {
		h.load(kind, lo)
	}
	return nil
}

// makeRoom evicts the least recently used chunk if the cache is full. It fails if all are
// still loading.
func (h *history) makeRoom() bool {
	if len(h.chunks) < maxChunks {
		return true
	}
	oldest := -1
	for i, c := range h.chunks {
		if !c.loading && (oldest < 0 || c.usedAt < h.chunks[oldest].usedAt) {
			oldest = i
		}
	}
	if oldest >= 0 {
		h.chunks = slices.Delete(h.chunks, oldest, oldest+1)
	}
	return oldest >= 0
}

func (h *history) load(kind ReadKind, lo uint64) {
	c, disk, hi := &chunk{first: lo, cuts: h.log.cuts, loading: true}, h.log.disk, h.log.tailStart()
	h.chunks = append(h.chunks, c)
	maxBytes := ReplayBytes
	var newer []*pb.Entry
	if kind == ReadCatchUp {
		maxBytes = catchUpBytes
		// A follower's read runs on into the tail. Under load the tail's start moves on during each round
		// trip, so one that is sent an append at a time, and only what lies before it, would never get there.
		newer = h.log.fromTail(hi, h.log.last+1, catchUpBytes)
	}
	maxBytes = max(maxBytes, h.wanted)
	if lo == h.afterLoan {
		disk, h.afterLoan = withoutStores{disk}, 0
	}
	read := h.out.readEntries(kind, disk, lo, hi, maxBytes, func(entries []shardlog.Entry, err error) bool {
		c.loading, c.usedAt = false, h.now
		if c.cuts != h.log.cuts || lo <= h.log.base.Index {
			return false // The entries were overwritten or trimmed during the read, so ignore even an error.
		}
		c.unreadable = errors.Is(err, shardlog.ErrNoStore) && c.entries == nil
		// A damaged entry that is committed has a copy on a peer, so wait for it to be healed. Any
		// lasting error stops the node.
		if lo <= *h.committed && Mending(err) {
			return false
		}
		if errors.Is(err, shardlog.ErrReadLater) {
			return false
		}
		invariant.Must(err)
		h.log.mustHold(lo, entries)
		if lo+uint64(len(entries)) == hi {
			for _, e := range newer {
				entries = append(entries, fromRaft(e))
			}
		}
		c.entries = entries
		return true
	})
	if kind == ReadCatchUp {
		read.Unpaced = min(h.spared, maxBytes)
		h.spared -= read.Unpaced
	}
}

// takeUnreadable returns where each such chunk begins, once. It is read again after tick has freed it.
func (h *history) takeUnreadable() (firsts []uint64) {
	for _, c := range h.chunks {
		if c.unreadable {
			firsts, c.unreadable = append(firsts, c.first), false
		}
	}
	return firsts
}

// borrow fills the chunk that waits for some committed entries.
func (h *history) borrow(entries []shardlog.Entry) {
	for _, c := range h.chunks {
		if c.first == entries[0].Index && c.entries == nil {
			c.entries, c.usedAt, h.afterLoan = entries, h.now, c.first+uint64(len(entries))
		}
	}
}

// tick frees the chunks that are no longer used. One that was damaged will then be read again.
func (h *history) tick() {
	h.chunks = slices.DeleteFunc(h.chunks, func(c *chunk) bool { return !c.loading && h.now.Since(c.usedAt) > keepChunkFor })
}
