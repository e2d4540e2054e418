//go:build !linux

package socket

import (
	"net"
	"time"
)

// Poller leaves sockets to Go's runtime outside Linux.
type Poller struct{}

// NewPoller ignores the interval.
func NewPoller(func() time.Duration) (*Poller, error) { return new(Poller), nil }

// Close does nothing.
func (*Poller) Close() {}

// Listener returns l.
func (*Poller) Listener(l *net.TCPListener) net.Listener { return l }

// Adopt returns c.
func (*Poller) Adopt(c net.Conn) (net.Conn, error) { return c, nil }
