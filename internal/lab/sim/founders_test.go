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
