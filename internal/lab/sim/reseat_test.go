package sim

import (
	"strings"
	"testing"

	"github.com/kestrel-odds/homeward/internal/core/lease"
	"github.com/kestrel-odds/homeward/internal/core/node"
)

// withOnlyALeaverLeft has north-2 replace north-1, which runs on with the whole log. Both voters in the regions then lose their disks.
func withOnlyALeaverLeft(t *testing.T) *story {
	s := &story{T: t}
	s.play(`cluster 1+1+1
		bets 20 at north-1
		bet kept at north-1
		swap north-1
		run 5s
		wipe north-2,south-1
		abandon north-2,south-1,witness
		start north-2,south-1
		run 4s`)
	return s
}

func (s *story) requireKept(at string) {
	s.Helper()
	s.requireOwner()
	if said := s.play("run 1s \n resolve kept at " + at); !strings.Contains(said, "accepted") {
		s.Error(said)
	}
}

func TestALogThatNoVoterHasIsRecovered(t *testing.T) {
	s := withOnlyALeaverLeft(t)
	s.play("recover without north-2,south-1 accepting loss")
	s.requireKept("south-1")
	s.play("rest")
}

// Two of the three founders have been replaced and removed, and both regions then lose their disks. The only log left is
// the empty one, whose voters are the founders.
func TestALogWhoseVotersWereRemovedIsRecovered(t *testing.T) {
	s := &story{T: t}
	s.play(`cluster 1+1+1
		swap north-1
		run 4s
		swap witness-1
		run 4s
		remove north-1,witness-1
		crash north-1,witness-1
		run 1s
		wipe north-2,south-1
		abandon all
		start north-2,south-1
		run 4s
		recover accepting loss`)
	s.requireOwner()
}

// North-2 kept the shard for a while, and has given it back. The empty logs have never heard of it, and could do without its vote.
func TestEmptyVotersLeaveARecoveryToANodeThatHasTheLog(t *testing.T) {
	s := &story{T: t}
	s.play(`cluster 1+1+1
		swap north-1
		run 4s
		bet kept at north-2
		add north-1
		drain north-2
		run 5s
		wipe north-1,south-1
		abandon north-1,south-1,witness
		start north-1,south-1
		run 4s
		recover without north-1,south-1 accepting loss`)
	s.requireKept("south-1")
}

// The empty voters get the permission first. They must not use it before they have asked who has more.
func TestARecoveryWaitsForTheNodeWithTheLogToBePermitted(t *testing.T) {
	s := withOnlyALeaverLeft(t)
	permission := lease.Permission{Without: ids(s.nodes("all")), AcceptLoss: true}
	for _, names := range []string{"north-2,south-1,witness", "north-1"} {
		for _, n := range s.nodes(names) {
			n.process.host.Do(func(core *node.Node) { s.must(core.Recover(permission)) })
		}
		s.play("run 2s")
	}
	s.requireKept("south-1")
}

// The candidate has chosen new voters, and dies before anybody has heard of them. When it returns, it alone can go on.
func TestAReseatingThatIsCutShortCanBeFinished(t *testing.T) {
	s := withOnlyALeaverLeft(t)
	s.play(`recover without north-2,south-1 accepting loss
		until north-1 members changed
		drop everything from north-1 to all
		run 100ms
		crash north-1
		stop holding
		start north-1
		run 4s
		recover without north,south,witness accepting loss`)
	s.requireKept("south-1")
	s.play("rest")
}

// North-2 and the witness are only away, and are most of the true voters. Those that are left could fill two seats of three too.
func TestNoShardIsReseatedWhileThoseAwayCouldBeItsVoters(t *testing.T) {
	s := &story{T: t}
	s.play(`cluster 1+1+1
		swap north-1
		run 5s
		bet kept at north-2
		cut north-2,witness from all
		wipe south-1
		start south-1
		run 4s
		drop everything from all to north-2,witness
		recover without north-2,witness,south-1 accepting loss
		run 10s`)
	for _, n := range s.nodes("north-1") {
		if members := statusOf(n).Members; members.IsVoter(n.id) {
			t.Errorf("%v has made %v the voters", n.id, members.Voters)
		}
	}
}
