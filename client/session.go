package client

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"sync/atomic"

	"connectrpc.com/connect"

	"github.com/kestrel-odds/homeward/api/homeward/v1/homewardv1connect"
)

// maxResponseBytes is far above the largest page or batch that a node sends.
const maxResponseBytes = 64 << 20

// session is a set of connections to one node, which live and die together: one
// HTTP/2 connection for the stream and the probes, and a pool of HTTP/1.1
// connections for calls that travel alone.
type session struct {
	client *Client
	url    string
	ctx    context.Context
	cancel context.CancelFunc

	multiplexed   *transport
	pooled        *pool
	streams, bets homewardv1connect.BetServiceClient
	markets       homewardv1connect.MarketServiceClient
	cluster       homewardv1connect.ClusterServiceClient

	batched, single outbox
	warmed          atomic.Int64 // Pooled connections that Warm opened.

	heard       atomic.Bool // Set by every answer, and cleared by the link.
	probing     atomic.Bool
	probeFailed chan error
}

func openSession(c *Client, url string) *session {
	s := &session{client: c, url: url, probeFailed: make(chan error, 1)}
	s.ctx, s.cancel = context.WithCancel(c.ctx)
	s.multiplexed, s.pooled = newTransport(s.ctx, c), &pool{client: c, life: s.ctx}

	common := connect.WithClientOptions(
		connect.WithReadMaxBytes(maxResponseBytes),
		// Offering gzip would have the node spend its CPU on compression.
		connect.WithAcceptCompression("gzip", nil, nil),
	)
	single := common
	if c.options.Protocol == JSON {
		single = connect.WithClientOptions(common, connect.WithProtoJSON())
	}
	s.streams = homewardv1connect.NewBetServiceClient(s.multiplexed, url, common, connect.WithGRPC())
	s.bets = homewardv1connect.NewBetServiceClient(s.pooled, url, single)
	s.markets = homewardv1connect.NewMarketServiceClient(s.pooled, url, single)
	s.cluster = homewardv1connect.NewClusterServiceClient(s.pooled, url, common)

	s.batched.wake, s.single.wake = make(chan struct{}, 1), make(chan struct{}, 1)
	c.background.Go(s.runStreams)
	c.background.Go(s.runSingles)
	return s
}

// enqueue never blocks. It returns false if the session is full or closed.
func (s *session) enqueue(a attempt) bool {
	switch a.flight.Request.(type) {
	case Bet, Resolve:
		if s.client.options.Protocol == Stream {
			return s.batched.put(a)
		}
	}
	return s.single.put(a)
}

// strandAll moves every flight on, but goes on listening for their answers.
func (s *session) strandAll(cause error) {
	for _, a := range append(s.batched.waiting(), s.single.waiting()...) {
		a.strand(cause)
	}
}

func (s *session) close() {
	s.batched.close()
	s.single.close()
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
