package peer

import (
	"bytes"
	"math"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/kestrel-odds/homeward/internal/base/protocol"
	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/base/wire"
	"github.com/kestrel-odds/homeward/internal/core/registry"
)

// A node that was away during an add does not know the newcomer, and all whom it does know may be gone
// when it returns. A certificate is no reason to let a caller in: it is issued before the add, and outlasts a
// removal. So each member that dials an added node gives it a letter, which is a signed registry.Introduction.
// The newcomer keeps those, and shows them in its own hellos. Until one has made it a peer, nothing else that it sends is read.

// This and registry.MaxLetters keep a hello within maxHandshakeBytes.
const maxLetterBytes = 2 << 10

// Introductions connects a Mesh's letters to its node. Any goroutine may call the functions.
type Introductions struct {
	Registry func() *registry.Registry
	// Meet is given an introduction that a member has signed, and that is news. It must not block.
	Meet func(registry.Introduction)
	// Save keeps the node's letters for its next boot, which finds them in Saved.
	Save  func([]byte) error
	Saved []byte
}

type letter struct {
	registry.Introduction
	signer                 topology.NodeID
	signature, certificate []byte
}

// Says implements registry.Letter.
func (l letter) Says() (registry.Introduction, topology.NodeID) { return l.Introduction, l.signer }

// same ignores the signature, which is never the same twice.
func (l letter) same(other letter) bool {
	return l.Introduction == other.Introduction && l.signer == other.signer && bytes.Equal(l.certificate, other.certificate)
}

// text is what is signed. Its prefix sets it apart from all that TLS signs with the same key.
func (l letter) text() []byte { return l.appendContent([]byte("homeward introduces\x00")) }

func (l letter) appendContent(b []byte) []byte {
	b = wire.Bytes(wire.Uint(b, l.Node), l.PeerAddress)
	b = wire.Uint(wire.Uint(b, l.AsOf.Epoch), l.AsOf.Position)
	return wire.Uint(b, l.signer)
}

func encodeLetters(letters ...letter) (b []byte) {
	for _, l := range letters {
		b = wire.Bytes(wire.Bytes(l.appendContent(b), l.signature), l.certificate)
	}
	return b
}

// decodeLetters stops at the first that is malformed, or one too many.
func decodeLetters(b []byte) (letters []letter) {
	for r := wire.NewReader(b); r.Len() > 0 && len(letters) <= registry.MaxLetters; {
		var l letter
		l.Node = topology.NodeID(r.UintUpTo(math.MaxUint16))
		l.PeerAddress = string(r.Bytes())
		l.AsOf = registry.Stamp{Epoch: topology.Epoch(r.Uint()), Position: r.Uint()}
		l.signer = topology.NodeID(r.UintUpTo(math.MaxUint16))
		l.signature = r.Bytes()
		l.certificate = r.Bytes()
		if r.Err() == nil {
			letters = append(letters, l)
		}
	}
	return letters
}

// letterbox holds the letters that introduce this node. See registry.Keep.
type letterbox struct {
	mu      sync.Mutex
	letters []letter

	unsaved atomic.Bool
	saving  sync.Mutex
}

// add reports whether the letter, or those that its signer showed, say anything new.
func (box *letterbox) add(l letter, shown []letter, founders []topology.NodeID) bool {
	box.mu.Lock()
	defer box.mu.Unlock()
	before := box.letters
	box.letters = registry.Keep(before, l, shown, founders)
	return !slices.EqualFunc(before, box.letters, letter.same)
}

func (box *letterbox) encode() []byte {
	box.mu.Lock()
	defer box.mu.Unlock()
	return encodeLetters(box.letters...)
}

// lettersFor returns what to show a peer on dialling it: a letter about it, if it was added, and this node's own.
func (m *Mesh) lettersFor(to topology.NodeID, p purpose) string {
	if m.opts.Introductions.Registry == nil || p.channel != Control || p.joins {
		return ""
	}
	own := m.letterbox.encode()
	in, added := m.opts.Introductions.Registry().Introduce(to)
	if !added {
		return string(own)
	}
	l := letter{Introduction: in, signer: m.opts.Self}
	var err error
	if l.signature, l.certificate, err = m.opts.Credentials.Sign(l.text()); err != nil {
		m.warn("cannot sign a letter for a peer", to.String(), err)
		return string(own)
	}
	return string(append(encodeLetters(l), own...))
}

// letterAddress returns the address that a letter on this channel would give for the peer, or "" if none is due.
func (o *outbound) letterAddress() string {
	known := o.mesh.opts.Introductions.Registry
	if known == nil || o.channel != Control {
		return ""
	}
	in, _ := known().Introduce(o.to)
	return in.PeerAddress
}

// redialForLetter replaces a connection that is older than this node's knowledge of the peer's add.
// Only a hello carries a letter, and a connection may last for as long as this node does.
func (o *outbound) redialForLetter() {
	if s := o.current.Load(); s != nil && s.letterAddress != o.letterAddress() {
		signal(s.stale)
	}
}

// readLetters takes those of a caller whose certificate has been checked, though it may be no peer.
func (m *Mesh) readLetters(theirs hello) {
	node := m.opts.Introductions
	if node.Registry == nil {
		return
	}
	letters := slices.DeleteFunc(decodeLetters([]byte(theirs.letters)), func(l letter) bool { return len(encodeLetters(l)) > maxLetterBytes })
	for _, in := range registry.Believed(node.Registry(), m.opts.Self, theirs.node, letters, m.genuine) {
		node.Meet(in)
	}
	if len(letters) > 0 && letters[0].Node == m.opts.Self && letters[0].signer == theirs.node && m.peer(theirs.node) != nil {
		m.keep(letters[0], letters[1:])
	}
}

func (m *Mesh) genuine(l letter) bool {
	return m.opts.Credentials.Verify(m.opts.Config.CertificateName(l.signer), l.text(), l.signature, l.certificate) == nil
}

func (m *Mesh) keep(l letter, shown []letter) {
	if m.letterbox.add(l, shown, m.opts.Config.FounderIDs()) {
		m.letterbox.unsaved.Store(true)
		m.saveLetters()
	}
}

// saveLetters waits for the protocol that allows the file, so SetPeers calls it too. In a cluster that has
// been upgraded, a newcomer gets its letters before the registry that tells it which protocol is in force.
func (m *Mesh) saveLetters() {
	box := &m.letterbox
	if !box.unsaved.Load() || m.opts.InForce() < protocol.SavedLetters {
		return
	}
	m.running.Go(func() { // The caller must not wait for the disk.
		box.saving.Lock()
		defer box.saving.Unlock()
		if !box.unsaved.Swap(false) {
			return
		}
		if err := m.opts.Introductions.Save(box.encode()); err != nil {
			box.unsaved.Store(true)
			m.warn("cannot save the letters of introduction", m.opts.Self.String(), err)
		}
	})
}
