package credentials_test

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/kestrel-odds/homeward/client"
	"github.com/kestrel-odds/homeward/internal/lab/knownissue"
	"github.com/kestrel-odds/homeward/internal/ops/bootstrap"
	"github.com/kestrel-odds/homeward/internal/server/config"
	"github.com/kestrel-odds/homeward/internal/transport/credentials"
)

// cluster is what init leaves, and the open credentials of its first two nodes.
type cluster struct {
	t            testing.TB
	dir          string
	config       *config.Config
	north, south *credentials.Folder
}

func newCluster(t testing.TB) *cluster {
	cfg, err := bootstrap.Plan{North: []string{"north.example"}, South: []string{"10.0.2.1"}, Witness: []string{"w"}}.Config()
	must(t, err)
	c := &cluster{t: t, dir: t.TempDir(), config: cfg}
	must(t, bootstrap.Create(c.dir, cfg, bootstrap.ClientFile))
	c.north, err = cfg.OpenCredentials(cfg.Nodes[0])
	must(t, err)
	c.south, err = cfg.OpenCredentials(cfg.Nodes[1])
	must(t, err)
	return c
}

func (c *cluster) read(node int, name string) string {
	text, err := os.ReadFile(filepath.Join(c.config.Nodes[node].Credentials, name))
	must(c.t, err)
	return string(text)
}

func (c *cluster) write(name, text string) {
	must(c.t, os.WriteFile(filepath.Join(c.config.Nodes[0].Credentials, name), []byte(text), 0o600))
}

func (c *cluster) reload(f *credentials.Folder) {
	c.t.Helper()
	if changed, err := f.Reload(); !changed {
		c.t.Fatalf("the new files were not taken up: %v", err)
	}
}

// visit connects to a client port as the holder of cluster.json, and returns the certificate there.
func (c *cluster) visit(f *credentials.Folder, host string) (*x509.Certificate, error) {
	access, err := client.LoadCluster(filepath.Join(c.dir, bootstrap.ClientFile))
	must(c.t, err)
	settings := access.TLS()
	settings.ServerName = host
	state, err := handshake(settings, f.ForClients())
	if err != nil {
		return nil, err
	}
	return state.PeerCertificates[0], nil
}

// link has South call North, and returns what South saw.
func (c *cluster) link() (tls.ConnectionState, error) {
	return handshake(c.south.ToPeer(c.config.CertificateName(c.config.Nodes[0].ID)), c.north.ForPeer())
}

