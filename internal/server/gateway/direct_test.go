package gateway

//lint:file-ignore SA1019 x/net's server is deprecated, but it is newer and stricter than its copy in net/http.

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/api/homeward/v1/homewardv1connect"
	"github.com/kestrel-odds/homeward/internal/core/call"
	"github.com/kestrel-odds/homeward/internal/core/schema"
)

// framedConn makes calls in HTTP/2, with whatever headers the test chooses.
type framedConn struct {
	net.Conn
	frames *http2.Framer
	block  func(...string) string
	stream int
}

func dialFramed(t testing.TB, address string) *framedConn {
	socket, err := net.Dial("tcp", strings.TrimPrefix(address, "http://"))
	must(t, err)
	t.Cleanup(func() { socket.Close() })
	must(t, socket.(*net.TCPConn).SetLinger(0)) // Or a fuzzer would run out of ports.
	c := &framedConn{Conn: socket, frames: http2.NewFramer(nil, socket), block: headerBlocks(), stream: -1}
	c.frames.ReadMetaHeaders = hpack.NewDecoder(4096, nil)
	fmt.Fprint(c, http2Start)
	return c
}

func (c *framedConn) post(path string, body []byte, headers ...string) {
	c.stream += 2
	head := c.block(append([]string{":method", "POST", ":scheme", "http", ":path", path}, headers...)...)
	fmt.Fprint(c, frame(headersFrame, endHeadersFlag, c.stream, head)+frame(0, endStreamFlag, c.stream, string(body)))
}

// forbidden is the answer to a malformed request, which a server may give as a 400, a reset or both.
const forbidden = "forbidden by HTTP/2"

// hungUp is the library's answer to the body of a malformed request. Ours must never end a connection for one stream's fault.
const hungUp = "a GOAWAY"

// answer returns all of the last call's answer, but for its date and length.
func (c *framedConn) answer() (text string) {
	for {
		f, err := c.frames.ReadFrame()
		if err != nil {
			return text + "no answer"
		}
		if last, ok := f.(*http2.GoAwayFrame); ok && last.ErrCode == http2.ErrCodeProtocol {
			return hungUp
		}
		if f.Header().StreamID != uint32(c.stream) {
			continue
		}
		switch f := f.(type) {
		case *http2.RSTStreamFrame:
			if f.ErrCode == http2.ErrCodeProtocol && text == "" {
				return forbidden
			}
			return text + "no answer"
		case *http2.DataFrame:
			text += string(f.Data())
		case *http2.MetaHeadersFrame:
			fields := map[string]string{}
			for _, field := range f.Fields {
				fields[field.Name] += field.Value
			}
			if fields[":status"] == "400" && fields["content-type"] != "application/json" {
				return forbidden
			}
			if names, ok := fields["trailer"]; ok { // Connect announces them in the order of a map.
				fields["trailer"] = strings.Join(slices.Sorted(strings.SplitSeq(names, ",")), ",")
			}
			delete(fields, "date")
			delete(fields, "content-length")
			if fields[":status"] != "200" || f.StreamEnded() { // Connect says what it can decompress in only some of its errors.
				delete(fields, "accept-encoding")
				delete(fields, "grpc-accept-encoding")
			}
			text += fmt.Sprintln(fields)
		default:
			continue
		}
		if f.Header().Flags.Has(endStreamFlag) {
			return text
		}
	}
}

// serveWithLibrary serves the same gateway with x/net's HTTP/2, where every call goes through Connect.
func (h *harness) serveWithLibrary() (address string) {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	must(h.t, err)
	server := &http.Server{Protocols: new(http.Protocols), ErrorLog: h.server.http.ErrorLog}
	server.Protocols.SetUnencryptedHTTP2(true)
	server.Handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { serveDirectly(h.server, w, r) })
	must(h.t, http2.ConfigureServer(server, nil))
	go server.Serve(l)
	h.t.Cleanup(func() { server.Close() })
	return l.Addr().String()
}

