package peer

import (
	"bufio"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"math"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kestrel-odds/homeward/internal/base/pause"
)

// inbound lets only the newest connection of one peer and channel deliver.
type inbound struct {
	delivering atomic.Bool // Receive is running.

	mu      sync.Mutex // Held while Receive runs.
	current *conn
	// serial numbers current in the order of accepting. A peer dials again only after
	// its last handshake has ended, so a higher number is a newer connection.
	serial uint64
}

// replace makes c the current connection, unless a newer one already is.
func (in *inbound) replace(c *conn, serial uint64) bool {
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
	pending := newHandshakes()
	for serial := uint64(1); m.ctx.Err() == nil; serial++ {
		tcp, err := m.listener.Accept()
		if err != nil {
			m.warn("cannot accept peers", m.listener.Addr().String(), err)
			pause.For(m.ctx, retryAfter)
			continue
		}
		host, _, _ := net.SplitHostPort(tcp.RemoteAddr().String())
		ctx, cancel := context.WithTimeout(m.ctx, openTimeout)
		h := pending.begin(host, func() {
			cancel()
			tcp.Close()
		})
		m.running.Go(func() {
			defer m.closeWith(tcp)()
			c, theirs, err := m.authenticate(tcp, func(hinted bool) error { return pending.awaitTurn(ctx, h, hinted) })
			pending.end(h)
			cancel()
			if err == nil {
				m.serve(c, theirs, serial)
			} else if isRefusal(err) {
				m.warn("turned a caller away from the peer port", host, err)
			}
		})
	}
}

// authenticate runs the listener's side of a handshake. It calls awaitTurn once it
// has read the ClientHello, before any costly cryptography.
func (m *Mesh) authenticate(tcp net.Conn, awaitTurn func(hinted bool) error) (*conn, hello, error) {
	limited := &io.LimitedReader{R: tcp, N: maxHandshakeBytes}
	c := newConn(tcp, limited, tls.Server, &tls.Config{
		GetConfigForClient: func(client *tls.ClientHelloInfo) (*tls.Config, error) {
			if err := awaitTurn(m.opts.Credentials.HasHint(client.SupportedProtos)); err != nil {
				return nil, err
			}
			return m.opts.Credentials.ForPeer(), nil
		},
	})
	theirs, err := m.exchangeHellos(c, Control)
	if err != nil {
		return nil, hello{}, err
	}
	// Only an authenticated peer may send without limit, and gets a large buffer.
	limited.N = math.MaxInt64
	c.raw.reader = bufio.NewReaderSize(limited, inboundBuffer)
	return c, theirs, nil
}

// serve delivers frames until the connection fails or is replaced.
func (m *Mesh) serve(c *conn, theirs hello, serial uint64) {
	peer := m.peer(theirs.node)
	if peer == nil {
		return
	}
	defer context.AfterFunc(peer.ctx, func() { c.Close() })()
	in := &peer.in[theirs.channel]
	if !in.replace(c, serial) {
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
				m.warn("dropped the connection from a peer", theirs.node.String(), err)
			}
			return
		}
		from := Sender{theirs.node, theirs.boot, f.incarnation, f.mark}
		if f.kind == data && !in.deliver(c, func() { m.opts.Receive(from, theirs.channel, f.payload) }) {
			return
		}
	}
}

// acknowledge sends a heartbeat, one byte, for each interval in which any bytes
// arrived or Receive was running. So the sender mistakes neither a long frame on a
// slow link nor a slow Receive for a dead connection.
func (in *inbound) acknowledge(c *conn, trusted func(*conn) bool, done <-chan struct{}) {
	defer c.Close()
	ticker := time.NewTicker(heartbeatEvery)
	defer ticker.Stop()
	ack := []byte{version}
	for silence := time.Duration(0); silence < stallTimeout && trusted(c); silence += heartbeatEvery {
		select {
		case <-ticker.C:
		case <-done:
			return
		}
		if c.raw.heard.Swap(false) || in.delivering.Load() {
			silence = 0
			if c.send(ack) != nil {
				return
			}
		}
	}
}
