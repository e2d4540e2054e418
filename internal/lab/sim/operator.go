package sim

import (
	"errors"
	"slices"
	"strconv"
	"time"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/generation"
	"github.com/kestrel-odds/homeward/internal/core/lease"
	"github.com/kestrel-odds/homeward/internal/core/node"
	"github.com/kestrel-odds/homeward/internal/core/registry"
	"github.com/kestrel-odds/homeward/internal/core/shard"
	"github.com/kestrel-odds/homeward/internal/survey"
)

// operatorTimeout is how long an operator waits for one node before asking another.
// The first may still make the change later.
const operatorTimeout = 2 * time.Second

// operator changes the cluster, by the same commands as a real one. Several of its
// changes may be under way at once.
type operator struct {
	*cluster
	joining  []topology.NodeID // Started, and not yet added.
	changing int               // Changes that it has yet to hear the outcome of.
	tokens   int               // How many it has created.
	advice   advice
	claims   claims

	// beforeStep, unless nil, may disturb a found or a salvage.
	beforeStep func(*run, *machine, generation.Step)
	// logsOnly has a salvage give up the volumes that rebuilds have copied, as it must if they cannot be read.
	logsOnly bool
	refusal  error // What the last salvage asked to have given up.
}

// listed returns the nodes in the operator's copy of the configuration file.
func (o *operator) listed() []topology.NodeID {
	if !o.tidyFiles {
		return slices.Concat(o.founding.Nodes, ids(o.installed))
	}
	return append(o.registry.NodesIn(registry.Active, registry.Draining), o.joining...)
}

func (c *cluster) members() []*machine { return c.where((*machine).member) }

func (n *machine) member() bool { return n.cluster.registry.Node(n.id).State != registry.Removed }
func (n *machine) active() bool { return n.cluster.registry.Node(n.id).State == registry.Active }

// ask has one node make a change.
func (o *operator) ask(n *machine, change registry.Change, then func(error)) {
	o.logf("an operator asks %v for: %s %s", n.id, change.Kind, change.Subject())
	o.client.command(n, string(change.Kind), func(core *node.Node, done func(error)) { core.Amend(change, done) }, func(err error) {
		if err == nil {
			n.sawAmended(n, change)
		}
		o.after(0, func() { then(err) })
	})
}

// amend asks one member after another for a change, until one makes it or refuses.
func (o *operator) amend(change registry.Change, then func(made bool)) {
	o.changing++
	over, attempts := false, 0
	var try func()
	try = func() {
		attempts++
		attempt := attempts
		again := func() {
			if !over && attempt == attempts {
				try()
			}
		}
		o.after(operatorTimeout, again)
		o.ask(pick(o.dice, o.members()...), change, func(err error) {
			if err != nil && !errors.Is(err, registry.ErrRefused) {
				o.after(100*ms, again)
			} else if !over {
				over = true
				o.changing--
				then(err == nil)
			}
		})
	}
	try()
}

// add starts a machine, and makes it a member. One that was drained or removed comes
// back with whatever its disk holds.
func (o *operator) add(n *machine, then func(made bool)) {
	o.joining = append(o.joining, n.id)
	if n.replicas == nil {
		o.install(n)
	}
	address := addressOf(n.id)
	o.amend(registry.Change{Kind: registry.NodeAdded, Node: registry.Node{ID: n.id, URL: address.URL, PeerAddress: address.Peer}}, func(made bool) {
		i := slices.Index(o.joining, n.id)
		o.joining = slices.Delete(o.joining, i, i+1)
		then(made)
	})
}

func (o *operator) drain(n *machine, then func(made bool)) {
	o.amend(registry.Change{Kind: registry.NodeDrained, Node: registry.Node{ID: n.id}}, then)
}

// remove is refused until every shard has left the node.
func (o *operator) remove(n *machine, then func(made bool)) {
	o.amend(registry.Change{Kind: registry.NodeRemoved, Node: registry.Node{ID: n.id}}, then)
}

// standby returns a machine of a site that is not in service, or nil.
func (o *operator) standby(site topology.Site) *machine {
	for _, n := range o.nodes {
		if n.id.Site() == site && !n.active() {
			return n
		}
	}
	return nil
}

// replace adds another machine to a node's site, if there is one left, and drains the node.
func (o *operator) replace(old *machine, then func(made bool)) {
	if standby := o.standby(old.id.Site()); standby != nil {
		o.add(standby, func(bool) { o.drain(old, then) })
	} else {
		o.drain(old, then)
	}
}

