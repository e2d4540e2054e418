package drill

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	homewardv1 "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/internal/base/pause"
	"github.com/kestrel-odds/homeward/internal/lab/history"
	"github.com/kestrel-odds/homeward/internal/lab/probe"
	"github.com/kestrel-odds/homeward/internal/survey"
)

const (
	pollEvery   = 100 * time.Millisecond // And so the precision of redundancy_s.
	pollTimeout = time.Second
	// patience bounds the wait for a mended cluster to be redundant.
	patience = 3 * time.Minute
)

// reign is one epoch of one shard in which somebody owned it.
type reign struct {
	epoch uint64
	owner string
	seen  time.Duration // When its grant was first seen.
}

// watcher follows every node's status, to learn when shards move and when the
// cluster is redundant. Each node is polled on its own, so a dead one delays nothing.
type watcher struct {
	now   func() time.Duration
	nodes []string

	mu       sync.Mutex
	statuses map[string]*homewardv1.GetStatusResponse // The latest that were asked for after since.
	reigns   map[string][]reign                       // By shard, oldest first.
	since    time.Duration                            // The last action of the rig.
	regained time.Duration                            // When the cluster was first redundant after that, or zero.
	ready    time.Duration                            // When every node was first ready after that, or zero.
	voting   map[string]time.Duration                 // When each node could first vote in all of its shards after that.

	voters   map[string][]string   // By shard, as its owner last named them.
	caughtUp map[string][]caughtUp // By shard: each replica's first word of that after each action of the rig.
}

func newWatcher(now func() time.Duration, nodes []string) *watcher {
	return &watcher{
		now:      now,
		nodes:    nodes,
		statuses: map[string]*homewardv1.GetStatusResponse{},
		reigns:   map[string][]reign{},
		voting:   map[string]time.Duration{},
		voters:   map[string][]string{},
		caughtUp: map[string][]caughtUp{},
	}
}

// watch follows a cluster until stop is called.
func watch(ctx context.Context, nodes *probe.Nodes, now func() time.Duration) (w *watcher, stop func()) {
	w = newWatcher(now, nodes.Names())
	ctx, cancel := context.WithCancel(ctx)
	var polling sync.WaitGroup
	for _, n := range nodes.All {
		polling.Go(func() { w.poll(ctx, n) })
	}
	return w, func() {
		cancel()
		polling.Wait()
	}
}

func (w *watcher) poll(ctx context.Context, n *probe.Node) {
	for tick := time.Tick(pollEvery); ; {
		asked := w.now()
		status, _ := n.Status(ctx, pollTimeout) // Silence is a status too.
		w.observe(n.Name, asked, status)
		select {
		case <-tick:
		case <-ctx.Done():
			return
		}
	}
}

func (w *watcher) observe(node string, asked time.Duration, status *homewardv1.GetStatusResponse) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, r := range status.GetReplicas() {
		known, grant := w.reigns[r.GetShard()], r.GetGrant()
		if grant.GetOwner() != "" && (len(known) == 0 || grant.GetEpoch() > known[len(known)-1].epoch) {
			w.reigns[r.GetShard()] = append(known, reign{grant.GetEpoch(), grant.GetOwner(), w.now()})
		}
		if r.GetRole() == homewardv1.Role_ROLE_OWNING {
			w.voters[r.GetShard()] = r.GetVoters()
		}
		if asked >= w.since {
			w.noteCatchUp(node, r)
		}
	}
	if asked >= w.since {
		w.statuses[node] = status
		if _, known := w.voting[node]; !known && w.votesEverywhere(node, status) {
			w.voting[node] = w.now()
		}
		if w.ready == 0 && !slices.ContainsFunc(w.nodes, func(n string) bool { return !servesAll(w.statuses[n]) }) {
			w.ready = w.now()
		}
		if w.regained == 0 && w.lacks() == "" {
			w.regained = w.now()
		}
	}
}

func (w *watcher) noteCatchUp(node string, r *homewardv1.Replica) {
	if r.GetRole() == homewardv1.Role_ROLE_UNVOUCHED || r.GetRole() == homewardv1.Role_ROLE_REBUILDING || r.GetRole() == homewardv1.Role_ROLE_BEHIND || r.GetLostData() {
		return
	}
	reports := w.caughtUp[r.GetShard()]
	if !slices.ContainsFunc(reports, func(c caughtUp) bool { return c.node == node && c.at >= w.since }) {
		w.caughtUp[r.GetShard()] = append(reports, caughtUp{w.now(), node})
	}
}

// votesEverywhere goes by the owners' lists of voters, since a node with an empty disk may not know its shards yet.
func (w *watcher) votesEverywhere(node string, status *homewardv1.GetStatusResponse) bool {
	votes := map[string]bool{}
	for _, r := range status.GetReplicas() {
		votes[r.GetShard()] = r.GetRole() != homewardv1.Role_ROLE_UNVOUCHED && !r.GetLostData()
	}
	for shard, voters := range w.voters {
		if slices.Contains(voters, node) && !votes[shard] {
			return false
		}
	}
	return status != nil
}

