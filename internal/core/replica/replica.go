package replica

import (
	"errors"
	"fmt"

	"github.com/kestrel-odds/homeward/internal/base/invariant"
	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/lease"
	"github.com/kestrel-odds/homeward/internal/core/ledger"
	"github.com/kestrel-odds/homeward/internal/core/message"
	"github.com/kestrel-odds/homeward/internal/core/shardlog"
)

// Replica is one copy of a shard's log. Its methods panic with an error if storage fails or an
// invariant breaks; the driver must then stop the node.
//
// It keeps no state but its parts. It hands each event to the parts that it concerns, and
// carries what one part returns to the next.
type Replica struct {
	parts
	outlook  *outlook
	listener Listener
}

// parts are in layers: each may call those above it here, and never one below. See doc.go.
type parts struct {
	*env
	log       *replicaLog
	history   *history
	saver     *saver
	trust     *trust
	group     *group
	raft      *replicator
	release   *release
	following *following
	election  *election
	tenure    *tenure // Nil unless it leads the present epoch.
}

// env is what all the parts share.
type env struct {
	cfg Config
	now Time // See Replica.Observe.
	out outbox
}

// ErrIndexAhead means that the index has seen entries that the log lacks.
var ErrIndexAhead = errors.New("the index is ahead of the log")

// New starts a replica from its storage. One that has no ledger needs no index. This is the one time
// that a replica reads the disk itself.
func New(cfg Config, stored shardlog.Stored, disk shardlog.Log, index ledger.Index, now Time, out *Effects) (*Replica, error) {
	log := newReplicaLog(stored, disk)
	saved, books, err := load(&cfg, stored, &log, index)
	if err != nil {
		return nil, shardlog.Failure{Shard: cfg.Shard, Cause: err}
	}
	r := new(Replica)
	r.env = &env{cfg: cfg, now: now}
	r.log = &log
	r.history = &history{log: r.log, out: out}
	r.saver = &saver{env: r.env, log: r.log, stateChanged: log.written < log.last} // An opening entry must not be saved without its epoch.
	r.trust = newTrust(r.env, r.saver, saved)
	r.trust.cutBack = stored.CutBack
	r.group = newGroup(r.env, r.trust, saved)
	r.raft = newReplicator(&r.parts, saved)
	r.release = newRelease(&r.parts, books, saved)
	r.following = newFollowing(&r.parts)
	r.election = newElection(&r.cfg, now.Mono)
	r.outlook = &outlook{&r.parts}
	r.out = outbox{Effects: out, cfg: &r.cfg, epoch: &r.raft.epoch}
	r.history.committed = &r.raft.committed
	if err := r.raft.start(); err != nil {
		return nil, shardlog.Failure{Shard: cfg.Shard, Cause: err}
	}
	return r, nil
}

// load reads the saved state and the ledger, checks both against the log, and enters the generation if the replica has yet to.
func load(cfg *Config, stored shardlog.Stored, log *replicaLog, index ledger.Index) (saved shardlog.State, books *ledger.Ledger, err error) {
	if stored.State != nil {
		if saved, err = shardlog.DecodeState(stored.State); err != nil {
			return saved, nil, err
		}
	}
	if !log.knows(saved.Committed.Index) {
		return saved, nil, fmt.Errorf("entry %d is committed, but the log runs from %d to %d", saved.Committed.Index, log.base.Index, log.last)
	}
	saved.Complete(stored)
	if err = log.load(saved.BaseHash, saved.Committed); err != nil {
		return saved, nil, err
	}
	if stored.State == nil || saved.Epoch < cfg.Start.Epoch {
		enterGeneration(cfg, &saved, log)
	}
	if stored.CutBack {
		saved.VouchedIncarnation = ^cfg.Incarnation // Any mismatch marks the data as lost until it is vouched for.
	}
	if cfg.atWitness() || log.base.Index > 0 {
		return saved, nil, nil
	}
	if books, err = ledger.Load(index, log); err == nil && books.Applied() > log.last {
		err = ErrIndexAhead
	}
	return saved, books, err
}

// ID names the shard.
func (r *Replica) ID() topology.ShardID { return r.cfg.Shard }

// Observe sets the time. Every entry point calls it first.
func (r *Replica) Observe(now Time) {
	if stall := now.Mono.Since(r.now.Mono) - now.Awake.Since(r.now.Awake); stall > 0 {
		// It has had no chance to hear its owner, or its voters, so it gives them longer.
		r.following.allowFor(stall, now.Mono)
		r.election.allowFor(stall)
		if r.tenure != nil {
			r.tenure.notePause(now.Mono.Since(r.now.Mono), now.Awake)
		}
	}
	r.now = now
	r.listener.SetTime(now)
	r.history.setTime(now.Mono)
	if r.tenure != nil {
		r.part(r.tenure.checkLease())
	}
}

// Receive takes a message from another replica. Of one that is for the service, it notes only the sender.
func (r *Replica) Receive(now Time, m message.Message) {
	r.Observe(now)
	p, rebooted := r.group.sender(&m)
	if rebooted {
		r.election.onReboot()
		if r.tenure != nil {
			r.part(r.tenure.onReboot(p))
		}
	}
	r.handle(p, m)
}

func (r *Replica) handle(p *peer, m message.Message) {
	switch body := m.Body.(type) {
	case *message.Report:
		r.onReport(p, m.Epoch, body)
	case *message.VoteRequest:
		if m.Epoch == r.raft.epoch && r.group.members.IsVoter(p.node) {
			r.election.onRival()
		}
		r.election.hold(p.node, p.boot, m.Epoch, body, r.now.Mono)
		r.considerBid()
	case *message.Vote:
		r.onVote(p, m.Epoch, body)
	case *message.Renewal:
		r.onRenewal(p, m.Epoch, body)
	case *message.Append:
		r.onAppend(p, m.Epoch, body)
	default:
		if m.Epoch == r.raft.epoch { // Late messages from an earlier epoch are ignored.
			r.handleInEpoch(p, body)
		}
	}
}

