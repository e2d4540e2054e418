package node

import (
	"slices"
	"time"

	"github.com/kestrel-odds/homeward/internal/base/protocol"
	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/base/wire"
	"github.com/kestrel-odds/homeward/internal/core/lease"
	"github.com/kestrel-odds/homeward/internal/core/ledger"
	"github.com/kestrel-odds/homeward/internal/core/peers"
	"github.com/kestrel-odds/homeward/internal/core/quorum"
	"github.com/kestrel-odds/homeward/internal/core/registry"
)

// A frame goes from one node to another, perhaps by way of a third. A packet is what crosses one
// link: a run of parts, each after a byte that says what it is.
const (
	partGeneration byte = iota // The sender's. It comes first, and once.
	partFrame                  // From the sender to the receiver.
	partTransit                // A frame for the receiver to pass on.
	partPassed                 // A frame that the sender passes on.
	partProbe

	// FirstForeignPart and above are free for packets that the host keeps to itself.
	FirstForeignPart byte = 64
)

// Channel is a class of traffic. Frames on one never wait behind those on another.
type Channel = peers.Channel

// The channels.
const (
	Control = peers.Control
	Live    = peers.Live
	Bulk    = peers.Bulk
)

// Sender says who sent a packet or a frame, and the state of its disk at that moment.
type Sender struct {
	Node        topology.NodeID
	Boot        topology.Boot
	Incarnation topology.Incarnation
	Mark        topology.Mark
}

// Packet is one that has arrived.
type Packet struct {
	From       Sender
	Generation topology.Generation
	Frames     []*Frame // For this node.
	Transit    []Transit

	probe *peers.Probe
}

// Channel returns the one on which it crossed its link. A packet with only a probe is on Control.
func (p *Packet) Channel() Channel {
	switch {
	case len(p.Transit) > 0:
		return p.Transit[0].Channel.Relayed()
	case len(p.Frames) == 0:
		return Control
	case p.Frames[0].Via != 0:
		return p.Frames[0].Channel.Relayed()
	}
	return p.Frames[0].Channel
}

// Transit is a frame for a third node. A relay does not look inside.
type Transit struct {
	To topology.NodeID
	peers.Envelope
	Payload []byte
}

// DecodePacket needs no Node, so a connection's own goroutine can save the node the work.
// The result points into payload. With an error, it holds the items before the bad one.
func DecodePacket(from Sender, to topology.NodeID, payload []byte) (*Packet, error) {
	r := wire.NewReader(payload)
	r.UintUpTo(uint64(partGeneration))
	p := &Packet{From: from, Generation: topology.Generation(r.Word())}
	for r.Len() > 0 {
		if err := p.readPart(&r, to); err != nil {
			return p, err
		}
	}
	return p, r.Err()
}

func (p *Packet) readPart(r *wire.Reader, to topology.NodeID) error {
	switch byte(r.UintUpTo(uint64(partProbe))) {
	case partGeneration:
		r.Fail()
	case partFrame:
		return p.readFrame(r, p.From, p.Generation, 0, to)
	case partPassed:
		origin := Sender{quorum.ReadNode(r), topology.Boot(r.Word()), topology.Incarnation(r.Word()), topology.Mark(r.Uint())}
		return p.readFrame(r, origin, topology.Generation(r.Word()), p.From.Node, to)
	case partTransit:
		if t := (Transit{quorum.ReadNode(r), readEnvelope(r, to), r.Bytes()}); r.Err() == nil {
			p.Transit = append(p.Transit, t)
		}
	case partProbe:
		if probe := peers.ReadProbe(r); r.Err() == nil {
			p.probe = &probe
		}
	}
	return nil
}

func (p *Packet) readFrame(r *wire.Reader, from Sender, generation topology.Generation, via, to topology.NodeID) error {
	e, payload := readEnvelope(r, via), r.Bytes()
	if r.Err() != nil {
		return r.Err()
	}
	f, err := DecodeFrame(from, to, payload)
	f.Envelope, f.Generation = e, generation
	p.Frames = append(p.Frames, f)
	return err
}

func readEnvelope(r *wire.Reader, via topology.NodeID) peers.Envelope {
	return peers.Envelope{Via: via, Channel: Channel(r.UintUpTo(uint64(Bulk))), Stamp: peers.ReadInstant(r)}
}

func appendFrame(b []byte, e peers.Envelope, payload []byte) []byte {
	return wire.Bytes(wire.Uint(wire.Uint(b, e.Channel), e.Stamp), payload)
}

// SplitPacket returns a packet for each item of each frame, so that the simulator can lose one
// and deliver the rest.
func SplitPacket(payload []byte) (packets [][]byte) {
	header := payload[:headerBytes]
	for r := wire.NewReader(payload[headerBytes:]); r.Len() > 0; {
		rest := payload[len(payload)-r.Len():]
		var p Packet
		_ = p.readPart(&r, 0)
		part := rest[:len(rest)-r.Len()]
		var frame []byte
		switch {
		case len(p.Frames) > 0:
			frame = p.Frames[0].payload
		case len(p.Transit) > 0:
			frame = p.Transit[0].Payload
		}
		if len(frame) == 0 {
			packets = append(packets, slices.Concat(header, part))
			continue
		}
		head := part[:len(part)-len(wire.Bytes(nil, frame))]
		for _, item := range splitFrame(frame) {
			packets = append(packets, wire.Bytes(slices.Concat(header, head), item))
		}
	}
	return packets
}

