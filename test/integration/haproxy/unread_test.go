package haproxy

import (
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/api/homeward/v1/homewardv1connect"
	"github.com/kestrel-odds/homeward/client"
	"github.com/kestrel-odds/homeward/test/harness"
)

// HAProxy stops reading a connection to a node while one large answer on it is unread.
func TestAnUnreadAnswerHoldsUpNoOtherClient(t *testing.T) {
	startPatient(t, "UP").expectNobodyIsHeldUp(t)
}

func TestAnUnreadAnswerHoldsUpNoOtherClientOfLastResort(t *testing.T) {
	startPatient(t, "DOWN", "uri /readyz ver", "uri /nowhere ver").expectNobodyIsHeldUp(t)
}

// expectNobodyIsHeldUp leaves each kind of large answer unread in turn, and tries every kind of call beside it.
func (p *proxy) expectNobodyIsHeldUp(t *testing.T) {
	for name, unread := range map[string]call{"metrics": p.metrics, "feed": p.feed, "pages": p.page, "bets": p.bets, "creations": p.creations} {
		t.Run(name, func(t *testing.T) { p.expectAnswers(t, unread, p.bet, p.bets, p.feed, p.page, p.creations, p.metrics) })
	}
}

// Each connection costs a node a handshake, and the proxy cannot tell a token from a guess.
func TestAStrangerGetsFewConnectionsOfItsOwn(t *testing.T) {
	p, stats := startWithStats(t, "connect 200ms", "connect 1m", "fall 2", "fall 1000000") // So a slow machine opens no more.
	harness.Await(t, "every node to pass its probes", func() error { return expectEveryNodeUp(t, stats) })
	stranger := &http.Client{Transport: withToken{p.web.Transport.(withToken).next, "guess"}}
	for range 200 {
		harness.Must(t, harness.Expect(p.feed(t.Context(), stranger, readAll) != nil, "a stranger read the feed"))
	}
	if opened := connectionsOpened(t, stats, "feeds"); opened == 0 || opened > 5 {
		t.Errorf("the proxy opened %d connections to the nodes", opened)
	}
}

// startPatient starts a proxy with one thread, so that calls which can share a connection do. It has no time-outs
// to speak of, so a call that is held up stays so, and one that is only slow is answered. North's market has 1,000 records.
// It returns once the probes have given every node that status.
func startPatient(t *testing.T, status string, edits ...string) *proxy {
	p, stats := startWithStats(t, append(edits,
		"nbthread 4", "nbthread 1",
		"connect 200ms", "connect 1m",
		"connect 1s", "connect 1m",
		"inter 500ms", "inter 1m",
		"fall 2", "fall 1000000",
		"server 1s", "server 4m",
		"server 3s", "server 4m",
		"server 5s", "server 4m",
	)...)
	harness.Await(t, "every node to be "+status, func() error {
		for _, row := range readStats(t, stats) {
			if row["status"] != status {
				return fmt.Errorf("%s is %s", row["svname"], row["status"])
			}
		}
		return nil
	})
	c, err := client.New(p.Cluster.Cluster, client.Options{})
	harness.Must(t, err)
	defer c.Close()
	harness.Must(t, c.CreateMarkets(t.Context(), &client.Market{Id: "north.final", Selections: 2}))
	placed := make(chan error, 1000)
	for range cap(placed) {
		go func() {
			_, err := c.PlaceBet(t.Context(), client.Bet{Market: "north.final", Account: "ana", Selection: 1, Side: client.Back, Price: 200, Stake: 1})
			placed <- err
		}()
	}
	for range cap(placed) {
		harness.Must(t, <-placed)
	}
	return p
}

// A call asks for something. It calls beforeReading once it has asked, and then reads the answer.
type call func(ctx context.Context, web *http.Client, beforeReading func()) error

func readAll() {}

