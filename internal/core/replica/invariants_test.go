package replica

import (
	"fmt"
	"strings"
	"testing"
)

func TestAReplicaStopsIfItsPartsDisagree(t *testing.T) {
	follower, owner := newSouthRig, newOwnerRig
	for _, c := range []struct {
		newRig func(*testing.T) *replicaRig
		spoil  func(*replicaRig)
		want   string
	}{
		{follower, func(r *replicaRig) { r.log.synced++ }, "synced more than it wrote"},
		{follower, func(r *replicaRig) { r.raft.committed = 6 }, "outside its log"},
		{follower, func(r *replicaRig) { r.raft.matched = 6 }, "acknowledged more than it has"},
		{follower, func(r *replicaRig) { r.group.membersAt = 3 }, "members are not committed"},
		{follower, func(r *replicaRig) { r.raft.grant.Epoch = 2 }, "from a later epoch"},
		{follower, func(r *replicaRig) { r.log.forget(r.log.place(1)) }, "its log starts late"},
		{follower, func(r *replicaRig) { r.log.synced = 1 }, "applied entries that it has not synced"},
		{follower, func(r *replicaRig) { r.release.inBoth = 3 }, "as in both regions"},
		{follower, func(r *replicaRig) { r.election.campaign = new(campaign) }, "two roles"},
		{follower, func(r *replicaRig) { r.following.promise.Holder = north2 }, "without a promise"},
		{follower, func(r *replicaRig) { r.following.owner = 0 }, "to nobody"},
		{owner, func(r *replicaRig) { r.raft.votedFor = south }, "not voted for itself"},
		{owner, func(r *replicaRig) { r.tenure.grantAt = 3 }, "without a grant"},
		{owner, func(r *replicaRig) { r.tenure.followers.own.match = 3 }, "before that is synced"},
		{owner, func(r *replicaRig) { r.release.released = 3 }, "not committed"},
		{owner, func(r *replicaRig) { r.release.released, r.release.inBoth = 1, 1 }, "before its grant is released"},
		{owner, func(r *replicaRig) { r.tenure.open = false }, "serves but takes no requests"},
	} {
		r := c.newRig(t)
		c.spoil(r)
		func() {
			defer func() {
				if got := fmt.Sprint(recover()); !strings.Contains(got, c.want) {
					t.Errorf("want %q, got: %s", c.want, got)
				}
			}()
			r.checkInvariants()
		}()
	}
}

func TestEveryFlushChecksTheInvariants(t *testing.T) {
	r := newSouthRig(t)
	r.raft.matched = 6
	defer func() { r.want("it stops", recover() != nil, true) }()
	r.Flush(r.now)
}
