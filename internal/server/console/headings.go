package console

import (
	"fmt"
	"maps"
	"slices"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/base/words"
	"github.com/kestrel-odds/homeward/internal/core/shard"
	"github.com/kestrel-odds/homeward/internal/survey"
)

// headings puts a run into words. Kinds of event that are not here are only logged.
var headings = map[shard.EventKind]func(*run) (text, detail string){
	eventStarted: func(r *run) (string, string) { return r.nodes() + " started", "" },
	eventSilent:  func(r *run) (string, string) { return r.details() + " fell silent", "to " + r.sites() },
	eventHeard:   func(r *run) (string, string) { return r.details() + " heard again", "by " + r.sites() },
	shard.EventServing: func(r *run) (string, string) {
		if r.site == r.other {
			return fmt.Sprintf("%s elected owners for %d of its shards", survey.Title(r.site), r.shards()), "on " + r.nodes()
		}
		return fmt.Sprintf("%s took over %d of %s's shards", survey.Title(r.site), r.shards(), survey.Title(r.other)), "on " + r.nodes()
	},
	shard.EventHandedOver: func(r *run) (string, string) {
		heirs := "now on " + r.list(func(e placedEvent) string { return e.heir().String() })
		if r.site == r.other {
			return fmt.Sprintf("%s handed %s over", r.nodes(), words.Count(r.shards(), "shard")), heirs
		}
		return fmt.Sprintf("%s handed %s to %s", survey.Title(r.site), words.Count(r.shards(), "shard"), survey.Title(r.other)), heirs
	},
	shard.EventSteppedDown: func(r *run) (string, string) {
		return fmt.Sprintf("%s gave up %s", r.nodes(), words.Count(r.shards(), "shard")), r.events[0].Detail
	},
	shard.EventStandIn: func(r *run) (string, string) {
		return "The witness began to stand in for " + survey.Title(r.site.Other()), "on " + words.Count(r.shards(), "shard")
	},
	shard.EventStandInOver: func(r *run) (string, string) {
		return "The witness ceased to stand in for " + survey.Title(r.site.Other()), "on " + words.Count(r.shards(), "shard")
	},
	eventBriefStandIn: func(r *run) (string, string) {
		return "The witness stood in briefly for " + survey.Title(r.site.Other()), "on " + words.Count(r.shards(), "shard")
	},
	shard.EventMembers: func(r *run) (string, string) {
		return fmt.Sprintf("The replicas of %s changed", words.Count(r.shards(), "shard")), ""
	},
}

func (r *run) nodes() string { return r.list(func(e placedEvent) string { return e.node.String() }) }
func (r *run) sites() string {
	return r.list(func(e placedEvent) string { return survey.Title(e.node.Site()) })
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
