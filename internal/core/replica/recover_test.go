package replica

import (
	"slices"
	"testing"
	"time"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/lease"
	"github.com/kestrel-odds/homeward/internal/core/message"
	"github.com/kestrel-odds/homeward/internal/core/peers"
	"github.com/kestrel-odds/homeward/internal/core/quorum"
	"github.com/kestrel-odds/homeward/internal/core/shardlog"
)

func wiped(m *said) { m.Trust, m.Memory, m.End = lease.Suspect, lease.Lost, shardlog.Point{} }

// restartedAnd has every replica say that it has restarted, and one say more.
func restartedAnd(one topology.NodeID, more func(*said)) func(topology.NodeID, *said) {
	return func(n topology.NodeID, m *said) {
		restarted(m)
		only(more, one)(n, m)
	}
}

func TestWhichShardsTakeAnOperatorsPermission(t *testing.T) {
	permit := func(r *replicaRig) { r.Recover(r.now, lease.Permission{Without: []topology.NodeID{north}}) }
	outcomes(t, newSouthRig, func(r *replicaRig) any { return r.election.permission.Given() }, map[string]func(*replicaRig){
		"one that takes bets: false":         permit,
		"one whose owner is silent: true":    func(r *replicaRig) { r.pass(peers.SilentAfter); permit(r) },
		"one whose owner cannot serve: true": func(r *replicaRig) { r.following.serving = false; permit(r) },
		"one that has since found an owner: false": func(r *replicaRig) {
			r.pass(peers.SilentAfter)
			permit(r)
			r.hearIn(2, north2, r.renewal(message.Cursors{}))
		},
	})
}

// newRecoveryRig is south-1 after a power cut. North-1 is dead, north-2 runs on an empty disk, and both are given up.
func newRecoveryRig(t *testing.T) *replicaRig {
	r := newSouthRig(t)
	r.trust.level = lease.Suspect
	r.pass(lease.Longest)
	r.Recover(r.now, lease.Permission{Without: []topology.NodeID{north, north2}})
	r.reports(restartedAnd(north2, wiped), north2, south2, witness)
	return r
}

// recover has every replica that runs vote for the rig's.
func (r *replicaRig) recover() {
	r.sync()
	r.hear(north2, &message.Vote{For: r.cfg.Boot, Memory: lease.Lost})
	for _, n := range []topology.NodeID{south2, witness} {
		r.hear(n, &message.Vote{For: r.cfg.Boot, End: r.log.end()})
	}
	r.sync()
}

func TestARecoveryTakesTheEpochAfterTheHighestThatItHasHeardOf(t *testing.T) {
	r := newRecoveryRig(t)
	r.hearIn(7, witness, &message.Report{End: r.log.end()})
	r.stand(lease.Recovery)
	r.want("its epoch", r.raft.epoch, 8)
}

// North-2 may have voted for north-1 in a later epoch, and forgotten it.
func TestARecoverysGrantVouchesOnlyForIntactVoters(t *testing.T) {
	r := newRecoveryRig(t)
	r.stand(lease.Recovery)
	r.recover()
	for n, want := range map[topology.NodeID]bool{north2: false, south2: true, witness: true} {
		r.want(n.String()+" may rejoin", r.progress(n).mayRejoin, want)
	}
	r.hear(north2, &message.Report{Memory: lease.Lost})
	r.acks(south2, witness)
	r.want("north-2 may, by an entry that has committed without it", r.progress(north2).mayRejoin && r.progress(north2).vouchAt > r.tenure.grantAt, true)
}

func TestARecoveryDuringASwapMustWinTwice(t *testing.T) {
	r := newRecoveryRig(t)
	r.raft.changeMembers(quorum.Members{Voters: five, Learners: []topology.NodeID{south3}})
	r.raft.changeMembers(quorum.Members{Voters: []topology.NodeID{north, south3, south, south2, witness}, Outgoing: five})
	r.election.permission.Without = append(r.election.permission.Without, south3)
	r.stand(lease.Recovery)
	for _, leads := range []bool{false, true} {
		r.recover()
		r.want("it leads", r.tenure != nil, leads)
	}
	r.want("its epoch", r.raft.epoch, 3)
}

func TestWhatAnElectionByEveryoneWaitsForAmongNewcomers(t *testing.T) {
	north3, witness2 := topology.Node(topology.North, 3), topology.Node(topology.Witness, 2)
	moving := func(waited time.Duration, newcomers ...topology.NodeID) func(*replicaRig) {
		return func(r *replicaRig) {
			r.Steer(append(slices.Clone(five[len(newcomers):]), newcomers...))
			r.election.hadOwnerAt = r.now.Mono
			r.pass(waited)
		}
	}
	outcomes(t, newSouthRig, func(r *replicaRig) any { return r.outlook.mayHaveMoved() }, map[string]func(*replicaRig){
		"one that may only be slow to start: true": moving(newcomersWait/2, north3),
		"one that is dead: false":                  moving(newcomersWait, north3),
		"two that are dead: false":                 moving(newcomersWait, north3, south3),
		"enough to run the shard: true":            moving(time.Hour, north3, south3, witness2),
		"one that knows of later members: true": func(r *replicaRig) {
			moving(time.Hour, north3)(r)
			r.hear(north3, &message.Report{Settled: shardlog.Point{Index: 9, Epoch: 1}})
		},
	})
}

