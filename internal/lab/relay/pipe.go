package relay

import (
	"context"
	"errors"
	"io"
	"net"
	"sync"
	"time"
)

// directBuffer is small because there may be thousands of clients.
const directBuffer = 16 << 10

// pipe is one direction of a connection.
type pipe struct {
	from, to *net.TCPConn
	in, out  *quiet // The same two.
	link     *Gate
	power    *Gate // Of the sender.
	reverse  *pipe

	ctx    context.Context // Ends with the connection.
	abort  context.CancelFunc
	done   chan struct{}
	broken bool // A write has failed.
}

// join forwards both directions until both have ended.
func join(ctx context.Context, caller, callee *net.TCPConn, route Route) {
	ctx, abort := context.WithCancel(ctx)
	defer abort()
	forward := &pipe{from: caller, to: callee, link: route.Forward, power: route.Caller, ctx: ctx, abort: abort, done: make(chan struct{})}
	back := &pipe{from: callee, to: caller, link: route.Back, power: route.Callee, ctx: ctx, abort: abort, done: make(chan struct{})}
	forward.reverse, back.reverse = back, forward

	forget := context.AfterFunc(ctx, func() {
		reset(caller)
		reset(callee)
	})
	var running sync.WaitGroup
	running.Go(func() { forward.run(route.Delay) })
	back.run(route.Delay)
	running.Wait()
	if forget() {
		caller.Close()
		callee.Close()
	}
}

func (p *pipe) run(delay time.Duration) {
	defer close(p.done)
	p.in, p.out = newQuiet(p.from), newQuiet(p.to)
	if delay == 0 {
		p.finish(p.copyDirect())
	} else {
		p.finish(p.copyDelayed(delay))
	}
}

// copyDirect returns the error that ended the stream.
func (p *pipe) copyDirect() error {
	buffer := make([]byte, directBuffer)
	for {
		n, err := p.in.read(buffer)
		if err != nil {
			return err
		}
		p.deliver(buffer[:n])
	}
}

// deliver writes b as the link allows. If the receiver is gone it drops b,
// and leaves it to the reverse pipe to decide when the sender may find out.
func (p *pipe) deliver(b []byte) {
	for len(b) > 0 {
		n := p.link.pass(p.ctx, len(b))
		if p.broken || p.ctx.Err() != nil {
			break
		}
		err := p.out.write(b[:n])
		b, p.broken = b[n:], err != nil
	}
	if p.broken {
		select {
		case <-p.reverse.done:
			p.abort()
		default:
		}
	}
}

// finish passes on the end of the stream, when a network would.
func (p *pipe) finish(cause error) {
	if p.power.isShut() {
		cause = net.ErrClosed // Its kernel said goodbye, but a dead machine would not have.
	}
	if !p.await(p.power) || !p.await(p.link) {
		return
	}
	if errors.Is(cause, io.EOF) {
		p.to.CloseWrite()
	} else {
		p.abort()
	}
}

// await waits for a gate to open, unless there is nobody left to tell.
func (p *pipe) await(gate *Gate) bool {
	select {
	case <-gate.whenOpen():
		return true
	case <-p.ctx.Done():
		return false
	case <-p.reverse.done:
		return !gate.isShut()
	}
}
