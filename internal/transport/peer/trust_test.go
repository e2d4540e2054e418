package peer

import (
	"crypto/tls"
	"io"
	"sync/atomic"
	"testing"

	"github.com/kestrel-odds/homeward/internal/lab/knownissue"
	"github.com/kestrel-odds/homeward/internal/ops/bootstrap"
	"github.com/kestrel-odds/homeward/internal/server/config"
)

// intrude connects to North with the given credentials, says a hello, and sends a
// frame. It returns once North has hung up.
func (p *pair) intrude(credentials *tls.Config, hello []byte) {
	credentials.InsecureSkipVerify = true
	c, err := tls.Dial("tcp", p.config.Nodes[0].PeerListen, credentials)
	p.must(err)
	defer c.Close()
	c.Write(withForgedFrame(hello))
	io.Copy(io.Discard, c)
}

func withForgedFrame(hello []byte) []byte {
	forged := appendFrame(nil, frame{payload: []byte("forged")})
	return append(appendChunkHeader(hello, 0, len(forged)), forged...)
}

func (m *member) helloAsSouth() []byte {
	claim := m.hello(purpose{})
	claim.node = south
	return claim.encode()
}

func TestAPeerWithoutOurCertificateIsRefused(t *testing.T) {
	// This one has the right name, and is shown even though North asks for another authority's.
	forger := newPair(t, 0)
	for want, credentials := range map[string]func(*pair) *tls.Config{
		"didn't provide a certificate": func(*pair) *tls.Config { return new(tls.Config) },
		"unknown authority": func(p *pair) *tls.Config {
			forger.config.Cluster = p.config.Cluster
			p.must(bootstrap.Issue(forger.dir, forger.config, forger.config.Nodes[1], bootstrap.DefaultLifetime))
			forged := &forger.credentials(south).ForPeer().Certificates[0]
			return &tls.Config{GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return forged, nil }}
		},
	} {
		p := newPair(t, 0)
		n := p.start(north, 1)
		p.intrude(credentials(p), n.helloAsSouth())
		p.eventually("North says "+want, n.logged(want))
		if n.has("forged") {
			t.Errorf("%s: the frame was delivered", want)
		}
	}
}

func TestAPeerOfAnotherVersionIsRefused(t *testing.T) {
	p := newPair(t, 0)
	n := p.start(north, 1)
	hello := n.helloAsSouth()
	hello[0] = 200
	p.intrude(p.credentials(south).ForPeer(), hello)
	p.eventually("North says why", n.logged("it needs protocol version 200"))
	if n.has("forged") {
		t.Error("the frame was delivered")
	}
}

func TestDroppingAnAuthorityCutsOffWhoeverDependsOnIt(t *testing.T) {
	p := newPair(t, 0)
	n, s := p.start(north, 1), p.start(south, 2)
	p.reach(n, s, Live, "before")
	p.reach(s, n, Live, "before")
	// South follows only the first step, and so keeps its old certificate.
	for i, step := range []func(string, *config.Config) error{bootstrap.AddAuthority, bootstrap.SwitchAuthority, bootstrap.DropAuthority} {
		p.must(step(p.dir, p.config))
		for _, m := range []*member{n, s}[:max(2-i, 1)] {
			_, err := m.opts.Credentials.Reload()
			p.must(err)
		}
	}
	p.eventually("North sends South nothing", func() bool { return !n.Send(south, Live, nil) })
	p.eventually("South can send North nothing", func() bool { return !s.Send(north, Live, nil) })
	p.eventually("North says why", n.logged("unknown authority"))
}

func TestACertificateThatWasReplacedIsRefused(t *testing.T) {
	known := knownissue.Limit(t, "one-certificate-cannot-be-revoked")
	p := newPair(t, 0)
	n, leaked := p.start(north, 1), p.credentials(south).ForPeer()
	for _, node := range p.config.Nodes {
		p.must(bootstrap.Issue(p.dir, p.config, node, bootstrap.DefaultLifetime))
	}
	_, err := n.opts.Credentials.Reload()
	p.must(err)

	leaked.InsecureSkipVerify = true
	c, err := tls.Dial("tcp", p.config.Nodes[0].PeerListen, leaked)
	p.must(err)
	defer c.Close()
	c.Write(withForgedFrame(n.helloAsSouth()))
	var hungUp atomic.Bool
	go func() {
		io.Copy(io.Discard, c)
		hungUp.Store(true)
	}()
	p.eventually("North hangs up, or takes the frame", func() bool { return hungUp.Load() || n.has("forged") })
	if n.has("forged") {
		known.Miss(true, "the replaced key still gets in")
	}
}
