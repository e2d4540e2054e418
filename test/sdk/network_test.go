package sdk

import (
	"bytes"
	"context"
	"errors"
	"net"
	"sync"
)

// port is a listener in memory, so that tests can run on synctest's clock. It can
// fall silent the way that a paused process does, or a machine without power.
type port struct {
	accepted chan net.Conn
	closed   chan struct{}
	close    sync.Once

	mu       sync.Mutex
	running  chan struct{} // Closed unless the port is silent.
	refusing bool
	fatal    string // A connection that carries this is silent from then on.
	conns    []*relayed
}

func newPort() *port {
	p := &port{accepted: make(chan net.Conn), closed: make(chan struct{}), running: make(chan struct{})}
	close(p.running)
	return p
}

func (p *port) Addr() net.Addr { return &net.TCPAddr{} }

func (p *port) Accept() (net.Conn, error) {
	select {
	case conn := <-p.accepted:
		return conn, nil
	case <-p.closed:
		return nil, net.ErrClosed
	}
}

func (p *port) Close() error {
	p.close.Do(func() { close(p.closed) })
	return nil
}

// pause holds up the bytes of every connection, old or new.
func (p *port) pause() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.running = make(chan struct{})
}

// resume lets everything through that pause held up.
func (p *port) resume() {
	p.mu.Lock()
	defer p.mu.Unlock()
	close(p.running)
}

// reboot ends a pause for new connections, and leaves the old ones silent for ever.
func (p *port) reboot() {
	fresh := newPort()
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, conn := range p.conns {
		conn.lose()
	}
	p.running, p.refusing = fresh.running, false
}

// crash resets every connection, and refuses new ones until reboot.
func (p *port) crash() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.refusing = true
	for _, conn := range p.conns {
		conn.Close()
	}
}

func (p *port) loseThoseThatCarry(text string) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.fatal = text
}

// connections counts those that were ever opened.
func (p *port) connections() int {
	p.mu.Lock()
	defer p.mu.Unlock()
	return len(p.conns)
}

// relayed is the middle of a connection: it faces the client.
type relayed struct {
	net.Conn
	lost chan struct{}
	lose func()
}

func (p *port) dial(ctx context.Context) (net.Conn, error) {
	p.mu.Lock()
	refusing := p.refusing
	p.mu.Unlock()
	if refusing {
		return nil, errors.New("connection refused")
	}
	client, front := net.Pipe()
	back, server := net.Pipe()
	select {
	case p.accepted <- server:
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	r := &relayed{Conn: front, lost: make(chan struct{})}
	r.lose = sync.OnceFunc(func() { close(r.lost) })
	p.mu.Lock()
	p.conns = append(p.conns, r)
	p.mu.Unlock()
	go p.copy(back, front, r)
	go p.copy(front, back, r)
	return client, nil
}

// copy has a deep buffer. A writer that blocked would hold one of net/http's
// mutexes, and synctest's clock does not move while a goroutine waits for those.
func (p *port) copy(to, from net.Conn, r *relayed) {
	buffered := make(chan []byte, 1<<12)
	go func() {
		defer close(buffered)
		for b := make([]byte, 1<<14); ; {
			n, err := from.Read(b)
			if err != nil {
				return
			}
			buffered <- append([]byte(nil), b[:n]...)
		}
	}()
	defer to.Close()
	for b := range buffered {
		if p.passes(b, r) {
			to.Write(b)
		}
	}
}

func (p *port) passes(b []byte, r *relayed) bool {
	p.mu.Lock()
	running, lost := p.running, r.lost
	if p.fatal != "" && bytes.Contains(b, []byte(p.fatal)) {
		r.lose()
	}
	p.mu.Unlock()
	select {
	case <-running:
	case <-lost:
	case <-p.closed:
		return false
	}
	select {
	case <-lost:
		return false
	default:
		return true
	}
}
