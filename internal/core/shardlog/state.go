package shardlog

import (
	"cmp"
	"fmt"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/base/wire"
	"github.com/kestrel-odds/homeward/internal/core/quorum"
)

// State is what a replica keeps on disk beside its log. In memory, each field belongs to a part.
type State struct {
	Epoch topology.Epoch
	Vote  topology.NodeID // In that epoch.

	Committed Place  // The saved value may lag, but is never before MembersAt.
	InBoth    uint64 // Released entries up to here are in both regions. May lag on disk.
	Members   quorum.Members
	MembersAt uint64 // The entry that set members.
	Grant     Grant

	// VouchedIncarnation is the disk's incarnation when the replica was last vouched for. If the
	// disk has another now, the replica has lost data since.
	VouchedIncarnation topology.Incarnation
	Floor              Point // See trust.floor.

	BaseHash Hash // Of the entry after which the log starts. Storage keeps only its point.
}

// The formats of a state. The first has no hashes, since no entry was chained then, and may end in a list that is no longer used.
const (
	UnchainedState = 1
	ChainedState   = 2
)

func (st *State) Encode() []byte {
	b := wire.Uint(wire.Uint([]byte{ChainedState}, st.Epoch), st.Vote)
	b = wire.Uint(wire.Uint(b, st.Committed.Index), st.InBoth)
	b = wire.Uint(st.Members.Append(b), st.MembersAt)
	b = wire.Word(AppendGrant(b, st.Grant), st.VouchedIncarnation)
	return appendHash(appendHash(AppendPoint(b, st.Floor), st.Committed.Hash), st.BaseHash)
}

// DecodeState leaves the epoch at the commit index, and any hash that the format lacks, to complete.
func DecodeState(b []byte) (State, error) {
	r := wire.NewReader(b)
	format := r.Uint()
	if format != UnchainedState && format != ChainedState {
		return State{}, fmt.Errorf("its state has format %d, and this program reads formats up to %d: run the version that wrote it", format, ChainedState)
	}
	st := State{
		Epoch: topology.Epoch(r.Uint()), Vote: quorum.ReadNode(&r),
		Committed: Place{Point: Point{Index: r.Uint()}}, InBoth: r.Uint(),
		Members: quorum.Read(&r), MembersAt: r.Uint(),
		Grant: ReadGrant(&r), VouchedIncarnation: topology.Incarnation(r.Word()),
	}
	if format == UnchainedState {
		return st, r.Err()
	}
	st.Floor, st.Committed.Hash, st.BaseHash = ReadPoint(&r), ReadHash(&r), ReadHash(&r)
	return st, r.Close()
}

// Complete fills in what follows from the log, which must know the commit index.
func (st *State) Complete(stored Stored) {
	st.Committed.Point = stored.Point(st.Committed.Index)
	st.Committed.Hash = cmp.Or(st.Committed.Hash, UnchainedHash(st.Committed.Point))
	if !st.BaseHash.Known() || stored.Base.Index == 0 { // A log may have regained its first entries since the state was saved.
		st.BaseHash = UnchainedHash(stored.Base)
	}
}

// Committed returns an entry up to which a stored log is known to be committed, or zero. A replica can
// wait for such an entry to be healed. Those after it, it must be able to read in order to start.
func (s Stored) Committed() uint64 {
	st, err := DecodeState(s.State)
	if err != nil {
		return 0
	}
	return st.Committed.Index
}

// Unchained reports whether the state was saved by a release before protocol 12.
func (s Stored) Unchained() bool { return len(s.State) > 0 && s.State[0] == UnchainedState }

// Grant is the first record of an epoch: who owns the shard, and by whose votes.
type Grant struct {
	Epoch  topology.Epoch
	Owner  topology.NodeID
	Voters []topology.NodeID
}
