package node

import (
	"errors"
	"slices"

	"github.com/kestrel-odds/homeward/internal/base/invariant"
	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/generation"
	"github.com/kestrel-odds/homeward/internal/core/lease"
	"github.com/kestrel-odds/homeward/internal/core/ledger"
	"github.com/kestrel-odds/homeward/internal/core/peers"
	"github.com/kestrel-odds/homeward/internal/core/shard"
	"github.com/kestrel-odds/homeward/internal/core/shardlog"
)

// Disk is the node's storage, apart from the writing of its log. Its methods may wait, so
// after New the node calls them only inside a Job.
type Disk interface {
	History

	// Replica opens one shard's storage, once. At the witness the index is nil.
	Replica(topology.ShardID) (shardlog.Stored, shardlog.Log, ledger.Index, error)
	// Stored describes what has been written under an id, and opens nothing. Only New calls it.
	Stored(topology.ShardID) shardlog.Stored
	// Entries reads whatever the log has of a range, with shard.Log's limit on bytes.
	Entries(id topology.ShardID, first, last uint64, maxBytes int) ([]shardlog.Entry, error)
	// Fetch is Entries, and may wait for a store. Only jobs of storeLane call it.
	Fetch(id topology.ShardID, first, last uint64, maxBytes int) ([]shardlog.Entry, error)
	// Registry returns what SaveRegistry had last saved when the node started, or nil.
	Registry() []byte
	RegistryLost() bool // One had been saved, and is gone or could not be read.
	SaveRegistry([]byte) error
	// Earmark says how many markets the reserve must have the room to stop. It never overlaps Inspect.
	Earmark(markets int)
	// WriteOff names the shards whose entries count against no budget. It never overlaps Inspect.
	WriteOff([]topology.ShardID)
	// PeerMarks returns what KeepPeerMarks had last saved when the node started, or nil.
	PeerMarks() []byte
	// KeepPeerMarks saves in the background. It never waits, so it needs no Job.
	KeepPeerMarks([]byte)
	// Inspect is never called twice at once.
	Inspect() DiskState
	// Unjoined lists some of the volumes that a rebuild has copied, after an entry. A salvage may find them nowhere else.
	Unjoined(id topology.ShardID, after uint64) []File
	// Seek takes that step, and waits for the stores. Only jobs of storeLane call it.
	Seek(ids []topology.ShardID, makeHoles bool) generation.Sighting
	// Renew durably takes a new incarnation.
	Renew() (topology.Incarnation, error)
	// Fill offers copies of damaged entries.
	Fill(topology.ShardID, []shardlog.Entry)
	// Preserve says whether to leave the log and the volumes as they are. It never waits either.
	Preserve(asItIs bool)
	// Reclaim deletes some of what earlier repairs set aside, if the disk needs the room.
	Reclaim() error
}

// ErrSaveLater is wrapped by the error of a SaveRegistry that may succeed in a moment. Any other stops the node.
var ErrSaveLater = errors.New("the disk cannot be written just now")

// DiskState is what Disk.Inspect finds.
type DiskState struct {
	DiskStatus
	BootMark  topology.Mark // The mark that the disk had when it was opened.
	Repaired  bool          // It was found damaged then, and so began a new lineage.
	Exhausted bool          // It has no room even for entries.
	Holes     []Hole
	Failure   error // The node must stop now.
	Postponed error // Only a restart can mend this, but it can wait for a good moment.
	// SlowToMend means that the calls which need a damaged part of the index may fail for hours, so others should own its shards.
	SlowToMend bool
	// RoomForResolves means that it may take the records of resolves, even if it is Full.
	RoomForResolves bool
	Spare           peers.Spare
	// Small means that it can spare less than a large disk ever has to, so other nodes' owners must allow for it.
	Small bool
	// StaleCommits are entries that cannot move to a volume, because the state on disk does not know them to be committed.
	StaleCommits []Hole
	// Unindexed are entries that cannot be left to a store until the index has a checkpoint past them.
	Unindexed []Hole
	Unstored  map[topology.ShardID]uint64 // See shard.Upkeep.SetUnstored.
	Evicted   map[topology.ShardID]uint64 // See shard.Upkeep.SetEvicted.
}