// empty has a region own nothing, or with false own its shards again.
func (o *operator) empty(region topology.Site, emptied bool, then func(made bool)) {
	change := registry.Change{Kind: registry.RegionReturned, Region: region}
	if emptied {
		change.Kind = registry.RegionEmptied
	}
	o.amend(change, then)
}

// leakToken creates a token, and revokes it. It asks for each token only once: a second
// attempt that was slow could create it again after it had been revoked.
func (o *operator) leakToken() {
	o.tokens++
	token := registry.Token{Name: "t" + strconv.Itoa(o.tokens), Role: "bettor"}
	o.ask(pick(o.dice, o.members()...), registry.Change{Kind: registry.TokenCreated, Token: token}, func(err error) {
		if err == nil {
			o.amend(registry.Change{Kind: registry.TokenRevoked, Token: token}, func(bool) {})
		}
	})
}

// confirm does what the gateway does before it trusts the registry with something that matters.
func (o *operator) confirm(n *machine, then func(error)) {
	known, in := n.registryKnowledge, n.history
	o.client.command(n, "confirm the registry", (*node.Node).ConfirmRegistry, func(err error) {
		if err == nil && n.history == in { // Otherwise it was empty, and has joined another generation since.
			n.sawConfirmed(n, known)
		}
		then(err)
	})
}

// recoverWithout tells the remaining nodes to go on without some others. A node that is
// named for its lost data is told too.
func (o *operator) recoverWithout(lost []*machine) {
	remains := func(n *machine) bool {
		return n.member() && (!slices.Contains(lost, n) || slices.ContainsFunc(n.replicas, (*replica).lostData))
	}
	o.permit(ids(slices.DeleteFunc(slices.Clone(lost), func(n *machine) bool { return !n.member() })), o.where(remains))
}

func (o *operator) permit(without []topology.NodeID, told []*machine) {
	o.logf("an operator recovers without %v", without)
	for _, n := range told {
		o.client.command(n, "recover", func(core *node.Node, done func(error)) {
			core.Recover(lease.Permission{Without: without})
			done(nil)
		}, func(error) {})
	}
}

// lostData reports whether the replica is up, and knows that it has.
func (r *replica) lostData() bool { return r.up() && r.core().Status().Amnesiac }

// attend is an operator who has started every node, and does as the status then asks.
// That may be asked only where the referee finds no safe majority, and must never lose a record.
func (o *operator) attend() {
	members := o.members()
	if slices.ContainsFunc(members, func(n *machine) bool { return !n.up() }) {
		return // One has stopped by itself, and will be started again.
	}
	// A repair may have taken a disk back to the midst of the founding, or a second run of that may have died after stopping a node.
	midCommand := func(n *machine) bool {
		return n.disk.plans.Current == nil && n.disk.plans.Next != nil || n.process.host.Status().Stopped
	}
	if slices.ContainsFunc(members, midCommand) {
		if seen := o.survey(members); seen.Remedy().Action == survey.Found || seen.Remedy().Action == survey.Restart {
			if seen.Remedy().Action == survey.Found {
				o.reach(FoundRunAgain)
			}
			o.takeStep(seen, seen.Remedy())
			return
		}
	}
	o.judgeAdvice(members)
	var lost []*machine
	for _, ref := range o.referees {
		if o.now-ref.ledAt < time.Second { // It may only be between owners.
			continue
		}
		for _, n := range members {
			lost = append(lost, n.replica(ref.shard).asksToRecoverWithout()...)
		}
	}
	if len(lost) > 0 { // Replicas may differ on who votes. The status names them all, since each permission replaces the last.
		o.reach(OperatorNeeded)
		o.recoverWithout(o.where(func(n *machine) bool { return slices.Contains(lost, n) }))
	}
}

// asksToRecoverWithout returns the voters that have lost their data, if the replica's status calls for recover.
func (r *replica) asksToRecoverWithout() []*machine {
	st, id := r.core().Status(), r.referee.shard
	if st.Wait.Cure != shard.CureRecover {
		return nil
	}
	r.referee.checkOperatorNeeded(r.String() + " says: " + st.Waiting)
	lost := r.where(func(n *machine) bool { return st.Members.IsVoter(n.id) && n.replica(id).lostData() })
	if !slices.ContainsFunc(lost, func(n *machine) bool { return n.diskLied || !n.replica(id).steady }) {
		r.fail("progress once faults end", "%v asks for an operator, and no voter's disk has been bad: %s", r, st.Waiting)
	}
	return lost
}
