package service

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/call"
	"github.com/kestrel-odds/homeward/internal/core/lease"
	"github.com/kestrel-odds/homeward/internal/core/ledger/ledgertest"
	"github.com/kestrel-odds/homeward/internal/core/message"
	"github.com/kestrel-odds/homeward/internal/core/peers"
	"github.com/kestrel-odds/homeward/internal/core/quorum"
	"github.com/kestrel-odds/homeward/internal/core/replica"
	"github.com/kestrel-odds/homeward/internal/core/schema"
	"github.com/kestrel-odds/homeward/internal/core/shardlog"
)

var (
	north, north2 = topology.Node(topology.North, 1), topology.Node(topology.North, 2)
	south, south2 = topology.Node(topology.South, 1), topology.Node(topology.South, 2)
	witness       = topology.Node(topology.Witness, 1)
	three         = quorum.Members{Voters: []topology.NodeID{north, south, witness}}
	five          = []topology.NodeID{north, north2, south, south2, witness}
)

// replicaRig is a service on a real replica of a 2+2+1 shard. The test speaks for the other four,
// and moves the replica only by their messages.
type replicaRig struct {
	*testing.T
	Joined
	replica *replica.Replica
	service *Service
	cfg     *replica.Config
	now     replica.Time
	disk    rigDisk
	effects replica.Effects
	facts   map[topology.NodeID]*peers.Facts
}

// rigDisk lets a test change the disk under a replica.
type rigDisk struct{ shardlog.Log }

func (d *rigDisk) WithStores() shardlog.Log { return rigStores{d} }

type rigStores struct{ disk *rigDisk }

func (s rigStores) Entries(lo, hi uint64, maxBytes int) ([]shardlog.Entry, error) {
	return shardlog.WithStores(s.disk.Log).Entries(lo, hi, maxBytes)
}

// Of is in touch with each node for a while after the rig has spoken for it.
func (r *replicaRig) Of(id topology.NodeID) *peers.Facts {
	if r.facts[id] == nil {
		r.facts[id] = &peers.Facts{Hears: five}
	}
	f := r.facts[id]
	f.InTouch = id == r.cfg.Self || f.HeardAt != 0 && r.now.Awake.Since(f.HeardAt) < peers.SilentAfter
	return f
}

func (r *replicaRig) CouldDoWithout(func(func(topology.NodeID) bool) bool) bool { return false }

// newReplicaRig has just booted. The first entry that it is sent vouches for it.
func newReplicaRig(t *testing.T, self topology.NodeID) *replicaRig {
	r := &replicaRig{T: t, facts: map[topology.NodeID]*peers.Facts{}}
	cfg := replica.Config{Self: self, Boot: 1, Founders: slices.Clone(five), Peers: r, Lease: 400 * time.Millisecond, StandInAfter: 120 * time.Millisecond, Settle: time.Second}
	var err error
	if r.replica, err = replica.New(cfg, shardlog.Stored{}, &r.disk, ledgertest.NewMemIndex(), replica.Time{}, &r.effects); err != nil {
		t.Fatal(err)
	}
	r.service = New(r.replica)
	r.Joined, r.cfg = Join(r.replica, r.service), r.service.cfg
	r.pass(time.Hour)
	return r
}

// newSouthRig follows north-1 in epoch 1. It has synced five entries, of which two are released.
func newSouthRig(t *testing.T) *replicaRig {
	r := newReplicaRig(t, south)
	r.follow(north, emptyEntries(1, 1, 5), message.Cursors{Committed: 2, Released: 2, InBoth: 2})
	r.effects = replica.Effects{}
	return r
}

// newLeaderRig is north-1, which has just won epoch 2. Only it holds its grant.
func newLeaderRig(t *testing.T) *replicaRig {
	r := newReplicaRig(t, north)
	r.takeOver(emptyEntries(1, 1, 1))
	return r
}

// newOwnerRig is north-1, taking bets, with every other replica healthy.
func newOwnerRig(t *testing.T) *replicaRig {
	r := newLeaderRig(t)
	r.acks(r.others()...)
	r.run(replica.RenewEvery)
	r.effects = replica.Effects{}
	return r
}

func (r *replicaRig) follow(owner topology.NodeID, log []shardlog.Entry, c message.Cursors) {
	r.hearIn(log[len(log)-1].Epoch, owner, r.renewal(message.Cursors{}))
	r.hear(owner, &message.Append{Entries: log, Cursors: c})
	r.sync()
}

