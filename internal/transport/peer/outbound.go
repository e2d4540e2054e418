package peer

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"sync/atomic"
	"time"

	"github.com/kestrel-odds/homeward/internal/base/pause"
	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/transport/socket"
)

// A peer that does not count this node as one says hello, and then hangs up. After
// maxHangUps brief connections in a row, that is taken for a refusal.
const maxHangUps = 5

var errTurnedAway = fmt.Errorf("%w: it hangs up at once, and its log says why; this node may have been removed, or not yet added", errRefused)

// The back-off before dialling again, after a network error and after a refusal.
const (
	retryAfter        = 50 * time.Millisecond
	retryRefusedAfter = time.Second
)

// outbound keeps one channel to one peer connected.
type outbound struct {
	mesh    *Mesh
	ctx     context.Context
	to      topology.NodeID
	channel Channel
	address string
	current atomic.Pointer[stream] // Nil until the first connection.
}

func (o *outbound) maintain() {
	m := o.mesh
	for hangUps := 0; o.ctx.Err() == nil; {
		issuer := m.opts.Credentials.Issuer()
		s, err := o.open()
		if err != nil {
			o.backOff(err)
			continue
		}
		if old := o.current.Swap(s); old != nil {
			old.close()
		}
		m.running.Go(s.write)
		m.running.Go(s.heartbeat)
		m.running.Go(func() { m.redialOnRotation(s, issuer) })
		opened := time.Now()
		o.await(s)
		if hangUps++; time.Since(opened) > retryRefusedAfter {
			hangUps = 0
		} else if hangUps >= maxHangUps {
			o.backOff(errTurnedAway)
		}
	}
}

// await returns when s needs replacing, or is no longer wanted.
func (o *outbound) await(s *stream) {
	o.logState("connected to a peer")
	select {
	case <-s.stale:
		s.replacing.Store(true)
		o.logState("a peer went silent or restarted, or an authority or the members changed; dialling again")
	case <-s.ctx.Done():
		if o.ctx.Err() == nil {
			o.logState("lost the connection to a peer; dialling again")
			pause.For(o.ctx, retryAfter)
		}
	}
}

// logState logs for one channel only, since all three nearly always fail together.
func (o *outbound) logState(message string) {
	if o.channel == Control {
		o.mesh.opts.Log.Info(message, "peer", o.to)
	}
}

func (o *outbound) backOff(err error) {
	if !isRefusal(err) {
		pause.For(o.mesh.ctx, retryAfter)
		return
	}
	o.mesh.warn("cannot talk to a peer", o.to.String(), err)
	pause.For(o.mesh.ctx, retryRefusedAfter)
}

// sawBoot is called whenever the peer dials us. If it has restarted, our connection
// to it is dead, and is replaced without waiting for missed heartbeats.
func (o *outbound) sawBoot(boot topology.Boot) {
	if s := o.current.Load(); s != nil && s.boot != boot {
		signal(s.stale)
	}
}

// open begins a stream, with one subflow.
func (o *outbound) open() (*stream, error) {
	tcp, err := o.dial()
	if err != nil {
		return nil, err
	}
	id := streamID(rand.Uint64())
	c, theirs, err := o.handshake(tcp, purpose{channel: o.channel, stream: id})
	if err != nil {
		return nil, err
	}
	return newStream(o, id, c, theirs.boot), nil
}

// join opens a further subflow for s.
func (o *outbound) join(s *stream) (*conn, error) {
	ctx, cancel := context.WithTimeout(s.ctx, openTimeout)
	defer cancel()
	tcp, err := socket.Dial(ctx, o.address)
	if err != nil {
		return nil, err
	}
	c, _, err := o.handshake(tcp, purpose{channel: o.channel, stream: s.id, joins: true})
	return c, err
}

// handshake closes tcp if it fails.
func (o *outbound) handshake(tcp net.Conn, p purpose) (*conn, hello, error) {
	m := o.mesh
	defer context.AfterFunc(o.ctx, func() { tcp.Close() })()

	credentials := m.opts.Credentials.ToPeer(m.opts.Config.CertificateName(o.to))
	credentials.NextProtos = []string{m.opts.Credentials.Hint()}
	c := newConn(tcp, tcp, tls.Client, credentials)
	c.measure = m.opts.measure
	ours := m.hello(p)
	ours.introduction = m.introduction()
	self, _ := m.opts.Config.Node(m.opts.Self)
	ours.address = self.PeerAddress
	theirs, err := m.exchangeHellos(c, ours)
	if err != nil {
		c.Close()
		return nil, hello{}, err
	}
	return c, theirs, nil
}

// dial starts an attempt every dialEvery, and returns the first to connect.
// The kernel would repeat a lost SYN only after a second or more. Handshakes do
// not overlap: a paused peer would wake to thousands of them.
func (o *outbound) dial() (net.Conn, error) {
	ctx, cancel := context.WithCancel(o.ctx)
	defer cancel()
	connected := make(chan net.Conn)
	ticker := time.NewTicker(dialEvery)
	defer ticker.Stop()
	for {
		o.mesh.running.Go(func() { o.attempt(ctx, connected) })
		select {
		case tcp := <-connected:
			return tcp, nil
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-ticker.C:
		}
	}
}

func (o *outbound) attempt(ctx context.Context, connected chan<- net.Conn) {
	ctx, cancel := context.WithTimeout(ctx, openTimeout)
	defer cancel()
	tcp, err := socket.Dial(ctx, o.address)
	if err != nil {
		if !errors.Is(err, context.Canceled) {
			o.mesh.warn("cannot reach a peer; still trying", o.to.String(), err)
		}
		return
	}
	select {
	case connected <- tcp:
	case <-ctx.Done():
		tcp.Close()
	}
}
