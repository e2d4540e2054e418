package replica

import (
	"errors"
	"testing"

	"github.com/kestrel-odds/homeward/internal/core/ledger"
	"github.com/kestrel-odds/homeward/internal/core/shardlog"
)

// newHistory is a follower with ten entries, of which five are committed, and none in memory.
func newHistory(t *testing.T) *raftRig {
	r := newRaftRig(t, south)
	r.enter(1)
	r.onAppend(north, shardlog.Point{}, entriesOf(1, 1, 10), 5)
	r.evictAll()
	return r
}

// finishReads runs the reads that have been asked for, and returns how many there were.
func finishReads(out *Effects) int {
	reads := out.Reads
	out.Reads = nil
	for _, read := range reads {
		read.Run()
		read.Then()
	}
	return len(reads)
}

func TestOldEntriesAreReadOnceAndThenDropped(t *testing.T) {
	r := newHistory(t)
	r.history.get(ReadReplay, 2, 11)
	r.want("before the read", r.history.get(ReadCatchUp, 2, 11), []shardlog.Entry{})
	r.want("reads", finishReads(&r.effects), 1)
	r.want("after it", r.history.get(ReadCatchUp, 4, 6), entriesOf(1, 4, 5))
	r.history.now = r.history.now.Add(keepChunkFor + 1)
	r.history.tick()
	r.want("chunks kept", len(r.history.chunks), 0)
}

// The tail's start moves on during each round trip. A follower that was sent only what lies before it would never get there.
func TestAReadForCatchUpRunsOnIntoTheTail(t *testing.T) {
	r := newHistory(t)
	r.onAppend(north, shardlog.Point{Index: 10, Epoch: 1}, entriesOf(1, 11, 12), 5)
	r.history.get(ReadCatchUp, 9, 13)
	finishReads(&r.effects)
	r.want("entries", r.history.get(ReadCatchUp, 9, 13), entriesOf(1, 9, 12))
}

func TestEntriesThatWereReplacedDuringTheirReadAreNotUsed(t *testing.T) {
	for _, err := range []error{nil, errors.New("it was being replaced")} {
		r := newHistory(t)
		r.history.get(ReadCatchUp, 6, 11)
		r.enter(2)
		r.onAppend(witness, shardlog.Point{Index: 7, Epoch: 1}, entriesOf(2, 8, 10), 5)
		r.disk.err = err
		finishReads(&r.effects)
		r.want("entries", r.history.get(ReadCatchUp, 6, 8), []shardlog.Entry{})
	}
}

func TestEntriesThatWereReplacedAfterTheirReadAreNotUsed(t *testing.T) {
	r := newHistory(t)
	r.history.get(ReadCatchUp, 6, 11)
	finishReads(&r.effects)
	r.enter(2)
	r.onAppend(witness, shardlog.Point{Index: 7, Epoch: 1}, entriesOf(2, 8, 10), 5)
	r.disk.entries = r.disk.entries[:7]
	r.evictAll()
	r.want("before a new read", r.history.get(ReadReplay, 8, 11), []shardlog.Entry{})
	finishReads(&r.effects)
	r.want("after it", r.history.get(ReadReplay, 8, 11), entriesOf(2, 8, 10))
}

func TestOnlyACommittedEntryIsWaitedForWhileItIsMended(t *testing.T) {
	r := newHistory(t)
	r.disk.err = ledger.ErrMending
	r.history.get(ReadReplay, 5, 11)
	finishReads(&r.effects)
	r.history.get(ReadReplay, 5, 11)
	r.want("reads straight after a failure", finishReads(&r.effects), 0)

	r.disk.err, r.history.now = nil, r.history.now.Add(keepChunkFor+1)
	r.history.tick()
	r.history.get(ReadReplay, 5, 6)
	finishReads(&r.effects)
	r.want("once it is mended", r.history.get(ReadReplay, 5, 6), entriesOf(1, 5, 5))

	r = newHistory(t)
	r.disk.err = ledger.ErrMending
	r.history.get(ReadCatchUp, 6, 11)
	defer func() { r.want("the node stops with", recover(), ledger.ErrMending) }()
	finishReads(&r.effects)
}

