package sim

import (
	"slices"
	"time"
)

// exodus is a plot too long for a storm to stumble on. Founders are replaced and removed,
// some while they are down, and some are then erased. Everything loses power, and one site
// comes back on disks from before it all. For a while only the founders run. Between them
// they may know nothing of the move, and must not start a second ledger.
func (s *storm) exodus() {
	founders := slices.Clone(s.installed)
	sites := slices.Clone(allSites)
	s.Shuffle(len(sites), func(i, j int) { sites[i], sites[j] = sites[j], sites[i] })
	for _, site := range sites[pick(s.dice, 0, 1, 1, 1):] {
		if !s.moveOut(pick(s.dice, s.site(site)...)) {
			return
		}
	}
	s.runFor(s.upTo(time.Second))

	for _, n := range s.installed {
		s.crash(n, powerLost)
		s.until(forever, n.start)
	}
	for _, n := range s.site(sites[0]) {
		n.rollBack(pick(s.dice, len(n.disk.copies), s.IntN(len(n.disk.copies))), false)
	}
	for _, n := range founders {
		n.start()
	}
	s.runFor(time.Second + s.upTo(2*time.Second))
	s.reach(FoundersLeftAlone)
	s.calm()
}

// moveOut replaces a node and removes it, and reports whether that was done in time.
func (s *storm) moveOut(n *machine) bool {
	// Without the witness standing in, a region's only copy is needed to change the registry.
	if s.oneIn(2) && (s.copies > 1 || s.standInAfter > 0) {
		s.kill(n)
	}
	var remove func(made bool)
	remove = func(bool) {
		if n.member() {
			s.after(100*ms, func() { s.operator.remove(n, remove) })
		}
	}
	s.operator.replace(n, remove)
	if what := s.await(2*patience, func() string {
		if n.member() || s.operator.changing > 0 {
			return n.id.String() + " is still a member"
		}
		return ""
	}); what != "" {
		s.fail("a node can be replaced", "%s", what)
	}
	if n.up() && s.oneIn(2) {
		s.eraseRemoved(n)
	}
	return s.violation == nil
}
