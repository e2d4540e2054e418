package node

import (
	"bytes"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/base/wire"
	"github.com/kestrel-odds/homeward/internal/transport/peer"
)

// maxNotes bounds the notes that wait to be read. Further ones are dropped.
const maxNotes = 64

// SendNote passes a few kilobytes to whoever reads another node's Notes. It never
// blocks, and the note may be lost. Notes travel beside bets: the channel for
// catch-up is slowest just when an operator most wants to see.
func (n *Node) SendNote(to topology.NodeID, note []byte) {
	s := n.takeScratch()
	defer s.finish()
	s.add(to, peer.Live, itemNote, func(b []byte) []byte { return wire.Bytes(b, note) })
}

// Notes delivers what other nodes send with SendNote.
func (n *Node) Notes() <-chan []byte { return n.notes }

func (n *Node) receiveNote(note []byte) {
	select {
	case n.notes <- bytes.Clone(note):
	default:
	}
}
