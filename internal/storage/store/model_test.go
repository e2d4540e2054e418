package store

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/shardlog"
	"github.com/kestrel-odds/homeward/internal/storage/files/memfs"
	"github.com/kestrel-odds/homeward/internal/storage/segment"
)

var (
	self   = identity{Format: formatVersion, Cluster: "test", Node: topology.Node(topology.North, 1)}
	shards = topology.Shards(2)
	small  = segment.Tuning{SegmentBytes: 16 << 10, OpenFiles: 3}
)

// formatted returns a new directory in memory that can crash.
func formatted(t *testing.T) directory {
	dir := Options{FS: memfs.New(rand.New(rand.NewPCG(1, 2))), Tuning: small}.at("/node/data")
	dir.alone = true // See heal_test.go for a disk that has peers.
	must(t, dir.format(self))
	return dir
}

func onDisk(path string) directory { return Options{}.at(path) }

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func mustOpen(t testing.TB, dir directory) *Disk {
	t.Helper()
	dir.logger = slog.New(slog.NewTextHandler(t.Output(), nil))
	d, err := dir.open(self)
	must(t, err)
	t.Cleanup(func() { _ = d.Close() })
	return d
}

func write(d *Disk, ws ...shardlog.Write) error {
	done := make(chan error)
	d.Write(ws, func(err error) { done <- err })
	return <-done
}

// crashed returns what a loss of power would leave of a directory, if each
// unsynced block had the given chance of being kept.
func crashed(dir directory, percent int) directory {
	dir.fs = dir.mem().AfterPowerLoss(float64(percent) / 100)
	return dir
}

// killed returns what the next process would find if this one died now.
func killed(dir directory) directory {
	dir.fs = dir.mem().Clone()
	return dir
}

func (dir directory) mem() *memfs.FS { return dir.fs.(*memfs.FS) }

// image is a replica's storage, kept in the most obvious way.
type image struct {
	state   []byte
	base    shardlog.Point
	entries []shardlog.Entry
}

func (im image) last() uint64 { return im.base.Index + uint64(len(im.entries)) }

func (im image) after(w shardlog.Write) image {
	if w.Base != (shardlog.Point{}) {
		im.entries = slices.DeleteFunc(slices.Clone(im.entries), func(e shardlog.Entry) bool { return e.Index <= w.Base.Index })
		im.base = w.Base
	}
	if w.Reset {
		im.base, im.entries = w.Base, nil
	}
	if len(w.Entries) > 0 {
		im.entries = slices.Concat(im.entries[:w.Entries[0].Index-im.base.Index-1], w.Entries)
	}
	if w.State != nil {
		im.state = w.State
	}
	return im
}

func (im image) equal(other image) bool {
	return bytes.Equal(im.state, other.state) && im.base == other.base && sameEntries(im.entries, other.entries)
}

func sameEntries(a, b []shardlog.Entry) bool {
	return slices.EqualFunc(a, b, func(a, b shardlog.Entry) bool { return a.Point == b.Point && bytes.Equal(a.Data, b.Data) })
}

// readImage reads a whole replica, and holds its entries against its description.
func readImage(d *Disk, id topology.ShardID) (im image, err error) {
	stored, log := d.Replica(id)
	im = image{state: stored.State, base: stored.Base}
	if stored.Last > stored.Base.Index {
		if im.entries, err = log.Entries(stored.Base.Index+1, stored.Last+1, math.MaxInt); err != nil {
			return im, err
		}
	}
	var epochs []shardlog.Point
	for i, e := range im.entries {
		if i == 0 || e.Epoch != im.entries[i-1].Epoch {
			epochs = append(epochs, e.Point)
		}
	}
	if im.last() != stored.Last || !slices.Equal(epochs, stored.Epochs) {
		return im, fmt.Errorf("shard %v is described as %+v, but ends at %d with epochs %v", id, stored, im.last(), epochs)
	}
	return im, nil
}

// model draws writes, and remembers each replica after every one of them.
type model struct {
	rng     *rand.Rand
	epoch   topology.Epoch
	forgets bool // Like a witness.
	history map[topology.ShardID][]image
}

func newModel(seed uint64, forgets bool) *model {
	m := &model{rng: rand.New(rand.NewPCG(seed, 0)), epoch: 1, forgets: forgets, history: make(map[topology.ShardID][]image)}
	for _, id := range shards {
		m.history[id] = []image{{}}
	}
	return m
}

func (m *model) now(id topology.ShardID) image { return m.history[id][len(m.history[id])-1] }

func (m *model) data() []byte {
	b := make([]byte, m.rng.IntN([]int{1, 300, 300, 300, 300, 1000, 9000}[m.rng.IntN(7)]))
	for i := range b {
		b[i] = byte(m.rng.Uint32())
	}
	return b
}

func (m *model) draw() shardlog.Write {
	w := shardlog.Write{Shard: shards[m.rng.IntN(len(shards))]}
	im := m.now(w.Shard)
	switch n := m.rng.IntN(20); {
	case !m.forgets:
	case n == 0:
		m.epoch++
		w.Reset, w.Base = true, shardlog.Point{Index: m.rng.Uint64N(im.last() + 5), Epoch: m.epoch}
	case n == 1:
		m.epoch++
		w.Reset = true
	case n < 8 && len(im.entries) > 0:
		w.Base = im.entries[m.rng.IntN(len(im.entries))].Point
	}
	im = im.after(w)
	next := im.last() + 1
	if m.rng.IntN(8) == 0 {
		m.epoch++
		next -= uint64(m.rng.IntN(min(len(im.entries), 10) + 1))
	}
	for i := range m.rng.Uint64N(5) {
		if m.rng.IntN(30) == 0 {
			m.epoch++
		}
		w.Entries = append(w.Entries, shardlog.Entry{Point: shardlog.Point{Index: next + i, Epoch: m.epoch}, Data: m.data()})
	}
	if m.rng.IntN(3) == 0 {
		w.State = fmt.Append(nil, m.rng.Uint64())
	}
	m.history[w.Shard] = append(m.history[w.Shard], m.now(w.Shard).after(w))
	return w
}

func (m *model) drawGroup() (ws []shardlog.Write) {
	for range m.rng.IntN(4) {
		ws = append(ws, m.draw())
	}
	return ws
}

// run makes n appends, and from then on requires them all.
func (m *model) run(t testing.TB, d *Disk, n int) {
	t.Helper()
	for range n {
		must(t, write(d, m.drawGroup()...))
	}
	m.synced()
}

// synced rules out all but the present.
func (m *model) synced() {
	for _, id := range shards {
		m.history[id] = []image{m.now(id)}
	}
}

var errNotAPrefix = errors.New("holds none of the prefixes of its writes that it may")

// check returns what each replica holds, which must be part of its history.
func (m *model) check(d *Disk) (map[topology.ShardID][]image, error) {
	held := make(map[topology.ShardID][]image)
	for _, id := range shards {
		im, err := readImage(d, id)
		if err != nil {
			return nil, err
		}
		if !slices.ContainsFunc(m.history[id], im.equal) {
			return nil, fmt.Errorf("shard %v, from %v to %d, %w", id, im.base, im.last(), errNotAPrefix)
		}
		held[id] = []image{im}
	}
	return held, nil
}

// adopt checks the disk, and goes on from what it holds.
func (m *model) adopt(t testing.TB, d *Disk) {
	t.Helper()
	held, err := m.check(d)
	must(t, err)
	m.history = held
}
