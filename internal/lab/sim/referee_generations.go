package sim

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"path"
	"slices"

	"github.com/kestrel-odds/homeward/internal/base/invariant"
	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/generation"
	"github.com/kestrel-odds/homeward/internal/core/node"
	"github.com/kestrel-odds/homeward/internal/core/registry"
	"github.com/kestrel-odds/homeward/internal/core/schema"
	"github.com/kestrel-odds/homeward/internal/core/shardlog"
	"github.com/kestrel-odds/homeward/internal/storage/volume"
)

// This file has what the referee requires of generations: of the plan that begins one, and of the disks and frames that belong to it.

const (
	neverMix     = "generations never mix"
	salvageKeeps = "a salvage keeps all that its disks hold"
)

// savedPlans is what a disk says of generations. It is decoded only when it changes.
type savedPlans struct {
	generation.Saved
	state []byte
}

func (s *savedPlans) see(state []byte) {
	if bytes.Equal(state, s.state) {
		return
	}
	if *s = (savedPlans{state: state}); state != nil {
		var err error
		s.Saved, err = generation.DecodeSaved(state)
		invariant.Must(err)
	}
}

// followDisk gives a stopped machine to the referees of the generation that its next boot will find. An empty one stays where it was.
func (n *machine) followDisk() {
	if plan := n.disk.plans.Current; plan != nil && plan.Generation != n.plan.Name() {
		n.join(n.histories[plan.Generation])
	}
}

// sawPlansWritten lets a node change its generation in only two ways: it applies a plan
// that every signer has saved, or it has none, and takes one from an owner.
func (p *process) sawPlansWritten(state []byte) {
	saved, err := generation.DecodeSaved(state)
	invariant.Must(err)
	if p.disk.rottenTail != "" { // See lookAtDisk.
		defer p.disk.plans.see(state)
		p.everSaved[saved.Next.Name()] = true
	}
	h := p.histories[saved.Current.Name()]
	holdsEntries := slices.ContainsFunc(p.replicas, func(r *replica) bool { return r.written.last() > 0 })
	if saved.Current == nil && saved.Next != nil && saved.Next.Kind == generation.KindSalvaged && !holdsEntries {
		p.moveTo(p.histories[saved.Next.Parent]) // It may be given a witness's tail.
	}
	switch {
	case saved.Current.Name() == p.generation:
	case h == nil:
		p.fail(neverMix, "%v takes generation %v, to which no operator has agreed", p.id, saved.Current.Name())
	case p.disk.plans.Next.Name() == saved.Current.Name() && !saved.Joined:
		for _, signer := range h.plan.Signers {
			if !p.node(signer.Node).everSaved[h.plan.Generation] {
				p.fail("every node saves a plan before any applies it", "%v applies %v, which %v has not saved", p.id, h.plan.Generation, signer.Node)
			}
		}
	case p.generation != 0 || !saved.Joined || holdsEntries:
		p.fail(neverMix, "%v leaves generation %v for %v, whose plan it has not saved", p.id, p.generation, h.plan.Generation)
	default:
		p.enter(h)
	}
}

// enter is for a process that began on an empty disk.
func (p *process) enter(h *history) {
	p.generation, p.generationOf[p.boot] = h.plan.Generation, h.plan.Generation
	if h != p.history {
		p.reach(JoinedAGeneration)
	}
	p.moveTo(h)
}

// moveTo gives a process that holds no entries to the referees of a generation.
func (p *process) moveTo(h *history) {
	if h == p.history {
		return
	}
	p.join(h)
	for _, r := range p.replicas {
		r.synced, r.written, r.loss, r.epoch = image{}, image{}, lostForGood, 0
	}
	for _, c := range p.unanswered() { // They are in its inbox.
		if c.referee != nil {
			c.referee = h.referees[p.slot(c.referee.shard)]
			c.referee.sawCall(c)
		}
	}
}

// isForeign reports whether a frame's sender booted into another generation than the process. Neither may be empty.
func (p *process) isForeign(f *node.Frame) bool {
	theirs := p.generationOf[f.From.Boot]
	return theirs != 0 && p.generation != 0 && theirs != p.generation
}

// checkNotBorrowed is for an entry that is new to a generation.
func (ref *referee) checkNotBorrowed(r *replica, e shardlog.Entry) {
	for _, h := range ref.histories {
		if bytes.Equal(h.referees[ref.slot(ref.shard)].entries[e.Point].data, e.Data) {
			ref.fail(neverMix, "%v has entry %v of another generation", r, e.Point)
		}
	}
}

