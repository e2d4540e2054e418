package node

import (
	"sync"

	"github.com/kestrel-odds/homeward/internal/core/shard"
)

// maxMessages bounds the messages that wait for the loop. Further ones are
// dropped, as the network might have dropped them.
const maxMessages = 256 << 10

// inbox is where other goroutines leave things for the loop.
type inbox struct {
	wake chan struct{}

	mu    sync.Mutex // Also guards each replica's queues.
	news  news
	pages callQueue
}

// news is all that the loop takes in whole at every turn. Calls may have to wait.
type news struct {
	synced   []*replica // One for each write that is now durable, in order.
	messages []addressedMessage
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

// post lets fill add to the news, and wakes the loop.
func (in *inbox) post(fill func(*news)) {
	in.mu.Lock()
	fill(&in.news)
	in.mu.Unlock()
	in.signal()
}

func (in *inbox) signal() {
	select {
	case in.wake <- struct{}{}:
	default:
	}
}

// takeNews trades old news for new.
func (in *inbox) takeNews(n *news) {
	spent := news{synced: emptied(n.synced), messages: emptied(n.messages)}
	in.mu.Lock()
	defer in.mu.Unlock()
	*n, in.news = in.news, spent
}

// emptied readies a slice for reuse, without keeping alive what it pointed to.
func emptied[T any](s []T) []T {
	clear(s)
	return s[:0]
}

// delivery gathers calls and messages for a node's own replicas, so that the
// inbox is locked once for all of them.
type delivery struct {
	messages []addressedMessage
	calls    []addressedCall
}

func (d *delivery) addMessage(to *replica, m shard.Message) {
	d.messages = append(d.messages, addressedMessage{to, m})
}

func (d *delivery) addCall(to *replica, c *shard.Call) {
	d.calls = append(d.calls, addressedCall{to, *c})
}

// deliver empties d into the inbox, and refuses the calls that do not fit.
func (n *Node) deliver(d *delivery) {
	if len(d.messages)+len(d.calls) == 0 {
		return
	}
	in, refused, now := &n.loop.inbox, d.calls[:0], n.now().Mono
	in.post(func(news *news) {
		if len(news.messages) < maxMessages {
			news.messages = append(news.messages, d.messages...)
		}
		for i := range d.calls {
			if c := &d.calls[i]; !in.queueFor(c).offer(c, now) {
				refused = append(refused, *c)
			}
		}
	})
	for i := range refused {
		refused[i].Caller.Answer(refused[i].Tag, &busy)
	}
	d.messages, d.calls = emptied(d.messages), emptied(d.calls)
}
