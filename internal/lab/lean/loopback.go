package lean

import (
	"context"
	"net"
	"sync"
	"time"
)

const (
	gatherFor   = time.Millisecond
	maxGathered = 64 << 10
)

// dialGathering is the one departure from a stock client, and is only for plain ports, which are
// loopback. There the load shares its cores with the cluster. net/http makes two writes for each
// call, and on loopback each also pays for the receiving, and wakes the relay and then the node.
func dialGathering(ctx context.Context, network, address string) (net.Conn, error) {
	conn, err := new(net.Dialer).DialContext(ctx, network, address)
	if err != nil {
		return nil, err
	}
	return &gatheringConn{Conn: conn}, nil
}

// gatheringConn sends what is written within gatherFor in one piece. The wait counts as latency.
type gatheringConn struct {
	net.Conn

	mu      sync.Mutex
	pending []byte
}

func (c *gatheringConn) Write(b []byte) (int, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(c.pending) >= maxGathered {
		c.send()
	}
	if len(c.pending) == 0 {
		time.AfterFunc(gatherFor, c.flush)
	}
	c.pending = append(c.pending, b...)
	return len(b), nil
}

func (c *gatheringConn) flush() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.send()
}

// send closes the connection if it fails, so that its reader finds out.
func (c *gatheringConn) send() {
	if _, err := c.Conn.Write(c.pending); err != nil {
		_ = c.Close()
	}
	c.pending = c.pending[:0]
}
