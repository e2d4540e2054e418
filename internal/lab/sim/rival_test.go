package sim

import (
	"testing"

	"github.com/kestrel-odds/homeward/internal/core/registry"
	"github.com/kestrel-odds/homeward/internal/lab/knownissue"
)

// withSouthGivenUp leaves South down, with a copy of the registry that has stolenToken, and a newer stamp than North's.
// South-2 keeps no replica of the registry's shard.
func withSouthGivenUp(t *testing.T) *story {
	const southRecovers = "\n wipe witness \n start witness \n run 2s \n recover without north,witness accepting loss \n run 6s"
	s := &story{T: t}
	s.play("cluster 1+1+1 extra")
	s.must(s.amend("north-1", registry.Change{Kind: registry.TokenCreated, Token: stolenToken}))
	s.play("run 1s \n crash north" + southRecovers + southRecovers)
	s.must(s.amend("south-1", registry.Change{Kind: registry.Noted}))
	s.play(`run 1s
		crash south
		abandon south
		wipe witness
		start north,witness
		run 2s
		recover without south,witness accepting loss
		run 6s`)
	return s
}

// awaitCurrent waits until a node's gateway would take its tokens.
func (s *story) awaitCurrent(name string) {
	n := s.nodes(name)[0]
	s.wait(func() bool { return n.up() && n.process.host.Registry() != nil && n.process.host.Registry().Current })
}

// South-2 comes back first, and the others answer its copy with notes, in an epoch that is too low to replace it. It is gone again before it
// has read the log. When south-1 comes back too, the owner passes their epoch, so neither drops its copy, and it takes another note.
func TestARivalRegistryThatReturnsTwiceBringsBackNoToken(t *testing.T) {
	s := withSouthGivenUp(t)
	s.must(s.revoke("north-1"))
	s.play(`drop Answer from all to south-2
		start south-2
		run 1s
		crash south-2
		run 1s
		stop holding
		start south
		run 10s`)
	s.requireNoLeaseOnStolenToken()
	s.must(s.amend("south-2", registry.Change{Kind: registry.Noted}))
	s.play("run 3s")
	s.requireNoLeaseOnStolenToken()
}

// South-1 comes back empty, reads the log, and takes south-2's copy. That has a newer stamp than the revocation will.
func TestARevocationOutlastsTheLeaseOfANodeWithARivalRegistry(t *testing.T) {
	s := withSouthGivenUp(t)
	s.must(s.amend("north-1", registry.Change{Kind: registry.Noted}))
	s.play("wipe south-1 \n start south")
	s.awaitCurrent("south-1")
	s.play("cut south-1 from north,witness")
	s.must(s.revoke("north-1"))
}

// South-2 reads the log after the owner has passed its epoch, and before a note has reached it.
func TestANodeWithARivalRegistryTakesNoRevokedTokenAsItReturns(t *testing.T) {
	if knownissue.StillFails(t, "a-rival-registry-is-believed", "south-2 still takes writes") {
		return
	}
	for _, later := range []string{"40ms", "60ms", "100ms"} {
		s := withSouthGivenUp(t)
		s.must(s.revoke("north-1"))
		s.play("start south-1 \n run " + later + " \n start south-2")
		s.awaitCurrent("south-2")
		s.requireNoLeaseOnStolenToken()
	}
}
