package shard

import (
	"testing"
	"time"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/ledger"
	"github.com/kestrel-odds/homeward/internal/core/peers"
	"github.com/kestrel-odds/homeward/internal/core/quorum"
)

// nearShard returns a replica of a 1+1+1 shard, in epoch 2. Its entries 1 and 2 are from epoch 1.
func nearShard(t *testing.T, site topology.Site) *Shard {
	var voters []topology.NodeID
	for _, site := range []topology.Site{topology.North, topology.South, topology.Witness} {
		voters = append(voters, topology.Node(site, 1))
	}
	saved := state{epoch: 2, committed: 3, members: quorum.Members{Voters: voters}}
	stored := Stored{State: saved.encode(), Last: 3, Epochs: []Point{{1, 1}, {3, 2}}}
	s, err := New(Config{Peers: new(peers.View), Self: topology.Node(site, 1), Lease: time.Second, Founders: voters}, stored, nil, ledger.NewMemIndex(), Time{}, new(Effects))
	if err != nil {
		t.Fatal(err)
	}
	return s
}

// This is figure 8 of the Raft paper. It takes a catch-up that ends just before the present
// epoch, and then two more elections, which is too rare for the simulator.
func TestTheNearSideReleasesAnOldEntryOnlyWithOneOfThisEpoch(t *testing.T) {
	for synced, want := range map[uint64]uint64{2: 0, 3: 3} {
		s := nearShard(t, topology.South)
		s.following.owner, s.following.near, s.raft.matched = north, near{alone: 3}, 3
		s.log.synced = synced
		if s.following.releaseNear(); s.release.released != want {
			t.Errorf("with %d entries synced, it released %d", synced, s.release.released)
		}
	}
}

func TestTheNearSideIsOfferedNothingWhileTheMembersChange(t *testing.T) {
	for name, c := range map[string]struct {
		changeAt uint64
		joint    bool
		want     uint64
	}{"settled": {3, false, 3}, "a change is proposed": {4, false, 0}, "in a swap": {3, true, 0}} {
		s := nearShard(t, topology.North)
		f := newFollowers(&s.parts, nil)
		f.changeAt, f.own.match = c.changeAt, 3
		if c.joint {
			s.group.members.Outgoing = s.group.members.Voters
		}
		var cursors Cursors
		if f.nearFor(f.of(south), &cursors); cursors.Near != c.want {
			t.Errorf("%s: offered %d", name, cursors.Near)
		}
	}
}
