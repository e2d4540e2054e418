package generation

import (
	"errors"
	"fmt"
	"slices"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/registry"
	"github.com/kestrel-odds/homeward/internal/core/schema"
	"github.com/kestrel-odds/homeward/internal/core/shardlog"
)

// Command is one run of homeward found or homeward salvage. It makes one call at a time.
type Command struct {
	Occasion
	// Call has a node obey. It may send a request again.
	Call func(topology.NodeID, Request) (Reply, error)
	// Nodes are those that answer. One that is also in Without takes part only if its disk is empty.
	Nodes   []topology.NodeID
	Without []topology.NodeID

	// Agree is shown a new plan before any node saves it. An error refuses the plan, and frees the nodes.
	Agree func(*Plan, Survey) error
	// Keep is given, in order, all the entries that the plan cuts off, before any node saves it.
	Keep func(CutOff, []shardlog.Entry) error
	// OpenCopies gives a salvage what lies outside the logs. Without it, the salvage has only those.
	OpenCopies func(Remains) (Copies, error)

	stopped []answer
	copies  Copies
	tails   map[topology.ShardID][]keptTail
}

// Survey is what a run has found beside its plan.
type Survey struct {
	CutOff []CutOff
	// Unreadable are kept entries that are known to have rotted on every remaining disk. No replay can get past them.
	Unreadable []Hole

	// The rest is for the caller to fill in.
	Unstored, Unchecked []Hole // From the function Unstored.
	Behind              bool   // A store or a backup shows that the disks lack answered records.
}

type answer struct {
	node topology.NodeID
	Reply
}

// Found begins a ledger on nodes that are all empty, or finishes doing so.
func (c *Command) Found() (*Plan, error) {
	return c.run(KindFounded, func() (*Plan, []verdict, error) {
		cluster := c.stopped[0].Cluster
		if err := c.requireNamed(cluster.Founding.Nodes); err != nil {
			return nil, nil, err
		}
		var files []registry.Safeguards
		for _, a := range c.stopped {
			if a.node.Site().IsRegion() {
				files = append(files, a.Cluster.Safeguards)
			}
		}
		cluster.Safeguards = registry.Strictest(files...)
		return Found(cluster, c.signers(), c.Occasion), nil, nil
	})
}

// Salvage begins a generation from what the nodes hold, or finishes doing so. If the plan has
// Unfilled seats, the caller must then permit a recovery without the nodes that it gives up.
func (c *Command) Salvage() (*Plan, error) { return c.run(KindSalvaged, c.planSalvage) }

func (c *Command) run(kind Kind, makePlan func() (*Plan, []verdict, error)) (_ *Plan, err error) {
	taking, err := c.peek(kind)
	if err != nil {
		return nil, err
	}
	defer c.release()
	for _, n := range taking {
		reply, err := c.call(n, Request{Step: Stop})
		c.stopped = append(c.stopped, answer{n, reply}) // It may have stopped even if its answer was lost.
		if err != nil {
			return nil, err
		}
	}
	if plan, err := admit(kind, c.stopped); err != nil {
		return nil, err
	} else if plan != nil {
		return plan, c.apply(plan)
	}
	plan, verdicts, err := makePlan()
	if err != nil {
		return nil, err
	}
	var survey Survey
	for _, v := range verdicts {
		survey.CutOff, survey.Unreadable = append(survey.CutOff, v.cutOff...), append(survey.Unreadable, v.unreadable...)
	}
	if err := c.Agree(plan, survey); err != nil {
		return nil, err
	}
	for _, cut := range survey.CutOff {
		if err := c.export(cut); err != nil {
			return nil, err
		}
	}
	for i, a := range c.stopped {
		if _, err := c.call(a.node, Request{Step: Save, Plan: plan}); err != nil {
			return nil, err
		}
		c.stopped[i].Next = plan
	}
	for _, v := range verdicts {
		if err := c.copyTails(v); err != nil {
			return nil, err
		}
	}
	return plan, c.apply(plan)
}

