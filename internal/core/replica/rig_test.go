package replica

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/call"
	"github.com/kestrel-odds/homeward/internal/core/lease"
	"github.com/kestrel-odds/homeward/internal/core/message"
	"github.com/kestrel-odds/homeward/internal/core/peers"
	"github.com/kestrel-odds/homeward/internal/core/schema"
	"github.com/kestrel-odds/homeward/internal/core/shardlog"
)

var (
	north2, south2, south3 = topology.Node(topology.North, 2), topology.Node(topology.South, 2), topology.Node(topology.South, 3)
	five                   = []topology.NodeID{north, north2, south, south2, witness}
)

// replicaRig is one whole replica of a 2+2+1 shard, which has been vouched for. The test speaks
// for the other four. It reaches states in a few lines that a seed may never reach, and sees
// mistakes that another guard would hide from the simulator's referee.
type replicaRig struct {
	*testing.T
	Joined
	core
	effects Effects
	view    rigView
}

// rigView is in touch with each node for a while after the rig has spoken for it.
type rigView struct {
	rig         *replicaRig
	facts       map[topology.NodeID]*peers.Facts
	dispensable bool
}

func (v *rigView) Of(id topology.NodeID) *peers.Facts {
	if v.facts[id] == nil {
		v.facts[id] = &peers.Facts{Hears: five}
	}
	f := v.facts[id]
	f.InTouch = id == v.rig.cfg.Self || f.HeardAt != 0 && v.rig.now.Awake.Since(f.HeardAt) < peers.SilentAfter
	return f
}

func (v *rigView) CouldDoWithout(func(func(topology.NodeID) bool) bool) bool { return v.dispensable }

func (r *replicaRig) node(id topology.NodeID) *peers.Facts { return r.view.Of(id) }

// said is a replica's report, and the heartbeat that comes with it.
type said struct {
	*message.Report
	*peers.Facts
}

func newReplicaRig(t *testing.T, self topology.NodeID) *replicaRig { return newRigAmong(t, self, five) }

func newRigAmong(t *testing.T, self topology.NodeID, voters []topology.NodeID) *replicaRig {
	r := &replicaRig{T: t}
	cfg := Config{Self: self, Boot: 1, Founders: slices.Clone(voters), Lease: 400 * time.Millisecond, StandInAfter: 120 * time.Millisecond, Settle: time.Second}
	r.view = rigView{rig: r, facts: map[topology.NodeID]*peers.Facts{}}
	cfg.Peers = &r.view
	r.boot(cfg, shardlog.Stored{}, new(fakeLog))
	r.trust.level = lease.Vouched
	r.pass(time.Hour)
	return r
}

// newLeaderRig has just won epoch 1. Its grant is entry 2, which only it holds.
func newLeaderRig(t *testing.T, self topology.NodeID) *replicaRig {
	return newReplicaRig(t, self).lead()
}

func (r *replicaRig) lead() *replicaRig {
	r.stand(lease.Majority)
	r.sync()
	for _, n := range r.others() {
		r.hear(n, &message.Vote{For: r.cfg.Boot, Trust: lease.Vouched})
	}
	r.sync()
	r.reports(nil, r.others()...)
	return r
}

// newOwnerRig is north-1, taking bets, with every other replica healthy.
func newOwnerRig(t *testing.T) *replicaRig { return newLeaderRig(t, north).own() }

func (r *replicaRig) own() *replicaRig {
	r.acks(r.others()...)
	r.run(RenewEvery)
	r.effects = Effects{}
	return r
}

// newFollowerRig follows north-1 in epoch 1. It has synced five entries, of which two are released.
func newFollowerRig(t *testing.T, self topology.NodeID) *replicaRig {
	r := newReplicaRig(t, self)
	r.hearIn(1, north, r.renewal(message.Cursors{}))
	r.hear(north, &message.Append{Entries: emptyEntries(1, 1, 5), Cursors: message.Cursors{Committed: 2, Released: 2, InBoth: 2}})
	r.sync()
	r.effects = Effects{}
	return r
}

