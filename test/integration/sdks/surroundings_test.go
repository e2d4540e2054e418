package sdks

import (
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	v1 "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/client"
	"github.com/kestrel-odds/homeward/internal/lab/relay"
	"github.com/kestrel-odds/homeward/internal/ops/bootstrap"
	"github.com/kestrel-odds/homeward/internal/transport/credentials"
	"github.com/kestrel-odds/homeward/test/harness"
)

// Both regions are 600 ms away. With HTTP/2's usual window of 64 KiB, the pages would take three minutes, and so would the feed.
func farAway(t *testing.T, s sdk) {
	t.Parallel()
	const roundTrip, pages = 600 * time.Millisecond, 200
	network, power := relay.New(), new(relay.Gate)
	t.Cleanup(network.Close)
	var attempts atomic.Int32
	var servers []*httptest.Server
	cluster, nodes := client.Cluster{Token: "secret"}, make([]*v1.Node, 2)
	for i, site := range []string{"north", "south"} {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		harness.Must(t, err)
		nodes[i] = &v1.Node{Name: site + "-1", Site: site, Url: "https://" + listener.Addr().String()}
		p := &puppet{name: nodes[i].Name, nodes: nodes, feed: puppetFeed{pages: pages}, decide: func(context.Context) *v1.ItemError {
			attempts.Add(1)
			return nil
		}}
		server := newServer(t, p.handler())
		server.TLS = &tls.Config{GetConfigForClient: func(*tls.ClientHelloInfo) (*tls.Config, error) {
			time.Sleep(roundTrip) // For TCP's own handshake, which the relay does not delay.
			return nil, nil
		}}
		cluster.CA, servers = startTLS(server), append(servers, server)
		cluster.Nodes = append(cluster.Nodes, client.Node{Name: p.name, Site: site, URL: nodes[i].Url})
		network.Serve(listener, relay.Route{Target: server.Listener.Addr().String(), Delay: roundTrip / 2, Callee: power})
	}
	d := s.start(t, cluster)
	d.want(place(puppetKey, 10), "record "+puppetKey)
	harness.Await(t, "a bet that is sent only once", func() error {
		before := attempts.Load()
		d.want(place(puppetKey, 10), "record "+puppetKey)
		return harness.Expect(attempts.Load() == before+1, "the last was hedged")
	})

	f := d.openFeed("read", "")
	var reads []func() string
	for range pages {
		reads = append(reads, d.begin(escrow("north.final")))
	}
	for _, await := range reads {
		harness.Must(t, harness.Mentions(await(), "escrow 1"))
	}
	wantRecords(t, f.await(pages), (&puppetFeed{pages: pages}).whole()...)

	// The machines lose power, so the client needs new connections.
	power.Shut()
	for _, server := range servers {
		server.CloseClientConnections()
	}
	d.want(command("place", puppetKey, 10, 3*roundTrip), "doubt "+puppetKey)
	power.Open()
	d.want(place(puppetKey, 10), "record "+puppetKey)
	d.wantEveryStop()
}

// The program's own work holds its thread for 200 ms at a time. At a few dozen calls in between, these would take minutes.
func busyProgram(t *testing.T, s sdk) {
	const bets = 20_000
	d := startBeside(t, s, puppets(t, acceptAll))
	d.want("be-busy 200", "busy")
	var answers []func() string
	for i := range bets {
		answers = append(answers, d.begin(place(fmt.Sprint("north.final/ana/b", i), 1)))
	}
	d.wantEveryStop()
	for _, await := range answers {
		harness.Must(t, harness.Mentions(await(), "record "))
	}
}

// A program that has a proxy for its calls to the outside still goes straight to the nodes.
func besideAProxy(t *testing.T, s sdk) {
	t.Parallel()
	proxy := newServer(t, http.NotFoundHandler())
	proxy.Config.ConnState = func(_ net.Conn, state http.ConnState) {
		if state == http.StateNew {
			t.Error("the client has dialled the proxy")
		}
	}
	proxy.Start()
	host, port, _ := net.SplitHostPort(proxy.Listener.Addr().String())
	node := newServer(t, (&puppet{name: "north-1", decide: acceptAll}).handler())
	ca := startTLS(node)

	// Proxies are seldom used for loopback, so the node goes by the other name in its certificate.
	const name = "example.com"
	javaOptions := fmt.Sprintf("-Dhttps.proxyHost=%s -Dhttps.proxyPort=%s -Dhttp.proxyHost=%[1]s -Dhttp.proxyPort=%[2]s", host, port)
	d := s.onLoopback(t, javaOptions, name).with("HTTPS_PROXY="+proxy.URL, "https_proxy="+proxy.URL, "NODE_USE_ENV_PROXY=1").
		start(t, client.Cluster{Token: "secret", CA: ca, Nodes: []client.Node{{URL: strings.Replace(node.URL, "127.0.0.1", name, 1)}}})
	d.want(place(puppetKey, 10), "record "+puppetKey)
}

