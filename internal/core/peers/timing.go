package peers

import (
	"time"

	"github.com/kestrel-odds/homeward/internal/core/lease"
)

// Peers.
const (
	// Beat is how often a node sends each peer a heartbeat and a probe.
	Beat = 50 * time.Millisecond
	// SilentAfter is how long a peer may go without a heartbeat before it counts as dead.
	SilentAfter = 4 * Beat
	// tooFar is a round trip over which an owner can no longer be trusted to win a lease and keep it.
	tooFar = lease.Longest / 2
	// staleAfter is a round trip that no lease can outlast.
	staleAfter = lease.Longest + time.Second
)

// Links and paths.
const (
	// A link is late when its round trip is lateBy longer than its best, or than farthest.
	lateBy   = 100 * time.Millisecond
	farthest = 150 * time.Millisecond
	// troubleAfter is how long lateness must last to be more than a pause or a lost packet.
	troubleAfter = 300 * time.Millisecond
	// steadyAfter is how long a neighbour must have been in touch, for its word on the links to be taken.
	steadyAfter = 2 * time.Second
	// farAfter is how long a link must have been long and well, for that to be more than a passing queue.
	farAfter = 2 * time.Second
	// A link is lossy while it has lost so many probes within lossyFor: one in five.
	lossyProbes = 12
	lossyFor    = 3 * time.Second
	// firstRest is the first back-off for a path that has failed, and the shortest trial.
	firstRest = time.Second
	// longestRestWithNoPath leaves a bet that needs the path time to be answered within 10 s.
	longestRestWithNoPath = 4 * firstRest
	// resendFor is how long a frame is kept, in case its path fails.
	resendFor = time.Second
	// A path is congested once frames queue for congestedBy. A long queue may deliver nothing for congestedFor.
	congestedBy  = 400 * time.Millisecond
	congestedFor = 2 * time.Second
	// overdueBy is how much longer than usual a frame may go unconfirmed before no more is piled on it.
	// It leaves the time to go round a link that is cut.
	overdueBy = 300 * time.Millisecond
	// narrowFor is how long a path is presumed to be no wider, once its queue has gone.
	// That may be drawn out up to longestNarrow, while it carries nothing that could show it to be.
	narrowFor     = 5 * time.Second
	longestNarrow = time.Minute
	// A path's usual wait grows by at most a second in so many.
	usualWaitGrowth = 5
)

// The back-offs of paths.
var (
	relayRests  = lease.Schedule{First: firstRest, Doublings: 4, Memory: 32 * firstRest}
	directRests = lease.Schedule{First: firstRest, Doublings: 2, Memory: 8 * firstRest} // A trial costs little.
	linkDoubts  = lease.Schedule{First: 8 * firstRest, Doublings: 3, Memory: 128 * firstRest}
)

// The node's own speed.
const (
	// A node is slow once its delay has been twice another's and slowBy more for slowAfter.
	// It is well again once that has not been so for twice as long.
	slowBy    = 60 * time.Millisecond
	slowAfter = time.Second
	// It is starved sooner, once so many of its turns have meanwhile been overdue by stallOf. It must
	// find that out before its backlog has made its turns seconds apart.
	stallsToStarve = 3
	stallOf        = 100 * time.Millisecond
	// doubtFor is how long a node whose disk was stuck is no standard for one that is. Under a load that no index can
	// keep up with, each is stuck in turn, and the shards would otherwise chase the one that has just caught up.
	doubtFor = 10 * time.Second
	// averageOver is about the time that its figures cover. No sample counts as longer than that
	// either, so one pause is forgotten before slowAfter is up.
	averageOver = 250 * time.Millisecond
	// rehearseAfter is how long slow links are left to drain before they are loaded again.
	rehearseAfter = slowAfter / 2
	// usualOver is about the time that the usual load is averaged over. Two and a half times that load is a burst for 12 s.
	usualOver   = 20 * time.Second
	quietWeight = 2 * time.Second
	// burstLingers is how long a burst counts after the logs have slowed down. The longest line has drained by then.
	burstLingers = 2 * time.Second
	// floorPeriod is how long a quick sample of a round trip or a sync is remembered, at least. At most it is twice that.
	floorPeriod = 750 * time.Millisecond
)
