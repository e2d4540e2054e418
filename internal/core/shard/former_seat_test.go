package shard

import (
	"testing"

	"github.com/kestrel-odds/homeward/internal/lab/knownissue"
)

func TestAFormerSeatAsksToForgetItsLastEntries(t *testing.T) {
	if knownissue.StillFails(t, "a-former-seat-keeps-its-tail", `it asks`) {
		return
	}
	r := newFollowerRig(t, witness)
	r.hear(north, &Append{Prev: r.log.end(), Entries: emptyEntries(1, r.log.last+1, r.log.last+3)})
	r.sync()
	r.following.trimTo(r.log.place(r.raft.committed))
	r.want("it asks", r.AskToTrim(north), true)
}
