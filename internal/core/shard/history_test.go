package shard

import (
	"errors"
	"testing"

	"github.com/kestrel-odds/homeward/internal/core/ledger"
)

// newHistory is a follower with ten entries, of which five are committed, and none in memory.
func newHistory(t *testing.T) *raftRig {
	r := newRaftRig(t, south)
	r.enter(1)
	r.onAppend(north, Point{}, entriesOf(1, 1, 10), 5)
	r.evictAll()
	return r
}

// finishReads runs the reads that have been asked for, and returns how many there were.
func finishReads(out *Effects) int {
	reads := out.Reads
	out.Reads = nil
	for _, read := range reads {
		read.Run()
		read.then()
	}
	return len(reads)
}

func TestOldEntriesAreReadOnceAndThenDropped(t *testing.T) {
	r := newHistory(t)
	r.history.get(ReadReplay, 2, 11)
	r.want("before the read", r.history.get(ReadCatchUp, 2, 11), []Entry{})
	r.want("reads", finishReads(&r.out), 1)
	r.want("after it", r.history.get(ReadCatchUp, 4, 6), entriesOf(1, 4, 5))
	r.history.now = r.history.now.Add(keepChunkFor + 1)
	r.history.tick()
	r.want("chunks kept", len(r.history.chunks), 0)
}

func TestEntriesThatWereReplacedDuringTheirReadAreNotUsed(t *testing.T) {
	for _, err := range []error{nil, errors.New("it was being replaced")} {
		r := newHistory(t)
		r.history.get(ReadCatchUp, 6, 11)
		r.enter(2)
		r.onAppend(witness, Point{7, 1}, entriesOf(2, 8, 10), 5)
		r.disk.err = err
		finishReads(&r.out)
		r.want("entries", r.history.get(ReadCatchUp, 6, 8), []Entry{})
	}
}

func TestEntriesThatWereReplacedAfterTheirReadAreNotUsed(t *testing.T) {
	r := newHistory(t)
	r.history.get(ReadCatchUp, 6, 11)
	finishReads(&r.out)
	r.enter(2)
	r.onAppend(witness, Point{7, 1}, entriesOf(2, 8, 10), 5)
	r.disk.entries = r.disk.entries[:7]
	r.evictAll()
	r.want("before a new read", r.history.get(ReadReplay, 8, 11), []Entry{})
	finishReads(&r.out)
	r.want("after it", r.history.get(ReadReplay, 8, 11), entriesOf(2, 8, 10))
}

func TestOnlyACommittedEntryIsWaitedForWhileItIsMended(t *testing.T) {
	r := newHistory(t)
	r.disk.err = ledger.ErrMending
	r.history.get(ReadReplay, 5, 11)
	finishReads(&r.out)
	r.history.get(ReadReplay, 5, 11)
	r.want("reads straight after a failure", finishReads(&r.out), 0)

	r.disk.err, r.history.now = nil, r.history.now.Add(keepChunkFor+1)
	r.history.tick()
	r.history.get(ReadReplay, 5, 6)
	finishReads(&r.out)
	r.want("once it is mended", r.history.get(ReadReplay, 5, 6), entriesOf(1, 5, 5))

	r = newHistory(t)
	r.disk.err = ledger.ErrMending
	r.history.get(ReadCatchUp, 6, 11)
	defer func() { r.want("the node stops with", recover(), ledger.ErrMending) }()
	finishReads(&r.out)
}

func TestABootFindsTheUncommittedChangesOfMembers(t *testing.T) {
	disk := &fakeLog{entries: entriesOf(1, 1, 4)}
	disk.entries[0].Data, disk.entries[2].Data = []byte{entryMembers}, []byte{entryMembers}
	log := newReplicaLog(Stored{Last: 4, Epochs: []Point{{1, 1}}}, disk)
	if err := log.loadControlEntries(1); err != nil || len(log.control) != 1 || log.forCommit(2, 5)[1].Data == nil {
		t.Errorf("got %v, %v", log.control, err)
	}
	if log.truncate(2); len(log.control) != 0 {
		t.Error("a change outlived its entry")
	}
}
