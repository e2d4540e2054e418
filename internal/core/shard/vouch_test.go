package shard

import (
	"testing"
	"time"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/lease"
	"github.com/kestrel-odds/homeward/internal/core/peers"
)

// If it passed for whole, it and a wiped region could elect an owner that lacks
// acknowledged bets.
func TestACutBackReplicaIsAmnesiacUntilVouchedFor(t *testing.T) {
	self := topology.Node(topology.Witness, 1)
	cfg := Config{Peers: new(peers.View), Self: self, Lease: time.Second, Founders: []topology.NodeID{topology.Node(topology.North, 1), topology.Node(topology.South, 1), self}}
	boot := func(stored Stored) *Shard {
		s, err := New(cfg, stored, nil, nil, Time{}, new(Effects))
		if err != nil {
			t.Fatal(err)
		}
		return s
	}
	whole := boot(Stored{})
	if whole.trust.voter().Amnesiac() {
		t.Fatal("a founder is amnesiac")
	}
	for _, state := range [][]byte{nil, new(whole.state()).encode()} {
		cut := boot(Stored{State: state, CutBack: true})
		if !cut.trust.voter().Amnesiac() || !boot(Stored{State: new(cut.state()).encode()}).trust.voter().Amnesiac() {
			t.Errorf("with state %x, it passes for whole, now or after a restart", state)
		}
	}
}

func TestTheStepsFromALostDiskToVotingAgain(t *testing.T) {
	sv := newSaver()
	tr := newTrust(sv.env, sv, state{})
	tr.noteLoss()
	save := func() { sv.save(func() state { return state{} }) }
	for _, step := range []struct {
		name string
		do   func()
		want lease.Trust
	}{
		{"a log, with nobody's word", func() { tr.catchUp(9) }, lease.Suspect},
		{"an entry for another boot", func() { tr.rejoin(Vouch{Boot: 2, Index: 5}) }, lease.Suspect},
		{"an entry for this boot", func() { tr.rejoin(Vouch{Boot: 1, Index: 7}) }, lease.Rejoining},
		{"a later offer of an earlier entry", func() { tr.rejoin(Vouch{Boot: 1, Index: 5}) }, lease.Rejoining},
		{"a log that falls short", func() { tr.catchUp(6); save(); sv.onSynced(); tr.catchUp(6) }, lease.Rejoining},
		{"the entry, while the disk still says lost", func() { tr.catchUp(7); save(); tr.catchUp(7) }, lease.Rejoining},
		{"that write", func() { sv.onSynced(); tr.catchUp(7) }, lease.Vouched},
		{"giving up the log", tr.startOver, lease.Suspect},
	} {
		if step.do(); tr.level != step.want {
			t.Fatalf("after %s, its trust is %d", step.name, tr.level)
		}
	}
}