func TestTheCureThatAReplicaNames(t *testing.T) {
	afterAPowerCut := func(t *testing.T) *replicaRig {
		r := newSouthRig(t)
		r.trust.level = lease.Suspect
		r.following.loseOwner()
		return r
	}
	lasting := func(change func(topology.NodeID, *said), from ...topology.NodeID) func(*replicaRig) {
		return func(r *replicaRig) {
			for range 2 {
				r.pass(lease.Longest)
				r.reports(change, from...)
				r.election.noteStuck(r.outlook.seemsStuck(), r.now.Awake)
			}
		}
	}
	others := []topology.NodeID{north, north2, south2, witness}
	rebuilding := func(floor uint64) func(*said) {
		return func(m *said) { m.End, m.Floor = shardlog.Point{}, shardlog.Point{Index: floor, Epoch: 1} }
	}
	cures := map[Cure]string{CureNone: "none", CureRecover: "recover", CureSalvage: "salvage"}
	outcomes(t, afterAPowerCut, func(r *replicaRig) any { return cures[r.Status().Wait.Cure] }, map[string]func(*replicaRig){
		"all are intact: none":                     lasting(only(restarted, five...), others...),
		"one is silent, and one is empty: none":    lasting(restartedAnd(north2, wiped), others[1:]...),
		"one is empty: recover":                    lasting(restartedAnd(north2, wiped), others...),
		"most are empty: salvage":                  lasting(only(wiped, north, north2, witness), others...),
		"one is rebuilding: none":                  lasting(restartedAnd(north2, rebuilding(5)), others...),
		"no log reaches that one's floor: salvage": lasting(restartedAnd(north2, rebuilding(6)), others...),
	})
}

// newStrandedRig is a witness that has trimmed entries which South lacks. North is given up.
func newStrandedRig(t *testing.T) *replicaRig {
	r := newFollowerRig(t, witness)
	r.hear(north, &message.Append{Prev: shardlog.Point{Index: 5, Epoch: 1}, Trim: &message.TrimPoint{Place: at(5, 1)}, Cursors: message.Cursors{Committed: 5, Released: 5, InBoth: 5}})
	r.log.forget(at(5, 1))
	r.sync()
	r.pass(r.cfg.Lease)
	r.Recover(r.now, lease.Permission{Without: []topology.NodeID{north, north2}})
	for n, index := range map[topology.NodeID]uint64{south: 2, south2: 3} {
		r.hear(n, &message.Report{End: shardlog.Point{Index: index, Epoch: 1}})
	}
	return r
}

func TestAWitnessAsksForASalvageOnlyIfNoRemainingReplicaCanHaveItsEntries(t *testing.T) {
	asks := func(r *replicaRig) any {
		r.Tick(r.now)
		return []any{r.Status().Wait.Cure == CureSalvage, r.log.last}
	}
	outcomes(t, newStrandedRig, asks, map[string]func(*replicaRig){
		"none has: [true 5]":                 func(*replicaRig) {},
		"one has: [false 5]":                 func(r *replicaRig) { r.hear(south, &message.Report{End: shardlog.Point{Index: 5, Epoch: 1}}) },
		"one is silent: [false 5]":           func(r *replicaRig) { r.silent(south) },
		"only a former member has: [true 5]": func(r *replicaRig) { r.hear(south3, &message.Report{End: shardlog.Point{Index: 5, Epoch: 1}}) },
		"only a dead one had: [true 5]": func(r *replicaRig) {
			r.hear(north2, &message.Report{End: shardlog.Point{Index: 5, Epoch: 1}})
			r.silent(north2)
		},
	})
}

func TestARecoveryWaitsOutAnyPromiseThatABootForgot(t *testing.T) {
	r := newFollowerRig(t, north2)
	r.election.bootedAt = r.now.Mono
	r.pass(r.cfg.Lease)
	gone := topology.Node(topology.North, 3)
	r.Steer(append(five[1:5:5], gone))
	r.Recover(r.now, lease.Permission{Without: []topology.NodeID{north, gone}})
	r.want("it stands after", r.standsAfter(only(restarted, five...)), lease.Longest-r.cfg.Lease)
}

func TestAFullReplicaIsNeverStranded(t *testing.T) {
	r := newStrandedRig(t)
	r.cfg.Self = south
	r.want("stranded while it has no ledger", r.outlook.stranded(), true)
	r.Upkeep().setLedger(newSouthRig(t).release.ledger)
	r.want("stranded", r.outlook.stranded(), false)
}

func TestAReplicaSavesTheCommitsThatItHearsOf(t *testing.T) {
	for name, word := range map[string]message.Body{
		"a peer's commit index": &message.Report{End: shardlog.Point{Index: 9, Epoch: 1}, Committed: shardlog.Point{Index: 9, Epoch: 1}},
		"a peer's floor":        &message.Report{Floor: shardlog.Point{Index: 9, Epoch: 1}},
		"a witness's base":      &message.Report{End: shardlog.Point{Index: 9, Epoch: 1}, Settled: shardlog.Point{Index: 9, Epoch: 1}},
		"an owner's renewal":    &message.Renewal{Serving: true, Cursors: message.Cursors{Committed: 9}},
	} {
		r := newFollowerRig(t, south)
		r.trust.level = lease.Suspect
		r.pass(lease.Longest)
		r.hear(north, word)
		r.Tick(r.now)
		r.sync()
		r.want(name+": the saved floor", r.saved().Floor, shardlog.Point{Index: 9, Epoch: 1})
		for end, votes := range []int{8: 0, 9: 1} {
			r.hearIn(2, south2, &message.VoteRequest{End: shardlog.Point{Index: uint64(end), Epoch: 1}, Length: r.cfg.Lease, Unanimous: true})
			r.sync()
			r.want(name+": votes", len(receivers[*message.Vote](r)), votes)
		}
	}
}
