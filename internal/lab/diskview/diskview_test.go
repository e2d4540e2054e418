package diskview

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/shardlog"
	"github.com/kestrel-odds/homeward/internal/storage/background"
	"github.com/kestrel-odds/homeward/internal/storage/files/memfs"
	"github.com/kestrel-odds/homeward/internal/storage/segment"
	"github.com/kestrel-odds/homeward/internal/storage/store"
)

const dir, cluster = "/data", "test"

var (
	self   = topology.Node(topology.North, 1)
	shards = topology.Shards(2)
	tiny   = store.Tuning{SegmentBytes: 4 << 10, PreallocateBytes: 1 << 10, OpenFiles: 2, ScrubStepBytes: 2 << 10, ScrubPause: 20 * time.Millisecond}
)

// machine runs the real store on one goroutine, as the simulator does.
type machine struct {
	t       testing.TB
	rng     *rand.Rand
	disk    *memfs.FS
	runner  background.Manual
	store   *store.Disk
	epoch   topology.Epoch
	written map[topology.ShardID]image // Including what is not synced.
}

// image is a replica's storage, kept in the most obvious way.
type image struct {
	state   []byte
	base    shardlog.Point
	entries []shardlog.Entry
}

func (im image) equal(other image) bool {
	return bytes.Equal(im.state, other.state) && im.base == other.base &&
		slices.EqualFunc(im.entries, other.entries, func(a, b shardlog.Entry) bool { return a.Point == b.Point && bytes.Equal(a.Data, b.Data) })
}

func imageOf(im segment.Image) image { return image{im.State, im.Base, im.Entries} }

func newMachine(t testing.TB, seed uint64) *machine {
	m := &machine{t: t, rng: rand.New(rand.NewPCG(seed, 0)), epoch: 1, written: make(map[topology.ShardID]image)}
	m.disk = memfs.New(m.rng)
	m.must(store.Format(dir, cluster, self, m.options()))
	return m
}

func (m *machine) must(err error) {
	if err != nil {
		m.t.Helper()
		m.t.Fatal(err)
	}
}

// Run implements background.Runner. Random delays let tasks overtake each other.
func (m *machine) Run(delay time.Duration, task func()) {
	m.runner.Run(delay+time.Duration(m.rng.IntN(3000))*time.Microsecond, task)
}

func (m *machine) options() store.Options {
	return store.Options{FS: m.disk, Runner: m, Random: m.rng.Uint64, Tuning: tiny}
}

// boot opens the store, and goes on from what it holds.
func (m *machine) boot() (err error) {
	m.runner = background.Manual{} // The tasks of the last process died with it.
	if m.store, err = store.Open(dir, cluster, self, m.options()); err != nil {
		return err
	}
	for _, id := range shards {
		if m.written[id], err = read(m.store, id); err != nil {
			return err
		}
	}
	return nil
}

func read(d *store.Disk, id topology.ShardID) (im image, err error) {
	stored, log := d.Replica(id)
	im = image{state: stored.State, base: stored.Base}
	if stored.Last > stored.Base.Index {
		im.entries, err = log.Entries(stored.Base.Index+1, stored.Last+1, math.MaxInt)
	}
	return im, err
}

// draw returns a write that may forget, reset, replace and append entries.
func (m *machine) draw() shardlog.Write {
	w := shardlog.Write{Shard: shards[m.rng.IntN(len(shards))]}
	im := m.written[w.Shard]
	switch n := m.rng.IntN(40); {
	case n == 0:
		m.epoch++
		w.Reset, w.Base = true, shardlog.Point{Index: 1 + m.rng.Uint64N(50), Epoch: m.epoch}
		im.base, im.entries = w.Base, nil
	case n < 4 && len(im.entries) > 0:
		i := m.rng.IntN(len(im.entries))
		w.Base = im.entries[i].Point
		im.base, im.entries = w.Base, im.entries[i+1:]
	}
	replaced := 0
	if m.rng.IntN(8) == 0 {
		m.epoch++
		replaced = m.rng.IntN(min(len(im.entries), 6) + 1)
	}
	im.entries = slices.Clip(im.entries[:len(im.entries)-replaced])
	for range min(replaced, 1) + m.rng.IntN(4) {
		e := shardlog.Entry{Point: shardlog.Point{Index: im.base.Index + uint64(len(im.entries)) + 1, Epoch: m.epoch}}
		e.Data = bytes.Repeat(fmt.Append(nil, m.rng.Uint64()), m.rng.IntN(1<<m.rng.IntN(7)))
		w.Entries, im.entries = append(w.Entries, e), append(im.entries, e)
	}
	if m.rng.IntN(3) == 0 {
		w.State = fmt.Append(nil, m.rng.Uint64())
		im.state = w.State
	}
	m.written[w.Shard] = im
	return w
}