// FuzzDirectCalls makes the same call through our HTTP/2 and through the library's.
// The node must be asked the same things, and the client told the same.
func FuzzDirectCalls(f *testing.F) {
	const place, get = homewardv1connect.BetServicePlaceBetProcedure, homewardv1connect.BetServiceGetBetProcedure
	bet, valid := marshal(f, grpcBet), "Bearer "+token
	for media, body := range map[string][]byte{"application/json": []byte(placeJSON), "application/proto": bet, "application/grpc": envelope(bet), "application/grpc+proto": envelope(bet)} {
		for _, header := range []string{
			"x=y", "authorization=Bearer other", "authorization=", "content-type=text/plain", "host=a b/<c>", "te=gzip", "content-length=9999", "content-length=3",
			"content-encoding=gzip", "content-encoding=identity", "grpc-encoding=zip", "grpc-accept-encoding=gzip", "connect-protocol-version=2",
			"connect-timeout-ms=0", "connect-timeout-ms=00000500000", "connect-timeout-ms=500000", "connect-timeout-ms=-1",
			"grpc-timeout=0S", "grpc-timeout=500S", "grpc-timeout=500", "grpc-timeout=100000000S", "grpc-timeout=99999999H",
		} {
			name, value, _ := strings.Cut(header, "=")
			f.Add(place, media, valid, name, value, body)
		}
		for _, other := range [][]byte{nil, body[1:], body[:len(body)-1], slices.Concat(body, body), slices.Concat([]byte{1}, body[1:]), []byte(gzipped(string(body)))} {
			f.Add(place, media, valid, "x", "y", other)
		}
		f.Add(place, media+"; charset=utf-8", valid, "x", "y", body)
		f.Add(place, media, valid+"x", "x", "y", body)
	}
	for path := range singles {
		f.Add(path, "application/json", valid, "x", "y", []byte(`{`+keyJSON+`}`))
		f.Add(path, "application/json", valid, "x", "y", []byte(`{"market":"north.a","limit":5}`))
	}
	for _, id := range []string{"x1", "x2", "x3", "x4"} {
		lookup := marshal(f, &pb.GetBetRequest{Market: "north.a", Account: "ana", RequestId: id})
		f.Add(get, "application/proto", valid, "x", "y", lookup)
		f.Add(get, "application/grpc", valid, "x", "y", envelope(lookup))
	}

	var mu sync.Mutex
	var asked []schema.Request
	h := start(f, func(r *schema.Request) *call.Answer {
		mu.Lock()
		defer mu.Unlock()
		asked = append(asked, *r)
		if id := r.RequestID; len(id) == 2 && id[0] == 'x' {
			return &call.Answer{Code: []call.Code{call.NotFound, call.Conflict, call.Overloaded, call.Unavailable}[id[1]%4], Detail: "100% wrong"}
		} else if r.Op == schema.Read {
			return fullPage(r)
		}
		return accept(r)
	})
	library := h.serveWithLibrary()
	f.Fuzz(func(t *testing.T, path, media, authorization, name, value string, body []byte) {
		if singles[path] == nil || len(media+authorization+name+value)+len(body) > 10_000 || mayRunOut(name, value) {
			return
		}
		h.t = t
		call := func(address string) (string, []schema.Request) {
			c := dialFramed(t, address)
			c.post(path, body, name, value, "content-type", media, "authorization", authorization)
			answer := c.answer()
			mu.Lock()
			defer mu.Unlock()
			defer func() { asked = nil }()
			return answer, asked
		}
		got, gotAsked := call(h.url)
		want, wantAsked := call(library)
		if want == hungUp {
			want = forbidden
		}
		// A body that belies its length has its stream reset, and the refusal of its headers may or may not leave first.
		if name == "content-length" && len(wantAsked) == 0 && (strings.Contains(got+want, "no answer") || got == forbidden || want == forbidden) {
			got = want
		}
		if got != want || !slices.Equal(gotAsked, wantAsked) {
			t.Errorf("ours asked %+v, and answered\n%q\nThe library asked %+v, and answered\n%q", gotAsked, got, wantAsked, want)
		}
	})
}

// mayRunOut reports whether a header is a time-out that a busy machine might meet in one call and miss in the next.
func mayRunOut(name, value string) bool {
	units := strings.NewReplacer("n", "ns", "u", "us", "m", "ms", "S", "s")
	timeout, _ := time.ParseDuration(map[string]string{"connect-timeout-ms": value + "ms", "grpc-timeout": units.Replace(value)}[name])
	return timeout > 0 && timeout < time.Minute
}

func (c *framedConn) placeBet(secret string, headers ...string) {
	c.post(homewardv1connect.BetServicePlaceBetProcedure, []byte(placeJSON), append(headers, "content-type", "application/json", "authorization", "Bearer "+secret)...)
}

func (c *framedConn) want(t *testing.T, part string) {
	t.Helper()
	if got := c.answer(); !strings.Contains(got, part) {
		t.Errorf("got %q, want %q in it", got, part)
	}
}

