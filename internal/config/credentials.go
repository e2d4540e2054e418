package config

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"os"
	"path/filepath"

	"github.com/kestrel-odds/homeward/internal/topology"
)

// The files of a node's Credentials folder.
const (
	CAFile          = "ca.crt"
	CertificateFile = "node.crt"
	KeyFile         = "node.key"
)

// CertificateName returns the name that a node's certificate must carry. It
// names no host, so a node can move without new credentials.
func (c *Config) CertificateName(id topology.NodeID) string {
	return id.String() + "." + c.Cluster + ".homeward"
}

// TLS loads a node's credentials for mutual TLS 1.3, as client or server. It
// checks them first, so that a mix-up is reported here and not by the peers.
func (c *Config) TLS(id topology.NodeID) (*tls.Config, error) {
	n, ok := c.Node(id)
	if !ok {
		return nil, fmt.Errorf("the configuration has no node %s: use one of %v", id, c.NodeIDs())
	}
	own, authority, err := loadCredentials(n.Credentials, c.CertificateName(id))
	if err != nil {
		return nil, fmt.Errorf("credentials of %s: %w; copy the ones that `homeward init` made for it to %s", id, err, n.Credentials)
	}
	return &tls.Config{
		MinVersion:   tls.VersionTLS13,
		Certificates: []tls.Certificate{own},
		RootCAs:      authority,
		ClientCAs:    authority,
		ClientAuth:   tls.RequireAndVerifyClientCert,
	}, nil
}

func loadCredentials(dir, name string) (tls.Certificate, *x509.CertPool, error) {
	own, err := tls.LoadX509KeyPair(filepath.Join(dir, CertificateFile), filepath.Join(dir, KeyFile))
	if err != nil {
		return own, nil, err
	}
	pem, err := os.ReadFile(filepath.Join(dir, CAFile))
	if err != nil {
		return own, nil, err
	}
	authority := x509.NewCertPool()
	if !authority.AppendCertsFromPEM(pem) {
		return own, nil, fmt.Errorf("%s holds no certificate", CAFile)
	}
	_, err = own.Leaf.Verify(x509.VerifyOptions{Roots: authority, DNSName: name})
	return own, authority, err
}
