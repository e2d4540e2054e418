package rig

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"

	"github.com/kestrel-odds/homeward/internal/base/topology"
)

// Action is something that Fault can do.
type Action struct {
	Name, Help string
	onNode     func(*node) error // Nil for the actions on links.
}

// Actions lists everything that Fault can do.
var Actions = []Action{
	{"kill", "SIGKILL; peers and clients get silence, not a reset", (*node).kill},
	{"wipe", "kill, and erase the disk", (*node).wipe},
	{"start", "launch what is not running, without waiting for it to be ready", (*node).start},
	{"pause", "SIGSTOP", (*node).pause},
	{"slow", "run only a tenth of the time", (*node).slow},
	{"resume", "end a pause or a slowing", (*node).resume},
	{"cut", "cut a link, or isolate a site or node from the rest", nil},
	{"thin", "cap the bandwidth of a link, or between a site or node and the rest", nil},
	{"heal", "undo cut and thin; with no target, everywhere", nil},
	{"snapshot", "copy the disk, pausing the node meanwhile", (*node).snapshot},
	{"rollback", "kill, and put the disk back as it was at the last snapshot", (*node).rollback},
	{"damage", "kill, and corrupt a few bytes of the disk's files", (*node).damage},
}

func (s *supervisor) fault(name, target string) error {
	i := slices.IndexFunc(Actions, func(a Action) bool { return a.Name == name })
	if i < 0 {
		return fmt.Errorf("unknown action %q: `homeward fault --help` lists them", name)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.stopping {
		return errors.New("the cluster is stopping")
	}
	all := roster(slices.Sorted(maps.Keys(s.nodes)))
	if name == "thin" {
		return s.thinLinks(all, target)
	}
	if Actions[i].onNode == nil {
		return s.switchLinks(all, target, name == "cut")
	}
	ids, err := all.nodes(target)
	if err != nil {
		return err
	}
	// A site fails all at once, not node after node.
	errs := make([]error, len(ids))
	var done sync.WaitGroup
	for j, id := range ids {
		done.Go(func() { errs[j] = Actions[i].onNode(s.nodes[id]) })
	}
	done.Wait()
	return errors.Join(errs...)
}

func (s *supervisor) switchLinks(all roster, target string, cut bool) error {
	choose := all.linksToHeal
	if cut {
		choose = all.linksToCut
	}
	links, err := choose(target)
	for _, l := range links {
		if cut {
			s.network.links[l].Shut()
		} else {
			s.network.links[l].Open()
			s.network.links[l].Limit(nil)
		}
	}
	return err
}

// roster is the nodes of a cluster, in order. It gives meaning to targets.
type roster []topology.NodeID

// nodes reads a site or a node.
func (r roster) nodes(target string) ([]topology.NodeID, error) {
	var found []topology.NodeID
	for _, id := range r {
		if names(target, id) {
			found = append(found, id)
		}
	}
	switch {
	case target == "":
		return nil, fmt.Errorf("a target is missing: name north, south, witness, or one of %v", r)
	case found == nil:
		return nil, fmt.Errorf("there is no site or node %q: name north, south, witness, or one of %v", target, r)
	}
	return found, nil
}

// names reports whether a target is a node, or its site.
func names(target string, id topology.NodeID) bool {
	return target == id.String() || target == id.Site().String()
}

// directions reads a:b, a>b, or a alone, which means a and the rest. It returns
// the links of each direction.
func (r roster) directions(target string) ([][]link, error) {
	if strings.ContainsAny(target, ":>") {
		return r.namedDirections(target)
	}
	inside, err := r.nodes(target)
	rest := slices.DeleteFunc(slices.Clone(r), func(id topology.NodeID) bool { return slices.Contains(inside, id) })
	return bothWays(inside, rest), err
}

func (r roster) linksToCut(target string) ([]link, error) {
	directions, err := r.directions(target)
	return slices.Concat(directions...), err
}

// linksToHeal differs in that a alone means all of a's links, those inside it
// too, and that no target means every link.
func (r roster) linksToHeal(target string) ([]link, error) {
	if target == "" {
		return oneWay(r, r), nil
	}
	if strings.ContainsAny(target, ":>") {
		return r.linksToCut(target)
	}
	inside, err := r.nodes(target)
	return slices.Concat(bothWays(inside, r)...), err
}

func (r roster) namedDirections(target string) ([][]link, error) {
	at := strings.IndexAny(target, ":>")
	a, err := r.nodes(target[:at])
	if err != nil {
		return nil, err
	}
	b, err := r.nodes(target[at+1:])
	if err != nil {
		return nil, err
	}
	if slices.ContainsFunc(a, func(id topology.NodeID) bool { return slices.Contains(b, id) }) {
		return nil, fmt.Errorf("the ends of %q overlap: name two different sites or nodes", target)
	}
	if target[at] == '>' {
		return [][]link{oneWay(a, b)}, nil
	}
	return bothWays(a, b), nil
}

func oneWay(senders, receivers []topology.NodeID) (links []link) {
	for _, from := range senders {
		for _, to := range receivers {
			if from != to {
				links = append(links, link{from, to})
			}
		}
	}
	return links
}

func bothWays(a, b []topology.NodeID) [][]link { return [][]link{oneWay(a, b), oneWay(b, a)} }
