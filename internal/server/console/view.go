package console

import (
	"time"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/ops/survey"
)

// view is all that the page shows. It is private to the page, which comes from the
// same binary; scripts should use homeward status --json.
type view struct {
	ServedBy string    `json:"served_by"`
	At       time.Time `json:"at"`
	Verdict  verdict   `json:"verdict"`
	Summary  string    `json:"summary"`

	Sites    []site         `json:"sites"`
	Links    []link         `json:"links"`
	Shards   []shardView    `json:"shards"`
	Grants   []survey.Grant `json:"grants"`
	Points   []point        `json:"points"`
	Markets  []market       `json:"markets"`
	Timeline []line         `json:"timeline"`
}

type shardView struct {
	survey.Shard
	State string `json:"state"`
}

// compose makes a view of the statuses, of which the serving node's is the first.
func compose(now time.Time, statuses []*pb.GetStatusResponse, diaries map[topology.NodeID]*diary) *view {
	s, events := survey.Of(statuses...), merged(diaries)
	sites := describeSites(s, diaries)
	v := &view{
		ServedBy: statuses[0].Node, At: now, Summary: s.Summary(),
		Sites: sites, Links: describeLinks(sites), Grants: s.Grants(),
		Points: plot(now, diaries), Markets: busiestMarkets(s, diaries), Timeline: fold(events),
	}
	moving := onTheMove(now, s, events)
	for _, shard := range s.Shards {
		if moving && shard.Waiting != "" {
			v.Shards = append(v.Shards, shardView{shard, "changing owner"})
		} else {
			v.Shards = append(v.Shards, shardView{shard, shard.State()})
		}
	}
	v.Verdict = judge(situation{Survey: s, servedBy: v.ServedBy, sites: sites, links: v.Links, moving: moving})
	return v
}

// idOf returns zero for a name that is no node's.
func idOf(name string) topology.NodeID {
	id, _ := topology.ParseNode(name)
	return id
}

var titles = map[topology.Site]string{topology.North: "North", topology.South: "South", topology.Witness: "the witness"}