// Hole is a range of one shard's entries that cannot be read.
type Hole = generation.Hole

type copies struct {
	shard   topology.ShardID
	entries []shardlog.Entry
}

const (
	// maxAskedHoles and maxCopyBytes bound one round of asking for copies, and each answer.
	maxAskedHoles = 16
	maxCopyBytes  = 256 << 10
	// maxCopyJobs bounds the requests and answers that are being worked on. More are dropped.
	maxCopyJobs = 64
	// A witness warns once it has spent one part in budgetWarning of its disk budget.
	budgetWarning = 4
)

// diskWatch looks after the disk: it notices one that is old or full, and mends holes in
// the log with copies from peers.
//
// It asks for copies until it has them, and a peer answers from its disk, whatever its
// role. Neither keeps any state about the exchange, and neither needs to trust the other's
// log: a copy is used only if its index and epoch are those of the hole, and it fits the chain on both sides.
type diskWatch struct {
	disk  Disk
	jobs  *jobs
	out   *Effects
	state DiskState

	old                      bool // A peer has seen this disk further on than it booted.
	preserved                bool
	inspecting, reclaiming   bool
	copyJobs, round          int
	inspections, heals, warn every
	marketCounts             every
}

func newDiskWatch(disk Disk, j *jobs, out *Effects) diskWatch {
	return diskWatch{disk: disk, jobs: j, out: out, state: disk.Inspect()}
}

// watchDisk connects the diskWatch to the replicas and the neighbours. It runs on every tick.
func (n *Node) watchDisk() {
	d := &n.disk
	d.inspect(n.now.Mono, n.liveMarkets(), func() []topology.ShardID { return formerSeats(n) })
	if d.marketCounts.due(n.now.Mono, marketCountEvery) {
		n.tellWitnessesOfMarkets()
	}
	// The status must not say that there is room once bets are refused for want of it.
	n.reporter.stale = n.reporter.stale || d.state.Full != n.reporter.diskFull
	for _, r := range n.replicas {
		r.Upkeep().SetExhausted(d.state.Exhausted)
		r.Upkeep().SetSpare(d.state.Spare, len(n.replicas))
		r.Upkeep().SetUnstored(d.state.Unstored[r.ID()])
		r.Upkeep().SetEvicted(d.state.Evicted[r.ID()])
		n.rebuilder.askForLoans(r)
	}
	// The disk of a node that was given up may be the only copy of the bets that the salvage lost.
	if givenUp := len(n.lineage.successors) > 0; givenUp != d.preserved {
		d.preserved = givenUp
		d.disk.Preserve(givenUp)
	}
	if !d.heals.dueOnBeat(n.now.Mono, healEvery) || d.preserved {
		return
	}
	n.getByWithoutCopies()
	n.saveStaleCommits()
	for _, h := range d.state.Unindexed {
		if slot, ok := n.cfg.slot(h.Shard); ok {
			n.replicas[slot].Books().CheckpointPast(h.Last)
		}
	}
	// A restart costs the node its vote until it is vouched for, so never during an outage.
	if d.state.Postponed != nil && n.everyNodeIsSound() {
		invariant.Must(d.state.Postponed)
	}
	// Any node that is heard may have a copy, since a shard may have moved.
	d.askForCopies(slices.DeleteFunc(slices.Clone(n.roster.contacts), func(id topology.NodeID) bool { return n.neighbors.last(id) == nil }))
	if !d.reclaiming && n.othersHoldEveryShard() {
		d.reclaim(n.now.Mono)
	}
}

// getByWithoutCopies does for the holes what needs no peer, since every peer may have the same ones.
func (n *Node) getByWithoutCopies() {
	for _, h := range n.disk.state.Holes {
		slot, ok := n.cfg.slot(h.Shard)
		if !ok {
			continue
		}
		r := n.replicas[slot]
		if entries := r.Upkeep().Remembered(h.First, h.Last); len(entries) > 0 {
			n.disk.fill(copies{shard: h.Shard, entries: entries})
		}
		r.Books().CheckpointPast(h.Last)
	}
}

