package lean

import (
	"net"
	"slices"
	"time"
)

const (
	// sweepEvery is the precision of a time-out. A timer for each call would cost more than its frames do.
	sweepEvery = 100 * time.Millisecond
	// readBytes bounds what one socket gives in one turn, to a millisecond or two of work. A node
	// that has stalled answers all at once, and the schedule must go on while that is read.
	readBytes = 192 << 10
)

// conns is all of a sender's own connections. The zero value has none, and does nothing.
type conns struct {
	poller    *poller
	all       []*conn
	unflushed []*conn
	sweptAt   time.Duration
	buffer    []byte // For whichever connection is being read.
}

func (cs *conns) start() (err error) {
	cs.poller, err = newPoller()
	cs.buffer = make([]byte, readBytes)
	return err
}

func (cs *conns) add(c *conn) { cs.all = append(cs.all, c) }

func (cs *conns) read() {
	if cs.poller != nil {
		cs.poller.eachReadable((*conn).read)
	}
}

func (cs *conns) sweep(now time.Duration) {
	if now-cs.sweptAt >= sweepEvery {
		cs.sweptAt = now
		cs.all = slices.DeleteFunc(cs.all, func(c *conn) bool { return c.sweep(now) })
	}
}

func (cs *conns) flush() {
	cs.unflushed = slices.DeleteFunc(cs.unflushed, func(c *conn) bool {
		c.flushes = !c.flush()
		return !c.flushes
	})
}

func (cs *conns) close() {
	for _, c := range cs.all {
		c.fail(net.ErrClosed)
	}
	if cs.poller != nil {
		cs.poller.close()
	}
}
