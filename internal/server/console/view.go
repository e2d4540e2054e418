package console

import (
	"fmt"
	"slices"
	"time"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/survey"
)

// view is all that the page shows. It is private to the page, which comes from the
// same binary; scripts should use homeward status --json.
type view struct {
	ServedBy string           `json:"served_by"`
	At       time.Time        `json:"at"`
	Verdict  survey.Diagnosis `json:"verdict"`
	Summary  string           `json:"summary"`

	Sites    []site        `json:"sites"`
	Links    []survey.Link `json:"links"`
	Shards   []shardView   `json:"shards"`
	Grants   []grantView   `json:"grants"`
	Points   []point       `json:"points"`
	Markets  []market      `json:"markets"`
	Timeline []line        `json:"timeline"`
	Keeping  []string      `json:"keeping"`
}

// shardView and grantView give an epoch as a string. It may pass 2^53, and JavaScript would then round it.
type shardView struct {
	survey.Shard
	Epoch uint64 `json:"epoch,string"`
	State string `json:"state"`
}

type grantView struct {
	survey.Grant
	Epoch uint64 `json:"epoch,string"`
}

// compose makes a view of the statuses, of which the serving node's is the first.
func compose(now time.Time, statuses []*pb.GetStatusResponse, diaries map[topology.NodeID]*diary) *view {
	s, events := survey.Of(statuses...), merged(diaries)
	v := &view{
		ServedBy: statuses[0].Node, At: now, Summary: s.Summary(),
		Sites: describeSites(s, diaries), Links: s.Links, Keeping: s.Keeping(),
		Points: plot(now, diaries), Markets: busiestMarkets(s, diaries), Timeline: fold(events),
	}
	moving := onTheMove(now, s, events)
	for _, shard := range s.Shards {
		if moving && shard.Waiting != "" {
			v.Shards = append(v.Shards, shardView{shard, uint64(shard.Epoch), "changing owner"})
		} else {
			v.Shards = append(v.Shards, shardView{shard, uint64(shard.Epoch), shard.State()})
		}
	}
	for _, grant := range s.Grants() {
		v.Grants = append(v.Grants, grantView{grant, uint64(grant.Epoch)})
	}
	v.Verdict = s.Diagnose(moving)
	if lost := slices.DeleteFunc(s.Sites(), func(site survey.Site) bool { return !site.Lost() }); len(lost) > 1 {
		v.Verdict = alone(v.ServedBy, lost)
	} else if v.Verdict.Err() != nil && v.Verdict.Level != survey.Alarm && len(s.Waiting()) == 0 {
		v.Verdict.Level = blind // The milder levels mean that bets go on, and some owner has not said so.
	}
	return v
}

// blind is the level of a node that cannot see enough to say.
const blind survey.Level = "blind"

// alone is for a node that sees only its own site. Unlike homeward status, the console
// looks through the cluster's own links, so it cannot tell a cut from two lost sites.
func alone(servedBy string, lost []survey.Site) survey.Diagnosis {
	here := survey.Title(idOf(servedBy).Site())
	return survey.Diagnosis{
		Level: blind,
		Happened: survey.Answer{
			Short:  servedBy + " is cut off",
			Detail: fmt.Sprintf("It hears neither %s nor %s. Either %s has lost its links, or they are both down.", survey.Title(lost[0].ID), survey.Title(lost[1].ID), here),
		},
		Bets: survey.Answer{
			Short:  "Cannot tell from here",
			Detail: "Every answered bet was on disk in two sites. One site alone takes no bets, but the other two may be taking them all.",
		},
		Do: survey.Answer{
			Short:  "Open the console at another site",
			Detail: "If none answers there either, bring a second site back. Do not run homeward recover on this node's word.",
		},
	}
}

// idOf returns zero for a name that is no node's.
func idOf(name string) topology.NodeID {
	id, _ := topology.ParseNode(name)
	return id
}
