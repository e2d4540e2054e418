package node

import (
	"time"

	"github.com/kestrel-odds/homeward/internal/shard"
)

// A lane's inbox is bounded. Beyond these, calls are refused as Overloaded and
// messages are dropped, as the network might have dropped them.
const (
	maxInboxCalls    = 32 << 10
	maxInboxMessages = 64 << 10
)

// inbox is what has happened since a lane's last turn.
type inbox struct {
	synced   []*replica // One for each write that is now durable, in order.
	messages []addressedMessage
	calls    []addressedCall
	errands  []func(*shard.Shard, shard.Time)
}

type addressedMessage struct {
	to *replica
	shard.Message
}

type addressedCall struct {
	to *replica
	shard.Call
}

func (in *inbox) clear() {
	*in = inbox{synced: emptied(in.synced), messages: emptied(in.messages), calls: emptied(in.calls)}
}

// emptied readies a slice for reuse, without keeping alive what it pointed to.
func emptied[T any](s []T) []T {
	clear(s)
	return s[:0]
}

// post lets fill add to the lane's inbox, and wakes the lane.
func (l *lane) post(fill func(*inbox)) {
	l.mu.Lock()
	fill(&l.inbox)
	l.mu.Unlock()
	select {
	case l.wake <- struct{}{}:
	default:
	}
}

// delivery gathers calls and messages for a node's own replicas, so that each
// lane is locked and woken once for all of them.
type delivery struct {
	byLane [maxLanes]struct {
		lane     *lane
		messages []addressedMessage
		calls    []addressedCall
	}
}

func (d *delivery) addMessage(to *replica, m shard.Message) {
	b := &d.byLane[to.lane.number]
	b.lane, b.messages = to.lane, append(b.messages, addressedMessage{to, m})
}

func (d *delivery) addCall(to *replica, c *shard.Call) {
	b := &d.byLane[to.lane.number]
	b.lane, b.calls = to.lane, append(b.calls, addressedCall{to, *c})
}

var busy = shard.Answer{Code: shard.Overloaded, Detail: "the node has more requests than it can take", RetryAfter: 100 * time.Millisecond}

func (d *delivery) post() {
	for i := range d.byLane {
		b := &d.byLane[i]
		if b.lane == nil {
			continue
		}
		refused := b.calls[:0]
		b.lane.post(func(in *inbox) {
			if len(in.messages) < maxInboxMessages {
				in.messages = append(in.messages, b.messages...)
			}
			for j := range b.calls {
				if c := &b.calls[j]; shard.HasRoom(&c.Request, len(in.calls), maxInboxCalls) {
					in.calls = append(in.calls, *c)
				} else {
					refused = append(refused, *c)
				}
			}
		})
		for _, c := range refused {
			c.Caller.Answer(c.Tag, &busy)
		}
		b.lane, b.messages, b.calls = nil, emptied(b.messages), emptied(b.calls)
	}
}
