package shard

import (
	"github.com/kestrel-odds/homeward/internal/base/invariant"
	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/lease"
)

// following is a follower's state for the present epoch.
type following struct {
	owner       topology.NodeID // Zero unless this replica is under a promise to it.
	serving     bool
	renewedAt   lease.Instant // By Time.Awake.
	matched     uint64        // This log is known to equal the owner's up to here.
	near        near
	handoverEnd Point // If this replica was named heir, the end of the old owner's log. See standAsHeir.
}

func (f *following) lose() { f.owner, f.serving = 0, false }

// follows reports whether the replica may accept renewals and entries from the owner of epoch,
// and if so moves into that epoch.
func (s *Shard) follows(epoch topology.Epoch) bool {
	if s.trust == lease.Suspect || epoch < s.epoch {
		return false
	}
	s.adopt(epoch)
	if s.leader != nil {
		invariant.Fail("%v has two owners in epoch %d", s.cfg.Shard, epoch)
	}
	s.election.campaign = nil
	return true
}

func (s *Shard) onRenewal(p *peer, epoch topology.Epoch, m *Renewal) {
	s.renewedUntil = s.now.Mono.Add(m.Length)
	if epoch >= s.epoch {
		s.rejoin(m.Vouch)
	}
	if !s.follows(epoch) {
		s.send(p.node, s.report()) // The report asks to be vouched for, or tells a deposed owner of the new epoch.
		return
	}
	s.promise = s.promise.Extend(p.node, p.boot, epoch, s.now.Mono.Add(m.Length))
	s.election.able = false
	f := &s.following
	if m.Serving && !f.serving {
		s.onServing()
	}
	f.owner, f.serving, f.renewedAt = p.node, m.Serving, s.now.Awake
	p.pace.Compare(m.SentAt, s.now.Mono, s.silence)
	s.learn(p, m.Cursors)
	s.onTrimPoint(p, m.Trim)
	report := s.report()
	report.Accepted = m.Renewal
	s.send(p.node, report)
}

func (s *Shard) onAppend(p *peer, epoch topology.Epoch, m *Append) {
	if !s.follows(epoch) {
		return
	}
	s.onTrimPoint(p, m.Trim)
	if s.exhausted {
		return // To the owner this is a lost message, and it will ask again.
	}
	s.following.near.learn(m.Cursors) // The cursors name the partner that also needs the acknowledgement.
	prev, entries := m.Prev, m.Entries
	s.mustAgree(prev)
	for len(entries) > 0 && entries[0].Index <= s.committed {
		prev, entries = entries[0].Point, entries[1:]
		s.mustAgree(prev)
	}
	if prev.Index < s.committed {
		s.onStored(p.node, &Ack{Index: max(prev.Index, s.log.base.Index)})
	} else {
		s.raft.onAppend(p.node, prev, entries, m.Cursors.Committed)
	}
	s.learn(p, m.Cursors)
	s.standAsHeir()
}

// mustAgree stops the node if the owner's log differs at p from what is committed here. Raft
// assumes that this never happens, but it can after a recovery that gave this node up. To
// carry on would mix two histories in one ledger.
func (s *Shard) mustAgree(p Point) {
	if p.Index <= s.committed && s.log.contradicts(p) {
		invariant.Must(ErrDiverged)
	}
}

// onReplacing is called before a newer epoch's entries overwrite those after last.
func (s *Shard) onReplacing(last uint64) {
	if last < s.applied() {
		invariant.Must(ErrDiverged)
	}
	s.saving.unsync(last)
}

// onStored queues the answer to an Append, to be sent once its entries are synced.
func (s *Shard) onStored(to topology.NodeID, ack *Ack) {
	if ack.Base = s.log.base; !ack.Rejected {
		s.following.matched = max(s.following.matched, ack.Index)
		if near := &s.following.near; near.partnerWaits {
			s.sendWhenSynced(near.partner, ack)
		}
	}
	s.sendWhenSynced(to, ack)
}

func (s *Shard) onNotice(p *peer, m *Notice) {
	if s.following.owner == p.node {
		s.learn(p, m.Cursors)
	}
}

// learn takes in the owner's cursors.
func (s *Shard) learn(owner *peer, c Cursors) {
	s.released, s.inBoth = max(s.released, c.Released), max(s.inBoth, c.InBoth)
	s.following.near.learn(c)
	if committed := min(c.Committed, s.following.matched); committed > s.committed {
		s.raft.commitTo(owner.node, committed)
	}
}

func (s *Shard) tickFollower() {
	if s.promise.Left(s.now.Mono) == 0 {
		s.following.lose()
	}
	s.tickElection()
}
