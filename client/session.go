package client

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"sync/atomic"

	"connectrpc.com/connect"

	"github.com/kestrel-odds/homeward/api/codec"
	v1 "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/api/homeward/v1/homewardv1connect"
)

// maxResponseBytes is far above the largest page or batch that a node sends.
const maxResponseBytes = 64 << 20

// session is a set of connections to one node, which are opened and closed together.
// One HTTP/2 connection carries the streams and the health probes. Another carries
// unary calls, so that a suspension never queues behind bets.
type session struct {
	client *Client
	url    string
	ctx    context.Context
	cancel context.CancelFunc

	streams  *http2Client
	bets     homewardv1connect.BetServiceClient
	markets  homewardv1connect.MarketServiceClient
	accounts homewardv1connect.AccountServiceClient
	cluster  homewardv1connect.ClusterServiceClient

	// There is an outbox for each way to the node: the four streams, and unary calls.
	writes, funds, reads, statements, unary outbox

	heard       atomic.Bool // Set by every answer, and cleared by the health check.
	probing     atomic.Bool
	probeFailed chan error
}

func openSession(c *Client, url string) *session {
	s := &session{client: c, url: url, probeFailed: make(chan error, 1)}
	s.ctx, s.cancel = context.WithCancel(c.ctx)
	s.streams = newHTTP2Client(s.ctx, c)

	common := connect.WithClientOptions(
		connect.WithCodec(codec.Binary{}),
		connect.WithReadMaxBytes(maxResponseBytes),
		// Offering gzip would have the node spend its CPU on compression.
		connect.WithAcceptCompression("gzip", nil, nil),
	)
	calls := newHTTP2Client(s.ctx, c)
	s.bets = homewardv1connect.NewBetServiceClient(calls, url, common)
	s.markets = homewardv1connect.NewMarketServiceClient(calls, url, common)
	s.accounts = homewardv1connect.NewAccountServiceClient(calls, url, common)
	s.cluster = homewardv1connect.NewClusterServiceClient(calls, url, common)

	for _, o := range s.outboxes() {
		o.wake = make(chan struct{}, 1)
	}
	s.writes.needsCredits, s.funds.needsCredits = true, true
	place := homewardv1connect.NewBetServiceClient(s.streams, url, common, connect.WithGRPC()).PlaceBets
	move := homewardv1connect.NewMarketServiceClient(s.streams, url, common, connect.WithGRPC()).MoveFunds
	read := homewardv1connect.NewMarketServiceClient(s.streams, url, common, connect.WithGRPC()).ReadMarkets
	readAccounts := homewardv1connect.NewAccountServiceClient(s.streams, url, common, connect.WithGRPC()).ReadAccounts
	c.background.Go((&stream[v1.PlaceBetsRequest, v1.PlaceBetsResponse]{s, &s.writes, place, new(betBatches)}).run)
	c.background.Go((&stream[v1.PlaceBetsRequest, v1.PlaceBetsResponse]{s, &s.funds, move, new(betBatches)}).run)
	c.background.Go((&stream[v1.ReadMarketsRequest, v1.ReadMarketsResponse]{s, &s.reads, read, new(readBatches)}).run)
	c.background.Go((&stream[v1.ReadAccountsRequest, v1.ReadAccountsResponse]{s, &s.statements, readAccounts, new(accountBatches)}).run)
	c.background.Go(s.runUnary)
	return s
}

func (s *session) outboxes() []*outbox {
	return []*outbox{&s.writes, &s.funds, &s.reads, &s.statements, &s.unary}
}

// outboxFor says which way a request goes to the node.
func (s *session) outboxFor(request Request) *outbox {
	switch request.(type) {
	case Bet, Cancel, Release, Payout, Deposit, Withdrawal, Resolve:
		return s.outboxOf(request.key().Kind)
	case Read:
		return &s.reads
	case AccountRead:
		return &s.statements
	}
	return &s.unary
}

// outboxOf returns the way that the writes of a kind take, and their resolves.
func (s *session) outboxOf(kind Kind) *outbox {
	switch kind {
	case KindRelease, KindPayout, KindEntry:
		return &s.funds
	case KindChange:
		return &s.unary
	}
	return &s.writes
}

// rerouteAll sends every call elsewhere, but still listens for this node's answers.
func (s *session) rerouteAll(cause error) {
	for _, o := range s.outboxes() {
		for _, a := range o.waiting() {
			a.reroute(cause)
		}
		o.credits.serveLines()
	}
}

func (s *session) close() {
	for _, o := range s.outboxes() {
		o.close()
	}
	s.rerouteAll(fmt.Errorf("the connection to %s was replaced", s.url))
	s.cancel()
}

// startProbe probes the node in the background, unless a probe is still out.
func (s *session) startProbe() {
	if s.probing.Swap(true) {
		return
	}
	s.client.background.Go(func() {
		defer s.probing.Store(false)
		if err := s.probe(s.ctx); err != nil {
			select {
			case s.probeFailed <- err:
			default:
			}
		}
	})
}

// probe uses the streams' connection, so that it tests the path that bets take.
func (s *session) probe(ctx context.Context) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, s.url+"/healthz", nil)
	if err != nil {
		return err
	}
	response, err := s.streams.Do(request)
	if err != nil {
		return fmt.Errorf("cannot reach %s: %w", s.url, err)
	}
	defer response.Body.Close()
	_, _ = io.CopyN(io.Discard, response.Body, 4096) // Or closing it would reset the HTTP/2 stream.
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("%s/healthz says %s", s.url, response.Status)
	}
	s.heard.Store(true)
	return nil
}
