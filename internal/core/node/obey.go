package node

import (
	"errors"
	"fmt"
	"slices"

	"github.com/kestrel-odds/homeward/internal/base/invariant"
	"github.com/kestrel-odds/homeward/internal/core/generation"
	"github.com/kestrel-odds/homeward/internal/core/registry"
	"github.com/kestrel-odds/homeward/internal/core/shard"
)

// This file is a node's side of founding and salvage. Package generation has the steps, and why they are safe.

// ErrNewGeneration stops a node that has applied a plan. It must be started again, and its replicas then enter that generation.
var ErrNewGeneration = errors.New("this node has applied the plan of a new generation")

var errNotStoppedByRun = errors.New("this node has restarted since the command stopped it, or another run has stopped it since: run the command again")

// fence is which run of a command the node obeys.
type fence struct {
	run      uint64           // The last that stopped it, in this boot, or zero.
	applying *generation.Plan // It is about to restart, to enter this.
}

// stopped reports whether the node keeps all messages and calls from its replicas.
func (n *Node) stopped() bool { return n.fence.run != 0 || n.lineage.Next != nil }

// Obey takes one step. Any may be repeated. done is called once all that the step has changed is on the disk.
func (n *Node) Obey(req generation.Request, done func(generation.Reply, error)) {
	var reply generation.Reply
	var err error
	switch {
	case n.fence.applying != nil && (req.Step != generation.Apply || req.Generation != n.fence.applying.Generation):
		err = errors.New("this node is restarting, to enter a new generation: try again")
	case req.Step == generation.Peek:
		done(generation.Reply{Saved: n.lineage.Saved}, nil)
		return
	case req.Step == generation.Apply && req.Generation != 0 && req.Generation == n.lineage.Current.Name():
	case req.Step == generation.Stop && req.Run != 0:
		n.stop(req.Run)
	case req.Run == 0 || req.Run != n.fence.run:
		err = errNotStoppedByRun
	case req.Step == generation.Release:
		n.fence.run, n.reporter.stale = 0, true
		n.out.log(Info, "the command that stopped this node has freed it")
	case req.Step == generation.Read:
		n.jobs.start(copyLane, func() {
			reply.Entries, err = n.disk.disk.Entries(req.Shard, req.First, req.Last, generation.MaxReadBytes)
		}, func() { done(reply, err) })
		return
	case req.Step == generation.Save:
		err = n.savePlan(req.Plan)
	case req.Step == generation.Extend:
		err = n.extend(req)
	case req.Step == generation.Apply:
		err = n.applyPlan(req)
	default:
		err = fmt.Errorf("%q is not a step that this release knows", req.Step)
	}
	if err != nil {
		done(reply, err)
		return
	}
	n.onceSynced(func(err error) {
		if err == nil && req.Step == generation.Stop {
			reply, err = n.describeHoldings(req.Run)
		}
		done(reply, err)
	})
}

// onceSynced waits for this turn's writes, which are made after the command that asked for them, and for all before.
func (n *Node) onceSynced(then func(error)) {
	n.asker.after(tickEvery, func() {
		n.asker.await(obeyTimeout, func() bool { return n.writes.Len() == 0 }, func(synced bool) {
			if synced {
				then(nil)
			} else {
				then(errors.New("its disk has not finished its writes: check the disk, and run the command again"))
			}
		})
	})
}

func (n *Node) stop(run uint64) {
	if n.fence.run != run {
		n.out.log(Warn, "an operator's command has stopped this node, to begin a new generation")
	}
	n.fence.run, n.reporter.stale = run, true
	n.eachShard(func(s *shard.Shard) { s.Abdicate(n.now) })
}

func (n *Node) describeHoldings(run uint64) (generation.Reply, error) {
	if n.fence.run != run {
		return generation.Reply{}, errNotStoppedByRun
	}
	own := n.cfg.Addresses[n.cfg.Self]
	reply := generation.Reply{
		Saved: n.lineage.Saved, Cluster: n.cfg.cluster(), Incarnation: n.disk.state.Incarnation,
		Self: registry.Node{ID: n.cfg.Self, URL: own.URL, PeerAddress: own.Peer}, Registry: n.registrar.newest,
	}
	for _, r := range n.replicas {
		reply.Holdings = append(reply.Holdings, r.Upkeep().Holding())
	}
	return reply, nil
}

func (n *Node) savePlan(plan *generation.Plan) error {
	l := &n.lineage
	switch {
	case plan == nil || plan.Generation == 0 || plan.Registry == nil || plan.Registry.Cluster != n.cfg.Cluster:
		return errors.New("the plan is not one for this cluster")
	case !l.empty() && plan.Parent != l.Current.Generation:
		return fmt.Errorf("this node is of generation %v, which the plan does not follow", l.Current.Generation)
	case !slices.Contains(plan.Signers, generation.Signer{Node: n.cfg.Self, Incarnation: n.disk.state.Incarnation}):
		return errors.New("the plan was not made from this node's disk as it is now: run the command again")
	}
	n.saveLineage(generation.Saved{Current: l.Current, Next: plan, Joined: l.Joined})
	return nil
}

func (n *Node) extend(req generation.Request) error {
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
func (n *Node) applyPlan(req generation.Request) error {
	plan := n.lineage.Next
	if plan == nil || plan.Generation != req.Generation {
		return fmt.Errorf("this node has not saved the plan of generation %v", req.Generation)
	}
	if n.fence.applying != nil {
		return nil
	}
	n.fence.applying = plan
	n.out.log(Warn, "this node enters a new generation", "generation", plan.Generation.String(), "kind", string(plan.Kind))
	n.out.Writes = append(n.out.Writes, generation.Saved{Current: plan}.Write())
	n.onceSynced(func(error) { n.asker.after(answerTime, func() { invariant.Must(ErrNewGeneration) }) })
	return nil
}