// live boots, writes, and dies at some operation, which may be part of the boot.
func (m *machine) live(synced func(topology.ShardID, []image)) {
	m.disk.HaltAfter(m.rng.IntN(150))
	if err := m.boot(); err != nil && !errors.Is(err, memfs.ErrHalted) && !errors.Is(err, store.ErrDamaged) {
		m.t.Fatal(err)
	} else if err == nil {
		m.writeUntilFailure(synced)
	}
	if m.rng.IntN(3) == 0 {
		m.disk = m.disk.Kill()
	} else {
		m.disk = m.disk.PowerCut()
	}
}

// writeUntilFailure tells synced of each write that the store reports as durable,
// with the replica's images from that write on.
func (m *machine) writeUntilFailure(synced func(topology.ShardID, []image)) {
	unanswered, failed := make(map[topology.ShardID][]image), false
	for !failed {
		w := m.draw()
		unanswered[w.Shard] = append(unanswered[w.Shard], m.written[w.Shard])
		m.store.Write([]shardlog.Write{w}, func(err error) {
			if failed = err != nil; !failed {
				synced(w.Shard, unanswered[w.Shard])
			}
			unanswered[w.Shard] = unanswered[w.Shard][1:]
		})
		m.runner.Advance(time.Duration(m.rng.IntN(4000)) * time.Microsecond)
	}
}

// rot damages a random byte of the log.
func (m *machine) rot() {
	paths := m.disk.Files(store.LogOptions(dir, cluster, self, m.options()).Dir)
	if len(paths) == 0 {
		return
	}
	path := paths[m.rng.IntN(len(paths))]
	info, err := m.disk.Stat(path)
	m.must(err)
	if info.Size() == 0 {
		return
	}
	if offset := m.rng.Int64N(info.Size()); m.rng.IntN(2) == 0 {
		m.must(m.disk.FlipBit(path, offset, m.rng.IntN(8)))
	} else {
		m.must(m.disk.FailReads(path, offset, 1))
	}
}

func TestTheSameSeedLeavesTheSameBytes(t *testing.T) {
	run := func(seed uint64) (digests []uint64) {
		m := newMachine(t, seed)
		for life := range 30 {
			m.live(func(topology.ShardID, []image) {})
			if life%10 == 5 {
				m.rot()
			}
			digests = append(digests, m.disk.Digest(), m.disk.Durable().Digest())
		}
		return digests
	}
	var previous []uint64
	for seed := range uint64(15) {
		first, second := run(seed), run(seed)
		if !slices.Equal(first, second) {
			t.Fatalf("seed %d left different disks", seed)
		} else if slices.Equal(first, previous) {
			t.Fatalf("seeds %d and %d left the same disks", seed-1, seed)
		}
		previous = first
	}
}

// The view must show each write by the time that it is answered, and after a crash
// must show just what the store itself recovers.
func TestTheViewAgreesWithTheWriterAndWithRecovery(t *testing.T) {
	for seed := range uint64(15) {
		m, view := newMachine(t, seed), New(dir, cluster, self)
		for life := range 30 {
			m.live(func(id topology.ShardID, allowed []image) {
				if got := view.Look(m.disk); got.Damage != nil || !slices.ContainsFunc(allowed, imageOf(got.Replica(id)).equal) {
					t.Fatalf("seed %d, life %d: a write to %v was answered and is not durable (%v)", seed, life, id, got.Damage)
				}
			})
			recovered, err := store.Open(dir, cluster, self, store.Options{FS: m.disk.Durable(), Runner: new(background.Manual)})
			m.must(err)
			for _, id := range shards {
				want, err := read(recovered, id)
				m.must(err)
				if got := view.Look(m.disk); !want.equal(imageOf(got.Replica(id))) || got.Mark() != recovered.Mark() || recovered.Found() != store.Intact {
					t.Fatalf("seed %d, life %d: the view of %v differs from the store, which found the disk %v", seed, life, id, recovered.Found())
				}
			}
		}
	}
}

// A write or a sync fails now and then, and the disk is sometimes full. The process
// restarts with the cache intact, where a failed sync has left data that is not on
// the disk. Whatever an answer or a boot has shown must stay durable.
func TestFailedWritesAndSyncsLoseNothingThatWasShown(t *testing.T) {
	for seed := range uint64(15) {
		m, view := newMachine(t, seed), New(dir, cluster, self)
		for life := range 30 {
			m.disk.SetCapacity([]int64{1 << 30, 1 << 30, m.rng.Int64N(100 << 10)}[m.rng.IntN(3)])
			m.disk.Intercept(func(op memfs.Op) error {
				if op.Kind.Changes() && m.rng.IntN(40) == 0 {
					return syscall.EIO
				}
				return nil
			})
			expectDurable := func(id topology.ShardID, allowed ...image) {
				if got := view.Look(m.disk); got.Damage != nil || !slices.ContainsFunc(allowed, imageOf(got.Replica(id)).equal) {
					t.Fatalf("seed %d, life %d: %v has shown what is not durable (%v)", seed, life, id, got.Damage)
				}
			}
			if m.boot() == nil {
				if m.store.Found() != store.Intact {
					t.Fatalf("seed %d, life %d: found the disk %v", seed, life, m.store.Found())
				}
				for _, id := range shards {
					expectDurable(id, m.written[id])
				}
				m.writeUntilFailure(func(id topology.ShardID, allowed []image) { expectDurable(id, allowed...) })
			}
			if m.disk = m.disk.Kill(); m.rng.IntN(3) == 0 {
				m.disk = m.disk.PowerCut()
			}
		}
	}
}

