package replica

import (
	"slices"
	"time"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/lease"
	"github.com/kestrel-odds/homeward/internal/core/message"
	"github.com/kestrel-odds/homeward/internal/core/peers"
	"github.com/kestrel-odds/homeward/internal/core/quorum"
	"github.com/kestrel-odds/homeward/internal/core/shardlog"
)

// Raft sends a follower all that it lacks, up to megabytes. On a congested path that is a queue
// of many seconds, which the node's other shards and every later epoch must wait out.
//
// So such a follower is sent one append at a time, of a size that it acknowledges in good time.
// The backlog stays in the log, where it holds nothing up. To Raft this is only a lossy link.
// A long catch-up begins in the same way, since its path has yet to show what it can take.

// ampleWindow has room for some dozens of records. From that size on, the owner keeps its backlog short for the sake of
// suspensions. A smaller one must not be cut further: among many shards it would shrink to one record, and starve its bets.
const ampleWindow = 4 << 10

// wideRead is how much of a backlog is read at a time, once its path has taken a full window. Each read takes a turn or two,
// and a busy owner's turns are 10 ms apart. With small reads, a follower would gain least just when its shard writes most.
const wideRead = maxAppendBytes / 2

// throttle is the flow control for one follower. Its instants are of Time.Awake.
type throttle struct {
	on      bool
	window  int           // Bytes for the next append, besides its first entry.
	size    int           // What the append that is in flight stands for.
	carried int           // What it really holds.
	read    int           // How much of the backlog to read for the next append. See nextRead.
	sentAt  lease.Instant // When that left. Zero if it is not being timed.
	movedAt lease.Instant // When an entry was last sent.
	unsent  bool          // Raft believes that it has sent entries that were dropped.
	queues  bool          // Its appends have been seen to queue. Until then it is on only as a precaution.
	passed  bool          // The path has taken a full window, and the follower has yet to catch up.
}

// acknowledged scales the window so that an append takes throttledTrip, as FAST TCP does. The first entry
// comes on top, so shards that share a path tend to equal shares. Without a queue, the window doubles at least.
func (th *throttle) acknowledged(node *peers.Facts, now lease.Instant) {
	if th.sentAt == 0 {
		return
	}
	took := max(now.Since(th.sentAt), time.Millisecond)
	th.sentAt = 0
	trip := throttledTrip
	if th.size >= ampleWindow {
		trip = min(shortTrip+2*node.TurnLateness+node.SyncTime, trip) // No window can shorten what the node itself adds.
	}
	th.window = int(int64(th.size) * int64(trip) / int64(took))
	// A small append says little: it may have passed in a burst, or held no bets at all.
	th.window = min(th.window, 3*th.size)
	fixed := fixedDelay(node, took)
	firstSign := took-fixed > throttledTrip && !th.queues
	th.queues = th.queues || firstSign
	if !node.Congested && !firstSign {
		th.window = max(th.window, 2*th.size)
	}
	th.read = nextRead(th.carried, took)
	if fixed > 0 {
		th.window = max(th.window, windowAfterFixedDelay(th.size, took-fixed))
		th.read = th.window
		th.queues = node.Narrow() || firstSign
	}
	th.window = min(th.window, maxAppendBytes)
	th.read = min(th.read, th.window)
}

// nextRead returns how much of a backlog to read for one append, if the last carried so many bytes and took so long.
//
// An append of old entries holds one read. If all reads were small, a path that is only presumed narrow would carry
// about what a busy shard writes, and its follower would never gain. If all filled the window, a path that really is
// narrow would always have a queue, and bets that cross it would wait. So reads grow while they cause no such queue.
func nextRead(carried int, took time.Duration) int {
	return min(int(int64(carried)*int64(backlogTrip)/int64(took)), 3*carried)
}

