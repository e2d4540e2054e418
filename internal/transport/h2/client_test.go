package h2

import (
	"bytes"
	"context"
	"fmt"
	"hash/crc32"
	"io"
	"log"
	"net"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

// Every test runs in a synctest bubble, over a pipe. So a server has done all that
// it will do about one frame before it gets the next, and time passes only when a test says so.

var testLimits = Limits{
	Streams: 4, Window: 80_000, FrameBytes: defaultFrameBytes, HeaderBytes: 1000,
	HeaderTimeout: 10 * time.Second, ReadTimeout: 12 * time.Second, WriteTimeout: 20 * time.Second,
	SendTimeout: 8 * time.Second, IdleTimeout: 5 * time.Minute, PingAfter: 30 * time.Second,
}

// describe answers with all that it was given. Other paths do what other handlers do.
func describe(w http.ResponseWriter, r *http.Request) {
	flush := w.(http.Flusher).Flush
	switch r.URL.Path {
	case "/early":
		w.WriteHeader(http.StatusForbidden)
		return
	case "/deaf":
		<-r.Context().Done()
		return
	case "/panic":
		panic(http.ErrAbortHandler)
	case "/close":
		w.Header().Set("Connection", "close")
	case "/trailers":
		w.Header().Set("Trailer", "Announced")
		defer w.Header().Set("Announced", "1")
		defer w.Header().Set(http.TrailerPrefix+"Other", "2")
	}
	body, err := io.ReadAll(r.Body)
	w.Header().Set("Content-Type", "text/plain")
	if r.URL.Path == "/large" {
		w.Write(make([]byte, 100_000))
	} else if r.RequestURI == "/call" && err == nil {
		w.Write(callAnswer(body))
	} else {
		fmt.Fprintln(w, r.Method, r.Host, r.RequestURI, r.URL, r.Header, r.ContentLength, crc32.ChecksumIEEE(body), err == nil)
	}
	flush()
}

func callAnswer(body []byte) []byte { return bytes.Repeat(append([]byte("+"), body...), 50) }

// echoSession takes POSTs to /call, and answers them as describe does. It declines
// a body that begins with "no", and holds one that begins with "hold".
type echoSession struct {
	mu          sync.Mutex
	turns, open int
	held        []Reply
}

func (s *echoSession) locked(f func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	f()
}

func (s *echoSession) AwaitTurn()    { s.locked(func() { s.turns++ }) }
func (s *echoSession) AwaitHandler() {}

func (s *echoSession) Offer(h *Head, reply Reply) Call {
	if h.Method != http.MethodPost || h.Path != "/call" {
		return nil
	}
	s.locked(func() { s.open++ })
	return &echoCall{echoSession: s, reply: reply}
}

type echoCall struct {
	*echoSession
	reply Reply
	body  string
}

func (c *echoCall) Start(body []byte) bool {
	switch c.body = string(body); {
	case strings.HasPrefix(c.body, "no"):
		return false
	case strings.HasPrefix(c.body, "hold"):
		c.locked(func() { c.held = append(c.held, c.reply) })
	case c.body == "panic":
		panic("a bug")
	default:
		c.reply.Ready()
	}
	return true
}

func (c *echoCall) Respond(r *Response) {
	r.Header = append(r.Header, Field{Name: ":status", Value: "200"}, Field{Name: "content-type", Value: "text/plain"})
	r.Body = append(r.Body, callAnswer([]byte(c.body))...)
}

func (c *echoCall) End(error) { c.locked(func() { c.open-- }) }

// client writes any frames, and keeps a summary of those that it gets.
type client struct {
	*http2.Framer
	t       *testing.T
	pipe    net.Conn
	server  *Server
	session *echoSession
	encoder *hpack.Encoder
	block   bytes.Buffer
	unsent  chan []byte
	sent    []byte // The first frame since this was cleared.
	inBlock bool   // Only a CONTINUATION may come next.

	mu      sync.Mutex
	heard   map[uint32][]string // By stream.
	data    map[uint32][]byte
	reset   map[uint32]bool
	pongs   int
	granted int
	written int
	hungUp  bool
}

// dial connects to our server, and listens.
func dial(t *testing.T) *client {
	c := dialDeaf(t, testLimits, describe)
	go c.listen()
	return c
}

func dialDeaf(t *testing.T, limits Limits, handler http.HandlerFunc) *client {
	server, session := &Server{Handler: handler, Limits: limits, ErrorLog: log.New(io.Discard, "", 0)}, new(echoSession)
	t.Cleanup(func() {
		if synctest.Wait(); session.open != 0 || len(server.conns) != 0 {
			t.Errorf("%d calls and %d connections have not ended", session.open, len(server.conns))
		}
	})
	c := connect(t, func(socket net.Conn) { server.ServeConn(context.Background(), socket, session) })
	c.server, c.session = server, session
	return c
}

func connect(t *testing.T, serve func(net.Conn)) *client {
	near, far := net.Pipe()
	c := &client{t: t, pipe: near, unsent: make(chan []byte, 1<<10), heard: map[uint32][]string{}, data: map[uint32][]byte{}, reset: map[uint32]bool{}}
	c.Framer, c.encoder = http2.NewFramer(c, nil), hpack.NewEncoder(&c.block)
	c.AllowIllegalWrites = true
	go serve(far)
	go func() {
		for b := range c.unsent {
			n, _ := near.Write(b)
			c.mu.Lock()
			c.written += n
			c.mu.Unlock()
		}
	}()
	t.Cleanup(func() {
		close(c.unsent)
		near.Close()
	})
	return c
}

// Write returns once the server has nothing more to do.
func (c *client) Write(b []byte) (int, error) {
	if b = bytes.Clone(b); c.sent == nil {
		c.sent = b
	}
	h, _ := http2.ReadFrameHeader(bytes.NewReader(b))
	c.inBlock = (h.Type == http2.FrameHeaders || h.Type == http2.FrameContinuation) && !h.Flags.Has(http2.FlagHeadersEndHeaders)
	c.unsent <- b
	synctest.Wait()
	return len(b), nil
}

func (c *client) listen() {
	frames := http2.NewFramer(nil, c.pipe)
	frames.ReadMetaHeaders = hpack.NewDecoder(defaultTableBytes, nil)
	for !c.note(frames.ReadFrame()) {
	}
}

func (c *client) note(frame http2.Frame, err error) (last bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if err != nil {
		if c.hungUp = true; err != io.EOF && err != io.ErrClosedPipe && err != io.ErrUnexpectedEOF {
			c.t.Errorf("the server broke the protocol: %v", err)
		}
		return true
	}
	id := frame.Header().StreamID
	if c.server != nil && c.reset[id] {
		c.t.Errorf("the server sent %v on a stream that it had reset", frame)
	}
	c.reset[id] = frame.Header().Type == http2.FrameRSTStream
	hear := func(what ...string) { c.heard[id] = append(c.heard[id], what...) }
	switch f := frame.(type) {
	case *http2.MetaHeadersFrame:
		var fields []string
		for _, field := range f.Fields {
			if field.Name != "date" && field.Name != "content-length" {
				fields = append(fields, field.Name+"="+field.Value)
			}
		}
		slices.Sort(fields)
		hear(fields...)
	case *http2.DataFrame:
		c.data[id] = append(c.data[id], f.Data()...)
	case *http2.RSTStreamFrame:
		hear(f.ErrCode.String())
	case *http2.GoAwayFrame:
		hear("GOAWAY", f.ErrCode.String())
		if f.ErrCode == http2.ErrCodeNo {
			hear(strconv.Itoa(int(f.LastStreamID)))
		}
	case *http2.PingFrame:
		hear(map[bool]string{false: "ping", true: "pong"}[f.IsAck()])
	case *http2.SettingsFrame:
		if f.IsAck() {
			hear("ack")
		}
	case *http2.WindowUpdateFrame:
		if id == 0 {
			c.granted += int(f.Increment)
		}
	}
	if f, ok := frame.(interface{ StreamEnded() bool }); ok && f.StreamEnded() {
		hear("end")
	}
	return false
}

// story says what a stream has got, however that was cut into frames. Stream 0 is the connection.
func (c *client) story(id uint32) string {
	synctest.Wait()
	c.mu.Lock()
	defer c.mu.Unlock()
	story := strings.Join(c.heard[id], " ")
	if n := len(c.data[id]); n > 0 {
		story += fmt.Sprintf(", %d bytes", n)
	}
	if id == 0 && c.hungUp {
		story += ", closed"
	}
	return story
}

func (c *client) want(id uint32, story string) {
	c.t.Helper()
	if got := c.story(id); got != story {
		c.t.Errorf("stream %d got %q, want %q", id, got, story)
	}
}

// encode takes pairs of name and value.
func (c *client) encode(pairs ...string) []byte {
	c.block.Reset()
	for pair := range slices.Chunk(pairs, 2) {
		c.encoder.WriteField(Field{Name: pair[0], Value: pair[1]})
	}
	return c.block.Bytes()
}

// begin sends the head of a POST.
func (c *client) begin(id uint32, path string, pairs ...string) {
	block := c.encode(append([]string{":method", "POST", ":scheme", "http", ":path", path}, pairs...)...)
	c.WriteHeaders(http2.HeadersFrameParam{StreamID: id, BlockFragment: block, EndHeaders: true})
}

func (c *client) post(id uint32, path, body string) {
	c.begin(id, path)
	c.WriteData(id, true, []byte(body))
}
