package replica

import (
	"testing"
	"time"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/lease"
	"github.com/kestrel-odds/homeward/internal/core/ledger/ledgertest"
	"github.com/kestrel-odds/homeward/internal/core/message"
	"github.com/kestrel-odds/homeward/internal/core/peers"
	"github.com/kestrel-odds/homeward/internal/core/shardlog"
)

// If it passed for whole, it and a wiped region could elect an owner that lacks
// acknowledged bets.
func TestACutBackReplicaIsAmnesiacUntilVouchedFor(t *testing.T) {
	self := topology.Node(topology.Witness, 1)
	cfg := Config{Peers: new(peers.View), Self: self, Lease: time.Second, Founders: []topology.NodeID{topology.Node(topology.North, 1), topology.Node(topology.South, 1), self}}
	boot := func(stored shardlog.Stored) *Replica {
		s, err := newJoined(cfg, stored, nil, nil, Time{}, new(Effects))
		if err != nil {
			t.Fatal(err)
		}
		return s
	}
	whole := boot(shardlog.Stored{})
	if whole.trust.voter().Amnesiac() {
		t.Fatal("a founder is amnesiac")
	}
	for _, state := range [][]byte{nil, new(whole.state()).Encode()} {
		cut := boot(shardlog.Stored{State: state, CutBack: true})
		if !cut.trust.voter().Amnesiac() || !boot(shardlog.Stored{State: new(cut.state()).Encode()}).trust.voter().Amnesiac() {
			t.Errorf("with state %x, it passes for whole, now or after a restart", state)
		}
	}
}

func TestTheStepsFromALostDiskToVotingAgain(t *testing.T) {
	sv := newSaver()
	tr := newTrust(sv.env, sv, shardlog.State{})
	tr.noteLoss()
	save := func() { sv.save(func() shardlog.State { return shardlog.State{} }) }
	offer := func(v message.Vouch) {
		if tr.awaits(v) {
			tr.rejoin(shardlog.Point{Index: v.Index, Epoch: 1}, false)
		}
	}
	for _, step := range []struct {
		name string
		do   func()
		want lease.Trust
	}{
		{"a log, with nobody's word", func() { tr.catchUp(9) }, lease.Suspect},
		{"an entry for another boot", func() { offer(message.Vouch{Boot: 2, Index: 5}) }, lease.Suspect},
		{"an entry for this boot", func() { offer(message.Vouch{Boot: 1, Index: 7}) }, lease.Rejoining},
		{"a later offer of an earlier entry", func() { offer(message.Vouch{Boot: 1, Index: 5}) }, lease.Rejoining},
		{"a log that falls short", func() { tr.catchUp(6); save(); sv.onSynced(); tr.catchUp(6) }, lease.Rejoining},
		{"the entry, while the disk still says lost", func() { tr.catchUp(7); save(); tr.catchUp(7) }, lease.Rejoining},
		{"that write", func() { sv.onSynced(); tr.catchUp(7) }, lease.Vouched},
	} {
		if step.do(); tr.level != step.want {
			t.Fatalf("after %s, its trust is %d", step.name, tr.level)
		}
	}
}

func TestALeaderThatWaitsForALostEntryPadsItsLog(t *testing.T) {
	r := newOwnerRig(t)
	r.trust.level, r.trust.vouchedBy = lease.Rejoining, r.log.last+5
	r.Tick(r.now)
	r.want("the end of the log", r.log.last, r.trust.vouchedBy)
}

func TestAnIdleLogIsPaddedForAReplicaThatWaitsBeyondItsEnd(t *testing.T) {
	r, rejoining := newOwnerRig(t), only(func(m *said) { m.Trust = lease.Rejoining }, south)
	var added []uint64
	for range 9 {
		before := r.log.last
		r.runWith(3*probeEvery, rejoining)
		added = append(added, r.log.last-before)
		r.acks(r.others()...)
		r.reports(rejoining, south) // It has had no time to sync them.
	}
	r.want("entries", added, "[1 3 7 15 31 63 127 128 128]")
}

func TestAGrantVouchesForNobodyUntilItIsOnTheOwnersDisk(t *testing.T) {
	r := newLeaderRig(t, north)
	r.progress(south).vouchAt, r.tenure.followers.own.match = r.tenure.grantAt, 0
	r.want("before", r.tenure.followers.allowRejoins(r.tenure.grantAt), false)
	r.tenure.followers.own.match = r.tenure.grantAt
	r.want("after", []bool{r.tenure.followers.allowRejoins(r.tenure.grantAt), r.tenure.followers.allowRejoins(r.tenure.grantAt)}, "[true false]")
}

