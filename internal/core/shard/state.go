package shard

import (
	"cmp"
	"fmt"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/base/wire"
	"github.com/kestrel-odds/homeward/internal/core/quorum"
)

// state is what a replica keeps on disk beside its log. In memory, each field belongs to a part.
type state struct {
	epoch topology.Epoch
	vote  topology.NodeID // In that epoch.

	committed Place  // The saved value may lag, but is never before membersAt.
	inBoth    uint64 // Released entries up to here are in both regions. May lag on disk.
	members   quorum.Members
	membersAt uint64 // The entry that set members.
	grant     Grant

	// vouchedIncarnation is the disk's incarnation when the replica was last vouched for. If the
	// disk has another now, the replica has lost data since.
	vouchedIncarnation topology.Incarnation
	floor              Point // See trust.floor.

	baseHash Hash // Of the entry after which the log starts. Storage keeps only its point.
}

// The formats of a state. The first has no hashes, since no entry was chained then, and may end in a list that is no longer used.
const (
	unchainedState = 1
	chainedState   = 2
)

func (st *state) encode() []byte {
	b := wire.Uint(wire.Uint([]byte{chainedState}, st.epoch), st.vote)
	b = wire.Uint(wire.Uint(b, st.committed.Index), st.inBoth)
	b = wire.Uint(st.members.Append(b), st.membersAt)
	b = wire.Word(appendGrant(b, st.grant), st.vouchedIncarnation)
	return appendHash(appendHash(appendPoint(b, st.floor), st.committed.Hash), st.baseHash)
}

// decodeState leaves the epoch at the commit index, and any hash that the format lacks, to complete.
func decodeState(b []byte) (state, error) {
	r := wire.NewReader(b)
	format := r.Uint()
	if format != unchainedState && format != chainedState {
		return state{}, fmt.Errorf("its state has format %d, and this program reads formats up to %d: run the version that wrote it", format, chainedState)
	}
	st := state{
		epoch: topology.Epoch(r.Uint()), vote: quorum.ReadNode(&r),
		committed: Place{Point: Point{Index: r.Uint()}}, inBoth: r.Uint(),
		members: quorum.Read(&r), membersAt: r.Uint(),
		grant: readGrant(&r), vouchedIncarnation: topology.Incarnation(r.Word()),
	}
	if format == unchainedState {
		return st, r.Err()
	}
	st.floor, st.committed.Hash, st.baseHash = readPoint(&r), readHash(&r), readHash(&r)
	return st, r.Close()
}

// complete fills in what follows from the log, which must know the commit index.
func (st *state) complete(stored Stored) {
	st.committed.Point = stored.Point(st.committed.Index)
	st.committed.Hash = cmp.Or(st.committed.Hash, UnchainedHash(st.committed.Point))
	if !st.baseHash.Known() || stored.Base.Index == 0 { // A log may have regained its first entries since the state was saved.
		st.baseHash = UnchainedHash(stored.Base)
	}
}

// Committed returns an entry up to which a stored log is known to be committed, or zero. A replica can
// wait for such an entry to be healed. Those after it, it must be able to read in order to start.
func (s Stored) Committed() uint64 {
	st, err := decodeState(s.State)
	if err != nil {
		return 0
	}
	return st.committed.Index
}

// Unchained reports whether the state was saved by a release before protocol 12.
func (s Stored) Unchained() bool { return len(s.State) > 0 && s.State[0] == unchainedState }

// state gathers what must be saved.
func (p *parts) state() state {
	return state{
		epoch:              p.raft.epoch,
		vote:               p.raft.votedFor,
		committed:          p.log.place(p.raft.committed),
		inBoth:             p.release.inBoth,
		members:            p.group.members,
		membersAt:          p.group.membersAt,
		grant:              p.raft.grant,
		vouchedIncarnation: p.trust.vouchedIncarnation,
		floor:              p.trust.floor,
		baseHash:           p.log.base.Hash,
	}
}
