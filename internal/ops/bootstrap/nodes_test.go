package bootstrap

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/registry"
	"github.com/kestrel-odds/homeward/internal/core/schema"
	"github.com/kestrel-odds/homeward/internal/transport/credentials"
)

// A certificate says nothing of how its node joined, so an old copy of the folder has nothing to forget. Nor has it a disk to hand out.
func TestNoCopyOfTheFolderHoldsADisk(t *testing.T) {
	r, old := beginRoll(t), t.TempDir()
	r.must(os.CopyFS(old, os.DirFS(r.dir)))
	n := r.config.Nodes[0]
	r.must(AddNode(r.dir, r.config, n))
	n.DataDir, n.Credentials = folders(old, n.ID)
	r.must(Issue(old, r.config, n, DefaultLifetime))
	for _, dir := range []string{r.dir, old} {
		for _, n := range r.config.Nodes {
			if held, err := os.ReadDir(filepath.Join(dir, n.ID.String())); err != nil || len(held) != 1 || held[0].Name() != "credentials" {
				t.Errorf("the folder of %v holds %v, %v", n.ID, held, err)
			}
		}
	}
}

func TestANameThatIsUsedAgainIsBelievedThoughTheOperatorsClockIsSlow(t *testing.T) {
	r := beginRoll(t)
	n, removed := r.config.Nodes[0], time.Now().Add(time.Hour)
	r.must(AddNode(r.dir, r.config, n))
	postdate := func() []byte {
		r.must(Postdate(r.dir, r.config, n, removed))
		text, err := os.ReadFile(filepath.Join(n.Credentials, credentials.CertificateFile))
		r.must(err)
		return text
	}
	text := postdate()
	chain, err := credentials.ParseAuthorities(text)
	r.must(err)
	missedTheAdd := registry.Registry{Generation: 1, Nodes: []registry.Node{{ID: n.ID, State: registry.Removed, RemovedAt: schema.Micros(removed.UnixMicro())}}}
	if !missedTheAdd.IsNews(registry.Introduction{
		Node: n.ID, PeerAddress: n.PeerAddress, Generation: 1, AsOf: registry.Stamp{Position: 1}, Certified: schema.Micros(credentials.IssuedAt(chain[0]).UnixMicro()),
	}) {
		t.Error("a node that missed the add takes it for the removed machine")
	}
	if time.Now().Before(chain[0].NotBefore) {
		t.Error("the certificate is not good yet")
	}
	if string(postdate()) != string(text) {
		t.Error("a second run replaced a certificate that may be on the host already")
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