// votingAt returns when every replica of the nodes that an action started could vote, if they all can.
func (w *watcher) votingAt(start history.Fault) (last time.Duration, _ bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, node := range w.nodes {
		if !touches(start, node, node) {
			continue
		}
		at, votes := w.voting[node]
		if !votes {
			return 0, false
		}
		last = max(last, at)
	}
	return last, true
}

// safeSpans returns when a shard had a safe majority, given what the rig did. The voters
// are the latest, which will do because no scenario has faults while it changes them.
func (w *watcher) safeSpans(shard string, neverStandIn bool, actions []history.Fault) []span {
	w.mu.Lock()
	defer w.mu.Unlock()
	return safeSpans(w.voters[shard], neverStandIn, actions, w.caughtUp[shard])
}

// servesAll asks more than /readyz, which is content with one owner once it has had all.
func servesAll(status *homewardv1.GetStatusResponse) bool {
	return status.GetReady() && survey.HearsEveryOwner(status)
}

// reset forgets what the nodes have said so far, because the rig has just acted.
func (w *watcher) reset() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.since, w.regained, w.ready = w.now(), 0, 0
	clear(w.statuses)
	clear(w.voting)
}

// lacks says what keeps the cluster from being redundant, or nothing if it is.
func (w *watcher) lacks() string {
	redundant := map[string]bool{}
	for _, node := range w.nodes {
		status := w.statuses[node]
		if status == nil {
			return node + " does not answer"
		}
		for _, r := range status.GetReplicas() {
			if r.GetWaiting() != "" {
				return fmt.Sprintf("%s says of shard %s: %s", node, r.GetShard(), r.GetWaiting())
			}
			if r.GetRole() == homewardv1.Role_ROLE_OWNING && r.GetRedundant() {
				redundant[r.GetShard()] = true
			}
		}
		if !servesAll(status) {
			return node + " is not ready"
		}
		if !status.GetDisk().GetVerified() {
			return node + " has not verified its disk"
		}
	}
	for _, route := range w.statuses[w.nodes[0]].GetRoutes() {
		if !redundant[route.GetShard()] {
			return fmt.Sprintf("shard %s has a replica that is behind", route.GetShard())
		}
	}
	return ""
}

// readyAt returns when every node was first ready after the last action, if they have been.
func (w *watcher) readyAt() (time.Duration, bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.ready, w.ready != 0
}

// redundantAt returns when the cluster was first redundant after the last action, if it has been.
func (w *watcher) redundantAt() (time.Duration, bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.regained, w.regained != 0
}

func (w *watcher) awaitRedundancy(ctx context.Context) error {
	for deadline := w.now() + patience; w.now() < deadline; {
		if _, ok := w.redundantAt(); ok {
			return nil
		}
		if err := pause.For(ctx, pollEvery); err != nil {
			return err
		}
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	return fmt.Errorf("the cluster was not redundant %s after every fault was mended: %s", patience, w.lacks())
}

// await returns once wanting, which it calls under the lock, names nothing.
func (w *watcher) await(ctx context.Context, wanting func() string) error {
	for deadline := w.now() + patience; ; {
		w.mu.Lock()
		what := wanting()
		w.mu.Unlock()
		if what == "" {
			return nil
		} else if w.now() > deadline {
			return fmt.Errorf("after %s, %s", patience, what)
		} else if err := pause.For(ctx, pollEvery/10); err != nil {
			return err
		}
	}
}

// withoutIndex names a voter at a site that has not had a ledger since the last action, if there is one.
func (w *watcher) withoutIndex(site history.Sites) string {
	for shard, voters := range w.voters {
		for _, node := range voters {
			isNews := func(c caughtUp) bool { return c.node == node && c.at >= w.since }
			if history.SiteOf(node) == site && !slices.ContainsFunc(w.caughtUp[shard], isNews) {
				return fmt.Sprintf("%s has no index of shard %s", node, shard)
			}
		}
	}
	return ""
}

// notServedFrom names a shard for which no node at a site takes bets, if there is one.
func (w *watcher) notServedFrom(site history.Sites) string {
	served := map[string]bool{}
	for node, status := range w.statuses {
		for _, r := range status.GetReplicas() {
			if takesBets := r.GetRole() == homewardv1.Role_ROLE_OWNING && r.GetWaiting() == ""; takesBets && history.SiteOf(node) == site {
				served[r.GetShard()] = true
			}
		}
	}
	for shard := range w.voters {
		if !served[shard] {
			return fmt.Sprintf("shard %s takes no bets", shard)
		}
	}
	return ""
}

// allReigns returns the reigns seen so far, by shard.
func (w *watcher) allReigns() map[string][]reign {
	w.mu.Lock()
	defer w.mu.Unlock()
	all := maps.Clone(w.reigns)
	for shard := range all {
		all[shard] = slices.Clone(all[shard])
	}
	return all
}

// owner returns the node to which a shard's newest grant went.
func (w *watcher) owner(shard string) string {
	w.mu.Lock()
	defer w.mu.Unlock()
	if reigns := w.reigns[shard]; len(reigns) > 0 {
		return reigns[len(reigns)-1].owner
	}
	return ""
}

// owned counts the shards whose newest grant went to a site.
func (w *watcher) owned(site history.Sites) (n int) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, reigns := range w.reigns {
		if history.SiteOf(reigns[len(reigns)-1].owner) == site {
			n++
		}
	}
	return n
}
