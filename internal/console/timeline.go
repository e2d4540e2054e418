package console

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/kestrel-odds/homeward/internal/shard"
	"github.com/kestrel-odds/homeward/internal/survey"
	"github.com/kestrel-odds/homeward/internal/topology"
	"github.com/kestrel-odds/homeward/internal/words"
)

const (
	// foldWithin is the longest pause between like events that still share a line.
	foldWithin = 4 * time.Second
	// moveTime is far longer than a shard needs to change its owner.
	moveTime = 3 * time.Second
	maxLines = 60
)

// line is one row of the timeline.
type line struct {
	At     time.Time       `json:"at"`
	Until  time.Time       `json:"until"`
	Kind   shard.EventKind `json:"kind"`
	Text   string          `json:"text"`
	Detail string          `json:"detail"`
}

// placedEvent is an event, and the node in whose diary it is.
type placedEvent struct {
	event
	node topology.NodeID
}

// merged returns every node's events, oldest first.
func merged(diaries map[topology.NodeID]*diary) (events []placedEvent) {
	for id, d := range diaries {
		for _, e := range d.Events {
			events = append(events, placedEvent{e, id})
		}
	}
	slices.SortStableFunc(events, func(a, b placedEvent) int { return cmp.Or(a.At.Compare(b.At), cmp.Compare(a.node, b.node)) })
	return events
}

// topic is what the events on one line have in common.
type topic struct {
	kind        shard.EventKind
	site, other topology.Site // Which these are depends on the kind.
}

func (e placedEvent) topic() topic {
	switch here := e.node.Site(); e.Kind {
	case eventStarted:
		return topic{kind: e.Kind}
	case eventSilent, eventHeard:
		return topic{kind: e.Kind, other: idOf(e.Detail).Site()}
	case shard.EventServing:
		return topic{e.Kind, here, e.Shard.Home()}
	case shard.EventHandedOver:
		return topic{e.Kind, here, e.heir().Site()}
	default:
		return topic{kind: e.Kind, site: here}
	}
}

func (e placedEvent) heir() topology.NodeID { return idOf(strings.TrimPrefix(e.Detail, "to ")) }

// run is the events that make one line.
type run struct {
	topic
	events []placedEvent
}

// fold gives one line to each run of like events, newest first.
func fold(events []placedEvent) (lines []line) {
	var runs []*run
	open, handedOver := make(map[topic]*run), make(map[topology.ShardID]time.Time)
	for _, e := range events {
		if e.Kind == shard.EventHandedOver {
			handedOver[e.Shard] = e.At
		}
		// The heir's taking up a shard is the same news as its being handed over.
		if headings[e.Kind] == nil || e.Kind == shard.EventServing && e.At.Sub(handedOver[e.Shard]) < moveTime {
			continue
		}
		r := open[e.topic()]
		if r == nil || e.At.Sub(r.events[len(r.events)-1].At) > foldWithin {
			r = &run{topic: e.topic()}
			open[r.topic], runs = r, append(runs, r)
		}
		r.events = append(r.events, e)
	}
	for _, r := range slices.Backward(newest(runs, maxLines)) {
		text, detail := headings[r.kind](r)
		lines = append(lines, line{r.events[0].At, r.events[len(r.events)-1].At, r.kind, sentence(text), detail})
	}
	return lines
}

// headings puts a run into words. Kinds of event that are not here are only logged.
var headings = map[shard.EventKind]func(*run) (text, detail string){
	eventStarted: func(r *run) (string, string) { return r.nodes() + " started", "" },
	eventSilent:  func(r *run) (string, string) { return r.details() + " fell silent", "to " + r.sites() },
	eventHeard:   func(r *run) (string, string) { return r.details() + " heard again", "by " + r.sites() },
	shard.EventServing: func(r *run) (string, string) {
		if r.site == r.other {
			return fmt.Sprintf("%s elected owners for %d of its shards", titles[r.site], r.shards()), "on " + r.nodes()
		}
		return fmt.Sprintf("%s took over %d of %s's shards", titles[r.site], r.shards(), titles[r.other]), "on " + r.nodes()
	},
	shard.EventHandedOver: func(r *run) (string, string) {
		heirs := "to " + r.list(func(e placedEvent) string { return e.heir().String() })
		if r.site == r.other {
			return fmt.Sprintf("%s handed %s over", r.nodes(), words.Count(r.shards(), "shard")), heirs
		}
		return fmt.Sprintf("%s handed %s to %s", titles[r.site], words.Count(r.shards(), "shard"), titles[r.other]), heirs
	},
	shard.EventSteppedDown: func(r *run) (string, string) {
		return fmt.Sprintf("%s gave up %s", r.nodes(), words.Count(r.shards(), "shard")), r.events[0].Detail
	},
	shard.EventStandIn: func(r *run) (string, string) {
		return "The witness began to stand in for " + titles[r.site.Other()], "on " + words.Count(r.shards(), "shard")
	},
	shard.EventStandInOver: func(r *run) (string, string) {
		return "The witness ceased to stand in for " + titles[r.site.Other()], "on " + words.Count(r.shards(), "shard")
	},
	shard.EventMembers: func(r *run) (string, string) {
		return fmt.Sprintf("The replicas of %s changed", words.Count(r.shards(), "shard")), "in " + titles[r.site]
	},
}

func (r *run) nodes() string { return r.list(func(e placedEvent) string { return e.node.String() }) }
func (r *run) sites() string {
	return r.list(func(e placedEvent) string { return titles[e.node.Site()] })
}
func (r *run) details() string { return r.list(func(e placedEvent) string { return e.Detail }) }

func (r *run) list(name func(placedEvent) string) string {
	names := make(map[string]bool)
	for _, e := range r.events {
		names[name(e)] = true
	}
	return words.List(slices.Sorted(maps.Keys(names)))
}

func (r *run) shards() int {
	shards := make(map[topology.ShardID]bool)
	for _, e := range r.events {
		shards[e.Shard] = true
	}
	return len(shards)
}

// onTheMove reports whether the shards that wait may only be changing owners: each
// was just handed over, or some node has just come or gone. Elections that fail
// over and over are no such excuse.
func onTheMove(now time.Time, s *survey.Survey, events []placedEvent) bool {
	if slices.ContainsFunc(s.Nodes, func(n survey.Node) bool { return !n.Answered() && s.Silence(n.Name) < moveTime }) {
		return true
	}
	handedOver := make(map[string]bool)
	for _, e := range events {
		switch {
		case now.Sub(e.At).Abs() >= moveTime:
		case e.Kind == eventStarted, e.Kind == eventSilent:
			return true
		case e.Kind == shard.EventHandedOver:
			handedOver[e.Shard.String()] = true
		}
	}
	return !slices.ContainsFunc(s.Waiting(), func(s survey.Shard) bool { return !handedOver[s.Name] })
}

// sentence gives a capital to text that begins with "the". Nodes' names never take one.
func sentence(text string) string {
	if rest, ok := strings.CutPrefix(text, "the "); ok {
		return "The " + rest
	}
	return text
}