// saveStaleCommits is for shards that have gone quiet. A commit index is saved only with later entries,
// so the last few would otherwise keep a whole segment on the disk for good.
func (n *Node) saveStaleCommits() {
	for _, h := range n.disk.state.StaleCommits {
		if slot, ok := n.cfg.slot(h.Shard); ok && n.replicas[slot].Upkeep().SaveCommit(h.First) {
			n.wake(n.replicas[slot])
		}
	}
}

// everyNodeIsSound reports whether the others could do without this node, and vouch for it again. Waiting
// does not help with an entry that nobody has a copy of. A node on a new disk is verified long before it can vote.
func (n *Node) everyNodeIsSound() bool {
	return !slices.ContainsFunc(n.roster.members, func(m Member) bool {
		h := n.neighbors.last(m.ID)
		return h == nil || !h.verified && !h.lastingHoles || h.vitals.CatchingUp
	})
}

// othersHoldEveryShard reports whether nothing that a repair set aside can be a last
// copy: each of this node's shards has an owner in a region, whose disk is verified. A lasting hole
// is no exception: the only sound copy of that entry may be among what was set aside.
func (n *Node) othersHoldEveryShard() bool {
	for _, st := range n.replicaStatuses() {
		if h := n.neighbors.last(st.Owner); !st.Owner.Site().IsRegion() || h == nil || !h.verified {
			return false
		}
	}
	return true
}

// renewIfOld takes a peer's word for how far this disk had come before this boot, and gives
// a disk that was rolled back a new incarnation. Safety does not wait for this, since every
// boot is suspect. It tells the operator, and an election by everyone, which disks are old.
//
// It does not wait for a tick. A disk that caught up under its old incarnation would be told
// again at its next boot, and would count as old although it lacks nothing.
func (d *diskWatch) renewIfOld(earlier diskMark, boot topology.Boot, then func(topology.Incarnation)) {
	// A late frame from an old boot looks like a restart to the peer, so the mark may be this boot's own.
	rolledBack := earlier.boot != boot && earlier.incarnation == d.state.Incarnation && earlier.mark > d.state.BootMark
	if d.old || !rolledBack {
		return
	}
	d.old = true
	d.out.log(Warn, "this disk is older than its peers remember; the node will rebuild what it lost from them")
	var incarnation topology.Incarnation
	var err error
	d.jobs.start(identityLane, func() { incarnation, err = d.disk.Renew() }, func() {
		invariant.Must(err)
		then(incarnation)
	})
}

func (n *Node) reincarnate(incarnation topology.Incarnation) {
	n.eachShard(func(s *shard.Shard) { s.Upkeep().Reincarnate(incarnation) })
	n.boots.dateIntactReplicas()
}

// formerSeats lists the shards that have left a witness, which has forgotten all that it may of them. The rest was in flight
// when they left, and stays for good. If that counted against its budget, the other shards could find it full for ever.
func formerSeats(n *Node) (shards []topology.ShardID) {
	for slot, r := range n.replicas {
		if !n.cfg.Self.Site().IsRegion() && n.router.routes[slot].left() && r.Upkeep().FullyTrimmed() {
			shards = append(shards, r.ID())
		}
	}
	return shards
}

func (d *diskWatch) inspect(now lease.Instant, markets int, formerSeats func() []topology.ShardID) {
	if d.inspecting || !d.inspections.dueOnBeat(now, inspectEvery) {
		return
	}
	d.inspecting = true
	var state DiskState
	left := formerSeats()
	run := func() {
		d.disk.Earmark(markets)
		d.disk.WriteOff(left)
		state = d.disk.Inspect()
	}
	d.jobs.start(inspectLane, run, func() {
		invariant.Must(state.Failure)
		d.logSpace(&state, now)
		d.state, d.inspecting = state, false
	})
}

