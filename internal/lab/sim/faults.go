package sim

import (
	"time"

	"github.com/kestrel-odds/homeward/internal/base/topology"
)

// fault does something to a node, or near it, and arranges for it to end.
type fault func(*storm, *node)

// Those that matter most are listed twice.
var faults = []fault{
	(*storm).crashNodes, (*storm).crashNodes, (*storm).powerCut, (*storm).pauseNodes,
	(*storm).isolate, (*storm).isolate, (*storm).split, (*storm).cutLinks, (*storm).flapLinks, (*storm).slowLinks, (*storm).loseMessages,
	(*storm).slowDisks, (*storm).stallDisks, (*storm).damageDisks, (*storm).damageDisks, (*storm).fillWitness,
	(*storm).upsetClock, (*storm).freezeApart, (*storm).swapNode, (*storm).abandonSite, (*storm).abandonHastily,
	(*storm).restartNodes, (*storm).emptyRegion,
}

// kill crashes a node at some point in its unsynced writes.
func (s *storm) kill(n *node) {
	n.crash(pick(s.dice, 0, s.IntN(len(n.disk.pending)+1)))
	if s.oneIn(8) {
		n.eraseIndex()
	}
}

func (s *storm) crashNodes(n *node) {
	for _, n := range s.around(n) {
		s.kill(n)
		s.until(s.awhile(), n.start)
	}
}

func (s *storm) powerCut(n *node) {
	s.reach(PowerCut)
	for _, n := range s.all() {
		s.kill(n)
		s.until(s.between(10*ms, 500*ms), n.start)
	}
	if s.oneIn(3) {
		s.damageDisks(n)
	}
}

func (s *storm) pauseNodes(n *node) {
	for _, n := range s.around(n) {
		s.logf("%v pauses", n.id)
		n.pause()
		if s.oneIn(3) { // The whole machine, clock and all.
			n.setClock(0, 0)
		}
		s.until(s.awhile(), func() {
			s.logf("%v resumes", n.id)
			n.mendClock()
			n.resume()
		})
	}
}

// sever cuts a from b, and unless oneWay b from a.
func (s *storm) sever(a, b []*node, oneWay bool, d time.Duration) {
	parks := s.oneIn(3)
	s.logf("%v is cut from %v for %v: one way %v, messages held back %v", ids(a), ids(b), d, oneWay, parks)
	if s.network.cut(a, b, parks); !oneWay {
		s.network.cut(b, a, parks)
	}
	s.until(d, func() { s.network.mend(a, b) })
}

func (s *storm) severEitherWay(a, b []*node) {
	if s.oneIn(2) {
		a, b = b, a
	}
	s.sever(a, b, s.oneIn(3), s.awhile())
}

func (s *storm) isolate(n *node) {
	nodes := s.around(n)
	s.severEitherWay(nodes, s.allBut(nodes))
}

// split parts the cluster without regard to sites.
func (s *storm) split(n *node) {
	side := s.where(func(other *node) bool { return other == n || s.oneIn(3) })
	s.severEitherWay(side, s.allBut(side))
}

// cutLinks leaves others able to talk to both sides.
func (s *storm) cutLinks(n *node) {
	s.severEitherWay(s.around(n), s.site(pick(s.dice, topology.North, topology.South, topology.Witness)))
}

func (s *storm) flapLinks(n *node) {
	nodes := s.around(n)
	s.flap(nodes, s.allBut(nodes), s.between(20*ms, s.lease), s.now+2*s.awhile())
}

func (s *storm) flap(a, b []*node, period, end time.Duration) {
	if s.now < end {
		s.sever(a, b, false, period)
		s.soon(2*period, func() { s.flap(a, b, period, end) })
	}
}

func (s *storm) slowLinks(n *node) {
	nodes, by := s.around(n), s.between(20*ms, time.Second)
	s.logf("what %v sends is delayed by %v", ids(nodes), by)
	s.network.each(nodes, s.nodes, func(l *link) { l.slowBy = by })
	s.until(s.awhile(), func() { s.network.each(nodes, s.nodes, func(l *link) { l.slowBy = 0 }) })
}

func (s *storm) loseMessages(*node) {
	s.network.loss = 2 + s.IntN(4)
	s.logf("one message in %d is lost", s.network.loss)
	s.until(s.awhile(), func() { s.network.loss = 0 })
}

