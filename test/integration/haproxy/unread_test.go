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
	"github.com/kestrel-odds/homeward/internal/lab/knownissue"
	"github.com/kestrel-odds/homeward/test/harness"
)

// HAProxy stops reading a connection to a node while one large answer on it is unread.
func TestAnUnreadAnswerHoldsUpNoOtherClient(t *testing.T) {
	p := startPatient(t, "UP", allAlone...)
	t.Run("metrics", func(t *testing.T) { p.expectAnswers(t, harness.Patience, p.metrics, p.bets, p.feed, p.page) })
	t.Run("feed", func(t *testing.T) { p.expectAnswers(t, harness.Patience, p.feed, p.bets, p.feed, p.page) })
	t.Run("pages", func(t *testing.T) { p.expectAnswers(t, harness.Patience, p.page, p.bet, p.bets, p.feed) })
	t.Run("bets", func(t *testing.T) { p.expectAnswers(t, harness.Patience, p.bets, p.bet, p.bets, p.feed) })
}

func TestAnUnreadAnswerHoldsUpNoBetWhenStreamsShareConnections(t *testing.T) {
	p := startPatient(t, "UP", noneAlone...)
	t.Run("metrics", func(t *testing.T) { p.expectAnswers(t, harness.Patience, p.metrics, p.bets, p.feed) })
	t.Run("feed", func(t *testing.T) { p.expectAnswers(t, harness.Patience, p.feed, p.bets) })
}

func TestAnUnreadAnswerHoldsUpNoBetOfLastResort(t *testing.T) {
	p := startPatient(t, "DOWN", "uri /readyz ver", "uri /nowhere ver")
	t.Run("metrics", func(t *testing.T) { p.expectAnswers(t, harness.Patience, p.metrics, p.bet, p.bets) })
	t.Run("pages", func(t *testing.T) { p.expectAnswers(t, harness.Patience, p.page, p.bet, p.bets) })
}

func TestAnUnreadStreamOfBetsHoldsUpNoOtherWhenStreamsShareConnections(t *testing.T) {
	if knownissue.StillFails(t, "calls-of-a-kind-wait-behind-the-proxy", `a call got no answer`) {
		return
	}
	p := startPatient(t, "UP", noneAlone...)
	p.expectAnswers(t, 3*time.Second, p.bets, p.bets)
}

// Each stream that is alone costs a node a handshake, and the proxy cannot tell a token from a guess.
func TestAStrangerGetsFewConnectionsOfItsOwn(t *testing.T) {
	p, stats := startWithStats(t, "http_req_rate(1s)", "http_req_rate(1h)", "connect 200ms", "connect 1m") // So a slow machine opens no more.
	stranger := &http.Client{Transport: withToken{p.web.Transport.(withToken).next, "guess"}}
	for range 200 {
		harness.Must(t, harness.Expect(p.feed(t.Context(), stranger, readAll) != nil, "a stranger read the feed"))
	}
	if opened := connectionsOpened(t, stats, "alone"); opened > 5 {
		t.Errorf("the proxy opened %d connections to the nodes", opened)
	}
}

// These have the proxy act as it does when few streams are opened in a second, and when many are.
var (
	allAlone  = []string{"sc0_http_req_rate le 5", "sc0_http_req_rate le 1000"}
	noneAlone = []string{"sc0_http_req_rate le 5", "sc0_http_req_rate le 0"}
)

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
func (p *proxy) expectAnswers(t *testing.T, patience time.Duration, unread call, others ...call) {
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
			case <-time.After(patience):
				stop()
				t.Fatalf("a call got no answer in %v", patience)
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
