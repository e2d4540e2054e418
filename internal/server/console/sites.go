package console

import (
	"fmt"
	"slices"
	"time"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/base/words"
	"github.com/kestrel-odds/homeward/internal/ops/survey"
)

// fillSeconds is how far back the witness's growth is reckoned.
const fillSeconds = 30

type site struct {
	id      topology.Site
	Name    string     `json:"name"`
	Nodes   []nodeView `json:"nodes"`
	Emptied bool       `json:"emptied"`
	Lost    bool       `json:"lost"` // None of its nodes answers, or is heard.
}

type nodeView struct {
	*survey.Node
	Notes         []string `json:"notes"`
	Slow          bool     `json:"slow"` // It is heard, but did not answer in time.
	SilentSeconds int      `json:"silent_s"`
	FullInSeconds int      `json:"full_in_s,omitempty"` // For a witness node whose log is growing.
}

func describeSites(s *survey.Survey, diaries map[topology.NodeID]*diary) (sites []site) {
	for id := topology.North; id <= topology.Witness; id++ {
		st := site{id: id, Name: id.String(), Emptied: s.Emptied == id.String()}
		for i := range s.Nodes {
			n := nodeView{Node: &s.Nodes[i]}
			if n.Site != st.Name {
				continue
			}
			if n.Answered() {
				n.Notes, n.FullInSeconds = n.Node.Notes(), fullIn(n.Node, diaries[idOf(n.Name)])
			} else {
				n.SilentSeconds = int(s.Silence(n.Name).Seconds())
				n.Slow = slices.ContainsFunc(s.Nodes, func(other survey.Node) bool { return other.Hears(n.Name) })
			}
			st.Nodes = append(st.Nodes, n)
		}
		st.Lost = len(st.named(isSilent)) == len(st.Nodes)
		sites = append(sites, st)
	}
	return sites
}

// fullIn estimates the seconds until a witness node has spent its budget. It is zero
// unless the log has grown in each of the last few seconds.
func fullIn(n *survey.Node, d *diary) int {
	if d == nil || n.LogBytes >= n.BudgetBytes {
		return 0
	}
	seconds := newest(d.Seconds, fillSeconds)
	first := len(seconds) - 1
	for first > 0 && seconds[first-1].LogBytes < seconds[first].LogBytes {
		first--
	}
	if seconds = seconds[max(first, 0):]; len(seconds) < 4 {
		return 0
	}
	from, to := seconds[0], seconds[len(seconds)-1]
	perSecond := float64(to.LogBytes-from.LogBytes) / max(to.Written.Sub(from.Written), time.Second).Seconds()
	return int(float64(n.BudgetBytes-n.LogBytes) / perSecond)
}

func (s site) title() string { return titles[s.id] }

// named returns the names of the site's nodes that are as asked.
func (s site) named(is func(nodeView) bool) (names []string) {
	for _, n := range s.Nodes {
		if is(n) {
			names = append(names, n.Name)
		}
	}
	return names
}

func (s site) answers() bool { return slices.ContainsFunc(s.Nodes, nodeView.Answered) }

// link is the state of the network between two sites.
type link struct {
	between [2]site
	Name    string    `json:"name"` // Such as north-south.
	State   linkState `json:"state"`
	Detail  string    `json:"detail"`
}

type linkState string

const (
	linkUp      linkState = "up"
	linkPartial linkState = "partly down"
	linkDown    linkState = "down"
	linkUnknown linkState = "unknown"
)

func describeLinks(sites []site) []link {
	return []link{describeLink(sites[0], sites[1]), describeLink(sites[0], sites[2]), describeLink(sites[1], sites[2])}
}

// describeLink goes by the nodes that answer, so that one dead node is not taken for a bad link.
func describeLink(a, b site) link {
	l := link{between: [2]site{a, b}, Name: a.Name + "-" + b.Name}
	deafInA, deafInB := deafTo(a, b), deafTo(b, a)
	switch {
	case !a.answers() && !b.answers():
		l.State, l.Detail = linkUnknown, "Neither end answers."
	case !hears(a, b) && !hears(b, a):
		l.State, l.Detail = linkDown, fmt.Sprintf("Nothing passes between %s and %s.", a.title(), b.title())
	case len(deafInA) > 0:
		l.State, l.Detail = linkPartial, fmt.Sprintf("%s cannot hear all of %s.", words.List(deafInA), b.title())
	case len(deafInB) > 0:
		l.State, l.Detail = linkPartial, fmt.Sprintf("%s cannot hear all of %s.", words.List(deafInB), a.title())
	case !a.answers() || !b.answers():
		l.State, l.Detail = linkPartial, "One end is heard, but does not answer."
	default:
		l.State = linkUp
	}
	return l
}

// hears reports whether any node of one site hears any of the other.
func hears(listener, speaker site) bool {
	return slices.ContainsFunc(listener.Nodes, func(l nodeView) bool {
		return slices.ContainsFunc(speaker.Nodes, func(s nodeView) bool { return l.Hears(s.Name) })
	})
}

// deafTo names the listeners that answer, and yet miss a speaker that answers.
func deafTo(listener, speaker site) []string {
	return listener.named(func(l nodeView) bool {
		return l.Answered() && slices.ContainsFunc(speaker.Nodes, func(s nodeView) bool { return s.Answered() && !l.Hears(s.Name) })
	})
}
