package h2

//lint:file-ignore SA1019 x/net's server is deprecated in favour of its copy in net/http, which cannot be handed one connection.

import (
	"fmt"
	"hash/crc32"
	"io"
	"log"
	"maps"
	"math/rand/v2"
	"net"
	"net/http"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/net/http2"
)

func dialLibrary(t *testing.T) *client {
	l := testLimits
	base := &http.Server{Handler: http.HandlerFunc(describe), MaxHeaderBytes: l.HeaderBytes, ErrorLog: log.New(io.Discard, "", 0)}
	server := &http2.Server{
		MaxConcurrentStreams: uint32(l.Streams), MaxReadFrameSize: uint32(l.FrameBytes),
		MaxUploadBufferPerConnection: int32(l.Window), MaxUploadBufferPerStream: int32(l.Window),
	}
	if err := http2.ConfigureServer(base, server); err != nil {
		t.Fatal(err)
	}
	c := connect(t, func(socket net.Conn) {
		server.ServeConn(socket, &http2.ServeConnOpts{BaseConfig: base, SawClientPreface: true})
	})
	go c.listen()
	return c
}

// script turns any bytes into frames, most of them valid or nearly so.
type script struct {
	rest         []byte
	last         uint32 // The newest stream.
	resizedTable bool
	pairs        []string // The fields of the latest step.
}

func (s *script) byte() (b byte) {
	if len(s.rest) > 0 {
		b, s.rest = s.rest[0], s.rest[1:]
	}
	return b
}

func (s *script) oneIn(n byte) bool { return s.byte()%n == n-1 }

func (s *script) bytes() (b []byte) {
	for range s.byte() % 12 {
		b = append(b, s.byte())
	}
	return b
}

func pick[T any](s *script, options ...T) T { return options[int(s.byte())%len(options)] }

func mostly[T any](s *script, usual T, others ...T) T {
	if s.oneIn(12) {
		return pick(s, others...)
	}
	return usual
}

func (s *script) stream() uint32 {
	return mostly(s, s.last-min(s.last-1, pick[uint32](s, 0, 0, 0, 2, 4)), 0, 2, s.last+2) & maxWindow
}

func (s *script) fields() (pairs []string) {
	for range s.byte() % 3 {
		pairs = append(pairs, mostly(s,
			pick(s, [][]string{{"x", "y"}, {"te", "trailers"}, {"cookie", "a=b"}, {"content-length", "4"}, {"trailer", "x"}, {"expect", "100-continue"}, {"host", "n"}}...),
			[][]string{
				{"content-length", "0"}, {"content-length", "+4"}, {"te", "gzip"}, {"connection", "x"}, {"upgrade", ""}, {"host", "other"}, {"host", ""},
				{"X", "y"}, {"x", "\n"}, {":path", "/"}, {":protocol", "x"}, {":status", "200"}, {"x", strings.Repeat("y", 1200)}, {"expect", "x"},
				{string(s.bytes()), string(s.bytes())},
			}...)...)
	}
	return pairs
}

func (s *script) head() []string {
	path := pick(s, "/call", "/call", "/call", "/", "/a?b=c", "/early", "/deaf", "/large", "/trailers")
	pairs := []string{
		":method", mostly(s, "POST", "GET", "HEAD", "CONNECT", ""),
		":authority", mostly(s, "n", "", "a@b", "a b"),
		":scheme", mostly(s, "http", "https", "ftp", ""),
		":path", mostly(s, path, "", "*", "x", "/%zz", "/%41", "//a:b", "/a b", "/\t", "/panic", "/close", "/"+string(s.bytes())),
	}
	return append(pairs[:mostly(s, 8, 4, 0)], s.fields()...)
}

func (s *script) headers(c *client, id uint32, end bool, pairs []string) {
	s.pairs = pairs
	block := c.encode(pairs...)
	cut := mostly(s, len(block), 0, len(block)/2)
	c.WriteHeaders(http2.HeadersFrameParam{
		StreamID: id, BlockFragment: block[:cut], EndStream: end, EndHeaders: cut == len(block),
		PadLength: mostly[uint8](s, 0, 7), Priority: http2.PriorityParam{StreamDep: mostly(s, 0, 1, id)},
	})
	if cut < len(block) && !s.oneIn(12) {
		c.WriteContinuation(id, true, block[cut:])
	}
}

// step sends one frame, or one block of headers.
func (s *script) step(c *client) {
	switch kind := s.byte() % 32; {
	case kind < 9 || s.last == 0:
		s.last = (s.last + 1) | 1
		s.headers(c, mostly(s, s.last, s.last, s.last+2, s.stream()), s.oneIn(4), s.head())
	case kind < 20:
		data := pick(s, "", "body", "body", "bo", "nope", strings.Repeat("x", MaxCallBytes-2))
		c.WriteDataPadded(s.stream(), !s.oneIn(3), []byte(data), mostly(s, nil, make([]byte, 9)))
	case kind < 22:
		s.headers(c, s.stream(), !s.oneIn(6), s.fields())
	case kind < 26:
		more := mostly[uint32](s, 50_000, 0, 1, maxWindow)
		c.WriteWindowUpdate(pick(s, 0, s.stream()), more)
	case kind == 26:
		c.WriteRSTStream(s.stream(), http2.ErrCodeCancel)
	case kind == 27:
		c.WritePing(s.oneIn(4), [8]byte{})
	case kind == 28:
		c.WritePriority(s.stream(), http2.PriorityParam{StreamDep: s.stream()})
	case kind == 29:
		setting := http2.Setting{ID: http2.SettingID(s.byte() % 10), Val: pick[uint32](s, 0, 1, 100, 20_000, 200_000, maxWindow+1)}
		if setting.ID == http2.SettingHeaderTableSize {
			if s.resizedTable {
				return // Both servers would rightly send two sizes in one block, which the client's decoder refuses.
			}
			s.resizedTable = true
		}
		c.WriteSettings(slices.Repeat([]http2.Setting{setting}, mostly(s, 1, 0, 2))...)
	case kind == 30 && s.oneIn(3):
		c.WriteGoAway(0, http2.ErrCodeNo, nil)
	case kind == 30:
		c.WriteSettingsAck()
	default:
		kind, payload := http2.FrameType(s.byte()%18), s.bytes()
		if kind == http2.FrameSettings && len(payload) == 6 {
			return // One whole setting is the case above.
		}
		flags, id := http2.Flags(s.byte()), pick(s, 0, s.stream())
		c.WriteRawFrame(kind, flags, id, payload)
	}
}

