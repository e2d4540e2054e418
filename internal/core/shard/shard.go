package shard

import (
	"errors"
	"fmt"

	"github.com/kestrel-odds/homeward/internal/base/invariant"
	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/base/wire"
	"github.com/kestrel-odds/homeward/internal/core/lease"
	"github.com/kestrel-odds/homeward/internal/core/ledger"
	"github.com/kestrel-odds/homeward/internal/core/quorum"
)

// Shard is one replica. Its methods panic with an error if storage fails or an
// invariant breaks; the driver must then stop the node.
type Shard struct {
	cfg Config
	out *Effects

	state
	log       replicaLog
	history   history
	saving    saver
	raft      replicator
	ledger    *ledger.Ledger // Nil at the witness.
	released  uint64         // The last entry known to be released. It may lie beyond this replica's log.
	exhausted bool           // The disk has no room for entries. See SetExhausted.

	peerSet                   // It also has the time.
	rank    []topology.NodeID // Where placement wants the shard, best owner first.

	detoured []topology.NodeID // See SetDetoured.

	bootedAt lease.Instant
	leaving  bool // Its node is about to stop.
	slow     bool // See SetSlow.
	// These keep a replica awake for one lease after an owner sent it a renewal, or another
	// replica asked it for a report. See Needed.
	renewedUntil, askedUntil lease.Instant

	trust     lease.Trust
	vouchedBy uint64 // The entry that it must sync before it may vote again. See vouch.go.
	onlyOld   bool   // Its disk was found to be rolled back, but not empty or damaged.
	intactAt  uint64 // The number of the write that last saved state.vouchedIncarnation.
	promise   lease.Promise

	following following
	leader    *leaderState // Nil unless it leads the present epoch.
	election  election
	// When it was last not seeking an owner, and when it last asked the others for reports.
	hadOwnerAt, soughtAt lease.Instant
	calls                calls
}

var (
	// ErrIndexAhead means that the index has seen entries that the log lacks.
	ErrIndexAhead = errors.New("the index is ahead of the log")
	// ErrDiverged means that the shard has gone on without entries that this
	// replica holds as committed, as it may after an operator gave the node up.
	ErrDiverged = errors.New("this node's log has parted from the cluster's")
)

// New starts a replica from its storage. The witness has no index. This is the one time
// that a replica reads the disk itself.
func New(cfg Config, stored Stored, disk Log, index ledger.Index, now Time, out *Effects) (*Shard, error) {
	s := &Shard{
		cfg: cfg, out: out, bootedAt: now.Mono,
		state:   state{members: quorum.Members{Voters: cfg.Founders}},
		log:     newReplicaLog(stored, disk),
		peerSet: peerSet{self: &peer{node: cfg.Self, boot: cfg.Boot}, now: now, silence: cfg.silence()},
		rank:    cfg.Founders,
		promise: lease.AtBoot(now.Mono, cfg.Lease),
	}
	s.history = history{log: &s.log, out: out, committed: func() uint64 { return s.committed }, loaded: s.raft.resume}
	s.raft = replicator{self: cfg.Self, log: &s.log, history: &s.history, host: s}
	s.election.cfg = &s.cfg
	if err := s.load(stored, index); err != nil {
		return nil, fmt.Errorf("shard %v: %w", cfg.Shard, err)
	}
	s.calls = calls{self: cfg.Self, replica: s, ledger: s.ledger, out: out}
	s.meet(s.members)
	return s, nil
}

func (s *Shard) load(stored Stored, index ledger.Index) (err error) {
	if stored.State != nil {
		if s.state, err = decodeState(stored.State); err != nil {
			return err
		}
	}
	if stored.CutBack {
		s.vouchedIncarnation = ^s.cfg.Incarnation // Any mismatch marks the data as lost until it is vouched for.
	}
	if !s.log.knows(s.committed) {
		return fmt.Errorf("entry %d is committed, but the log runs from %d to %d", s.committed, s.log.base.Index, s.log.last)
	}
	if s.cfg.Self.Site().IsRegion() {
		if s.ledger, err = ledger.Load(index, &s.log); err != nil {
			return err
		}
		if s.ledger.Applied() > s.log.last {
			return ErrIndexAhead
		}
		s.released = s.inBoth
	}
	if err := s.log.loadControlEntries(s.committed); err != nil {
		return err
	}
	return s.raft.start(&s.state)
}

// ID names the shard.
func (s *Shard) ID() topology.ShardID { return s.cfg.Shard }

