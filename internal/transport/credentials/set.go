package credentials

import (
	"cmp"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"sync"
	"time"

	"github.com/kestrel-odds/homeward/api/input"
)

// set is the checked content of a folder. Only its cache changes.
type set struct {
	files       folderText
	node, api   tls.Certificate
	issuer      *x509.Certificate // Of node.
	authorities []*x509.Certificate
	pool        *x509.CertPool
	checkedAt   time.Time // It has a reading of the monotonic clock.

	// signed caches Trusts, which every connection asks at every heartbeat. It has one
	// entry for each certificate that has passed a handshake, by its hash.
	signed sync.Map
}

// folderText is the text of a folder. The last two are empty unless an operator added them.
type folderText struct{ ca, certificate, key, apiCertificate, apiKey string }

func readFiles(dir string) (folderText, error) {
	var failures []error
	read := func(name string, required bool) string {
		text, err := input.ReadFile(filepath.Join(dir, name))
		if required || !errors.Is(err, fs.ErrNotExist) {
			failures = append(failures, err)
		}
		return string(text)
	}
	found := folderText{read(CAFile, true), read(CertificateFile, true), read(KeyFile, true), read(APICertificateFile, false), read(APIKeyFile, false)}
	return found, cmp.Or(failures...)
}

// check lets a node start with certificates whose dates have yet to begin, since its clock may be slow and it has no
// others. A node that runs keeps those that work: if it was the maker's clock that was wrong, every client would refuse the new ones.
func (f folderText) check(subject Subject, starting bool) (s *set, err error) {
	s = &set{files: f, pool: x509.NewCertPool(), checkedAt: time.Now()}
	if s.authorities, err = ParseAuthorities([]byte(f.ca)); err != nil {
		return nil, fmt.Errorf("%s: %w", CAFile, err)
	}
	for _, authority := range s.authorities {
		s.pool.AddCert(authority)
	}
	if s.node, err = parsePair(f.certificate, f.key); err != nil {
		return nil, fmt.Errorf("%s and %s: %w", CertificateFile, KeyFile, err)
	}
	timeFor := func(c *x509.Certificate) time.Time {
		if starting {
			return later(s.checkedAt, c.NotBefore)
		}
		return s.checkedAt
	}
	chains, err := s.node.Leaf.Verify(x509.VerifyOptions{Roots: s.pool, DNSName: subject.Name, CurrentTime: timeFor(s.node.Leaf)})
	if err != nil {
		return nil, fmt.Errorf("%s: %w", CertificateFile, err)
	}
	s.issuer = chains[0][len(chains[0])-1]
	return s, s.chooseForClients(subject.Host, timeFor)
}

// chooseForClients prefers the operator's certificate. Who signed that one is for
// the clients to judge.
func (s *set) chooseForClients(host string, timeFor func(*x509.Certificate) time.Time) (err error) {
	name := CertificateFile
	if s.api = s.node; s.files.apiCertificate != "" || s.files.apiKey != "" {
		name = APICertificateFile
		if s.api, err = parsePair(s.files.apiCertificate, s.files.apiKey); err != nil {
			return fmt.Errorf("%s and %s: %w", APICertificateFile, APIKeyFile, err)
		}
	}
	if host == "" {
		return nil
	}
	if now, leaf := timeFor(s.api.Leaf), s.api.Leaf; now.Before(leaf.NotBefore) || now.After(leaf.NotAfter) {
		return fmt.Errorf("%s is good only from %s to %s", name, leaf.NotBefore.Format(time.DateOnly), leaf.NotAfter.Format(time.DateOnly))
	}
	if err := s.api.Leaf.VerifyHostname(host); err != nil {
		return fmt.Errorf("%s does not name the host of the node's url: %w", name, err)
	}
	return nil
}

// parsePair words its own error, since the library's may quote a key's file.
func parsePair(certificate, key string) (tls.Certificate, error) {
	if _, err := input.PEM(certificate); err != nil {
		return tls.Certificate{}, fmt.Errorf("in the certificate, %w", err)
	}
	pair, err := tls.X509KeyPair([]byte(certificate), []byte(key))
	if err != nil {
		return pair, errors.New("they are not a certificate and its key, in PEM")
	}
	return pair, nil
}

// ParseAuthorities reads a bundle of certificates. It refuses one that was cut
// short, which would drop an authority that is still in use.
func ParseAuthorities(bundle []byte) (authorities []*x509.Certificate, err error) {
	blocks, err := input.PEM(string(bundle))
	if err != nil {
		return nil, fmt.Errorf("it holds something other than whole certificates: %w", err)
	}
	for _, block := range blocks {
		authority, err := x509.ParseCertificate(block.Bytes)
		if err != nil {
			return nil, err
		}
		authorities = append(authorities, authority)
	}
	if len(authorities) == 0 {
		return nil, errors.New("it holds no certificate")
	}
	return authorities, nil
}

// IssuedAt undoes Backdating.
func IssuedAt(c *x509.Certificate) time.Time {
	return c.NotBefore.Add(min(Backdating, c.NotAfter.Sub(c.NotBefore)))
}
