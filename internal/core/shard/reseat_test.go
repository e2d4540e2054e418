package shard

import (
	"testing"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/lease"
)

// newPermittedRig is south-1, whose owner is silent, with a permission to accept loss.
func newPermittedRig(t *testing.T) *replicaRig {
	r := newSouthRig(t)
	r.pass(2 * r.cfg.Lease)
	r.Recover(r.now, lease.Permission{AcceptLoss: true, Cluster: five})
	return r
}

// grants reports whether the replica votes in a recovery, for a candidate whose log ends at end.
func (r *replicaRig) grants(candidate topology.NodeID, end Point, reseats bool) bool {
	r.pass(2 * r.cfg.Lease)
	r.hearIn(r.raft.epoch+5, candidate, &VoteRequest{End: end, Length: r.cfg.Lease, Unanimous: true, Recovery: true, Reseats: reseats})
	r.sync()
	return len(receivers[*Vote](r)) > 0
}

// The vote costs the replica its seat, so a stray request must not get one.
func TestOnlyAReplicaThatMayAcceptLossVotesForAReseating(t *testing.T) {
	r := newSouthRig(t)
	r.want("without the permission", r.grants(south3, r.log.end(), true), false)
	r = newPermittedRig(t)
	r.want("with it", r.grants(south3, r.log.end(), true), true)
}

func TestWhoeverVotesForAReseatingHasLostItsDataForGood(t *testing.T) {
	r := newPermittedRig(t)
	r.grants(south3, r.log.end(), true)
	lost := lease.Voter{Node: south, Trust: lease.Suspect, Memory: lease.Lost}
	r.want("as a voter", r.trust.voter(), lost)
	r.want("after a restart", newTrust(r.env, r.saver, r.saved()).voter(), lost)
	r.Upkeep().Reincarnate(r.cfg.Incarnation.Renewed(1))
	r.want("told of a rollback from before its vote", r.trust.voter(), lost)
}

func TestWhoeverVotesForAReseatingRecoversNoEarlierLog(t *testing.T) {
	r := newPermittedRig(t)
	before := r.log.end()
	r.grants(south3, before, true)
	reseated := Point{before.Index + 1, r.raft.epoch}
	r.want("the old voters", r.grants(north2, before, false), false)
	r.want("the new voters", r.grants(south3, reseated, false), true)
	r.want("another reseating", r.grants(north2, before, true), true)
	r.want("the first's voters, after that", r.grants(south3, reseated, false), false)
	r.Recover(r.now, lease.Permission{AcceptLoss: true, Cluster: five})
	r.want("the old voters, as the command repeats itself", r.grants(north2, before, false), false)
	r.pass(supersedeFor)
	r.Recover(r.now, lease.Permission{AcceptLoss: true, Cluster: five})
	r.want("the old voters, with a new permission", r.grants(north2, before, false), true)
}
