package sim

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/shard"
	"github.com/kestrel-odds/homeward/internal/core/shardlog"
	"github.com/kestrel-odds/homeward/internal/storage/segment"
)

// replica is what the referee knows of one shard on one machine.
type replica struct {
	*machine
	referee *referee

	// synced is what the disk durably holds, read from its bytes.
	synced       image
	unreadable   []uint64                // The indexes of those of its entries that have rotted.
	everHeld     map[shardlog.Point]bool // The entries themselves, unlike those that a witness skipped.
	rottenPacked uint64                  // An entry that its volume has lost, if any.
	destroyed    []image                 // What the disk held each time that a fault took it.
	// written is the log as the node would have it. It dates entries and shows bad
	// writes, and is no evidence that anything is durable.
	written image

	steady bool           // Placement has wanted it all along.
	sworn  topology.Epoch // The newest in which it has bid, voted or acknowledged.
	loss   dataLoss
	conduct

	floor   shardlog.Point       // The committed entry that it was told of while its data was lost.
	floorOn topology.Incarnation // That of its disk at that moment.
}

func newReplica(n *machine, ref *referee) *replica {
	r := &replica{machine: n, referee: ref, everHeld: map[shardlog.Point]bool{}, loss: lostForGood}
	if slices.Contains(ref.founders, n.id) {
		if r.steady = slices.Contains(ref.rank, n.id); ref.signedBy(n.id) {
			r.loss = noLoss
		}
	}
	return r
}

// up is false while the machine runs in another generation.
func (r *replica) up() bool { return r.machine.up() && r.machine.history == r.referee.history }

// noteLoss is called before a fault takes what the disk holds.
func (r *replica) noteLoss() {
	r.destroyed, r.sworn = append(r.destroyed, r.synced), 0
	r.loss, r.floor, r.commits = lostForGood, shardlog.Point{}, commitView{}
}

func (n *machine) replica(id topology.ShardID) *replica { return n.replicas[n.slot(id)] }

// core is only to be looked at, and only while the machine is up.
func (r *replica) core() *shard.Shard { return r.process.host.Replica(r.referee.shard) }

func (r *replica) String() string { return fmt.Sprintf("%v[%v]", r.id, r.referee.shard) }

// sawImage takes what the disk now holds. Unreadable entries count as held if rot explains them.
func (r *replica) sawImage(now image, unreadable []uint64) {
	if len(unreadable) > 0 && !r.disk.harmed {
		r.fail("a crash damages nothing", "%v cannot read entries %v", r, unreadable)
	}
	grafted := r.skipped() && now.base.Index == 0 && now.last() > 0
	if base := r.written.base; grafted && base.Index > 0 && now.point(base.Index) == base {
		r.reach(HistoryCopied)
		r.written.base, r.written.entries = shardlog.Point{}, slices.Concat(now.entries[:base.Index], r.written.entries)
	}
	for _, e := range slices.Backward(now.entries) {
		if r.synced.point(e.Index) == e.Point && !grafted {
			break
		} else if slices.Contains(unreadable, e.Index) {
			r.everHeld[e.Point] = true
		} else {
			r.sawOnDisk(e)
		}
	}
	r.synced, r.unreadable = now, unreadable
}

func (r *replica) sawVolumes(found segment.Image) {
	if found.Packed > 0 && found.Packed > found.Committed() {
		r.fail("only committed entries are packed", "%v is packed through %d, and committed through %d", r, found.Packed, found.Committed())
	}
	switch {
	case len(found.Unreadable) > 0 && found.Unreadable[0] <= found.Packed:
		r.rottenPacked = found.Unreadable[0]
		return
	case r.rottenPacked != 0 && r.rottenPacked <= found.Packed:
		r.reach(VolumeMended)
	}
	r.rottenPacked = 0
}

// copiedRot reports whether a sound disk has taken a damaged volume, as a replica does that is rebuilt when no peer
// has a sound one. Each entry that it cannot read must be packed, have rotted elsewhere, and be readable nowhere.
func (r *replica) copiedRot(found segment.Image) bool {
	isOwnDamage := func(index uint64) bool {
		rottedElsewhere := false
		for _, other := range r.referee.replicas {
			switch {
			case other == r:
			case slices.Contains(other.unreadable, index):
				rottedElsewhere = true
			case other.id.Site().IsRegion() && other.synced.base.Index < index && index <= other.synced.last():
				return true
			}
		}
		return index > found.Packed || !rottedElsewhere
	}
	return !r.disk.harmed && len(found.Unreadable) > 0 && !slices.ContainsFunc(found.Unreadable, isOwnDamage)
}

func (r *replica) sawOnDisk(e shardlog.Entry) {
	if first, ok := r.referee.entries[e.Point]; !ok || !bytes.Equal(first.data, e.Data) {
		r.fail("disks hold only what was written", "%v has other bytes for entry %v", r, e.Point)
	}
	r.everHeld[e.Point] = true
}

// hasSynced reports whether the disk holds an entry, or did when a fault destroyed it.
func (r *replica) hasSynced(p shardlog.Point) bool {
	return r.synced.holds(p) || slices.ContainsFunc(r.destroyed, func(im image) bool { return im.holds(p) })
}

// skipped reports whether a replica in a region lacks the start of its log.
func (r *replica) skipped() bool { return r.id.Site().IsRegion() && r.synced.base.Index > 0 }

// hasBeenWholeTo is hasSynced for a replica in a region, and for every entry up to one.
func (r *replica) hasBeenWholeTo(p shardlog.Point) bool {
	whole := func(im image) bool { return im.base.Index == 0 && im.holds(p) }
	return r.id.Site().IsRegion() && (whole(r.synced) || slices.ContainsFunc(r.destroyed, whole))
}

// sawRebuilt requires the whole log to be on the disk by the time that the replica says so, unless rot hides that. See lookAtDisk.
func (r *replica) sawRebuilt() {
	if r.disk.rottenTail == "" && r.skipped() {
		r.fail("a vote is no copy", "%v has a ledger again, and its disk starts after %v", r, r.synced.base)
	}
	for im := &r.written; im.base.Index > 0; im.base = r.referee.entries[im.base].prev {
		im.entries = slices.Insert(slices.Clip(im.entries), 0, shardlog.Entry{Point: im.base, Data: r.referee.entries[im.base].data})
	}
	r.lookAtDisk()
}