// at returns a place among emptyEntries.
func at(index uint64, epoch topology.Epoch) shardlog.Place {
	return shardlog.Place{Point: shardlog.Point{Index: index, Epoch: epoch}, Hash: shardlog.UnchainedHash(shardlog.Point{Index: index, Epoch: epoch})}
}

// emptyEntries are not chained, as in a log from before protocol 12.
func emptyEntries(epoch topology.Epoch, first, last uint64) (entries []shardlog.Entry) {
	for i := first; i <= last; i++ {
		entries = append(entries, shardlog.Entry{Point: shardlog.Point{Index: i, Epoch: epoch}})
	}
	return entries
}

func (r *replicaRig) renewal(c message.Cursors) *message.Renewal {
	return &message.Renewal{Renewal: lease.Renewal{SentAt: r.now.Mono, Length: r.cfg.Lease}, Open: true, Serving: true, Cursors: c}
}

func (r *replicaRig) others() []topology.NodeID {
	return slices.DeleteFunc(r.group.members.All(), func(n topology.NodeID) bool { return n == r.cfg.Self })
}

func (r *replicaRig) progress(n topology.NodeID) *progress { return r.tenure.followers.of(n) }

// pass lets time go by, without a tick.
func (r *replicaRig) pass(d time.Duration) {
	r.Observe(Time{Mono: r.now.Mono.Add(d), Awake: r.now.Awake.Add(d), Wall: r.now.Wall + schema.Micros(d.Microseconds())})
}

// run lets time go by for a leader, whose renewals every replica accepts.
func (r *replicaRig) run(d time.Duration) { r.runWith(d, nil) }

// runWith is run, with a change to each report.
func (r *replicaRig) runWith(d time.Duration, change func(topology.NodeID, *said)) {
	for range d / RenewEvery {
		r.pass(RenewEvery)
		r.reports(change, r.others()...)
		r.Tick(r.now)
		r.sync()
	}
}

func (r *replicaRig) hear(from topology.NodeID, body message.Body) {
	r.hearIn(r.raft.epoch, from, body)
}

func (r *replicaRig) hearIn(epoch topology.Epoch, from topology.NodeID, body message.Body) {
	r.node(from).HeardAt = r.now.Awake
	r.Receive(r.now, message.Message{From: from, Boot: 1, Epoch: epoch, Body: body})
}

// reports has some replicas say that all is well, but for what change makes of it.
func (r *replicaRig) reports(change func(topology.NodeID, *said), from ...topology.NodeID) {
	for _, n := range from {
		m := &said{&message.Report{Trust: lease.Vouched, End: r.log.end(), Settled: r.log.point(r.group.membersAt)}, r.node(n)}
		*m.Facts = peers.Facts{Hears: five, Clock: lease.ReadWallClock(n, r.now.Wall.SinceUnixEpoch(), r.now.Mono, 0), ClockAt: r.now.Mono}
		if r.tenure != nil {
			m.Accepted, m.Holder, m.BoundFor = r.tenure.lease.Newest(), r.cfg.Self, r.cfg.Lease
		}
		if change != nil {
			change(n, m)
		}
		r.hear(n, m.Report)
	}
}

// only limits a change to the reports of some replicas.
func only(change func(*said), nodes ...topology.NodeID) func(topology.NodeID, *said) {
	return func(n topology.NodeID, m *said) {
		if slices.Contains(nodes, n) {
			change(m)
		}
	}
}

// silent makes some replicas look as if they had not been heard for a long time.
func (r *replicaRig) silent(nodes ...topology.NodeID) {
	for _, n := range nodes {
		r.group.peer(n).reportedAt = 0
		r.node(n).HeardAt = 0
		r.node(n).ClockAt = 1
	}
}

// acks has some replicas acknowledge the whole log.
func (r *replicaRig) acks(from ...topology.NodeID) {
	for _, n := range from {
		r.hear(n, &message.Ack{Index: r.log.last})
	}
	r.sync()
}