// It looks before every operation, through rot, repairs and disks that are rolled back.
func TestFollowingADiskGivesTheSameAsReadingItAfresh(t *testing.T) {
	looks, rereads := 0, 0
	for seed := range uint64(6) {
		m, view := newMachine(t, seed), New(dir, cluster, self)
		backup := m.disk.Clone()
		for life := range 20 {
			m.disk.Intercept(func(op memfs.Op) error {
				if !op.Kind.Changes() {
					return nil
				}
				before := view.contents
				got, want := view.Look(m.disk), New(dir, cluster, self).Look(m.disk)
				if looks++; got != before {
					rereads++
				}
				for _, id := range shards {
					if !imageOf(got.Replica(id)).equal(imageOf(want.Replica(id))) || got.Mark() != want.Mark() || (got.Damage == nil) != (want.Damage == nil) {
						t.Fatalf("seed %d, life %d, before %v: %v is at mark %d (%v), want %d (%v)", seed, life, op, id, got.Mark(), got.Damage, want.Mark(), want.Damage)
					}
				}
				return nil
			})
			m.live(func(topology.ShardID, []image) {})
			switch m.rng.IntN(8) {
			case 0:
				m.rot()
			case 1:
				backup = m.disk.Clone()
			case 2:
				m.disk = backup.Clone()
			}
		}
	}
	if rereads > looks/10 {
		t.Errorf("%d of %d looks read the whole log", rereads, looks)
	}
}

func TestTheViewGoesByTheDurableBytes(t *testing.T) {
	m, view := newMachine(t, 1), New(dir, cluster, self)
	m.must(m.boot())
	held := func() int { return len(view.Look(m.disk).Replica(shards[0]).Entries) }
	m.disk.Intercept(func(op memfs.Op) error {
		if op.Kind == memfs.OpSyncData && held() != 0 {
			t.Error("entries are shown before their sync")
		}
		return nil
	})
	w := shardlog.Write{Shard: shards[0]}
	for i, data := range []string{"first", "second", "third"} {
		w.Entries = append(w.Entries, shardlog.Entry{Point: shardlog.Point{Index: uint64(i + 1), Epoch: 1}, Data: []byte(data)})
	}
	m.store.Write([]shardlog.Write{w}, m.must)
	m.runner.Advance(10 * time.Millisecond)
	m.disk = m.disk.Kill()
	m.must(m.boot()) // This finalizes the segment, so its entries can be read one by one.
	if held() != 3 {
		t.Fatalf("%d entries are shown, want 3", held())
	}
	for _, file := range m.disk.DurableFiles(nil, view.log.Dir) {
		data := make([]byte, file.Size())
		_, _ = file.ReadAt(data, 0)
		if at := strings.Index(string(data), "second"); at >= 0 {
			m.must(m.disk.FlipBit(view.log.Dir+"/"+file.Name, int64(at), 0))
		}
	}
	if got := view.Look(m.disk); !slices.Equal(got.Replica(shards[0]).Unreadable, []uint64{2}) || !errors.Is(got.Damage, store.ErrDamaged) {
		t.Fatalf("with the second entry rotten, got %+v and %v", got.Replica(shards[0]), got.Damage)
	}
}

// aged returns a machine whose log has some thirty segments.
func aged(b *testing.B) *machine {
	m := newMachine(b, 1)
	m.must(m.boot())
	for index := range uint64(500) {
		m.append(index + 1)
	}
	return m
}

// append stores an entry of 200 bytes.
func (m *machine) append(index uint64) {
	done := false
	e := shardlog.Entry{Point: shardlog.Point{Index: index, Epoch: 1}, Data: bytes.Repeat([]byte{1}, 200)}
	m.store.Write([]shardlog.Write{{Shard: shards[0], Entries: []shardlog.Entry{e}}}, func(err error) { m.must(err); done = true })
	for !done {
		m.runner.Step()
	}
}

func BenchmarkOpen(b *testing.B) {
	for name, m := range map[string]*machine{"empty": newMachine(b, 1), "30 segments": aged(b)} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				d, err := store.Open(dir, cluster, self, store.Options{FS: m.disk.Clone(), Runner: new(background.Manual), Tuning: tiny})
				m.must(err)
				m.must(d.Close())
			}
		})
	}
}

// BenchmarkAppend includes the store's background work. The log grows from 30 segments to 60.
func BenchmarkAppend(b *testing.B) {
	for _, look := range []bool{false, true} {
		b.Run(fmt.Sprint("look=", look), func(b *testing.B) {
			var m *machine
			view := New(dir, cluster, self)
			for i := range uint64(b.N) {
				if i%500 == 0 {
					b.StopTimer()
					m = aged(b)
					view.Look(m.disk)
					b.StartTimer()
				}
				if m.append(501 + i%500); look {
					view.Look(m.disk)
				}
			}
		})
	}
}
