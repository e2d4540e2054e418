package peer

import (
	"crypto/x509"
	"slices"
)

// TLS verifies a certificate once, and a connection can last for years. So both ends
// check again at every heartbeat: dropping an authority disconnects the nodes that it signed.
// Raising the protocol likewise disconnects a node that is too old for it.

// trusts reports whether the other end's certificate and protocol would still be accepted.
func (m *Mesh) trusts(c *conn) bool {
	return m.opts.Credentials.Trusts(c.ConnectionState()) && m.spoken().Overlaps(c.speaks)
}

// redialOnRotation has a stream replaced, while it still works, once the certificate at
// either end comes from an authority that is being rotated out. issuer signed our
// certificate when the stream was dialled. A renewal under the same authority changes nothing.
func (m *Mesh) redialOnRotation(s *stream, issuer *x509.Certificate) {
	for distrusted := 0; distrusted < maxMissedHeartbeats; {
		if !m.awaitHeartbeat(s.ctx) {
			return
		}
		if slices.ContainsFunc(s.currentSubflows(), func(c *conn) bool { return !m.trusts(c) }) {
			distrusted++
		}
		if distrusted > 0 || !issuer.Equal(m.opts.Credentials.Issuer()) {
			signal(s.stale)
		}
	}
	s.close()
}
