package sim

import (
	"io"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kestrel-odds/homeward/internal/core/lease"
	"github.com/kestrel-odds/homeward/internal/core/node"
	"github.com/kestrel-odds/homeward/internal/lab/knownissue"
)

func ruinCluster(seed uint64, trace io.Writer) *cluster {
	d := newDice(seed)
	s := drawShape(d)
	s.plot = ruin
	s.witnessBudget = 1 << 30
	return newCluster(s, d, trace)
}

func TestDoingAsStatusSaysBringsEveryShardBack(t *testing.T) {
	count, err := strconv.ParseUint(os.Getenv("HOMEWARD_RUINS"), 10, 64)
	if err != nil {
		count = 20
	}
	if testing.Short() {
		count = 3
	}
	var excused atomic.Uint64
	t.Cleanup(func() { // The known issue takes under one seed in a hundred, and must not hide a new bug that looks like it.
		if n := excused.Load(); n > 2+count/50 {
			t.Errorf("%d of %d seeds ended in the known issue", n, count)
		}
	})
	for seed := range count {
		t.Run(strconv.FormatUint(seed, 10), func(t *testing.T) {
			t.Parallel()
			c := ruinCluster(seed, nil)
			switch v := run(seed, c).Violation; {
			case v == nil:
			case v.Check == statusCures && slices.ContainsFunc(c.referees, (*referee).waitsForOutsider):
				excused.Add(1)
				t.Skip("known issue the-longest-log-is-no-voters")
			default:
				t.Error(v)
			}
		})
	}
}

// waitsForOutsider reports whether the shard has no leader, and a node that is no voter has a longer log than any voter in a region.
func (ref *referee) waitsForOutsider() bool {
	votes := func(r *replica) bool {
		if r.up() {
			return r.core().Status().Members.IsVoter(r.id)
		}
		return ref.members.has(r.id)
	}
	var longest uint64
	for _, r := range ref.replicas {
		if r.up() && votes(r) && r.id.Site().IsRegion() {
			longest = max(longest, r.synced.last())
		}
	}
	return len(ref.leaders()) == 0 && slices.ContainsFunc(ref.replicas, func(r *replica) bool { return !votes(r) && r.synced.last() > longest })
}

// North-2 has replaced north-1, which runs on with the whole log. Both voters in the regions then lose their disks.
func TestALogThatNoVoterHasIsRecovered(t *testing.T) {
	if knownissue.StillFails(t, "the-longest-log-is-no-voters", "the shard takes no bets") {
		return
	}
	s := &story{T: t}
	s.play(`cluster 1+1+1
		bets 20 at north-1
		swap north-1
		run 5s
		wipe north-2,south-1
		abandon north-2,south-1,witness
		start north-2,south-1
		run 4s
		recover without north-2,south-1 accepting loss`)
	s.requireOwner()
}

// South's owner has just begun to swap the witness when its disk goes back, and the newcomer's is wiped. The old witness wins,
// commits that step, and is left with voters that lack what it has trimmed. It must make way for a recovery.
func TestAWitnessThatLeadsInASwapMakesWayForARecovery(t *testing.T) {
	s := &story{T: t}
	s.play(`cluster 1+1+1
		backup south
		bets 20 at north-1
		run 1s
		cut north from all
		run 3s
		add witness-2`)
	s.c.operator.drain(s.nodes("witness-1")[0], func(bool) {})
	seat := s.nodes("witness-1")[0].replicas[0]
	for len(seat.referee.membershipAt(seat.synced.end()).voters) < 2 && s.c.now < time.Minute {
		s.play("run 1ms")
	}
	s.play(`cut south from all
		wipe witness-2
		restore south
		run 100ms
		heal all
		run 6s
		abandon south,witness-2
		recover without south,witness-2 accepting loss`)
	s.requireOwner()
}

// Two of the three founders have been replaced and removed, and both regions then lose their disks. The only log left is
// the empty one, whose voters are the founders.
func TestALogWhoseVotersWereRemovedIsRecovered(t *testing.T) {
	if knownissue.StillFails(t, "most-voters-were-removed", "the shard takes no bets") {
		return
	}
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

// Both regions' voters are replaced while south-1 hears nothing. The old voters and the new then have only the witness in
// common, which is named for its lost data. So is south-2, which must still keep south-1 from starting a second ledger.
func TestOldAndNewVotersDoNotBothRecover(t *testing.T) {
	s := &story{T: t}
	s.play(`cluster 1+1+1
		backup north-1,south-1
		swap north-1
		run 4s
		swap south-1
		run 4s
		bet kept at south-2
		run 1s
		restore north-1,south-1
		wipe north-2,witness
		abandon all
		start all
		run 4s
		drop VoteRequest from all to witness`)
	permission := lease.Permission{Without: ids(s.nodes("north,south-2,witness")), AcceptLoss: true}
	for _, n := range s.nodes("all") {
		n.process.host.Do(func(core *node.Node) { s.must(core.Recover(permission)) })
	}
	s.play("run 3s \n stop holding")
	if said := s.play("resolve kept at south-2"); !strings.Contains(said, "accepted") {
		t.Error(said)
	}
}

// North-1 goes back to before it was replaced. With the wiped witness it is a majority of the old voters, as south-1 is of the
// new with north-2. South-1 is a voter in both, but is named, so north-1 can do without its vote.
func TestAVoterOfBothSetsDoesNotRecoverBesideAnOldOne(t *testing.T) {
	s := &story{T: t}
	s.play(`cluster 1+1+1
		backup north-1
		swap north-1
		run 4s
		bet kept at south-1
		run 1s
		restore north-1
		wipe north-2,witness
		abandon all
		start all
		run 4s`)
	permission := lease.Permission{Without: ids(s.nodes("all")), AcceptLoss: true}
	for _, n := range s.nodes("all") {
		n.process.host.Do(func(core *node.Node) { s.must(core.Recover(permission)) })
	}
	s.play("run 3s")
	if said := s.play("resolve kept at south-1"); !strings.Contains(said, "accepted") {
		t.Error(said)
	}
}
