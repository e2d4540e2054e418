package client

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"slices"
	"sync/atomic"

	"connectrpc.com/connect"

	v1 "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/api/homeward/v1/homewardv1connect"
	"github.com/kestrel-odds/homeward/internal/codec"
)

// maxResponseBytes is far above the largest page or batch that a node sends.
const maxResponseBytes = 64 << 20

// session is a set of connections to one node, which live and die together: one
// HTTP/2 connection for the streams and the probes, and a pool of HTTP/1.1
// connections for calls that travel alone.
type session struct {
	client *Client
	url    string
	ctx    context.Context
	cancel context.CancelFunc

	multiplexed *transport
	pooled      *pool
	plain       *plainBets
	bets        homewardv1connect.BetServiceClient
	markets     homewardv1connect.MarketServiceClient
	cluster     homewardv1connect.ClusterServiceClient

	writes, reads, single outbox
	warmed                atomic.Int64 // Pooled connections that Warm opened.

	heard       atomic.Bool // Set by every answer, and cleared by the link.
	probing     atomic.Bool
	probeFailed chan error
}

func openSession(c *Client, url string) *session {
	s := &session{client: c, url: url, probeFailed: make(chan error, 1)}
	s.ctx, s.cancel = context.WithCancel(c.ctx)
	s.multiplexed, s.pooled = newTransport(s.ctx, c), &pool{client: c, life: s.ctx}

	common := connect.WithClientOptions(
		connect.WithCodec(codec.Binary{}),
		connect.WithReadMaxBytes(maxResponseBytes),
		// Offering gzip would have the node spend its CPU on compression.
		connect.WithAcceptCompression("gzip", nil, nil),
	)
	single := common
	if c.options.Protocol == JSON {
		single = connect.WithClientOptions(common, connect.WithProtoJSON())
	}
	s.plain = newPlainBets(s.pooled, url)
	s.bets = homewardv1connect.NewBetServiceClient(s.pooled, url, single)
	s.markets = homewardv1connect.NewMarketServiceClient(s.pooled, url, single)
	s.cluster = homewardv1connect.NewClusterServiceClient(s.pooled, url, common)

	for _, o := range s.outboxes() {
		o.wake = make(chan struct{}, 1)
	}
	place := homewardv1connect.NewBetServiceClient(s.multiplexed, url, common, connect.WithGRPC()).PlaceBets
	read := homewardv1connect.NewMarketServiceClient(s.multiplexed, url, common, connect.WithGRPC()).ReadMarkets
	c.background.Go((&stream[v1.PlaceBetsRequest, v1.PlaceBetsResponse]{s, &s.writes, place, new(betBatches)}).run)
	c.background.Go((&stream[v1.ReadMarketsRequest, v1.ReadMarketsResponse]{s, &s.reads, read, new(readBatches)}).run)
	c.background.Go(s.runSingles)
	return s
}

func (s *session) outboxes() []*outbox { return []*outbox{&s.writes, &s.reads, &s.single} }

// enqueue never blocks. It returns false if the session is full or closed.
func (s *session) enqueue(a attempt) bool {
	if s.client.options.Protocol == Stream {
		switch a.flight.Request.(type) {
		case Bet, Resolve:
			return s.writes.put(a)
		case Read:
			return s.reads.put(a)
		}
	}
	return s.single.put(a)
}

// strandAll moves every flight on, but goes on listening for their answers.
func (s *session) strandAll(cause error) {
	for _, a := range slices.Concat(s.writes.waiting(), s.reads.waiting(), s.single.waiting()) {
		a.strand(cause)
	}
}

func (s *session) close() {
	for _, o := range s.outboxes() {
		o.close()
	}
	s.strandAll(fmt.Errorf("the connection to %s was replaced", s.url))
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

// probe shares the stream's connection, so that it vouches for the same path.
func (s *session) probe(ctx context.Context) error {
	response, err := s.getHealth(ctx, s.multiplexed)
	if err != nil {
		return fmt.Errorf("cannot reach %s: %w", s.url, err)
	}
	discard(response)
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("%s/healthz says %s", s.url, response.Status)
	}
	s.heard.Store(true)
	return nil
}

func (s *session) getHealth(ctx context.Context, t connect.HTTPClient) (*http.Response, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, s.url+"/healthz", nil)
	if err != nil {
		return nil, err
	}
	return t.Do(request)
}

// discard reads a short response to its end, so that its connection can be reused.
func discard(response *http.Response) {
	_, _ = io.CopyN(io.Discard, response.Body, 4096)
	_ = response.Body.Close()
}