// fixedDelay returns the part of an append's time that a slow disk or a long path takes, whatever its size.
// It is zero if they do not explain that time.
func fixedDelay(node *peers.Facts, took time.Duration) time.Duration {
	switch {
	case node.Blocked() || took > 2*node.LastSync+node.RoundTrip+probeEvery:
		return 0
	case node.Far && node.Via == 0 && node.RoundTrip > throttledTrip/2:
		return node.LastSync + node.RoundTrip
	case syncsSlowly(node):
		return node.LastSync
	}
	return 0
}

// windowAfterFixedDelay grows a window quickly, since a dozen doublings would last for over ten seconds.
// The rest of the append's time may yet have been spent on a thin link. The next would then take 2*MaxWait at most.
func windowAfterFixedDelay(size int, rest time.Duration) int {
	const mostGrowth = 8
	onLink := max(rest, 2*MaxWait/mostGrowth)
	return max(int(int64(size)*int64(2*MaxWait)/int64(onLink)), ampleWindow)
}

// fit returns as many of the entries as the window has room for, and starts to time them.
//
// Old entries come one read at a time, which may be less than the log grows by in a round trip. So with a backlog
// and a clear path, an append stands for the whole window. Otherwise that would never grow, nor the throttle end.
func (th *throttle) fit(entries []shardlog.Entry, wholeWindow bool, now lease.Instant) []shardlog.Entry {
	count, room := 1, th.window
	for count < len(entries) && len(entries[count].Data) <= room {
		room -= len(entries[count].Data)
		count++
	}
	th.size = len(entries[0].Data) + th.window
	th.carried = th.size - room
	if count == len(entries) && !wholeWindow { // The rest of the window has not been tried.
		th.size = th.carried
	}
	th.sentAt = now
	th.movedAt = now
	return entries[:count]
}

// transmit sends an append, or as much of it as the follower's throttle allows.
// The caller must then call rewindThrottled.
func (f *followers) transmit(p *progress, a *message.Append) {
	if len(a.Entries) == 0 {
		a.PrevHash = f.log.place(a.Prev.Index).Hash
		f.out.send(p.node, a)
		return
	}
	th, node := &p.throttle, f.group.node(p.node)
	congested := node.Congested
	th.queues = th.queues || widthsOf(f).narrow(p) || f.overdueOnBulk(p)
	if th.on || th.queues || f.beginsCatchUp(p, a) {
		th.on = true
		if p.match < p.sent || widthsOf(f).neededOnlyAsRelay(p) {
			th.unsent = true
			return
		}
		offered := len(a.Entries)
		backlog := a.Entries[len(a.Entries)-1].Index < f.log.last
		a.Entries = th.fit(a.Entries, backlog && !congested, f.now.Awake)
		a.Bulk = a.Bulk && !th.queues // The view sees queues only on Live.
		// A backlog must go too, or it would congest the path again at once.
		// So must a crowd that waits outside the log: the path may be clear only because its bets are refused.
		caughtUp := a.Entries[len(a.Entries)-1].Index == f.log.last
		crowdWaits := th.queues && f.now.Awake.Since(f.crowdAt) < CrowdReturnsIn
		if !node.Narrow() && (caughtUp && !crowdWaits || th.window >= maxAppendBytes) {
			// After a needless rewind, Raft would send these entries again with each probe, and nothing would hold them back.
			*th = throttle{unsent: th.unsent || len(a.Entries) < offered, passed: true, read: wideRead}
		} else {
			th.unsent = true
		}
	}
	p.sent = a.Prev.Index + uint64(len(a.Entries))
	if p.sent == f.log.last && th.passed {
		th.passed, th.read = false, 0
	}
	p.sentOnBulk = a.Bulk
	// If Raft has gone back, the append that was being timed was refused or lost, and this one stands for it. To wait
	// for the old one's entries would make the path look full until the follower had caught up with them.
	p.onBulk.index = min(p.onBulk.index, p.sent)
	if a.Bulk && p.match >= p.onBulk.index {
		p.onBulk = stamp{p.sent, f.now.Awake}
	}
	f.out.send(p.node, a)
}

