package node

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/kestrel-odds/homeward/internal/base/invariant"
	"github.com/kestrel-odds/homeward/internal/base/protocol"
	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/generation"
	"github.com/kestrel-odds/homeward/internal/core/registry"
	"github.com/kestrel-odds/homeward/internal/core/schema"
	"github.com/kestrel-odds/homeward/internal/core/shard"
	"github.com/kestrel-odds/homeward/internal/core/shardlog"
)

// This file is a node's side of founding and salvage. Package generation has the steps, and why they are safe.

// ErrNewGeneration stops a node that has applied a plan. It must be started again, and its replicas then enter that generation.
var ErrNewGeneration = errors.New("this node has applied the plan of a new generation")

var errNotStoppedByRun = errors.New("this node has restarted since the command stopped it, or another run has stopped it since: run the command again")

// fence knows which run of a command the node obeys, and keeps the replicas out of all else meanwhile.
type fence struct {
	node     *Node
	run      uint64           // The last that stopped it, in this boot, or zero.
	applying *generation.Plan // It is about to restart, to enter this.
}

// stopped reports whether the node keeps all messages and calls from its replicas.
func (f *fence) stopped() bool {
	return f.commanded() || len(f.node.lineage.successors) > 0 || f.node.boots.superseded
}

// commanded reports whether that is for a run of found or salvage which has yet to finish.
func (f *fence) commanded() bool { return f.run != 0 || f.node.lineage.Next != nil }

// passes reports whether a replica may see a message. One on an empty disk only says that it is empty.
func (f *fence) passes(m *shard.Message) bool {
	_, isReport := m.Body.(*shard.Report)
	return !f.stopped() && (isReport || !f.node.lineage.empty())
}

// whyAbsent says why the node takes no part in any shard, or returns "" if it does.
func (f *fence) whyAbsent() string {
	switch l := &f.node.lineage; {
	case l.Next != nil && l.Next.Kind == generation.KindFounded:
		return "it has saved the plan of a new generation, and waits for homeward found to be run again"
	case l.Next != nil:
		return "it has saved the plan of a new generation, and waits for homeward salvage to be run again"
	case len(l.successors) > 0:
		return "a salvage has given it up, and begun a later generation: stop it, and move its data folder aside"
	case f.node.boots.superseded:
		return "a later process runs under its name: stop one of the two machines for good"
	case f.stopped():
		return "homeward found or homeward salvage has stopped it: if that is no longer running, run it again, or restart the node"
	case len(l.offers) > 1:
		return "its disk is empty, and it hears the owners of two generations: stop the nodes that were given up"
	case l.empty():
		return "its disk is empty, and it has yet to hear an owner"
	}
	return ""
}

// Obey takes one step. Any may be repeated. done is called once all that the step has changed is on the disk.
func (n *Node) Obey(req generation.Request, done func(generation.Reply, error)) {
	f := &n.fence
	var reply generation.Reply
	var err error
	switch {
	case f.applying != nil && (req.Step != generation.Apply || req.Generation != f.applying.Generation):
		err = errors.New("this node is restarting, to enter a new generation: try again")
	case req.Step == generation.Peek:
		done(generation.Reply{Saved: n.lineage.Saved, Holes: n.disk.state.Holes}, nil)
		return
	case req.Step == generation.Fill:
		if _, ok := n.cfg.slot(req.Shard); ok && len(req.Entries) > 0 {
			n.jobs.start(storeLane, func() { err = fillHole(n.disk.disk, req) }, func() { done(reply, err) })
			return
		}
		err = errors.New("those are no entries of a shard of this cluster")
	case req.Step == generation.List || req.Step == generation.Fetch || req.Step == generation.Flank:
		if _, ok := n.cfg.slot(req.Shard); ok {
			n.jobs.start(storeLane, func() { reply, err = lookAtDisk(n.disk.disk, req) }, func() { done(reply, err) })
			return
		}
		err = errors.New("that is no shard of this cluster")
	case req.Step == generation.Seek:
		ids := topology.Shards(n.cfg.ShardsPerRegion)
		n.jobs.start(storeLane, func() { reply.Sighting = n.disk.disk.Seek(ids, req.MakeHoles) }, func() { done(reply, nil) })
		return
	case req.Step == generation.Date:
		plan := n.lineage.Current
		n.jobs.start(storeLane, func() { reply.Newest, err = newestRecord(n.disk.disk, plan, req) }, func() { done(reply, err) })
		return
	case req.Step == generation.Apply && req.Generation != 0 && req.Generation == n.lineage.Current.Name():
	case req.Step == generation.Stop && req.Run != 0:
		f.stop(req.Run)
	case req.Run == 0 || req.Run != f.run:
		err = errNotStoppedByRun
	case req.Step == generation.Release:
		f.run, n.reporter.stale = 0, true
		n.out.log(Info, "the command that stopped this node has freed it")
	case req.Step == generation.Read:
		n.jobs.start(storeLane, func() {
			reply.Entries, err = n.disk.disk.Fetch(req.Shard, req.First, req.Last, generation.MaxReadBytes)
			if reply.Evicted = errors.Is(err, shardlog.ErrNoStore); reply.Evicted || shardlog.Rotted(err) {
				reply.Damaged, err = true, nil
			}
		}, func() { done(reply, err) })
		return
	case req.Step == generation.Save:
		err = f.savePlan(req.Plan)
	case req.Step == generation.Extend:
		err = f.extend(req)
	case req.Step == generation.Apply:
		err = f.applyPlan(req)
	default:
		err = fmt.Errorf("%q is not a step that this release knows", req.Step)
	}
	if err != nil {
		done(reply, err)
		return
	}
	f.onceSynced(func(err error) {
		if err == nil && req.Step == generation.Stop {
			reply, err = f.describeHoldings(req.Run)
		}
		done(reply, err)
	})
}

