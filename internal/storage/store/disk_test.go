package store

import (
	"errors"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kestrel-odds/homeward/internal/core/shardlog"
	"github.com/kestrel-odds/homeward/internal/storage/background"
	"github.com/kestrel-odds/homeward/internal/storage/files/memfs"
)

func entry(index uint64, size int) []shardlog.Entry {
	return []shardlog.Entry{{Point: shardlog.Point{Index: index, Epoch: 1}, Data: make([]byte, size)}}
}

func TestDiskMatchesTheModelAcrossRestarts(t *testing.T) {
	dir := formatted(t)
	m := newModel(1, false)
	for round := range 12 {
		m.forgets = round >= 6
		d := mustOpen(t, dir)
		if d.Found() != Intact || d.Incarnation() != 0 || int(d.BootMark()) != round*60 {
			t.Fatalf("round %d: found %v, incarnation %d, mark %d", round, d.Found(), d.Incarnation(), d.BootMark())
		}
		m.adopt(t, d)
		for range 3 {
			m.run(t, d, 20)
			m.adopt(t, d)
		}
		must(t, d.Close())
	}
}

func TestEntriesKeepsToRangeAndSize(t *testing.T) {
	dir := formatted(t)
	d, m := mustOpen(t, dir), newModel(2, false)
	m.run(t, d, 200)
	all := m.now(shards[0]).entries
	_, log := d.Replica(shards[0])
	for range 500 {
		lo := m.rng.IntN(len(all))
		hi := lo + 1 + m.rng.IntN(len(all)-lo)
		maxBytes := m.rng.IntN(1 << m.rng.IntN(17))
		end := lo + 1
		for size := len(all[lo].Data); end < hi && size+len(all[end].Data) <= maxBytes; end++ {
			size += len(all[end].Data)
		}
		got, err := log.Entries(uint64(lo+1), uint64(hi+1), maxBytes)
		if err != nil || !sameEntries(got, all[lo:end]) {
			t.Fatalf("[%d, %d) within %d bytes: got %d entries and %v, want %d", lo+1, hi+1, maxBytes, len(got), err, end-lo)
		}
	}
	if _, err := log.Entries(1, uint64(len(all)+2), 0); err == nil || errors.Is(err, ErrDamaged) {
		t.Fatalf("a read beyond the end is the caller's mistake, but got %v", err)
	}
}

func TestWritersAndReadersRunTogether(t *testing.T) {
	dir := formatted(t)
	d := mustOpen(t, dir)
	var wg sync.WaitGroup
	for _, id := range shards {
		synced := make(chan uint64, 500)
		wg.Go(func() {
			for index := uint64(1); index <= 500; index++ {
				d.Write([]shardlog.Write{{Shard: id, Entries: entry(index, int(index))}}, func(err error) {
					if err != nil {
						t.Error(err)
					}
					synced <- index
				})
				if index%10 != 0 {
					continue
				}
				_, log := d.Replica(id)
				for want := index - 9; want <= index; want++ {
					if got := <-synced; got != want {
						t.Errorf("write %d was reported in the place of %d", got, want)
					}
					if got, err := log.Entries(want/2+1, want+1, math.MaxInt); err != nil || !sameEntries(got[len(got)-1:], entry(want, int(want))) {
						t.Errorf("entry %d of shard %v: %v", want, id, err)
					}
				}
			}
		})
	}
	wg.Wait()
}

func TestWritesDuringASyncShareTheNext(t *testing.T) {
	dir := formatted(t)
	var stall atomic.Bool
	stalled, resume := make(chan struct{}), make(chan struct{})
	dir.mem().Intercept(func(op memfs.Op) error {
		if op.Kind == memfs.OpSyncData && stall.CompareAndSwap(true, false) {
			close(stalled)
			<-resume
		}
		return nil
	})
	d := mustOpen(t, dir)
	stall.Store(true)
	var results []error
	for i := range 100 {
		d.Write([]shardlog.Write{{Shard: shards[i%4], Entries: entry(uint64(i/4+1), 10)}}, func(err error) { results = append(results, err) })
		select {
		case <-stalled:
		case <-time.After(time.Minute):
			t.Fatal("no sync began")
		}
	}
	if d.Mark() != 0 {
		t.Error("the mark moved before the sync")
	}
	close(resume)
	must(t, d.Close())
	if !slices.Equal(results, make([]error, 100)) || d.Mark() != 2 {
		t.Fatalf("got %v in %d syncs, want 100 successes in 2", results, d.Mark())
	}
	if err := write(d); !errors.Is(err, ErrClosed) {
		t.Fatalf("a write after Close got %v", err)
	}
}

func TestAWriteThatWouldLeaveAGapIsRefused(t *testing.T) {
	dir := formatted(t)
	d, m := mustOpen(t, dir), newModel(3, false)
	m.run(t, d, 10)
	if write(d, shardlog.Write{Shard: shards[0], Entries: entry(m.now(shards[0]).last()+2, 1)}) == nil {
		t.Fatal("the write succeeded")
	}
	must(t, d.Close())
	m.adopt(t, mustOpen(t, dir))
}

func TestAQueueThatIsTooFarBehindFails(t *testing.T) {
	q := newQueue(new(background.Manual), func([]shardlog.Write) error { return nil })
	ws := []shardlog.Write{{Entries: slices.Repeat(entry(1, 1<<20), maxQueuedBytes>>20)}}
	var results []error
	for range 2 {
		q.add(ws, func(err error) { results = append(results, err) })
	}
	q.close()
	if !slices.Equal(results, []error{errStalled, errStalled}) {
		t.Fatalf("got %v", results)
	}
}

func TestSmallWritesAddUpToAQueueThatIsTooFarBehind(t *testing.T) {
	q := newQueue(new(background.Manual), func([]shardlog.Write) error { return nil })
	ws := []shardlog.Write{{Entries: entry(1, 1<<20)}}
	var last error
	for range maxQueuedBytes>>20 + 1 {
		q.add(ws, func(err error) { last = err })
	}
	if q.close(); !errors.Is(last, errStalled) {
		t.Fatalf("got %v", last)
	}
}

func TestAQueueThatKeepsUpNeverFails(t *testing.T) {
	runner := new(background.Manual)
	q := newQueue(runner, func([]shardlog.Write) error { return nil })
	ws := []shardlog.Write{{Entries: slices.Repeat(entry(1, 1<<20), maxQueuedBytes>>20)}}
	var results []error
	for range 5 {
		q.add(ws, func(err error) { results = append(results, err) })
		runner.Advance(0)
	}
	if !slices.Equal(results, make([]error, 5)) {
		t.Fatalf("got %v", results)
	}
}

func TestLogBytesFollowsWhatIsKept(t *testing.T) {
	dir := formatted(t)
	d := mustOpen(t, dir)
	expect := func(want int64) {
		t.Helper()
		if got := d.LogBytes(); got != want {
			t.Fatalf("got %d bytes, want %d", got, want)
		}
	}
	for index := range uint64(100) {
		must(t, write(d, shardlog.Write{Shard: shards[0], Entries: entry(index+1, 200)}))
	}
	expect(20000)
	must(t, write(d, shardlog.Write{Shard: shards[0], Base: shardlog.Point{Index: 75, Epoch: 1}}))
	must(t, d.Close())
	d = mustOpen(t, dir)
	expect(5000)
	must(t, write(d, shardlog.Write{Shard: shards[0], Reset: true}))
	expect(0)
}