// sync flushes the replica until all that it writes is durable.
func (r *replicaRig) sync() {
	for r.Flush(r.now); r.saver.pending.Len() > 0; r.Flush(r.now) {
		r.Synced(r.now)
	}
}

// place submits a bet, and seals whatever is decided.
func (r *replicaRig) place(id string) {
	r.Submit(r.now, &call.Call{Request: bet(id)})
	r.TakeCalls(r.now)
	r.Seal(r.now)
	r.sync()
}

// sentTo takes the messages of one kind that the replica has sent, and returns to whom they went.
func sentTo[B message.Body](r *replicaRig) (to []topology.NodeID, last B) {
	r.effects.Sends = slices.DeleteFunc(r.effects.Sends, func(m message.Message) bool {
		body, ok := m.Body.(B)
		if ok {
			to, last = append(to, m.To), body
		}
		return ok
	})
	slices.Sort(to)
	return to, last
}

func receivers[B message.Body](r *replicaRig) []topology.NodeID {
	to, _ := sentTo[B](r)
	return to
}

// saved returns the last state that the replica gave its disk.
func (r *replicaRig) saved() (st shardlog.State) {
	for _, w := range r.effects.Writes {
		if w.State != nil {
			st, _ = shardlog.DecodeState(w.State)
		}
	}
	return st
}

func (r *replicaRig) want(what string, got, want any) {
	r.Helper()
	if fmt.Sprint(got) != fmt.Sprint(want) {
		r.Errorf("%s: got %v, want %v", what, got, want)
	}
}

// outcomes runs each case on a rig of its own. The key of a case is its name, a colon, and what
// result must then print.
func outcomes(t *testing.T, newRig func(*testing.T) *replicaRig, result func(*replicaRig) any, cases map[string]func(*replicaRig)) {
	t.Helper()
	for key, arrange := range cases {
		name, want, _ := strings.Cut(key, ": ")
		r := newRig(t)
		arrange(r)
		r.want(name, result(r), want)
	}
}

func stalled(m *said)   { m.Stalled = true }
func full(m *said)      { m.Full = true }
func restarted(m *said) { m.Trust = lease.Suspect }

func newSouthRig(t *testing.T) *replicaRig { return newFollowerRig(t, south) }

// Submit gives the replica a slab of one call.
func (r *replicaRig) Submit(now Time, c *call.Call) {
	slab := &call.Slab{Label: LabelOf(c)}
	slab.Add(c)
	r.Joined.Submit(now, slab)
}

func forwardOf(applied uint64, requests ...schema.Request) *message.Forward {
	var slabs call.Sorter
	for _, req := range requests {
		slabs.AddRequest(LabelOf(&call.Call{Request: req}), &req)
	}
	return &message.Forward{Slabs: slabs.Take(), Applied: applied}
}

func bet(id string) schema.Request {
	return schema.Request{Op: schema.Place, Key: schema.Key{Market: "north.m", Account: "ana", RequestID: id}, Bet: schema.Bet{Selection: 1, Side: schema.Back, Price: 200, Stake: 1}}
}

func as(op schema.Op, id string) schema.Request { return schema.Request{Op: op, Key: bet(id).Key} }

var someGrant = shardlog.Grant{Epoch: 4, Owner: north, Voters: []topology.NodeID{north, witness}}

// takes reports whether an owner decides a request, and does not refuse it.
func (r *replicaRig) takes(req schema.Request) bool {
	answered, onDisk := len(r.effects.Replies), r.holds("lookups")
	r.Submit(r.now, &call.Call{Request: req})
	r.TakeCalls(r.now)
	return len(r.effects.Replies) == answered && r.holds("queued calls") == 0 && r.holds("lookups") == onDisk
}

func (r *replicaRig) deciding() bool { return r.tenure != nil && r.tenure.deciding() }

// holds returns one of the counts of its backlog.
func (r *replicaRig) holds(name string) (count int) {
	r.Backlog(func(what string, n int) {
		if what == name {
			count += n
		}
	})
	return count
}
