package peer

import (
	"crypto/x509"
	"time"
)

// TLS judges a certificate once, and a connection can last for years. So both ends
// look again at every beat, and dropping an authority cuts off whoever depends on it.

// trusts reports whether the other end's certificate would still be accepted.
func (m *Mesh) trusts(c *conn) bool { return m.opts.Credentials.Trusts(c.ConnectionState()) }

// followTrust has a stream replaced, while it still works, once either end of it
// depends on an authority that is on its way out. issuer signed our certificate
// when it was dialled. A mere renewal replaces nothing.
func (m *Mesh) followTrust(s *stream, issuer *x509.Certificate) {
	ticker := time.NewTicker(beat)
	defer ticker.Stop()
	for distrusted := 0; distrusted < silentBeats; {
		select {
		case <-ticker.C:
		case <-s.closed:
			return
		}
		if !m.trusts(s.conn) {
			distrusted++
		}
		if distrusted > 0 || !issuer.Equal(m.opts.Credentials.Issuer()) {
			signal(s.stale)
		}
	}
	s.close()
}
