package sim

import (
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/kestrel-odds/homeward/internal/base/invariant"
	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/generation"
	"github.com/kestrel-odds/homeward/internal/core/ledger"
	"github.com/kestrel-odds/homeward/internal/core/node"
	"github.com/kestrel-odds/homeward/internal/core/registry"
	"github.com/kestrel-odds/homeward/internal/core/schema"
	"github.com/kestrel-odds/homeward/internal/core/shardlog"
)

// The operator runs homeward found and homeward salvage by the commands' own code. That is sequential, so each of its calls
// lets the world run until the answer has come. It must therefore be called from a plot or a story, and not from the agenda.

// stepTimeout is how long a command waits for a node to obey.
const stepTimeout = 5 * time.Second

var (
	errTimedOut = errors.New("the node has not answered")
	errQuit     = errors.New("the command has died")
)

// run is one run of a command.
type run struct {
	*operator
	generation.Command
	stopped map[topology.NodeID]stoppedDisk
	dead    bool // It makes no more calls, not even to free the nodes.
	// cutOff counts the entries that the plan cuts off, and that Keep has yet to be given.
	cutOff uint64
}

func (o *operator) newRun(nodes []*machine, without []topology.NodeID) *run {
	r := &run{operator: o, stopped: map[topology.NodeID]stoppedDisk{}}
	seed := o.Uint64()
	token := registry.Token{Name: fmt.Sprintf("admin-%x", seed), Role: registry.Admin, Hash: fmt.Sprintf("%064x", seed)}
	r.Command = generation.Command{
		Occasion: generation.Occasion{At: o.wallAt(o.now), By: "operator", Seed: seed, Token: token},
		Nodes:    ids(nodes), Without: without, Call: r.call, Agree: r.agree, Keep: r.keep, OpenCopies: r.openCopies,
	}
	return r
}

// call passes the request and its reply through their encoding, as the API does.
func (r *run) call(id topology.NodeID, req generation.Request) (reply generation.Reply, err error) {
	n := r.node(id)
	if r.beforeStep != nil && !r.dead {
		r.beforeStep(r, n, req.Step)
	}
	if r.dead || r.violation != nil {
		return reply, errQuit
	}
	if req.Step == generation.Save && r.cutOff > 0 {
		r.fail(salvageKeeps, "a plan is saved, and %d entries that it cuts off have not been handed over", r.cutOff)
	}
	var got generation.Reply
	answered, outcome := false, errTimedOut
	r.client.command(n, string(req.Step), func(core *node.Node, done func(error)) {
		core.Obey(recoded(req), func(reply generation.Reply, err error) {
			got = recoded(reply)
			if err == nil && req.Step == generation.Stop {
				r.stopped[id] = n.asStopped()
			} else if err == nil && req.Step == generation.Save {
				n.checkUnchanged(r.stopped[id])
			}
			done(err)
		})
	}, func(err error) { answered, outcome = true, err })
	for end := r.now + stepTimeout; !answered && r.now < end && r.violation == nil; {
		r.runFor(ms)
	}
	return got, outcome
}

func recoded[T any](v T) (decoded T) {
	encoded, err := json.Marshal(v)
	invariant.Must(errors.Join(err, json.Unmarshal(encoded, &decoded)))
	return decoded
}

func (r *run) agree(plan *generation.Plan, found generation.Survey) error {
	r.logf("an operator agrees to generation %v, after %v: %+v, cutting off %+v", plan.Generation, plan.Parent, plan.Shards, found.CutOff)
	if plan.Kind == generation.KindSalvaged {
		r.checkPlan(plan, found, r.Token, r.stopped)
	}
	for _, cut := range found.CutOff {
		r.reach(TailCutOff)
		r.cutOff += cut.Last - cut.First + 1
	}
	newHistory(r.cluster, plan).namedHoles = found.Unreadable
	return nil
}

func (r *run) keep(_ generation.CutOff, entries []shardlog.Entry) error {
	r.cutOff -= uint64(len(entries))
	return nil
}

// found runs homeward found until every founder has a ledger.
func (o *operator) found() {
	const attempts = 20
	unfounded := func(n *machine) bool { return !n.up() || n.process.generation == 0 }
	for range attempts {
		for _, n := range o.installed {
			n.start()
		}
		_, err := o.newRun(o.installed, nil).Found()
		o.logf("homeward found ends with %v", err)
		for end := o.now + time.Second; len(o.where(unfounded)) > 0 && o.now < end && o.violation == nil; {
			o.runFor(ms)
		}
		if len(o.where(unfounded)) == 0 {
			o.history = o.installed[0].history
			for _, n := range o.installed { // No later fault undoes the founding.
				n.disk.copies = []diskCopy{n.copyDisk()}
			}
			return
		}
	}
	o.fail("found can be run again", "after %d runs, %v have no ledger", attempts, ids(o.where(unfounded)))
}

// salvage runs homeward salvage, for an operator who reaches only some nodes.
func (o *operator) salvage(reached []*machine, without []topology.NodeID) error {
	o.logf("an operator salvages among %v, without %v", ids(reached), without)
	r := o.newRun(reached, without)
	plan, err := r.Salvage()
	o.logf("homeward salvage ends with %v", err)
	if _, ok := errors.AsType[*generation.ConflictError](err); ok {
		o.fail("a salvage finds no second ledger where there is none", "%v", err)
	}
	if err != nil {
		return err
	}
	o.reach(Salvaged)
	o.history = o.histories[plan.Generation]
	if slices.ContainsFunc(o.referees, func(ref *referee) bool { return ref.givesUp }) {
		o.reach(RecordGivenUp)
	}
	if o.customers != nil {
		o.customers.retryRush()
	}
	if plan.Seed != r.Seed {
		o.reach(SalvageFinished)
	}
	return nil
}

// salvageAmong is salvage by an operator who asks nobody, and gives up every node that is out of reach.
func (o *operator) salvageAmong(reached []*machine) error {
	reached = slices.DeleteFunc(slices.Clone(reached), func(n *machine) bool { return !n.up() })
	return o.salvage(reached, ids(o.allBut(reached)))
}

// reopen ends the halts and the holds on funds that salvages have begun, in each shard that has an owner. It reports whether there were none.
func (o *operator) reopen() (none bool) {
	none = true
	for _, ref := range o.referees {
		for _, owner := range ref.leaders() {
			st := owner.core().Status()
			none = none && st.Applied >= ref.opening.Index
			if st.FundsOnHold {
				o.client.call(owner.machine, schema.ResumeFundsRequest(ref.shard, ref.plan.Generation), nil)
			}
			none = none && !st.Reconciling && !st.FundsOnHold
			for _, halt := range st.Halts {
				if halt.AskedBy == ledger.OpenedBy {
					none = false
					o.client.call(owner.machine, schema.HaltRequest(schema.Resume, ref.shard, halt.ID), nil)
				}
			}
		}
	}
	return none
}
