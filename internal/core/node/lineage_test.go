package node

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/call"
	"github.com/kestrel-odds/homeward/internal/core/generation"
	"github.com/kestrel-odds/homeward/internal/core/shard"
	"github.com/kestrel-odds/homeward/internal/core/shardlog"
)

// foundedRigs returns a cluster at rest, of a generation that differs with the seed.
func foundedRigs(t *testing.T, seed uint64) (c rigs) {
	nodes := []topology.NodeID{n1, n2, s1, s2, w1}
	cluster := newNodeRig(t, n1).cfg.cluster()
	plan := generation.Found(cluster, nil, generation.Occasion{Seed: seed})
	for _, id := range nodes {
		c = append(c, quiet(bootNodeRigOn(t, generation.Saved{Current: plan}.Write().State, id, 1)))
	}
	c.run(2 * time.Second)
	return c
}

func quiet(r *nodeRig) *nodeRig {
	clear(r.beats)
	return r
}

func emptyRig(t *testing.T, id topology.NodeID) *nodeRig {
	return quiet(bootNodeRigOn(t, nil, id, 1, func(cfg *Config) { cfg.Boot = 2 }))
}

func TestNodesOfTwoGenerationsExchangeOnlyThatFact(t *testing.T) {
	ours, theirs := foundedRigs(t, 1), foundedRigs(t, 2)
	stranger, before := theirs[1], theirs[1].replicas[0].Upkeep().Holding().End
	mixed := rigs{ours[0], stranger, ours[2], ours[3], ours[4]}
	mixed.run(2 * time.Second)
	ours[0].want("who is foreign", ours[0].status.Foreign, []Foreign{{n2, stranger.status.Plan.Generation}})
	ours[0].want("it counts as alive", ours[0].view.Of(n2).Alive, false)
	ours[0].want("how many it takes for foreign", len(stranger.status.Foreign), 4)
	ours[0].want("its log", stranger.replicas[0].Upkeep().Holding().End, before)
}

func TestWhichGenerationAnEmptyDiskTakes(t *testing.T) {
	ours, theirs := foundedRigs(t, 1), foundedRigs(t, 2)
	for name, c := range map[string]struct {
		heard []rigs // Each runs by itself, beside the empty node.
		want  topology.Generation
	}{
		"the owners'":                   {[]rigs{ours}, ours[0].status.Plan.Generation},
		"none, from a node that is not": {[]rigs{foundedRigs(t, 3)[4:]}, 0},
		"neither of two":                {[]rigs{foundedRigs(t, 4), theirs}, 0},
	} {
		r := emptyRig(t, n2)
		for range 2 * time.Second / tickEvery {
			r.turn(tickEvery)
			for _, side := range c.heard {
				side = slices.DeleteFunc(slices.Clone(side), func(other *nodeRig) bool { return other.cfg.Self == n2 })
				for _, from := range side {
					from.events.Packets = append(from.events.Packets, r.sent[from.cfg.Self]...)
					from.turn(tickEvery)
					for _, to := range append(slices.Clip(side), r) {
						to.events.Packets = append(to.events.Packets, from.sent[to.cfg.Self]...)
					}
					clear(from.sent)
				}
			}
			clear(r.sent)
		}
		r.want(name, r.status.Plan.Name(), c.want)
		r.want(name+": it has saved anything", r.store.saved != nil, c.want != 0)
		r.want(name+": it knows the cluster's tokens", r.published.Current, c.want != 0)
	}
}

// obey takes a step, and runs the node until that is done.
func (r *nodeRig) obey(req generation.Request) (reply generation.Reply, err error) {
	done := false
	r.Obey(req, func(got generation.Reply, outcome error) { reply, err, done = got, outcome, true })
	for !done {
		r.run(tickEvery)
	}
	return reply, err
}

