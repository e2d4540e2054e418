package sim

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/kestrel-odds/homeward/internal/core/lease"
	"github.com/kestrel-odds/homeward/internal/core/node"
	"github.com/kestrel-odds/homeward/internal/core/registry"
	"github.com/kestrel-odds/homeward/internal/lab/knownissue"
)

// leaveRivals has each region go on without the other, and make its changes. It leaves North's log and South's copy of
// the registry, which is at the witness, with no owner.
func (s *story) leaveRivals(inSouth, inNorth func()) {
	s.play("crash north" + southRecovers)
	s.must(s.amend("south-1", registry.Change{Kind: registry.Noted}))
	inSouth()
	souths := s.nodes("south-1")[0].process.host.Registry().Encode()
	s.play("crash south \n abandon south \n wipe witness \n run 1s \n start north-1" + "\n start witness \n run 2s \n recover without south,witness accepting loss \n run 6s")
	s.must(s.amend("north-1", registry.Change{Kind: registry.Noted}))
	inNorth()
	s.play("run 1s \n crash north")
	s.must(s.nodes("witness-1")[0].process.host.Disk.SaveRegistry(souths))
	s.nodes("witness-1")[0].actedOn = nil
	s.play("crash witness \n start north,witness \n run 3s")
}

// Both copies have the removal, which is from before they parted. Only North has used the name again.
func TestAMergeKeepsANodeThatWasAddedAgainAfterItsRemoval(t *testing.T) {
	s := withStolenToken(t, "1+1+1", 0)
	s.play("add north-2 \n drain north-2 \n run 8s \n remove north-2 \n crash north-2")
	s.leaveRivals(func() {}, func() { s.play("wipe north-2 \n add north-2 \n run 8s") })
	s.play("recover without south accepting loss \n run 8s")
	for _, n := range s.nodes("north-1,witness") {
		if r := n.process.host.Registry(); r.Node(s.nodes("north-2")[0].id).State != registry.Active {
			t.Errorf("%v has %s", n.id, r.Encode())
		}
	}
}

// After the first recovery only north-1 knows what South revoked, and not from its own copy.
func TestAMergeOutlivesARestartOfEveryNode(t *testing.T) {
	s := withStolenToken(t, "1+1+1", 0)
	s.leaveRivals(func() { s.must(s.amend("south-1", registry.Change{Kind: registry.TokenRevoked, Token: stolenToken})) }, func() {})
	s.play("recover without south accepting loss")
	s.wait(func() bool {
		return !slices.ContainsFunc(s.c.referees, func(r *referee) bool { return len(r.leaders()) == 0 })
	})
	s.play("crash north,witness \n wipe witness \n start north,witness \n run 2s")
	north := s.nodes("north-1")[0]
	if rival := north.process.host.Registry().Rival; !holdsTokenLease(north) && (rival == nil || !rival.Leased(north.clock.read(north.now))) {
		t.Error("north-1 would ignore recover")
	}
	s.play("recover without south,witness accepting loss \n run 8s")
	for range 2 {
		s.requireNoLeaseOnStolenToken()
		if !holdsTokenLease(north) || north.process.host.Registry().Rival != nil {
			t.Error("north-1 has not settled")
		}
		s.play("crash north \n start north \n run 1s")
	}
}

// North-1 owes the merge, so it cannot overrule the witness's newer copy. The witness is named, so it cannot read the log before the note.
func TestAnOwnerAndANodeThatWasNamedDoNotWaitForEachOther(t *testing.T) {
	s := withStolenToken(t, "1+1+1", 0)
	s.leaveRivals(func() { s.must(s.amend("south-1", registry.Change{Kind: registry.TokenRevoked, Token: stolenToken})) }, func() {})
	s.play("recover without south accepting loss")
	s.awaitLeaders()
	s.play("crash north,witness \n start north,witness \n run 2s \n recover without south,witness accepting loss \n run 6s")
	s.requireNoLeaseOnStolenToken()
	if !holdsTokenLease(s.nodes("north-1")[0]) {
		t.Error("north-1 has not settled")
	}
}

