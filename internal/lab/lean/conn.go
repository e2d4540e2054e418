package lean

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"math"
	"net/http"
	"slices"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	"github.com/kestrel-odds/homeward/internal/base/fifo"
)

// These are HTTP/2's own, until a node's settings say otherwise.
const (
	firstWindow     = 65_535
	firstTableBytes = 4096
	maxFrameBytes   = 16 << 10
	lastStreamID    = math.MaxInt32
)

var (
	errRetired = errors.New("the connection takes no more calls")
	errSilent  = errors.New("the connection was silent for as long as a call lasts")
)

// conn is one HTTP/2 connection. It has no goroutine, and its sender's lock guards it.
type conn struct {
	sender  *Sender
	node    *node
	headers []hpack.HeaderField // Those that say how its calls are spelt.

	wire    *wire // Nil until it is made, and once it has failed.
	hangUp  context.CancelFunc
	hushed  error // A failure that it hides until the node's machine is switched on again.
	retired bool  // It takes no more exchanges, and closes when its last has ended.
	heardAt time.Duration

	waiting fifo.Queue[*exchange] // For room. Their time-outs bound them.
	open    numbered[*exchange]   // By half of their ids, which are odd.
	blocked []*exchange           // Open, and with bytes that wait for a window.

	// What the node allows, which is no stream until its settings have come.
	maxStreams   uint32
	window       int // Bytes of requests, for the whole connection,
	streamWindow int // and for each stream at its start.

	framer  *http2.Framer // Writes to out, and so cannot fail. It reads from reader.frame.
	out     bytes.Buffer
	flushes bool // It is in its sender's list of those with something to write.

	encoder *hpack.Encoder // Writes to block.
	block   bytes.Buffer
	blockOf string // The path whose headers block holds, if they may be sent again as they are.

	reader
}

// exchange is one stream of HTTP/2: a request, and as much of its answer as has come.
type exchange struct {
	owner  owner
	path   string
	unsent []byte
	whole  bool // Unsent is all of the request.
	// It is given up once it has waited for patience since then, which may be never.
	since, patience time.Duration

	id     uint32 // Zero while it waits for room.
	window int
	used   uint32 // Of its window for answers.
	answer
}

// owner hears what becomes of an exchange. It must start no other meanwhile.
type owner interface {
	// received follows each addition to the answer's body. An error ends the connection.
	received() error
	// ended comes once. The error is nil if the node ended the answer.
	ended(error)
}

// dial returns at once. Exchanges wait until the connection is made.
func (s *Sender) dial(n *node, headers []hpack.HeaderField) *conn {
	c := &conn{sender: s, node: n, headers: headers, window: firstWindow, streamWindow: firstWindow}
	c.framer, c.encoder = http2.NewFramer(&c.out, &c.frame), hpack.NewEncoder(&c.block)
	c.greet()
	s.conns.add(c)
	var ctx context.Context
	ctx, c.hangUp = context.WithCancel(s.open)
	go func() {
		w, err := dialWire(ctx, n, s.cluster.given)
		s.mu.Lock()
		defer s.mu.Unlock()
		if err == nil {
			err = c.attach(ctx, w)
		}
		if s.readClock(); err != nil {
			c.fail(err)
		}
	}()
	return c
}

func (c *conn) attach(ctx context.Context, w *wire) error {
	c.wire = w
	if err := ctx.Err(); err != nil {
		return err
	}
	if err := c.sender.conns.poller.add(c); err != nil {
		return err
	}
	c.read() // TLS may have read past its handshake.
	c.wrote()
	return nil
}

func (c *conn) start(x *exchange) {
	c.waiting.Push(x)
	c.admit()
}

// admit sends what the node has room for. It ends no exchange.
func (c *conn) admit() {
	for len(c.blocked) > 0 {
		x := c.blocked[0]
		if !c.writeData(x) {
			return
		}
		c.blocked = c.blocked[1:]
	}
	for c.waiting.Len() > 0 && uint32(c.open.count) < c.maxStreams && !c.usedUp() && len(c.blocked) == 0 {
		x := c.waiting.Pop()
		x.id, x.window = uint32(2*c.open.next()+1), c.streamWindow
		c.open.add(x)
		c.writeFrame(http2.FrameHeaders, http2.FlagHeadersEndHeaders, x.id, c.headerBlock(x.path))
		c.write(x)
	}
}

// write sends what the windows allow of an exchange's bytes, and the rest later.
func (c *conn) write(x *exchange) {
	admitted, queued := x.id != 0, len(c.blocked) > 0 && c.blocked[len(c.blocked)-1] == x
	if admitted && !queued && !c.writeData(x) {
		c.blocked = append(c.blocked, x)
	}
}