// news returns what each stream has got since it was last called. Our answer to a ping may wait for another frame, so those are only counted.
func (c *client) news() map[uint32]string {
	synctest.Wait()
	c.mu.Lock()
	defer c.mu.Unlock()
	news := map[uint32]string{}
	for id, heard := range c.heard {
		words := slices.DeleteFunc(slices.Clone(heard), func(word string) bool { return word == "pong" })
		if c.pongs += len(heard) - len(words); len(words) > 0 {
			news[id] = strings.Join(words, " ")
		}
	}
	for id, data := range c.data {
		if len(data) > 0 {
			news[id] += fmt.Sprintf(", %d bytes (%x): %.200q", len(data), crc32.ChecksumIEEE(data), data)
		}
	}
	clear(c.heard)
	clear(c.data)
	return news
}

func (c *client) wasCut() bool { return strings.HasSuffix(c.story(0), "closed") }

func (c *client) answersPing() bool {
	before := c.pongs
	c.WritePing(false, [8]byte{})
	c.news()
	answered := c.pongs > before
	c.pongs = before
	return answered
}

// compareWithLibrary compares every step. Whenever the servers' states have parted, or they have hung up, it goes on over new connections.
func compareWithLibrary(t *testing.T, input []byte) {
	for len(input) > 0 && !t.Failed() {
		input = compareOneConnection(t, input)
	}
}

func compareOneConnection(t *testing.T, input []byte) (rest []byte) {
	const maxSteps = 40 // So that no client overruns a window. Where that happens depends on when a server grants more.
	synctest.Test(t, func(t *testing.T) {
		ours, theirs := dial(t), dialLibrary(t)
		forUs, forThem := script{rest: input}, script{rest: input}
		alike := true // Their states are still the same.
		leaving, ended := false, false
		both := func(send func(*script, *client)) {
			before := ours.states()
			forUs.pairs, ours.sent = nil, nil
			send(&forUs, ours)
			send(&forThem, theirs)
			got, want := ours.news(), theirs.news()
			t.Logf("%.9q: ours %v, library %v", ours.sent, got, want)
			weLeave := strings.HasPrefix(got[0], "GOAWAY")
			ended = ended || weLeave && !strings.HasPrefix(got[0], "GOAWAY NO_ERROR")
			if mayAsk := !theirs.wasCut() && (weLeave || !theirs.inBlock); leaving && mayAsk && !theirs.answersPing() { // The library gives no reason for an error that follows a GOAWAY (RFC 9113, 5.4.1).
				if want[0] = "GOAWAY PROTOCOL_ERROR"; weLeave {
					want[0] = got[0]
				}
				leaving = false
			}
			leaving = leaving || strings.Contains(want[0], "GOAWAY NO_ERROR")
			d := newDifference(ours.sent, forUs.pairs, before, got, want)
			if !alike || maps.Equal(got, want) {
				alike = alike && !d.mayReopen()
				return
			}
			if d.allowedBy() == "" {
				t.Errorf("after %v of %q:\n   ours: %v\nlibrary: %v", d.FrameHeader, input, got, want)
			}
			alike = d.leavesThemAlike() && !t.Failed()
		}
		if forThem.oneIn(100); forUs.oneIn(100) {
			both((*script).step)
		}
		both(func(_ *script, c *client) { c.WriteSettings() })
		both(func(_ *script, c *client) { c.WriteWindowUpdate(0, 1<<30) }) // Which stream gets the last of this is each server's own choice.
		rest = forUs.rest
		// Steps that can no longer be compared here must still not make ours break the protocol.
		for i := 0; i < maxSteps && len(forUs.rest) > 0; i++ {
			compared := alike && !ended
			if both((*script).step); compared {
				rest = forUs.rest
			}
		}
		time.Sleep(3 * lingerFor)
		got, want := ours.news(), theirs.news()
		if alike && (!maps.Equal(got, want) || ours.wasCut() != theirs.wasCut() || !ours.wasCut() && ours.pongs != theirs.pongs) {
			t.Fatalf("at the end of %q:\n   ours: %v, %d pongs %s\nlibrary: %v, %d pongs %s", input, got, ours.pongs, ours.story(0), want, theirs.pongs, theirs.story(0))
		}
	})
	return rest
}

// FuzzAgainstTheLibrary sends the same frames to this server and to x/net's. Each handler must
// see the same request, and each stream and the connection must get the same answers and errors,
// but for a difference that is allowed.
func FuzzAgainstTheLibrary(f *testing.F) {
	random := rand.NewChaCha8([32]byte{})
	for i := range 300 {
		input := make([]byte, 20+3*i)
		random.Read(input)
		f.Add(input)
	}
	f.Fuzz(compareWithLibrary)
}
