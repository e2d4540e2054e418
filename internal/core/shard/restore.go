package shard

import (
	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/ledger"
	"github.com/kestrel-odds/homeward/internal/core/quorum"
)

// Restoration makes a new cluster's first log out of an old one's batches. The old
// grants, vouches and members are left behind, so nothing binds the new nodes. The
// batches keep their epochs, which are part of their records.
//
// Every full replica gets the same writes, and the witness only their end. The
// shard then starts as it would after a total power cut, with a unanimous election.
type Restoration struct {
	Shard topology.ShardID
	end   Point
}

// Begin returns the first write, which holds a note of where the log came from.
func (r *Restoration) Begin(origin []byte) Write { return r.append(1, entryOrigin, origin) }

// Add returns the write of the next batch. Epochs start at 1, and must not fall.
func (r *Restoration) Add(epoch topology.Epoch, batch []byte) Write {
	return r.append(epoch, entryBatch, batch)
}

// NewEpoch returns an epoch for records that the restore itself makes. The old cluster cannot have used it.
func (r *Restoration) NewEpoch(wall ledger.Micros) topology.Epoch {
	return afterRecovery(r.end.Epoch, wall)
}

func (r *Restoration) append(epoch topology.Epoch, kind byte, body []byte) Write {
	r.end = Point{r.end.Index + 1, epoch}
	return Write{Shard: r.Shard, Entries: []Entry{{r.end, append([]byte{kind}, body...)}}}
}

// Finish returns one founder's last write. The epoch jumps as it does in a recovery,
// and for the same reason: the old cluster may have gone on after the backup.
func (r *Restoration) Finish(node topology.NodeID, founders []topology.NodeID, wall ledger.Micros) Write {
	st := state{
		epoch: afterRecovery(r.end.Epoch, wall), committed: r.end.Index, inBoth: r.end.Index,
		members: quorum.Members{Voters: founders},
	}
	w := Write{Shard: r.Shard, State: st.encode()}
	if !node.Site().IsRegion() {
		w.Base, w.Reset = r.end, true
	}
	return w
}

// Origin returns the note that Begin was given, if this is the entry that holds it.
func (e Entry) Origin() []byte {
	if len(e.Data) == 0 || e.Data[0] != entryOrigin {
		return nil
	}
	return e.Data[1:]
}
