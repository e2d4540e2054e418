package peer

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"

	"github.com/kestrel-odds/homeward/internal/base/protocol"
	"github.com/kestrel-odds/homeward/internal/base/topology"
)

// MaxPayload bounds what one Send may carry.
const MaxPayload = protocol.MaxPacket

// version numbers the framing. What payloads may hold is up to package protocol.
const version = 5

// A frame is this header, little-endian, and then its payload. The checksum is
// the CRC-32C of everything after it. TLS guards the wire; the checksum guards
// against our own buffers and framing.
const (
	checksumAt    = 0
	versionAt     = 4
	kindAt        = 5
	lengthAt      = 6
	incarnationAt = 10
	markAt        = 18
	headerSize    = 26
)

type kind uint8

const (
	data kind = iota // Carries a payload for Receive.
	ping             // Only gives the other end something to acknowledge.
)

type frame struct {
	kind        kind
	incarnation topology.Incarnation
	mark        topology.Mark
	payload     []byte
}

var (
	castagnoli  = crc32.MakeTable(crc32.Castagnoli)
	errBadFrame = errors.New("bad frame")
)

func appendFrame(b []byte, f frame) []byte {
	start := len(b)
	b = append(b, 0, 0, 0, 0, version, byte(f.kind))
	b = binary.LittleEndian.AppendUint32(b, uint32(len(f.payload)))
	b = binary.LittleEndian.AppendUint64(b, uint64(f.incarnation))
	b = binary.LittleEndian.AppendUint64(b, uint64(f.mark))
	b = append(b, f.payload...)
	binary.LittleEndian.PutUint32(b[start+checksumAt:], crc32.Checksum(b[start+versionAt:], castagnoli))
	return b
}

// frameParser finds the frames in a stream that comes in pieces of any size. It
// allocates nothing but each frame's payload.
type frameParser struct {
	header     [headerSize]byte
	headerSeen int
	payload    []byte // Its capacity is the length that the header gives.
}

// feed calls deliver with each frame that b completes. After an error, feed no more.
func (p *frameParser) feed(b []byte, deliver func(frame)) error {
	for len(b) > 0 {
		if p.headerSeen < headerSize {
			n := copy(p.header[p.headerSeen:], b)
			if b, p.headerSeen = b[n:], p.headerSeen+n; p.headerSeen < headerSize {
				return nil
			}
			if err := p.begin(); err != nil {
				return err
			}
		}
		n := min(len(b), cap(p.payload)-len(p.payload))
		if p.payload, b = append(p.payload, b[:n]...), b[n:]; len(p.payload) < cap(p.payload) {
			return nil
		}
		f, err := p.finish()
		if err != nil {
			return err
		}
		deliver(f)
	}
	return nil
}

func (p *frameParser) begin() error {
	h := p.header[:]
	length := binary.LittleEndian.Uint32(h[lengthAt:])
	if h[versionAt] != version || kind(h[kindAt]) > ping || length > MaxPayload {
		return fmt.Errorf("%w: version %d, kind %d, length %d", errBadFrame, h[versionAt], h[kindAt], length)
	}
	p.payload = make([]byte, 0, length)
	return nil
}

func (p *frameParser) finish() (frame, error) {
	h := p.header[:]
	f := frame{
		kind:        kind(h[kindAt]),
		incarnation: topology.Incarnation(binary.LittleEndian.Uint64(h[incarnationAt:])),
		mark:        topology.Mark(binary.LittleEndian.Uint64(h[markAt:])),
		payload:     p.payload,
	}
	p.headerSeen, p.payload = 0, nil
	sum := crc32.Update(crc32.Checksum(h[versionAt:], castagnoli), castagnoli, f.payload)
	if sum != binary.LittleEndian.Uint32(h[checksumAt:]) {
		return frame{}, fmt.Errorf("%w: wrong checksum", errBadFrame)
	}
	return f, nil
}
