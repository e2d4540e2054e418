package gateway

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptrace"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"google.golang.org/protobuf/encoding/protowire"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/api/homeward/v1/homewardv1connect"
	"github.com/kestrel-odds/homeward/internal/core/call"
	"github.com/kestrel-odds/homeward/internal/core/schema"
	"github.com/kestrel-odds/homeward/internal/server/gateway/convert"
)

// attacker is a client that never reads an answer, and never ends a stream.
type attacker struct {
	*harness
	ctx   context.Context
	token string
	deaf  *http.Transport
	begun sync.WaitGroup
}

func (h *harness) newAttacker(ctx context.Context) *attacker {
	deaf := &http.Transport{Protocols: new(http.Protocols), HTTP2: &http.HTTP2Config{MaxReceiveBufferPerStream: 1, MaxReadFrameSize: 16 << 10}}
	// Cancelling a request does not wake it while it waits for flow control, but this does.
	deaf.DialContext = func(_ context.Context, network, address string) (net.Conn, error) {
		c, err := net.Dial(network, address)
		if err == nil {
			context.AfterFunc(ctx, func() { c.Close() })
		}
		return c, err
	}
	deaf.Protocols.SetUnencryptedHTTP2(true)
	return &attacker{harness: h, ctx: ctx, token: h.createToken("hostile", roleAdmin), deaf: deaf}
}

// send starts a request. Headers are pairs of name and value.
func (a *attacker) send(method, path string, body io.Reader, headers ...string) {
	a.begun.Add(1)
	begun := sync.OnceFunc(a.begun.Done)
	r, err := http.NewRequestWithContext(httptrace.WithClientTrace(a.ctx, &httptrace.ClientTrace{WroteHeaders: begun}), method, a.url+path, body)
	must(a.t, err)
	for i := 0; i < len(headers); i += 2 {
		r.Header.Set(headers[i], headers[i+1])
	}
	go func() {
		defer begun()
		a.deaf.RoundTrip(r)
	}()
	a.begun.Wait() // So that all of them share a connection, while it lasts.
}

func (a *attacker) call(path, body string, headers ...string) {
	a.send("POST", path, strings.NewReader(body), append(headers, "Content-Type", "application/json", "Authorization", "Bearer "+a.token)...)
}

func (a *attacker) stream(path string, messages ...[]byte) {
	r, w := io.Pipe()
	context.AfterFunc(a.ctx, func() { r.Close() })
	go func() {
		for _, m := range messages {
			w.Write(m)
		}
	}()
	a.send("POST", path, r, "Content-Type", "application/grpc", "Grpc-Encoding", "gzip", "Authorization", "Bearer "+a.token)
}

func (a *attacker) raw(text string) {
	c := a.dial()
	context.AfterFunc(a.ctx, func() { c.Close() })
	io.WriteString(c, text) // The node may have closed it already.
}

func liveHeap() int64 {
	var m runtime.MemStats
	runtime.GC()
	runtime.GC() // The second collection empties every sync.Pool.
	runtime.ReadMemStats(&m)
	return int64(m.HeapAlloc + m.StackInuse)
}

// awaitQuiet returns once the gateway has stopped reading and the heap has stopped growing.
func awaitQuiet() (heap int64) {
	for last := int64(0); ; last = heap {
		time.Sleep(100 * time.Millisecond)
		if heap = liveHeap(); heap < last+256<<10 {
			return heap
		}
	}
}

