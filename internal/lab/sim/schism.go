package sim

import (
	"slices"
	"time"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/generation"
)

// schism has operators salvage in the middle of a storm, with no good reason, and each among whichever nodes it can reach.
// The nodes that they give up run on, and may go on taking bets. Once the storm is over, one operator must make sense of it.
func (s *storm) schism() {
	for range s.IntN(3) { // Spare nodes let both sides have a majority, and swaps are under way.
		if standby := s.operator.standby(pick(s.dice, allSites...)); standby != nil && s.oneIn(2) {
			s.operator.add(standby, func(bool) {})
		} else {
			s.replaceNode(pick(s.dice, s.installed...))
		}
		s.runFor(s.upTo(500 * ms))
	}
	s.gather()
	s.runFor(s.upTo(2 * time.Second))
	s.abandoned = everySite
	s.disturbCommands()
	for range 1 + s.IntN(3) {
		reached := s.anySide()
		if s.customers != nil && s.standInAfter > 0 && s.oneIn(2) {
			lost := pick(s.dice, topology.North, topology.South)
			s.withhold(lost)
			reached = s.allBut(s.site(lost))
			s.sever(reached, s.site(lost), false, 2*time.Second)
			s.runFor(200 * ms)
		} else if s.oneIn(2) {
			s.sever(reached, s.allBut(reached), false, s.awhile()+s.upTo(3*time.Second))
			s.runFor(s.upTo(time.Second))
		}
		if s.operator.salvageAmong(reached) == nil && !s.oneIn(4) {
			s.runFor(s.upTo(time.Second))
			s.operator.permit(s.plan.Unfilled(), reached)
			s.runFor(s.upTo(2 * time.Second))
			s.operator.reopen()
		}
		s.runFor(s.upTo(time.Second))
	}
	s.calm()
	s.operator.obey()
}

// anySide draws the nodes that an operator can reach: all but a region, or all but a few.
func (s *storm) anySide() []*machine {
	lost := pick(s.dice, topology.North, topology.South, 0)
	return s.where(func(n *machine) bool { return n.id.Site() != lost && !s.oneIn(6) })
}

// disturbCommands has something go wrong at a few of the steps of found or salvage, until the storm is over.
func (s *storm) disturbCommands() {
	mishaps := s.IntN(4)
	aim := pick(s.dice, generation.Stop, generation.Read, generation.Save, generation.Save, generation.Extend, generation.Apply, generation.Apply)
	s.operator.beforeStep = func(r *run, n *machine, step generation.Step) {
		if mishaps > 0 && s.oneIn(40) || mishaps > 0 && step == aim && s.oneIn(3) {
			mishaps--
			s.disturb(r, n)
		}
	}
	s.until(forever, func() { s.operator.beforeStep = nil })
}

// disturb strikes a command, or one of its nodes, just before a step on n.
func (s *storm) disturb(r *run, n *machine) {
	s.reach(CommandDisturbed)
	if s.oneIn(2) {
		n = s.node(pick(s.dice, r.Nodes...))
	}
	switch founded := s.plan != nil; s.IntN(8) {
	case 0, 1:
		s.logf("the command dies")
		r.dead = true
	case 2: // It dies in the step itself.
		s.after(s.upTo(2*s.sync), func() { s.restart(n) })
	case 3:
		n.disk.haltIn = 1 + s.IntN(3)
		s.after(100*ms, func() { n.disk.haltIn = 0 })
	case 4:
		for _, n := range s.installed {
			s.restart(n)
		}
	case 5: // A second operator runs the command meanwhile.
		if !founded {
			_, _ = s.operator.newRun(s.installed, nil).Found()
		} else {
			_ = s.operator.salvageAmong(slices.Concat(s.where(func(n *machine) bool { return slices.Contains(r.Nodes, n.id) && !s.oneIn(8) })))
		}
	case 6:
		if founded {
			s.kill(n)
			n.wipe()
		}
		fallthrough
	default:
		s.restart(n)
	}
}

func (s *storm) restart(n *machine) {
	s.kill(n)
	s.until(s.upTo(100*ms), n.start)
}
