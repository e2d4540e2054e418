package survey

import (
	"fmt"
	"slices"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/base/words"
)

// Site is the nodes of a region, or of the witness.
type Site struct {
	ID topology.Site
	nodes
}

var titles = map[topology.Site]string{topology.North: "North", topology.South: "South", topology.Witness: "the witness"}

// Title is a site's name within a sentence.
func Title(id topology.Site) string { return titles[id] }

// Sites returns North, South and the witness.
func (s *Survey) Sites() []Site {
	return []Site{s.site(topology.North), s.site(topology.South), s.site(topology.Witness)}
}

func (s *Survey) site(id topology.Site) Site {
	return Site{id, s.where(func(n *Node) bool { return n.Site == id.String() })}
}

// Nodes returns the site's members.
func (s Site) Nodes() []*Node { return s.nodes }

// Lost reports whether none of its nodes answers, or is heard.
func (s Site) Lost() bool { return len(s.where((*Node).Silent)) == len(s.nodes) }

func (s Site) title() string { return Title(s.ID) }

func (s Site) answers() bool { return slices.ContainsFunc(s.nodes, (*Node).Answered) }

// nodes is some of a survey's.
type nodes []*Node

func (s *Survey) where(pass func(*Node) bool) (found nodes) {
	for i := range s.Nodes {
		if pass(&s.Nodes[i]) {
			found = append(found, &s.Nodes[i])
		}
	}
	return found
}

func (ns nodes) where(pass func(*Node) bool) nodes {
	return slices.DeleteFunc(slices.Clone(ns), func(n *Node) bool { return !pass(n) })
}

func (ns nodes) names() (names []string) {
	for _, n := range ns {
		names = append(names, n.Name)
	}
	return names
}

// String lists their names.
func (ns nodes) String() string { return words.List(ns.names()) }

// saying makes them the subject of a sentence, as in saying("is silent", "are silent").
func (ns nodes) saying(one, many string) string {
	return ns.String() + " " + words.Agree(len(ns), one, many)
}

// Link is the state of the network between two sites.
type Link struct {
	Name   string    `json:"name"` // Such as north-south.
	State  LinkState `json:"state"`
	Detail string    `json:"detail,omitempty"`
	// Via names the nodes that carry its traffic meanwhile.
	Via []string `json:"via,omitempty"`

	between [2]Site
}

// LinkState is that of the direct link, whether or not there is a way round it.
type LinkState string

// The states.
const (
	LinkUp      LinkState = "up"
	LinkSlow    LinkState = "slow" // Too thin for the log, or late.
	LinkPartial LinkState = "partly down"
	LinkDown    LinkState = "down"
	LinkUnknown LinkState = "unknown"
)

func (s *Survey) describeLinks() []Link {
	sites := s.Sites()
	return []Link{s.describeLink(sites[0], sites[1]), s.describeLink(sites[0], sites[2]), s.describeLink(sites[1], sites[2])}
}

// describeLink goes by the nodes that answer, so that one dead node is not taken for a
// bad link. Nor is one node's bad uplink.
func (s *Survey) describeLink(a, b Site) Link {
	l := Link{Name: a.ID.String() + "-" + b.ID.String(), between: [2]Site{a, b}}
	witnesses := func(n *Node) bool { return n.testsLinks() && !s.hasBadUplink(n) }
	inA, inB := a.where(witnesses), b.where(witnesses)
	l.Via = carriers(inA, inB)
	deafInA, deafInB := inA.withLink(LinkDown, inB), inB.withLink(LinkDown, inA)
	switch {
	case !a.answers() && !b.answers():
		l.State = LinkUnknown
		l.Detail = "Neither end answers."
	case !inA.hearDirectly(b.nodes) && !inB.hearDirectly(a.nodes):
		l.State = LinkDown
		l.Detail = fmt.Sprintf("Nothing gets there and back between %s and %s.", a.title(), b.title())
	case len(deafInA) > 0:
		l.State = LinkPartial
		l.Detail = fmt.Sprintf("%v cannot reach all of %s directly.", deafInA, b.title())
	case len(deafInB) > 0:
		l.State = LinkPartial
		l.Detail = fmt.Sprintf("%v cannot reach all of %s directly.", deafInB, a.title())
	case !a.answers() || !b.answers():
		l.State = LinkPartial
		l.Detail = "One end is heard, but does not answer."
	case len(inA.withLink(LinkSlow, inB))+len(inB.withLink(LinkSlow, inA)) > 0:
		l.State = LinkSlow
		l.Detail = "It has lately been too thin or too late for the log."
	default:
		l.State = LinkUp
	}
	return l
}

// isCutOff reports whether every site answers, and both of this one's links are down.
func (s *Survey) isCutOff(site Site) bool {
	return !slices.ContainsFunc(s.Links, func(l Link) bool {
		a, b := l.between[0], l.between[1]
		itsOwn := a.ID == site.ID || b.ID == site.ID
		return !a.answers() || !b.answers() || itsOwn && l.State != LinkDown
	})
}

// testsLinks reports whether what a node hears, and who hears it, says anything of the network. The members
// do not talk to one whose add was never made, however good its link is.
func (n *Node) testsLinks() bool { return n.Answered() && (!n.unlisted || n.Replicas > 0) }

// hasBadUplink reports whether none of a node's links to the other sites is well, although a neighbour's are.
func (s *Survey) hasBadUplink(n *Node) bool {
	abroad := s.where(func(other *Node) bool { return other.Answered() && other.Site != n.Site })
	connected := func(n *Node) bool {
		return slices.ContainsFunc(abroad, func(other *Node) bool { return n.linkTo(other) == LinkUp && other.linkTo(n) == LinkUp })
	}
	return n.testsLinks() && !connected(n) && len(s.where(func(other *Node) bool { return other.Site == n.Site && connected(other) })) > 0
}

// linkTo is the state of a direct link, as this end sees it.
func (n *Node) linkTo(other *Node) LinkState {
	switch p := n.peer(other.Name); {
	case !n.Answered():
		return LinkUnknown
	case !p.GetHeard() || p.GetLinkCut():
		return LinkDown
	case other.Slow == slowCPU || n.Slow == slowCPU:
		return LinkUp // A starved node makes every link to it look late.
	case p.GetVia() != "" || p.GetLate():
		return LinkSlow
	}
	return LinkUp
}

// withLink returns the nodes that have a link in some state to any of the others.
func (ns nodes) withLink(state LinkState, others nodes) nodes {
	return ns.where(func(n *Node) bool {
		return slices.ContainsFunc(others, func(other *Node) bool { return n.linkTo(other) == state })
	})
}

func (ns nodes) hearDirectly(others nodes) bool {
	return len(ns.withLink(LinkUp, others))+len(ns.withLink(LinkSlow, others)) > 0
}

// carriers names the nodes by way of which two groups reach each other.
func carriers(a, b nodes) (names []string) {
	for _, x := range a {
		for _, y := range b {
			names = append(names, x.peer(y.Name).GetVia(), y.peer(x.Name).GetVia())
		}
	}
	slices.Sort(names)
	return slices.DeleteFunc(slices.Compact(names), func(name string) bool { return name == "" })
}
