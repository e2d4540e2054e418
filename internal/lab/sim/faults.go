package sim

import (
	"time"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/node"
	"github.com/kestrel-odds/homeward/internal/core/registry"
)

// fault does something to a node, or near it, and arranges for it to end.
type fault func(*storm, *machine)

// Those that matter most are listed twice.
var faults = []fault{
	(*storm).crashNodes, (*storm).crashNodes, (*storm).pauseNodes, (*storm).starveNodes,
	(*storm).isolate, (*storm).isolate, (*storm).split, (*storm).cutLinks, (*storm).flapLinks,
	(*storm).slowLinks, (*storm).thinLinks, (*storm).stallChannel, (*storm).loseMessages,
	(*storm).slowDisks, (*storm).stallDisks, (*storm).tearWrite, (*storm).failWrite, (*storm).rotDisks, (*storm).fillDisks, (*storm).fillWitness,
	(*storm).upsetClock, (*storm).freezeApart, (*storm).freezeMachine,
	(*storm).replaceNode, (*storm).replaceNode, (*storm).abandonSite, (*storm).abandonHastily, (*storm).restartNodes, (*storm).emptyRegion,
	(*storm).changeLease,
}

// rollBacks are the faults that need earlier copies of disks, which take time to make.
var rollBacks = []fault{(*storm).damageDisks, (*storm).damageDisks, (*storm).powerCut}

func (s *storm) kill(n *machine) { s.crash(n, pick(s.dice, killed, powerLost, powerLost)) }

// crash often strikes in the middle of what the disk is doing.
func (s *storm) crash(n *machine, how ending) {
	if n.up() && s.oneIn(2) {
		n.process.dieInTasks(s.IntN(4))
	}
	if n.crash(how); s.oneIn(8) {
		n.eraseIndex()
	}
}

func (s *storm) crashNodes(n *machine) {
	for _, n := range s.around(n) {
		s.kill(n)
		s.until(s.awhile(), n.start)
	}
}

// changeLease has some nodes start again with another setting, as during a rolling change.
func (s *storm) changeLease(n *machine) {
	lease := pick(s.dice, s.lease/2, s.lease, 3*time.Second)
	for _, n := range s.around(n) {
		n.ownLease = lease
		s.kill(n)
		s.until(s.upTo(s.lease), n.start)
	}
}

func (s *storm) powerCut(n *machine) {
	s.reach(PowerCut)
	for _, n := range s.installed {
		s.crash(n, powerLost)
		s.until(s.between(10*ms, 500*ms), n.start)
	}
	if s.oneIn(3) {
		s.damageDisks(n)
	}
}