// Two nodes that were named have newer copies, which are rivals of each other too. North-1 keeps only one
// rival at a time, so its note waits for the other, whose node waits for the note.
func TestAnOwnerWhoseNoteIsStuckLetsTheNamedNodesRead(t *testing.T) {
	if testing.Short() {
		t.Skip("it waits for a change to time out")
	}
	s := withStolenToken(t, "1+1+1", 0)
	s.play("add north-2 \n run 4s")
	var third []byte
	s.leaveRivals(func() {
		r := s.nodes("south-1")[0].process.host.Registry()
		third = bytes.ReplaceAll(r.Encode(), fmt.Append(nil, r.Epoch), fmt.Append(nil, (r.Epoch.Era()+1).Start()+1)) // As if from yet another recovery.
		s.must(s.amend("south-1", registry.Change{Kind: registry.TokenRevoked, Token: stolenToken}))
	}, func() {})
	s.play("recover without south accepting loss")
	s.awaitLeaders()
	second := s.nodes("north-2")[0]
	s.must(second.process.host.Disk.SaveRegistry(third))
	second.actedOn = nil
	s.play("crash north,witness \n start north,witness \n run 2s")
	s.play("recover without north-2,south,witness accepting loss \n run 30s")
	s.requireNoLeaseOnStolenToken()
	for _, n := range s.nodes("north,witness") {
		if !holdsTokenLease(n) {
			t.Errorf("%v has not settled", n.id)
		}
	}
}

// A much later recovery would merge it, with whatever it has removed.
func TestARivalIsForgottenOnceTheLogCanBeReadThoughItsNodeHasGone(t *testing.T) {
	s := withSouthGivenUp(t)
	s.must(s.amend("north-1", registry.Change{Kind: registry.Noted}))
	witness := s.nodes("witness-1")[0].process.host
	s.play("drop Answer from all to witness,south-2 \n start south-2")
	s.wait(func() bool { return witness.Registry().Rival != nil })
	s.play("crash south-2 \n run 8s \n stop holding \n run 8s")
	if witness.Registry().Rival != nil {
		t.Error("the witness still has it")
	}
}

// churnTokens creates and revokes as many tokens as a registry has tombstones.
func (s *story) churnTokens(at string) {
	for round := range 8 {
		left := 0
		for i := range 64 {
			token := registry.Token{Name: fmt.Sprint("t", round*64+i)}
			for _, kind := range []registry.Kind{registry.TokenCreated, registry.TokenRevoked} {
				left++
				s.c.operator.ask(s.nodes(at)[0], registry.Change{Kind: kind, Token: token}, func(err error) { left--; s.must(err) })
			}
		}
		s.wait(func() bool { return left == 0 })
	}
}

func TestAFrozenNodePlacesNoBetForATokenWhoseTombstoneIsGone(t *testing.T) {
	s := withStolenToken(t, "2+2+1", 0)
	s.must(s.amend("north-1", registry.Change{Kind: registry.TokenCreated, Token: honestToken}))
	n := s.nodes("south-2")[0]
	thaw := s.freeze(n)
	s.must(s.amend("north-1", registry.Change{Kind: registry.TokenRevoked, Token: stolenToken}))
	s.must(s.awaitRevocations("north-1"))
	s.churnTokens("north-1")
	s.betWith(stolenToken, "stolen", n)
	accepted := s.betWith(honestToken, "honest", n)
	thaw()
	if !accepted() {
		t.Error("the honest bet was refused")
	}
	s.requireNoRecord("stolen")
}

func TestAMergeKeepsARevocationWhoseTombstoneIsGone(t *testing.T) {
	s := withStolenToken(t, "1+1+1", 0)
	s.leaveRivals(func() {
		s.must(s.amend("south-1", registry.Change{Kind: registry.TokenRevoked, Token: stolenToken}))
		s.churnTokens("south-1")
	}, func() { s.must(s.amend("north-1", registry.Change{Kind: registry.TokenCreated, Token: honestToken})) })
	s.play("recover without south accepting loss")
	s.watchStolenToken(8 * time.Second)
	for _, n := range s.nodes("north-1,witness") {
		if r := n.process.host.Registry(); !slices.Equal(r.Tokens, []registry.Token{honestToken}) || !holdsTokenLease(n) {
			t.Errorf("%v has the tokens %v, and its lease holds: %v", n.id, r.Tokens, holdsTokenLease(n))
		}
	}
}

// South added a node, and died in a second recovery, with its copy set aside. It is North that went on.
func withAMergeGivenUp(t *testing.T) *story {
	s := withStolenToken(t, "1+1+1", 0)
	s.play("crash north" + southRecovers + "\n add witness-2 \n run 8s \n crash witness \n run 500ms")
	s.play("recover without north,witness accepting loss \n run 50ms \n crash south")
	s.play("abandon south \n wipe witness \n start north,witness-1 \n run 2s \n recover without south,witness-1 accepting loss")
	return s
}