func TestAStoppedOwnerTakesNoPartUntilItIsFreed(t *testing.T) {
	c := foundedRigs(t, 1)
	r := c[0]
	reply, err := r.obey(generation.Request{Step: generation.Stop, Run: 1})
	r.want("stopping", err, nil)
	r.send(call.Call{Request: someBet})
	c.run(2 * time.Second)
	r.want("its answer", r.replies[0].Answer.Code, call.Unavailable)
	r.want("its log", r.replicas[0].Upkeep().Holding().End, reply.Holdings[0].End)
	r.want("its neighbour owns", c[1].owned(), 1)

	_, err = r.obey(generation.Request{Step: generation.Release, Run: 1})
	c.run(time.Second)
	r.want("once it is freed", []any{err, r.status.Stopped, r.status.Ready}, []any{nil, false, true})
}

func TestANodeObeysOnlyTheRunThatStoppedItLastInThisBoot(t *testing.T) {
	r := emptyRig(t, n1)
	plan := generation.Found(r.cfg.cluster(), []generation.Signer{{Node: n1}}, generation.Occasion{})
	save := func(run uint64) error {
		_, err := r.obey(generation.Request{Step: generation.Save, Run: run, Plan: plan})
		return err
	}
	r.want("before any", save(1), errNotStoppedByRun)
	for run := range uint64(2) {
		_, err := r.obey(generation.Request{Step: generation.Stop, Run: 1 + run})
		r.want("stopping", err, nil)
	}
	r.want("the earlier", save(1), errNotStoppedByRun)
	r.want("the later", save(2), nil)

	r = quiet(bootNodeRigOn(t, r.store.saved, n1, 1))
	apply := generation.Request{Step: generation.Apply, Run: 2, Generation: plan.Generation}
	_, err := r.obey(apply)
	r.run(statusEvery)
	r.want("after a restart", []any{err, r.status.Stopped, strings.Contains(r.status.NotReady, "homeward found")}, []any{errNotStoppedByRun, true, true})

	_, stopping := r.obey(generation.Request{Step: generation.Stop, Run: 2})
	_, applying := r.obey(apply)
	r.want("once it is stopped again", errors.Join(stopping, applying), nil)
	defer func() {
		r.want("it ends with", recover(), ErrNewGeneration)
		r.want("its next boot is of", bootNodeRigOn(t, r.store.saved, n1, 1).lineage.Current.Name(), plan.Generation)
	}()
	r.run(2 * answerTime)
}

func TestANodeSavesNoPlanThatIsNotForItsDisk(t *testing.T) {
	r := newNodeRig(t, n1)
	signed := []generation.Signer{{Node: n1}}
	follows := func(p *generation.Plan) *generation.Plan {
		p.Parent = rigPlan.Generation
		return p
	}
	_, err := r.obey(generation.Request{Step: generation.Stop, Run: 1})
	r.want("stopping", err, nil)
	for name, plan := range map[string]*generation.Plan{
		"none":                          nil,
		"a founding over its ledger":    generation.Found(r.cfg.cluster(), signed, generation.Occasion{}),
		"another cluster's":             follows(generation.Found(generation.Cluster{ID: "other"}, signed, generation.Occasion{})),
		"one made from an earlier disk": follows(generation.Found(r.cfg.cluster(), []generation.Signer{{Node: n1, Incarnation: 5}}, generation.Occasion{})),
	} {
		_, err := r.obey(generation.Request{Step: generation.Save, Run: 1, Plan: plan})
		r.want(name, []any{err != nil, r.lineage.Next == nil}, "[true true]")
	}
}

// usedDisk has something in one shard, and no plan.
type usedDisk struct {
	Disk
	stored shardlog.Stored
}

func (usedDisk) PeerMarks() []byte { return nil }

func (d usedDisk) Stored(id topology.ShardID) (stored shardlog.Stored) {
	if id == topology.Shard(topology.South, 0) {
		return d.stored
	}
	return stored
}

// An earlier release's restore wrote entries before any state, and a repair may have kept only those.
func TestADiskWithAnyLogAndNoPlanIsFromBeforeThereWereGenerations(t *testing.T) {
	for name, stored := range map[string]shardlog.Stored{"nothing": {}, "a state": {State: []byte{1}}, "entries": {Last: 1}} {
		l, err := loadLineage(&Config{Cluster: "c", ShardsPerRegion: 1}, usedDisk{stored: stored}, new(Effects))
		if upgraded := l.Current.Name() == generation.OfUpgraded("c"); err != nil || upgraded != (name != "nothing") {
			t.Errorf("with %s, it has the plan %+v, %v", name, l.Current, err)
		}
	}
}

