package sim

import (
	"fmt"
	"maps"
	"path"
	"slices"
	"time"

	"github.com/kestrel-odds/homeward/internal/base/invariant"
	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/shardlog"
	"github.com/kestrel-odds/homeward/internal/storage/volume"
	"github.com/kestrel-odds/homeward/internal/survey"
)

// This file holds what homeward status claims against the disks and the stores, all through a run.

const (
	statusIsTrue = "what status says is true"
	adviceKeeps  = "status advises no step that gives up a bet which another would keep"
)

const (
	// lookEvery is how often the status is judged. Looking draws no dice and sets no timer, so it changes no run.
	lookEvery = 250 * ms
	// reportTime covers the age of a node's account of itself.
	reportTime = 2 * lookEvery
	// copyTime is how long a voter may lack an entry, and still count as a copy.
	copyTime = 5 * time.Second
	// listingTime is how long a store may lack a volume before a round notices.
	listingTime = roundEvery + reportTime
)

// claims is what the referee remembers of the statuses that it has judged.
type claims struct {
	lookAt time.Duration // Zero while nobody watches.
	// since has each flaw of the last look, and from when the nodes have had to notice it.
	since map[flaw]time.Duration
}

// flaw is a truth that rules out a claim, and how long the nodes may need to find it out.
type flaw struct {
	claim, truth string
	grace        time.Duration
}

// sighting is a flaw as one look finds it.
type sighting struct {
	flaw
	// hindered is set while a fault holds up the node whose scrub, or whose listing of a store, must come upon it.
	hindered bool
}

const betsAreSafe = "bets are safe"

func (o *operator) watch() { o.claims.lookAt = o.now + lookEvery }

// judgeClaims is called after every step.
func (o *operator) judgeClaims() {
	if o.claims.lookAt == 0 || o.now < o.claims.lookAt {
		return
	}
	o.watch()
	earlier := o.claims.since
	o.claims.since = map[flaw]time.Duration{}
	seen, safe := new(survey.Survey), false
	if answering := o.where(func(n *machine) bool { return n.up() && !n.process.paused }); len(answering) > 0 {
		seen = o.survey(answering)
	}
	var flaws []sighting
	if seen.Generation.ID() == o.plan.Name().String() {
		safe = seen.Diagnose(false).Safe == survey.Safe
		for slot, said := range seen.Shards {
			if said.Redundant {
				flaws = append(flaws, o.referees[slot].missingCopies()...)
			}
		}
	}
	for _, ref := range o.referees {
		flaws = append(flaws, ref.losses(safe)...)
	}
	for _, f := range flaws {
		since, known := earlier[f.flaw]
		if !known || f.hindered {
			since = o.now
		}
		o.claims.since[f.flaw] = since
		if claimed := safe || f.claim != betsAreSafe; claimed && o.now-since >= f.grace {
			o.fail(statusIsTrue, "it says that %s, and for %v %s", f.claim, o.now-since, f.truth)
		}
	}
}

// slowToNotice reports whether a fault holds up the node's scrub or its rounds.
func (n *machine) slowToNotice() bool {
	return n.up() && (n.process.paused || n.disk.stalled || n.disk.slowBy > 0 || n.disk.stickyIn > 0)
}

// losses returns a loss whether or not bets are called safe, so that the status gets no new grace if it forgets one.
// Only rot does get that: a node that restarts must come upon it again.
func (ref *referee) losses(calledSafe bool) []sighting {
	lost := ref.firstLost()
	rotten := slices.ContainsFunc(ref.replicas, func(r *replica) bool { return slices.Contains(r.unreadable, lost.Index) })
	if lost.Index == 0 || rotten && !calledSafe {
		return nil
	}
	f := flaw{claim: betsAreSafe, truth: fmt.Sprintf("entry %v of %v is on no disk and in no store", lost, ref.shard), grace: listingTime}
	if rotten {
		f.grace = scrubTime
	}
	hindered := slices.ContainsFunc(ref.replicas, func(r *replica) bool { return r.synced.point(lost.Index) == lost && r.slowToNotice() })
	return []sighting{{f, hindered}}
}

// missingCopies is for a shard that is said to have every copy.
func (ref *referee) missingCopies() (found []sighting) {
	for _, r := range ref.replicas {
		note := func(truth string, grace time.Duration) {
			f := flaw{fmt.Sprintf("%v has every copy", ref.shard), fmt.Sprintf("%v %s", r.id, truth), grace}
			found = append(found, sighting{f, grace > reportTime && r.slowToNotice()}) // A node needs no disk to report what it knows.
		}
		switch {
		case !ref.members.has(r.id):
		case !r.up():
			note("is down", reportTime)
		case r.skipped():
			note("lacks the start of its log", reportTime)
		case !r.synced.holds(ref.shownBy(ref.now - copyTime)):
			note("lacks an entry that was shown long ago", reportTime)
		case len(r.unreadable) > 0:
			note("has rotten entries", scrubTime)
		case len(r.stubsMissingFrom(r.id.Site())) > 0:
			note(fmt.Sprintf("has evicted %v, which its store lacks", r.stubsMissingFrom(r.id.Site())[0]), listingTime)
		}
	}
	return found
}

