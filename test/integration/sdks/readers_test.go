package sdks

import (
	"net"
	"net/http/httptest"
	"sync"
	"testing"
	"time"

	v1 "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/client"
	"github.com/kestrel-odds/homeward/test/harness"
)

// thinListener has its connections share a link that carries a puppet's page in 5 s.
type thinListener struct {
	net.Listener
	link *sync.Mutex
}

type thinConn struct {
	net.Conn
	link *sync.Mutex
}

func (l thinListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	return thinConn{conn, l.link}, err
}

func (c thinConn) Write(p []byte) (written int, err error) {
	const packet, perByte = 1 << 10, time.Second / (20 << 10)
	for n := 0; written < len(p) && err == nil; written += n {
		n = min(len(p)-written, packet)
		c.link.Lock()
		time.Sleep(time.Duration(n) * perByte)
		c.link.Unlock()
		n, err = c.Conn.Write(p[written:][:n])
	}
	return written, err
}

// A page takes longer than a node may be silent, but its bytes come all the time.
func thinLink(t *testing.T, s sdk) {
	t.Parallel()
	for _, verb := range []string{"read", "follow"} {
		t.Run(verb, func(t *testing.T) {
			t.Parallel()
			link, cluster := new(sync.Mutex), client.Cluster{Token: "secret"}
			for _, site := range []string{"north", "south"} {
				server := newServer(t, (&puppet{name: site + "-1", feed: puppetFeed{pages: 1}}).handler())
				server.Listener = thinListener{server.Listener, link}
				cluster.CA = startTLS(server)
				cluster.Nodes = append(cluster.Nodes, client.Node{Name: site + "-1", Site: site, URL: server.URL})
			}
			wantRecords(t, s.start(t, cluster).openFeed(verb, "").await(1), (&puppetFeed{pages: 1}).whole()...)
		})
	}
}

// The cluster file lists one node of each region, and both die. The client makes no call that would find that out.
func readerOutlivesItsList(t *testing.T, s sdk) {
	t.Parallel()
	names, sites := []string{"north-1", "south-1", "north-2"}, []string{"north", "south", "north"}
	cluster, nodes := client.Cluster{Token: "secret"}, make([]*v1.Node, len(names))
	var all []*puppet
	var servers []*httptest.Server
	for i, name := range names {
		p := &puppet{name: name, nodes: nodes, feed: puppetFeed{pages: 1}}
		all, servers = append(all, p), append(servers, newServer(t, p.handler()))
		nodes[i] = &v1.Node{Name: name, Site: sites[i], Url: "https://" + servers[i].Listener.Addr().String()}
	}
	for _, server := range servers {
		cluster.CA = startTLS(server)
	}
	for _, n := range nodes[:2] {
		cluster.Nodes = append(cluster.Nodes, client.Node{Name: n.Name, Site: n.Site, URL: n.Url})
	}
	d := s.start(t, cluster)
	for i := range cluster.Nodes {
		all[i].awaitStatuses(t)
		harness.Must(t, servers[i].Config.Close())
	}
	wantRecords(t, d.openFeed("follow", "").await(1), all[2].feed.whole()...)
}
