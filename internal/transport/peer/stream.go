package peer

import (
	"io"
	"sync"
	"time"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/transport/socket"
)

// maxQueued bounds the bytes that wait behind the write in progress. Send drops
// frames from there on. The frame that crosses the bound is still taken, so
// one of any size fits an empty queue.
var maxQueued = [channels]int{Control: 1 << 20, Live: 16 << 20, Bulk: 16 << 20}

// maxRetainedBuffer bounds a buffer that is kept for reuse once a burst is over.
const maxRetainedBuffer = 2 << 20

// stream is one outbound connection and the frames queued for it. The queue is dropped
// with the connection, so an old frame never arrives after a newer one.
type stream struct {
	conn  *conn
	boot  topology.Boot // Of the peer.
	bound int

	mu     sync.Mutex
	queued []byte
	wake   chan struct{}

	stale  chan struct{} // Signalled when it is time to dial a replacement.
	closed chan struct{}
	close  func()
}

func newStream(c *conn, ch Channel, boot topology.Boot) *stream {
	s := &stream{
		conn:   c,
		boot:   boot,
		bound:  maxQueued[ch],
		wake:   make(chan struct{}, 1),
		stale:  make(chan struct{}, 1),
		closed: make(chan struct{}),
	}
	s.close = sync.OnceFunc(func() {
		close(s.closed)
		c.Close()
	})
	return s
}

func (s *stream) enqueue(f frame) bool {
	select {
	case <-s.closed:
		return false
	default:
	}
	s.mu.Lock()
	waiting := len(s.queued)
	if waiting < s.bound {
		s.queued = appendFrame(s.queued, f)
	}
	s.mu.Unlock()
	if waiting == 0 {
		signal(s.wake)
	}
	return waiting < s.bound
}

// write sends everything that was queued during its last write as one batch.
func (s *stream) write() {
	defer s.close()
	var batch []byte
	for {
		select {
		case <-s.wake:
		case <-s.closed:
			return
		}
		s.mu.Lock()
		batch, s.queued = s.queued, batch[:0]
		s.mu.Unlock()
		if s.conn.send(batch) != nil {
			return
		}
		if cap(batch) > maxRetainedBuffer && len(batch) < cap(batch)/8 {
			batch = nil
		}
	}
}

// readAcks discards the peer's heartbeats. Reading sets bufferedConn.heard, and notices a close at once.
func (s *stream) readAcks() {
	defer s.close()
	io.Copy(io.Discard, s.conn)
}

// heartbeat pings the peer, and reports when it has stopped acknowledging.
func (s *stream) heartbeat() {
	ticker := time.NewTicker(heartbeatEvery)
	defer ticker.Stop()
	for silent := 0; ; {
		select {
		case <-ticker.C:
		case <-s.closed:
			return
		}
		s.enqueue(frame{kind: ping})
		socket.AdaptToLoss(s.conn.raw.Conn)
		if s.conn.raw.heard.Swap(false) {
			silent = 0
		} else if silent++; silent == maxMissedHeartbeats {
			signal(s.stale)
		}
	}
}

func signal(c chan<- struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}