// An empty node saves its replicas' states if a peer says that its disk is old, and may crash before it has a plan.
func TestStatesOfThisReleaseMakeNoDiskAnUpgradedOne(t *testing.T) {
	stored := shardlog.Stored{State: shard.Restored(0, shardlog.Root).State}
	if l, err := loadLineage(&Config{Cluster: "c", ShardsPerRegion: 1}, usedDisk{stored: stored}, new(Effects)); err != nil || !l.empty() {
		t.Errorf("it has the plan %+v, %v", l.Current, err)
	}
}

func TestOnlyALogFromJustBeforeAPlanTakesItAgain(t *testing.T) {
	plan := func(name, parent topology.Generation) *generation.Plan {
		return &generation.Plan{Summary: generation.Summary{Generation: name, Parent: parent}}
	}
	state := func(current, next *generation.Plan) []byte {
		return generation.Saved{Current: current, Next: next}.Write().State
	}
	founded, first, second := plan(1, 0), plan(2, 1), plan(3, 2)
	for name, c := range map[string]struct {
		logged  []byte
		applied *generation.Plan
		takes   bool
	}{
		"in the midst of its founding": {state(nil, founded), founded, true},
		"before a salvage":             {state(founded, nil), first, true},
		"before there were plans":      {nil, plan(4, generation.OfUpgraded("c")), true},
		"emptied":                      {nil, founded, false},
		"before two salvages":          {state(founded, nil), second, false},
		"with a later plan saved":      {state(first, second), first, false},
		"with a later plan applied":    {state(second, nil), first, false},
	} {
		marks := (&neighbors{plan: state(c.applied, nil)}).encodeMarks()
		if takes := string(RecallPlan(c.logged, marks, "c")) != string(c.logged); takes != c.takes {
			t.Errorf("a log %s takes the plan: %v", name, takes)
		}
	}
}

// repairedDisk has no log but for generation.Slot, and has a copy of a plan among its marks.
type repairedDisk struct {
	Disk
	logged, marks []byte
}

func (d *repairedDisk) PeerMarks() []byte { return d.marks }

func (d *repairedDisk) Stored(id topology.ShardID) (stored shardlog.Stored) {
	if id == generation.Slot {
		stored.State = d.logged
	}
	return stored
}

func TestACopyThatABootPassedOverUndoesNoLaterStep(t *testing.T) {
	plan := func(name, parent topology.Generation) *generation.Plan {
		return &generation.Plan{Summary: generation.Summary{Generation: name, Parent: parent}}
	}
	founded, salvaged := plan(1, 0), plan(2, 1)
	for name, c := range map[string]struct {
		copied *generation.Plan
		step   generation.Saved
	}{
		"saves a salvage's plan":  {founded, generation.Saved{Next: salvaged}},
		"saves another founding":  {founded, generation.Saved{Next: plan(3, 0)}},
		"joins the copy's parent": {salvaged, generation.Saved{Current: founded, Joined: true}},
	} {
		disk := &repairedDisk{marks: (&neighbors{plan: generation.Saved{Current: c.copied}.Write().State}).encodeMarks()}
		for boot := range 3 {
			out := new(Effects)
			l, err := loadLineage(&Config{Cluster: "c", ShardsPerRegion: 1}, disk, out)
			if err != nil {
				t.Fatal(err)
			}
			if undone := l.Current.Name() != c.step.Current.Name() || l.Next.Name() != c.step.Next.Name(); boot > 0 && undone {
				t.Errorf("an emptied node %s, and boots in %v with %v saved", name, l.Current.Name(), l.Next.Name())
			}
			l.save(c.step)
			disk.logged = out.Writes[len(out.Writes)-1].State
		}
	}
}
