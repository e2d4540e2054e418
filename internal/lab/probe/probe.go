// Package probe calls particular nodes through the generated API. The SDK
// routes, retries and hedges, which is right for a bettor and wrong for a
// test that has to know what this very node says.
package probe

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"

	"github.com/kestrel-odds/homeward/api/codec"
	homewardv1 "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/api/homeward/v1/homewardv1connect"
	"github.com/kestrel-odds/homeward/api/lookup"
	"github.com/kestrel-odds/homeward/client"
)

const (
	// dialTimeout bounds the wait for a node that is asked who the others are.
	dialTimeout = 5 * time.Second
	// A connection that stays silent this long, and again after a ping, is
	// dropped. Otherwise one to a killed node would hide that node's return.
	silence = 5 * time.Second
)

// Nodes is every node of a cluster.
type Nodes struct {
	All       []*Node
	token     string
	transport *http.Transport
}

// Node holds one node's services.
type Node struct {
	Name     string
	URL      string
	Bets     homewardv1connect.BetServiceClient
	Markets  homewardv1connect.MarketServiceClient
	Accounts homewardv1connect.AccountServiceClient
	Cluster  homewardv1connect.ClusterServiceClient
	Access   homewardv1connect.AccessServiceClient
}

// Dial prepares to call a cluster's nodes. If they are not all named, it asks
// the first that answers for the list.
func Dial(ctx context.Context, cluster client.Cluster) (*Nodes, error) {
	var protocols http.Protocols
	protocols.SetHTTP2(true)
	protocols.SetUnencryptedHTTP2(true)
	ns := &Nodes{token: cluster.Token, transport: &http.Transport{
		Protocols:       &protocols,
		DialContext:     lookup.System.Through(new(net.Dialer)),
		TLSClientConfig: cluster.TLS(),
		HTTP2:           &http.HTTP2Config{SendPingTimeout: silence, PingTimeout: silence},
	}}
	for _, n := range cluster.Nodes {
		ns.add(n.Name, n.URL)
	}
	if slices.ContainsFunc(ns.All, func(n *Node) bool { return n.Name == "" }) {
		if err := ns.discover(ctx, cluster); err != nil {
			ns.Close()
			return nil, err
		}
	}
	return ns, nil
}

func (ns *Nodes) discover(ctx context.Context, given client.Cluster) error {
	var failures []error
	for _, n := range ns.All {
		status, err := n.Status(ctx, dialTimeout)
		if err != nil {
			failures = append(failures, err)
			continue
		}
		ns.All = nil
		for _, listed := range status.GetNodes() {
			if !given.Trusts(listed.GetUrl()) {
				return fmt.Errorf("no TLS proves who listens at %s, the URL of %s: give every node's URL, or the cluster.json", listed.GetUrl(), listed.GetName())
			}
			ns.add(listed.GetName(), listed.GetUrl())
		}
		return nil
	}
	return fmt.Errorf("no node would list the cluster; check the URLs and the token: %w", errors.Join(failures...))
}

func (ns *Nodes) add(name, url string) {
	web := &http.Client{Transport: ns.transport}
	options := connect.WithClientOptions(
		connect.WithInterceptors(connect.UnaryInterceptorFunc(ns.authorize)),
		connect.WithAcceptCompression("gzip", nil, nil), // Compressing a ledger costs more than sending it.
	)
	ns.All = append(ns.All, &Node{
		Name:     name,
		URL:      url,
		Bets:     homewardv1connect.NewBetServiceClient(web, url, options),
		Markets:  homewardv1connect.NewMarketServiceClient(web, url, options),
		Accounts: homewardv1connect.NewAccountServiceClient(web, url, options),
		Cluster:  homewardv1connect.NewClusterServiceClient(web, url, options),
		Access:   homewardv1connect.NewAccessServiceClient(web, url, options),
	})
}

func (ns *Nodes) authorize(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, req connect.AnyRequest) (connect.AnyResponse, error) {
		req.Header().Set("Authorization", "Bearer "+ns.token)
		return next(ctx, req)
	}
}

// PlaceBets opens a stream to a node.
func (ns *Nodes) PlaceBets(ctx context.Context, n *Node) *connect.BidiStreamForClient[homewardv1.PlaceBetsRequest, homewardv1.PlaceBetsResponse] {
	options := connect.WithClientOptions(connect.WithGRPC(), connect.WithCodec(codec.Binary{}), connect.WithAcceptCompression("gzip", nil, nil))
	stream := homewardv1connect.NewBetServiceClient(&http.Client{Transport: ns.transport}, n.URL, options).PlaceBets(ctx)
	stream.RequestHeader().Set("Authorization", "Bearer "+ns.token)
	return stream
}

// Names lists the nodes' names.
func (ns *Nodes) Names() (names []string) {
	for _, n := range ns.All {
		names = append(names, n.Name)
	}
	return names
}

// Named returns a node, or nil if there is none of that name.
func (ns *Nodes) Named(name string) *Node {
	for _, n := range ns.All {
		if n.Name == name {
			return n
		}
	}
	return nil
}

// Close drops the connections.
func (ns *Nodes) Close() { ns.transport.CloseIdleConnections() }

// Statuses asks all nodes at once, and returns by name those that answer in time.
func (ns *Nodes) Statuses(ctx context.Context, timeout time.Duration) map[string]*homewardv1.GetStatusResponse {
	var mu sync.Mutex
	var wg sync.WaitGroup
	statuses := map[string]*homewardv1.GetStatusResponse{}
	for _, n := range ns.All {
		wg.Go(func() {
			if status, err := n.Status(ctx, timeout); err == nil {
				mu.Lock()
				defer mu.Unlock()
				statuses[n.Name] = status
			}
		})
	}
	wg.Wait()
	return statuses
}

// Status returns the node's view of itself and of the cluster.
func (n *Node) Status(ctx context.Context, timeout time.Duration) (*homewardv1.GetStatusResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	answer, err := n.Cluster.GetStatus(ctx, connect.NewRequest(&homewardv1.GetStatusRequest{}))
	if err != nil {
		return nil, err
	}
	return answer.Msg, nil
}
