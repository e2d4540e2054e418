package sdk

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/kestrel-odds/homeward/client"
	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/call"
	"github.com/kestrel-odds/homeward/internal/core/ledger"
	"github.com/kestrel-odds/homeward/internal/core/schema"
)

// eagerNode accepts everything at once, and remembers nothing.
type eagerNode struct{ fakeNode }

func (*eagerNode) Submit(calls []call.Call) {
	answer := &call.Answer{DurableIn: topology.BothRegions}
	for i := range calls {
		r := &calls[i].Request
		answer.Record = ledger.Pack(&schema.Record{Key: r.Key, Position: 1e6, Epoch: 1, Outcome: schema.Accepted, Bet: r.Bet, Liability: r.Bet.Stake, DecidedAt: 1.8e15})
		calls[i].Caller.Answer(calls[i].Tag, answer)
	}
}

// listen serves an eagerNode on loopback.
func listen(tb testing.TB, name string) client.Node {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	must(tb, err)
	c := newConfig(name)
	serve(tb, c, c.Nodes[0].ID, new(eagerNode), l)
	return client.Node{Name: name, Site: c.Nodes[0].ID.Site().String(), URL: "http://" + l.Addr().String()}
}

func TestTLSThroughAProxy(t *testing.T) {
	node := listen(t, "north-1")
	target, err := url.Parse(node.URL)
	must(t, err)
	proxy, h2c := httputil.NewSingleHostReverseProxy(target), &http.Transport{Protocols: new(http.Protocols)}
	h2c.Protocols.SetUnencryptedHTTP2(true)
	proxy.Transport, proxy.ErrorLog = h2c, log.New(io.Discard, "", 0)
	front := httptest.NewUnstartedServer(proxy)
	front.EnableHTTP2, front.TLS, front.Config.ErrorLog = true, &tls.Config{NextProtos: []string{"h2", "http/1.1"}}, proxy.ErrorLog
	front.StartTLS()
	defer front.Close()

	node.URL = front.URL
	roots := x509.NewCertPool()
	roots.AddCert(front.Certificate())
	c, err := client.New(client.Cluster{Token: token, Nodes: []client.Node{node}}, client.Options{TLS: &tls.Config{RootCAs: roots}})
	must(t, err)
	defer c.Close()
	must(t, c.Warm(t.Context()))
	_, err = c.PlaceBet(t.Context(), bet("north.m"))
	must(t, err)
}

// BenchmarkSend times a bet through a client and the gateways of two nodes, all
// in this process.
func BenchmarkSend(b *testing.B) {
	const window = 16_384
	cluster := client.Cluster{Token: token, Nodes: []client.Node{listen(b, "north-1"), listen(b, "south-1")}}
	c, err := client.New(cluster, client.Options{})
	must(b, err)
	defer c.Close()
	var open sync.WaitGroup
	slots := make(chan struct{}, window)
	done := func(r client.Result) {
		if r.Err != nil {
			b.Error(r.Err)
		}
		<-slots
		open.Done()
	}
	b.ReportAllocs()
	for i := 0; b.Loop(); i++ {
		slots <- struct{}{}
		open.Add(1)
		must(b, c.Send(client.Call{Request: bet([]string{"north.m", "south.m"}[i%2]), Done: done}))
	}
	open.Wait()
}

func TestALongRequestWithAWrongTokenIsDenied(t *testing.T) {
	c, err := client.New(client.Cluster{Token: "wrong", Nodes: []client.Node{listen(t, "north-1")}}, client.Options{})
	must(t, err)
	defer c.Close()
	markets := slices.Repeat([]*client.Market{{Id: "north." + strings.Repeat("m", 48), Selections: 2}}, 10_000)
	if err := c.CreateMarkets(t.Context(), markets...); !errors.Is(err, client.ErrDenied) {
		t.Errorf("got %v, want ErrDenied", err)
	}
}
