package memfs

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"syscall"
)

// ErrHalted is wrapped by the error of every operation on an FS that has halted.
var ErrHalted = fmt.Errorf("the process has halted: %w", syscall.ENXIO)

// Halt makes every later operation fail and change nothing.
func (m *FS) Halt() {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.halted = true
}

// HaltAfter lets n more operations change something, and halts at the next one that would.
func (m *FS) HaltAfter(n int) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.haltAt = m.changes + int64(n) + 1
}

// Halted reports whether the FS has halted.
func (m *FS) Halted() bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.halted
}

// Kill halts m, and returns what the next process finds if only this one was
// killed. Unsynced data is still in the cache, and a later power cut may lose it.
func (m *FS) Kill() *FS {
	m.Halt()
	return m.Clone()
}

// PowerCut halts m, and returns what the next process finds after a loss of power.
// That is sometimes none of the unsynced changes, sometimes all, and usually some.
func (m *FS) PowerCut() *FS {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.halted = true
	return m.survivors(m.coin(m.drawChance()))
}

// AfterPowerLoss returns a copy of what a loss of power would leave now, if each
// unsynced change had the given chance, from 0 to 1, of being kept.
func (m *FS) AfterPowerLoss(chance float64) *FS {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.survivors(m.coin(chance))
}

// Durable returns a copy of what no loss of power can take away. It draws no random
// numbers, so looking at a disk does not change what happens to it later.
func (m *FS) Durable() *FS { return m.AfterPowerLoss(0) }

// Reseed draws a new seed from rng. A copy starts with the original's random state, so
// two copies of one disk tear in the same way unless they are reseeded.
func (m *FS) Reseed(rng *rand.Rand) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.random.Seed(rng.Uint64(), rng.Uint64())
}

func (m *FS) drawChance() float64 {
	chances := [...]float64{0, 0.1, 0.5, 0.5, 0.9, 1}
	return chances[rand.New(&m.random).IntN(len(chances))]
}

// coin returns a function that is true with the given chance. The caller holds mu.
func (m *FS) coin(chance float64) func() bool {
	if chance <= 0 || chance >= 1 {
		return func() bool { return chance >= 1 }
	}
	rng := rand.New(&m.random)
	return func() bool { return rng.Float64() < chance }
}

func (m *FS) survivors(keep func() bool) *FS {
	loss := powerLoss{keep: keep}
	root := loss.dir(m.root)
	return &FS{root: root, random: m.random, capacity: m.capacity, used: loss.used}
}

// powerLoss builds the tree that survives.
type powerLoss struct {
	keep      func() bool
	kept      map[int64]bool // The fate of each operation on a directory, once it is drawn.
	ancestors []*inode
	used      int64
}

func (p *powerLoss) dir(old *inode) *inode {
	names := slices.Clone(old.durableNames)
	for _, c := range old.unsynced {
		if p.keeps(c.operation) {
			names = names.with(c.entry)
		}
	}
	// Keeping only some renames of directories could make a cycle.
	p.ancestors = append(p.ancestors, old)
	names = slices.DeleteFunc(names, func(e entry) bool { return slices.Contains(p.ancestors, e.node) })
	for i, e := range names {
		if e.node.isDir {
			names[i].node = p.dir(e.node)
		} else {
			names[i].node = p.file(e.node)
		}
	}
	p.ancestors = p.ancestors[:len(p.ancestors)-1]
	return &inode{isDir: true, names: names, durableNames: slices.Clone(names)}
}

func (p *powerLoss) keeps(operation int64) bool {
	kept, drawn := p.kept[operation]
	if !drawn {
		if p.kept == nil {
			p.kept = make(map[int64]bool)
		}
		kept = p.keep()
		p.kept[operation] = kept
	}
	return kept
}

// file decides the fate of a file's length apart from that of its sectors. So a file
// may have grown and hold zeros, or may end at the last sector that was kept.
func (p *powerLoss) file(old *inode) *inode {
	c := old.durable.share()
	if !old.truncated || p.keep() {
		if old.truncated {
			c = content{}
		}
		if c.size < old.cached.size && p.keep() {
			c.resize(old.cached.size)
		}
		for i := range old.dirty.all() {
			if p.keep() {
				c.resize(max(c.size, min(old.cached.size, int64(i+1)*SectorBytes)))
				c.set(i, old.cached.sectors[i])
			}
		}
	}
	p.used += c.size
	return &inode{users: 1, cached: c.share(), durable: c.share()}
}

// Clone returns a copy of m as it is, unsynced changes and all, but with no open
// files or locks. The copy has not halted.
func (m *FS) Clone() *FS {
	m.mu.Lock()
	defer m.mu.Unlock()
	c := &FS{root: make(copies).of(m.root), random: m.random, capacity: m.capacity, changes: m.changes}
	c.root.walk("/", func(_ string, n *inode) { c.used += n.cached.size })
	return c
}

// copies maps each inode to its copy, because the cached and the durable tree share inodes.
type copies map[*inode]*inode

func (cs copies) of(old *inode) *inode {
	if old == nil || cs[old] != nil {
		return cs[old]
	}
	n := &inode{
		isDir: old.isDir, users: 1,
		cached: old.cached.share(), durable: old.durable.share(), dirty: slices.Clone(old.dirty), truncated: old.truncated,
		names: slices.Clone(old.names), durableNames: slices.Clone(old.durableNames), unsynced: slices.Clone(old.unsynced),
	}
	cs[old] = n
	for _, es := range []entries{n.names, n.durableNames} {
		for i := range es {
			es[i].node = cs.of(es[i].node)
		}
	}
	for i := range n.unsynced {
		n.unsynced[i].node = cs.of(n.unsynced[i].node)
	}
	return n
}
