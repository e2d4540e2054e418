package h2

import (
	"context"
	"log"
	"maps"
	"net"
	"net/http"
	"slices"
	"sync"
	"time"
)

// Server serves connections. All of its fields are required.
type Server struct {
	Handler  http.Handler
	Limits   Limits
	ErrorLog *log.Logger

	mu       sync.Mutex
	conns    map[*conn]bool
	stopping bool
}

// Limits apply to each connection.
type Limits struct {
	Streams     int // Open at once.
	Window      int // Bytes of bodies that nobody has read, in one stream, and in all together but for those that a Payer holds.
	FrameBytes  int
	HeaderBytes int

	HeaderTimeout time.Duration // For a block of headers, once it has begun.
	ReadTimeout   time.Duration // For a request's body. A handler may change its own, with an http.ResponseController.
	WriteTimeout  time.Duration // For all of a handler's answer. It may change this too.
	SendTimeout   time.Duration // For the answer to a Call, and for one write to the socket. But see AllowPauses, as for PingAfter.
	IdleTimeout   time.Duration // With no stream open.
	EarlyEndWait  time.Duration // From a request's start, for the rest of it before its answer ends. See awaitRequest.
	PingAfter     time.Duration // Of silence. After half as much again, the client is taken for dead.
}

// headerListBytes is HeaderBytes as HTTP/2 counts it, with an overhead for each of ten fields.
func (l *Limits) headerListBytes() int { return l.HeaderBytes + 10*32 }

// Session is the user's side of one connection. Only the connection's reader calls it.
type Session interface {
	// AwaitTurn is called before each request, and after every few other frames. By blocking, it slows a flood.
	AwaitTurn()
	// Offer may take a request as a Call. If it returns nil, the request goes to the Handler.
	Offer(*Head, Reply) Call
	// AwaitHandler is called once for each request that has gone to the Handler, before the next is taken. By
	// blocking until the Handler has counted the request, it keeps uncounted ones from piling up.
	AwaitHandler()
}

// Stream is what a handler's http.ResponseWriter can do beyond those of net/http.
type Stream interface {
	ChargeBodyTo(Payer)
	AllowPauses(longest time.Duration)
	Ping()
}

// Payer is charged for the unread part of a request's body. It must not block, or use the connection.
type Payer interface {
	// Take reports whether it has room. If not, the bytes stay in the connection's window.
	Take(bytes int) bool
	Release(bytes int)
}

// ServeConn serves a connection whose preface has been read, until it ends. Requests' contexts derive from ctx.
func (s *Server) ServeConn(ctx context.Context, socket net.Conn, session Session) {
	c := newConn(ctx, s, socket, session)
	s.mu.Lock()
	if s.conns == nil {
		s.conns = map[*conn]bool{}
	}
	s.conns[c] = true
	late := s.stopping
	s.mu.Unlock()
	if late {
		c.shutDown()
	}

	c.serve()

	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.conns, c)
}

// stop returns the open connections. Any later one will take no request.
func (s *Server) stop() []*conn {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.stopping = true
	return slices.Collect(maps.Keys(s.conns))
}

// Shutdown takes no more requests, and waits until the connections have ended, or ctx has.
func (s *Server) Shutdown(ctx context.Context) error {
	conns := s.stop()
	for _, c := range conns {
		c.shutDown()
	}
	for _, c := range conns {
		select {
		case <-c.ended:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

// Close ends every connection, and does not wait.
func (s *Server) Close() {
	for _, c := range s.stop() {
		go c.close()
	}
}