// The test measures the real heap, so it does not depend on the gateway's own estimates.
// Unbounded, each attack holds several times what is allowed here.
func TestAHostileClientHoldsLittleAndKeepsNobodyOut(t *testing.T) {
	const (
		memory, anonymousMemory = 24 << 20, 4 << 20
		allowed                 = 32 << 20 // The attacker's own memory is in the same heap.
		reads                   = homewardv1connect.MarketServiceReadMarketsProcedure
		megabyte                = 1 << 20
	)
	hugeName := marshal(t, &pb.ReadMarketsRequest{Items: []*pb.ReadItem{{Market: strings.Repeat("A", megabyte)}}})
	zippedName := slices.Concat([]byte{1}, envelope([]byte(gzipped(string(hugeName))))[1:])
	padding := envelope(protowire.AppendBytes(protowire.AppendTag(nil, 15, protowire.BytesType), make([]byte, megabyte)))
	emptyItems := envelope(bytes.Repeat([]byte{0x0a, 0}, convert.MaxBatch))
	pages := envelope(marshal(t, &pb.ReadMarketsRequest{Items: longReads(100)}))
	hugeField := gzipped(`{"` + strings.Repeat("A", megabyte) + `":1}`)
	tinyHeaders := "GET /healthz HTTP/1.1\r\nHost: n\r\n"
	for i := 0; len(tinyHeaders) < maxHeaderBytes; i++ {
		tinyHeaders += fmt.Sprintf("%x:\n", i)
	}

	for name, c := range map[string]struct {
		times  int
		attack func(*attacker)
	}{
		"unread metrics":               {400, func(a *attacker) { a.send("GET", "/metrics", nil) }},
		"unfinished headers":           {200, func(a *attacker) { a.raw(tinyHeaders) }},
		"half-sent messages":           {100, func(a *attacker) { a.stream(reads, padding[:len(padding)-1]) }},
		"idle after one message":       {100, func(a *attacker) { a.stream(reads, padding); time.Sleep(2 * time.Millisecond) }},
		"unread errors for huge names": {1, func(a *attacker) { a.stream(reads, slices.Repeat([][]byte{zippedName}, 100)...) }},
		"unread refusals":              {30, func(a *attacker) { a.stream(reads, emptyItems, emptyItems) }},
		"unread pages on streams":      {50, func(a *attacker) { a.stream(reads, pages) }},
		"unread pages, a call each": {300, func(a *attacker) {
			a.call(homewardv1connect.MarketServiceReadMarketProcedure, `{"market":"north.final","limit":1000}`)
		}},
		"errors that quote the body": {50, func(a *attacker) {
			a.call(homewardv1connect.MarketServiceCreateMarketsProcedure, hugeField, "Content-Encoding", "gzip")
		}},
	} {
		t.Run(name, func(t *testing.T) {
			h := start(t, func(r *schema.Request) *call.Answer {
				if r.Op == schema.Read {
					return fullPage(r)
				}
				return accept(r)
			}, func(l *limits) {
				l.memory, l.anonymousMemory = memory, anonymousMemory
				l.headerTimeout, l.receiveTimeout, l.sendTimeout = time.Hour, time.Hour, time.Hour
			})
			series := prometheus.NewGaugeVec(prometheus.GaugeOpts{Name: "as_many_as_a_node_has"}, []string{"n"})
			for i := range 2000 {
				series.WithLabelValues(fmt.Sprint(i))
			}
			h.metrics.MustRegister(series)
			ctx, leave := context.WithCancel(t.Context())
			a, before := h.newAttacker(ctx), liveHeap()
			for range c.times {
				c.attack(a)
			}
			if grown := awaitQuiet() - before; grown > allowed {
				t.Errorf("the heap grew by %d MiB", grown>>20)
			}

			bystander := h.dial()
			bystander.send(rawBet(placeJSON, "") + rawHealth)
			wantJSON(t, bystander.next(), placedOut)
			if r := bystander.next(); r.StatusCode != http.StatusOK {
				t.Errorf("a health check got %s", r.Status)
			}

			leave()
			u := &h.server.usage
			eventually(t, "everything is released", func() bool {
				bystander.Close()
				http.DefaultClient.CloseIdleConnections()
				return u.charged() == 0 && u.connections.inUse() == 0
			})
		})
	}
}

func TestHalfSentMessagesAndUnreadAnswersAreCutOff(t *testing.T) {
	message := envelope(marshal(t, items(0, 1)))
	for name, attack := range map[string]func(*attacker){
		"half a prefix":               func(a *attacker) { a.stream(homewardv1connect.BetServicePlaceBetsProcedure, message[:2]) },
		"half a message":              func(a *attacker) { a.stream(homewardv1connect.BetServicePlaceBetsProcedure, message[:len(message)-1]) },
		"half a call":                 func(a *attacker) { a.stream(homewardv1connect.BetServicePlaceBetProcedure, message[:len(message)-1]) },
		"half a request for the feed": func(a *attacker) { a.stream(homewardv1connect.FeedServiceReadFeedProcedure, message[:2]) },
		"an unread call":              func(a *attacker) { a.call(homewardv1connect.BetServicePlaceBetProcedure, placeJSON) },
		"an unread stream":            func(a *attacker) { a.stream(homewardv1connect.BetServicePlaceBetsProcedure, message) },
		"an unread page":              func(a *attacker) { a.send("GET", "/healthz", nil) },
	} {
		t.Run(name, func(t *testing.T) {
			var placed atomic.Bool
			h := start(t, func(r *schema.Request) *call.Answer {
				placed.Store(true)
				return accept(r)
			}, func(l *limits) {
				l.receiveTimeout, l.sendTimeout, l.callTimeout = 200*time.Millisecond, 200*time.Millisecond, time.Hour
			})
			attack(h.newAttacker(t.Context()))
			// The first request made the attacker's token. A direct call has no handler.
			eventually(t, "the handler returns", func() bool { return h.served.Load() == 2 || name == "an unread call" && placed.Load() })
			eventually(t, "it holds nothing", func() bool { return h.server.usage.memory.inUse() == 0 })
		})
	}
}