// onceSynced waits for this turn's writes, which are made after the command that asked for them, and for all before.
func (f *fence) onceSynced(then func(error)) {
	n := f.node
	unwritten := func(r *replica) bool { return r.Upkeep().Unwritten() } // A turn that is short of time passes some replicas over.
	n.asker.after(tickEvery, func() {
		n.asker.await(obeyTimeout, func() bool {
			return n.writes.Len()+len(n.held.writes) == 0 && !slices.ContainsFunc(n.replicas, unwritten)
		}, func(synced bool) {
			if synced {
				then(nil)
			} else {
				then(errors.New("its disk has not finished its writes: check the disk, and run the command again"))
			}
		})
	})
}

func (f *fence) stop(run uint64) {
	n := f.node
	if f.run != run {
		n.out.log(Warn, "an operator's command has stopped this node, to begin a new generation")
	}
	f.run = run
	f.abdicate()
}

func (f *fence) abdicate() {
	n := f.node
	n.reporter.stale = true
	n.eachShard(func(s *shard.Shard) { s.Abdicate(n.now) })
}

func (f *fence) describeHoldings(run uint64) (generation.Reply, error) {
	n := f.node
	if f.run != run {
		return generation.Reply{}, errNotStoppedByRun
	}
	own := n.cfg.Addresses[n.cfg.Self]
	reply := generation.Reply{
		Saved: n.lineage.Saved, Cluster: n.cfg.cluster(), Incarnation: n.disk.state.Incarnation,
		Self: registry.Node{ID: n.cfg.Self, URL: own.URL, PeerAddress: own.Peer}, Registry: n.registrar.newest,
		Holes: n.disk.state.Holes, Configured: n.cfg.TokenHashes,
	}
	for _, r := range n.replicas {
		reply.Holdings = append(reply.Holdings, r.Upkeep().Holding())
	}
	return reply, nil
}

func (f *fence) savePlan(plan *generation.Plan) error {
	n := f.node
	l := &n.lineage
	switch {
	case !plan.IsFor(n.cfg.Cluster):
		return errors.New("the plan is not one for this cluster")
	case plan.Registry.Protocol != protocol.Newest: // A lower one would take back rules that have been in force.
		return fmt.Errorf("the plan is for protocol %d, and this node speaks %d: run the command of the nodes' own release", plan.Registry.Protocol, protocol.Newest)
	case !l.empty() && plan.Parent != l.Current.Generation:
		return fmt.Errorf("this node is of generation %v, which the plan does not follow", l.Current.Generation)
	case !slices.Contains(plan.Signers, generation.Signer{Node: n.cfg.Self, Incarnation: n.disk.state.Incarnation}):
		return errors.New("the plan was not made from this node's disk as it is now: run the command again")
	}
	l.save(generation.Saved{Current: l.Current, Next: plan, Joined: l.Joined, Brought: l.Brought})
	n.reporter.stale = true
	return nil
}

