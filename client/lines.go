package client

import (
	"maps"
	"slices"
)

// A call that finds no credit waits in one of its stream's lines, and the stream sends the oldest as credits come
// back. If each call asked again by its own timer, a long backlog would take all of the program's CPU, and
// new bets would keep overtaking old ones. The timer remains, but seldom rings: it is for trying the other region.

// lineID sorts the calls that wait, so that all those of one line would get a credit if the first did.
type lineID struct {
	shard           uint16
	resolves, heavy bool
}

// join puts a call at the end of its line. The call must just have been refused what it wants.
func (c *credits) join(p *pendingCall, want claim) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.lines == nil {
		c.lines = map[lineID][]*pendingCall{}
	}
	id := lineID{want.Shard, want.Resolve, c.account.IsHeavy(want.Market, c.granted())}
	c.lines[id] = append(c.lines[id], p)
}

// serveLines has the lines take turns, until none can move.
func (c *credits) serveLines() {
	c.mu.Lock()
	moving := slices.Collect(maps.Keys(c.lines))
	c.mu.Unlock()
	for len(moving) > 0 {
		moving = slices.DeleteFunc(moving, func(id lineID) bool { return !c.serveFirst(id) })
	}
}

// serveFirst reports whether a call has left the line. The call's lock comes before c's, so that is let go meanwhile.
func (c *credits) serveFirst(id lineID) bool {
	c.mu.Lock()
	first := c.first(id)
	c.mu.Unlock()
	if first == nil || !first.leaveLine(c) {
		return false
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	switch line := c.lines[id]; {
	case c.first(id) != first: // Another goroutine has removed it.
	case len(line) == 1:
		delete(c.lines, id)
	default:
		line[0], c.lines[id] = nil, line[1:]
	}
	return true
}

func (c *credits) first(id lineID) *pendingCall {
	if line := c.lines[id]; len(line) > 0 {
		return line[0]
	}
	return nil
}

// leaveLine tries to send a call, and reports whether it no longer waits for those credits.
func (p *pendingCall) leaveLine(c *credits) bool {
	left := true
	p.step(func() (err error) {
		if p.waitsFor == c {
			err = p.advance(p.client.timers.now())
			left = p.waitsFor != c
		}
		return err
	})
	return left
}
