package replica

import (
	"slices"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/lease"
)

// A recovery is an election without some voters, which an operator has permitted. It gives up nothing that was
// committed: its voters are a majority that has kept its data, so one of them has each such entry. It is safe
// unless one of their disks is old and nobody has noticed. That is why it takes an operator.
//
// It takes the next epoch, as any election does. So a voter that it leaves out may be standing in a later one, with the
// vote of a disk that has since been wiped. Three rules keep that vote harmless, and model/ checks each:
//
//   - The grant vouches only for voters that are intact. If it vouched for the wiped one, that could help to commit entries,
//     while its forgotten vote helped to elect a candidate that lacks them. See followers.vouchByGrant.
//   - The candidate is intact too, since an owner counts its own copy. See lease.Electorate.Tally.
//   - During a swap it must win twice. See election.mustWinAgain.

// Recover passes on an operator's permission to hold elections without some nodes. It has no
// effect on a shard that takes bets, and lapses when the shard does again or after recoveryTime.
func (r *Replica) Recover(now Time, p lease.Permission) {
	r.Observe(now)
	if !r.outlook.serving() || r.outlook.seekingOwner() {
		r.election.permit(now.Mono, p)
	}
}

// mayHaveMoved reports whether an election by everyone, or a recovery, must wait for nodes that placement
// wants and that are no voters here. The shard may have moved to them, if the voters that saw the move are on old disks.
//
// No covered fault needs this wait: those old disks would have to be in several sites. But an operator who restores
// every machine's snapshot makes them. So a candidate gives way to a newcomer that knows of later members. It waits for
// silent ones for a moment, and for good if they are enough to have been running the shard by themselves. A node that was
// added and never heard is not counted for that, or two adds and a power cut would stop a shard whose voters are all there.
func (o *outlook) mayHaveMoved() bool {
	end, silent, haveRun := lease.LogEnd(o.log.end()), 0, 0
	for _, n := range o.group.rank {
		switch p := o.group.peer(n); {
		case o.group.members.IsVoter(n) || o.election.permission.GivesUp(n):
		case !o.group.polled(p):
			silent++
			if o.cfg.NeverRan == nil || !o.cfg.NeverRan(n) {
				haveRun++
			}
		case !end.Covers(lease.LogEnd(p.settled)):
			return true
		}
	}
	couldRunIt := 2*haveRun > len(o.group.members.Voters)
	return couldRunIt || silent > 0 && o.election.seekingFor(o.now.Mono) < newcomersWait
}

// stranded reports whether this replica has forgotten or skipped entries which no
// remaining full replica has. Its log is the longest, so it would refuse every other
// candidate, yet as leader it could not fill the gap in theirs. So it does not stand.
//
// It forgets only what both regions hold. If every full replica answers, their disks have
// therefore gone bad in both, and this is the only sign of it that a power cut leaves.
func (o *outlook) stranded() bool {
	mayFillTheGap := func(n topology.NodeID) bool {
		if n == o.cfg.Self || !n.Site().IsRegion() || !o.group.members.IsVoter(n) {
			return false
		}
		if p := o.group.peer(n); o.group.polled(p) {
			return p.standing.HasLedger() && p.standing.End.Covers(lease.LogEnd(o.log.base.Point))
		}
		return !o.election.permission.GivesUp(n)
	}
	return !o.release.hasLedger() && !slices.ContainsFunc(o.group.members.All(), mayFillTheGap)
}