// noteCrowd is called when a bet is refused for a backlog.
func (f *followers) noteCrowd() { f.crowdAt = f.now.Awake }

// beginsCatchUp reports whether an append is the first of a long backlog for a full replica. That must start
// slowly, as TCP does. Whatever left the replica behind may still be there, and would show only once all was queued.
//
// A neighbour with a slow disk is spared that. No link between sites leads to it, and each step would cost a whole sync.
func (f *followers) beginsCatchUp(p *progress, a *message.Append) bool {
	if node := f.group.node(p.node); p.node.Site() == f.cfg.Self.Site() && node.Via == 0 && syncsSlowly(node) {
		return false
	}
	return p.node.Site().IsRegion() && a.Prev.Index+f.release.lag() < f.log.last && !p.throttle.passed
}

// overdueOnBulk reports whether an append has queued on the channel that the view does not watch.
func (f *followers) overdueOnBulk(p *progress) bool {
	node := f.group.node(p.node)
	return p.match < p.onBulk.index && f.now.Awake.Since(p.onBulk.at) > throttledTrip+node.RoundTrip+2*node.LastSync
}

// rewindThrottled has Raft forget the appends that transmit left unsent.
func (f *followers) rewindThrottled() {
	for _, p := range f.all() {
		if p.throttle.unsent {
			p.throttle.unsent = false
			f.raft.rewind(p.node)
		}
	}
}

// batchBytes returns the size at which to seal a batch. A throttle cannot split an entry, so while
// bets depend on a narrow path, a crowd that has been waiting must not all go into one.
func (f *followers) batchBytes() int {
	if !widthsOf(f).dependsOnNarrowPath() {
		return MaxBatchBytes
	}
	majorityTakes := func(ifNarrow func(*progress) int) int {
		return quorum.Agreed(f.group.members, func(n topology.NodeID) int {
			switch node := f.group.node(n); {
			case !node.InTouch || f.of(n).leftBehind(f.group, f.openedAfter):
				return -1
			case widthsOf(f).narrow(f.of(n)):
				return ifNarrow(f.of(n))
			}
			return MaxBatchBytes
		})
	}
	// A whole window on top of the backlog would have a suspension wait behind two.
	size := max(majorityTakes(func(p *progress) int { return p.throttle.window }), 0)
	if room := majorityTakes(func(p *progress) int { return p.room(f.log) }); room >= 0 && size >= ampleWindow {
		size = room
	}
	return min(1+size, MaxBatchBytes)
}

// trickling reports whether some voter's entries are queued on their way, or have lately been let through.
func (f *followers) trickling(lately time.Duration) bool {
	return slices.ContainsFunc(f.group.members.Voters, func(n topology.NodeID) bool {
		th := &f.of(n).throttle
		return f.group.node(n).Congested || th.on && f.now.Awake.Since(th.movedAt) < lately
	})
}

// majorityHasRoom reports whether the next append to each of a majority could take all that its throttle holds back.
func (f *followers) majorityHasRoom() bool {
	return f.group.members.Majority(func(n topology.NodeID) bool {
		p := f.of(n)
		helps := f.group.answering(p.peer) && !p.leftBehind(f.group, f.openedAfter)
		return p == f.own || helps && (!p.throttle.on && !widthsOf(f).narrow(p) || p.room(f.log) >= 0)
	})
}

// room returns how many more bytes the next append to a throttled follower could take.
func (p *progress) room(log *replicaLog) int {
	return log.roomAfter(max(p.sent, p.match), p.throttle.window)
}

// leftBehind reports whether a slow full replica still lacks much from before this epoch. It is no help
// to a majority, though its path looks wide to a new owner that has yet to send it anything.
func (p *progress) leftBehind(g *group, openedAfter uint64) bool {
	lacks := max(p.match, p.standing.End.Index)+lagEntries < openedAfter
	return lacks && p.peer != g.self && p.node.Site().IsRegion() && g.node(p.node).Slow != peers.Well
}
