package client

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	"github.com/kestrel-odds/homeward/api/codec"
	v1 "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/api/homeward/v1/homewardv1connect"
)

// maxResponseBytes is far above the largest page or batch that a node sends.
const maxResponseBytes = 64 << 20

// session is a set of HTTP/2 connections to one node, which are opened and closed together. There are three, since
// whatever shares a connection waits for the bytes ahead of it: a bet must not wait for pages, nor a stop for either.
type session struct {
	client *Client
	url    string
	ctx    context.Context
	cancel context.CancelFunc

	forWrites *http2Client // It carries the streams of writes, and the health probes.
	forCalls  *caller      // It carries the streams of reads too.
	forStops  *caller      // It carries the requests for routes too, which keep it open.

	// There is an outbox for each of the four streams. Each caller has its own.
	writes, funds, reads, statements outbox

	roundTrip   roundTrip
	heard       atomic.Bool // Set by every answer, and cleared by the health check.
	probing     atomic.Bool
	probeFailed chan error
}

func openSession(ctx context.Context, c *Client, url string) *session {
	s := &session{client: c, url: url, probeFailed: make(chan error, 1)}
	s.ctx, s.cancel = context.WithCancel(ctx)

	common := connect.WithClientOptions(
		connect.WithCodec(codec.Binary{}),
		connect.WithReadMaxBytes(maxResponseBytes),
		// Offering gzip would have the node spend its CPU on compression.
		connect.WithAcceptCompression("gzip", nil, nil),
	)
	s.forWrites, s.forCalls, s.forStops = newHTTP2Client(s.ctx, c), newCaller(s, common), newCaller(s, common)

	for _, o := range s.outboxes() {
		o.wake = make(chan struct{}, 1)
	}
	s.writes.needsCredits, s.funds.needsCredits = true, true
	place := homewardv1connect.NewBetServiceClient(s.forWrites, url, common, connect.WithGRPC()).PlaceBets
	move := homewardv1connect.NewMarketServiceClient(s.forWrites, url, common, connect.WithGRPC()).MoveFunds
	read := homewardv1connect.NewMarketServiceClient(s.forCalls.transport, url, common, connect.WithGRPC()).ReadMarkets
	readAccounts := homewardv1connect.NewAccountServiceClient(s.forCalls.transport, url, common, connect.WithGRPC()).ReadAccounts
	c.background.Go((&stream[v1.PlaceBetsRequest, v1.PlaceBetsResponse]{s, &s.writes, place, new(betBatches)}).run)
	c.background.Go((&stream[v1.PlaceBetsRequest, v1.PlaceBetsResponse]{s, &s.funds, move, new(betBatches)}).run)
	c.background.Go((&stream[v1.ReadMarketsRequest, v1.ReadMarketsResponse]{s, &s.reads, read, new(readBatches)}).run)
	c.background.Go((&stream[v1.ReadAccountsRequest, v1.ReadAccountsResponse]{s, &s.statements, readAccounts, new(accountBatches)}).run)
	c.background.Go(s.forCalls.run)
	c.background.Go(s.forStops.run)
	return s
}

func (s *session) outboxes() []*outbox {
	return []*outbox{&s.writes, &s.funds, &s.reads, &s.statements, &s.forCalls.outbox, &s.forStops.outbox}
}

// outboxFor says which way a request goes to the node.
func (s *session) outboxFor(request Request) *outbox {
	switch request.(type) {
	case Bet, Cancel, Release, Payout, Reversal, Deposit, Withdrawal, LimitChange, Resolve:
		return s.outboxOf(request.key().Kind)
	case Read:
		return &s.reads
	case AccountRead:
		return &s.statements
	}
	if isStop(request) {
		return &s.forStops.outbox
	}
	return &s.forCalls.outbox
}

// outboxOf returns the way that the writes of a kind take, and their resolves.
func (s *session) outboxOf(kind Kind) *outbox {
	switch kind {
	case KindRelease, KindPayout, KindReversal, KindEntry:
		return &s.funds
	case KindChange:
		return &s.forCalls.outbox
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

// startProbe probes the path that bets take, in the background, unless a probe is still out.
func (s *session) startProbe() {
	if s.probing.Swap(true) {
		return
	}
	s.client.background.Go(func() {
		defer s.probing.Store(false)
		if err := s.probe(s.ctx, s.forWrites); err != nil {
			select {
			case s.probeFailed <- err:
			default:
			}
		}
	})
}

// probe tests one of the connections, and opens it if need be.
func (s *session) probe(ctx context.Context, connection *http2Client) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, s.url+"/healthz", nil)
	if err != nil {
		return err
	}
	began := time.Now()
	response, err := connection.Do(request)
	if err != nil {
		return fmt.Errorf("cannot reach %s: %w", s.url, err)
	}
	defer response.Body.Close()
	_, _ = io.CopyN(io.Discard, response.Body, 4096) // Or closing it would reset the HTTP/2 stream.
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("%s/healthz says %s", s.url, response.Status)
	}
	s.roundTrip.note(began)
	s.heard.Store(true)
	return nil
}
