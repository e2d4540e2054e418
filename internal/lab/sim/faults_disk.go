package sim

import (
	"time"

	"github.com/kestrel-odds/homeward/internal/base/topology"
)

// slowDisks slows every read and sync, or makes a few of them very slow.
func (s *storm) slowDisks(n *machine) {
	for _, n := range s.around(n) {
		if d := &n.disk; s.oneIn(3) {
			d.stickyIn = pick(s.dice, 3, 10, 30)
		} else {
			d.slowBy = s.between(10*ms, 500*ms)
		}
		s.logf("%v's disk slows by %v, and sticks once in %d", n.id, n.disk.slowBy, n.disk.stickyIn)
		s.until(2*s.awhile(), func() {
			n.disk.slowBy, n.disk.stickyIn = 0, 0
			n.hurryDisk()
		})
	}
}

// stallDisks sometimes ends in a crash, which then has much to lose.
func (s *storm) stallDisks(n *machine) {
	for _, n := range s.around(n) {
		s.logf("%v's disk stalls", n.id)
		n.stallDisk(true)
		d := s.awhile()
		if s.oneIn(3) {
			s.soon(d, func() { s.crashNodes(n) })
		}
		s.until(d, func() { n.stallDisk(false) })
	}
}

// tearWrite has a machine die at one of its next operations on the disk, which may be part of a boot.
func (s *storm) tearWrite(n *machine) { s.arm(n, &n.disk.haltIn) }

// failWrite has one of those operations fail instead.
func (s *storm) failWrite(n *machine) { s.arm(n, &n.disk.failIn) }

func (s *storm) arm(n *machine, counter *int) {
	if s.oneIn(3) {
		s.kill(n)
		s.until(s.upTo(100*ms), n.start)
	}
	*counter = 1 + s.IntN(pick(s.dice, 8, 40))
	// It strikes again at a step of writing a volume, or soon after, as the log records that and frees a segment.
	n.disk.volumesIn, n.disk.inVolumes = *counter, func() { *counter = pick(s.dice, 1, 1, 1+s.IntN(12)) }
	s.until(forever, func() { *counter, n.disk.volumesIn = 0, 0 })
}

// rotDisks spoils a few bytes or sectors, mostly while the node runs. The index is derived,
// so it may rot in any site at any time.
func (s *storm) rotDisks(n *machine) {
	dir := pick(s.dice, logDir, logDir, logDir, indexDir, indexDir, dataDir)
	if dir != indexDir && !s.mayDamage(n.id.Site()) {
		return
	}
	for _, n := range s.around(n) {
		for range pick(s.dice, 1, 1, 3) {
			if paths := n.disk.fs.Files(dir); len(paths) > 0 {
				n.rot(pick(s.dice, paths...), s.Int64N, s.oneIn(2))
			}
		}
		if paths := n.disk.fs.Files(dir); len(paths) > 0 && s.oneIn(3) {
			n.rotToTheEnd(pick(s.dice, paths...))
		}
		if paths := n.disk.fs.Files(volumesDir); len(paths) > 0 && dir != indexDir {
			n.rot(pick(s.dice, paths...), s.Int64N, s.oneIn(2))
		}
		if s.oneIn(4) {
			s.soon(s.upTo(time.Second), func() { s.crashNodes(n) })
		}
	}
}

func (s *storm) damageDisks(n *machine) {
	site := n.id.Site()
	if !s.mayDamage(site) {
		return
	}
	if s.lastDamaged != 0 && s.lastDamaged != site {
		s.reach(SecondSiteDamaged)
	}
	s.lastDamaged = site
	for _, n := range s.around(n) {
		s.damage(n)
		s.until(pick(s.dice, s.upTo(20*ms), s.awhile()), n.start)
	}
}

func (s *storm) damage(n *machine) {
	if s.kill(n); s.oneIn(3) {
		s.reach(DiskWiped)
		n.wipe()
	} else {
		s.reach(DiskRolledBack)
		n.rollBack(1+s.IntN(pick(s.dice, 3, 20, len(n.disk.copies))), s.oneIn(3))
	}
}

// fillDisks sometimes leaves no room at all, as another program might at a stroke.
func (s *storm) fillDisks(n *machine) {
	free := pick(s.dice, nearlyFull, onlyForRepair, s.Int64N(1<<10))
	for _, n := range s.around(n) {
		s.fill(n, free)
	}
}

func (s *storm) fillWitness(*machine) { s.fill(pick(s.dice, s.site(topology.Witness)...), nearlyFull) }

func (s *storm) fill(n *machine, free int64) {
	s.logf("%v's disk has %d bytes left", n.id, free)
	if n.leaveFree(free); n.up() {
		n.process.wasFull = true
	}
	s.until(3*s.awhile(), func() { n.leaveFree(roomy) })
}
