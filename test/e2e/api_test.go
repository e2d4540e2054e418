package e2e

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptrace"
	"sync"
	"time"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
)

// attemptTime is how long insist and status wait for a node that may be silent.
const attemptTime = 5 * time.Second

// refusal is an error that a node sent.
type refusal struct{ Code, Message string }

func (r *refusal) Error() string { return r.Code + ": " + r.Message }

// undecided reports whether err leaves a request's fate open.
func undecided(err error) bool {
	r, sent := errors.AsType[*refusal](err)
	return err != nil && (!sent || r.Code == "unavailable" || r.Code == "resource_exhausted")
}

// refused fails unless a node sent err, with the code and all of the phrases.
func refused(err error, code string, phrases ...string) error {
	r, sent := errors.AsType[*refusal](err)
	if !sent || r.Code != code {
		return fmt.Errorf("got error %v, want %s", err, code)
	}
	return mentions(r.Message, phrases...)
}

// post sends one body to one node, once.
func (c *cluster) post(ctx context.Context, node, method, token string, body []byte) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, c.node(node).URL+"/homeward.v1."+method, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	request.Header.Set("Content-Type", "application/json")
	request.Header.Set("Authorization", "Bearer "+token)
	response, err := c.http.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if body, err = io.ReadAll(response.Body); err != nil || response.StatusCode == http.StatusOK {
		return body, err
	}
	r := new(refusal)
	if json.Unmarshal(body, r) != nil {
		r = &refusal{Code: response.Status, Message: string(body)}
	}
	return nil, r
}

// call makes one attempt, and remembers any record that the answer shows.
func call[R any](ctx context.Context, c *cluster, node, method string, request proto.Message) (*R, error) {
	body, err := protojson.Marshal(request)
	if err != nil {
		return nil, err
	}
	if body, err = c.post(ctx, node, method, c.rig.Cluster().Token, body); err != nil {
		return nil, err
	}
	response := new(R)
	if err := protojson.Unmarshal(body, any(response).(proto.Message)); err != nil {
		return nil, &refusal{Code: "unreadable", Message: err.Error()}
	}
	switch r := any(response).(type) {
	case interface{ GetRecord() *pb.Record }:
		c.remember(r.GetRecord())
	case *pb.ReadMarketResponse:
		c.remember(r.Records...)
	}
	return response, nil
}

// attempt is call, given up after attemptTime.
func attempt[R any](c *cluster, node, method string, request proto.Message) (*R, error) {
	ctx, cancel := context.WithTimeout(c.t.Context(), attemptTime)
	defer cancel()
	return call[R](ctx, c, node, method, request)
}

// insist repeats a request until it is decided, and fails the test on an error that is final.
func insist[R any](c *cluster, try func() (*R, error)) (response *R) {
	c.t.Helper()
	await(c.t, "a final answer", func() (err error) {
		c.t.Helper()
		if response, err = try(); !undecided(err) {
			must(c.t, err)
		}
		return err
	})
	return response
}

// inBackground returns once the request is in the node's socket, whether or not
// the node is running. The function that it returns waits for the answer.
func inBackground[R any](c *cluster, node, method string, request proto.Message) func() (*R, error) {
	written := make(chan struct{})
	ctx, cancel := context.WithTimeout(c.t.Context(), 2*patience)
	wrote := sync.OnceFunc(func() { close(written) })
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{WroteRequest: func(httptrace.WroteRequestInfo) { wrote() }})
	answer := sync.OnceValues(func() (*R, error) {
		defer cancel()
		return call[R](ctx, c, node, method, request)
	})
	go answer()
	select {
	case <-written:
	case <-ctx.Done():
		c.t.Fatalf("%s could not be sent to %s", method, node)
	}
	return answer
}

const (
	placeBet      = "BetService/PlaceBet"
	resolveBet    = "BetService/ResolveBet"
	getBet        = "BetService/GetBet"
	setStatus     = "MarketService/SetMarketStatus"
	readMarket    = "MarketService/ReadMarket"
	createMarkets = "MarketService/CreateMarkets"
)