// peek returns the nodes to stop. It refuses what it can now, since stopping them stops every shard.
func (c *Command) peek(kind Kind) (taking []topology.NodeID, err error) {
	var all []answer
	for _, n := range c.Nodes {
		reply, err := c.call(n, Request{Step: Peek})
		if err != nil {
			return nil, err
		}
		all = append(all, answer{n, reply})
	}
	unfinished := unfinishedPlan(all)
	all = slices.DeleteFunc(all, func(a answer) bool {
		givenUp := slices.Contains(c.Without, a.node) && a.Current != nil && a.Current.Name() != unfinished.Name()
		if !givenUp {
			taking = append(taking, a.node)
		}
		return givenUp
	})
	_, err = admit(kind, all)
	return taking, err
}

// unfinishedPlan returns one that some node has applied, and another has only saved. Every signer has then saved it.
func unfinishedPlan(nodes []answer) *Plan {
	for _, a := range nodes {
		applied := func(other answer) bool { return other.Current.Name() == a.Next.Name() }
		if a.Next != nil && slices.ContainsFunc(nodes, applied) {
			return a.Next
		}
	}
	return nil
}

// admit returns the plan that a run must finish, or nil if it may make one.
func admit(kind Kind, nodes []answer) (unfinished *Plan, err error) {
	if unfinished = unfinishedPlan(nodes); unfinished != nil && (kind == KindSalvaged || unfinished.Kind == KindFounded) {
		return unfinished, nil
	}
	var groups []Group
	for _, a := range nodes {
		if a.Current == nil {
			continue
		}
		i := slices.IndexFunc(groups, func(g Group) bool { return g.Generation == a.Current.Generation })
		if i < 0 {
			i, groups = len(groups), append(groups, Group{Summary: a.Current.Summary})
		}
		groups[i].Nodes = append(groups[i].Nodes, a.node)
	}
	switch {
	case len(nodes) == 0:
		return nil, errors.New("no node answers that could take part")
	case kind == KindFounded && len(groups) > 0:
		return nil, fmt.Errorf("%w: it is on %s", ErrHasLedger, names(groups[0].Nodes))
	case kind == KindSalvaged && len(groups) == 0:
		return nil, ErrNoLedger
	case len(groups) > 1:
		return nil, &MixedError{groups}
	}
	return nil, nil
}

func (c *Command) planSalvage() (*Plan, []verdict, error) {
	var parent *Plan
	var members *registry.Registry
	for _, a := range c.stopped {
		if a.Current != nil && (members == nil || a.Registry.Newer(members.Stamp)) {
			parent, members = a.Current, a.Registry
		}
	}
	if err := c.requireNamed(members.NodesIn(registry.Active, registry.Draining)); err != nil {
		return nil, nil, err
	}
	for _, a := range c.stopped { // A former member may have the best log that is left, and an old registry may lack a newer one.
		members = members.WithGuest(a.Self).Doubting(a.Configured)
	}
	plan := newPlan(KindSalvaged, members, c.Occasion)
	plan.Without, plan.Signers = c.Without, c.signers()

	if err := c.openCopies(parent); err != nil {
		return nil, nil, err
	}
	cluster := c.stopped[0].Cluster
	shards := topology.Shards(cluster.ShardsPerRegion)
	var verdicts []verdict
	var newest topology.Epoch
	for slot, rank := range members.Arrange(cluster.Founding, shards) {
		var logs []held
		for _, a := range c.stopped {
			if len(a.Holdings) != len(shards) {
				return nil, nil, fmt.Errorf("%v has %d shards, and %v has %d: give every node the same file", a.node, len(a.Holdings), c.stopped[0].node, len(shards))
			}
			logs = append(logs, held{a.node, a.Holdings[slot], indexesIn(a.Holes, shards[slot])})
		}
		v, err := c.judgeWithCopies(shards[slot], rank, logs)
		for _, h := range logs {
			newest = max(newest, h.Epoch, v.newestEpoch)
		}
		if err == nil {
			v.InBoth, err = c.placeUpTo(v, v.InBoth.Index)
		}
		if err == nil {
			v.Through, err = c.newestRecord(parent, v)
		}
		if err != nil {
			return nil, nil, err
		}
		verdicts, plan.Shards = append(verdicts, v), append(plan.Shards, v.ShardPlan)
	}
	plan.inherit(parent.Lineage(), max(newest, parent.Epoch))
	if c.copies != nil {
		if err := c.copies.Check(plan); err != nil {
			return nil, nil, err
		}
	}
	return plan.seal(), verdicts, nil
}

