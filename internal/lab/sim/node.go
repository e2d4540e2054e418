package sim

import (
	"errors"
	"fmt"
	"runtime/debug"
	"slices"
	"time"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/lease"
	"github.com/kestrel-odds/homeward/internal/core/ledger"
	"github.com/kestrel-odds/homeward/internal/core/shard"
)

// tickEvery is the mean gap between a node's ticks.
const tickEvery = 10 * ms

// node is a machine, and the driver of the replicas on it.
type node struct {
	*cluster
	id       topology.NodeID
	number   int        // Its place in cluster.nodes.
	replicas []*replica // Nil on a spare that was never used.
	disk     disk
	clock    clock

	boot     topology.Boot // Zero while it is down.
	out      shard.Effects
	flushDue bool
	paused   bool
	backlog  []func(shard.Time) // What has arrived during the pause.
	full     bool
	leaving  bool // It has been asked to stop.

	// What the faults have done to it, which it cannot know itself.
	damaged     bool // Its disk lost synced writes, and has not been made whole.
	diskLied    bool // Its disk did so at some time.
	swapped     bool // It has joined or left the layout.
	givenUp     bool // An operator went on without it, and so without records that it may hold.
	clockLiedAt time.Duration
}

// replica is one shard on one node.
type replica struct {
	*node
	referee *referee
	core    *shard.Shard // Nil while the node is down.
	index   *ledger.MemIndex

	written, synced image
	everHeld        map[shard.Point]bool // The entries themselves, unlike those that a witness skipped.
	destroyed       []image              // What the disk held each time that a fault took it.
	sworn           topology.Epoch       // The newest in which it has bid, voted or acknowledged.
	conduct
}

func (r *replica) owning() bool { return r.core != nil && r.role == shard.Owning }

func (r *replica) String() string { return fmt.Sprintf("%v[%v]", r.id, r.referee.shard) }

func newNode(c *cluster, id topology.NodeID) *node {
	n := &node{cluster: c, id: id, number: len(c.nodes), clock: clock{rate: 100}}
	n.mendClock()
	return n
}

func (n *node) up() bool { return n.boot != 0 }

func (n *node) replica(id topology.ShardID) *replica {
	return n.replicas[slices.IndexFunc(n.replicas, func(r *replica) bool { return r.referee.shard == id })]
}

// install starts the node for the first time.
func (n *node) install() {
	for _, ref := range n.referees {
		r := &replica{node: n, referee: ref, index: ledger.NewMemIndex(), everHeld: map[shard.Point]bool{}}
		n.replicas, ref.replicas = append(n.replicas, r), append(ref.replicas, r)
	}
	n.start()
}

func (n *node) start() {
	if n.up() {
		return
	}
	n.boot = topology.Boot(n.Uint64() | 1)
	n.logf("%v starts, as boot %d", n.id, n.boot)
	n.clock.reading, n.clock.since = pick(n.dice, 0, n.upTo(time.Hour)), n.now
	n.input(func(now shard.Time) {
		for _, r := range n.replicas {
			r.open(now)
		}
		n.steer(now)
	})
	n.keepTicking()
}

func (r *replica) open(now shard.Time) {
	cfg := shard.Config{
		Shard: r.referee.shard, Self: r.id, Boot: r.boot, Incarnation: r.disk.incarnation, Founders: r.referee.founders,
		Lease: r.lease, StandInAfter: r.standInAfter, Settle: r.settle,
	}
	r.written, r.conduct = r.synced, conduct{}
	r.written.entries = slices.Clip(r.written.entries) // Backups share what lies beyond.
	var err error
	if r.core, err = shard.New(cfg, r.synced.stored(), r, r.index, now, &r.out); errors.Is(err, shard.ErrIndexAhead) {
		r.reach(IndexAheadOfLog)
		r.index = ledger.NewMemIndex()
		r.core, err = shard.New(cfg, r.synced.stored(), r, r.index, now, &r.out)
	}
	if err != nil {
		panic(err)
	}
	r.core.SetFull(r.full)
	r.referee.sawStart(r)
}

func (n *node) steer(shard.Time) {
	for _, r := range n.replicas {
		r.core.Steer(n.rank(r.referee.shard))
	}
}

// crash stops the node. Of its unsynced writes, the first keep reach the disk.
func (n *node) crash(keep int) {
	if !n.up() {
		return
	}
	n.logf("%v crashes, and loses %d of %d unsynced writes", n.id, len(n.disk.pending)-keep, len(n.disk.pending))
	if keep < len(n.disk.pending) {
		n.reach(UnsyncedWritesLost)
	}
	n.persist(keep)
	n.disk.pending, n.disk.syncing = nil, false
	for _, r := range n.replicas {
		r.referee.sawCrash(r)
		r.core, r.index = nil, r.index.Crash()
	}
	n.boot, n.out, n.flushDue, n.paused, n.backlog = 0, shard.Effects{}, false, false, nil
	n.leaving = false
	n.client.hangUp(n)
}

// leave has the node get ready to be stopped.
func (n *node) leave() {
	n.input(func(shard.Time) {
		n.logf("%v is about to stop", n.id)
		n.leaving = true
		for _, r := range n.replicas {
			r.core.Leave()
		}
	})
}

func (n *node) pause() {
	if n.up() {
		n.guard(n.flush)
		n.paused = n.up()
	}
}

func (n *node) resume() {
	backlog := n.backlog
	n.paused, n.backlog = false, nil
	for _, do := range backlog {
		n.input(do)
	}
}

