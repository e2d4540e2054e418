package relay

import (
	"container/heap"
	"context"
	"sync"
	"time"

	"github.com/kestrel-odds/homeward/internal/transport/poll"
)

// maxPumps is enough for a big day. With more, each would be woken for fewer bytes.
const maxPumps = 4

// pump is one goroutine that reads and writes many pipes. A goroutine for each would cost
// three wake-ups for every frame, which is more than its read and its write. See journal/a-lean-load.md.
type pump struct {
	poller *poll.Poller

	mu      sync.Mutex
	waiting byDue
}

// run returns when ctx ends, or else the reason that it cannot go on.
func (p *pump) run(ctx context.Context) error {
	defer p.poller.Close()
	defer context.AfterFunc(ctx, p.poller.Wake)()
	for ctx.Err() == nil {
		if pipe, due := p.next(); pipe != nil {
			pipe.alarmed()
		} else if err := p.poller.Wait(due); err != nil {
			return err
		}
	}
	return nil
}

// next takes a pipe that is due, or else says when one will be.
func (p *pump) next() (*pipe, time.Time) {
	p.mu.Lock()
	defer p.mu.Unlock()
	switch now := time.Now(); {
	case len(p.waiting) == 0:
		return nil, now.Add(time.Hour)
	case p.waiting[0].due.After(now):
		return nil, p.waiting[0].due
	default:
		return heap.Pop(&p.waiting).(*alarm).pipe, now
	}
}

// set has the pump call the pipe when the alarm is due. It must not be set again until then.
func (p *pump) set(a *alarm) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if heap.Push(&p.waiting, a); p.waiting[0] == a {
		p.poller.Wake()
	}
}

type alarm struct {
	pipe *pipe
	due  time.Time
}

// byDue implements heap.Interface.
type byDue []*alarm

func (h byDue) Len() int           { return len(h) }
func (h byDue) Less(i, j int) bool { return h[i].due.Before(h[j].due) }
func (h byDue) Swap(i, j int)      { h[i], h[j] = h[j], h[i] }
func (h *byDue) Push(a any)        { *h = append(*h, a.(*alarm)) }

func (h *byDue) Pop() any {
	last := len(*h) - 1
	a := (*h)[last]
	(*h)[last], *h = nil, (*h)[:last]
	return a
}
