package line

import "time"

// Late answers have two causes that look alike. Writes may queue behind each other, which a narrower window cures at no cost.
// Or the nodes may be slow with every write, as when they wait for cores. A narrower window then only lowers the rate, and
// the line that follows never ends. So a line earns its queue more places, unless it shows a flood, which no window could carry.
const (
	// A queue that does not flood may add 1/waitPerQueueing of its wait in the line to its queueing beyond it. That also gives
	// more of an owner to the entrance that has waited longer. Otherwise the one whose writes were quicker would take nearly all.
	waitPerQueueing = 4

	// A queue floods if it has leastFlood of work waiting, and that came floodRate times as fast as it is answered.
	// With mostMild of work, it floods at any rate. That is just short of where a stream's credits end.
	floodRate            = 2
	leastFlood, mostMild = Longest / 4, Longest * 7 / 10

	// A flood whose answers are late overloads its shard, which is then held to leastQueueing. Less would leave the cores idle.
	leastQueueing = 110 * time.Millisecond
	// To keep entrances even, it has a place for one in linePerPlace of the writes that wait. The longest line then brings
	// the queueing to just under mostQueueing, so the shards that share its bottleneck are not held back.
	linePerPlace = 14
)

// wait returns how long the queue's oldest write has been in the line.
func (q *queue) wait(now time.Duration) time.Duration {
	if q.slabs.Len() == 0 {
		return 0
	}
	return now - q.slabs.At(0).since
}

// answersIn returns how many of the queue's writes are answered in a time, at its recent rate.
func (q *queue) answersIn(d time.Duration) int {
	return q.spare.recent.times(d, q.gate.horizon()).whole()
}

func (q *queue) floods(now time.Duration) bool {
	return now < q.cutUntil || q.waiting > q.answersIn(min(max(floodRate*q.wait(now), leastFlood), mostMild))
}

// forWait returns the places that the queue has for its wait in the line.
func (q *queue) forWait(now time.Duration) int {
	if q.spare.overloaded || q.floods(now) {
		return 0
	}
	return q.answersIn(min(q.wait(now), Longest) / waitPerQueueing)
}

// forLine returns the places that an overloaded gate has for the length of its line. That may not yet have been cut back to its room.
func (g *gate) forLine() int {
	if !g.overloaded {
		return 0
	}
	return min(g.waiting, g.longestLine()) / linePerPlace
}

// queueingIf returns how long writes may queue beyond the line.
func queueingIf(overloaded bool) time.Duration {
	if overloaded {
		return leastQueueing
	}
	return mostQueueing
}
