package drill

import (
	"strings"

	"github.com/kestrel-odds/homeward/internal/lab/history"
	"github.com/kestrel-odds/homeward/internal/lab/rig"
)

// broken reports whether the actions leave a node down or stalled, or a link cut.
func broken(actions []history.Fault, nodes []string) bool {
	type ailment struct{ cure, node, peer string }
	left := map[ailment]bool{}
	for _, f := range actions {
		cure := cures[f.Action]
		for _, a := range nodes {
			for _, b := range nodes {
				if !touches(f, a, b) {
					continue
				}
				if cure != "" {
					left[ailment{cure, a, b}] = true
				}
				delete(left, ailment{f.Action, a, b})
				if cure == "start" {
					delete(left, ailment{"resume", a, b}) // A new process is not paused.
				}
			}
		}
	}
	return len(left) > 0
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
