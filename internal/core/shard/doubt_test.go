package shard

import (
	"testing"

	"github.com/kestrel-odds/homeward/internal/base/protocol"
	"github.com/kestrel-odds/homeward/internal/core/ledger"
)

func TestEntriesAreDoubtedUntilNoOldOwnerCanHaveDecidedThem(t *testing.T) {
	r, version := newReplicaRig(t, south), ledger.OnceProtocol
	r.cfg.Protocol = func() protocol.Version { return version }
	r.sync()
	r.want("with no owner, the doubt ends at", r.service.doubtEndsAt, 0)
	version--
	r.hearIn(1, north, r.renewal(Cursors{Committed: 5, Released: 5}))
	r.sync()
	r.want("under the old protocol", r.service.doubtEndsAt, 0)
	version++
	for _, released := range []uint64{7, 9} {
		r.pass(RenewEvery)
		r.hear(north, r.renewal(Cursors{Committed: released, Released: released}))
		r.sync()
		r.want("under the new", r.service.doubtEndsAt, 7)
	}
}