func (s *storm) pauseNodes(n *machine) {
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

// starveNodes makes turns take so long that some replicas are passed over.
func (s *storm) starveNodes(n *machine) {
	for _, n := range s.around(n) {
		n.busyFor = s.between(ms/2, 20*ms)
		s.logf("%v is short of cores, by %v", n.id, n.busyFor)
		s.until(2*s.awhile(), func() { n.busyFor = 0 })
	}
}

// sever cuts a from b, and unless oneWay b from a.
func (s *storm) sever(a, b []*machine, oneWay bool, d time.Duration) {
	parks := s.oneIn(3)
	s.logf("%v is cut from %v for %v: one way %v, messages held back %v", ids(a), ids(b), d, oneWay, parks)
	if s.network.cut(a, b, parks); !oneWay {
		s.network.cut(b, a, parks)
	}
	s.until(d, func() { s.network.mend(a, b) })
}

func (s *storm) severEitherWay(a, b []*machine) {
	if s.oneIn(2) {
		a, b = b, a
	}
	s.sever(a, b, s.oneIn(3), s.awhile())
}

func (s *storm) isolate(n *machine) {
	nodes := s.around(n)
	s.severEitherWay(nodes, s.allBut(nodes))
}

// leaveBehind cuts off one node for long enough that a busy shard gets far ahead of it.
func (s *storm) leaveBehind() {
	s.sever([]*machine{pick(s.dice, s.installed...)}, s.nodes, false, 2*time.Second+s.upTo(2*time.Second))
}

// split parts the cluster without regard to sites.
func (s *storm) split(n *machine) {
	side := s.where(func(other *machine) bool { return other == n || s.oneIn(3) })
	s.severEitherWay(side, s.allBut(side))
}

// cutLinks leaves others able to talk to both sides.
func (s *storm) cutLinks(n *machine) {
	s.severEitherWay(s.around(n), s.site(pick(s.dice, allSites...)))
}

func (s *storm) flapLinks(n *machine) {
	nodes := s.around(n)
	s.flap(nodes, s.allBut(nodes), s.between(20*ms, s.lease), s.now+2*s.awhile())
}

func (s *storm) flap(a, b []*machine, period, end time.Duration) {
	if s.now < end {
		s.sever(a, b, false, period)
		s.soon(2*period, func() { s.flap(a, b, period, end) })
	}
}

func (s *storm) slowLinks(n *machine) {
	nodes, by := s.around(n), s.between(20*ms, time.Second)
	s.logf("what %v sends is delayed by %v", ids(nodes), by)
	s.network.each(nodes, s.nodes, func(l *link) { l.slowBy = by })
	s.until(s.awhile(), func() { s.network.each(nodes, s.nodes, func(l *link) { l.slowBy = 0 }) })
}

func (s *storm) thinLinks(n *machine) {
	from, to, rate := s.around(n), s.nodes, pick[int64](s.dice, 5e3, 20e3, 100e3)
	if s.oneIn(2) {
		from, to = to, from
	}
	s.logf("the links from %v to %v carry %d bytes a second", ids(from), ids(to), rate)
	s.network.each(from, to, func(l *link) { l.thinTo = rate })
	s.until(2*s.awhile(), func() { s.network.each(from, to, func(l *link) { l.thinTo = 0 }) })
}

// stallChannel holds up one kind of traffic, and lets the others overtake it.
func (s *storm) stallChannel(n *machine) {
	from, to, which := s.around(n), s.nodes, pick(s.dice, node.Control, node.Live, node.Live, node.Bulk)
	if s.oneIn(2) {
		from, to = to, from
	}
	s.logf("channel %d stalls from %v to %v", which, ids(from), ids(to))
	s.network.stall(from, to, which, true)
	s.until(s.awhile(), func() { s.network.stall(from, to, which, false) })
}

func (s *storm) loseMessages(*machine) {
	s.network.loss = 2 + s.IntN(4)
	s.logf("one message in %d is lost", s.network.loss)
	s.until(s.awhile(), func() { s.network.loss = 0 })
}

func (s *storm) upsetClock(n *machine) {
	jump, rate := pick(s.dice, 0, 0, s.between(10*ms, 2*time.Hour)), pick[int64](s.dice, 0, 30, 80, 100, 130, 300)
	s.logf("%v's clock jumps by %v, and runs at %d%%", n.id, jump, rate)
	n.setClock(jump, rate)
	n.skewClock(pick(s.dice, s.upTo(2*time.Second)-time.Second, time.Hour, -time.Hour))
	s.until(s.awhile(), n.mendClock)
}

// freezeApart leaves a node running, and unable to tell that its lease has run out.
func (s *storm) freezeApart(n *machine) {
	d := 2*s.lease + s.awhile()
	s.logf("%v's clock freezes", n.id)
	n.setClock(0, 0)
	s.until(d, n.mendClock)
	s.sever([]*machine{n}, s.nodes, false, d)
}

// freezeMachine stops a machine with both its clocks, as when a virtual one is paused, and it wakes with a wall clock that
// is slow. The rest of its shards' voters are often too few meanwhile to take over.
func (s *storm) freezeMachine(n *machine) {
	d := deadlineMargin + s.between(time.Second, 2*time.Second)
	s.logf("%v freezes for %v", n.id, d)
	frozenAt := s.now
	n.pause()
	n.setClock(0, 0)
	s.sever([]*machine{n}, s.nodes, false, d+s.upTo(200*ms))
	if n.id.Site().IsRegion() && s.oneIn(2) {
		s.sever(s.site(n.id.Site().Other()), s.nodes, false, d)
	}
	s.until(d, func() {
		n.mendClock()
		n.skewClock(frozenAt - s.now)
		n.resume()
		s.until(s.awhile(), n.mendClock)
	})
}

// replaceNode adds a node, or drains one, or both. It may go on to remove that one.
func (s *storm) replaceNode(n *machine) {
	drained := func(made bool) {
		if made && s.oneIn(2) {
			s.removeNode(n)
		}
	}
	switch standby := s.operator.standby(n.id.Site()); {
	case !n.active():
		s.removeNode(n)
	case standby != nil && s.oneIn(6):
		s.operator.add(standby, func(bool) {})
	case s.extra > 0 && s.oneIn(2):
		s.operator.drain(n, drained)
	default:
		s.operator.replace(n, drained)
	}
}

// removeNode keeps trying for as long as the storm lasts. Nobody looks after the machine
// from then on: it runs on, restarts, or is erased, whatever has befallen other sites.
func (s *storm) removeNode(n *machine) {
	s.soon(s.between(50*ms, 500*ms), func() {
		switch {
		case n.active():
		case n.member():
			s.operator.remove(n, func(bool) { s.removeNode(n) })
		case s.oneIn(2):
			s.eraseRemoved(n)
		}
	})
}

// eraseRemoved does not count against the node's site. It is no longer part of the cluster.
func (s *storm) eraseRemoved(n *machine) {
	s.kill(n)
	n.wipe()
	n.damaged = false
	s.until(s.awhile(), n.start)
}

// restartNodes gives notice, which may or may not be long enough for a handover.
func (s *storm) restartNodes(n *machine) {
	for _, n := range s.around(n) {
		boot := n.boot()
		n.leave()
		s.until(s.awhile(), func() {
			if n.up() && n.boot() == boot {
				s.kill(n)
				n.start()
			}
		})
	}
}

// emptyRegion sometimes leaves it so, and the cluster must then come to rest in the other.
func (s *storm) emptyRegion(n *machine) {
	region := n.id.Site()
	if !region.IsRegion() { // The witness owns nothing to give up, so some owner does instead.
		s.moveShard()
		return
	}
	s.operator.empty(region, true, func(made bool) {
		if made && !s.oneIn(3) {
			s.soon(2*s.awhile(), func() { s.operator.empty(region, false, func(bool) {}) })
		}
	})
}

// moveShard may choose a node that is down or drained. It sometimes leaves the shard there, where it must then come to rest.
func (s *storm) moveShard() {
	move := registry.Change{Kind: registry.ShardMoved, Shard: pick(s.dice, s.shards...)}
	back := move
	move.Node.ID = pick(s.dice, s.site(move.Shard.Home())...).id
	s.operator.amend(move, func(made bool) {
		if made && s.oneIn(2) {
			s.soon(s.awhile(), func() { s.operator.amend(back, func(bool) {}) })
		}
	})
}

// abandonSite is the outage that needs an operator: a site is lost, and then a
// survivor restarts. The survivors' disks are good, so nothing may be lost.
func (s *storm) abandonSite(n *machine) {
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
		s.crashNodes(pick(s.dice, s.where(func(n *machine) bool { return n.id.Site() != site })...))
	})
	s.soon(time.Second+s.upTo(time.Second), func() { s.operator.recoverWithout(lost) })
}

// abandonHastily is an operator who gives up on a region that is only cut off,
// and whose owner has been getting by with the witness until this very moment.
func (s *storm) abandonHastily(n *machine) {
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
		s.operator.recoverWithout(lost)
	})
}
