package shard

import (
	"testing"
)

func TestEntriesAreDoubtedUntilNoOldOwnerCanHaveDecidedThem(t *testing.T) {
	r := newReplicaRig(t, south)
	r.sync()
	r.want("with no owner, the doubt ends at", r.service.doubtEndsAt, 0)
	for _, released := range []uint64{7, 9} {
		r.pass(RenewEvery)
		r.hearIn(1, north, r.renewal(Cursors{Committed: released, Released: released}))
		r.sync()
		r.want("with an owner", r.service.doubtEndsAt, 7)
	}
}
