package relay

import (
	"context"
	"errors"
	"io"
	"net"
	"sync"
	"time"

	"github.com/kestrel-odds/homeward/internal/transport/poll"
	"github.com/kestrel-odds/homeward/internal/transport/socket"
)

// pipe is one direction of a connection. Its pump reads it, and writes whatever can leave at once.
// The pipe's own goroutine takes over for anything that means waiting: a gate, a cap, a full socket, or the end.
type pipe struct {
	from, to *net.TCPConn
	out      *socket.Immediate // The same as to.
	delay    time.Duration
	link     *Gate
	power    *Gate // Of the sender.
	reverse  *pipe
	pump     *pump

	ctx    context.Context // Ends with the connection.
	abort  context.CancelFunc
	done   chan struct{}
	broken bool // A write has failed.

	mu         sync.Mutex
	line       delayLine
	alarm      alarm
	alarmIsSet bool
	heldUp     bool          // The pipe's goroutine is writing, and the pump must not.
	takeOver   chan struct{} // Tells it to.
	drained    chan struct{} // Tells the reader that there may be room.
}

// join forwards both directions until both have ended.
func (r *Relay) join(caller, callee *net.TCPConn, route Route) {
	ctx, abort := context.WithCancel(r.ctx)
	defer abort()
	newPipe := func(from, to *net.TCPConn, link, power *Gate) *pipe {
		return &pipe{
			from: from, to: to, out: socket.NewImmediate(to), delay: route.Delay, link: link, power: power, ctx: ctx, abort: abort,
			done: make(chan struct{}), takeOver: make(chan struct{}, 1), drained: make(chan struct{}, 1),
		}
	}
	forward, back := newPipe(caller, callee, route.Forward, route.Caller), newPipe(callee, caller, route.Back, route.Callee)
	forward.reverse, back.reverse = back, forward

	forget := context.AfterFunc(ctx, func() {
		reset(caller)
		reset(callee)
	})
	var running sync.WaitGroup
	for _, p := range []*pipe{forward, back} {
		var err error
		if p.pump, err = r.pumpFor(p.power); err != nil {
			return // It is out of descriptors, so both ends are reset.
		}
		running.Go(p.read)
		running.Go(func() {
			defer close(p.done)
			p.finish(p.write())
		})
	}
	running.Wait()
	if forget() {
		caller.Close()
		callee.Close()
	}
}

var errFull = errors.New("the pipe is full")

// read lends the socket to the pump whenever the line has room, until the stream ends.
func (p *pipe) read() {
	err := errFull
	for err == errFull {
		if err = p.awaitRoom(); err == nil {
			err = p.pump.poller.Read(p.ctx, p.from, p.consume)
		}
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.line.end(err, time.Now().Add(p.delay))
	p.advance()
}

// consume is a poll.Consumer.
func (p *pipe) consume(arrived io.Reader) error {
	for {
		p.mu.Lock()
		room := p.line.room()
		p.mu.Unlock()
		n, err := arrived.Read(room)
		if n > 0 {
			p.mu.Lock()
			p.line.add(n, time.Now().Add(p.delay))
			p.advance()
			p.mu.Unlock()
		}
		if err == nil && poll.ConsumersMayBlock {
			err = p.awaitRoom()
		}
		if err == poll.ErrDrained && p.isFull() {
			return errFull
		} else if err != nil {
			return err
		}
	}
}

func (p *pipe) isFull() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.line.isFull() || p.delay == 0 && p.line.chunks.Len() > 0
}

func (p *pipe) awaitRoom() error {
	for p.isFull() {
		select {
		case <-p.drained:
		case <-p.ctx.Done():
			return p.ctx.Err()
		}
	}
	return nil
}

func (p *pipe) alarmed() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.alarmIsSet = false
	p.advance()
}

// advance writes what is due, and sets the alarm for the rest. It never blocks. The caller holds mu.
func (p *pipe) advance() {
	for now := time.Now(); !p.heldUp && p.line.chunks.Len() > 0; {
		c := p.line.firstDue(now)
		if c == nil {
			if !p.alarmIsSet {
				p.alarm, p.alarmIsSet = alarm{p, p.line.chunks.At(0).due}, true
				p.pump.set(&p.alarm)
			}
			return
		}
		written := 0
		if c.err == nil && !p.broken && p.link.isClear() {
			written, _ = p.out.WriteNow(c.data) // The pipe's goroutine will meet an error again.
		}
		if written > 0 {
			p.drop(written)
		} else {
			p.heldUp = true
			signal(p.takeOver)
		}
	}
}

func (p *pipe) drop(n int) {
	p.line.drop(n)
	signal(p.drained)
}

// write takes over whenever the pump is held up. It returns the error that ended the stream, when that too is due.
func (p *pipe) write() error {
	for {
		select {
		case <-p.takeOver:
		case <-p.ctx.Done():
			return p.ctx.Err()
		}
		p.mu.Lock()
		c := *p.line.firstDue(time.Now())
		p.mu.Unlock()
		if c.err != nil {
			return c.err
		}
		p.deliver(c.data)
		p.mu.Lock()
		p.drop(len(c.data))
		p.heldUp = false
		p.advance()
		p.mu.Unlock()
	}
}

func signal(c chan<- struct{}) {
	select {
	case c <- struct{}{}:
	default:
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
		_, err := p.to.Write(b[:n])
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
