package replica

import (
	"slices"
	"testing"
	"time"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/call"
	"github.com/kestrel-odds/homeward/internal/core/ledger/ledgertest"
	"github.com/kestrel-odds/homeward/internal/core/message"
	"github.com/kestrel-odds/homeward/internal/core/peers"
	"github.com/kestrel-odds/homeward/internal/core/quorum"
	"github.com/kestrel-odds/homeward/internal/core/shardlog"
)

// nearShard returns a replica of a 1+1+1 shard, in epoch 2. Its entries 1 and 2 are from epoch 1.
func nearShard(t *testing.T, site topology.Site) *Replica {
	var voters []topology.NodeID
	for _, site := range []topology.Site{topology.North, topology.South, topology.Witness} {
		voters = append(voters, topology.Node(site, 1))
	}
	saved := shardlog.State{Epoch: 2, Committed: at(3, 2), Members: quorum.Members{Voters: voters}}
	stored := shardlog.Stored{State: saved.Encode(), Last: 3, Epochs: []shardlog.Point{{Index: 1, Epoch: 1}, {Index: 3, Epoch: 2}}}
	s, err := newJoined(Config{Peers: new(peers.View), Self: topology.Node(site, 1), Lease: time.Second, Founders: voters}, stored, nil, ledgertest.NewMemIndex(), Time{}, new(Effects))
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
		var cursors message.Cursors
		if f.nearFor(f.of(south), &cursors); cursors.Near != c.want {
			t.Errorf("%s: offered %d", name, cursors.Near)
		}
	}
}

func TestAWatchedReplicaHearsOnceOfAReleaseOnTheNextTick(t *testing.T) {
	r := newOwnerRig(t)
	r.Submit(r.now, &call.Call{Request: bet("a")})
	r.TakeCalls(r.now)
	r.Seal(r.now)
	r.sync()
	r.acks(north2)
	r.acks(south)
	r.progress(south2).watched = true
	for _, want := range []string{"[south-2]", "[]"} {
		r.now.Awake++ // Or it would count as just renewed.
		r.Tick(r.now)
		r.want("notices go to", receivers[*message.Notice](r), want)
	}
}

func TestAReplicaReportsThatItIsWatchedUntilItsFeedHasGone(t *testing.T) {
	s := nearShard(t, topology.South)
	if s.Pacing().Watch(); !s.outlook.report().Watched {
		t.Error("it does not say so")
	}
	if s.Observe(Time{Mono: s.now.Mono.Add(watchedFor)}); s.outlook.report().Watched {
		t.Error("it says so for ever")
	}
}

func TestAReplicaWithCallsIsToldOnceThatItsCopyIsTheLastOneMissing(t *testing.T) {
	r := newOwnerRig(t)
	r.hear(south, forwardOf(0, bet("a")))
	r.TakeCalls(r.now)
	r.Seal(r.now)
	r.sync()
	to, notice := sentTo[*message.Notice](r)
	r.want("once the owner has synced", slices.Compact(to), "[south-1]")
	r.want("it is told", notice.Cursors, message.Cursors{Committed: 2, Released: 2, InBoth: 2, Near: 2, Paired: 3, Partner: south2})
	r.want("that can wait", notice.Spare, false)
	r.want("its partner is told that it waits", r.tenure.followers.cursors(r.progress(south2)).PartnerWaits, true)
	r.want("North is offered", r.tenure.followers.cursors(r.progress(north2)).Near, 0)
	r.want("a learner is offered", r.tenure.followers.cursors(r.progress(south3)).Near, 0)
	r.sync()
	r.want("with no news", receivers[*message.Notice](r), "[]")
	r.acks(north2)
	to, notice = sentTo[*message.Notice](r)
	r.want("once north-2 has synced", []any{to, notice.Cursors.Near}, "[[south-1] 3]")
	r.want("that can wait", notice.Spare, true)
	r.acks(south)
	r.want("after that", receivers[*message.Notice](r), "[]")
	r.silent(south2)
	r.want("with no partner", r.tenure.followers.cursors(r.progress(south)).Partner, topology.NodeID(0))
}

func TestHowFarAReplicaReleasesByItself(t *testing.T) {
	paired := func(r *replicaRig) {
		r.hear(north, &message.Notice{Cursors: message.Cursors{Paired: 4, Partner: south2}})
	}
	outcomes(t, newSouthRig, func(r *replicaRig) any { r.sync(); return r.release.applied() }, map[string]func(*replicaRig){
		"only its copy is missing: 4": func(r *replicaRig) { r.hear(north, &message.Notice{Cursors: message.Cursors{Near: 4}}) },
		"a late notice says less: 4": func(r *replicaRig) {
			r.hear(north, &message.Notice{Cursors: message.Cursors{Near: 4}})
			r.hear(north, &message.Notice{Cursors: message.Cursors{Near: 3}})
		},
		"not from its owner: 2":       func(r *replicaRig) { r.hear(north2, &message.Notice{Cursors: message.Cursors{Near: 4}}) },
		"its partner's is missing: 2": paired,
		"its partner has it: 4":       func(r *replicaRig) { paired(r); r.hear(south2, &message.Ack{Index: 5}); paired(r) },
		"its partner has some: 3": func(r *replicaRig) {
			paired(r)
			r.hear(south2, &message.Ack{Index: 3})
			r.hear(south2, &message.Ack{Index: 1})
		},
		"its partner refused it: 2": func(r *replicaRig) { paired(r); r.hear(south2, &message.Ack{Index: 5, Rejected: true}) },
		"another has it: 2":         func(r *replicaRig) { paired(r); r.hear(south3, &message.Ack{Index: 5}) },
		"its last partner had it: 2": func(r *replicaRig) {
			paired(r)
			r.hear(south2, &message.Ack{Index: 5})
			r.hear(north, &message.Notice{Cursors: message.Cursors{Paired: 4, Partner: south3}})
		},
		"the offer was for the last: 2": func(r *replicaRig) {
			paired(r)
			r.hear(north, &message.Notice{Cursors: message.Cursors{Partner: south3}})
			r.hear(south3, &message.Ack{Index: 5})
		},
		"its log may differ there: 3": func(r *replicaRig) {
			r.raft.matched = 3
			r.hear(north, &message.Notice{Cursors: message.Cursors{Near: 5}})
		},
	})
}

func TestAFollowerAcknowledgesToItsPartnerOnlyIfThatWaits(t *testing.T) {
	for waits, want := range map[bool]string{true: "[north-1 south-2]", false: "[north-1]"} {
		r := newSouthRig(t)
		r.hear(north, &message.Append{Prev: shardlog.Point{Index: 5, Epoch: 1}, Entries: emptyEntries(1, 6, 6), Cursors: message.Cursors{Partner: south2, PartnerWaits: waits}})
		r.sync()
		r.want("acknowledgements", receivers[*message.Ack](r), want)
	}
}
