// Package credentials holds a running node's certificates, and follows the files
// that they come from.
//
// It promises that what it hands out was checked as a whole: the key fits the
// certificate, which names this node, has not expired, and comes from an authority that
// the node trusts. Files that fail that check, as half-copied ones do, change nothing.
//
// It assumes that only the node's operator can write to the folder.
package credentials

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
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
		cure := "copy the ones that `homeward init` or `homeward certificate renew` made for this node"
		if invalid, ok := errors.AsType[x509.CertificateInvalidError](err); ok && invalid.Reason == x509.Expired {
			cure = "set this machine's clock if that time is wrong, or else " + cure
		}
		return nil, fmt.Errorf("the credentials in %s: %w; %s", dir, err, cure)
	}
	return f, nil
}

// Reload switches to the folder's files, if they have changed and are valid.
func (f *Folder) Reload() (changed bool, err error) {
	found, err := readFiles(f.dir)
	if err != nil {
		return false, err
	}
	old := f.current.Load()
	if old != nil && old.files == found {
		return false, nil
	}
	s, err := found.check(f.subject, old == nil)
	if err != nil {
		return false, err
	}
	// The old files are gone, so a power cut must not take these. The folder may be read-only.
	_ = durable.SyncAll(files.OS, f.dir)
	f.current.Store(s)
	return true, nil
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