func (f *fence) extend(req generation.Request) error {
	n := f.node
	slot, ok := n.cfg.slot(req.Shard)
	switch {
	case !ok || !n.cfg.Self.Site().IsRegion():
		return fmt.Errorf("this node has no full replica of shard %v", req.Shard)
	case n.lineage.Next == nil: // Or it could go on in this generation, with entries that no owner sent it.
		return errors.New("this node has saved no plan")
	}
	return n.wake(n.replicas[slot]).Extend(n.now, req.Prev, req.Entries)
}

// applyPlan leaves the node as it is in memory, and so stopped, until it restarts.
func (f *fence) applyPlan(req generation.Request) error {
	n := f.node
	plan := n.lineage.Next
	if plan == nil || plan.Generation != req.Generation {
		return fmt.Errorf("this node has not saved the plan of generation %v", req.Generation)
	}
	if f.applying != nil {
		return nil
	}
	f.applying = plan
	n.out.log(Warn, "this node enters a new generation", "generation", plan.Generation.String(), "kind", string(plan.Kind))
	n.out.Writes = append(n.out.Writes, generation.Saved{Current: plan}.Write())
	f.onceSynced(func(error) { n.asker.after(answerTime, func() { invariant.Must(ErrNewGeneration) }) })
	return nil
}

// fillHole takes copies from outside the cluster, if the entries on both sides prove them.
func fillHole(disk Disk, req generation.Request) error {
	own := func(index uint64) (shardlog.Entry, error) { return neighbourEntry(disk, req, index) }
	before := shardlog.Root
	if first := req.Entries[0].Index; first > 1 {
		e, err := own(first - 1)
		if err != nil {
			return err
		}
		before = e.Place()
	}
	after, err := own(req.End.Index + 1)
	if err = cmp.Or(err, generation.CheckFill(req, before, after)); err != nil {
		return err
	}
	last := req.Entries[len(req.Entries)-1].Index
	disk.Fill(req.Shard, req.Entries)
	if _, err := own(last); err != nil {
		return errors.New("it has not taken the copies, perhaps because it is still writing others: try again")
	}
	return nil
}

// lookAtDisk takes a step that only reads. List and Fetch are of the volumes that a replica has copied, and has yet to join to its log.
func lookAtDisk(disk Disk, req generation.Request) (reply generation.Reply, err error) {
	switch {
	case req.Step == generation.Flank:
		read := func(index uint64) (shardlog.Entry, error) { return neighbourEntry(disk, req, index) }
		reply.Flanks, err = generation.FindFlanks(req, disk.Stored(req.Shard).Last, read)
	case req.Step == generation.List:
		for _, f := range disk.Unjoined(req.Shard, max(req.First, 1)-1) {
			reply.Files, reply.More = append(reply.Files, generation.File{Name: f.Name, Size: f.Size}), f.Last < disk.Copied(req.Shard)
		}
	case req.HasRange():
		reply.Bytes = make([]byte, req.Size)
		err = disk.ReadFile(req.Shard, req.Path, reply.Bytes, req.Offset)
	default:
		err = errors.New("that is no range of a file")
	}
	return reply, err
}

func neighbourEntry(disk Disk, req generation.Request, index uint64) (shardlog.Entry, error) {
	entries, err := disk.Fetch(req.Shard, index, index, 0)
	if len(entries) == 0 {
		return shardlog.Entry{}, fmt.Errorf("entry %d is needed to check the copies: %w", index, cmp.Or(err, errors.New("this node has none")))
	}
	return entries[0], nil
}

// newestRecord goes by the disk. After a restart, the ledger has yet to apply the end of the log.
func newestRecord(disk Disk, plan *generation.Plan, req generation.Request) (schema.Micros, error) {
	var noStore bool // Each earlier entry would wait for one too.
	return generation.NewestRecord(plan, req, func(index uint64) (shardlog.Entry, error) {
		if noStore {
			return shardlog.Entry{}, nil
		}
		entries, err := disk.Fetch(req.Shard, index, index, generation.MaxReadBytes)
		if noStore = errors.Is(err, shardlog.ErrNoStore); noStore || shardlog.Rotted(err) {
			return shardlog.Entry{}, nil // It dates nothing.
		}
		if len(entries) == 0 {
			return shardlog.Entry{}, cmp.Or(err, fmt.Errorf("this node has no entry %d of shard %v", index, req.Shard))
		}
		return entries[0], nil
	})
}
