package node

import (
	"cmp"
	"slices"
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
	done bool

	brief   bool // See shard.Read.
	running bool // It has been seen to run since ranAt.
	ranAt   lease.Instant
}

// Lane is a kind of job. Each has its own queue, so that one kind never waits for another.
type Lane uint8

// The lanes. The first are those of shard.ReadKind.
const (
	inspectLane  = Lane(shard.ReadKinds) + iota // Looking at the disk's space and health.
	identityLane                                // Saving the registry or a new incarnation.
	reclaimLane                                 // Deleting what repairs set aside.
	copyLane                                    // Copies of damaged entries, for this node and for its peers.
	donorLane                                   // Reading files for peers that are rebuilding.
	rebuildLane                                 // Writing those of this node's own rebuilds.
	Lanes

	storeLane = Lane(shard.ReadStoredLog) // The node's own reads of entries that may be in a store.
)

// Width returns how many of the lane's jobs may run at once.
func (l Lane) Width() int {
	switch shard.ReadKind(l) {
	case shard.ReadStoredKey:
		return 32
	case shard.ReadKey, shard.ReadColdKey:
		return 16
	case shard.ReadStoredPage, shard.ReadStoredLog:
		return 8
	case shard.ReadPage, shard.ReadReplay, shard.ReadCatchUp, shard.ReadKind(donorLane), shard.ReadKind(rebuildLane):
		return 4
	}
	return 1
}

// Spare reports whether the lane's jobs may be put off while bets are strained. A rebuild's window then shrinks by itself.
func (l Lane) Spare() bool { return l == donorLane || l == rebuildLane }

// holdsUpCalls reports whether calls, or other replicas, wait for the lane's jobs. Those of the rest may be long.
// A wait for a store does not count: any node that took this one's place would meet the same store.
func (l Lane) holdsUpCalls() bool {
	return l < Lane(shard.ReadKinds) && !shard.ReadKind(l).WaitsForStore() || l == identityLane
}

const (
	defaultCatchUpBytesPerSecond = 32 << 20
	// catchUpBurst is how much of that rate may be saved up.
	catchUpBurst = 2 * tickEvery
	// strainedPart is the part of that rate which is left while bets are strained.
	strainedPart = 4
)

// jobs starts the node's jobs. Reads for replicas that lag wait here first, for a token
// bucket, so that they leave most of the disk and the links to new bets.
type jobs struct {
	out   *Effects
	open  [Lanes]openJobs
	crawl crawl

	catchUp        fifo.Queue[*Job]
	catchingUp     int // Jobs that are running.
	bytesPerSecond int64
	tokens         int64 // In bytes. A read may overdraw them, since its size is known only afterwards.
	filledAt       lease.Instant
	givesWay       bool
}

// Bursting reports whether a node's logs are taking much more than they usually do. Those of one that is catching up
// always are, and it has no bets of its own to spare. In a real burst its donors hold it back.
func Bursting(n *Node) bool {
	own := n.view.Of(n.cfg.Self)
	return own.Bursting && !own.CatchingUp
}

// GiveWay says whether bets are strained, so that replicas which lag should gain on the log only slowly.
func GiveWay(n *Node, on bool) { n.jobs.givesWay = on }

func newJobs(out *Effects, catchUpBytesPerSecond int64) jobs {
	return jobs{out: out, bytesPerSecond: cmp.Or(catchUpBytesPerSecond, defaultCatchUpBytesPerSecond)}
}

func (j *jobs) start(lane Lane, run, then func()) {
	j.launch(&Job{Lane: lane, Run: run, then: then})
}

func (j *jobs) launch(job *Job) {
	j.out.Jobs = append(j.out.Jobs, job)
	if job.Lane.holdsUpCalls() {
		j.open[job.Lane].jobs = append(j.open[job.Lane].jobs, job)
	}
}

// stuck reports whether the disk has left some job unanswered for too long, or crawls. Call it on every tick, with Time.Awake.
func (j *jobs) stuck(now lease.Instant) (stuck bool) {
	late := false
	for lane := range j.open {
		o := &j.open[lane]
		if o.oldestRanFor(now) > shard.StuckAfter {
			stuck = true
		}
		if o.briefRanFor(Lane(lane).Width(), now) > lateSearch {
			late = true
		}
	}
	return j.crawl.note(late, now) || stuck
}

// crawl notices a disk on which every search ends, but too late. Its calls expire, and their retries search again.
type crawl struct {
	lateFor        time.Duration // For how long some search has been late, in this spell.
	lateAt, seenAt lease.Instant
}

// note takes whether some search is late now, and reports whether that has gone on for as long as one that hangs may.
func (c *crawl) note(late bool, now lease.Instant) bool {
	memory := shard.MaxWait // That spans the gap until a retry is late.
	if c.proven() {
		memory = rememberCrawlFor
	}
	if now.Since(c.lateAt) > memory {
		c.lateFor = 0
	}
	if late {
		c.lateFor += now.Since(c.seenAt)
		c.lateAt = now
	}
	c.seenAt = now
	return late && c.proven()
}

func (c *crawl) proven() bool { return lateSearch+c.lateFor > shard.StuckAfter }

// openJobs is the jobs of one lane that the host has, oldest first.
type openJobs struct {
	jobs   []*Job
	oldest *Job // It has been the oldest since oldestAt.
	// A lane starts its jobs in order, so the oldest is running. The wait in a long queue is load, and does not count.
	oldestAt lease.Instant
}

func (o *openJobs) oldestRanFor(now lease.Instant) time.Duration {
	o.jobs = slices.DeleteFunc(o.jobs, func(job *Job) bool { return job.done })
	if len(o.jobs) == 0 {
		o.oldest = nil
		return 0
	}
	if o.jobs[0] != o.oldest {
		o.oldest = o.jobs[0]
		o.oldestAt = now
	}
	return now.Since(o.oldestAt)
}

// briefRanFor returns the longest time that a brief job has itself been running. Call it after oldestRanFor.
func (o *openJobs) briefRanFor(width int, now lease.Instant) (longest time.Duration) {
	for _, job := range o.jobs[:min(width, len(o.jobs))] {
		if !job.running {
			job.running, job.ranAt = true, now
		}
		if job.brief {
			longest = max(longest, now.Since(job.ranAt))
		}
	}
	return longest
}

// read starts a replica's read, or queues it if it is for catch-up.
func (j *jobs) read(r *shard.Read, then func()) {
	if r.Kind != shard.ReadCatchUp {
		j.launch(&Job{Lane: Lane(r.Kind), Run: r.Run, then: then, brief: r.Brief})
		return
	}
	j.catchUp.Push(&Job{Lane: Lane(r.Kind), Run: r.Run, then: func() {
		j.catchingUp--
		j.tokens -= int64(max(r.Bytes-r.Unpaced, 0))
		then()
	}})
}

func (j *jobs) startCatchUp(now lease.Instant) {
	rate := j.bytesPerSecond
	if j.givesWay {
		rate /= strainedPart
	}
	earned := func(d time.Duration) int64 { return rate * d.Microseconds() / 1e6 }
	j.tokens, j.filledAt = min(j.tokens+earned(min(now.Since(j.filledAt), time.Second)), earned(catchUpBurst)), now
	for ; j.catchUp.Len() > 0 && j.tokens > 0 && j.catchingUp < Lane(shard.ReadCatchUp).Width(); j.catchingUp++ {
		j.launch(j.catchUp.Pop())
	}
}