func (c *conn) writeData(x *exchange) (all bool) {
	rest := x.unsent
	for len(rest) > 0 {
		n := min(len(rest), maxFrameBytes, c.window, x.window)
		if n <= 0 {
			x.unsent = rest
			return false
		}
		var flags http2.Flags
		if x.whole && n == len(rest) {
			flags = http2.FlagDataEndStream
		}
		c.writeFrame(http2.FrameData, flags, x.id, rest[:n])
		rest, c.window, x.window = rest[n:], c.window-n, x.window-n
	}
	x.unsent = x.unsent[:0]
	return true
}

// writeFrame is for the two kinds that every call has. The framer would copy them through a buffer of its own.
func (c *conn) writeFrame(kind http2.FrameType, flags http2.Flags, id uint32, payload []byte) {
	n := len(payload)
	c.out.Grow(frameHeader + n)
	b := append(c.out.AvailableBuffer(), byte(n>>16), byte(n>>8), byte(n), byte(kind), byte(flags))
	c.out.Write(append(binary.BigEndian.AppendUint32(b, id), payload...))
	c.wrote()
}

func (c *conn) usedUp() bool { return 2*c.open.next() >= lastStreamID }

// exchanges yields those that are open. The caller may end them meanwhile.
func (c *conn) exchanges(yield func(*exchange) bool) {
	for n := c.open.first; n < c.open.next(); n++ {
		if x := c.open.get(n); x != nil && !yield(x) {
			return
		}
	}
}

// headerBlock encodes a request's headers. Once each has come down to a byte, it is an index
// into the table of headers and changes nothing there. So the block is good until another is encoded.
func (c *conn) headerBlock(path string) []byte {
	if c.blockOf != path {
		target := c.node.url
		fields := append([]hpack.HeaderField{
			{Name: ":method", Value: http.MethodPost}, {Name: ":scheme", Value: target.Scheme}, {Name: ":authority", Value: target.Host},
			{Name: ":path", Value: target.Path + path}, {Name: "authorization", Value: "Bearer " + c.sender.options.Token},
		}, c.headers...)
		c.block.Reset()
		for _, field := range fields {
			_ = c.encoder.WriteField(field)
		}
		if c.blockOf = ""; c.block.Len() == len(fields) {
			c.blockOf = path
		}
	}
	return c.block.Bytes()
}

// wrote sees to it that the frames in out leave by the end of the turn.
func (c *conn) wrote() {
	if !c.flushes {
		c.flushes = true
		c.sender.conns.unflushed = append(c.sender.conns.unflushed, c)
	}
}

// flush never blocks: a node that has stopped reading must hold up neither the schedule nor the
// others' answers. It ends no exchange, and so leaves a failure for the socket's next read to find.
func (c *conn) flush() (done bool) {
	if c.wire == nil {
		return true
	}
	return c.wire.flush(&c.out)
}

func (c *conn) end(x *exchange, err error) {
	c.open.remove(uint64(x.id / 2))
	c.blocked = slices.DeleteFunc(c.blocked, func(other *exchange) bool { return other == x })
	x.owner.ended(err)
}

// retire ends with an error all the exchanges but those that the node may yet answer.
func (c *conn) retire(lastServed uint32, err error) {
	c.retired = true
	for c.waiting.Len() > 0 {
		c.waiting.Pop().owner.ended(err)
	}
	for x := range c.exchanges {
		if x.id > lastServed {
			c.end(x, err)
		}
	}
}

// fail ends the connection and every exchange on it, unless the node's machine is off.
func (c *conn) fail(err error) {
	c.disconnect()
	if c.node.off.Load() && c.sender.open.Err() == nil {
		c.hushed = err
		return
	}
	c.hushed = nil
	c.retire(0, err)
}

func (c *conn) disconnect() {
	if c.hangUp(); c.wire != nil {
		c.sender.conns.poller.remove(c)
		c.wire.close()
		c.wire = nil
	}
}

// sweep gives up the exchanges whose time is up, which are the oldest, and reports whether the connection is over.
func (c *conn) sweep(now time.Duration) (over bool) {
	if c.hushed != nil {
		c.fail(c.hushed)
	}
	silent := false
	overdue := func(x *exchange) bool {
		late := x.since != never && now-x.since > x.patience
		silent = silent || late && c.heardAt <= x.since
		return late
	}
	for c.waiting.Len() > 0 && overdue(*c.waiting.At(0)) {
		c.waiting.Pop().owner.ended(context.DeadlineExceeded)
	}
	for c.open.count > 0 && overdue(c.open.get(c.open.first)) {
		x := c.open.get(c.open.first)
		_ = c.framer.WriteRSTStream(x.id, http2.ErrCodeCancel)
		c.wrote()
		c.end(x, context.DeadlineExceeded)
	}
	if silent {
		c.retire(0, errSilent) // A machine that has lost power may never reset it.
	} else if c.usedUp() {
		c.retire(lastStreamID, errRetired)
	}
	c.admit()
	if over = c.retired && c.open.count == 0; over {
		c.disconnect()
	}
	return over
}
