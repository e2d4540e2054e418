package credentials

import (
	"crypto/sha256"
	"crypto/x509"
	"encoding/hex"
	"slices"
)

// Hint returns a name that a node puts in the ALPN list of its ClientHello, so that
// its peers can serve it ahead of strangers. The name is a hash of the certificate of
// the node's authority. It authenticates nobody: anyone who has ca.crt can work it out.
func (f *Folder) Hint() string { return hintOf(f.Issuer()) }

// HasHint reports whether an ALPN list has the hint of an authority that the node trusts.
func (f *Folder) HasHint(names []string) bool {
	return slices.ContainsFunc(f.current.Load().authorities, func(authority *x509.Certificate) bool {
		return slices.Contains(names, hintOf(authority))
	})
}

func hintOf(authority *x509.Certificate) string {
	sum := sha256.Sum256(authority.Raw)
	return "homeward/" + hex.EncodeToString(sum[:16])
}
