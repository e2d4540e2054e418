package peer

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kestrel-odds/homeward/internal/base/pause"
)

// maxHandshakes bounds the connections that have not yet proved who they are.
// Further ones wait in the kernel's backlog.
const maxHandshakes = 512

// inbound lets only the newest connection of one peer and channel deliver.
type inbound struct {
	delivering atomic.Bool // Receive is running.

	mu      sync.Mutex // Held while Receive runs.
	current *conn
	// serial is the place of current in the order of accepting. A peer dials
	// again only after its last handshake, so a higher one is newer.
	serial uint64
}

// adopt makes c the current connection, unless a newer one already is.
func (in *inbound) adopt(c *conn, serial uint64) bool {
	in.mu.Lock()
	defer in.mu.Unlock()
	if serial < in.serial {
		return false
	}
	if in.current != nil {
		in.current.Close()
	}
	in.current, in.serial = c, serial
	return true
}

// deliver calls receive if c is still current.
func (in *inbound) deliver(c *conn, receive func()) bool {
	in.mu.Lock()
	defer in.mu.Unlock()
	if in.current != c {
		return false
	}
	in.delivering.Store(true)
	receive()
	in.delivering.Store(false)
	return true
}

func (m *Mesh) accept() {
	handshakes := make(chan struct{}, maxHandshakes)
	for serial := uint64(1); m.ctx.Err() == nil; serial++ {
		tcp, err := m.listener.Accept()
		if err != nil {
			m.complain("cannot accept peers", m.listener.Addr().String(), err)
			pause.For(m.ctx, retryAfter)
			continue
		}
		handshakes <- struct{}{}
		m.running.Go(func() {
			defer m.closeWith(tcp)()
			c := newConn(tcp, inboundBuffer, tls.Server, m.opts.Credentials.ForPeer())
			theirs, err := m.greet(c, Control)
			<-handshakes
			if err == nil {
				m.serve(c, theirs, serial)
			} else if isRefusal(err) {
				host, _, _ := net.SplitHostPort(tcp.RemoteAddr().String())
				m.complain("turned a caller away from the peer port", host, err)
			}
		})
	}
}

// serve delivers frames until the connection fails or is replaced.
func (m *Mesh) serve(c *conn, theirs hello, serial uint64) {
	peer := m.peer(theirs.node)
	if peer == nil {
		return
	}
	defer context.AfterFunc(peer.ctx, func() { c.Close() })()
	in := &peer.in[theirs.channel]
	if !in.adopt(c, serial) {
		return
	}
	for _, out := range peer.out {
		out.sawBoot(theirs.boot)
	}
	done := make(chan struct{})
	defer close(done)
	m.running.Go(func() { in.acknowledge(c, m.trusts, done) })

	frames := frameReader{from: c}
	for {
		f, err := frames.next()
		if err != nil {
			if errors.Is(err, errBadFrame) {
				m.complain("dropped the connection from a peer", theirs.node.String(), err)
			}
			return
		}
		from := Sender{theirs.node, theirs.boot, f.incarnation, f.mark}
		if f.kind == data && !in.deliver(c, func() { m.opts.Receive(from, theirs.channel, f.payload) }) {
			return
		}
	}
}

// acknowledge answers with a byte for each beat in which any bytes came, or in
// which we were too busy to look. Thus neither a long frame on a thin link nor
// a slow Receive is taken for a dead connection.
func (in *inbound) acknowledge(c *conn, trusted func(*conn) bool, done <-chan struct{}) {
	defer c.Close()
	ticker := time.NewTicker(beat)
	defer ticker.Stop()
	ack := []byte{version}
	for silence := time.Duration(0); silence < stallTimeout && trusted(c); silence += beat {
		select {
		case <-ticker.C:
		case <-done:
			return
		}
		if c.under.heard.Swap(false) || in.delivering.Load() {
			silence = 0
			if c.send(ack) != nil {
				return
			}
		}
	}
}
