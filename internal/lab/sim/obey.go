package sim

import (
	"slices"
	"time"

	"github.com/kestrel-odds/homeward/internal/base/invariant"
	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/survey"
)

// statusCures is the promise that obey holds the cluster to.
const statusCures = "doing as status says brings every shard back"

const (
	// obeyEvery is how long the operator leaves the cluster before each look at its status.
	obeyEvery = 3 * time.Second
	// mostLooks bounds them. The longest cure is to empty some nodes, salvage, recover, reopen, and empty those that return.
	mostLooks = 10
)

// obey knows nothing but what homeward status says, and does that until it says nothing more, and every shard takes bets.
// It starts a node that is down only if it is offered no other way.
func (o *operator) obey() {
	var seen *survey.Survey
	for range mostLooks {
		if o.runFor(obeyEvery); o.violation != nil {
			return
		}
		seen = o.survey(o.where((*machine).up))
		o.follow(seen)
		diagnosis := seen.Diagnose(false)
		o.logf("homeward status says: %v %v", diagnosis.Happened, diagnosis.Do)
		o.judgeRemedy(seen, diagnosis.Remedy)
		// A graver trouble that passes by itself may hide this step for one look.
		toEmpty := slices.ContainsFunc(diagnosis.Troubles, func(t survey.Trouble) bool { return t.Remedy.Action == survey.Empty })
		if !o.takeStep(seen, diagnosis.LastResort()) && len(seen.Waiting()) == 0 && !toEmpty && o.reopen() {
			return
		}
	}
	diagnosis := seen.Diagnose(false)
	o.fail(statusCures, "it still says: %v %v (%+v)", diagnosis.Happened, diagnosis.Do, seen.Waiting())
}

// follow has the operator go on with the generation that the status describes.
func (o *operator) follow(seen *survey.Survey) {
	for name, h := range o.histories {
		if name != 0 && name.String() == seen.Generation.ID() {
			o.history = h
		}
	}
}

// takeStep carries out a remedy, and reports whether there was anything to do.
func (o *operator) takeStep(seen *survey.Survey, remedy survey.Remedy) bool {
	named, stopped := o.named(remedy.Nodes), len(seen.Waiting()) > 0
	if remedy.FromBackup {
		remedy.Action = survey.Restore // It is as impossible here.
	}
	switch remedy.Action {
	case survey.Recover:
		o.recoverAsAdvised(seen, remedy.Nodes)
	case survey.Salvage:
		without, answering, err := seen.PlanSalvage(remedy.Nodes)
		if err != nil {
			o.logf("homeward salvage refuses: %v", err)
		} else if taking := o.where(func(n *machine) bool { return isAmong(answering, n) }); o.salvage(taking, parseNodes(without)) == nil {
			o.permitFirstElections(taking)
		} // Either way, the next look shows what is left to do.
	case survey.Restore: // There is no backup, and a salvage is all that is left.
		heldSoFar := o.violation == nil
		if o.requireNoLedgerInARegion(); heldSoFar && o.violation != nil && o.onlyLostEntriesStopShards(seen) {
			o.excuse(StoppedByANamedHole)
		}
		for _, n := range o.members() {
			n.start()
		}
		_ = o.salvageAmong(o.where(func(n *machine) bool { return n.history == o.history || n.disk.plans.Current == nil }))
	case survey.Restart:
		for _, n := range named {
			n.crash(powerLost)
			n.start()
		}
	case survey.Found:
		_, _ = o.newRun(o.where((*machine).up), nil).Found()
	case survey.Empty:
		for _, n := range named {
			if n.up() && n.history != o.history {
				o.reach(GivenUpAndEmptied)
			}
			n.crash(powerLost)
			n.wipe()
		}
		fallthrough
	case survey.BringBack, survey.MakeRoom:
		if !stopped && remedy.Action != survey.Empty {
			return false
		}
		if len(named) == 0 {
			named = o.where((*machine).up) // It is their links that are to be mended.
		}
		for _, n := range named {
			n.leaveFree(roomy)
			n.heal()
		}
	default:
		return false
	}
	return true
}

// permitFirstElections is the last step of homeward salvage. Once its nodes have restarted, it lets them do without those that it gave up.
func (o *operator) permitFirstElections(taking []*machine) {
	yetToRestart := func(n *machine) bool { return !n.up() || n.process.generation != o.plan.Name() }
	for end := o.now + obeyEvery; slices.ContainsFunc(taking, yetToRestart); o.runFor(10 * ms) {
		if o.now > end || o.violation != nil {
			return
		}
	}
	seen := o.survey(o.where((*machine).up))
	if lost := seen.GivenUp(); len(lost) > 0 {
		o.permit(parseNodes(lost), o.where(func(n *machine) bool { return isAmong(seen.Answering(), n) }))
	}
}

// recoverAsAdvised is homeward recover, which goes ahead only if it finds no risk.
func (o *operator) recoverAsAdvised(seen *survey.Survey, targets []string) {
	plan, err := seen.PlanRecovery(targets)
	if err != nil || plan.MayLose() {
		o.logf("homeward recover refuses: %v %v", err, plan.Risks)
		return
	}
	o.permit(parseNodes(plan.Without), o.where(func(n *machine) bool { return isAmong(plan.Told, n) }))
}

// requireNoLedgerInARegion is for a status that offers nothing but a backup.
func (o *operator) requireNoLedgerInARegion() {
	for _, ref := range o.referees {
		skipped := func(r *replica) bool { return r.up() && r.skipped() }
		whole := func(r *replica) bool {
			return r.up() && r.member() && r.id.Site().IsRegion() && !r.skipped() && r.synced.last() > 0
		}
		if slices.ContainsFunc(ref.replicas, skipped) && !slices.ContainsFunc(ref.replicas, whole) {
			return // Nobody has the start of this shard's log.
		}
	}
	hasEntries := func(r *replica) bool { return r.synced.last() > 0 } // A node that had just been added may have only the generation's name.
	for _, n := range o.members() {
		if n.up() && n.id.Site().IsRegion() && n.process.generation == o.plan.Name() && slices.ContainsFunc(n.replicas, hasEntries) {
			o.fail(statusCures, "it says to restore a backup, and %v has a ledger", n.id)
		}
	}
}

// named returns the machines that some names of nodes and sites cover.
func (o *operator) named(names []string) []*machine {
	return o.where(func(n *machine) bool {
		return slices.Contains(names, n.id.String()) || n.member() && slices.Contains(names, n.id.Site().String())
	})
}

func isAmong(nodes []survey.Node, n *machine) bool {
	return slices.ContainsFunc(nodes, func(listed survey.Node) bool { return listed.Name == n.id.String() })
}

func parseNodes(names []string) (nodes []topology.NodeID) {
	for _, name := range names {
		id, err := topology.ParseNode(name)
		invariant.Must(err)
		nodes = append(nodes, id)
	}
	return nodes
}
