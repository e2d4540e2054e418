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
// That entry makes whatever it forgot harmless. A forgotten vote can elect nobody: a majority
// of the others holds the entry, so a candidate from before the restart, which lacks it, can
// no longer win. A forgotten acknowledgement loses nothing: the owner that wrote the entry
// holds everything that it could have committed. Once the replica has synced the log up to the
// entry, it holds all that too, and may vote again.
//
// An empty disk is treated as a very old one, with one difference: a replica that knows that
// it has lost its data does not count even in a unanimous election. See
// lease.Electorate.Tally.

func (s *Shard) voter() lease.Voter {
	v := lease.Voter{Node: s.cfg.Self, Trust: s.trust}
	switch {
	case s.vouchedIncarnation == s.cfg.Incarnation:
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
	if s.leader == nil || !credited || !s.members.Has(p.node) {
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

// padLogFor appends filler entries for a replica that has had the whole committed log for a
// while, and is still not vouched for. That happens when it was told to wait for a grant at,
// say, index 100, and a later epoch cut the log back to 90. An idle log would never reach 100.
func (s *Shard) padLogFor(p *peer) {
	if p.standing.Trust == lease.Rejoining && p.match == s.log.last && s.committed == s.log.last && s.now.Mono >= p.probeAt {
		p.padding = min(2*p.padding+1, behindEntries/2)
		for range p.padding {
			s.proposeVouch(p)
		}
	}
}

// padLogForSelf does the same for a leader that was elected in that state.
func (s *Shard) padLogForSelf() {
	if s.trust == lease.Rejoining && s.committed == s.log.last && s.log.last < s.vouchedBy {
		for range min(s.vouchedBy-s.log.last, behindEntries/2) {
			s.proposeVouch(s.self)
		}
	}
}

// allowRejoins marks the restarted replicas whose vouching entries have committed, so that the
// next renewal tells them, and reports whether there are new ones. A grant that vouches need
// only be on the owner's disk: it cannot commit until those replicas are told, and acknowledge
// it.
func (s *Shard) allowRejoins() (news bool) {
	for _, p := range s.peers {
		held := p.vouchAt <= s.committed || p.vouchAt == s.leader.grantAt && p.vouchAt <= s.self.match
		if p.vouchAt != 0 && held && !p.mayRejoin {
			p.mayRejoin, news = true, true
		}
	}
	return news
}

// rejoin lets this replica follow the log again, if the entry vouches for its present boot.
func (s *Shard) rejoin(v Vouch) {
	if s.trust == lease.Suspect && v.Boot == s.cfg.Boot {
		s.trust, s.vouchedBy = lease.Rejoining, v.Index
	}
}

// checkVouched gives a replica that has rejoined its vote back, once it has synced the entry
// that vouches for it.
func (s *Shard) checkVouched() {
	if s.trust != lease.Rejoining || min(s.committed, s.following.matched, s.log.synced) < s.vouchedBy {
		return
	}
	if s.voter().Amnesiac() {
		s.noteIntact()
	}
	// Wait until vouchedIncarnation is on disk. Otherwise after a total power cut the replica
	// would still count as having lost its data, and the shard would wait for an operator.
	if s.intactAt > s.saving.synced {
		return
	}
	s.trust = lease.Vouched
	s.event(EventVouched, "by entry %d", s.vouchedBy)
}

// Reincarnate says that the disk has been found to be rolled back, and has taken a new
// incarnation. A replica that has been vouched for since boot has caught up already, and stays
// intact.
func (s *Shard) Reincarnate(incarnation topology.Incarnation) {
	s.onlyOld = !s.voter().Amnesiac()
	if s.cfg.Incarnation = incarnation; s.trust == lease.Vouched {
		s.noteIntact()
	}
}

// Retire says that the shard has finished moving, and that this replica is no longer a member.
// Nobody will vouch for its boot, so if its disk was rolled back it will never catch up. It
// therefore marks its data as lost. Otherwise former voters on rolled-back disks could add up,
// one site at a time, until they elected a second owner among themselves. It reports whether
// there is anything to flush.
func (s *Shard) Retire() bool {
	if s.trust == lease.Vouched || s.voter().Memory == lease.Lost {
		return false
	}
	s.noteLoss()
	return true
}

// noteLoss makes the replica count as having lost its data, until it is next vouched for.
func (s *Shard) noteLoss() {
	s.vouchedIncarnation, s.onlyOld, s.saving.stateChanged = ^s.cfg.Incarnation, false, true
}

func (s *Shard) noteIntact() {
	s.vouchedIncarnation, s.saving.stateChanged = s.cfg.Incarnation, true
	s.intactAt = s.saving.nextWrite()
}
