package sim

import (
	"errors"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-odds/homeward/internal/core/registry"
	"github.com/kestrel-odds/homeward/internal/server/config"
)

// The registry takes one change for each round trip between the regions, and nodes that
// compete for it must not waste many more.
func TestSeventyChangesAtOnceAreMadeWithinSixSeconds(t *testing.T) {
	s := &story{T: t}
	s.play("cluster 2+2+3")
	began, open := s.c.now, 0
	for i := range 70 {
		open++
		change := registry.Change{Kind: registry.TokenCreated, Token: registry.Token{Name: "t" + strconv.Itoa(i), Role: "bettor"}}
		s.c.operator.ask(s.c.installed[i%len(s.c.installed)], change, func(err error) {
			s.must(err)
			open--
		})
	}
	s.wait(func() bool { return open == 0 })
	if took := s.c.now - began; took > 6*time.Second || s.c.violation != nil {
		t.Errorf("they took %v, and the violation is %v", took, s.c.violation)
	}
}

// Two commands that race both find the name free, so the registry must refuse the later.
func TestAMemberIsNotAddedAgainAtAnotherAddress(t *testing.T) {
	s := &story{T: t}
	s.play("cluster 1+1+1\nadd north-2")
	twin := registry.Node{ID: s.nodes("north-2")[0].id, URL: "https://twin", PeerAddress: "twin:7500"}
	if err := s.amend("south-1", registry.Change{Kind: registry.NodeAdded, Node: twin}); !errors.Is(err, registry.ErrRefused) {
		t.Errorf("the second add ended with %v", err)
	}
}

// amend asks one node for a change, and waits for the outcome.
func (s *story) amend(at string, change registry.Change) (outcome error) {
	done := false
	s.c.operator.ask(s.nodes(at)[0], change, func(err error) { done, outcome = true, err })
	s.wait(func() bool { return done })
	return outcome
}

// The two sites that are left are a safe majority, but one of them has never heard of the other's node.
func TestASiteThatMissedAReplacementMeetsTheNewcomer(t *testing.T) {
	for _, c := range []struct{ layout, away, leaver, newcomer, at string }{
		{"2+2+1", "south", "witness-1", "witness-2", "south-1"},
		{"1+1+1", "witness", "south-1", "south-2", "south-2"},
	} {
		s := &story{T: t, lease: config.DefaultLease}
		s.play(strings.NewReplacer("LAYOUT", c.layout, "AWAY", c.away, "LEAVER", c.leaver, "NEWCOMER", c.newcomer).Replace(`cluster LAYOUT
			cut AWAY from north,LEAVER,NEWCOMER
			run 1s
			swap LEAVER
			run 5s
			remove LEAVER
			crash LEAVER
			bet a at north-1
			crash north
			mend AWAY
			run 5s`))
		s.requireBets(c.at)
	}
}

// "If every voter is up, they can elect an owner even after all have restarted", beside one old disk too.
func TestAllVotersElectBesideADiskFromBeforeAMove(t *testing.T) {
	s := &story{T: t, lease: config.DefaultLease}
	s.play(`cluster 2+2+1 extra
		run 2s
		backup south-3
		drain south-1
		run 8s
		crash north,south-1,south-2,witness
		restore south-3
		start north-1,north-2,north-3,south-1,south-2,south-3,witness-1
		run 10s`)
	s.requireBets("north-1")
}