// takeOver has south-1 send its log and hand the shard over, and the others vote.
func (r *replicaRig) takeOver(log []shardlog.Entry) {
	r.follow(south, log, message.Cursors{Committed: 1})
	r.hear(south, &message.Report{Heir: r.cfg.Self, End: r.end().Point})
	r.sync()
	for _, n := range r.others() {
		r.hear(n, &message.Vote{For: r.cfg.Boot, Trust: lease.Vouched})
	}
	r.sync()
	r.reports(nil, r.others()...)
}

// emptyEntries are not chained, as in a log from before protocol 12.
func emptyEntries(epoch topology.Epoch, first, last uint64) (entries []shardlog.Entry) {
	for i := first; i <= last; i++ {
		entries = append(entries, shardlog.Entry{Point: shardlog.Point{Index: i, Epoch: epoch}})
	}
	return entries
}

func (r *replicaRig) renewal(c message.Cursors) *message.Renewal {
	return &message.Renewal{Renewal: lease.Renewal{SentAt: r.now.Mono, Length: r.cfg.Lease}, Open: true, Serving: true, Cursors: c, Vouch: message.Vouch{Boot: r.cfg.Boot, Index: 1}}
}

func (r *replicaRig) others() []topology.NodeID {
	return slices.DeleteFunc(slices.Clone(five), func(n topology.NodeID) bool { return n == r.cfg.Self })
}

func (r *replicaRig) end() shardlog.Place { return r.replica.Upkeep().Holding().End }

// pass lets time go by, without a tick.
func (r *replicaRig) pass(d time.Duration) {
	r.now = replica.Time{Mono: r.now.Mono.Add(d), Awake: r.now.Awake.Add(d), Wall: r.now.Wall + schema.Micros(d.Microseconds())}
	r.Observe(r.now)
}

// run lets time go by for a leader, whose renewals every replica accepts.
func (r *replicaRig) run(d time.Duration) { r.runWith(d, nil) }

// runWith is run, with a change to each heartbeat.
func (r *replicaRig) runWith(d time.Duration, change func(topology.NodeID, *peers.Facts)) {
	for range d / replica.RenewEvery {
		r.pass(replica.RenewEvery)
		r.reports(change, r.others()...)
		r.Tick(r.now)
		r.sync()
	}
}

func (r *replicaRig) hear(from topology.NodeID, body message.Body) {
	r.hearIn(r.service.replica.Epoch(), from, body)
}

func (r *replicaRig) hearIn(epoch topology.Epoch, from topology.NodeID, body message.Body) {
	r.Of(from).HeardAt = r.now.Awake
	r.Receive(r.now, message.Message{From: from, Boot: 1, Epoch: epoch, Body: body})
}

// reports has some replicas say that all is well, but for what change makes of their nodes.
func (r *replicaRig) reports(change func(topology.NodeID, *peers.Facts), from ...topology.NodeID) {
	for _, n := range from {
		m, facts := &message.Report{Trust: lease.Vouched, End: r.end().Point}, r.Of(n)
		*facts = peers.Facts{Hears: five, Clock: lease.ReadWallClock(n, r.now.Wall.SinceUnixEpoch(), r.now.Mono, 0), ClockAt: r.now.Mono}
		if t := r.service.tenure; t != nil {
			m.Accepted, m.Holder, m.BoundFor = t.Lease().Newest(), r.cfg.Self, r.cfg.Lease
		}
		if change != nil {
			change(n, facts)
		}
		r.hear(n, m)
	}
}

// acks has some replicas acknowledge the whole log.
func (r *replicaRig) acks(from ...topology.NodeID) {
	for _, n := range from {
		r.hear(n, &message.Ack{Index: r.service.replica.Extent().Last})
	}
	r.sync()
}

// sync flushes the replica until all that it writes is durable.
func (r *replicaRig) sync() {
	for r.Flush(r.now); r.writing(); r.Flush(r.now) {
		r.Synced(r.now)
	}
}

func (r *replicaRig) writing() (writing bool) {
	r.replica.Backlog(func(what string, n int) { writing = writing || what == "writes in progress" && n > 0 })
	return writing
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

// Submit gives the replica a slab of one call.
func (r *replicaRig) Submit(now replica.Time, c *call.Call) { r.Joined.Submit(now, SlabOf(c)) }

func forwardOf(applied uint64, requests ...schema.Request) *message.Forward {
	var slabs call.Sorter
	for _, req := range requests {
		slabs.AddRequest(LabelOf(&call.Call{Request: req}), &req)
	}
	return &message.Forward{Slabs: slabs.Take(), Applied: applied}
}

// finishReads runs the reads that have been asked for, and returns how many there were.
func finishReads(out *replica.Effects) int {
	reads := out.Reads
	out.Reads = nil
	for _, read := range reads {
		read.Run()
		read.Then()
	}
	return len(reads)
}
