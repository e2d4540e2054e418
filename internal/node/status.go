package node

import (
	"slices"
	"time"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/registry"
	"github.com/kestrel-odds/homeward/internal/core/shard"
)

// Status is one node's view of itself and of the cluster.
type Status struct {
	Node topology.NodeID
	// Ready means that the replicas that the node keeps are vouched for, and that it reaches
	// an owner: for every shard the first time in a boot, and after that for any.
	// A node that is leaving, draining, out of disk or in an emptied region is not ready either.
	Ready    bool
	Boot     topology.Boot
	Members  []Member
	Emptied  topology.Site  // The region that should own nothing, if any.
	Registry registry.Stamp // Members, Emptied and Routes are as of this.
	Routes   []Route        // One for every shard of the cluster.
	Replicas []shard.Status // This node's own. At the witness, this is the table of grants.
	Peers    []Peer
	Disk     Disk
	Origin   []byte // What a restore noted of its backup, if the cluster began with one.
}

// Route says where a shard is.
type Route struct {
	Shard topology.ShardID
	Epoch topology.Epoch
	Owner topology.NodeID // Zero if this node hears none.
	// Preferred is the node that should own it. Placed means that its owner says that it has the voters that it should.
	Preferred topology.NodeID
	Placed    bool
	// Entrances holds, for each region that has one, the node to which a
	// client in that region had best send the shard's requests.
	Entrances []topology.NodeID
}

// Peer is another node, as heard from here.
type Peer struct {
	Node   topology.NodeID
	Heard  bool          // It is being heard now.
	Silent time.Duration // Since it was last heard, or since this node started.
}

// Disk describes a node's storage.
type Disk struct {
	Incarnation topology.Incarnation
	Mark        topology.Mark
	Found       string // How it was found at boot: intact, empty, damaged, partly damaged or old.
	LogBytes    int64  // The entries that it keeps.
	BudgetBytes int64  // The most that a witness may keep, given its free space. Zero in a region.

	FreeBytes, SizeBytes int64 // Of the file system.
	ReserveBytes         int64 // The free space that bets may not use.
	Full                 bool  // Only the reserve is left, or a witness has spent its budget.

	DamagedEntries int // Entries of the log that wait for a copy from a peer.
	DamagedRuns    int // Files of the index that are being rebuilt from the log.

	// Verified means that the whole log has been read back since boot, and that no
	// damage has been found. Until then, none of the node's replicas counts as a copy.
	Verified                   bool
	VerifiedBytes, VerifyBytes int64 // How far that has come, and has to go in all.
}

// Status is never more than a moment old, and does not wait for anything.
func (n *Node) Status() Status {
	plan := n.router.plan.Load()
	st := Status{
		Node: n.Self, Boot: n.boot, Members: plan.roster.members, Emptied: plan.roster.Emptied, Registry: plan.roster.Stamp,
		Replicas: n.replicaStatuses(), Peers: n.neighbors.describe(plan.roster.members), Disk: n.describeDisk(),
	}
	st.Ready = n.judgeReady(plan, st.Replicas)
	if origin := n.origin.Load(); origin != nil {
		st.Origin = *origin
	}
	for _, r := range plan.routes {
		st.Routes = append(st.Routes, r.Route)
	}
	for i, r := range st.Replicas {
		st.Replicas[i].Redundant = r.Redundant && st.Disk.Verified && n.followersAgree(r)
		// A replica that has retired is no loss of the node's.
		st.Replicas[i].Amnesiac = r.Amnesiac && plan.roster.keeps(n.Self, n.slot(r.Shard))
	}
	return st
}

// judgeReady asks less of a node that has been ready. All nodes miss the same shards when
// a few stop or the regions are cut apart, and a load balancer would drop every one.
func (n *Node) judgeReady(plan *routePlan, replicas []shard.Status) bool {
	if !n.registrar.current.Load() || n.leaving.Load() || n.lastRoom().full() || plan.roster.resting(n.Self) ||
		slices.ContainsFunc(replicas, func(r shard.Status) bool { return !plan.routes[n.slot(r.Shard)].readyAs(r.Role) }) {
		return false
	}
	if !slices.ContainsFunc(plan.routes, func(r route) bool { return !r.reachesOwner() }) {
		n.wasReady.Store(true)
	}
	return n.wasReady.Load() && slices.ContainsFunc(plan.routes, route.reachesOwner)
}

// followersAgree holds an owner's word on its followers against their own. The
// owner knows nothing of their disks, and its status may be older than their boots.
func (n *Node) followersAgree(owner shard.Status) bool {
	return !slices.ContainsFunc(owner.Followers, func(f shard.Follower) bool {
		return f.Healthy && !n.neighbors.claimsCopy(f.Node, n.slot(owner.Shard))
	})
}

func (n *Node) replicaStatuses() (statuses []shard.Status) {
	roster := n.roster.Load()
	for slot, r := range n.replicas {
		// One that has moved out wakes for each election, and would seem to be catching up.
		if status := r.status.Load(); status != nil && (status.Owner != 0 || roster.keeps(n.Self, slot)) {
			statuses = append(statuses, *status)
		}
	}
	return statuses
}

func (n *Node) describeDisk() Disk {
	d := Disk{Incarnation: n.disk.Incarnation(), Mark: n.disk.Mark(), Found: n.disk.Found().String(), LogBytes: n.disk.LogBytes()}
	v := n.disk.Verification()
	d.Verified, d.VerifiedBytes, d.VerifyBytes = v.Done, v.Bytes, v.Target
	if n.neighbors.oldDisk.Load() {
		d.Found = "old"
	}
	for _, h := range n.disk.Holes() {
		d.DamagedEntries += int(h.Last - h.First + 1)
	}
	if n.indexes != nil {
		d.DamagedRuns = n.indexes.DamagedRuns()
	}
	r := n.lastRoom()
	d.BudgetBytes, d.FreeBytes, d.SizeBytes, d.ReserveBytes, d.Full = r.budget, r.Free, r.Size, r.Reserve(), r.full()
	return d
}
