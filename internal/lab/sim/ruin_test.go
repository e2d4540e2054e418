package sim

import (
	"io"
	"os"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-odds/homeward/internal/core/lease"
	"github.com/kestrel-odds/homeward/internal/core/node"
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
	for seed := range count {
		t.Run(strconv.FormatUint(seed, 10), func(t *testing.T) {
			t.Parallel()
			if v := run(seed, ruinCluster(seed, nil)).Violation; v != nil {
				t.Error(v)
			}
		})
	}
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