func TestARestartedReplicaVotesOnlyOnceItHasSyncedTheEntryThatVouchesForIt(t *testing.T) {
	outcomes(t, func(t *testing.T) *replicaRig {
		r := newSouthRig(t)
		r.trust.level, r.trust.vouchedBy, r.raft.committed = lease.Rejoining, 4, 4
		return r
	}, func(r *replicaRig) any { r.Flush(r.now); return r.trust.level == lease.Vouched }, map[string]func(*replicaRig){
		"it has: true":                       func(*replicaRig) {},
		"the entry is not committed: false":  func(r *replicaRig) { r.raft.committed = 3 },
		"its entry may be another: false":    func(r *replicaRig) { r.raft.matched = 3 },
		"it is not synced: false":            func(r *replicaRig) { r.log.synced = 3 },
		"its disk still says lost: false":    func(r *replicaRig) { r.trust.noteLoss(); r.Flush(r.now) },
		"its disk no longer says lost: true": func(r *replicaRig) { r.trust.noteLoss(); r.sync() },
	})
}

func TestWhatAReplicaSaysOfItsMemory(t *testing.T) {
	suspect := func(r *replicaRig) { r.trust.level = lease.Suspect }
	renew := func(r *replicaRig) { r.Upkeep().Reincarnate(r.cfg.Incarnation.Renewed(9)) }
	outcomes(t, newSouthRig, func(r *replicaRig) any {
		return [...]string{lease.Intact: "intact", lease.Old: "old", lease.Lost: "lost"}[r.outlook.report().Memory]
	}, map[string]func(*replicaRig){
		"its disk was rolled back: old":    func(r *replicaRig) { suspect(r); renew(r) },
		"but it has caught up: intact":     func(r *replicaRig) { renew(r) },
		"it had lost data before: lost":    func(r *replicaRig) { suspect(r); r.trust.noteLoss(); renew(r) },
		"it retires on that disk: lost":    func(r *replicaRig) { suspect(r); renew(r); r.Upkeep().Retire() },
		"it retires in good order: intact": func(r *replicaRig) { r.Upkeep().Retire() },
	})
	r := newSouthRig(t)
	suspect(r)
	r.want("retiring twice", []bool{r.Upkeep().Retire(), r.Upkeep().Retire()}, "[true false]")
	r.sync()
	r.want("the loss is on disk", r.saved().VouchedIncarnation, ^r.cfg.Incarnation)
}

func TestADeposedOwnerVouchesForNobody(t *testing.T) {
	r := newSouthRig(t)
	r.trust.level = lease.Suspect
	r.hearIn(0, north2, &message.Renewal{Vouch: message.Vouch{Boot: r.cfg.Boot, Index: 1}})
	r.want("its trust", r.trust.level, lease.Suspect)
}

func TestAnEmptiedReplicaTakesACommittedEntryAsItsFloor(t *testing.T) {
	emptied := func(t *testing.T) *replicaRig {
		r := newReplicaRig(t, south)
		r.trust.level = lease.Suspect
		r.trust.noteLoss()
		return r
	}
	vouch := func(committed uint64) func(*replicaRig) {
		return func(r *replicaRig) {
			m := r.renewal(message.Cursors{Committed: committed})
			m.Vouch = message.Vouch{Boot: r.cfg.Boot, Index: 9}
			r.hearIn(3, north, m)
		}
	}
	afterARestart := func(r *replicaRig) any {
		r.sync()
		st := r.saved()
		s, err := newJoined(r.cfg, shardlog.Stored{State: st.Encode()}, new(fakeLog), ledgertest.NewMemIndex(), Time{}, new(Effects))
		r.want("starting again", err, nil)
		return []any{s.Status().Amnesiac, s.outlook.report().Floor, s.outlook.report().Trust == lease.Suspect}
	}
	outcomes(t, emptied, afterARestart, map[string]func(*replicaRig){
		"no owner has named it: [true {0 0} true]":   func(*replicaRig) {},
		"the entry is committed: [false {9 3} true]": vouch(9),
		"it may yet be replaced: [true {0 0} true]":  vouch(8),
		"it has retired since: [true {9 3} true]":    func(r *replicaRig) { vouch(9)(r); r.Upkeep().Retire() },
	})
}
