package drill

import (
	"maps"
	"slices"
	"strings"

	"github.com/kestrel-odds/homeward/internal/lab/history"
	"github.com/kestrel-odds/homeward/internal/lab/rig"
)

// ailment is a fault that is in force on the link from node to peer, or if they are the same, on that node.
type ailment struct{ action, node, peer string }

// ailments is what the rig's actions so far have left broken.
type ailments map[ailment]bool

// broken reports whether the actions leave a node down or stalled, or a link cut.
func broken(actions []history.Fault, nodes []string) bool {
	return len(leftBy(actions, nodes)) > 0
}

// startsEmpty reports whether an action starts a node that the earlier ones have left wiped.
func startsEmpty(f history.Fault, earlier []history.Fault, nodes []string) bool {
	left := leftBy(earlier, nodes)
	return f.Action == "start" && slices.ContainsFunc(nodes, func(n string) bool { return left[ailment{"wipe", n, n}] && touches(f, n, n) })
}

func leftBy(actions []history.Fault, nodes []string) ailments {
	left := ailments{}
	for _, f := range actions {
		left.apply(f, nodes)
	}
	return left
}

func (left ailments) apply(f history.Fault, nodes []string) {
	cure := cures[f.Action]
	maps.DeleteFunc(left, func(a ailment, _ bool) bool {
		cured := cures[a.action] == f.Action
		replaced := cure == "start" && cures[a.action] == "resume" // A new process is not paused.
		return (cured || replaced) && touches(f, a.node, a.peer)
	})
	if cure == "" {
		return
	}
	for _, a := range nodes {
		for _, b := range nodes {
			if touches(f, a, b) {
				left[ailment{f.Action, a, b}] = true
			}
		}
	}
}

// runs reports whether a node's process runs, however slowly.
func (left ailments) runs(node string) bool {
	for action, cure := range cures {
		if (cure == "start" || action == "pause") && left[ailment{action, node, node}] {
			return false
		}
	}
	return true
}

// linked reports whether two nodes can talk both ways, however thinly.
func (left ailments) linked(a, b string) bool {
	return a == b || !left[ailment{"cut", a, b}] && !left[ailment{"cut", b, a}]
}

// cures names the action that undoes each fault.
var cures = map[string]string{
	"kill": "start", "wipe": "start", "rollback": "start", "damage": "start",
	"pause": "resume", "slow": "resume", "cut": "heal", "thin": "heal",
}

// touches reports whether an action bears on the link from a to b, or if they
// are the same, on that node.
func touches(f history.Fault, a, b string) bool {
	in := func(target, node string) bool { return target == node || strings.HasPrefix(node, target+"-") }
	if f.Action == "thin" { // It bears on the links that a cut would.
		f.Action = "cut"
		f.Target, _, _ = rig.SplitRate(f.Target)
	}
	if f.Action != "cut" && f.Action != "heal" {
		return a == b && in(f.Target, a)
	}
	if from, to, ok := strings.Cut(f.Target, ">"); ok {
		return in(from, a) && in(to, b)
	}
	if one, other, ok := strings.Cut(f.Target, ":"); ok {
		return in(one, a) && in(other, b) || in(one, b) && in(other, a)
	}
	if f.Action == "cut" {
		return in(f.Target, a) != in(f.Target, b)
	}
	return f.Target == "" || in(f.Target, a) || in(f.Target, b)
}
