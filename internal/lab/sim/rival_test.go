package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-odds/homeward/internal/base/protocol"
	"github.com/kestrel-odds/homeward/internal/core/registry"
)

const (
	southRecovers = "\n wipe witness \n start witness \n run 2s \n recover without north,witness accepting loss \n run 6s"
	northRecovers = "\n abandon south \n wipe witness \n start north,witness \n run 2s \n recover without south,witness accepting loss \n run 6s"
)

// withSouthGivenUp leaves South down, with a copy of the registry that has stolenToken, and a newer stamp than North's.
// South-2 keeps no replica of the registry's shard.
func withSouthGivenUp(t *testing.T) *story {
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

// South-2 comes back first, and is gone again before it has read the log. When south-1 comes back too, the owner passes their epoch.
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

// South-2 reads the log after the owner has passed its epoch, so only the eras show that its copy was given up.
func TestANodeWithARivalRegistryTakesNoRevokedTokenAsItReturns(t *testing.T) {
	for _, later := range []string{"40ms", "60ms", "100ms"} {
		s := withSouthGivenUp(t)
		s.must(s.revoke("north-1"))
		s.play("start south-1 \n run " + later + " \n start south-2")
		s.awaitCurrent("south-2")
		s.requireNoLeaseOnStolenToken()
	}
}

// South-2 hears North, whose stamps are older than its own, but cannot read the log.
func TestPeersWithOlderStampsRenewNoLeaseOnARivalRegistry(t *testing.T) {
	s := withSouthGivenUp(t)
	s.must(s.amend("north-1", registry.Change{Kind: registry.Noted}))
	s.play("drop Answer from all to south-2 \n start south-2 \n run 5s")
	s.must(s.revoke("north-1"))
}

// As south-2 returns, it is asked for a change, which must not write its copy into the log.
func TestAChangeThroughANodeWithARivalRegistryBringsBackNoToken(t *testing.T) {
	for _, later := range []string{"40ms", "60ms", "100ms"} {
		s := withSouthGivenUp(t)
		s.must(s.revoke("north-1"))
		s.play("start south-1 \n run " + later + " \n start south-2")
		s.awaitCurrent("south-2")
		s.c.operator.ask(s.nodes("south-2")[0], registry.Change{Kind: registry.Noted}, func(error) {})
		s.watchStolenToken(3 * time.Second)
	}
}

// watchStolenToken requires that no node takes it at any moment of the time to come.
func (s *story) watchStolenToken(d time.Duration) {
	end := s.c.now + d
	s.wait(func() bool {
		s.requireNoLeaseOnStolenToken()
		return s.c.now >= end || s.Failed()
	})
	if s.c.violation != nil {
		s.Fatal(s.c.violation)
	}
}

// North's last change is from before either recovery, so no era tells that South's copy has parted from it.
func TestARivalRegistryUndoesNoRevocationFromBeforeTheRecoveries(t *testing.T) {
	s := withStolenToken(t, "1+1+1", 0)
	s.play("crash south")
	s.must(s.revoke("north-1"))
	s.play("crash north \n abandon north \n start south" + southRecovers)
	s.must(s.amend("south-1", registry.Change{Kind: registry.Noted}))
	s.play("crash south" + northRecovers + "\n start south")
	s.watchStolenToken(5 * time.Second)
	s.must(s.amend("south-1", registry.Change{Kind: registry.Noted}))
	s.watchStolenToken(time.Second)
}

// Each region has gone on without the other. One of them has revoked a token, removed a node and raised the protocol. A last
// recovery is left with North's log, and with South's copy at the witness, whose stamp may be the newer or the older.
func TestARecoveryKeepsWhatEitherOfTwoRivalRegistriesTookAway(t *testing.T) {
	if testing.Short() {
		t.Skip("it plays twenty recoveries")
	}
	for _, region := range []string{"north", "south"} {
		for _, newer := range []string{"north", "south"} {
			t.Run(region+" took away/"+newer+" is newer", func(t *testing.T) {
				s := withStolenToken(t, "1+1+1", protocol.Oldest)
				s.play("add witness-2 \n drain witness-2 \n run 8s \n crash witness-2")
				removed := s.nodes("witness-2")[0].id
				goOn := func(in, recovers string) {
					recovers = strings.NewReplacer("start witness", "start witness-1", ",witness", ",witness-1", "run 6s", "run 8s").Replace(recovers)
					recovers = strings.Replace(recovers, "without ", "without witness-2,", 1)
					s.play(recovers)
					if in == newer {
						s.play(recovers + recovers)
					}
					s.must(s.amend(in+"-1", registry.Change{Kind: registry.Noted}))
					if in == region {
						s.must(s.amend(in+"-1", registry.Change{Kind: registry.TokenRevoked, Token: stolenToken}))
						s.must(s.amend(in+"-1", registry.Change{Kind: registry.ProtocolRaised, Protocol: protocol.Newest}))
						s.must(s.amend(in+"-1", registry.Change{Kind: registry.NodeRemoved, Node: registry.Node{ID: removed}}))
					}
				}
				s.play("crash north")
				goOn("south", southRecovers)
				souths := s.nodes("south-1")[0].process.host.Registry().Encode()
				s.play("crash south \n abandon south \n wipe witness \n run 1s \n start north")
				goOn("north", "\n wipe witness \n start witness \n run 2s \n recover without south,witness accepting loss \n run 6s")
				s.play("run 1s \n crash north")
				s.must(s.nodes("witness-1")[0].process.host.Disk.SaveRegistry(souths))
				s.nodes("witness-1")[0].actedOn = nil
				s.play("crash witness-1 \n start north,witness-1 \n run 3s")
				north, witness := s.nodes("north-1")[0].process.host, s.nodes("witness-1")[0].process.host
				if north.Registry().Newer(witness.Registry().Stamp) != (newer == "north") {
					t.Fatalf("North has %+v, and the witness %+v", north.Registry().Stamp, witness.Registry().Stamp)
				}

				s.play("recover without south accepting loss")
				s.watchStolenToken(8 * time.Second)
				s.must(s.amend("north-1", registry.Change{Kind: registry.Noted}))
				s.play("run 1s")
				for _, n := range s.nodes("north-1,witness-1") {
					r := n.process.host.Registry()
					if slices.Contains(r.Tokens, stolenToken) || r.Node(removed).State != registry.Removed || !r.Has(protocol.Newest) || !holdsTokenLease(n) {
						t.Errorf("%v has %s, and its lease holds: %v", n.id, r.Encode(), holdsTokenLease(n))
					}
				}
			})
		}
	}
}

// As with a revocation, North's last change is from before either recovery.
func TestARivalRegistryUndoesNoRemovalFromBeforeTheRecoveries(t *testing.T) {
	s := withStolenToken(t, "1+1+1", 0)
	s.play("add north-2 \n drain north-2 \n run 8s \n crash south \n run 1s \n remove north-2 \n crash north \n abandon north \n start south" + southRecovers)
	s.must(s.amend("south-1", registry.Change{Kind: registry.Noted}))
	s.play("crash south" + strings.Replace(northRecovers, "start north", "start north-1", 1) + "\n start south \n run 5s")
	for _, n := range s.nodes("north-1,south-1,witness") {
		if r := n.process.host.Registry(); r.Node(s.nodes("north-2")[0].id).State != registry.Removed {
			t.Errorf("%v has %s", n.id, r.Encode())
		}
	}
}