// observe sets the time. Every entry point calls it first.
func (s *Shard) observe(now Time) {
	if stall := now.Mono.Since(s.now.Mono) - now.Awake.Since(s.now.Awake); stall > 0 {
		// It has had no chance to hear its owner, or its voters, so it gives them longer.
		if s.following.owner != 0 && !s.seekingOwner() {
			s.promise.Until = max(s.promise.Until, min(s.promise.Until.Add(stall), now.Mono.Add(s.cfg.Lease)))
		}
		s.election.ableSince = s.election.ableSince.Add(stall) // Or it would stand against a better candidate that is as starved.
		if c := s.election.campaign; c != nil {
			c.timeout = max(c.timeout, min(c.timeout+stall, 2*lease.Longest))
		}
	}
	s.now, s.calls.now, s.history.now = now, now.Mono, now.Mono
	// An owner without a lease decides nothing: see deciding. But it keeps the epoch for a little
	// longer, since a renewal that is only late is much cheaper than an election.
	switch r := s.leader; {
	case r == nil:
	case !s.members.IsVoter(s.cfg.Self):
		s.stepDown("it is no longer a voter")
	case r.lease.Left(now.Mono) > 0:
		r.leasedAt = now.Awake
	case now.Awake.Since(r.leasedAt) > r.lease.Newest().Length/2:
		s.stepDown("its lease ran out")
	}
}

// Receive takes a message from another replica.
func (s *Shard) Receive(now Time, m Message) {
	s.observe(now)
	p := s.peer(m.From)
	if p.boot != m.Boot {
		s.rebooted(p, m.Boot)
	}
	if m.Detoured {
		p.detouredUntil = now.Mono.Add(s.cfg.StandInAfter)
	} else {
		p.heardAt = now.Awake
	}
	s.handle(p, m)
}

func (s *Shard) handle(p *peer, m Message) {
	switch body := m.Body.(type) {
	case *Report:
		s.onReport(p, m.Epoch, body)
	case *VoteRequest:
		s.onVoteRequest(p, m.Epoch, body)
	case *Renewal:
		s.onRenewal(p, m.Epoch, body)
	case *Append:
		s.onAppend(p, m.Epoch, body)
	default:
		if m.Epoch == s.epoch { // Late messages from an earlier epoch are ignored.
			s.handleInEpoch(p, body)
		}
	}
}

func (s *Shard) handleInEpoch(p *peer, body Body) {
	switch body := body.(type) {
	case *Vote:
		s.onVote(p, body)
	case *Ack:
		s.following.near.onAck(p.node, body)
		s.onAck(p, body)
	case *Notice:
		s.onNotice(p, body)
	case *Forward:
		s.onForward(p, body)
	case *Refusal:
		s.calls.onRefusal(body)
	}
}

// Tick runs the timers: renewals, elections and the expiry of calls. Call it every few
// milliseconds.
func (s *Shard) Tick(now Time) {
	s.observe(now)
	if s.leader != nil {
		s.tickOwner()
	} else {
		s.tickFollower()
	}
	s.calls.tick()
	s.history.tick()
}

// Flush releases and applies what it can, and adds the resulting writes, messages and replies
// to the Effects. It does a bounded amount of work, and reports whether more is left.
func (s *Shard) Flush(now Time) (more bool) {
	s.observe(now)
	s.considerBid()
	s.checkVouched()
	if s.leader != nil {
		s.release()
	} else {
		s.releaseNear()
	}
	more = s.apply()
	if s.leader != nil {
		more = s.flushOwner() || more
	}
	s.calls.flush()
	s.save()
	s.log.evict(s.applied(), s.committed)
	return more || len(s.saving.held) > 0 || s.saving.stateChanged || s.log.written < s.log.last
}

// adopt moves the replica into a newer epoch, in which it knows no owner yet.
func (s *Shard) adopt(epoch topology.Epoch) {
	if epoch <= s.epoch {
		return
	}
	if s.leader != nil {
		s.stepDown(fmt.Sprintf("it heard of epoch %d", epoch))
	}
	s.enter(epoch)
	s.raft.enter(epoch)
}

func (s *Shard) enter(epoch topology.Epoch) {
	s.epoch, s.saving.stateChanged = epoch, true
	s.following, s.election.campaign = following{}, nil
	// The old owner's cursors may run past what is committed here. After a
	// recovery those entries can be gone, and others take their indexes.
	s.released, s.inBoth = min(s.released, s.committed), min(s.inBoth, s.committed)
}

// onCommitted handles an entry that a majority holds. A batch of records must wait to be
// released, but a control entry takes effect now: a shard that cannot release, say with a
// region down, must still be able to elect, vouch and change its members.
func (s *Shard) onCommitted(e Entry) {
	if s.committed = e.Index; len(e.Data) == 0 {
		return
	}
	switch r := wire.NewReader(e.Data[1:]); e.Data[0] {
	case entryBatch, entryVouch, entryOrigin:
	case entryGrant:
		s.grant, s.saving.stateChanged = readGrant(&r), true
		invariant.Must(r.Close())
	case entryMembers:
		members := quorum.Read(&r)
		invariant.Must(r.Close())
		s.changeMembers(members)
	default:
		invariant.Fail("entry %d of %v is of kind %d, which needs a newer program", s.committed, s.cfg.Shard, e.Data[0])
	}
}

// Finish continues the work that was waiting for a Read, after its Run has returned.
func (s *Shard) Finish(now Time, r *Read) {
	s.observe(now)
	r.then()
}

// applied returns the last entry in the ledger. The witness has no ledger, so there it is the
// last committed one.
func (s *Shard) applied() uint64 {
	if s.ledger == nil {
		return s.committed
	}
	return s.ledger.Applied()
}