// judgeReadable reads the tails that a verdict takes from witnesses, and judges again if an entry has rotted. It must be known
// now. A plan that was saved, and could not be carried out, would leave every node stopped.
func (c *Command) judgeReadable(id topology.ShardID, rank []topology.NodeID, logs []held) (verdict, error) {
	for {
		v, err := judge(id, rank, logs)
		if err != nil {
			return v, err
		}
		err = c.readTails(v, func(entries []shardlog.Entry) error {
			v.End = entries[len(entries)-1].Place()
			return nil
		})
		rot, rotted := errors.AsType[*rotError](err)
		if !rotted {
			return v, err
		}
		h := &logs[slices.IndexFunc(logs, func(h held) bool { return h.node == rot.node })]
		h.rotted = append(h.rotted, rot.index)
		slices.Sort(h.rotted)
	}
}

func (c *Command) requireNamed(members []topology.NodeID) error {
	unnamed := slices.DeleteFunc(slices.Clone(members), func(n topology.NodeID) bool {
		return slices.Contains(c.Nodes, n) || slices.Contains(c.Without, n)
	})
	if len(unnamed) > 0 {
		return &UnnamedError{unnamed}
	}
	return nil
}

func (c *Command) signers() (signers []Signer) {
	for _, a := range c.stopped {
		signers = append(signers, Signer{a.node, a.Incarnation})
	}
	return signers
}

// checkClaims finds a second ledger that has the same epochs as the one that is kept.
func (c *Command) checkClaims(v verdict) error {
	for _, claim := range v.claims {
		source, _ := v.log.partAt(claim.Index)
		if source.node == claim.node {
			continue
		}
		kept, err := c.placeAt(v, claim.Index)
		if _, rotted := errors.AsType[*rotError](err); rotted {
			continue // The replica still compares its log with its owner's, before it is vouched for.
		}
		if err != nil {
			return err
		}
		if kept != claim.Place {
			return &ConflictError{Shard: v.Shard, Index: claim.Index, Kept: source.node, Other: claim.node}
		}
	}
	return nil
}

// placeUpTo is placeAt, or if that entry has rotted, the last before it that has not.
func (c *Command) placeUpTo(v verdict, index uint64) (shardlog.Place, error) {
	for ; ; index-- {
		place, err := c.placeAt(v, index)
		if rot, rotted := errors.AsType[*rotError](err); !rotted {
			return place, err
		} else if rot.evicted { // So are all before it.
			return shardlog.Root, nil
		}
	}
}

// placeAt returns the place at an index of the kept log.
func (c *Command) placeAt(v verdict, index uint64) (shardlog.Place, error) {
	switch index {
	case 0:
		return shardlog.Root, nil
	case v.End.Index:
		return v.End, nil
	}
	source, _ := v.log.partAt(index)
	e, err := c.entryAt(source.node, v.Shard, index)
	return e.Place(), err
}

// newestRecord asks the parts of the kept log, from the last, until one has a record. The log is verified only up to its first hole.
func (c *Command) newestRecord(parent *Plan, v verdict) (schema.Micros, error) {
	last := v.End.Index
	if len(v.unreadable) > 0 {
		last = v.unreadable[0].First - 1
	}
	for last > 0 {
		source, _ := v.log.partAt(last)
		newest, err := c.date(source.node, parent, Request{Step: Date, Shard: v.Shard, First: source.first, Last: last, Now: c.At})
		if err != nil || newest != 0 {
			return newest, err
		}
		last = source.first - 1
	}
	return 0, nil
}

