package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/metadata"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/api/homeward/v1/homewardv1connect"
	"github.com/kestrel-odds/homeward/internal/base/pause"
)

// patience is each call's deadline.
const patience = 5 * time.Second

// placer places a bet on one connection, and returns the request id in its record if that is an acceptance.
type placer func(*pb.PlaceBetRequest) (accepted string, err error)

// dialer makes a connection that lasts until ctx ends.
type dialer func(ctx context.Context, n *node) (placer, error)

var dialers = map[string]dialer{"grpc": dialGRPC, "json": dialJSON(true), "json-http1": dialJSON(false), "stream": dialStream}

// connectGRPC also returns ctx with the token.
func connectGRPC(ctx context.Context, n *node) (context.Context, *grpc.ClientConn, error) {
	conn, err := grpc.NewClient("passthrough:///"+n.address, grpc.WithNoProxy(), grpc.WithTransportCredentials(credentials.NewTLS(n.TLS())))
	if err == nil {
		context.AfterFunc(ctx, func() { _ = conn.Close() })
	}
	return metadata.AppendToOutgoingContext(ctx, "authorization", "Bearer "+n.Token), conn, err
}

func acceptedIn(r *pb.Record) string {
	if r.GetOutcome() != pb.Outcome_OUTCOME_ACCEPTED {
		return ""
	}
	return r.RequestId
}

func dialGRPC(ctx context.Context, n *node) (placer, error) {
	ctx, conn, err := connectGRPC(ctx, n)
	return func(bet *pb.PlaceBetRequest) (string, error) {
		ctx, cancel := context.WithTimeout(ctx, patience)
		defer cancel()
		var answer pb.PlaceBetResponse
		err := conn.Invoke(ctx, homewardv1connect.BetServicePlaceBetProcedure, bet, &answer)
		return acceptedIn(answer.Record), err
	}, err
}

// dialJSON with HTTP/1.1 is a pool, which opens a connection for each call in flight.
func dialJSON(http2 bool) dialer {
	return func(ctx context.Context, n *node) (placer, error) {
		transport := &http.Transport{TLSClientConfig: n.TLS(), ForceAttemptHTTP2: http2, MaxIdleConnsPerHost: maxOpen, MaxConnsPerHost: 128}
		if http2 {
			transport.MaxConnsPerHost = 1
		}
		context.AfterFunc(ctx, transport.CloseIdleConnections)
		return func(bet *pb.PlaceBetRequest) (string, error) { return postJSON(ctx, n, transport, bet) }, nil
	}
}

func postJSON(ctx context.Context, n *node, transport *http.Transport, bet *pb.PlaceBetRequest) (string, error) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	body := fmt.Appendf(nil, `{"market":%q,"account":%q,"requestId":%q,"bet":{"selection":%d,"side":%q,"price":%d,"stake":"%d"}}`,
		bet.Market, bet.Account, bet.RequestId, bet.Bet.Selection, bet.Bet.Side, bet.Bet.Price, bet.Bet.Stake)
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, "https://"+n.address+homewardv1connect.BetServicePlaceBetProcedure, bytes.NewReader(body))
	if err != nil {
		return "", err
	}
	request.Header.Set("Content-Type", "application/json")
	if body, err = n.exchange(transport, request); err != nil {
		return "", err
	}
	var answer struct {
		Record struct{ RequestID, Outcome string }
	}
	if err := json.Unmarshal(body, &answer); err != nil || answer.Record.Outcome != pb.Outcome_OUTCOME_ACCEPTED.String() {
		return "", err
	}
	return answer.Record.RequestID, nil
}

// batcher sends what has gathered every few milliseconds, as one message on a stream.
type batcher struct {
	stream grpc.ClientStream

	mu      sync.Mutex
	unsent  []*pb.Item
	waiting map[uint64]chan *pb.Answer
	tag     uint64
}

func dialStream(ctx context.Context, n *node) (placer, error) {
	ctx, conn, err := connectGRPC(ctx, n)
	if err != nil {
		return nil, err
	}
	stream, err := conn.NewStream(ctx, &grpc.StreamDesc{ClientStreams: true, ServerStreams: true}, homewardv1connect.BetServicePlaceBetsProcedure)
	if err != nil {
		return nil, err
	}
	b := &batcher{stream: stream, waiting: map[uint64]chan *pb.Answer{}}
	go b.send(ctx)
	go b.receive()
	return b.place, nil
}

func (b *batcher) place(bet *pb.PlaceBetRequest) (string, error) {
	answered := make(chan *pb.Answer, 1)
	b.mu.Lock()
	b.tag++
	b.waiting[b.tag] = answered
	b.unsent = append(b.unsent, &pb.Item{Tag: b.tag, Market: bet.Market, Account: bet.Account, RequestId: bet.RequestId, Bet: bet.Bet})
	b.mu.Unlock()
	select {
	case answer := <-answered:
		return acceptedIn(answer.Record), nil
	case <-time.After(patience):
		return "", errors.New("the stream gave no answer")
	}
}

func (b *batcher) send(ctx context.Context) {
	for pause.For(ctx, 2*time.Millisecond) == nil {
		b.mu.Lock()
		batch := &pb.PlaceBetsRequest{Items: b.unsent}
		b.unsent = nil
		b.mu.Unlock()
		if len(batch.Items) > 0 && b.stream.SendMsg(batch) != nil {
			return
		}
	}
}

func (b *batcher) receive() {
	for batch := new(pb.PlaceBetsResponse); b.stream.RecvMsg(batch) == nil; {
		b.mu.Lock()
		for _, answer := range batch.Answers {
			b.waiting[answer.Tag] <- answer
			delete(b.waiting, answer.Tag)
		}
		b.mu.Unlock()
	}
}
