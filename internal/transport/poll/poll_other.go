//go:build !linux

package poll

import (
	"context"
	"net"
	"time"
)

// ConsumersMayBlock is true where each runs on the goroutine that called Read.
const ConsumersMayBlock = true

// Poller uses Go's own timers and goroutines where there is no epoll.
type Poller struct {
	woken  chan struct{}
	wokeAt time.Time
}

// New returns one that the caller must close.
func New() (*Poller, error) { return &Poller{woken: make(chan struct{}, 1)}, nil }

// Read passes the bytes of conn to consume, until either fails.
func (*Poller) Read(_ context.Context, conn net.Conn, consume Consumer) error {
	return ReadHere(conn, consume)
}

// Wait returns at due, or as soon as Wake has been called since it last returned.
func (p *Poller) Wait(due time.Time) error {
	select {
	case <-p.woken:
	case <-time.After(time.Until(due)):
	}
	p.wokeAt = time.Now()
	return nil
}

// Wake never blocks.
func (p *Poller) Wake() {
	select {
	case p.woken <- struct{}{}:
	default:
	}
}

// Close frees the poller.
func (*Poller) Close() {}

// ReadAhead does nothing, since each socket has a goroutine.
func (*Poller) ReadAhead() {}
