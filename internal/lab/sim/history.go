package sim

import (
	"maps"
	"slices"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/generation"
	"github.com/kestrel-odds/homeward/internal/core/ledger"
	"github.com/kestrel-odds/homeward/internal/core/registry"
	"github.com/kestrel-odds/homeward/internal/core/schema"
	"github.com/kestrel-odds/homeward/internal/core/shardlog"
)

// history is what the referee knows of one generation. Several may run at once, each on its own machines, and each is held
// to every promise by itself. So nothing is ever written off: a salvage only begins another history, with what its plan keeps.
type history struct {
	world    *cluster
	plan     *generation.Plan   // Nil before the cluster is founded.
	referees []*referee         // One for each shard.
	registry *registry.Registry // The newest that any node has.
	registryKnowledge

	namedHoles []generation.Hole // Its salvage warned the operator that these have rotted on every remaining disk.
}

// newHistory is called once an operator has agreed to a plan. The nodes that make it are stopped, so what it keeps is fixed.
func newHistory(c *cluster, plan *generation.Plan) *history {
	h := &history{world: c, plan: plan}
	for slot, id := range c.shards {
		ref := newReferee(h, id)
		if h.inherits() {
			ref.inherit(c.histories[plan.Parent].referees[slot], plan.Shards[slot])
		}
		h.referees = append(h.referees, ref)
	}
	if plan == nil {
		h.sawRegistry(registry.Founding(clusterName, c.founding.Nodes))
	} else {
		h.sawRegistry(plan.Registry)
	}
	c.histories[plan.Name()] = h
	return h
}

func (h *history) inherits() bool { return h.plan != nil && h.plan.Kind == generation.KindSalvaged }

func (h *history) signedBy(id topology.NodeID) bool {
	return h.plan != nil && slices.ContainsFunc(h.plan.Signers, func(s generation.Signer) bool { return s.Node == id })
}

// refereeOf returns the referee of a market's shard, or a funded account's.
func (h *history) refereeOf(book string) *referee {
	id, _ := topology.ShardOf(book, h.world.shardsPerRegion)
	return h.referees[h.world.slot(id)]
}

// join has a history's referees watch the machine. One that they have watched before is back on an old or an empty disk.
func (n *machine) join(h *history) {
	n.history, n.replicas, n.actedOn = h, nil, nil
	for _, ref := range h.referees {
		i := slices.IndexFunc(ref.replicas, func(r *replica) bool { return r.machine == n })
		if i < 0 {
			i, ref.replicas = len(ref.replicas), append(ref.replicas, newReplica(n, ref))
		} else {
			ref.replicas[i].noteLoss()
		}
		n.replicas = append(n.replicas, ref.replicas[i])
	}
}

// inherit takes over the log that a salvage keeps, and what clients were told of it. They may be told anything else anew.
func (ref *referee) inherit(parent *referee, plan generation.ShardPlan) {
	ref.founders = plan.Voters
	ref.members = ref.membershipAt(shardlog.Point{})
	for p, w := range parent.entries { // The disks may hold more than is kept, until Raft has replaced it.
		ref.entries[p] = written{data: w.data, prev: w.prev, members: ref.members}
	}
	ref.start, ref.parent, ref.inherited = plan, parent, parent.chain(plan.End.Point)
	for d, p := range parent.homes {
		if ref.inherited[p] {
			ref.homes[d] = p
		}
	}
	opening := shardlog.Link(plan.End, ref.plan.Epoch, ledger.Opening(ref.shard, ref.plan.Halt, ref.plan.Leap, ref.plan.At))
	ref.entries[opening.Point] = written{data: opening.Data, prev: plan.End.Point, members: ref.members}
	ref.noteRecords(opening)
	ref.opening, ref.shown = opening.Point, []shown{{Point: opening.Point}}
	if ref.funds {
		ref.followMoney(opening.Point)
	}
	ref.inheritKnowledge(parent)
}

func (ref *referee) inheritKnowledge(parent *referee) {
	isKept := func(rec *schema.Record) bool {
		_, ok := ref.homes[decision{rec.Key, rec.Epoch}]
		return ok
	}
	ref.sentHalts = parent.sentHalts || parent.inherits()
	for id, earlier := range parent.markets {
		m := ref.market(id)
		for position, rec := range earlier.records {
			if isKept(rec) {
				m.records[position], m.newest = rec, max(m.newest, position)
			} else {
				ref.givesUp = true
			}
		}
		m.views = slices.DeleteFunc(slices.Clone(earlier.views), func(v seenView) bool { return v.Position > m.newest })
	}
	for account, position := range parent.accounts {
		ref.accounts[account] = min(position, uint64(len(ref.money.statements[account].entries())))
	}
	ref.keys = maps.Clone(parent.keys)
	for id, earlier := range ref.keys {
		key := &keyStory{sent: slices.Clone(earlier.sent), floor: min(earlier.floor, ref.newestIn(id)), sentAt: earlier.sentAt}
		if earlier.record != nil && isKept(earlier.record) {
			key.record = earlier.record
		}
		ref.keys[id] = key
	}
}

// chain returns the entries of the log that ends at a point.
func (ref *referee) chain(end shardlog.Point) map[shardlog.Point]bool {
	points := map[shardlog.Point]bool{}
	for p := end; p.Index > 0; p = ref.entries[p].prev {
		points[p] = true
	}
	return points
}