func (s *storm) slowDisks(n *node) {
	for _, n := range s.around(n) {
		n.disk.slowBy = s.between(10*ms, 500*ms)
		s.logf("%v's disk slows by %v", n.id, n.disk.slowBy)
		s.until(2*s.awhile(), func() { n.disk.slowBy = 0 })
	}
}

// stallDisks sometimes ends in a crash, which then has much to lose.
func (s *storm) stallDisks(n *node) {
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

func (s *storm) damageDisks(n *node) {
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

func (s *storm) damage(n *node) {
	if s.kill(n); s.oneIn(3) {
		s.reach(DiskWiped)
		n.wipe()
		return
	}
	s.reach(DiskRolledBack)
	n.rollBack(1 + s.IntN(pick(s.dice, 3, 20, len(n.disk.backups)+1)))
	if s.oneIn(2) { // Otherwise no peer that saw its mark is left to tell it.
		s.soon(s.between(ms, time.Second), func() {
			if n.damaged {
				n.noticeOldDisk()
			}
		})
	}
}

func (s *storm) fillWitness(*node) {
	n := pick(s.dice, s.site(topology.Witness)...)
	s.logf("%v has spent its disk budget", n.id)
	n.setFull(true)
	s.until(3*s.awhile(), func() { n.setFull(false) })
}

func (s *storm) upsetClock(n *node) {
	jump, rate := pick(s.dice, 0, 0, s.between(10*ms, time.Hour)), pick[int64](s.dice, 0, 30, 80, 100, 130, 300)
	s.logf("%v's clock jumps by %v, and runs at %d%%", n.id, jump, rate)
	n.setClock(jump, rate)
	n.skewClock(pick(s.dice, s.upTo(2*time.Second)-time.Second, time.Hour, -time.Hour))
	s.until(s.awhile(), n.mendClock)
}

// freezeApart leaves a node running, and unable to tell that its lease has run out.
func (s *storm) freezeApart(n *node) {
	d := 2*s.lease + s.awhile()
	s.logf("%v's clock freezes", n.id)
	n.setClock(0, 0)
	s.until(d, n.mendClock)
	s.sever([]*node{n}, s.nodes, false, d)
}

func (s *storm) swapNode(n *node) {
	if s.placed(n) {
		s.swap(n)
	}
}

// restartNodes gives notice, which may or may not be long enough for a handover.
func (s *storm) restartNodes(n *node) {
	for _, n := range s.around(n) {
		boot := n.boot
		n.leave()
		s.until(s.awhile(), func() {
			if n.up() && n.boot == boot {
				s.kill(n)
				n.start()
			}
		})
	}
}

// emptyRegion sometimes leaves it so, and the cluster must then come to rest in the other.
func (s *storm) emptyRegion(n *node) {
	if !n.id.Site().IsRegion() {
		return
	}
	if s.empty(n.id.Site()); !s.oneIn(3) {
		s.until(2*s.awhile(), func() { s.empty(0) })
	}
}

// abandonSite is the outage that needs an operator: a site is lost, and then a
// survivor restarts. The survivors' disks are good, so nothing may be lost.
func (s *storm) abandonSite(n *node) {
	site := n.id.Site()
	if !s.mayDamage(site) {
		return
	}
	s.abandoned = site
	lost := s.site(site)
	for _, n := range lost {
		s.kill(n)
		s.until(2*time.Second+s.awhile(), n.start)
	}
	s.soon(s.upTo(time.Second), func() {
		s.crashNodes(pick(s.dice, s.where(func(n *node) bool { return n.id.Site() != site })...))
	})
	s.soon(time.Second+s.upTo(time.Second), func() { s.recoverWithout(lost, false) })
}

// abandonHastily is an operator who gives up on a region that is only cut off,
// and whose owner has been getting by with the witness until this very moment.
func (s *storm) abandonHastily(n *node) {
	site := n.id.Site()
	if !site.IsRegion() || !s.mayDamage(site) {
		return
	}
	s.abandoned = site
	lost, witness, d := s.site(site), s.site(topology.Witness), 2*time.Second+s.awhile()
	s.sever(lost, s.site(site.Other()), false, d)
	s.soon(s.lease+s.upTo(s.lease), func() {
		s.sever(lost, witness, false, d)
		for _, n := range witness {
			s.kill(n)
			n.start()
		}
		s.recoverWithout(lost, false)
	})
}
