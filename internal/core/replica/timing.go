package replica

import (
	"time"

	"github.com/kestrel-odds/homeward/internal/core/lease"
	"github.com/kestrel-odds/homeward/internal/core/peers"
)

// Every duration of the package is here, but for those in Config.

// Leases and elections.
const (
	// RenewEvery is the longest interval between renewals, and between reports while there is no
	// owner. A short lease is renewed twice as often: see heartbeatDue.
	RenewEvery = 50 * time.Millisecond
	// maxPause is the longest interval between them on a path that is late. See group.pause.
	maxPause = lease.Longest / 4
	// shardsPerTrip scales that interval. With so many shards it is as long as the path is late.
	shardsPerTrip = 96
	// headStart is how long a candidate waits for each better one to stand first.
	headStart = 3 * RenewEvery
	// bidAheadBy is how long before its promise ends a successor asks for votes. It covers a tick, and the way to the witness.
	bidAheadBy = 40 * time.Millisecond
	// offeredPromise goes with a vote that nobody asked for, whatever the lease. Every build must agree on it.
	offeredPromise = 300 * time.Millisecond
	// usualTrip is the longest round trip that headStart and electionTime allow for. See election.distance.
	usualTrip = headStart
	// leaveToOthersFor is how long a slow replica waits for the others to elect an owner without it.
	// What it knows of them is hearsay, so it must not wait for ever.
	leaveToOthersFor = 3 * time.Second
	// recoveryTime is how long an operator's permission to recover lasts.
	recoveryTime = 30 * time.Second
	// newcomersWait is how long an election by everyone waits for a few silent nodes that the shard was moving to.
	newcomersWait = 2 * time.Second
)

var (
	// electionRests is for a lost election or a lost lease. A replica that is slow, or whose links flap, looks as good as
	// any other, yet loses every epoch that it tries for. Each try wins it fresh promises, which keep the healthy replicas from
	// standing. So it rests: it stands only if nobody else could win, and is not handed the shard. One setback may be another's fault.
	electionRests = lease.Schedule{Excused: 1, First: 4 * time.Second, Memory: 10 * time.Second}
	// electionTimeouts stretches the time-outs of campaigns and epochs, for each that has expired since the shard last took
	// bets. Whatever made it too short last time may well do so again.
	electionTimeouts = lease.Schedule{Doublings: 2, Memory: time.Hour}
)

// heartbeatDue reports whether a new period has begun since last. The periods are aligned to the
// node's clock, so the heartbeats of all its shards share a frame. An owner may pause for a lease
// less one period and keep its shards, so a period is only an eighth of the default lease.
func (c *Config) heartbeatDue(now, last lease.Instant) bool {
	period := lease.Instant(c.heartbeat())
	return now/period != last/period
}

func (c *Config) heartbeat() time.Duration {
	if c.Lease < 8*RenewEvery {
		return RenewEvery / 2
	}
	return RenewEvery
}

// seekAfter is how long an owner goes unheard before its followers start to exchange reports.
// The rest of the lease must be enough for each to hear that the others hear it.
func (c *Config) seekAfter() time.Duration { return min(c.Lease/2, max(c.Lease/3, peers.SilentAfter)) }

// stallTimeout is how long an owner waits for a commit, or any replica for a write to its own
// disk.
func (c *Config) stallTimeout() time.Duration { return max(2*c.Lease, 1200*time.Millisecond) }

// longestSync is how long a replica waits for its own disk if the others could do no better.
func (c *Config) longestSync() time.Duration { return 4 * c.stallTimeout() }

// electionTime is how long a handover may take, or a campaign among fast disks.
func (c *Config) electionTime() time.Duration { return max(c.Lease/2, 6*RenewEvery) }

// earlyPromise is what an early bid asks of its voters. It is what a campaign among fast disks does.
func (c *Config) earlyPromise() time.Duration { return max(c.Lease, c.electionTime()) }

// The log.
const (
	// probeEvery is how soon an owner probes a follower that owes it an acknowledgement.
	probeEvery = 100 * time.Millisecond
	// throttledTrip is how long an append to a throttled follower should take. It keeps the path busy.
	throttledTrip = 500 * time.Millisecond
	// shortTrip takes its place for an ample window. A suspension waits for up to three appends: the
	// one in flight, the one that is full already, and its own.
	shortTrip = time.Second / 3
	// backlogTrip is how long an append of old entries should take, once it is larger than the smallest read. A bet
	// that waits behind it is then still answered in good time.
	backlogTrip = 120 * time.Millisecond
	// quickSwapStep is how long a step of a swap takes at most, unless its newcomer has much to copy, or is down.
	quickSwapStep = time.Second
	// slowLearnersTurn is how long a learner whose disk keeps stalling holds up other newcomers.
	slowLearnersTurn = 30 * time.Second
	// slowSync is the time for a write beyond which a disk takes up most of throttledTrip, and all of a usual campaign.
	// That includes the wait for the write before it.
	slowSync = 350 * time.Millisecond
	// holdBackFor is how long an append for the witness is held back. It is over the round
	// trip between the regions, and leaves the witness time to sync before it may stand in.
	holdBackFor = 60 * time.Millisecond
	// holdBackSpareFor takes its place for a witness without which the others would make a majority.
	holdBackSpareFor = 4 * holdBackFor
	// maxLag is how far behind a living region may fall. Catching up is at least about as quick
	// as betting, so it can then take over well within ten seconds. See regionLag.
	maxLag = 3 * time.Second
	// resolveLag is how much further it may fall before resolves are rationed.
	resolveLag = time.Second
	// downAfter is how long a region must acknowledge nothing to count as down.
	downAfter = time.Second
	// standInQuiet is how long a stand-in that flaps must stay over before an event says so.
	standInQuiet = 5 * time.Second
	// lagStep is the precision with which the lag is measured.
	lagStep = 100 * time.Millisecond
	// checkpointEvery is how stale the commit index on disk may grow.
	checkpointEvery = time.Second
	// quietAfter is how long a replica waits for another entry to save its commit index with, before it makes a write for that alone.
	quietAfter = 5 * time.Second
	// StuckAfter is how long a ledger may wait to apply one entry, or a node for one read, before that counts as
	// a fault and not as load. Every call that waited for it has expired by then.
	StuckAfter = MaxWait * 3 / 2
	// skipPatience is how long an empty replica is kept waiting for a point to skip to. That takes a round trip and a read.
	skipPatience = time.Second
	// watchedFor is how long a replica goes on asking for prompt news of releases, once no feed waits for them.
	watchedFor = time.Second
	// keepChunkFor is how long old entries stay in memory after they were last used.
	keepChunkFor = 250 * time.Millisecond
)

// Calls. The log must keep pace with these, so they are here and not in the service.
const (
	// MaxWait is how long a call is held before it is answered Unavailable.
	// It outlasts a failover, so that calls wait one out instead of bouncing.
	MaxWait = 2 * time.Second
	// ForwardAgainAfter is how soon calls are passed to the same owner again, in case they were lost.
	ForwardAgainAfter = 500 * time.Millisecond
	// CrowdReturnsIn is how soon the bets that were refused have been offered again.
	CrowdReturnsIn = 2 * ForwardAgainAfter
)

// These do not compile if a relation that the code relies on is broken.
const (
	_ = uint(maxLag - 2*downAfter)     // A region that dies is known to be down before any bet is refused for it.
	_ = uint(probeEvery - holdBackFor) // Holding an append back does not look like losing it.
)
