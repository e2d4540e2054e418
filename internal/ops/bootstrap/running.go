package bootstrap

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"net/url"
	"slices"
	"sync"
	"time"

	"github.com/kestrel-odds/homeward/internal/server/config"
	"github.com/kestrel-odds/homeward/internal/transport/credentials"
)

// askFor bounds the wait for nodes that are down, or out of reach.
const askFor = 2 * time.Second

// LearnAdds is for a folder that is about to issue certificates, and may be a copy from before a founder was added
// again. It looks at the certificate that each founder among nodes shows now, and records those that say so.
// A node that does not answer is passed over, since a renewal must work when none can start.
func LearnAdds(ctx context.Context, dir string, c *config.Config, nodes []config.Node) error {
	ctx, cancel := context.WithTimeout(ctx, askFor)
	defer cancel()
	return learnAdds(ctx, dir, c, nodes)
}

func learnAdds(ctx context.Context, dir string, c *config.Config, nodes []config.Node) error {
	_, bundle, err := loadAuthority(dir, CAKeyFile)
	if err != nil {
		return nil // The step that follows says what is wrong.
	}
	added := make([]bool, len(nodes))
	var asking sync.WaitGroup
	for i, n := range nodes {
		if !slices.Contains(c.FounderIDs(), n.ID) || wasAdded(dir, c, n) {
			continue
		}
		asking.Go(func() { added[i] = runsAsAdded(ctx, n, c.CertificateName(n.ID), bundle) })
	}
	asking.Wait()
	for i, n := range nodes {
		if added[i] {
			err = errors.Join(err, recordAdded(dir, c, n.ID))
		}
	}
	return err
}

// runsAsAdded tries both of a node's ports at once. A firewall may hide one, and the other may have no TLS or the operator's certificate.
func runsAsAdded(ctx context.Context, n config.Node, name string, bundle []*x509.Certificate) bool {
	addresses := []string{n.PeerAddress}
	if u, err := url.Parse(n.URL); err == nil && n.ServesTLS() {
		if u.Port() == "" {
			u.Host += ":443"
		}
		addresses = append(addresses, u.Host)
	}
	shown := make(chan *x509.Certificate, len(addresses))
	for _, address := range addresses {
		go func() { shown <- certificateAt(ctx, address) }()
	}
	for range addresses {
		certificate := <-shown
		if certificate == nil || certificate.Subject.CommonName != name {
			continue
		}
		signed := func(authority *x509.Certificate) bool { return certificate.CheckSignatureFrom(authority) == nil }
		if slices.ContainsFunc(bundle, signed) {
			return slices.Contains(certificate.Subject.OrganizationalUnit, credentials.AddedUnit)
		}
	}
	return false
}

// certificateAt returns what a server shows, unchecked, or nil. It may have expired. Whoever
// shows it, the authority's signature is proof enough that it was issued.
func certificateAt(ctx context.Context, address string) (shown *x509.Certificate) {
	dialer := tls.Dialer{Config: &tls.Config{
		MinVersion:         tls.VersionTLS13,
		InsecureSkipVerify: true,
		VerifyConnection: func(state tls.ConnectionState) error {
			shown = state.PeerCertificates[0]
			return nil
		},
	}}
	if conn, err := dialer.DialContext(ctx, "tcp", address); err == nil {
		_ = conn.Close()
	}
	return shown
}