func TestAStockClientsCallsNeedNoHandler(t *testing.T) {
	h := startTLS(t, accept)
	ctx, cancel := context.WithTimeout(authorized(t.Context()), time.Minute)
	defer cancel()
	must(t, h.grpc.Invoke(ctx, homewardv1connect.BetServicePlaceBetProcedure, grpcBet, new(pb.PlaceBetResponse)))
	web := &http.Client{Transport: &http.Transport{TLSClientConfig: h.tls.Clone(), ForceAttemptHTTP2: true}}
	defer web.CloseIdleConnections()
	wantJSON(t, h.do(web, "POST", homewardv1connect.BetServicePlaceBetProcedure, placeJSON, "Authorization", "Bearer "+token), placedOut)
	eventually(t, "they are released", func() bool { return h.server.usage.memory.inUse() == 0 })
	if n := h.served.Load(); n > 0 {
		t.Errorf("%d went through Connect", n)
	}
}

func TestADirectCallKeepsItsTimeoutAndStaysChargedUntilTheNodeAnswers(t *testing.T) {
	h := start(t, hold, roomForBets(2))
	c := dialFramed(t, h.url)
	c.placeBet(token, "connect-timeout-ms", "1")
	c.want(t, "deadline_exceeded")
	gone := dialFramed(t, h.url)
	gone.placeBet(token)
	held := h.takeHeld(2)
	gone.Close()
	eventually(t, "it has gone", func() bool { return h.server.usage.openConnections.Load() == 1 })
	c.placeBet(token)
	c.want(t, "resource_exhausted")

	acceptHeld(held...)
	u := &h.server.usage
	eventually(t, "they are released", func() bool { return u.memory.inUse() == 0 && u.calls.Load() == 0 && u.singles.Load() == 0 })
}

func TestADirectCallsTokenIsJudgedAgainWhenItsBodyArrives(t *testing.T) {
	h := start(t, hold)
	c := dialFramed(t, h.url)
	head := c.block(":method", "POST", ":scheme", "http", ":path", homewardv1connect.BetServicePlaceBetProcedure,
		"content-type", "application/json", "authorization", "Bearer "+h.createToken("wallet", roleBets))
	eventually(t, "the token has been made", func() bool { return h.served.Load() == 1 })
	c.stream = 1
	fmt.Fprint(c, frame(headersFrame, endHeadersFlag, 1, head))
	eventually(t, "the call has begun", func() bool { return h.server.usage.memory.inUse() > 0 })
	h.revokeToken("wallet")
	fmt.Fprint(c, frame(0, endStreamFlag, 1, placeJSON))
	c.want(t, "unauthenticated")
	eventually(t, "it is released", func() bool { return h.server.usage.memory.inUse() == 0 })
}

func TestARepeatedHeadIsJudgedAgainOnceItsTokenMayHaveChanged(t *testing.T) {
	h := start(t, accept)
	c, wallet := dialFramed(t, h.url), h.createToken("wallet", roleBets)
	placeThrice := func(want string) {
		t.Helper()
		for range 3 { // The third has the same bytes as the second.
			c.placeBet(wallet)
			c.want(t, want)
		}
	}
	placeThrice("OUTCOME_ACCEPTED")
	h.Behind.Store(true)
	placeThrice("unavailable")
	h.Behind.Store(false)
	placeThrice("OUTCOME_ACCEPTED")
	h.revokeToken("wallet")
	placeThrice("unauthenticated")
}

// Calls are used again, while others around them time out or are given up, and the node answers those later.
func TestEachDirectCallGetsItsOwnAnswer(t *testing.T) {
	h := start(t, hold)
	var clients sync.WaitGroup
	const callers, each = 8, 150
	for caller := range callers {
		clients.Go(func() {
			c := dialFramed(t, h.url)
			for i := range each {
				id := fmt.Sprintf(`"c%d-%d"`, caller, i)
				headers := []string{"content-type", "application/json", "authorization", "Bearer " + token}
				if i%3 == 1 {
					headers = append(headers, "connect-timeout-ms", "1")
				}
				c.post(homewardv1connect.BetServicePlaceBetProcedure, []byte(strings.Replace(placeJSON, `"b7"`, id, 1)), headers...)
				if i%5 == 0 {
					fmt.Fprint(c, frame(byte(http2.FrameRSTStream), 0, c.stream, "\x00\x00\x00\x08"))
				} else if got := c.answer(); !strings.Contains(got, id) && (i%3 != 1 || !strings.Contains(got, "deadline_exceeded")) {
					t.Errorf("%s got %s", id, got)
				}
			}
		})
	}
	for range callers * each {
		acceptHeld(h.takeHeld(1)...)
	}
	clients.Wait()
	u := &h.server.usage
	eventually(t, "they are released", func() bool { return u.memory.inUse() == 0 && u.calls.Load() == 0 && u.singles.Load() == 0 })
}
