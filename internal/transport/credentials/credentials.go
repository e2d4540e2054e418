// Package credentials holds a running node's certificates, and follows the files
// that they come from.
//
// It promises that what it hands out was checked as a whole: the key fits the
// certificate, which names this node, is in date, and comes from an authority that
// the node trusts. Files that fail that check, as half-copied ones do, change nothing.
//
// It assumes that only the node's operator can write to the folder.
package credentials

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/kestrel-odds/homeward/internal/storage/durable"
	"github.com/kestrel-odds/homeward/internal/storage/files"
)

// The files of a node's folder.
const (
	CAFile          = "ca.crt" // One authority, or two while one replaces the other.
	CertificateFile = "node.crt"
	KeyFile         = "node.key"
	// An operator may add these, for the client port. Homeward never writes them.
	APICertificateFile = "api.crt"
	APIKeyFile         = "api.key"
)

// Backdating is how long before it was made a certificate is good from, so that a slow clock does not refuse it.
const Backdating = 30 * 24 * time.Hour

// Subject is whom a folder's certificates must be for.
type Subject struct {
	Name string // As the node's peers know it.
	Host string // As clients know it. Empty if they use no TLS.
}

// Folder is one node's credentials. Any goroutine may use it.
type Folder struct {
	dir     string
	subject Subject
	current atomic.Pointer[set]
	now     func() time.Time
}

// Open checks the credentials in dir, so that a mix-up is reported here and not
// by the peers.
func Open(dir string, subject Subject) (*Folder, error) {
	f := &Folder{dir: dir, subject: subject, now: time.Now}
	if _, err := f.Reload(); err != nil {
		return nil, fmt.Errorf("the credentials in %s: %w; copy the ones that `homeward init` or `homeward certificate renew` made for this node", dir, err)
	}
	return f, nil
}

// Reload switches to the folder's files, if they have changed and are valid.
func (f *Folder) Reload() (changed bool, err error) {
	found, err := readFiles(f.dir)
	if err != nil {
		return false, err
	}
	if old := f.current.Load(); old != nil && old.files == found {
		return false, nil
	}
	s, err := found.check(f.subject)
	if err != nil {
		return false, err
	}
	// The old files are gone, so a power cut must not take these. The folder may be read-only.
	_ = durable.SyncAll(files.OS, f.dir)
	f.current.Store(s)
	return true, nil
}

// ForPeer returns the settings for one connection to or from another node.
func (f *Folder) ForPeer() *tls.Config {
	s := f.current.Load()
	return &tls.Config{
		MinVersion:   tls.VersionTLS13,
		Certificates: []tls.Certificate{s.node},
		RootCAs:      s.pool,
		ClientCAs:    s.pool,
		ClientAuth:   tls.RequireAndVerifyClientCert,
		Time:         func() time.Time { return s.judgeDatesAt(f.now()) },
		// A resumed session would outlive the trust that it began under.
		SessionTicketsDisabled:      true,
		DynamicRecordSizingDisabled: true, // Small records only help browsers.
	}
}

// ForClients returns the settings of the client port. Each handshake uses the newest certificate.
func (f *Folder) ForClients() *tls.Config {
	return &tls.Config{
		MinVersion:                  tls.VersionTLS13,
		GetCertificate:              func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return &f.current.Load().api, nil },
		DynamicRecordSizingDisabled: true,
	}
}

// Issuer returns the authority that signed the node's certificate.
func (f *Folder) Issuer() *x509.Certificate { return f.current.Load().issuer }

// Trusts reports whether the authority that signed the other end's certificate is
// still among the node's. It ignores dates: an expiry must not cut a link that works.
func (f *Folder) Trusts(peer tls.ConnectionState) bool {
	authorities := f.current.Load().authorities
	return slices.ContainsFunc(peer.VerifiedChains, func(chain []*x509.Certificate) bool {
		return slices.ContainsFunc(authorities, chain[len(chain)-1].Equal)
	})
}