func TestCallsStayChargedAfterTheirClientHangsUp(t *testing.T) {
	h := start(t, hold, roomForBets(4))
	ctx, hangUp := context.WithCancel(t.Context())
	must(t, h.openStream(ctx).Send(items(0, 4)))
	held := h.takeHeld(4)
	hangUp()
	eventually(t, "the stream ends", func() bool { return h.server.usage.streams.Load() == 0 })

	wantError(t, h.post("BetService/PlaceBet", placeJSON), "resource_exhausted", "send it again")
	acceptHeld(held...)
	eventually(t, "the calls are released", func() bool { return h.server.usage.memory.inUse() < h.server.limits.recordCost })
}

func TestOneTokenLeavesRoomForTheNext(t *testing.T) {
	b := budget{limit: 1 << 20}
	for i, want := range []int64{512, 256, 128} {
		s := share{budget: &b}
		for s.take(1<<10, forRequests) {
		}
		if s.inUse() != want<<10 {
			t.Errorf("token %d got %d KiB, want %d", i, s.inUse()>>10, want)
		}
	}
}

func TestErrorsQuoteLittleOfTheRequest(t *testing.T) {
	h := start(t, accept)
	long := strings.Repeat("a", maxSingleBytes/2)
	for _, path := range procedures() {
		for _, body := range []string{`{"` + long + `":1}`, `{"market":"` + long + `"}`, `{"name":"` + long + `"}`, `{"region":"` + long + `"}`, `{"without":["` + long + `"]}`} {
			if r := h.post(strings.TrimPrefix(path, "/homeward.v1."), body); len(r.body) > 1<<10 {
				t.Errorf("%s answered %.20s with %d bytes", path, body, len(r.body))
			}
		}
	}
}

func TestErrorsQuoteLittleOfAHeader(t *testing.T) {
	h := start(t, accept)
	names := []string{"Content-Encoding", "Connect-Content-Encoding", "Connect-Protocol-Version", "Connect-Timeout-Ms", "Grpc-Encoding", "Grpc-Timeout", "Accept-Encoding"}
	for _, kind := range []string{"application/json", "application/connect+json", "application/grpc-web+json"} {
		for _, path := range []string{homewardv1connect.BetServiceGetBetProcedure, homewardv1connect.BetServicePlaceBetsProcedure} {
			for _, name := range names {
				r := h.do(http.DefaultClient, "POST", path, "{}", "Authorization", "Bearer "+token, "Content-Type", kind, name, strings.Repeat("<", 7000))
				if size := len(fmt.Sprint(r.Header, r.body)); size > 1<<10 {
					t.Errorf("%s answered a long %s, in %s, with %d bytes", path, name, kind, size)
				}
				if r.Close && r.StatusCode == http.StatusRequestHeaderFieldsTooLarge {
					t.Errorf("a long %s ends its connection, which a proxy may share", name)
				}
			}
		}
	}
}

// Behind a proxy, a large answer could be left unread on a connection that bets share.
func TestAStrangerCannotMakeAnAnswerLarge(t *testing.T) {
	h := start(t, accept)
	long := strings.Repeat("&", 7000)
	web := &http.Client{CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }}
	for _, path := range []string{
		"//" + long + "/Deposit", "/a/../" + long, "/" + long, "/homeward.v1.BetService?" + long, "/homeward.v1.BetService/" + long,
		"/debug/pprof?" + long, "/grpc.health.v1.Health/Check?encoding=" + strings.Repeat("a", 7000), "/grpc.health.v1.Health/" + long,
	} {
		for _, method := range []string{"GET", "POST"} {
			r := h.do(web, method, path, "")
			if size := len(fmt.Sprint(r.Header, r.body)); size > 1<<10 {
				t.Errorf("%s %.40s got a %d of %d bytes", method, path, r.StatusCode, size)
			}
		}
	}
}

