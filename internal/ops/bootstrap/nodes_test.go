package bootstrap

import (
	"crypto/tls"
	"os"
	"path/filepath"
	"testing"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/lab/knownissue"
	"github.com/kestrel-odds/homeward/internal/server/config"
	"github.com/kestrel-odds/homeward/internal/transport/credentials"
)

// Only that mark keeps it from starting on its first disk.
func TestAFounderThatWasAddedAgainStaysMarkedWithoutItsFolder(t *testing.T) {
	for name, reissue := range map[string]func(*roll, config.Node) error{
		"a renewal": func(r *roll, n config.Node) error { return Issue(r.dir, r.config, n, DefaultLifetime) },
		"a roll":    func(r *roll, _ config.Node) error { return SwitchAuthority(r.dir, r.config) },
	} {
		r := beginRoll(t)
		again, founder := r.config.Nodes[0], r.config.Nodes[1]
		r.must(os.RemoveAll(again.DataDir))
		r.must(AddNode(r.dir, r.config, again))
		for n, want := range map[*config.Node]bool{&again: true, &founder: false} {
			r.must(os.RemoveAll(filepath.Dir(n.Credentials)))
			r.must(reissue(r, *n))
			if got := credentials.OfAddedNode(n.Credentials); got != want {
				t.Errorf("after %s, %v is marked as added: %t", name, n.ID, got)
			}
		}
	}
}

// With the mark, a founder would refuse its own disk.
func TestANewClusterInAnOldFolderHasNoAddedNodes(t *testing.T) {
	r := beginRoll(t)
	n := r.config.Nodes[0]
	r.must(os.RemoveAll(n.DataDir))
	r.must(AddNode(r.dir, r.config, n))
	for _, name := range []string{ConfigFile, ClientFile, CAKeyFile, credentials.CAFile, "north-1", "south-1", "witness-1"} {
		r.must(os.RemoveAll(filepath.Join(r.dir, name)))
	}
	r.must(Create(r.dir, r.config, ClientFile))
	if credentials.OfAddedNode(n.Credentials) {
		t.Errorf("%v is marked as added", n.ID)
	}
}

func TestAnOldCopyOfTheFolderLearnsTheMarkFromTheNodeItself(t *testing.T) {
	r, old := beginRoll(t), t.TempDir()
	r.must(os.CopyFS(old, os.DirFS(r.dir)))
	again, founder := r.config.Nodes[0], r.config.Nodes[1]
	r.must(os.RemoveAll(again.DataDir))
	r.must(AddNode(r.dir, r.config, again))
	stranger := beginRoll(t)
	stranger.config.Cluster = r.config.Cluster
	r.must(issue(stranger.dir, stranger.config, stranger.config.Nodes[1], DefaultLifetime, true))

	// serve returns the address of a port that shows a node's certificate.
	serve := func(n config.Node, settings func(*credentials.Folder) *tls.Config) string {
		folder, err := r.config.OpenCredentials(n)
		r.must(err)
		listener, err := tls.Listen("tcp", "127.0.0.1:0", settings(folder))
		r.must(err)
		t.Cleanup(func() { _ = listener.Close() })
		go func() {
			for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
				_ = conn.(*tls.Conn).Handshake()
				_ = conn.Close()
			}
		}()
		return listener.Addr().String()
	}
	forPeer, forClients := (*credentials.Folder).ForPeer, (*credentials.Folder).ForClients
	const closed = "127.0.0.1:1"
	for name, c := range map[string]struct {
		node      config.Node
		peer, api string
		marked    bool
	}{
		"by its peer port":        {again, serve(again, forPeer), closed, true},
		"by its client port":      {again, closed, serve(again, forClients), true},
		"a founder":               {founder, serve(founder, forPeer), closed, false},
		"a silent founder":        {founder, closed, closed, false},
		"another node's mark":     {founder, serve(again, forPeer), closed, false},
		"another authority's one": {founder, serve(stranger.config.Nodes[1], forPeer), closed, false},
	} {
		dir, n := t.TempDir(), c.node
		r.must(os.CopyFS(dir, os.DirFS(old)))
		n.DataDir, n.Credentials = folders(dir, n.ID)
		n.PeerAddress = c.peer
		n.URL = "https://" + c.api
		r.must(learnAdds(t.Context(), dir, r.config, []config.Node{n}))
		r.must(Issue(dir, r.config, n, DefaultLifetime))
		if got := credentials.OfAddedNode(n.Credentials); got != c.marked {
			t.Errorf("%s: %v is marked as added: %t", name, n.ID, got)
		}
	}
}

// No node answers.
func TestARenewalFromAnOldCopyOfTheFolderKeepsTheMark(t *testing.T) {
	if knownissue.StillFails(t, "an-old-folder-forgets-an-add", `would start on its first disk`) {
		return
	}
	r, old := beginRoll(t), t.TempDir()
	r.must(os.CopyFS(old, os.DirFS(r.dir)))
	n := r.config.Nodes[0]
	r.must(os.RemoveAll(n.DataDir))
	r.must(AddNode(r.dir, r.config, n))
	n.DataDir, n.Credentials = folders(old, n.ID)
	r.must(Issue(old, r.config, n, DefaultLifetime))
	if !credentials.OfAddedNode(n.Credentials) {
		t.Errorf("%v would start on its first disk", n.ID)
	}
}

func TestANewNodeTakesTheClustersPortsAndAHostAsItIsTyped(t *testing.T) {
	c, err := Plan{North: []string{"h1", " H1"}, South: []string{"h2."}, Witness: []string{"[FD00::3]"}, APIPort: 9401, PeerPort: 9501}.Config()
	if err != nil {
		t.Fatal(err)
	}
	for host, want := range map[string]string{"H4 ": "https://h4:9401 h4:9501", "h1": "https://h1:9403 h1:9503", "fd00::3": "https://[fd00::3]:9402 [fd00::3]:9502"} {
		if n, err := (Plan{}).Node(c, topology.Node(topology.North, 3), host); err != nil || n.URL+" "+n.PeerAddress != want {
			t.Errorf("on %q: got %s %s, %v, want %s", host, n.URL, n.PeerAddress, err, want)
		}
	}
	for _, host := range []string{"", "h4:7401", "https://h4", "h4 h5", "h4;h5", "h4/"} {
		if _, err := (Plan{}).Node(c, topology.Node(topology.North, 3), host); err == nil {
			t.Errorf("%q passes for a host", host)
		}
	}
}
