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
	now Time

	state
	log       replicaLog
	history   history
	saving    saving
	raft      replicator
	ledger    *ledger.Ledger // Nil at the witness.
	released  uint64         // May lie beyond this replica's log.
	exhausted bool           // Its disk has no room for entries.

	self  *peer
	peers []*peer           // Every other replica that it knows of.
	rank  []topology.NodeID // Where placement wants the shard, best owner first.

	leaving bool // Its node is about to stop.
	// When it was last treated as a member, by an owner and by a replica in search of one.
	renewedUntil, askedUntil lease.Instant

	trust     lease.Trust
	vouchedBy uint64 // The entry that admitted this boot.
	onlyOld   bool   // All that is wrong with its disk is that this boot found it to be old.
	wholeAt   uint64 // The write that last saved state.whole.
	promise   lease.Promise

	following following
	reign     *reign // Nil unless it leads the present epoch.
	election  election
	// When it last had no need to canvass, and when it last did so.
	contentAt, canvassedAt lease.Instant
	calls                  calls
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
		cfg: cfg, out: out, now: now,
		state:   state{members: quorum.Members{Voters: cfg.Founders}},
		log:     newReplicaLog(stored, disk),
		self:    &peer{node: cfg.Self, boot: cfg.Boot},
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
	s.meetMembers()
	return s, nil
}

func (s *Shard) load(stored Stored, index ledger.Index) (err error) {
	if stored.State != nil {
		if s.state, err = decodeState(stored.State); err != nil {
			return err
		}
	}
	if stored.CutBack {
		s.whole = ^s.cfg.Incarnation // Any other makes it amnesiac until it is vouched for.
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
	if err := s.log.loadOutline(s.committed); err != nil {
		return err
	}
	return s.raft.start(&s.state)
}

// ID names the shard.
func (s *Shard) ID() topology.ShardID { return s.cfg.Shard }

// observe moves the clock. It comes before anything else, so that an owner that
// wakes from a pause, or has just been swapped out, gives up before it acts.
func (s *Shard) observe(now Time) {
	s.now, s.calls.now, s.history.now = now, now.Mono, now.Mono
	switch {
	case s.reign == nil:
	case s.reign.lease.Left(now.Mono) == 0:
		s.stepDown("its lease ran out")
	case !s.members.IsVoter(s.cfg.Self):
		s.stepDown("it is no longer a voter")
	}
}

// Receive takes a message from another replica.
func (s *Shard) Receive(now Time, m Message) {
	s.observe(now)
	p := s.peer(m.From)
	if p.boot != m.Boot {
		s.rebooted(p, m.Boot)
	}
	p.heardAt = now.Mono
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
		if m.Epoch == s.epoch { // A deposed owner's correspondents may still be talking.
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

// Tick lets time act. It should come every few milliseconds.
func (s *Shard) Tick(now Time) {
	s.observe(now)
	if s.reign != nil {
		s.tickOwner()
	} else {
		s.tickFollower()
	}
	s.calls.tick()
	s.history.tick()
}

// Flush works out the consequences of the calls before it, and completes the
// Effects. It does a bounded amount of work, and reports whether more is left.
func (s *Shard) Flush(now Time) (more bool) {
	s.observe(now)
	s.considerBid()
	s.checkVouched()
	if s.reign != nil {
		s.release()
	} else {
		s.releaseNear()
	}
	more = s.apply()
	if s.reign != nil {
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
	if s.reign != nil {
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

// onCommitted takes in an entry that a majority holds. Records must wait to be
// released, but the shard's own affairs take effect here: a shard that cannot
// release must still be able to elect, vouch and change its members.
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

// Finish hands back a read that has run.
func (s *Shard) Finish(now Time, r *Read) {
	s.observe(now)
	r.then()
}

// applied returns the last entry that the replica has finished with.
func (s *Shard) applied() uint64 {
	if s.ledger == nil {
		return s.committed
	}
	return s.ledger.Applied()
}