// newBet returns a bet under a key of its own.
func (c *cluster) newBet(market string) *pb.PlaceBetRequest {
	n := c.keys.Add(1)
	return &pb.PlaceBetRequest{
		Market: market, Account: "ana", RequestId: fmt.Sprint("bet-", n),
		Bet: &pb.Bet{Selection: 1, Side: pb.Side_SIDE_BACK, Price: 250, Stake: 100 + n},
	}
}

func resolveOf(bet *pb.PlaceBetRequest) *pb.ResolveBetRequest {
	return &pb.ResolveBetRequest{Market: bet.Market, Account: bet.Account, RequestId: bet.RequestId}
}

func (c *cluster) tryPlace(node string, bet *pb.PlaceBetRequest) (*pb.PlaceBetResponse, error) {
	return attempt[pb.PlaceBetResponse](c, node, placeBet, bet)
}

func (c *cluster) place(node string, bet *pb.PlaceBetRequest) *pb.PlaceBetResponse {
	c.t.Helper()
	return insist(c, func() (*pb.PlaceBetResponse, error) { return c.tryPlace(node, bet) })
}

// accept places a new bet, which must be accepted and durable in two sites.
func (c *cluster) accept(node, market string) *pb.PlaceBetResponse {
	c.t.Helper()
	answer := c.place(node, c.newBet(market))
	if answer.Record.Outcome != pb.Outcome_OUTCOME_ACCEPTED || len(answer.DurableIn) < 2 {
		c.t.Fatalf("a good bet got %v", answer)
	}
	return answer
}

// acceptEverywhere places a few bets on every shard.
func (c *cluster) acceptEverywhere(node string) {
	c.t.Helper()
	for range 3 {
		for _, market := range markets {
			c.accept(node, market)
		}
	}
}

func (c *cluster) resolve(node string, bet *pb.PlaceBetRequest) *pb.Record {
	c.t.Helper()
	return insist(c, func() (*pb.ResolveBetResponse, error) {
		return attempt[pb.ResolveBetResponse](c, node, resolveBet, resolveOf(bet))
	}).Record
}

func (c *cluster) lookUp(node string, bet *pb.PlaceBetRequest) (*pb.Record, error) {
	r, err := attempt[pb.GetBetResponse](c, node, getBet, &pb.GetBetRequest{Market: bet.Market, Account: bet.Account, RequestId: bet.RequestId})
	return r.GetRecord(), err
}

func (c *cluster) setStatus(node, market, id string, status pb.MarketStatus, version uint64) *pb.Record {
	c.t.Helper()
	return insist(c, func() (*pb.SetMarketStatusResponse, error) {
		return attempt[pb.SetMarketStatusResponse](c, node, setStatus, &pb.SetMarketStatusRequest{Market: market, RequestId: id, Status: status, MarketVersion: version})
	}).Record
}

func (c *cluster) ownerRead(node, market string) *pb.ReadMarketResponse {
	c.t.Helper()
	return insist(c, func() (*pb.ReadMarketResponse, error) {
		return attempt[pb.ReadMarketResponse](c, node, readMarket, &pb.ReadMarketRequest{Market: market})
	})
}

func (c *cluster) status(node string) (*pb.GetStatusResponse, error) {
	const method = "ClusterService/GetStatus"
	status, err := attempt[pb.GetStatusResponse](c, node, method, new(pb.GetStatusRequest))
	if !undecided(err) {
		return status, err
	}
	// A node on an empty disk knows only the configuration's token.
	ctx, cancel := context.WithTimeout(c.t.Context(), attemptTime)
	defer cancel()
	body, again := c.post(ctx, node, method, c.rig.Cluster().OperatorToken, []byte("{}"))
	if again != nil {
		return nil, err
	}
	status = new(pb.GetStatusResponse)
	return status, protojson.Unmarshal(body, status)
}