func handshake(caller, callee *tls.Config) (tls.ConnectionState, error) {
	listener, err := tls.Listen("tcp", "127.0.0.1:0", callee)
	if err != nil {
		return tls.ConnectionState{}, err
	}
	defer listener.Close()
	go func(l net.Listener) {
		if conn, err := l.Accept(); err == nil {
			conn.Write([]byte{1})
			conn.Close()
		}
	}(listener)
	conn, err := tls.Dial("tcp", listener.Addr().String(), caller)
	if err != nil {
		return tls.ConnectionState{}, err
	}
	defer conn.Close()
	_, err = conn.Read(make([]byte, 1)) // Only now has the callee judged the caller.
	return conn.ConnectionState(), err
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestClientsKnowANodeByItsHost(t *testing.T) {
	c := newCluster(t)
	_, err := c.visit(c.north, "north.example")
	must(t, err)
	_, err = c.visit(c.south, "10.0.2.1")
	must(t, err)
	if _, err := c.visit(c.south, "north.example"); err == nil {
		t.Error("South passed for North")
	}
	if _, err := c.visit(newCluster(t).north, "north.example"); err == nil {
		t.Error("another cluster passed for this one")
	}
}

func TestARenewalIsServedAndMeasured(t *testing.T) {
	c, metrics := newCluster(t), prometheus.NewRegistry()
	c.north.Register(metrics)
	must(t, bootstrap.Issue(c.dir, c.config, c.config.Nodes[0], time.Hour))
	c.reload(c.north)
	served, err := c.visit(c.north, "north.example")
	must(t, err)
	if time.Until(served.NotAfter) > time.Hour {
		t.Errorf("the client port still has the certificate that ends at %v", served.NotAfter)
	}
	families, err := metrics.Gather()
	must(t, err)
	want := map[string]time.Time{"node": served.NotAfter, "api": served.NotAfter, "ca": c.north.Issuer().NotAfter}
	for _, m := range families[1].Metric {
		if label := m.Label[0].GetValue(); m.Gauge.GetValue() == float64(want[label].Unix()) {
			delete(want, label)
		}
	}
	if len(want) > 0 {
		t.Errorf("%v lacks %v", families[1], want)
	}
}

func TestBadFilesChangeNothing(t *testing.T) {
	const ca, crt, key = credentials.CAFile, credentials.CertificateFile, credentials.KeyFile
	other := newCluster(t)
	for want, spoil := range map[string]func(c *cluster){
		"not a certificate and its key": func(c *cluster) { c.write(key, c.read(1, key)) },
		"not north-1.":                  func(c *cluster) { c.write(key, c.read(1, key)); c.write(crt, c.read(1, crt)) },
		"unknown authority":             func(c *cluster) { c.write(ca, other.read(0, ca)) },
		"other than whole certificates": func(c *cluster) { c.write(ca, c.read(0, ca)+other.read(0, ca)[:300]) },
		"the block on line 1":           func(c *cluster) { c.write(ca, strings.TrimSpace(other.read(0, ca))+" # Old.\n"+c.read(0, ca)) },
		"holds no certificate":          func(c *cluster) { c.write(ca, "") },
		"has expired":                   func(c *cluster) { must(t, bootstrap.Issue(c.dir, c.config, c.config.Nodes[0], -time.Hour)) },
		"no such file":                  func(c *cluster) { must(t, os.RemoveAll(c.config.Nodes[0].Credentials)) },
		"api.crt and api.key":           func(c *cluster) { c.write(credentials.APICertificateFile, other.read(0, crt)) },
		"api.crt does not name the host": func(c *cluster) {
			c.write(credentials.APICertificateFile, other.read(1, crt))
			c.write(credentials.APIKeyFile, other.read(1, key))
		},
	} {
		c := newCluster(t)
		spoil(c)
		if changed, err := c.north.Reload(); changed || err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v and %v, want an error with %q", changed, err, want)
		}
		if _, err := c.link(); err != nil {
			t.Errorf("after %q: %v", want, err)
		}
	}
}

func TestAnOperatorsCertificateIsForClientsAlone(t *testing.T) {
	c, theirs := newCluster(t), newCluster(t)
	c.write(credentials.APICertificateFile, theirs.read(0, credentials.CertificateFile))
	c.write(credentials.APIKeyFile, theirs.read(0, credentials.KeyFile))
	c.reload(c.north)
	_, err := theirs.visit(c.north, "north.example")
	must(t, err)
	_, err = c.link()
	must(t, err)
}

func TestNoMomentOfARollPartsTheNodes(t *testing.T) {
	c := newCluster(t)
	before, err := c.link()
	must(t, err)
	steps := []func(string, *config.Config) error{bootstrap.AddAuthority, bootstrap.SwitchAuthority, bootstrap.DropAuthority}
	for i, step := range steps {
		if i < 2 && steps[i+1](c.dir, c.config) == nil {
			t.Fatalf("step %d was taken before step %d", i+2, i+1)
		}
		must(t, step(c.dir, c.config))
		must(t, step(c.dir, c.config))
		for _, folder := range []*credentials.Folder{c.north, c.south} {
			c.reload(folder)
			_, err := c.link()
			must(t, err)
			_, err = c.visit(c.north, "north.example")
			must(t, err)
		}
		if trusted := c.south.Trusts(before); trusted != (i < 2) {
			t.Errorf("after step %d, trust in the old authority is %v", i+1, trusted)
		}
	}
}

func FuzzParseAuthorities(f *testing.F) {
	bundle := newCluster(f).read(0, credentials.CAFile)
	f.Add([]byte(bundle + bundle))
	f.Fuzz(func(t *testing.T, bundle []byte) {
		if authorities, err := credentials.ParseAuthorities(bundle); err == nil && len(authorities) == 0 {
			t.Error("an empty bundle was accepted")
		}
	})
}

