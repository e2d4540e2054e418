package shard

import (
	"fmt"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/base/wire"
	"github.com/kestrel-odds/homeward/internal/core/quorum"
)

// state is what a replica keeps on disk beside its log. In memory, each field belongs to a part.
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

	landmarks *Landmarks // Those that are committed. It is nil if there are none, as older releases need.
}

const stateVersion = 1

func (st *state) encode() []byte {
	b := wire.Uint(wire.Uint([]byte{stateVersion}, st.epoch), st.vote)
	b = wire.Uint(wire.Uint(b, st.committed), st.inBoth)
	b = wire.Uint(st.members.Append(b), st.membersAt)
	b = wire.Word(appendGrant(b, st.grant), st.vouchedIncarnation)
	return AppendLandmarks(b, st.landmarks)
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
	if r.Len() > 0 {
		st.landmarks = ReadLandmarks(&r)
	}
	return st, r.Close()
}

// Committed returns an entry up to which a stored log is known to be committed, or zero. A replica can
// wait for such an entry to be healed. Those after it, it must be able to read in order to start.
func (s Stored) Committed() uint64 {
	st, err := decodeState(s.State)
	if err != nil {
		return 0
	}
	return st.committed
}

// LandmarkAt returns the random number in a stored log's newest landmark up to an entry. It is
// zero if there is none, or if the state cannot tell.
func (s Stored) LandmarkAt(index uint64) uint64 {
	st, err := decodeState(s.State)
	if err != nil || st.landmarks == nil {
		return 0
	}
	if l, ok := st.landmarks.NewestAt(index); ok {
		return uint64(l.Boot)
	}
	return 0
}

// state gathers what must be saved.
func (p *parts) state() state {
	var landmarks *Landmarks
	if committed := p.log.landmarks.upTo(p.raft.committed); len(committed.Known) > 0 {
		landmarks = new(committed)
	}
	return state{
		landmarks:          landmarks,
		epoch:              p.raft.epoch,
		vote:               p.raft.votedFor,
		committed:          p.raft.committed,
		inBoth:             p.release.inBoth,
		members:            p.group.members,
		membersAt:          p.group.membersAt,
		grant:              p.raft.grant,
		vouchedIncarnation: p.trust.vouchedIncarnation,
	}
}
