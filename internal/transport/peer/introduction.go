package peer

import (
	"crypto/x509"

	"github.com/kestrel-odds/homeward/internal/core/registry"
	"github.com/kestrel-odds/homeward/internal/core/schema"
	"github.com/kestrel-odds/homeward/internal/transport/credentials"
)

// A node that was away during an add does not know the newcomer, and all whom it does know may be gone when it returns.
// So a node that was added says so in each hello. Until that has made it a peer, nothing else that it sends is read.

// Introductions connects a Mesh to its node's registry. Any goroutine may call the functions.
type Introductions struct {
	Registry func() *registry.Registry
	// Meet is given the introduction of a caller whose certificate has been checked, if it is news. It must not block.
	Meet func(registry.Introduction)
}

func (m *Mesh) introduction() (in registry.Introduction) {
	if known := m.opts.Introductions.Registry; known != nil {
		in, _ = known().Introduce(m.opts.Self)
	}
	return in
}

func (m *Mesh) meet(in registry.Introduction, theirs *x509.Certificate) {
	in.Certified = schema.Micros(credentials.IssuedAt(theirs).UnixMicro())
	if node := m.opts.Introductions; node.Registry != nil && node.Registry().IsNews(in) {
		node.Meet(in)
	}
}

// isTwin reports whether a caller is a second machine with an added member's name. Two commands that add one name
// at once both issue credentials, and the registry takes only one address. This node's own file may still move a member.
func (m *Mesh) isTwin(theirs hello) bool {
	if m.opts.Introductions.Registry == nil || theirs.address == "" {
		return false
	}
	in, added := m.opts.Introductions.Registry().Introduce(theirs.node)
	known := m.peer(theirs.node)
	return added && theirs.address != in.PeerAddress && known != nil && theirs.address != known.address
}
