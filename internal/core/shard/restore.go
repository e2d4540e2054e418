package shard

import (
	"github.com/kestrel-odds/homeward/internal/base/topology"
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
	Seed  uint64 // Random, so that no two restores of one backup share an epoch.
	end   Point
	epoch topology.Epoch // Zero until NewEpoch has chosen it.
}

// Begin returns the first write, which holds a note of where the log came from.
func (r *Restoration) Begin(origin []byte) Write { return r.append(1, entryOrigin, origin) }

// Add returns the write of the next batch. Epochs start at 1, and must not fall.
func (r *Restoration) Add(epoch topology.Epoch, batch []byte) Write {
	return r.append(epoch, entryBatch, batch)
}

// NewEpoch returns the epoch for records that the restore itself makes, after the last of the backup's. It lies in a
// new era, as after a recovery that accepts loss: the old cluster may have gone on after the backup.
func (r *Restoration) NewEpoch() topology.Epoch {
	if r.epoch == 0 {
		r.epoch = drawEra(r.end.Epoch.Era(), r.Seed, true).Start()
	}
	return r.epoch
}

func (r *Restoration) append(epoch topology.Epoch, kind byte, body []byte) Write {
	r.end = Point{r.end.Index + 1, epoch}
	return Write{Shard: r.Shard, Entries: []Entry{{r.end, append([]byte{kind}, body...)}}}
}

// Finish returns one founder's last write.
func (r *Restoration) Finish(node topology.NodeID, founders []topology.NodeID) Write {
	st := state{
		epoch: r.NewEpoch(), committed: r.end.Index, inBoth: r.end.Index,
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