func (n *node) setFull(full bool) {
	n.full = full
	n.input(func(shard.Time) {
		for _, r := range n.replicas {
			r.core.SetFull(full)
		}
	})
}

// recoverWithout is the operator's command.
func (c *cluster) recoverWithout(lost []*node, acceptLoss bool) {
	c.logf("an operator recovers without %v, accepting loss: %v", ids(lost), acceptLoss)
	for _, n := range c.where(func(n *node) bool { return !slices.Contains(lost, n) || n.lostData() }) {
		n.input(func(now shard.Time) {
			for _, r := range n.replicas {
				r.core.Recover(now, lease.Permission{Without: ids(lost), AcceptLoss: acceptLoss})
			}
		})
	}
}

// lostData reports whether the node is up, and knows that it has.
func (n *node) lostData() bool {
	return n.up() && slices.ContainsFunc(n.replicas, func(r *replica) bool { return r.core.Status().Amnesiac })
}

func ids(nodes []*node) []topology.NodeID {
	var ids []topology.NodeID
	for _, n := range nodes {
		ids = append(ids, n.id)
	}
	return ids
}

func (n *node) keepTicking() {
	boot, tick := n.boot, n.tick
	var again func()
	again = func() {
		if n.boot != boot {
			return
		}
		if !n.paused {
			n.input(tick)
		}
		n.after(tickEvery/2+n.upTo(tickEvery), again)
	}
	n.after(n.upTo(tickEvery), again)
}

func (n *node) tick(now shard.Time) {
	for _, r := range n.replicas {
		if r.role == shard.Unvouched && !r.retired && r.leftBehind() {
			r.core.Retire()
			r.retired = true
		}
		if !r.core.Needed(now, !slices.ContainsFunc(r.referee.replicas, (*replica).owning)) {
			continue
		}
		r.core.Tick(now)
		if r.core.Heir() != 0 {
			r.core.HandOver(now)
		}
		r.core.Seal(now)
	}
}

// leftBehind reports whether an owner has the members that it should, without this replica.
func (r *replica) leftBehind() bool {
	return !r.placed(r.node) && slices.ContainsFunc(r.referee.replicas, func(owner *replica) bool {
		return owner.owning() && slices.Equal(owner.core.Status().PlacedAs, r.rank(r.referee.shard))
	})
}

// input lets the node's replicas act, if it is running, and sees to a flush.
func (n *node) input(do func(shard.Time)) {
	switch {
	case !n.up():
	case n.paused:
		n.backlog = append(n.backlog, do)
	default:
		n.guard(func(now shard.Time) {
			if do(now); n.flushLag == 0 {
				n.flush(now)
			} else {
				n.flushSoon()
			}
		})
	}
}

// guard runs the core, which panics when it finds itself broken.
func (n *node) guard(do func(shard.Time)) {
	defer func() {
		problem := recover()
		if err, _ := problem.(error); errors.Is(err, shard.ErrDiverged) && n.givenUp {
			n.reach(DivergedAndWiped)
			n.crash(0)
			n.wipe()
			n.givenUp = false
			n.after(100*ms, n.start)
		} else if problem != nil {
			n.logf("%s", debug.Stack())
			n.fail("no panic", "%v: %v", n.id, problem)
		}
	}()
	do(n.clock.read(n.now))
}

func (n *node) flushSoon() {
	if n.flushDue {
		return
	}
	n.flushDue = true
	boot := n.boot
	n.after(n.upTo(n.flushLag)+time.Microsecond, func() {
		if n.boot != boot {
			return
		}
		if n.flushDue = false; !n.paused {
			n.guard(n.flush)
		}
	})
}

// flush carries out the replicas' effects, under the referee's eye.
func (n *node) flush(now shard.Time) {
	for _, r := range n.replicas {
		if r.core.TakeCalls(now); r.core.Flush(now) || r.core.HasCalls() {
			n.flushSoon()
		}
		for _, read := range n.out.Reads {
			core := r.core
			n.after(n.upTo(5*ms), func() {
				if r.core == core {
					read.Run()
					var paced time.Duration
					if read.Kind == shard.ReadCatchUp && n.catchUp > 0 {
						paced = time.Duration(read.Bytes) * time.Second / time.Duration(n.catchUp)
					}
					n.after(paced/4, func() {
						if r.core == core {
							n.input(func(now shard.Time) { core.Finish(now, read) })
						}
					})
				}
			})
		}
		n.out.Reads = nil
	}
	out := &n.out
	for i := range out.Writes {
		n.replica(out.Writes[i].Shard).write(&out.Writes[i])
	}
	for _, e := range out.Events {
		r := n.replica(e.Shard)
		n.logf("%v epoch %d: %s: %s", r, e.Epoch, e.Kind, e.Detail)
		r.referee.sawEvent(r, e)
	}
	for _, r := range n.replicas {
		r.referee.sawStep(r)
	}
	for i := range out.Sends {
		r := n.replica(out.Sends[i].Shard)
		r.referee.sawSend(r, &out.Sends[i])
		n.network.send(n, &out.Sends[i])
	}
	for i := range out.Replies {
		reply := &out.Replies[i]
		reply.Caller.Answer(reply.Tag, &reply.Answer)
	}
	out.Writes, out.Events, out.Sends, out.Replies = out.Writes[:0], out.Events[:0], out.Sends[:0], out.Replies[:0]
	n.startSync()
	if n.damaged && len(n.disk.pending) == 0 {
		n.damaged = slices.ContainsFunc(n.replicas, func(r *replica) bool { return r.role == shard.Unvouched && !r.retired })
	}
}
