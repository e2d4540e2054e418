package shard

import (
	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/base/wire"
	"github.com/kestrel-odds/homeward/internal/core/lease"
)

// A restarted replica may be running on an old disk, and so may have forgotten
// an acknowledgement or a vote that someone is still counting. It is silent
// until an owner has committed, without it, an entry that names its boot.
//
// That entry fences off whatever it forgot. A majority of the others holds the
// entry, so a bid from before the restart, which lacks it, can no longer win.
// And the owner that wrote it holds every entry that the forgotten
// acknowledgements could commit. Once the replica has synced the entry, it
// holds them too, and may vote again.
//
// An empty disk is just the oldest disk there is. But a replica that knows that it has
// lost its data does not count even in an election by everyone: see lease.Electorate.Tally.

func (s *Shard) voter() lease.Voter {
	v := lease.Voter{Node: s.cfg.Self, Trust: s.trust}
	switch {
	case s.whole == s.cfg.Incarnation:
	case s.onlyOld:
		v.Memory = lease.Old
	default:
		v.Memory = lease.Lost
	}
	return v
}

// rebooted forgets all that was known of a peer's earlier boot.
func (s *Shard) rebooted(p *peer, boot topology.Boot) {
	credited := p.match > 0
	*p = peer{node: p.node, boot: boot}
	s.election.onReboot()
	if s.reign == nil || !credited || !s.members.Has(p.node) {
		return
	}
	// The new boot may lack what the old one acknowledged.
	if s.members.Joint() {
		s.stepDown(p.node.String() + " restarted during a swap")
	} else {
		s.raft.forgetProgress(p.node, s.members.IsVoter(p.node))
	}
}

// vouchFor starts to vouch for a suspect replica. The entry cannot commit with
// that replica's help, since a suspect acknowledges nothing.
func (s *Shard) vouchFor(p *peer) {
	if p.vouchAt == 0 {
		p.vouchAt = s.proposeVouch(p)
	}
}

func (s *Shard) proposeVouch(p *peer) uint64 {
	return s.propose(wire.Word(wire.Uint([]byte{entryVouch}, p.node), p.boot))
}

// lengthenFor helps a replica that has had the whole committed log for a while,
// and is still not vouched for. It was admitted by a grant that a later epoch
// replaced, and waits for an index that an idle log would never reach.
func (s *Shard) lengthenFor(p *peer) {
	if p.standing.Trust == lease.Admitted && p.match == s.log.last && s.committed == s.log.last && s.now.Mono >= p.nudgeAt {
		p.padding = min(2*p.padding+1, behindEntries/2)
		for range p.padding {
			s.proposeVouch(p)
		}
	}
}

// admitVouched lets the replicas whose entries have committed be told so, and
// reports whether there are new ones. A grant that vouches cannot commit until they
// are told, so it need only be on the owner's disk.
func (s *Shard) admitVouched() (news bool) {
	for _, p := range s.peers {
		held := p.vouchAt <= s.committed || p.vouchAt == s.reign.grantAt && p.vouchAt <= s.self.match
		if p.vouchAt != 0 && held && !p.admit {
			p.admit, news = true, true
		}
	}
	return news
}

// admit ends this replica's silence, if the admission is for this very boot.
func (s *Shard) admit(a Admission) {
	if s.trust == lease.Suspect && a.Boot == s.cfg.Boot {
		s.trust, s.vouchedBy = lease.Admitted, a.Index
	}
}

// checkVouched gives an admitted replica its vote back, once it has caught up.
func (s *Shard) checkVouched() {
	if s.trust != lease.Admitted || min(s.committed, s.following.matched, s.log.synced) < s.vouchedBy {
		return
	}
	if s.voter().Amnesiac() {
		s.noteWhole()
	}
	// Until that is on disk, a power cut would leave the shard waiting for an operator.
	if s.wholeAt > s.saving.synced {
		return
	}
	s.trust = lease.Vouched
	s.event(EventVouched, "by entry %d", s.vouchedBy)
}

// Reincarnate says that the disk has been found to be old, and has taken a new
// incarnation. A replica that has been vouched for since boot is whole anyway.
func (s *Shard) Reincarnate(incarnation topology.Incarnation) {
	s.onlyOld = !s.voter().Amnesiac()
	if s.cfg.Incarnation = incarnation; s.trust == lease.Vouched {
		s.noteWhole()
	}
}

// Retire says that an owner has the members that it should, and that this replica is
// not among them. So nobody will vouch for its boot, and if its disk is old it stays
// old. It owns up to that as a loss of data. Otherwise the old disks of former voters
// would add up, one site at a time, until they could elect an owner among themselves.
// It reports whether there is anything to flush.
func (s *Shard) Retire() bool {
	if s.trust == lease.Vouched || s.voter().Memory == lease.Lost {
		return false
	}
	s.noteLoss()
	return true
}

// noteLoss makes the replica count as having lost its data, until it is next vouched for.
func (s *Shard) noteLoss() {
	s.whole, s.onlyOld, s.saving.stateChanged = ^s.cfg.Incarnation, false, true
}

func (s *Shard) noteWhole() {
	s.whole, s.saving.stateChanged = s.cfg.Incarnation, true
	s.wholeAt = s.saving.synced + uint64(s.saving.pending.Len()) + 1
}