// JoinPackets undoes SplitPacket, one item at a time. It appends to the first, which may be nil.
func JoinPackets(packet, item []byte) []byte {
	return append(packet, item[min(len(packet), headerBytes):]...)
}

// headerBytes is the size of the partGeneration with which a packet begins.
const headerBytes = 1 + 8

// fullPayload is the size beyond which a frame or a packet takes no more.
const fullPayload = 256 << 10

// maxItem bounds one item. It may end a frame that is nearly full, which may end a packet that is, and those have headers.
const maxItem = protocol.MaxPacket - 3*fullPayload

// Outbox gathers a turn's items into one frame for each peer and channel, and those into one
// packet for each link and channel.
type Outbox struct {
	view            *peers.View
	generation      topology.Generation
	now             lease.Instant
	beat            time.Duration
	frames, packets payloads

	tell func(frame *payload) // See bootWatch.tell.
	deaf bool                 // No packet has reached this boot, so its frames are dropped. See boots.go.

	records ledger.Unpacker
}

// payloads keeps its memory from turn to turn.
type payloads []payload

type payload struct {
	to      topology.NodeID
	channel Channel
	bytes   []byte

	heldUntil lease.Instant      // Zero unless a frame has only spare messages.
	registry  *registry.Registry // The last that a frame has been given.

	mayVouch bool // Some entry in a frame may vouch for a boot.
	elects   bool // It has a vote, or a request for one.
}

// begin starts an item, and returns the bytes to append it to.
func (ps *payloads) begin(to topology.NodeID, channel Channel, kind byte) *[]byte {
	p := ps.withRoom(to, channel)
	p.bytes = append(p.bytes, kind)
	return &p.bytes
}

// withRoom returns a payload for an item that must leave in this turn.
func (ps *payloads) withRoom(to topology.NodeID, channel Channel) *payload {
	p := ps.find(to, channel)
	p.heldUntil = 0
	return p
}

// find returns the last payload of a peer and channel that has items, or if that is full, the one after it.
func (ps *payloads) find(to topology.NodeID, channel Channel) *payload {
	var found *payload
	for i := range *ps {
		switch p := &(*ps)[i]; {
		case p.to != to || p.channel != channel:
		case len(p.bytes) >= fullPayload:
			found = nil
		case len(p.bytes) > 0 || found == nil:
			found = p
		}
	}
	if found == nil {
		*ps = append(*ps, payload{to: to, channel: channel})
		found = &(*ps)[len(*ps)-1]
	}
	return found
}

func (ps payloads) drain(channel Channel, now lease.Instant, take func(*payload)) {
	for i := range ps {
		if p := &ps[i]; p.channel == channel && len(p.bytes) > 0 && now >= p.heldUntil {
			take(p)
			p.bytes = p.bytes[:0]
			p.registry, p.mayVouch, p.elects = nil, false, false
		}
	}
}

// Drain empties one channel, in order. Bulk must be drained last, since it carries the relayed
// frames of Live. send must not keep the payload. It may drop any packet: every sender repeats
// what matters.
func (o *Outbox) Drain(channel Channel, send func(to topology.NodeID, payload []byte)) {
	o.frames.drain(channel, o.now, func(frame *payload) {
		if !o.deaf {
			o.tell(frame)
			o.view.Send(o.view.Peer(frame.to), channel, frame.bytes, o.addFrame)
		}
	})
	o.packets.drain(channel, o.now, func(packet *payload) { send(packet.to, packet.bytes) })
}

// beginPart starts a part, and returns the bytes to append it to.
func (o *Outbox) beginPart(to topology.NodeID, channel Channel, kind byte) *[]byte {
	p := o.packets.withRoom(to, channel)
	if len(p.bytes) == 0 {
		p.bytes = wire.Word(append(p.bytes, partGeneration), o.generation)
	}
	p.bytes = append(p.bytes, kind)
	return &p.bytes
}

// addFrame puts a frame on the first link of its path.
func (o *Outbox) addFrame(to topology.NodeID, e peers.Envelope, frame []byte) {
	if e.Via == 0 {
		b := o.beginPart(to, e.Channel, partFrame)
		*b = appendFrame(*b, e, frame)
	} else {
		b := o.beginPart(e.Via, e.Channel.Relayed(), partTransit)
		*b = appendFrame(wire.Uint(*b, to), e, frame)
	}
}

// addPassed puts another node's frame on the second link of its path.
func (o *Outbox) addPassed(in *Packet, t *Transit) {
	from := in.From
	b := o.beginPart(t.To, t.Channel.Relayed(), partPassed)
	*b = wire.Uint(wire.Word(wire.Word(wire.Uint(*b, from.Node), from.Boot), from.Incarnation), from.Mark)
	*b = appendFrame(wire.Word(*b, in.Generation), t.Envelope, t.Payload)
}

func (o *Outbox) addProbe(to topology.NodeID, m peers.Probe) {
	b := o.beginPart(to, Control, partProbe)
	*b = m.Append(*b)
}
