package peer

import (
	"context"
	"crypto/tls"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kestrel-odds/homeward/internal/base/pause"
	"github.com/kestrel-odds/homeward/internal/lab/knownissue"
)

// floodSize is more connections than may be in their handshake at once.
const floodSize = 1500

// flood keeps floodSize connections open to North, from the same address as South.
// Each sends opening and nothing more, and dials again soon after it is closed.
func (p *pair) flood(opening []byte) {
	ctx, stop := context.WithCancel(context.Background())
	var callers sync.WaitGroup
	var dialled atomic.Int64
	p.Cleanup(func() { stop(); callers.Wait() })
	for range floodSize {
		callers.Go(func() {
			for again := true; again; again = pause.For(ctx, 100*time.Millisecond) == nil {
				c, err := new(net.Dialer).DialContext(ctx, "tcp", p.config.Nodes[0].PeerListen)
				if err != nil {
					continue
				}
				dialled.Add(1)
				forget := context.AfterFunc(ctx, func() { c.Close() })
				c.Write(opening)
				io.Copy(io.Discard, c)
				forget()
				c.Close()
			}
		})
	}
	p.eventually("the flood is connected", func() bool { return dialled.Load() >= floodSize })
}

// clientHello returns the first bytes that a TLS client sends.
func (p *pair) clientHello(config *tls.Config) []byte {
	near, far := net.Pipe()
	defer far.Close()
	config.ServerName = p.config.CertificateName(north)
	go tls.Client(near, config).Handshake()
	hello := make([]byte, 16<<10)
	n, err := far.Read(hello)
	p.must(err)
	return hello[:n]
}

func TestAFloodOfStalledConnectionsDoesNotKeepAPeerOut(t *testing.T) {
	for name, opening := range map[string]func(*pair) []byte{
		"silent":              func(*pair) []byte { return nil },
		"half a ClientHello":  func(p *pair) []byte { return p.clientHello(new(tls.Config))[:100] },
		"a whole ClientHello": func(p *pair) []byte { return p.clientHello(new(tls.Config)) },
	} {
		t.Run(name, func(t *testing.T) {
			p := newPair(t, testDelay)
			n := p.start(north, 1)
			p.flood(opening(p))
			s := p.start(south, 2)
			for ch := range Channel(channels) {
				p.reach(s, n, ch, ch.String())
			}
		})
	}
}

func TestAFloodEvictsOnlyItsOwnHandshakes(t *testing.T) {
	hs, evicted := newHandshakes(), 0
	hs.begin("10.0.0.1", func() { t.Fatal("a caller from another address was evicted") })
	hs.markHinted(hs.begin("10.0.0.2", func() { t.Fatal("a caller with the hint was evicted") }))
	for range 20 * hs.limit {
		hs.begin("10.0.0.2", func() { evicted++ })
	}
	if hs.limit > maxHandshakes || hs.count != hs.limit || evicted != 19*hs.limit+2 {
		t.Errorf("%d handshakes are held, and %d were evicted", hs.count, evicted)
	}
}

func TestAFloodWithTheHintFromAPeersOwnAddressSparesItsHandshake(t *testing.T) {
	known := knownissue.Open(t, "a-flood-from-a-nodes-address")
	hs := newHandshakes()
	hs.markHinted(hs.begin("10.0.0.1", func() { known.Miss(true, "the peer was evicted") }))
	for range 50 * hs.limit {
		hs.markHinted(hs.begin("10.0.0.1", func() {}))
	}
}

func TestAPeersClientHelloHasTheHintAndAStrangersHasNot(t *testing.T) {
	p := newPair(t, 0)
	listener, err := net.Listen("tcp", p.config.Nodes[0].PeerListen)
	p.must(err)
	defer listener.Close()
	p.start(south, 2)
	tcp, err := listener.Accept()
	p.must(err)
	defer tcp.Close()
	var offered []string
	tls.Server(tcp, &tls.Config{GetConfigForClient: func(client *tls.ClientHelloInfo) (*tls.Config, error) {
		offered = client.SupportedProtos
		return nil, io.EOF
	}}).Handshake()
	if !p.credentials(north).HasHint(offered) || newPair(t, 0).credentials(north).HasHint(offered) {
		t.Errorf("%q must be a hint to this cluster, and to no other", offered)
	}
}