func TestABootFindsTheUncommittedChangesOfMembers(t *testing.T) {
	disk := &fakeLog{entries: entriesOf(1, 1, 4)}
	disk.entries[0].Data, disk.entries[2].Data = []byte{shardlog.EntryMembers}, []byte{shardlog.EntryMembers}
	log := newReplicaLog(shardlog.Stored{Last: 4, Epochs: []shardlog.Point{{Index: 1, Epoch: 1}}}, disk)
	if err := log.load(shardlog.Root.Hash, at(1, 1)); err != nil || len(log.control) != 1 || log.forCommit(2, 5)[1].Data == nil {
		t.Errorf("got %v, %v", log.control, err)
	}
	if log.truncate(2); len(log.control) != 0 {
		t.Error("a change outlived its entry")
	}
}

func TestTheLeastRecentlyUsedChunkMakesRoomButNeverOneThatIsLoading(t *testing.T) {
	r := newHistory(t)
	h := r.history
	for lo := uint64(10); lo > 1; lo-- {
		h.get(ReadCatchUp, lo, lo+1)
	}
	h.now = h.now.Add(keepChunkFor + 1)
	h.tick()
	r.want("chunks that are loading", len(h.chunks), maxChunks)
	r.out.Reads[0].Run()
	r.want("bytes, for the limit on catch-up", r.out.Reads[0].Bytes, 1)
	r.want("reads", finishReads(&r.effects), maxChunks)
	h.now++
	h.tick()
	r.want("the last entry", h.get(ReadCatchUp, 10, 11), entriesOf(1, 10, 10))
	h.get(ReadCatchUp, 1, 2)
	r.want("chunks", len(h.chunks), maxChunks)
	r.want("the first two begin at", []uint64{h.chunks[0].first, h.chunks[1].first}, "[10 8]")
}

func TestANodeStopsIfItsDiskReturnsAnotherEpochsEntry(t *testing.T) {
	for name, read := range map[string]func(*raftRig){
		"in use":  func(r *raftRig) { r.history.get(ReadReplay, 1, 11); finishReads(&r.effects) },
		"at boot": func(r *raftRig) { _ = r.log.load(shardlog.Root.Hash, shardlog.Root) },
	} {
		r := newHistory(t)
		r.disk.entries[3].Epoch = 2
		func() {
			defer func() { r.want(name+", it stops", recover() != nil, true) }()
			read(r)
		}()
	}
}

func TestWhatStaysInTheTail(t *testing.T) {
	const large = maxTailBytes / 4
	for name, c := range map[string]struct {
		entries, size int
		synced, done  uint64
		want          int
	}{
		"a few that are applied":     {2 * tailEntries, 1, 2 * tailEntries, 2 * tailEntries, tailEntries},
		"all that are not":           {2 * tailEntries, 1, 2 * tailEntries, 1, 2*tailEntries - 1},
		"unless they are too large":  {9, large, 9, 0, 4},
		"and all that are unwritten": {9, large, 1, 0, 8},
	} {
		log, data := newReplicaLog(shardlog.Stored{}, nil), make([]byte, c.size)
		for i := range uint64(c.entries) {
			log.append(toRaft([]shardlog.Entry{{Point: shardlog.Point{Index: i + 1, Epoch: 1}, Data: data}})[0])
		}
		log.synced = c.synced
		if log.evict(c.done, log.last); log.tail.Len() != c.want || log.tailBytes != c.want*c.size {
			t.Errorf("%s: %d entries, of %d bytes", name, log.tail.Len(), log.tailBytes)
		}
		for maxBytes, want := range map[int]int{0: 1, 2 * c.size: 2} {
			if got := len(log.fromTail(log.tailStart(), log.last+1, uint64(maxBytes))); got != want {
				t.Errorf("%s: %d entries fit in %d bytes", name, got, maxBytes)
			}
		}
	}
}

func TestATruncationDoesNotMakeEarlierEntriesLookWritten(t *testing.T) {
	log := newReplicaLog(shardlog.Stored{}, nil)
	for _, e := range toRaft(entriesOf(1, 1, 5)) {
		log.append(e)
	}
	log.truncate(3)
	if w, _ := log.takeWrite(); len(w.Entries) != 3 || log.synced != 0 || log.tail.Len() != 3 {
		t.Errorf("it writes %d entries, has %d, and counts %d as synced", len(w.Entries), log.tail.Len(), log.synced)
	}
}

func TestAReadOfEntriesThatWereTrimmedMeanwhileMayFail(t *testing.T) {
	r := newHistory(t)
	r.history.get(ReadCatchUp, 2, 11)
	r.log.forget(r.log.place(3))
	r.disk.err = errors.New("they are gone")
	r.want("reads", finishReads(&r.effects), 1)
}
