package service

import (
	"testing"

	"github.com/kestrel-odds/homeward/internal/core/message"
	"github.com/kestrel-odds/homeward/internal/core/replica"
)

func TestEntriesAreDoubtedUntilNoOldOwnerCanHaveDecidedThem(t *testing.T) {
	r := newReplicaRig(t, south)
	r.sync()
	r.want("with no owner, the doubt ends at", r.service.doubtEndsAt, 0)
	for _, released := range []uint64{7, 9} {
		r.pass(replica.RenewEvery)
		r.hearIn(1, north, r.renewal(message.Cursors{Committed: released, Released: released}))
		r.sync()
		r.want("with an owner", r.service.doubtEndsAt, 7)
	}
}
