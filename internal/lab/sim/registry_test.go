package sim

import (
	"errors"
	"strconv"
	"testing"
	"time"

	"github.com/kestrel-odds/homeward/internal/core/registry"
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
