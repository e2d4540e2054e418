package shard

import (
	"fmt"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/base/wire"
	"github.com/kestrel-odds/homeward/internal/core/quorum"
)

// state is what a replica keeps on disk beside its log.
type state struct {
	epoch topology.Epoch
	vote  topology.NodeID // In that epoch.

	committed uint64 // The saved value may lag, but is never before membersAt.
	inBoth    uint64 // Released entries up to here are in both regions. May lag on disk.
	members   quorum.Members
	membersAt uint64 // The entry that set members.
	grant     Grant

	// vouchedIncarnation is the disk's incarnation when the replica was last vouched for. If the
	// disk has another now, the replica has lost data since.
	vouchedIncarnation topology.Incarnation
}

const stateVersion = 1

func (st *state) encode() []byte {
	b := wire.Uint(wire.Uint([]byte{stateVersion}, st.epoch), st.vote)
	b = wire.Uint(wire.Uint(b, st.committed), st.inBoth)
	b = wire.Uint(st.members.Append(b), st.membersAt)
	return wire.Word(appendGrant(b, st.grant), st.vouchedIncarnation)
}

func decodeState(b []byte) (state, error) {
	r := wire.NewReader(b)
	if version := r.Uint(); version != stateVersion {
		return state{}, fmt.Errorf("its state has format %d, and this program reads format %d: run the version that wrote it", version, stateVersion)
	}
	st := state{
		epoch: topology.Epoch(r.Uint()), vote: quorum.ReadNode(&r),
		committed: r.Uint(), inBoth: r.Uint(),
		members: quorum.Read(&r), membersAt: r.Uint(),
		grant: readGrant(&r), vouchedIncarnation: topology.Incarnation(r.Word()),
	}
	return st, r.Close()
}

// sendWhenSynced sends a message once everything that the replica now holds is fsynced. If an
// acknowledgement left earlier, a power cut could lose a bet that had been answered. If a vote
// or a request for votes did, the replica could forget it, and vote or stand twice in one
// epoch.
func (s *Shard) sendWhenSynced(to topology.NodeID, body Body) {
	s.saving.held = append(s.saving.held, s.message(to, body))
}

// save hands the disk whatever has changed.
func (s *Shard) save() {
	sv := &s.saving
	w, changed := s.log.takeWrite()
	if sv.stateChanged || w.Reset || w.Base.Index > 0 || changed && s.now.Awake.Since(sv.stateAt) >= checkpointEvery {
		w.State, changed = s.state.encode(), true
		sv.stateChanged, sv.stateAt = false, s.now.Awake
	}
	if changed {
		w.Shard = s.cfg.Shard
		s.out.Writes = append(s.out.Writes, w)
		sv.began(s.log.last, s.now.Awake)
	}
	s.deliver(sv.unheld())
}

// Synced reports that the oldest outstanding Write is durable.
func (s *Shard) Synced(now Time) {
	s.observe(now)
	w := s.saving.ended(now.Awake)
	s.log.synced = max(s.log.synced, w.last)
	s.deliver(w.held)
}

// deliver sends messages whose write has been synced. A replica's vote for itself and its
// acknowledgement of its own entries come this way too, so they also wait for the disk.
func (s *Shard) deliver(messages []Message) {
	for _, m := range messages {
		if m.To == s.cfg.Self {
			s.handle(s.self, m)
		} else {
			s.out.Sends = append(s.out.Sends, m)
		}
	}
}

// stalled reports whether the disk is out of room, or has stopped finishing writes.
func (s *Shard) stalled() bool {
	return s.exhausted || s.saving.stuckFor(s.now.Awake) > s.cfg.stallTimeout()
}