func (s *story) requireThatSouthMergesNothing() {
	s.play("start south \n run 8s")
	if r := s.nodes("north-1")[0].process.host.Registry(); r.Knows(s.nodes("witness-2")[0].id) {
		s.Errorf("the log has taken from a copy that was given up: %s", r.Encode())
	}
}

func TestANodeThatWasGivenUpMergesNothingAsItReturns(t *testing.T) {
	s := withAMergeGivenUp(t)
	s.play("run 6s")
	s.must(s.amend("north-1", registry.Change{Kind: registry.Noted}))
	s.requireThatSouthMergesNothing()
}

// South's copy comes from North's and has no removal, so only its sender shows that it was given up.
// If South is back within 150 ms or so it may also end the recovery, and the operator then does as status says.
func TestANodeThatReturnsBeforeTheRecoverysNoteMergesNothing(t *testing.T) {
	if testing.Short() {
		t.Skip("its stories take seconds together")
	}
	for _, later := range []string{"0ms", "20ms", "50ms", "150ms", "250ms"} {
		t.Run(later, func(t *testing.T) {
			s := withAMergeGivenUp(t)
			s.awaitLeaders()
			s.play("run " + later)
			s.requireThatSouthMergesNothing()
			if len(s.survey().Waiting()) > 0 {
				s.recoverAsAdvised()
			}
			s.requireOwner()
		})
	}
}

// The command elects nobody, since no report arrives. Nothing has been given up, so South's revocation must not wait for a log.
func TestARecoveryThatHasNotBegunDoubtsNoRevocation(t *testing.T) {
	s := &story{T: t}
	s.play("cluster 1+1+1")
	s.must(s.amend("north-1", registry.Change{Kind: registry.TokenCreated, Token: stolenToken}))
	s.play("run 1s \n crash north")
	s.must(s.amend("south-1", registry.Change{Kind: registry.TokenRevoked, Token: stolenToken}))
	s.play(`crash south
		abandon south
		wipe witness
		run 1s
		start north,witness
		drop Report from all to all
		run 2s
		recover without south,witness accepting loss
		run 2s
		start south
		run 1s`)
	if r := s.nodes("north-1")[0].process.host.Registry(); slices.Contains(r.Tokens, stolenToken) {
		t.Errorf("north-1 has %s", r.Encode())
	}
}

// The log that is left is older than both copies, and so a rival of neither. Whichever is written again must not undo the other.
func TestAMergeIntoALogThatIsOlderThanBothCopiesKeepsTheirRevocations(t *testing.T) {
	s := withStolenToken(t, "1+1+1", 0)
	s.leaveRivals(func() { s.must(s.amend("south-1", registry.Change{Kind: registry.TokenRevoked, Token: stolenToken})) }, func() {})
	copies := map[*machine][]byte{}
	for _, n := range s.nodes("north-1,witness-1") {
		copies[n] = n.process.host.Registry().Encode()
	}
	s.play("abandon all \n wipe all \n start all \n run 1s")
	for n, saved := range copies {
		s.must(n.process.host.Disk.SaveRegistry(saved))
		n.actedOn = nil
	}
	s.play("crash all \n start all \n run 3s")
	for _, n := range s.c.where((*machine).up) {
		n.process.host.Do(func(core *node.Node) { s.must(core.Recover(lease.Permission{AcceptLoss: true})) })
	}
	s.play("run 8s")
	s.must(s.amend("north-1", registry.Change{Kind: registry.Noted}))
	s.play("run 3s")
	s.requireNoLeaseOnStolenToken()
	if !holdsTokenLease(s.nodes("north-1")[0]) {
		t.Error("north-1 has not settled")
	}
}

// South has drained south-2, and removed it. North knows nothing of that recovery, and in its logs south-2 is still a voter.
func TestAMergeOfTwoRecoveriesRemovesNoVoter(t *testing.T) {
	if testing.Short() {
		t.Skip("takes seconds")
	}
	if knownissue.StillFails(t, "a-merge-removes-a-voter", "is removed, and is still a voter") {
		return
	}
	s := withStolenToken(t, "1+1+1", 0)
	s.play("add south-2 \n run 10s")
	s.leaveRivals(func() { s.play("drain south-2 \n run 10s \n remove south-2") }, func() {})
	s.play("recover without south accepting loss \n run 8s")
	north, id := s.nodes("north-1")[0], s.nodes("south-2")[0].id
	removed := north.process.host.Registry().Node(id).State == registry.Removed
	for _, r := range north.replicas {
		if st := r.core().Status(); removed && st.Members.IsVoter(id) {
			t.Fatalf("%v is removed, and is still a voter of %v", id, st.Shard)
		}
	}
}