// date has a node take that step, or takes it for the copies.
func (c *Command) date(n topology.NodeID, parent *Plan, req Request) (schema.Micros, error) {
	if !n.IsStore() {
		reply, err := c.call(n, req)
		return reply.Newest, err
	}
	return NewestRecord(parent, req, func(index uint64) (shardlog.Entry, error) { return c.entryAt(n, req.Shard, index) })
}

func (c *Command) entryAt(n topology.NodeID, id topology.ShardID, index uint64) (e shardlog.Entry, err error) {
	err = c.read(n, id, index, index, func(entries []shardlog.Entry) error {
		e = entries[0]
		return nil
	})
	return e, err
}

// readTails visits, in order, the entries of the kept log that its holder lacks.
func (c *Command) readTails(v verdict, visit func([]shardlog.Entry) error) error {
	for next := v.log.inPlace() + 1; next <= v.End.Index; {
		source, last := v.log.partAt(next)
		if err := c.read(source.node, v.Shard, next, last, visit); err != nil {
			return err
		}
		next = last + 1
	}
	return nil
}

func (c *Command) copyTails(v verdict) error {
	return c.readTails(v, func(entries []shardlog.Entry) error {
		_, err := c.call(v.log.holder(), Request{Step: Extend, Shard: v.Shard, Prev: v.log.point(entries[0].Index - 1), Entries: entries})
		return err
	})
}

// export gives Keep all that can be read of some entries.
func (c *Command) export(cut CutOff) error {
	for first := cut.First; ; {
		err := c.read(cut.Node, cut.Shard, first, cut.Last, func(entries []shardlog.Entry) error { return c.Keep(cut, entries) })
		rot, rotted := errors.AsType[*rotError](err)
		if !rotted {
			return err
		}
		first = rot.index + 1
	}
}

// read visits a range of one node's entries, some at a time.
func (c *Command) read(n topology.NodeID, id topology.ShardID, first, last uint64, visit func([]shardlog.Entry) error) error {
	for first <= last {
		reply, err := c.call(n, Request{Step: Read, Shard: id, First: first, Last: last})
		if reply.Damaged {
			return &rotError{n, id, first, reply.Evicted}
		}
		if err == nil && (len(reply.Entries) == 0 || reply.Entries[0].Index != first) {
			err = fmt.Errorf("%v did not return entry %d of shard %v", n, first, id)
		}
		if err == nil {
			err = visit(reply.Entries)
		}
		if err != nil {
			return err
		}
		first += uint64(len(reply.Entries))
	}
	return nil
}

// apply never saves the plan again. A signer that lacks it has been wiped since, and must not count as intact.
func (c *Command) apply(plan *Plan) error {
	var applying []topology.NodeID
	c.stopped = slices.DeleteFunc(c.stopped, func(a answer) bool {
		if a.Next.Name() == plan.Generation {
			applying = append(applying, a.node)
		}
		return a.Next.Name() == plan.Generation
	})
	c.release()
	for _, n := range applying {
		if _, err := c.call(n, Request{Step: Apply, Generation: plan.Generation}); err != nil {
			return err
		}
	}
	return nil
}

// release frees the nodes that have saved no plan. One that cannot be reached stays stopped until it restarts, as the status says.
func (c *Command) release() {
	for _, a := range c.stopped {
		if a.Next == nil {
			_, _ = c.call(a.node, Request{Step: Release})
		}
	}
	c.stopped = nil
}

func (c *Command) call(n topology.NodeID, req Request) (Reply, error) {
	req.Run = c.Seed | 1
	if n == outside {
		return c.readCopies(req)
	}
	reply, err := c.Call(n, req)
	if err != nil {
		return reply, fmt.Errorf("%v, at the step %q: %w", n, req.Step, err)
	}
	return reply, nil
}
