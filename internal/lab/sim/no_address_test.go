package sim

import (
	"slices"
	"testing"

	"github.com/kestrel-odds/homeward/internal/base/topology"
)

// A node on an empty disk takes the founders for the members. Its file need not have all their addresses: it may be
// from after a removal that a salvage has undone. Only an owner can tell it more, so no link is to blame.
func TestStatusBlamesNoLinkForAMissingAddress(t *testing.T) {
	withDice(t, func(s *story) {
		s.play("cluster 1+1+1 extra \n bet kept at north-1 \n crash all \n wipe south,witness")
		witness, unknown := s.nodes("witness-1")[0], s.nodes("north-2")[0]
		witness.listed = slices.DeleteFunc(slices.Clone(witness.listed), func(id topology.NodeID) bool { return id == unknown.id })
		s.play("start all \n run 4s")
		if witness.process.peers[unknown.id] != "" {
			s.Fatal("the witness has the address, so this shows nothing")
		}
		s.requireAdvice("homeward salvage")

		s.play("cut south from north,witness \n run 4s")
		s.requireAdvice("Mend the links")
		s.play("obey")
		s.requireKept("south-1")
		s.play("rest")
	})
}
