package gateway

import (
	"context"
	"net"
	"time"

	"github.com/kestrel-odds/homeward/internal/transport/h2"
)

func (l *limits) forHTTP2() h2.Limits {
	return h2.Limits{
		Streams:     8192, // A call per bet at the peak keeps thousands open on one connection.
		Window:      receiveWindowBytes,
		FrameBytes:  maxFrameBytes,
		HeaderBytes: maxHeaderBytes,

		HeaderTimeout: l.headerTimeout,
		ReadTimeout:   l.receiveTimeout,
		WriteTimeout:  l.callTimeout,
		SendTimeout:   l.sendTimeout,
		IdleTimeout:   l.idleTimeout,
		EarlyEndWait:  50 * time.Millisecond,
		PingAfter:     30 * time.Second,
	}
}

// serveHTTP2 takes a connection whose preface has been read, as it is above TLS.
func (c *conn) serveHTTP2(plaintext net.Conn) {
	c.chargeHTTP2()
	c.server.http2.ServeConn(context.WithValue(context.Background(), connKey{}, c), plaintext, session{c})
}

// bodyPayer charges a token for what its stream has been sent and has not read. That is refused
// last of all, since the bytes then take the connection's window, and may keep a suspension from arriving.
type bodyPayer struct{ memory *share }

func (p bodyPayer) Take(bytes int) bool { return p.memory.take(int64(bytes), forAnswers) }
func (p bodyPayer) Release(bytes int)   { p.memory.release(int64(bytes)) }

// allowPauses gives the client so long to make room for each message, whether it holds the node back by HTTP/2 or by TCP.
func (x *exchange) allowPauses(longest time.Duration) {
	x.sendTimeout = longest
	if stream, isHTTP2 := x.ResponseWriter.(h2.Stream); isHTTP2 {
		stream.AllowPauses(longest)
	}
}

// session implements h2.Session. Offer is in direct.go.
type session struct{ *conn }

func (s session) AwaitTurn() { s.server.awaitTurn(s.account()) }

// AwaitHandler returns once one more handler has begun to be charged.
func (s session) AwaitHandler() {
	s.unstarted.Add(1)
	for s.unstarted.Load() > 0 {
		select {
		case <-s.started:
		case <-s.closing:
			return
		}
	}
}

func (c *conn) handlerStarted() {
	c.unstarted.Add(-1)
	signal(c.started)
}
