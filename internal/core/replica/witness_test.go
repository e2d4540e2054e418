package replica

import (
	"fmt"
	"testing"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/lease"
	"github.com/kestrel-odds/homeward/internal/core/message"
	"github.com/kestrel-odds/homeward/internal/core/quorum"
	"github.com/kestrel-odds/homeward/internal/core/shardlog"
)

func TestHowFarTheWitnessMayTrim(t *testing.T) {
	outcomes(t, newOwnerRig, func(r *replicaRig) any {
		r.tenure.renew()
		if _, last := sentTo[*message.Renewal](r); last.Trim != nil { // The witness's comes last.
			return last.Trim.Index
		}
		return "nowhere"
	}, map[string]func(*replicaRig){
		"three full replicas have it: 3":          func(r *replicaRig) { r.place("a"); r.acks(north2, south) },
		"two and the witness have it: 2":          func(r *replicaRig) { r.place("a"); r.acks(south, witness) },
		"it is not committed: 1":                  func(r *replicaRig) { r.raft.committed = 1 },
		"the members changed after that: nowhere": func(r *replicaRig) { r.place("a"); r.acks(south, witness); r.group.membersAt = 3 },
	})
}

func TestAWitnessTrimsWhatItHasAndSkipsWhatItLacks(t *testing.T) {
	trim := func(r *replicaRig, index uint64, voters []topology.NodeID) {
		m := r.renewal(message.Cursors{Committed: index})
		m.Trim = &message.TrimPoint{Place: at(index, 1), Members: quorum.Members{Voters: voters}, Grant: shardlog.Grant{Epoch: 1, Owner: north}, MembersAt: index}
		r.hear(north, m)
	}
	outcomes(t, func(t *testing.T) *replicaRig { return newFollowerRig(t, witness) }, func(r *replicaRig) any {
		r.sync()
		w, st := r.effects.Writes[len(r.effects.Writes)-1], r.saved()
		return fmt.Sprint("base ", w.Base.Index, ", members at ", st.MembersAt, ", ", r.log.tail.Len(), " in memory, granted to ", st.Grant.Owner)
	}, map[string]func(*replicaRig){
		"it has them: base 4, members at 0, 1 in memory, granted to north-1":           func(r *replicaRig) { trim(r, 4, five) },
		"some are not synced: base 3, members at 0, 2 in memory, granted to north-1":   func(r *replicaRig) { r.log.synced = 3; trim(r, 4, five) },
		"it lacks them: base 9, members at 9, 0 in memory, granted to north-1":         func(r *replicaRig) { trim(r, 9, five) },
		"it is no member there: base 5, members at 0, 0 in memory, granted to north-1": func(r *replicaRig) { trim(r, 9, five[:4]) },
	})
}

func TestAWriteFromBeforeASkipDoesNotMakeTheSkipDurable(t *testing.T) {
	r := newFollowerRig(t, witness)
	r.hear(north, &message.Append{Prev: shardlog.Point{Index: 5, Epoch: 1}, Entries: emptyEntries(1, 6, 9)})
	r.Flush(r.now)
	trim := &message.TrimPoint{Place: at(7, 2), Members: quorum.Members{Voters: five}}
	r.hearIn(2, north2, &message.Append{Prev: trim.Point, Trim: trim})
	r.Synced(r.now)
	r.want("base, and synced", []uint64{r.log.base.Index, r.log.synced}, "[7 0]")
}

func TestWhoTrimsBeforeItIsVouchedFor(t *testing.T) {
	for _, c := range []struct {
		name  string
		self  topology.NodeID
		epoch topology.Epoch
		want  uint64
	}{
		{"a witness, as far as it has committed", witness, 2, 2},
		{"one that hears a deposed owner", witness, 1, 0},
		{"a full replica", south, 2, 0},
	} {
		r := newFollowerRig(t, c.self)
		r.adopt(2)
		r.trust.level = lease.Suspect
		r.hearIn(c.epoch, north, &message.Append{Prev: shardlog.Point{Index: 2, Epoch: 1}, PrevHash: at(2, 1).Hash, Trim: &message.TrimPoint{Place: at(4, 1)}})
		r.want(c.name, r.log.base.Index, c.want)
	}
}

// It may have the only second copy of them.
func TestAWitnessThatIsNotVouchedForTrimsNothingForAnotherHistory(t *testing.T) {
	for name, shown := range map[string]shardlog.Place{"another epoch": at(2, 3), "another hash": {Point: shardlog.Point{Index: 2, Epoch: 1}, Hash: shardlog.Hash{1}}, "nothing": {}} {
		r := newFollowerRig(t, witness)
		r.trust.level = lease.Suspect
		r.hearIn(3, north2, &message.Append{Prev: shown.Point, PrevHash: shown.Hash, Trim: &message.TrimPoint{Place: at(9, 3)}})
		r.want("its base, when the owner shows "+name, r.log.base.Index, 0)
	}
}
