package sim

import (
	"slices"
	"time"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/shard"
)

// moment is a step of the protocol that takes a few milliseconds, and so would
// hardly ever meet a fault that struck at random. Every shard.EventKind is one.
type moment string

const (
	voted    moment = "voted"
	rejoined moment = "rejoined"
	answered moment = "answered"
)

var moments = []moment{
	voted, rejoined, answered,
	moment(shard.EventStood), moment(shard.EventElected), moment(shard.EventServing), moment(shard.EventHandedOver),
	moment(shard.EventVouched), moment(shard.EventSkipped), moment(shard.EventMembers), moment(shard.EventStandIn),
}

func (c *cluster) moment(r *replica, m moment) {
	if c.onMoment != nil {
		c.onMoment(r, m)
	}
}

// storm inflicts faults, and undoes each after a while. Each storm has only some
// kinds of fault: one that has them all seldom gets far with any.
type storm struct {
	*cluster
	kinds   []fault
	gap     time.Duration // The mean time between faults that are not aimed.
	longest time.Duration // That a fault lasts.
	aims    []moment
	shots   int // Aimed faults that are left.
	undo    []func()
	over    bool
	// rollsBack is set if some of its faults need earlier copies of disks.
	rollsBack bool

	lastDamaged topology.Site
	// abandoned, once an operator has recovered, is the only site whose disks may go bad.
	abandoned topology.Site
}

func newStorm(c *cluster) *storm {
	s := &storm{cluster: c, gap: c.between(200*ms, 2*time.Second), longest: c.between(500*ms, 4*time.Second), shots: c.IntN(12)}
	for len(s.kinds) == 0 {
		for _, f := range faults {
			if c.oneIn(3) {
				s.kinds = append(s.kinds, f)
			}
		}
		for _, f := range rollBacks {
			if c.oneIn(3) {
				s.kinds, s.rollsBack = append(s.kinds, f), c.plot == storms || c.plot == schism
			}
		}
	}
	if c.fixtures {
		s.kinds = append(s.kinds, slices.Repeat([]fault{(*storm).rotIndexWhileDown}, len(s.kinds))...)
	}
	s.rollsBack = s.rollsBack || c.plot == disaster || c.plot == exodus
	for range 3 {
		s.aims = append(s.aims, pick(c.dice, moments...))
	}
	return s
}

// rage runs the storm for a time, and then ends every fault.
func (s *storm) rage(d time.Duration) {
	s.gather()
	s.runFor(d)
	s.calm()
}

// gather begins the storm.
func (s *storm) gather() {
	s.network.weather = weather{
		loss: pick(s.dice, 0, 0, 100, 20), duplication: pick(s.dice, 0, 0, 50, 10),
		reordering: pick(s.dice, 0, 0, 50, 5), stragglers: pick(s.dice, 0, 100, 10),
	}
	s.network.weather.noFiles = s.oneIn(3)
	s.logf("the storm begins: %+v", s.network.weather)
	s.onMoment = s.aim
	s.keepStriking()
}

func (s *storm) calm() {
	s.logf("the faults end")
	s.over, s.calmAt, s.onMoment, s.network.weather = true, s.now, nil, weather{}
	for _, undo := range s.undo {
		undo()
	}
}

func (s *storm) keepStriking() {
	s.soon(s.upTo(2*s.gap), func() {
		s.strike(s.anyVictim())
		s.keepStriking()
	})
}

func (s *storm) aim(r *replica, m moment) {
	n, odds := r.machine, 2
	if m == answered {
		odds = 30
	}
	if s.shots == 0 || !slices.Contains(s.aims, m) || !s.oneIn(odds) {
		return
	}
	s.shots--
	if s.oneIn(4) {
		n = s.anyVictim()
	}
	s.soon(pick(s.dice, 0, s.upTo(s.sync), s.upTo(s.regionRTT)), func() { s.strike(n) })
}

// anyVictim favours leaders.
func (s *storm) anyVictim() *machine {
	if leaders := pick(s.dice, s.referees...).leaders(); len(leaders) > 0 && s.oneIn(3) {
		return pick(s.dice, leaders...).machine
	}
	return pick(s.dice, s.installed...)
}

func (s *storm) strike(n *machine) { pick(s.dice, s.kinds...)(s, n) }

// soon does something later, unless the storm is over by then.
func (s *storm) soon(d time.Duration, do func()) {
	s.after(d, func() {
		if !s.over {
			do()
		}
	})
}

// until undoes a fault after d, or when the storm ends.
func (s *storm) until(d time.Duration, undo func()) {
	done := false
	once := func() {
		if !done {
			done = true
			undo()
		}
	}
	s.undo = append(s.undo, once)
	s.after(d, once)
}

// awhile draws the length of a fault. Half are long enough to outlast a lease.
func (s *storm) awhile() time.Duration {
	return pick(s.dice, s.between(10*ms, s.longest), s.lease/2+s.upTo(s.longest))
}

// around returns a node, or its whole site.
func (s *storm) around(n *machine) []*machine {
	if s.oneIn(3) {
		return s.site(n.id.Site())
	}
	return []*machine{n}
}

func (c *cluster) allBut(nodes []*machine) []*machine {
	return slices.DeleteFunc(slices.Clone(c.nodes), func(n *machine) bool { return slices.Contains(nodes, n) })
}

// everySite is storm.abandoned once a salvage has begun. Any site may be short of disks then, so no more go bad.
const everySite topology.Site = 255

// mayDamage keeps to the fault model: bad disks in one site at a time.
func (s *storm) mayDamage(site topology.Site) bool {
	return (s.abandoned == 0 || s.abandoned == site) &&
		len(s.where(func(n *machine) bool { return n.id.Site() != site && (n.hasBadDisk() || n.storeHasFailed()) })) == 0
}
