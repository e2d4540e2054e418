package sim

import (
	"slices"
	"time"
)

// ruin goes further beyond the fault model than disaster does. While nodes are being replaced, two sites go
// bad at once: their disks are wiped or rolled back, or one of them dies. The operator knows nothing but what
// homeward status says, and does that. Every shard must come back, and only a salvage may lose anything.
//
// The third site runs on, and has seen the disks get past the copies that they go back to. A rollback
// that nobody can notice loses bets in silence, as docs/promises.md says.
func (s *storm) ruin() {
	sites := slices.Clone(allSites)
	s.Shuffle(len(sites), func(i, j int) { sites[i], sites[j] = sites[j], sites[i] })
	survivors, ruined := s.site(sites[0]), sites[1:]

	earlier := map[*machine]diskCopy{}
	for _, n := range s.installed {
		earlier[n] = n.copyDisk()
	}
	s.runFor(s.upTo(time.Second))
	for _, n := range s.installed { // So that each disk has moved on, however light the load.
		s.kill(n)
		n.start()
		s.requireEveryVoter()
	}
	s.runFor(time.Second)

	for range s.IntN(3) {
		s.replaceNode(pick(s.dice, s.installed...))
		s.runFor(s.between(10*ms, 2*time.Second))
	}
	if s.oneIn(2) {
		s.sever(s.allBut(survivors), survivors, s.oneIn(2), forever)
		s.runFor(s.upTo(2 * time.Second))
	}

	var dead []*machine
	if s.oneIn(2) {
		dead = s.site(ruined[0])
	}
	for _, n := range slices.Concat(s.site(ruined[0]), s.site(ruined[1])) {
		s.kill(n)
		switch old, ok := earlier[n]; {
		case slices.Contains(dead, n), s.oneIn(5):
		case ok && s.oneIn(2):
			s.logf("%v's disk goes back", n.id)
			n.restore(old)
		default:
			n.wipe()
		}
	}
	for _, n := range s.installed {
		if !slices.Contains(dead, n) {
			n.heal()
		}
	}
	s.disturbCommands()
	if s.operator.obey(); s.violation != nil {
		return
	}

	s.runFor(s.upTo(2 * time.Second))
	for _, n := range dead {
		n.heal()
	}
	s.calm()
	s.operator.obey()
}

func (s *storm) requireEveryVoter() {
	for _, ref := range s.referees {
		if what := s.await(patience, ref.missingOwner); what != "" {
			s.fail("progress once faults end", "after %v, %s", patience, what)
		}
	}
}