func TestACompressedMessageIsMeasuredWhateverItsHeadersSay(t *testing.T) {
	h := start(t, accept)
	zipped := []byte(gzipped(placeJSON + strings.Repeat(" ", maxSingleBytes)))
	body := string(append(binary.BigEndian.AppendUint32([]byte{1}, uint32(len(zipped))), zipped...))
	r := h.do(http.DefaultClient, "POST", homewardv1connect.BetServicePlaceBetProcedure, body,
		"Authorization", "Bearer "+token, "Content-Type", "Application/GRPC-Web+JSON", "Grpc-Encoding", "gzip")
	if !strings.Contains(fmt.Sprint(r.Header, r.body), "larger") {
		t.Errorf("got %s %v %q", r.Status, r.Header, r.body)
	}
}

func TestACallThatWasTakenIsAnsweredThoughOtherTokensFillTheBudget(t *testing.T) {
	h := start(t, hold)
	c, s := h.dial(), h.openStream(t.Context())
	c.send(rawBet(placeJSON, ""))
	must(t, s.Send(items(0, 1000)))
	held := h.takeHeld(1001)
	for range 20 {
		for other := (&share{budget: &h.server.usage.memory}); other.take(16<<10, forAnswers); {
		}
	}
	acceptHeld(held...)
	wantJSON(t, c.next(), placedOut)
	receive(t, s, 1000)
}

// The protobuf library skips a group by recursion, wherever the generated code hands it a message.
func TestGroupsAreRefusedAtEveryDepth(t *testing.T) {
	field := func(number protowire.Number, b []byte) []byte {
		return protowire.AppendBytes(protowire.AppendTag(nil, number, protowire.BytesType), b)
	}
	groups := slices.Concat(
		bytes.Repeat(protowire.AppendTag(nil, 15, protowire.StartGroupType), 5000),
		bytes.Repeat(protowire.AppendTag(nil, 15, protowire.EndGroupType), 5000))
	notAfter := new(pb.Item).ProtoReflect().Descriptor().Fields().ByName("not_after").Number()
	for depth, b := range [][]byte{groups, field(1, groups), field(1, field(notAfter, groups))} {
		if err := (convert.BinaryCodec{}).Unmarshal(b, new(pb.PlaceBetsRequest)); err != convert.ErrGroup {
			t.Errorf("at depth %d: %v", depth, err)
		}
	}
}

// Connect would parse these as trailers, into hundreds of times their size.
func TestWhatOnlyAResponseMayHoldIsRefusedUnparsed(t *testing.T) {
	const endOfStream, webTrailers = 2, 128
	h := start(t, accept)
	client := &http.Client{Transport: &http.Transport{Protocols: new(http.Protocols)}}
	client.Transport.(*http.Transport).Protocols.SetUnencryptedHTTP2(true)
	for _, path := range []string{homewardv1connect.MarketServiceReadMarketsProcedure, homewardv1connect.FeedServiceReadFeedProcedure} {
		for media, flags := range map[string]byte{"application/connect+json": endOfStream, "application/grpc-web": webTrailers} {
			body := envelope([]byte("{}"))
			body[0] = flags
			r := h.do(client, "POST", path, string(body), "Authorization", "Bearer "+token, "Content-Type", media)
			if !strings.Contains(fmt.Sprint(r.Header, r.body), "only a response") {
				t.Errorf("%s as %s got %v %q", path, media, r.Header, r.body)
			}
		}
	}
}

func TestTheNamesOfTrailersAreChargedAsHeadersAre(t *testing.T) {
	const names = 1000
	h := start(t, accept, func(l *limits) { l.receiveTimeout = time.Hour })
	request := "POST " + healthWatchPath + " HTTP/1.1\r\nHost: n\r\nContent-Type: application/connect+json\r\nTransfer-Encoding: chunked\r\nTrailer: t"
	for i := range names {
		request += fmt.Sprintf(",%x", i)
	}
	c := h.dial()
	defer c.Close()
	c.send(request + "\r\nExpect: 100-continue\r\n\r\n")
	c.next() // The handler now waits for the body.
	if charged := h.server.usage.anonymous.inUse(); charged < names*headerCost {
		t.Errorf("it is charged %d bytes", charged)
	}
}
