package node

import (
	"cmp"
	"time"

	"github.com/kestrel-odds/homeward/internal/base/fifo"
	"github.com/kestrel-odds/homeward/internal/core/lease"
	"github.com/kestrel-odds/homeward/internal/core/shard"
)

// Job is work that waits for the disk. The host calls Run, on any goroutine, and then
// hands the job back in Events.Finished. Whoever makes jobs bounds how many are open.
type Job struct {
	Lane Lane
	Run  func()
	then func() // Runs in the node's step.
}

// Lane is a kind of job. Each has its own queue, so that one kind never waits for another.
type Lane uint8

// The lanes. The first are those of shard.ReadKind.
const (
	inspectLane  = Lane(shard.ReadKinds) + iota // Looking at the disk's space and health.
	identityLane                                // Saving the registry or a new incarnation.
	reclaimLane                                 // Deleting what repairs set aside.
	copyLane                                    // Copies of damaged entries, for this node and for its peers.
	Lanes
)

// Width returns how many of the lane's jobs may run at once.
func (l Lane) Width() int {
	switch shard.ReadKind(l) {
	case shard.ReadKey, shard.ReadColdKey:
		return 16
	case shard.ReadPage, shard.ReadReplay, shard.ReadCatchUp:
		return 4
	}
	return 1
}

const (
	defaultCatchUpBytesPerSecond = 32 << 20
	// catchUpBurst is how much of that rate may be saved up.
	catchUpBurst = 2 * tickEvery
)

// jobs starts the node's jobs. Reads for replicas that lag wait here first, for a token
// bucket, so that they leave most of the disk and the links to new bets.
type jobs struct {
	out *Effects

	catchUp        fifo.Queue[*Job]
	catchingUp     int // Jobs that are running.
	bytesPerSecond int64
	tokens         int64 // In bytes. A read may overdraw them, since its size is known only afterwards.
	filledAt       lease.Instant
}

func newJobs(out *Effects, catchUpBytesPerSecond int64) jobs {
	return jobs{out: out, bytesPerSecond: cmp.Or(catchUpBytesPerSecond, defaultCatchUpBytesPerSecond)}
}

func (j *jobs) start(lane Lane, run, then func()) {
	j.out.Jobs = append(j.out.Jobs, &Job{lane, run, then})
}

// read starts a replica's read, or queues it if it is for catch-up.
func (j *jobs) read(r *shard.Read, then func()) {
	if r.Kind != shard.ReadCatchUp {
		j.start(Lane(r.Kind), r.Run, then)
		return
	}
	j.catchUp.Push(&Job{Lane(r.Kind), r.Run, func() {
		j.catchingUp--
		j.tokens -= int64(r.Bytes)
		then()
	}})
}

func (j *jobs) startCatchUp(now lease.Instant) {
	earned := func(d time.Duration) int64 { return j.bytesPerSecond * d.Microseconds() / 1e6 }
	j.tokens, j.filledAt = min(j.tokens+earned(min(now.Since(j.filledAt), time.Second)), earned(catchUpBurst)), now
	for ; j.catchUp.Len() > 0 && j.tokens > 0 && j.catchingUp < Lane(shard.ReadCatchUp).Width(); j.catchingUp++ {
		j.out.Jobs = append(j.out.Jobs, j.catchUp.Pop())
	}
}
