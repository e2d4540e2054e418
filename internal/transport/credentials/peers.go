package credentials

import (
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"slices"
	"time"
)

// ForPeer returns the settings for one connection from another node.
func (f *Folder) ForPeer() *tls.Config {
	return f.betweenNodes("", x509.ExtKeyUsageClientAuth)
}

// ToPeer returns the settings for one connection to the node whose certificate has that name.
func (f *Folder) ToPeer(name string) *tls.Config {
	settings := f.betweenNodes(name, x509.ExtKeyUsageServerAuth)
	settings.ServerName = name
	settings.InsecureSkipVerify = true // VerifyConnection does it.
	return settings
}

// betweenNodes verifies the other end itself, since crypto/tls would choose the time before it had seen the certificate.
//
// A certificate whose dates have yet to begin is taken. Its authority has signed it, so it has been made, and it is
// this node's clock that is slow. That only ever moves the time forward, so it lets in nothing that has expired.
func (f *Folder) betweenNodes(name string, usage x509.ExtKeyUsage) *tls.Config {
	s := f.current.Load()
	return &tls.Config{
		MinVersion:   tls.VersionTLS13,
		Certificates: []tls.Certificate{s.node},
		ClientCAs:    s.pool,
		ClientAuth:   tls.RequireAnyClientCert,
		VerifyConnection: func(peer tls.ConnectionState) error {
			leaf := peer.PeerCertificates[0]
			at := later(s.judgeDatesAt(f.now()), leaf.NotBefore)
			if _, err := leaf.Verify(x509.VerifyOptions{Roots: s.pool, DNSName: name, CurrentTime: at, KeyUsages: []x509.ExtKeyUsage{usage}}); err != nil {
				return &tls.CertificateVerificationError{UnverifiedCertificates: peer.PeerCertificates, Err: err}
			}
			return nil
		},
		// A resumed session would outlive the trust that it began under.
		SessionTicketsDisabled:      true,
		DynamicRecordSizingDisabled: true, // Small records only help browsers.
	}
}

// Trusts reports whether the authority that signed the other end's certificate is
// still among the node's. It ignores dates: an expiry must not cut a link that works.
func (f *Folder) Trusts(peer tls.ConnectionState) bool {
	if !peer.HandshakeComplete {
		return false
	}
	s, leaf := f.current.Load(), peer.PeerCertificates[0]
	key := sha256.Sum256(leaf.Raw)
	signed, known := s.signed.Load(key)
	if !known {
		signed = slices.ContainsFunc(s.authorities, func(a *x509.Certificate) bool { return leaf.Equal(a) || leaf.CheckSignatureFrom(a) == nil })
		s.signed.Store(key, signed)
	}
	return signed.(bool)
}

// Dates returns when the node's certificate ends, and the time by which it judges those of its peers.
func (f *Folder) Dates() (ends, judgesAt time.Time) {
	s := f.current.Load()
	return s.node.Leaf.NotAfter, s.judgeDatesAt(f.now())
}

// judgeDatesAt returns the time by which to judge whether a peer's certificate has expired.
//
// A wall clock that has left the dates of the node's own certificate has either jumped, or that has really expired.
// The monotonic clock tells which, since it has counted only the time that has passed. The true time at which
// it began to count was no earlier than the certificate's making.
func (s *set) judgeDatesAt(now time.Time) time.Time {
	own := s.node.Leaf
	if !now.Before(own.NotBefore) && !now.After(own.NotAfter) {
		return now
	}
	return later(s.checkedAt, IssuedAt(own)).Add(time.Since(s.checkedAt))
}

func later(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}