func (c *cluster) requireLinkWithClocksOff(by time.Duration) {
	c.north.SkewClock(by)
	c.south.SkewClock(by)
	if _, err := c.link(); err != nil {
		c.t.Errorf("the nodes cannot talk: %v", err)
	}
}

func TestASlowClockCutsNoNodeOff(t *testing.T) {
	newCluster(t).requireLinkWithClocksOff(-25 * 365 * 24 * time.Hour)
}

func TestAClockThatIsYearsFastCutsNoNodeOff(t *testing.T) {
	newCluster(t).requireLinkWithClocksOff(3 * 365 * 24 * time.Hour)
}

func TestCertificatesThatHaveAllReallyExpiredAreRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t)
		time.Sleep(3 * 365 * 24 * time.Hour)
		_, err := c.link()
		if invalid, ok := errors.AsType[x509.CertificateInvalidError](err); !ok || invalid.Reason != x509.Expired {
			t.Errorf("the handshake ended with %v", err)
		}
	})
}

func TestASlowClockTakesAPeersNewerCertificate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const year = 365 * 24 * time.Hour
		c := newCluster(t)
		time.Sleep(year)
		must(t, bootstrap.Issue(c.dir, c.config, c.config.Nodes[0], year))
		c.reload(c.north)
		c.requireLinkWithClocksOff(-2 * credentials.Backdating)
	})
}

// A bubble's clock begins in the year 2000, long before these certificates are made.
func TestANodeStartsWithAClockThatIsYearsSlow(t *testing.T) {
	c := newCluster(t)
	synctest.Test(t, func(t *testing.T) {
		var err error
		c.north, err = c.config.OpenCredentials(c.config.Nodes[0])
		must(t, err)
		c.south, err = c.config.OpenCredentials(c.config.Nodes[1])
		must(t, err)
		_, err = c.link()
		must(t, err)
		time.Sleep(bootstrap.DefaultLifetime + time.Hour)
		if _, err := c.link(); err == nil {
			t.Error("a certificate is taken after its whole lifetime has passed")
		}
	})
}

func TestARunningNodeTakesUpNoCertificateThatClientsWouldRefuse(t *testing.T) {
	c := newCluster(t)
	nextYear := time.Now().AddDate(1, 0, 0)
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(time.Until(nextYear))
		must(t, bootstrap.Issue(c.dir, c.config, c.config.Nodes[0], time.Hour))
	})
	if changed, err := c.north.Reload(); changed || err == nil {
		t.Errorf("got %v and %v", changed, err)
	}
}

func TestACallerChecksWhomItHasReached(t *testing.T) {
	c, other := newCluster(t), newCluster(t)
	if _, err := handshake(c.south.ToPeer(c.config.CertificateName(c.config.Nodes[2].ID)), c.north.ForPeer()); !errors.As(err, new(x509.HostnameError)) {
		t.Errorf("North in the witness's place got %v", err)
	}
	if _, err := handshake(c.south.ToPeer(other.config.CertificateName(other.config.Nodes[0].ID)), other.north.ForClients()); !errors.As(err, new(x509.UnknownAuthorityError)) {
		t.Errorf("another cluster's node got %v", err)
	}
}

// To South, this is the same as a clock that was slow and has been set right, beside a certificate that has expired.
func TestAFastClockTakesAPeersOlderCertificate(t *testing.T) {
	known := knownissue.Open(t, "a-fast-clock-refuses-certificates")
	c := newCluster(t)
	must(t, bootstrap.Issue(c.dir, c.config, c.config.Nodes[0], 100*24*time.Hour))
	c.reload(c.north)
	c.north.SkewClock(200 * 24 * time.Hour)
	c.south.SkewClock(200 * 24 * time.Hour)
	if _, err := c.link(); err != nil {
		known.Miss(strings.Contains(err.Error(), "expired"), "the nodes cannot talk: %v", err)
	}
}
