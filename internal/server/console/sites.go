package console

import (
	"time"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/survey"
)

// fillSeconds is how far back the witness's growth is reckoned.
const fillSeconds = 30

type site struct {
	Name    string     `json:"name"`
	Nodes   []nodeView `json:"nodes"`
	Emptied bool       `json:"emptied"`
	Lost    bool       `json:"lost"`
}

type nodeView struct {
	*survey.Node
	Notes         []string `json:"notes"`
	SilentSeconds int      `json:"silent_s"`
	FullInSeconds int      `json:"full_in_s,omitempty"` // For a witness node whose log is growing.
}

func describeSites(s *survey.Survey, diaries map[topology.NodeID]*diary) (sites []site) {
	for _, found := range s.Sites() {
		st := site{Name: found.ID.String(), Emptied: s.Emptied == found.ID.String(), Lost: found.Lost()}
		for _, n := range found.Nodes() {
			shown := nodeView{Node: n}
			if n.Answered() {
				shown.Notes = n.Notes()
				shown.FullInSeconds = fullIn(n, diaries[idOf(n.Name)])
			} else {
				shown.SilentSeconds = int(s.Silence(n.Name).Seconds())
			}
			st.Nodes = append(st.Nodes, shown)
		}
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
