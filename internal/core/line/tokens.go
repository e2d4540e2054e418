package line

import (
	"time"

	"github.com/kestrel-odds/homeward/internal/core/call"
)

// A node's shards share its loop, and each gets an equal slice of a turn. So a flood on the quiet ones would take the
// time that another token needs on a busy one, and no share of that shard's window could give it back.

// crowding says whether one token's flood is keeping the others waiting, and how far it must give way.
type crowding struct {
	token  uint16
	places int // For each of its queues. Zero if it need not give way.
}

func (l *Line) judgeCrowding(now time.Duration) (c crowding) {
	if len(l.unanswered) < 2 {
		return c
	}
	most := -1
	for token, writes := range l.unanswered {
		if writes > most || writes == most && token < c.token {
			c.token, most = token, writes
		}
	}
	var floods, othersOnTheirWay int
	var othersWait bool
	for slot := range l.gates {
		g := &l.gates[slot][call.Ordinary]
		if g.owner == 0 || g.unanswered() == 0 {
			continue
		}
		for q := range g.queues {
			if q.sender.token != c.token {
				othersOnTheirWay += q.answersIn(g.path)
				othersWait = othersWait || q.wait(now) > 0 || q.sent > 0 && q.spare.queued > leastQueueing/2
			} else if q.waiting > 0 {
				floods++
			}
		}
	}
	if floods > 0 && othersWait {
		c.places = max(max(othersOnTheirWay/2, 256)/floods, 1)
	}
	return c
}
