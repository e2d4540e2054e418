package sim

import (
	"strings"
	"testing"
	"time"

	"github.com/kestrel-odds/homeward/internal/server/config"
)

// An empty disk knows only the founders. If those have all been replaced and come back empty, each finds that every voter
// has lost its data, until the owner has made it a learner. Its node knows better, since it hears that owner.
func TestFoundersThatReturnEmptyAskForNoRecoveryBesideAnOwner(t *testing.T) {
	const founders = "north-1,south-1,witness-1"
	s := &story{T: t, lease: config.DefaultLease}
	s.play("cluster 1+1+1")
	for founder := range strings.SplitSeq(founders, ",") {
		s.play("swap " + founder + "\nrun 4s\nremove " + founder)
	}
	s.play("wipe " + founders + "\nstart " + founders + "\nrun 1s\nadd " + founders + " &")
	for end := s.c.now + 3*time.Second; s.c.now < end; s.c.runFor(20 * ms) {
		for _, n := range s.nodes(founders) {
			if waiting := statusOf(n).Waiting; strings.Contains(waiting, "homeward recover") {
				t.Fatalf("%v says: %s", n.id, waiting)
			}
		}
	}
	s.play("rest")
}

// replacedFounderReturnsEmpty restarts every node once north-2 has taken north-1's seat, and north-1 has lost its disk.
// South has either seen that swap, or been down since before it.
func replacedFounderReturnsEmpty(t *testing.T, southIsAway bool) *story {
	s := &story{T: t, lease: 800 * ms}
	s.play("cluster 1+1+1 \n bet kept at north-1")
	if southIsAway {
		s.play("crash south-1")
	}
	s.play("run 2s \n swap north-1 \n run 4s \n crash all \n wipe north-1 \n start north-1,north-2,south-1,witness-1")
	return s
}

// adviceToRecover runs until north-1 asks for a recovery, and returns its words. They are empty if it does not within 3 s.
func (s *story) adviceToRecover() string {
	for end := s.c.now + 3*time.Second; s.c.now < end; s.c.runFor(20 * ms) {
		if waiting := statusOf(s.nodes("north-1")[0]).Waiting; strings.Contains(waiting, "homeward recover") {
			return waiting
		}
	}
	return ""
}

func requireNoAdviceToRecover(s *story) {
	advice := s.adviceToRecover()
	s.requireKept("south-1")
	s.play("rest")
	if advice != "" {
		s.Errorf("the shard needed no operator, and yet north-1 said: %s", advice)
	}
}

func TestAnEmptyFounderAsksForNoRecoveryIfARegionKnowsOfItsSuccessor(t *testing.T) {
	requireNoAdviceToRecover(replacedFounderReturnsEmpty(t, false))
}

func TestAnEmptyFounderAsksForNoRecoveryIfOnlyTheWitnessKnowsOfItsSuccessor(t *testing.T) {
	requireNoAdviceToRecover(replacedFounderReturnsEmpty(t, true))
}

func TestARecoveryWithoutAReplacedFounderLosesNothing(t *testing.T) {
	s := replacedFounderReturnsEmpty(t, true)
	s.play("run 300ms \n recover without north-1")
	s.requireKept("south-1")
	s.play("rest")
}
