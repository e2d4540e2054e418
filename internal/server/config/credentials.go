package config

import (
	"cmp"
	"net"
	"net/url"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/transport/credentials"
)

// SharedName is in every node's certificate, for nginx and the gRPC libraries, which check all of
// their servers against one name. It need not name the cluster, since each has its own authority.
// No public authority may issue a name under .internal.
const SharedName = "homeward.internal"

// CertificateName returns the name that a node's certificate must carry for its
// peers. It names no host, so they know the node wherever it runs.
func (c *Config) CertificateName(id topology.NodeID) string {
	return id.String() + "." + c.Cluster + ".homeward"
}

// OpenCredentials loads and checks a node's certificates.
func (c *Config) OpenCredentials(n Node) (*credentials.Folder, error) {
	subject := credentials.Subject{Name: c.CertificateName(n.ID)}
	if n.ServesTLS() {
		subject.Host = n.Host()
	}
	return credentials.Open(n.Credentials, subject)
}

// ServesTLS reports whether the node's client port speaks TLS. Its URL decides.
func (n Node) ServesTLS() bool {
	u, err := url.Parse(n.URL)
	return err == nil && u.Scheme == "https"
}

// Host returns the name or address by which clients know the node.
func (n Node) Host() string {
	u, err := url.Parse(n.URL)
	if err != nil {
		return ""
	}
	return u.Hostname()
}

// APIAddress returns the HOST:PORT of the node's URL, which may leave out its scheme's usual port.
func (n Node) APIAddress() string {
	u, err := url.Parse(n.URL)
	if err != nil {
		return ""
	}
	return net.JoinHostPort(u.Hostname(), cmp.Or(u.Port(), map[string]string{"http": "80", "https": "443"}[u.Scheme]))
}