// expectAnswers leaves enough of one call unread to reach every node, and then makes as many of each of the others.
func (p *proxy) expectAnswers(t *testing.T, unread call, others ...call) {
	const clients = 12
	ctx := t.Context()
	for range clients {
		narrow := &http.Transport{
			TLSClientConfig:    &tls.Config{RootCAs: p.TLS().RootCAs},
			ForceAttemptHTTP2:  true,
			DisableCompression: true,
			HTTP2:              &http.HTTP2Config{MaxReceiveBufferPerStream: 1},
		}
		t.Cleanup(narrow.CloseIdleConnections)
		go unread(ctx, &http.Client{Transport: withToken{narrow, p.Token}}, func() { <-ctx.Done() })
	}
	time.Sleep(2 * time.Second) // For the proxy's buffers to fill.

	for _, other := range others {
		for range clients {
			ctx, stop := context.WithCancel(ctx)
			answered := make(chan error, 1)
			go func() { answered <- other(ctx, p.web, readAll) }()
			select {
			case err := <-answered:
				stop()
				harness.Must(t, err)
			case <-time.After(harness.Patience):
				stop()
				t.Fatalf("a call got no answer in %v", harness.Patience)
			}
		}
	}
}

// verbose makes a stream's answers as large as they can be.
var verbose = connect.WithClientOptions(connect.WithGRPC(), connect.WithProtoJSON(), connect.WithAcceptCompression("gzip", nil, nil))

func (p *proxy) bets(ctx context.Context, web *http.Client, beforeReading func()) error {
	s := homewardv1connect.NewBetServiceClient(web, p.url, verbose).PlaceBets(ctx)
	defer s.CloseResponse()
	defer s.CloseRequest()
	items := make([]*pb.Item, 1000)
	for i := range items {
		items[i] = &pb.Item{}
	}
	_ = s.Send(&pb.PlaceBetsRequest{Items: items}) // Receive says why.
	beforeReading()
	_, err := s.Receive()
	return err
}

func (p *proxy) bet(ctx context.Context, web *http.Client, _ func()) error {
	_, err := homewardv1connect.NewBetServiceClient(web, p.url).PlaceBet(ctx, connect.NewRequest(&pb.PlaceBetRequest{Market: "north.final"}))
	if connect.CodeOf(err) == connect.CodeInvalidArgument {
		return nil // Only a node can have said so.
	}
	return err
}

func (p *proxy) feed(ctx context.Context, web *http.Client, beforeReading func()) error {
	s, err := homewardv1connect.NewFeedServiceClient(web, p.url, verbose).ReadFeed(ctx, connect.NewRequest(&pb.ReadFeedRequest{Follow: true}))
	if err != nil {
		return err
	}
	defer s.Close()
	beforeReading()
	s.Receive()
	return s.Err()
}

func (p *proxy) page(ctx context.Context, web *http.Client, beforeReading func()) error {
	const body = `{"market": "north.final", "limit": 1000, "consistency": "CONSISTENCY_LOCAL"}`
	return p.fetch(ctx, web, beforeReading, "POST", homewardv1connect.MarketServiceReadMarketProcedure, body)
}

// creations asks for the same markets each time, which is safe.
func (p *proxy) creations(ctx context.Context, web *http.Client, beforeReading func()) error {
	var markets []string
	for i := range 1000 {
		markets = append(markets, fmt.Sprintf(`{"id": "south.%048d", "selections": 2}`, i))
	}
	return p.fetch(ctx, web, beforeReading, "POST", homewardv1connect.MarketServiceCreateMarketsProcedure, `{"markets": [`+strings.Join(markets, ",")+`]}`)
}

func (p *proxy) metrics(ctx context.Context, web *http.Client, beforeReading func()) error {
	anonymous := &http.Client{Transport: web.Transport.(withToken).next}
	return p.fetch(ctx, anonymous, beforeReading, "GET", "/metrics", "")
}

func (p *proxy) fetch(ctx context.Context, web *http.Client, beforeReading func(), method, path, body string) error {
	r, err := http.NewRequestWithContext(ctx, method, p.url+path, strings.NewReader(body))
	if err != nil {
		return err
	}
	r.Header.Set("Content-Type", "application/json")
	response, err := web.Do(r)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	beforeReading()
	if _, err := io.Copy(io.Discard, response.Body); err != nil {
		return err
	}
	return harness.Expect(response.StatusCode == http.StatusOK, "%s got %s", path, response.Status)
}
