package h2

import (
	"bufio"
	"context"
	"errors"
	"net"
	"runtime/debug"
	"sync"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

// What RFC 9113 sets, until SETTINGS say otherwise.
const (
	defaultWindow     = 1<<16 - 1
	defaultTableBytes = 4096
	defaultFrameBytes = 1 << 14
	maxWindow         = 1<<31 - 1
	frameHeaderBytes  = 9
)

const (
	// FramesPerTurn is how many frames count as one request, if they begin none. Even an empty frame costs some work.
	FramesPerTurn = 8
	// lingerFor is how long a connection stays open after its last frame. Closing it
	// with bytes unread would reset it, and the client might never see that frame.
	lingerFor = time.Second
)

// conn is one connection. Its reader applies each frame, and anybody may add frames to its output,
// both under mu. Nobody holds mu while waiting for the socket or for the user.
type conn struct {
	server  *Server
	limits  *Limits
	socket  net.Conn
	session Session
	ctx     context.Context
	ended   chan struct{}

	// Only the reader uses these.
	in       *bufio.Reader
	framer   *http2.Framer // Its writing half is guarded by mu.
	unpaid   int           // Frames since the last turn.
	decoder  *hpack.Decoder
	block    headerBlock
	repeats  repeats
	repeated http2.HeadersFrame // For readRepeat.
	arrival  arrival
	acked    bool // The client has acknowledged our settings.

	mu           sync.Mutex
	streams      map[uint32]*stream // Those that are open or half closed.
	lastStream   uint32             // The highest that the client has begun.
	newest       *stream            // The last to have been opened, until it closes. Its body usually comes next.
	skipped      gap
	endedStreams endedStreams
	calls        int // Streams that have a Call.
	handlers     int // Goroutines. One may outlive its stream.
	unawaited    int // Handlers for which AwaitHandler has not been called.
	inflow       inflow
	sawSettings  bool
	holdsAnEnd   bool // A stream is in awaitRequest.
	goingAway    bool // A GOAWAY has been sent, so later streams are ignored.
	lingering    bool // Nothing is left to do but close.
	closed       bool
	output
	timers
}

func newConn(ctx context.Context, s *Server, socket net.Conn, session Session) *conn {
	l := &s.Limits
	c := &conn{
		server: s, limits: l, socket: socket, session: session, ctx: ctx, ended: make(chan struct{}),
		in: bufio.NewReader(socket), streams: map[uint32]*stream{}, inflow: inflow{room: l.Window},
	}
	c.initOutput()
	c.framer = http2.NewFramer(&c.output, (*source)(c))
	c.framer.SetReuseFrames()
	c.framer.SetMaxReadFrameSize(uint32(l.FrameBytes))
	c.decoder = hpack.NewDecoder(defaultTableBytes, c.block.add)
	c.decoder.SetMaxStringLength(2 * l.headerListBytes()) // It holds a field whole, even to pass over it.

	c.mu.Lock()
	defer c.mu.Unlock()
	c.sent(c.framer.WriteSettings(
		http2.Setting{ID: http2.SettingMaxFrameSize, Val: uint32(l.FrameBytes)},
		http2.Setting{ID: http2.SettingMaxConcurrentStreams, Val: uint32(l.Streams)},
		http2.Setting{ID: http2.SettingMaxHeaderListSize, Val: uint32(l.headerListBytes())},
		http2.Setting{ID: http2.SettingInitialWindowSize, Val: uint32(l.Window)},
	))
	c.grant(0, l.Window-defaultWindow)
	c.startTimers()
	return c
}

func (c *conn) serve() {
	defer close(c.ended)
	defer c.forget()
	defer c.closeAfter()
	go c.write()
	for {
		frame, err := c.readFrame()
		if err = c.apply(frame, err); err == nil {
			continue
		}
		if code, ok := errors.AsType[http2.ConnectionError](err); ok {
			c.server.ErrorLog.Printf("HTTP/2 from %s: %v", c.socket.RemoteAddr(), err)
			c.fail(http2.ErrCode(code))
		}
		return
	}
}

// readFrame returns the next frame once the session gives it a turn. A block of headers is one frame.
func (c *conn) readFrame() (http2.Frame, error) {
	header, err := c.framer.ReadFrameHeader()
	if errors.Is(err, http2.ErrFrameTooLarge) {
		return nil, http2.ConnectionError(http2.ErrCodeFrameSize)
	} else if err != nil {
		return nil, err
	}
	touchesEveryStream := header.Type == http2.FrameSettings && header.Length > 0
	if header.Type == http2.FrameHeaders || touchesEveryStream {
		c.pay(FramesPerTurn)
	} else {
		c.pay(1)
	}
	if header.Type == http2.FrameHeaders {
		return c.readHeaders(header)
	}
	frame, err := c.framer.ReadFrameForHeader(header)
	if header.Type == http2.FramePriority && err == http2.ConnectionError(http2.ErrCodeFrameSize) {
		err = streamError(header.StreamID, http2.ErrCodeFrameSize) // RFC 9113, 6.3. The Framer has read all of it.
	}
	return frame, err
}

func (c *conn) readHeaders(header http2.FrameHeader) (http2.Frame, error) {
	if block := c.readRepeat(header); block != nil {
		return block, nil
	}
	c.arrival.open = true
	defer c.endArrival()
	first, err := c.framer.ReadFrameForHeader(header)
	if _, tooMuchPadding := err.(http2.StreamError); tooMuchPadding {
		return nil, errProtocol // RFC 9113, 6.2. With this block undecoded, later ones could name the wrong fields.
	} else if err != nil {
		return nil, err
	}
	return c.readBlock(first.(*http2.HeadersFrame))
}

func (c *conn) pay(frames int) {
	if c.unpaid += frames; c.unpaid >= FramesPerTurn {
		c.unpaid = 0
		c.session.AwaitTurn()
	}
}

// apply acts on the result of readFrame, and returns an error only if the connection must end.
func (c *conn) apply(frame http2.Frame, err error) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, request := frame.(*headerBlock); request && c.unawaited > 0; c.unawaited-- {
		c.unlocked(c.session.AwaitHandler)
	}
	c.heardAt = time.Now()
	if err == nil {
		err = c.receive(frame)
	}
	if refusal, ok := err.(http2.StreamError); ok {
		err = c.fault(refusal.StreamID, refusal.Code)
	}
	c.block.Fields = nil // An idle connection keeps only its repeats.
	if err != nil {
		return err
	}
	// Pings, settings and bad requests all need answers. A client that reads none of those may send no more.
	for c.backlog() > maxBacklog && !c.closed {
		c.drained.Wait()
	}
	if c.closed {
		return net.ErrClosed
	}
	return nil
}

