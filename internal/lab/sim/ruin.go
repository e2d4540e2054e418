package sim

import (
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/kestrel-odds/homeward/internal/base/invariant"
	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/lease"
	"github.com/kestrel-odds/homeward/internal/core/node"
	"github.com/kestrel-odds/homeward/internal/survey"
)

// ruin goes further beyond the fault model than disaster does. While nodes are being replaced, two sites go
// bad at once: their disks are wiped or rolled back, or one of them dies. The operator knows nothing but what
// homeward status says, and does that. Every shard must come back, and only those that recover listed may lose anything.
//
// The third site runs on, and has seen the disks get past the copies that they go back to. A rollback
// that nobody can notice loses bets in silence, as docs/promises.md says.
func (s *storm) ruin() {
	sites := slices.Clone(allSites)
	s.Shuffle(len(sites), func(i, j int) { sites[i], sites[j] = sites[j], sites[i] })
	survivors, ruined := s.site(sites[0]), sites[1:]

	earlier := map[*machine]diskCopy{}
	for _, n := range s.installed {
		earlier[n] = n.copyDisk()
	}
	s.runFor(s.upTo(time.Second))
	for _, ref := range s.referees {
		ref.spared = true
	}
	for _, n := range s.installed { // So that each disk has moved on, however light the load.
		s.kill(n)
		n.start()
		s.requireEveryVoter()
	}
	s.runFor(time.Second)

	for range s.IntN(3) {
		s.replaceNode(pick(s.dice, s.installed...))
		s.runFor(s.between(10*ms, 2*time.Second))
	}
	if s.oneIn(2) {
		s.sever(s.allBut(survivors), survivors, s.oneIn(2), forever)
		s.runFor(s.upTo(2 * time.Second))
	}

	var dead []*machine
	if s.oneIn(2) {
		dead = s.site(ruined[0])
	}
	for _, n := range slices.Concat(s.site(ruined[0]), s.site(ruined[1])) {
		s.kill(n)
		switch old, ok := earlier[n]; {
		case slices.Contains(dead, n), s.oneIn(5):
		case ok && s.oneIn(2):
			s.logf("%v's disk goes back", n.id)
			n.restore(old)
		default:
			n.wipe()
		}
	}
	for _, n := range s.installed {
		if !slices.Contains(dead, n) {
			n.heal()
		}
	}
	if s.obeyStatus(dead); s.violation != nil {
		return
	}

	s.runFor(s.upTo(2 * time.Second))
	for _, n := range dead {
		n.heal()
	}
	s.calm()
	s.obeyStatus(nil)
	s.calm() // The operator may have stopped a node.
}

func (s *storm) requireEveryVoter() {
	for _, ref := range s.referees {
		if what := s.await(patience, ref.missingOwner); what != "" {
			s.fail("progress once faults end", "after %v, %s", patience, what)
		}
	}
}

// statusCures is the promise that the plot is for.
const statusCures = "doing as status says brings every shard back"

// obeyEvery is how long the operator leaves the cluster before each look at its status.
const obeyEvery = 3 * time.Second

var (
	advisedRecovery = regexp.MustCompile(`homeward recover --(?:without ([a-z0-9,-]+)|accept-loss)`)
	advisedStop     = regexp.MustCompile(`If shards stay stopped, stop ([a-z0-9,-]+)`)
)

// named returns the list of sites and nodes that the advice gives after a phrase, and whether it has the phrase.
func named(phrase *regexp.Regexp, advice string) ([]string, bool) {
	match := phrase.FindStringSubmatch(advice)
	if match == nil {
		return nil, false
	}
	return strings.FieldsFunc(match[1], func(r rune) bool { return r == ',' }), true
}

// obeyStatus does as homeward status says until every shard takes bets. It brings
// the dead back only if it is offered no other way.
func (s *storm) obeyStatus(dead []*machine) {
	const looks = 10
	var do string
	var waiting []survey.Shard
	for look := 0; look < looks && s.violation == nil; look++ {
		s.runFor(obeyEvery)
		seen := s.operator.survey(s.where((*machine).up))
		if waiting = seen.Waiting(); len(waiting) == 0 {
			return
		}
		before := do
		do = seen.Diagnose(false).Do.String()
		s.logf("homeward status says: %s", do)
		if names, ok := named(advisedStop, do); ok && do == before {
			for _, n := range s.where(func(n *machine) bool { return slices.Contains(names, n.id.String()) }) {
				s.kill(n)
				s.until(forever, n.start)
				dead = append(slices.Clip(dead), n)
			}
		} else if targets, ok := named(advisedRecovery, do); ok {
			s.operator.runRecover(seen, targets)
		} else if strings.HasPrefix(do, "Bring ") {
			for _, n := range dead {
				n.heal()
			}
		}
	}
	if s.violation != nil {
		return
	}
	s.fail(statusCures, "it still says: %s (%s)", do, waiting[0].Name)
}

// runRecover is homeward recover --accept-loss --yes. From then on the shards that it lists may lose records.
func (o *operator) runRecover(seen *survey.Survey, targets []string) {
	plan, err := seen.PlanRecovery(targets)
	if err != nil {
		o.logf("homeward recover refuses: %v", err)
		return
	}
	o.carryOut(plan)
}

func (o *operator) carryOut(plan survey.Recovery) {
	request := plan.Request(true)
	o.logf("homeward recover lists %v", plan.Risks)
	permission := lease.Permission{AcceptLoss: request.AcceptLoss}
	for _, name := range request.Without {
		id, err := topology.ParseNode(name)
		invariant.Must(err)
		permission.Without = append(permission.Without, id)
	}
	for _, ref := range o.referees {
		name := ref.shard.String()
		if slices.Contains(request.OnlyIn, name) {
			permission.OnlyIn = append(permission.OnlyIn, ref.shard)
		}
		for _, log := range request.SetAside {
			if log.Shard == name {
				permission.AddSetAside(ref.shard, lease.LogEnd{Epoch: topology.Epoch(log.End.Epoch), Index: log.End.Last})
			}
		}
		for _, kept := range request.Kept {
			if kept.Shard == name {
				permission.Keep(ref.shard, lease.LogEnd{Epoch: topology.Epoch(kept.Epoch), Index: kept.Last}, topology.Epoch(kept.LeastEpoch))
			}
		}
		if i := slices.IndexFunc(plan.Risks, func(r survey.Risk) bool { return r.Shard == name }); i >= 0 {
			ref.spared = false
			ref.kept = min(plan.Risks[i].Kept, ref.furthestCommitted())
		}
	}
	for _, n := range o.installed {
		// A node that is no voter may hold records too, and no election asks for them. One that was removed is none, whatever its old disk says.
		outside := !n.member() || slices.ContainsFunc(n.replicas, func(r *replica) bool { return !n.up() || r.lostData() || !r.core().Status().Members.IsVoter(n.id) })
		if plan.MayLose() && (outside || permission.GivesUp(n.id)) {
			n.giveUp()
		}
		if slices.ContainsFunc(plan.Told, func(told survey.Node) bool { return told.Name == n.id.String() }) {
			o.client.command(n, "recover", func(core *node.Node, done func(error)) { done(core.Recover(permission)) }, func(error) {})
		}
	}
}

// furthestCommitted looks at the replicas that run. What they hold beyond that, a later epoch may have replaced.
func (ref *referee) furthestCommitted() (index uint64) {
	for _, r := range ref.replicas {
		if r.up() {
			index = max(index, r.core().Status().Committed)
		}
	}
	return index
}
