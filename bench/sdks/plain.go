package main

import (
	"context"
	"errors"
	"log"
	"math/rand/v2"
	"net/http"
	"sync"
	"time"

	"connectrpc.com/connect"

	"github.com/kestrel-odds/homeward/api/codec"
	v1 "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/api/homeward/v1/homewardv1connect"
	"github.com/kestrel-odds/homeward/client"
)

func openWay(name string, cluster client.Cluster) (way, error) {
	if name == "go" {
		sdk, err := client.New(cluster, client.Options{Region: "north"})
		return sdkWay{sdk}, err
	}
	protocol := connect.WithClientOptions(connect.WithGRPC(), connect.WithCodec(codec.Binary{}))
	if name == "json" {
		protocol = connect.WithProtoJSON()
	}
	options := connect.WithClientOptions(protocol, connect.WithAcceptCompression("gzip", nil, nil))
	var all plainWay
	for _, n := range cluster.Nodes {
		if n.Site != "north" {
			continue
		}
		calls, stops := newBearer(cluster), newBearer(cluster)
		node := &plainNode{
			bets:    homewardv1connect.NewBetServiceClient(calls, n.URL, options),
			markets: homewardv1connect.NewMarketServiceClient(calls, n.URL, options),
			feed:    homewardv1connect.NewFeedServiceClient(calls, n.URL, options),
			stops:   homewardv1connect.NewMarketServiceClient(stops, n.URL, options),
		}
		if name == "stream" {
			node.stream = openStream(node.bets)
		}
		all = append(all, node)
	}
	return all, nil
}

// bearer is HTTP/2 with a token.
type bearer struct {
	http.Transport
	authorization string
}

func newBearer(cluster client.Cluster) *bearer {
	b := &bearer{authorization: "Bearer " + cluster.Token}
	b.TLSClientConfig, b.DisableCompression, b.Protocols = cluster.TLS(), true, new(http.Protocols)
	b.Protocols.SetHTTP2(true)
	b.Protocols.SetUnencryptedHTTP2(true)
	return b
}

func (b *bearer) Do(request *http.Request) (*http.Response, error) {
	request.Header.Set("Authorization", b.authorization)
	return b.RoundTrip(request)
}

// plainWay is generated code and no more: each request goes once, to any of North's nodes.
type plainWay []*plainNode

type plainNode struct {
	bets           homewardv1connect.BetServiceClient
	markets, stops homewardv1connect.MarketServiceClient
	feed           homewardv1connect.FeedServiceClient
	stream         *bareStream
}

func (w plainWay) send(request client.Request, done func(client.Result)) {
	n := w[rand.IntN(len(w))]
	if bet, isBet := request.(client.Bet); isBet && n.stream != nil {
		n.stream.send(bet, done)
		return
	}
	go func() { done(n.call(request)) }()
}

func (n *plainNode) call(request client.Request) (result client.Result) {
	switch r := request.(type) {
	case client.Bet:
		m, err := unary(n.bets.PlaceBet, &v1.PlaceBetRequest{Market: r.Market, Account: r.Account, RequestId: r.RequestID, Bet: termsOf(r)})
		result.Receipt.Record, result.Err = m.GetRecord(), err
	case client.Lookup:
		m, err := unary(n.bets.GetBet, &v1.GetBetRequest{Market: r.Market, Account: r.Account, RequestId: r.RequestID})
		result.Receipt.Record, result.Err = m.GetRecord(), err
	case client.Read:
		result.Reading, result.Err = unary(n.markets.ReadMarket, &v1.ReadMarketRequest{Market: r.Market, Limit: r.Limit})
	case client.StatusChange:
		_, result.Err = unary(n.stops.SetMarketStatus, &v1.SetMarketStatusRequest{Market: r.Market, RequestId: r.RequestID, Status: r.Status})
	}
	return result
}

func termsOf(b client.Bet) *v1.Bet {
	return &v1.Bet{Selection: b.Selection, Side: b.Side, Price: b.Price, Stake: b.Stake}
}

func unary[Q, R any](method func(context.Context, *connect.Request[Q]) (*connect.Response[R], error), request *Q) (*R, error) {
	ctx, cancel := context.WithTimeout(context.Background(), 30*time.Second)
	defer cancel()
	response, err := method(ctx, connect.NewRequest(request))
	if err != nil {
		return nil, err
	}
	return response.Msg, nil
}

func (w plainWay) readFeed(page func(int) bool) error {
	ctx, hangUp := context.WithCancel(context.Background())
	defer hangUp()
	pages, err := w[0].feed.ReadFeed(ctx, connect.NewRequest(new(v1.ReadFeedRequest)))
	if err != nil {
		return err
	}
	for pages.Receive() && page(len(pages.Msg().Records)) {
	}
	return pages.Err()
}

// bareStream is the least that a client of PlaceBets can do, and so shows what an SDK adds to a bet's wait.
type bareStream struct {
	queue   chan *v1.Item
	mu      sync.Mutex
	lastTag uint64
	waiting map[uint64]func(client.Result)
}

func openStream(bets homewardv1connect.BetServiceClient) *bareStream {
	s := &bareStream{queue: make(chan *v1.Item, 1<<16), waiting: map[uint64]func(client.Result){}}
	stream := bets.PlaceBets(context.Background())
	go func() {
		for first := range s.queue {
			items := []*v1.Item{first}
			for len(s.queue) > 0 && len(items) < 1024 {
				items = append(items, <-s.queue)
			}
			if stream.Send(&v1.PlaceBetsRequest{Items: items}) != nil {
				return // The receiver learns why.
			}
		}
	}()
	go func() {
		for {
			message, err := stream.Receive()
			if err != nil {
				log.Fatal("sdks: a stream ended: ", err)
			}
			for _, answer := range message.Answers {
				s.deliver(answer)
			}
		}
	}()
	return s
}

func (s *bareStream) send(b client.Bet, done func(client.Result)) {
	s.mu.Lock()
	s.lastTag++
	item := &v1.Item{Market: b.Market, Account: b.Account, RequestId: b.RequestID, Bet: termsOf(b), Tag: s.lastTag}
	s.waiting[item.Tag] = done
	s.mu.Unlock()
	s.queue <- item
}

func (s *bareStream) deliver(answer *v1.Answer) {
	s.mu.Lock()
	done := s.waiting[answer.Tag]
	delete(s.waiting, answer.Tag)
	s.mu.Unlock()
	result := client.Result{Receipt: client.Receipt{Record: answer.Record}}
	if answer.Error != nil {
		result.Err = errors.New(answer.Error.Message)
	}
	done(result)
}