func (r *Replica) handleInEpoch(p *peer, body message.Body) {
	switch body := body.(type) {
	case *message.Ack:
		r.following.near.onAck(p.node, body)
		if r.tenure != nil {
			r.tenure.followers.onAck(p.node, body)
		}
	case *message.Notice:
		r.following.onNotice(p, body)
	}
}

// follows reports whether the replica may accept renewals and entries from the owner of epoch,
// and if so moves into that epoch.
func (r *Replica) follows(epoch topology.Epoch) bool {
	if r.trust.level == lease.Suspect || epoch < r.raft.epoch {
		return false
	}
	r.adopt(epoch)
	if r.tenure != nil {
		invariant.Fail("%v has two owners in epoch %d", r.cfg.Shard, epoch)
	}
	r.election.withdraw()
	return true
}

func (r *Replica) onAppend(p *peer, epoch topology.Epoch, m *message.Append) {
	switch {
	case m.Trim != nil && !r.cfg.atWitness():
		r.Upkeep().forgetHistory(shardlog.Place{Point: m.Prev, Hash: m.PrevHash}, m.Trim)
	case r.follows(epoch):
		if r.following.onAppend(p, m) {
			r.standAsHeir()
		}
	case m.Trim != nil && epoch >= r.raft.epoch: // Nobody will vouch for a former seat, and it must still trim.
		r.following.trimUnvouched(shardlog.Place{Point: m.Prev, Hash: m.PrevHash}, m.Trim.Place)
	}
}

func (r *Replica) onRenewal(p *peer, epoch topology.Epoch, m *message.Renewal) {
	r.following.noteRenewal(m)
	if epoch >= r.raft.epoch && r.trust.awaits(m.Vouch) {
		r.following.mustBeNew(m.Vouch, epoch)
		r.trust.rejoin(shardlog.Point{Index: m.Vouch.Index, Epoch: epoch}, m.Vouch.Index <= m.Cursors.Committed)
	}
	if !r.follows(epoch) {
		if m.Serving { // Its grant is committed, so the last committed entry is of its epoch.
			r.trust.hearOfCommit(shardlog.Point{Index: m.Cursors.Committed, Epoch: epoch})
		}
		r.out.send(p.node, r.outlook.report()) // The report asks to be vouched for, or tells a deposed owner of the new epoch.
		return
	}
	r.election.onRenewal()
	if m.Open && !r.following.open {
		r.listener.OnNewOwner()
	}
	if m.Serving && !r.following.serving {
		r.election.onServing()
	}
	r.Upkeep().skipIfEmpty(p, m.Trim)
	r.following.accept(p, m)
	report := r.outlook.report()
	report.Accepted = m.Renewal
	r.out.send(p.node, report)
}

// Tick runs the timers: renewals and elections. Call it every few milliseconds.
func (r *Replica) Tick(now Time) {
	r.Observe(now)
	r.group.noteGrant(r.raft.grant)
	r.election.noteStuck(r.outlook.seemsStuck(), r.now.Awake)
	if r.tenure != nil {
		r.part(r.tenure.tick(r.election.timeouts.Stretch(r.cfg.stallTimeout())))
		r.standAgainToVouch()
	} else {
		r.following.tick()
		r.tickElection()
	}
	saveCommitIfIdle(r)
	r.history.tick()
}

// saveCommitIfIdle is for a shard that has gone quiet. A commit index is otherwise saved only with later entries. After a crash
// the replica would take its last bets for a deposed owner's tail, which a salvage or a second ledger's owner may cut off.
func saveCommitIfIdle(r *Replica) {
	moreOnTheWay := max(r.following.near.alone, r.following.near.paired) > r.log.last
	settled := r.outlook.serving() && r.release.released == r.log.last && !moreOnTheWay
	if settled && r.saver.idleFor(r.now.Awake) >= quietAfter {
		r.Upkeep().SaveCommit(r.log.last)
	}
}

// Synced reports that the oldest outstanding Write is durable.
func (r *Replica) Synced(now Time) {
	r.Observe(now)
	r.deliver(r.saver.onSynced())
}

// deliver sends messages whose write has been synced. A replica's vote for itself and its
// acknowledgement of its own entries come this way too, so they also wait for the disk.
func (r *Replica) deliver(messages []message.Message) {
	for _, m := range messages {
		if m.To == r.cfg.Self {
			r.handle(r.group.self, m)
		} else {
			r.out.Sends = append(r.out.Sends, m)
		}
	}
}

// Finish continues the work that was waiting for a Read, after its Run has returned.
func (r *Replica) Finish(now Time, read *Read) {
	r.Observe(now)
	read.Then()
	if read.gotEntries && r.tenure != nil {
		r.tenure.followers.resume()
	}
}

// adopt moves the replica into a newer epoch, in which it knows no owner yet.
func (r *Replica) adopt(epoch topology.Epoch) {
	if epoch <= r.raft.epoch {
		return
	}
	if r.tenure != nil {
		r.part(stepDown(fmt.Sprintf("it heard of epoch %d", epoch)))
	}
	r.raft.enter(epoch)
	r.leaveEpoch()
}

// leaveEpoch has each part drop what it knew of the epoch that the replicator has just left.
func (r *Replica) leaveEpoch() {
	r.following.leaveEpoch()
	r.election.withdraw()
	r.release.retract()
}