// unlocked calls f without mu, which the caller holds.
func (c *conn) unlocked(f func()) {
	c.mu.Unlock()
	defer c.mu.Lock()
	f()
}

func (c *conn) shutDown() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.goAway(http2.ErrCodeNo)
}

// goAway tells the client which of its requests were taken. The connection closes once those have ended.
func (c *conn) goAway(code http2.ErrCode) {
	if !c.goingAway || code != http2.ErrCodeNo {
		c.goingAway = true
		c.sendPong()
		c.sent(c.framer.WriteGoAway(c.lastStream, code, nil))
	}
	c.lingerIfDone()
}

func (c *conn) lingerIfDone() {
	if c.goingAway && len(c.streams) == 0 && !c.lingering {
		c.lingering = true
		c.doneAt = time.Now()
		c.reviewBy(c.doneAt.Add(lingerFor))
	}
}

// fail tells a client that has broken the protocol why its connection ends.
func (c *conn) fail(code http2.ErrCode) {
	c.mu.Lock()
	c.closeStreams()
	c.goAway(code)
	c.mu.Unlock()
	_, _ = c.in.Discard(c.limits.Window) // Until either end closes.
}

// closeAfter is deferred by the reader and the writer. Both run the user's code on a client's
// bytes, so a panic there costs one connection, as it would with net/http.
func (c *conn) closeAfter() {
	if cause := recover(); cause != nil {
		c.logPanic(cause)
	}
	c.close()
}

func (c *conn) logPanic(cause any) {
	c.server.ErrorLog.Printf("http2: panic serving %s: %v\n%s", c.socket.RemoteAddr(), cause, debug.Stack())
}

// close ends the reader, which then forgets the streams. The caller must not hold mu, since TLS writes as it closes.
func (c *conn) close() {
	c.mu.Lock()
	c.closed = true
	c.drained.Signal()
	c.mu.Unlock()
	c.wakeWriter()
	_ = c.socket.Close() // It may be closed already.
}

// forget leaves no stream open, and no timer that would keep the connection in memory.
func (c *conn) forget() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.closeStreams()
	c.reviewer.Stop()
	c.pongTimer.Stop()
}

func (c *conn) closeStreams() {
	for _, st := range c.streams {
		st.close(errDisconnected)
	}
}