// shownBy returns the newest entry that a client had seen by some time.
func (ref *referee) shownBy(t time.Duration) shardlog.Point {
	for _, s := range slices.Backward(ref.shown) {
		if s.at <= t {
			return s.Point
		}
	}
	return shardlog.Point{}
}

// firstLost is firstBeyond for every disk of the generation, whether or not its node runs.
func (ref *referee) firstLost() shardlog.Point {
	return ref.firstBeyond(func(*replica) bool { return true })
}

// firstBeyond returns the first entry of the acknowledged log that neither some disks nor the stores can supply, or zero.
func (ref *referee) firstBeyond(counts func(*replica) bool) (first shardlog.Point) {
	stored := ref.storedIn(topology.North, topology.South)
	stubs := map[*replica][]volume.Name{}
	for _, r := range ref.replicas {
		if r.machine.history == ref.history && counts(r) {
			stubs[r] = r.stubs()
		}
	}
	disks := slices.Collect(maps.Keys(stubs))
	for p := lastShown(ref); p.Index > 0; p = ref.entries[p].prev {
		covers := func(v volume.Name) bool { return v.After < p.Index && p.Index <= v.Last }
		holds := func(r *replica) bool {
			onDisk := r.synced.point(p.Index) == p && !slices.Contains(r.unreadable, p.Index) && !slices.ContainsFunc(stubs[r], covers)
			return onDisk || p == ref.opening && r.opensAtBoot()
		}
		if !slices.ContainsFunc(stored, covers) && !slices.ContainsFunc(disks, holds) {
			first = p
		}
	}
	return first
}

// opensAtBoot reports whether the replica has yet to sync the first state of a salvaged generation, and has all that the opening
// entry is made from: the plan, and the end of the log that it keeps. Every boot then makes that entry anew.
func (r *replica) opensAtBoot() bool {
	ref, plans := r.referee, &r.disk.plans
	state, err := shardlog.DecodeState(r.synced.state)
	if err != nil || state.Epoch >= ref.plan.Epoch || plans.Current.Name() != ref.plan.Name() || plans.Joined {
		return false
	}
	return r.synced.before(ref.opening.Index) == ref.start.End.Point && !slices.Contains(ref.start.Restarts, r.id)
}

// storedIn lists the shard's volumes in some stores. A file that is spoiled counts, since the nodes take weeks to read a store through.
func (ref *referee) storedIn(sites ...topology.Site) (stored []volume.Name) {
	for _, site := range sites {
		if ref.stores == nil || !site.IsRegion() {
			continue
		}
		for _, file := range ref.stores.of[site].Names("volumes/" + volume.Folder(ref.shard) + "/") {
			stored = append(stored, storedVolume(file))
		}
	}
	return stored
}

// storedVolume returns the name that a store's file would have on a disk.
func storedVolume(file string) volume.Name {
	name := volume.Name{Whole: true}
	_, err := fmt.Sscanf(path.Base(file), "%d-%d", &name.After, &name.Last)
	invariant.Must(err)
	return name
}

// stubs lists the volumes that have left the replica's disk.
func (r *replica) stubs() (stubs []volume.Name) {
	folder := path.Join(volumesDir, volume.Folder(r.referee.shard))
	files := r.disk.fs.Files(folder)
	for _, file := range files {
		name, ok := volume.ParseName(path.Base(file))
		if ok && name.Stub && !slices.Contains(files, path.Join(folder, name.AsStub(false).String())) {
			stubs = append(stubs, name.AsStub(false))
		}
	}
	return stubs
}

func (r *replica) stubsMissingFrom(site topology.Site) []volume.Name {
	stored := r.referee.storedIn(site)
	return slices.DeleteFunc(r.stubs(), func(stub volume.Name) bool { return slices.Contains(stored, stub) })
}

// judgeRemedy is for the step that the status gives first. That may do without a disk only if the others have all that it has.
func (o *operator) judgeRemedy(seen *survey.Survey, remedy survey.Remedy) {
	if seen.Generation.ID() != o.plan.Name().String() {
		return
	}
	var keeps func(*replica) bool
	switch remedy.Action {
	case survey.Restore, survey.Found:
		rotten := o.where(func(n *machine) bool { return n.up() && n.id.Site().IsRegion() && n.disk.rotten })
		if o.referees[0].inherits() && len(rotten) > 0 {
			return // No other step brings such a shard back: see journal/bugs/rotted-in-every-copy.md.
		}
		keeps = func(*replica) bool { return false }
	case survey.Empty:
		keeps = func(r *replica) bool { return !slices.Contains(o.named(remedy.Nodes), r.machine) }
	case survey.Recover, survey.Salvage:
		_, taking, _ := seen.PlanSalvage(remedy.Nodes)
		keeps = func(r *replica) bool { return isAmong(taking, r.machine) }
	default:
		return
	}
	for _, ref := range o.referees {
		// No step keeps what follows a gap. And the status cannot know of a machine that has been removed.
		best := ref.firstBeyond(func(r *replica) bool { return keeps(r) || seen.Node(r.id.String()) != nil })
		if lost := ref.firstBeyond(keeps); lost != best {
			o.fail(adviceKeeps, "%+v gives up entry %v of %v", remedy, lost, ref.shard)
		}
	}
}