func (d *diskWatch) logSpace(next *DiskState, now lease.Instant) {
	log := func(level Level, message string) {
		d.out.log(level, message, "free_bytes", next.FreeBytes, "reserve_bytes", next.ReserveBytes, "log_bytes", next.LogBytes, "budget_bytes", next.BudgetBytes)
	}
	switch {
	case next.Full == d.state.Full && next.Exhausted == d.state.Exhausted:
	case next.Exhausted:
		log(Error, "the disk is full, and this node takes no more entries; it will catch up by itself once there is room")
	case next.Full:
		log(Error, "the disk is full, and bets that need this node are refused; it will carry on by itself once there is room")
	default:
		log(Info, "the disk has room again")
	}
	if next.BudgetBytes > 0 && next.LogBytes >= next.BudgetBytes/budgetWarning && d.warn.due(now, warnEvery) {
		log(Warn, "the witness is filling up, and bets will be refused when it is full; bring the missing replicas back, or give it more disk and raise witness_budget")
	}
}

// askForCopies asks one peer for some of the holes, taking the peers and the holes in turn.
func (d *diskWatch) askForCopies(nodes []topology.NodeID) {
	holes := d.state.Holes
	for i := 0; len(nodes) > 0 && i < min(len(holes), maxAskedHoles); i++ {
		d.out.Outbox.addHole(nodes[d.round%len(nodes)], holes[(d.round/len(nodes)*maxAskedHoles+i)%len(holes)])
	}
	d.round++
}

func (d *diskWatch) reclaim(now lease.Instant) {
	d.reclaiming = true
	var err error
	d.jobs.start(reclaimLane, func() { err = d.disk.Reclaim() }, func() {
		if d.reclaiming = false; err != nil && d.warn.due(now, warnEvery) {
			d.out.log(Warn, "cannot delete what a repair set aside", "error", err)
		}
	})
}

// receive takes a frame's requests for copies, and its copies.
func (d *diskWatch) receive(f *Frame) {
	for _, h := range f.holes {
		d.sendCopies(f.From.Node, h, copyLane, d.disk.Entries)
	}
	for _, c := range f.copies {
		d.fill(c)
	}
}

func (d *diskWatch) sendCopies(to topology.NodeID, h Hole, lane Lane, read func(topology.ShardID, uint64, uint64, int) ([]shardlog.Entry, error)) {
	c := copies{shard: h.Shard}
	var err error
	// The entry after the hole lets the asker compare the two logs.
	d.copyJob(lane, func() { c.entries, err = read(h.Shard, h.First, h.Last+1, maxCopyBytes) }, func() {
		if errors.Is(err, shardlog.ErrArchived) {
			d.sendCopies(to, h, storeLane, d.disk.Fetch)
		} else if len(c.entries) > 0 {
			d.out.Outbox.addCopies(to, c)
		}
	})
}

func (d *diskWatch) fill(c copies) {
	d.copyJob(copyLane, func() {
		if fitsChain(d.disk, c) {
			d.disk.Fill(c.shard, c.entries)
		}
	}, func() {})
}

// fitsChain reads the entries beside a hole, and reports whether they leave no doubt that some copies are of this ledger.
func fitsChain(disk Disk, c copies) bool {
	own := func(index uint64) (shardlog.Place, bool) {
		if index == 0 {
			return shardlog.Root, true
		}
		entries, err := disk.Entries(c.shard, index, index, 0)
		if err != nil {
			return shardlog.Place{}, false
		}
		return entries[0].Place(), true
	}
	if len(c.entries) == 0 || c.entries[0].Index == 0 {
		return false
	}
	first, last := c.entries[0], c.entries[len(c.entries)-1].Place()
	if before, ok := own(first.Index - 1); ok && !first.Follows(before.Hash) {
		return false
	}
	after, ok := own(last.Index)
	return !ok || after.Point != last.Point || after == last
}

func (d *diskWatch) copyJob(lane Lane, run, then func()) {
	if d.copyJobs == maxCopyJobs {
		return
	}
	d.copyJobs++
	d.jobs.start(lane, run, func() {
		d.copyJobs--
		then()
	})
}