// checkLink requires each entry to hold the hash of its parent's hash and of its own point and content.
func (ref *referee) checkLink(r *replica, prev shardlog.Point, e shardlog.Entry) {
	parent := shardlog.Root.Hash[:]
	if w, ok := ref.entries[prev]; ok {
		parent = w.data[1:entryHeader]
	} else if prev.Index > 0 {
		return // It was sent before it was written, and the entry before it never left.
	}
	if len(e.Data) < entryHeader {
		ref.fail("the log is a chain", "%v makes entry %v with no hash", r, e.Point)
		return
	}
	linked := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(slices.Clone(parent), e.Index), uint64(e.Epoch))
	if sum := sha256.Sum256(append(append(linked, kindOfEntry(e.Data)), e.Data[entryHeader:]...)); !bytes.Equal(sum[:], e.Data[1:entryHeader]) {
		ref.fail("the log is a chain", "%v makes entry %v, whose hash does not follow from %v", r, e.Point, prev)
	}
}

// checkReplaced is for a write that drops a replica's entries from an index on. Only a tail that was never committed may go.
func (ref *referee) checkReplaced(r *replica, w *shardlog.Write) {
	if len(ref.shown) == 0 {
		return
	}
	committed := ref.chain(ref.shown[len(ref.shown)-1].Point)
	for index := w.Entries[0].Index; index <= r.written.last(); index++ {
		old := r.written.point(index)
		if committed[old] && !slices.ContainsFunc(w.Entries, func(e shardlog.Entry) bool { return e.Point == old }) && w.Entries[len(w.Entries)-1].Epoch >= ref.shownIn(old) {
			ref.fail("nothing committed is given up", "%v replaces entry %v", r, old)
		}
	}
}

// shownIn returns the epoch in which a committed entry, or a later one, was first shown. Until then it may rightly have been replaced.
func (ref *referee) shownIn(p shardlog.Point) (epoch topology.Epoch) {
	return ref.shown[slices.IndexFunc(ref.shown, func(s shown) bool { return s.Index >= p.Index })].in
}

// checkStartsHalted requires that a salvaged shard accepts no bet before an operator has asked it to.
func (ref *referee) checkStartsHalted(r *replica, rec *schema.Record) {
	if !ref.inherits() || rec.Epoch < ref.plan.Epoch || rec.Kind() != schema.KindBet {
		return
	}
	if ref.keys[schema.HaltRequest(schema.Resume, ref.shard, ref.plan.Halt).Key].has(schema.Resume) {
		return
	}
	if ref.reach(BetMetASalvage); rec.Outcome == schema.Accepted {
		ref.fail("a salvage starts halted", "%v shows %+v", r, *rec)
	}
}

// stoppedDisk is what a node held as a salvage stopped it.
type stoppedDisk struct {
	*history // Nil if it was empty.
	logs     []stoppedLog
}

type stoppedLog struct {
	image
	node      topology.NodeID
	committed uint64 // As far as the node knew. Its disk may lag in that.
	copied    uint64 // The last entry in its volumes, which a replica that has skipped holds apart from its log.
	hasStubs  bool
}

func (n *machine) asStopped() (d stoppedDisk) {
	if n.process.generation != 0 {
		d.history = n.history
	}
	for _, r := range n.replicas {
		st := r.core().Status()
		log := stoppedLog{image: r.synced, node: n.id, committed: max(st.Committed, st.Applied)}
		if n.id.Site().IsRegion() && r.synced.base.Index > 0 {
			log.copied = n.process.host.Disk.Copied(r.core().ID())
			log.hasStubs = slices.ContainsFunc(n.disk.fs.Files(path.Join(volumesDir, volume.Folder(r.core().ID()))), func(file string) bool { return path.Ext(file) == ".stub" })
		}
		d.logs = append(d.logs, log)
	}
	return d
}

// checkUnchanged is for a node that has just saved a plan, which was made from what it held.
func (n *machine) checkUnchanged(since stoppedDisk) {
	for slot, r := range n.replicas {
		if was := since.logs[slot].end(); r.written.end() != was {
			n.fail(salvageKeeps, "%v saves a plan that was made when its log ended at %v, and it ends at %v", r, was, r.written.end())
		}
	}
}

