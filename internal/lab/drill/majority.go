package drill

import (
	"cmp"
	"slices"
	"time"

	"github.com/kestrel-odds/homeward/internal/lab/history"
)

// span is a stretch of the history's time.
type span struct{ from, to time.Duration }

// caughtUp is a replica's own word that it is vouched for, and not behind.
type caughtUp struct {
	at   time.Duration
	node string
}

// electorate follows one shard's voters through a drill, to tell when they held a safe
// majority as docs/promises.md defines it. It goes by what the rig did, and not by what the
// shard says it waits for: a shard that is stuck must not be able to excuse itself. All that
// it takes from the nodes is when a restarted one had caught up. One that never does fails
// the drill in another way, since the cluster is then never redundant.
type electorate struct {
	voters       []string
	neverStandIn bool // Then no bet is taken without both regions.

	ailments  ailments
	restarted map[string]bool // Killed, and not caught up since.
	lostData  map[string]bool // Of those, the ones whose disk is empty or damaged,
	old       map[string]bool // and the ones whose disk was rolled back.
}

// safeSpans returns the times, in order, for which the voters held a safe majority.
func safeSpans(voters []string, neverStandIn bool, actions []history.Fault, reports []caughtUp) []span {
	e := &electorate{
		voters:       voters,
		neverStandIn: neverStandIn,
		ailments:     ailments{},
		restarted:    map[string]bool{},
		lostData:     map[string]bool{},
		old:          map[string]bool{},
	}
	type event struct {
		at    time.Duration
		apply func()
	}
	var events []event
	for _, f := range actions {
		at := f.InForce
		if f.Disrupts() {
			at = f.Began
		}
		events = append(events, event{at, func() { e.act(f) }})
	}
	for _, r := range reports {
		events = append(events, event{r.at, func() { e.catchUp(r.node) }})
	}
	slices.SortStableFunc(events, func(a, b event) int { return cmp.Compare(a.at, b.at) })

	spans := []span{{0, never}}
	for _, event := range events {
		event.apply()
		last := &spans[len(spans)-1]
		wasSafe := last.to == never
		switch isSafe := e.safe(); {
		case wasSafe && !isSafe:
			last.to = event.at
		case isSafe && !wasSafe:
			spans = append(spans, span{event.at, never})
		}
	}
	return spans
}

func (e *electorate) act(f history.Fault) {
	e.ailments.apply(f, e.voters)
	for _, node := range e.voters {
		if cures[f.Action] != "start" || !touches(f, node, node) {
			continue
		}
		e.restarted[node] = true
		if f.Action == "rollback" {
			e.old[node] = true
		} else if slices.Contains(diskFaults, f.Action) {
			e.lostData[node] = true
		}
	}
}

func (e *electorate) catchUp(node string) {
	if e.ailments.runs(node) { // Otherwise the word came just as it was being killed.
		delete(e.restarted, node)
		delete(e.lostData, node)
		delete(e.old, node)
	}
}

func (e *electorate) safe() bool { return slices.ContainsFunc(e.voters, e.couldOwn) }

// couldOwn reports whether a voter reaches enough of the others to take bets.
func (e *electorate) couldOwn(owner string) bool {
	if history.SiteOf(owner) == history.Witness || !e.ailments.runs(owner) {
		return false
	}
	var reached, vouched []string
	for _, node := range e.voters {
		if !e.ailments.runs(node) || !e.reaches(owner, node) {
			continue
		}
		reached = append(reached, node)
		if !e.restarted[node] {
			vouched = append(vouched, node)
		}
	}
	if len(reached) == len(e.voters) && len(e.lostData) == 0 && !e.oldInTwoSites() {
		return true // If every voter is up, they can elect an owner even after all have restarted.
	}
	if regions := history.North | history.South; e.neverStandIn && history.SitesOf(vouched)&regions != regions {
		return false
	}
	return !e.restarted[owner] && 2*len(vouched) > len(e.voters)
}

// reaches reports whether frames get from one voter to another, directly or by way of a third.
func (e *electorate) reaches(from, to string) bool {
	relays := func(via string) bool {
		return e.ailments.runs(via) && e.ailments.linked(from, via) && e.ailments.linked(via, to)
	}
	return e.ailments.linked(from, to) || slices.ContainsFunc(e.voters, relays)
}

func (e *electorate) oldInTwoSites() bool {
	sites := map[history.Sites]bool{}
	for node := range e.old {
		sites[history.SiteOf(node)] = true
	}
	return len(sites) > 1
}

// longestWithin returns the longest unbroken part of s that lies within one of the spans.
func (s span) longestWithin(spans []span) (longest time.Duration) {
	for _, other := range spans {
		longest = max(longest, min(s.to, other.to)-max(s.from, other.from))
	}
	return longest
}

// overlap returns the times that lie within both lists of spans.
func overlap(these, those []span) (both []span) {
	for _, a := range these {
		for _, b := range those {
			if common := (span{max(a.from, b.from), min(a.to, b.to)}); common.from < common.to {
				both = append(both, common)
			}
		}
	}
	return both
}
