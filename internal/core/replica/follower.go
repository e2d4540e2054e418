package replica

import (
	"time"

	"github.com/kestrel-odds/homeward/internal/base/invariant"
	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/lease"
	"github.com/kestrel-odds/homeward/internal/core/message"
	"github.com/kestrel-odds/homeward/internal/core/shardlog"
)

// following is a replica's side of another's epoch: the promise that it has made, and the
// renewals, entries and cursors that it takes.
type following struct {
	*env
	log     *replicaLog
	saver   *saver
	trust   *trust
	group   *group
	raft    *replicator
	release *release

	promise lease.Promise
	// renewedUntil keeps the replica awake for one lease after any renewal. See Needed.
	renewedUntil lease.Instant
	mayForget    bool          // See former.go.
	watchedUntil lease.Instant // See Pacing.Watch.

	// The rest is of the present epoch.
	owner         topology.NodeID // Zero unless this replica is under a promise to it.
	source        topology.NodeID // Whose appends or renewals it has taken.
	open, serving bool            // See Renewal.
	ownerFull     bool            // Likewise.
	renewedAt     lease.Instant   // By Time.Awake.
	near          near
	abandoned     bool           // Its owner has given it up, and named no heir.
	handoverEnd   shardlog.Point // If this replica was named heir, the end of the old owner's log.
}

func newFollowing(p *parts) *following {
	return &following{
		env: p.env, log: p.log, saver: p.saver, trust: p.trust, group: p.group, raft: p.raft, release: p.release,
		promise: lease.AtBoot(p.now.Mono, p.cfg.Lease),
	}
}

// hearsOwner reports whether the replica has an owner that has not gone silent.
func (f *following) hearsOwner() bool {
	return f.owner != 0 && f.now.Awake.Since(f.renewedAt) < f.cfg.seekAfter()+2*f.group.pause(f.owner)
}

func (f *following) watch() { f.watchedUntil = f.now.Mono.Add(watchedFor) }

func (f *following) loseOwner() { f.owner, f.open, f.serving, f.ownerFull = 0, false, false, false }

func (f *following) leaveEpoch() {
	f.loseOwner()
	f.source = 0
	f.abandoned = false
	f.near = near{}
	f.handoverEnd = shardlog.Point{}
}

func (f *following) tick() {
	if f.promise.Left(f.now.Mono) == 0 {
		f.loseOwner()
	}
}

// allowFor lengthens the promise by a stall of this node's own, which ended at now.
func (f *following) allowFor(stall time.Duration, now lease.Instant) {
	if f.hearsOwner() {
		f.promise.Until = max(f.promise.Until, min(f.promise.Until.Add(stall), now.Add(f.cfg.Lease)))
	}
}

// promiseTo makes the promise that goes with a vote.
func (f *following) promiseTo(b *bid) {
	f.promise = lease.Promise{Holder: b.from, Boot: b.boot, Epoch: b.epoch, Until: f.now.Mono.Add(b.Length)}
}

// waive drops the promise if p's report frees the replica from it, and reports whether p was its owner.
func (f *following) waive(p *peer, epoch topology.Epoch, m *message.Report) (lostOwner bool) {
	if !f.promise.WaivedBy(p.node, p.boot, epoch, m.Claims) {
		return false
	}
	lostOwner = p.node == f.owner
	f.abandoned = f.abandoned || lostOwner && m.Heir == 0
	f.promise = lease.Promise{}
	f.loseOwner()
	return lostOwner
}

// noteRenewal is told of every renewal, even one that is refused.
func (f *following) noteRenewal(m *message.Renewal) { f.renewedUntil = f.now.Mono.Add(m.Length) }

// accept takes a renewal of the present epoch.
func (f *following) accept(owner *peer, m *message.Renewal) {
	f.mustHaveOneSource(owner.node)
	f.promise = f.promise.Extend(owner.node, owner.boot, f.raft.epoch, f.now.Mono.Add(m.Length))
	f.owner = owner.node
	f.open, f.serving, f.ownerFull = m.Open, m.Serving, m.Full
	f.renewedAt = f.now.Awake
	f.learn(owner, m.Cursors)
	f.onTrimPoint(owner, m.Trim)
}

// onAppend takes entries of the present epoch, unless the disk has no room for them.
func (f *following) onAppend(owner *peer, m *message.Append) (taken bool) {
	f.mustHaveOneSource(owner.node)
	f.onTrimPoint(owner, m.Trim)
	if f.saver.exhausted {
		return false // To the owner this is a lost message, and it will ask again.
	}
	if f.abandoned {
		// A thin link goes on delivering entries that nobody will count. If the voters took them,
		// each candidate's log would be too short by the time that its request for votes arrived.
		return false
	}
	invariant.Must(f.raft.checkAppend(shardlog.Place{Point: m.Prev, Hash: m.PrevHash}, m.Entries))
	f.near.learn(m.Cursors) // The cursors name the partner that also needs the acknowledgement.
	var applied shardlog.Point
	if f.release.hasLedger() {
		applied = f.log.point(f.release.applied())
	}
	ack := f.raft.onAppend(owner.node, m.Prev, m.Entries, m.Cursors.Committed)
	if f.log.synced < applied.Index {
		// It has replaced, in memory only, entries that were applied before a crash lost the commit index.
		invariant.Must(f.raft.twoLedgers(applied.Index))
	}
	f.acknowledge(owner, ack)
	f.learn(owner, m.Cursors)
	return true
}

// acknowledge sends the answer to an Append, once its entries are synced.
func (f *following) acknowledge(owner *peer, ack *message.Ack) {
	if !ack.Rejected && f.near.partnerWaits {
		f.saver.sendWhenSynced(f.near.partner, ack)
	}
	f.saver.sendWhenSynced(owner.node, ack)
}

func (f *following) onNotice(p *peer, m *message.Notice) {
	if f.owner == p.node {
		f.learn(p, m.Cursors)
	}
}

// learn takes in the owner's cursors.
func (f *following) learn(owner *peer, c message.Cursors) {
	f.release.learn(c.Released, c.InBoth)
	f.near.learn(c)
	if committed := min(c.Committed, f.raft.matched); committed > f.raft.committed {
		f.raft.commitTo(owner.node, committed)
	}
}

// inherit says that the owner has handed over to this replica, with its log ending at end.
func (f *following) inherit(end shardlog.Point) { f.handoverEnd = end }

// inherited reports, once, that this replica is the heir and has the old owner's whole log.
func (f *following) inherited() bool {
	if f.handoverEnd.Index == 0 || !f.log.holds(f.handoverEnd) {
		return false
	}
	f.handoverEnd = shardlog.Point{}
	return true
}
