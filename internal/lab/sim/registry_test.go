package sim

import (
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
