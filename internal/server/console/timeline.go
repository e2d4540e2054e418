package console

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/base/words"
	"github.com/kestrel-odds/homeward/internal/core/shard"
	"github.com/kestrel-odds/homeward/internal/survey"
)

const (
	// moveTime is far longer than a shard needs to change its owner.
	moveTime = 3 * time.Second
	maxLines = 60

	eventBriefStandIn shard.EventKind = "stood in briefly"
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
	case eventStarted, shard.EventMembers:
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
	open := make(map[topic]*run)
	for _, e := range paired(events) {
		r := open[e.topic()]
		if r == nil || e.At.Sub(r.events[len(r.events)-1].At) > foldWithin(e.Kind) {
			r = &run{topic: e.topic()}
			open[r.topic], runs = r, append(runs, r)
		}
		r.events = append(r.events, e)
	}
	for _, r := range slices.Backward(newest(runs, maxLines)) {
		text, detail := headings[r.kind](r)
		lines = append(lines, line{r.events[0].At, r.events[len(r.events)-1].At, r.kind, words.Sentence(text), detail})
	}
	return lines
}

// foldWithin is the longest pause between like events that still share a line. A busy
// cluster has many brief stand-ins, which must not crowd out the rest.
func foldWithin(kind shard.EventKind) time.Duration {
	if kind == eventBriefStandIn {
		return time.Minute
	}
	return 4 * time.Second
}

// paired makes one event of two that are the same news: a handover and the heir's
// taking it up, or both ends of a brief stand-in.
func paired(events []placedEvent) (news []placedEvent) {
	type opening struct {
		topology.ShardID
		shard.EventKind
	}
	latest := make(map[opening]int) // An index into news.
	justAfter := func(e placedEvent, kind shard.EventKind) *placedEvent {
		if i, ok := latest[opening{e.Shard, kind}]; ok && e.At.Sub(news[i].At) < moveTime {
			return &news[i]
		}
		return nil
	}
	for _, e := range events {
		switch began := justAfter(e, shard.EventStandIn); {
		case headings[e.Kind] == nil: // From a newer version.
		case e.Kind == shard.EventServing && justAfter(e, shard.EventHandedOver) != nil:
		case e.Kind == shard.EventStandInOver && began != nil:
			began.Kind = eventBriefStandIn
		default:
			latest[opening{e.Shard, e.Kind}], news = len(news), append(news, e)
		}
	}
	return news
}

// onTheMove reports whether the shards that wait may only be changing owners: each
// was just handed over, or some node has just come or gone. Elections that fail
// over and over are no such excuse, nor is a node that keeps coming and going.
func onTheMove(now time.Time, s *survey.Survey, events []placedEvent) bool {
	if flapping(now, events) {
		return false
	}
	if slices.ContainsFunc(s.Nodes, func(n survey.Node) bool { return n.Silent() && s.Silence(n.Name) < moveTime }) {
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

// flapping reports whether one node has lately lost another three times.
func flapping(now time.Time, events []placedEvent) bool {
	losses := make(map[[2]topology.NodeID]int)
	for _, e := range events {
		if pair := [2]topology.NodeID{e.node, idOf(e.Detail)}; e.Kind == eventSilent && now.Sub(e.At) < 5*moveTime {
			if losses[pair]++; losses[pair] == 3 {
				return true
			}
		}
	}
	return false
}
