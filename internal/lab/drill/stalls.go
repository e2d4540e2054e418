package drill

import (
	"fmt"
	"slices"
	"time"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/base/words"
	"github.com/kestrel-odds/homeward/internal/lab/history"
	"github.com/kestrel-odds/homeward/internal/survey"
)

// lastMoment excuses a quiet shard whose only bets were sent just before the time was up.
const lastMoment = 2 * time.Second

// stalls describes each of the faults after which some shard took no bet in the promised time.
// It goes by what clients saw. Only bets that were first sent after the fault count, since an
// answer to an earlier one may come from before it.
func (m *meter) stalls(faults []history.Fault) (failures []string) {
	for _, f := range faults {
		deadline := f.Began + survey.PromisedTakeover
		waiting, served := map[topology.ShardID]bool{}, map[topology.ShardID]bool{}
		for e := range m.history.All() {
			if e.Op != history.Place || e.Retry || e.Echo || e.Sent <= f.InForce || e.Sent > deadline {
				continue
			}
			switch late := e.Result == history.Unanswered || e.Answered > deadline; {
			case late && e.Sent < deadline-lastMoment:
				waiting[m.shardOf(e)] = true
			case !late && e.Result == history.OK && e.Record.Outcome != history.Aborted:
				served[m.shardOf(e)] = true
			}
		}
		var stalled []string
		for shard := range waiting {
			if !served[shard] {
				stalled = append(stalled, shard.String())
			}
		}
		if slices.Sort(stalled); len(stalled) > 0 {
			failures = append(failures, fmt.Sprintf("%s, such as %s, took no bet within %v of %s %s, at %.1f s",
				words.Count(len(stalled), "shard"), stalled[0], survey.PromisedTakeover, f.Action, f.Target, f.Began.Seconds()))
		}
	}
	return failures
}
