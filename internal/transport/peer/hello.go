package peer

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"time"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/base/wire"
)

// hello is the first thing that each end sends once TLS is up. Each checks the
// other's, so both can log why they refuse to talk.
type hello struct {
	node topology.NodeID
	boot topology.Boot
	purpose
	settings
}

// purpose says what a connection is for. Only the dialler's counts.
type purpose struct {
	channel Channel
	stream  streamID
	joins   bool // It is a further subflow of a stream that has begun.
}

// settings are those on which nodes must agree. Two nodes that differed would
// count different majorities, or end the same lease at different times.
type settings struct {
	shards, copies, seats int
	lease                 time.Duration
}

func (s settings) String() string {
	return fmt.Sprintf("shards %d, copies %d, seats %d, lease %v", s.shards, s.copies, s.seats, s.lease)
}

// errRefused marks a failed handshake that will fail again until someone acts.
var errRefused = errors.New("refused")

func (m *Mesh) hello(p purpose) hello {
	c := m.opts.Config
	return hello{m.opts.Self, m.opts.Boot, p, settings{c.Shards, c.Copies, c.Seats, c.Lease}}
}

// encode returns a version byte, a two-byte length and a body. Every version
// must start that way, so that any two can recognise each other.
func (h hello) encode() []byte {
	body := wire.Uint(nil, h.node)
	body = wire.Word(body, h.boot)
	body = wire.Uint(body, h.channel)
	body = wire.Word(body, h.stream)
	body = wire.Bool(body, h.joins)
	body = wire.Uint(body, h.shards)
	body = wire.Uint(body, h.copies)
	body = wire.Uint(body, h.seats)
	body = wire.Uint(body, h.lease)
	return append(binary.LittleEndian.AppendUint16([]byte{version}, uint16(len(body))), body...)
}

func readHello(from io.Reader) (hello, error) {
	var prefix [3]byte
	if _, err := io.ReadFull(from, prefix[:]); err != nil {
		return hello{}, err
	}
	body := make([]byte, binary.LittleEndian.Uint16(prefix[1:]))
	if _, err := io.ReadFull(from, body); err != nil {
		return hello{}, err
	}
	if prefix[0] != version {
		return hello{}, fmt.Errorf("%w: it speaks protocol version %d, and this node %d; run the same release on both", errRefused, prefix[0], version)
	}
	r := wire.NewReader(body)
	h := hello{
		node:    topology.NodeID(r.UintUpTo(math.MaxUint16)),
		boot:    topology.Boot(r.Word()),
		purpose: purpose{channel: Channel(r.UintUpTo(channels - 1)), stream: streamID(r.Word()), joins: r.Bool()},
		settings: settings{
			shards: int(r.UintUpTo(math.MaxUint16)),
			copies: int(r.UintUpTo(math.MaxUint16)),
			seats:  int(r.UintUpTo(math.MaxUint16)),
			lease:  time.Duration(r.UintUpTo(math.MaxInt64)),
		},
	}
	if err := r.Close(); err != nil {
		return hello{}, fmt.Errorf("%w: its hello has a %w", errRefused, err)
	}
	return h, nil
}

// exchangeHellos finishes the TLS handshake, sends our hello and checks the peer's.
func (m *Mesh) exchangeHellos(c *conn, p purpose) (hello, error) {
	c.SetDeadline(time.Now().Add(openTimeout))
	defer c.SetDeadline(time.Time{})
	if _, err := c.Write(m.hello(p).encode()); err != nil {
		return hello{}, err
	}
	theirs, err := readHello(c)
	if err != nil {
		return hello{}, err
	}
	if m.peer(theirs.node) == nil {
		return hello{}, fmt.Errorf("%w: %s is not a peer of this node: it was removed, or has yet to be added with `homeward node add`", errRefused, theirs.node)
	}
	certificate := c.ConnectionState().PeerCertificates[0]
	if err := certificate.VerifyHostname(m.opts.Config.CertificateName(theirs.node)); err != nil {
		return hello{}, fmt.Errorf("%w: it claims to be %s, but: %w", errRefused, theirs.node, err)
	}
	if ours := m.hello(p).settings; theirs.settings != ours {
		return hello{}, fmt.Errorf("%w: %s has %v, and this node has %v; give every node the same file", errRefused, theirs.node, theirs.settings, ours)
	}
	return theirs, nil
}