// checkPlan holds a salvage's plan against the disks of its signers.
func (c *cluster) checkPlan(plan *generation.Plan, found generation.Survey, token registry.Token, stopped map[topology.NodeID]stoppedDisk) {
	parent := c.histories[plan.Parent]
	if !slices.Equal(plan.Registry.Tokens, []registry.Token{token}) {
		c.fail("tokens belong to a generation", "generation %v begins with %v", plan.Generation, plan.Registry.Tokens)
	}
	for slot, ref := range parent.referees {
		var logs []stoppedLog
		for _, signer := range plan.Signers {
			switch d := stopped[signer.Node]; d.history {
			case nil:
			case parent:
				logs = append(logs, ref.withoutCutOff(d.logs[slot]))
			default:
				c.fail(neverMix, "%v is of %v, and signs a plan that descends from %v", signer.Node, d.plan.Name(), plan.Parent)
			}
		}
		ref.checkKept(plan.Shards[slot].End.Point, logs, found.CutOff)
	}
}

// withoutCutOff leaves out what the generation's own salvage cut off. An operator has been told that it is lost, so it must not return.
func (ref *referee) withoutCutOff(log stoppedLog) stoppedLog {
	log.entries = slices.DeleteFunc(slices.Clone(log.entries), func(e shardlog.Entry) bool { return e.Epoch < ref.plan.Epoch && !ref.inherited[e.Point] })
	return log
}

// checkKept requires that the log which ends at end is on the disks, that it has every committed entry which they can
// supply, and that whatever else they hold is handed to the operator.
//
// One committed entry may be missed: that which a disk holds without knowing it, beside another disk's entry of a later epoch.
// Nothing that is left can tell that from a deposed owner's tail, so it is only among what is cut off.
func (ref *referee) checkKept(end shardlog.Point, disks []stoppedLog, cutOff []generation.CutOff) {
	supplied := ref.supplied(disks, end)
	if !supplied[end] {
		ref.fail(salvageKeeps, "the plan ends %v at %v, which the disks cannot supply", ref.shard, end)
		return
	}
	kept := ref.chain(end)
	for _, r := range disks {
		for _, e := range r.entries {
			handedOver := func(cut generation.CutOff) bool {
				return cut.Shard == ref.shard && cut.Node == r.node && cut.First <= e.Index && e.Index <= cut.Last
			}
			knownCommitted, extends := e.Index <= r.committed, ref.entries[e.Point].prev == end
			switch {
			case kept[e.Point]:
			case supplied[e.Point] && (knownCommitted || extends || precedes(end, e.Point) && !ref.losesCommitted(e.Point, kept, disks)):
				ref.fail(salvageKeeps, "the plan ends %v at %v, and %v has entry %v", ref.shard, end, r.node, e.Point)
			case !slices.ContainsFunc(cutOff, handedOver):
				ref.fail(salvageKeeps, "the plan drops entry %v of %v, and does not hand it to the operator", e.Point, r.node)
			}
		}
	}
}

// losesCommitted reports whether the log that ends at a point lacks an entry of the kept one that some disk knows to be committed.
func (ref *referee) losesCommitted(end shardlog.Point, kept map[shardlog.Point]bool, disks []stoppedLog) bool {
	other := ref.chain(end)
	return slices.ContainsFunc(disks, func(r stoppedLog) bool {
		committed := r.before(r.committed + 1)
		return kept[committed] && !other[committed]
	})
}

// supplied returns the points at which a log could end that is made of these disks' entries, with no gap.
// Copied volumes may have rotted, so they count only as far as the log that is kept. judgedCopies requires the sound ones.
func (ref *referee) supplied(disks []stoppedLog, kept shardlog.Point) map[shardlog.Point]bool {
	var held []shardlog.Point
	for _, r := range disks {
		for p := kept; r.copied > 0 && p.Index > 0; p = ref.entries[p].prev {
			if p.Index <= r.copied {
				held = append(held, p)
			}
		}
		for _, e := range r.entries {
			held = append(held, e.Point)
		}
	}
	slices.SortFunc(held, func(a, b shardlog.Point) int { return cmp.Compare(a.Index, b.Index) })
	supplied := map[shardlog.Point]bool{{}: true}
	for _, p := range held {
		supplied[p] = supplied[ref.entries[p].prev]
	}
	return supplied
}