// onLoopback has the driver take those hosts for 127.0.0.1, and ask no name server.
func (s sdk) onLoopback(t *testing.T, javaOptions string, hosts ...string) sdk {
	file := filepath.Join(t.TempDir(), "hosts")
	harness.Must(t, os.WriteFile(file, []byte("127.0.0.1 "+strings.Join(hosts, " ")+"\n"), 0o600))
	return s.with("ALL_ON_LOOPBACK=1", "JDK_JAVA_OPTIONS=-Djdk.net.hosts.file="+file+" "+javaOptions)
}

// A node that is removed and stopped is dialled no more, whether the client was given it or learnt of it.
func removedNodes(t *testing.T, s sdk) {
	t.Parallel()
	var stopped atomic.Bool
	var dials atomic.Int32
	cluster, nodes, all := client.Cluster{Token: "secret"}, make([]*v1.Node, 3), make([]*puppet, 3)
	var stop []func()
	for i := range all {
		all[i] = &puppet{name: fmt.Sprint("north-", i+1), nodes: nodes, decide: acceptAll}
		server := newServer(t, all[i].handler())
		if i > 0 {
			server.Config.ConnState = func(conn net.Conn, state http.ConnState) {
				if state == http.StateNew && stopped.Load() {
					dials.Add(1)
					conn.Close()
				}
			}
			stop = append(stop, server.CloseClientConnections)
		}
		nodes[i] = &v1.Node{Name: all[i].name, Site: "north", Url: "https://" + server.Listener.Addr().String()}
		cluster.CA = startTLS(server)
	}
	cluster.Nodes = []client.Node{{URL: nodes[0].Url}, {URL: nodes[1].Url}}
	d := s.start(t, cluster)
	for _, p := range all {
		p.awaitStatuses(t)
	}

	for _, p := range all {
		p.removed.Store(2)
	}
	stopped.Store(true)
	for _, hangUp := range stop {
		hangUp()
	}
	// The statuses of the node that stays are the clock, so that a client which is starved does not pass for one that has stopped.
	const quietStatuses = 12
	harness.Await(t, "the client to stop dialling", func() error {
		before, until := dials.Load(), all[0].statuses.Load()+quietStatuses
		for all[0].statuses.Load() < until && dials.Load() == before {
			d.want(place(puppetKey, 10), "record "+puppetKey)
			time.Sleep(harness.PollEvery)
		}
		return harness.Expect(dials.Load() == before, "it has dialled %d times", dials.Load())
	})
}

// init takes any name that a host or a container may have. Each puppet has the certificate that init made for its host.
func everyHostOfInit(t *testing.T, s sdk) {
	t.Parallel()
	const impostor = "other_1" // It shows the first node's certificate.
	hosts := []string{"bets_1", "_bets", "db.1", "db.1a", "bets-", "bets.example.", impostor}
	dir := t.TempDir()
	said, err := harness.Homeward(t, "init", "--dir", dir,
		"--north", strings.Join(hosts[:3], ","), "--south", strings.Join(hosts[3:6], ","), "--witness", impostor)
	if err != nil {
		t.Fatalf("%v: %s", err, said)
	}
	cluster, err := client.LoadCluster(filepath.Join(dir, bootstrap.ClientFile))
	harness.Must(t, err)

	all := map[string]*puppet{}
	for i := range cluster.Nodes {
		n := &cluster.Nodes[i]
		address, err := url.Parse(n.URL)
		harness.Must(t, err)
		host, folder := address.Hostname(), filepath.Join(dir, n.Name, "credentials")
		if host == impostor {
			n.Site, folder = "north", filepath.Join(dir, "north-1", "credentials") // Go's SDK would not dial a witness.
		}
		pair, err := tls.LoadX509KeyPair(filepath.Join(folder, credentials.CertificateFile), filepath.Join(folder, credentials.KeyFile))
		harness.Must(t, err)
		all[host] = &puppet{name: n.Name, decide: acceptAll}
		server := newServer(t, all[host].handler())
		server.TLS = &tls.Config{Certificates: []tls.Certificate{pair}}
		startTLS(server)
		n.URL = strings.Replace(server.URL, "127.0.0.1", host, 1)
	}
	d := s.onLoopback(t, "", hosts...).start(t, cluster)
	d.want(place(puppetKey, 10), "record "+puppetKey)
	for _, host := range hosts[:len(hosts)-1] {
		harness.Await(t, "the client to reach "+host, func() error { return harness.Expect(all[host].statuses.Load() > 1, "it has not") })
	}
	if all[impostor].statuses.Load() > 0 {
		t.Error("it sent the token to a host with another's certificate")
	}
}
