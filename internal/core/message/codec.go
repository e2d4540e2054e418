package message

import (
	"math"
	"time"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/base/wire"
	"github.com/kestrel-odds/homeward/internal/core/call"
	"github.com/kestrel-odds/homeward/internal/core/lease"
	"github.com/kestrel-odds/homeward/internal/core/quorum"
	"github.com/kestrel-odds/homeward/internal/core/schema"
	"github.com/kestrel-odds/homeward/internal/core/shardlog"
)

// The kinds of message on the wire. The frame around them carries the version.
const (
	kindRenewal byte = iota
	kindNotice
	kindReport
	kindVoteRequest
	kindVote
	kindAppend
	kindAck
	kindForward
	kindRefusal
	kindDatedForward
	kindOfferedVote
	kindSecondWanted
	kindSecond
)

var newBody = [...]func() Body{
	kindRenewal:      func() Body { return new(Renewal) },
	kindNotice:       func() Body { return new(Notice) },
	kindReport:       func() Body { return new(Report) },
	kindVoteRequest:  func() Body { return new(VoteRequest) },
	kindVote:         func() Body { return new(Vote) },
	kindOfferedVote:  func() Body { return &Vote{Offer: new(Offer)} },
	kindAppend:       func() Body { return new(Append) },
	kindAck:          func() Body { return new(Ack) },
	kindForward:      func() Body { return new(Forward) },
	kindDatedForward: func() Body { return new(Forward) },
	kindRefusal:      func() Body { return new(Refusal) },
	kindSecondWanted: func() Body { return new(SecondWanted) },
	kindSecond:       func() Body { return new(Second) },
}

// plainBody is any body but a Forward. It can be read from its bytes alone.
type plainBody interface{ read(r *wire.Reader) }

// Classifier returns the class of a request. That is the service's policy, and is not sent.
type Classifier func(*schema.Request) call.Class

// AppendMessage encodes m, less From, To and Boot, which the connection knows.
func AppendMessage(b []byte, m *Message) []byte {
	b = wire.Uint(wire.Uint(b, m.Shard), m.Epoch)
	return m.Body.append(wire.Uint(b, m.Body.kind()))
}

// ReadMessage decodes what AppendMessage wrote. The result points into r's buffer.
func ReadMessage(r *wire.Reader, classOf Classifier) Message {
	m := Message{Shard: topology.ShardID(r.UintUpTo(math.MaxUint16)), Epoch: topology.Epoch(r.Uint())}
	kind := byte(r.UintUpTo(uint64(len(newBody) - 1)))
	m.Body = newBody[kind]()
	if forward, ok := m.Body.(*Forward); ok {
		busy := 0
		if kind == kindDatedForward {
			forward.SentAt, forward.Serial, busy = schema.Micros(r.Word()), r.Word(), int(r.UintUpTo(MaxForward))
		}
		forward.read(r, classOf, busy)
	} else {
		m.Body.(plainBody).read(r)
	}
	return m
}

func appendRenewal(b []byte, v lease.Renewal) []byte {
	return wire.Uint(wire.Uint(wire.Uint(b, v.Round), int64(v.SentAt)), v.Length)
}

func readRenewal(r *wire.Reader) lease.Renewal {
	return lease.Renewal{Round: r.Uint(), SentAt: lease.Instant(r.UintUpTo(math.MaxInt64)), Length: readDuration(r)}
}

func readDuration(r *wire.Reader) time.Duration { return time.Duration(r.UintUpTo(uint64(time.Hour))) }

func readTrust(r *wire.Reader) lease.Trust { return lease.Trust(r.UintUpTo(uint64(lease.Vouched))) }

func readMemory(r *wire.Reader) lease.Memory { return lease.Memory(r.UintUpTo(uint64(lease.Lost))) }

func appendCursors(b []byte, c Cursors) []byte {
	b = wire.Uint(wire.Uint(wire.Uint(b, c.Committed), c.Released), c.InBoth)
	return wire.Bool(wire.Uint(wire.Uint(wire.Uint(b, c.Near), c.Paired), c.Partner), c.PartnerWaits)
}

func readCursors(r *wire.Reader) Cursors {
	return Cursors{
		Committed: r.Uint(), Released: r.Uint(), InBoth: r.Uint(),
		Near: r.Uint(), Paired: r.Uint(), Partner: quorum.ReadNode(r), PartnerWaits: r.Bool(),
	}
}

func appendTrimPoint(b []byte, trim *TrimPoint) []byte {
	if b = wire.Bool(b, trim != nil); trim == nil {
		return b
	}
	return wire.Uint(shardlog.AppendGrant(trim.Members.Append(shardlog.AppendPlace(b, trim.Place)), trim.Grant), trim.MembersAt)
}

func readTrimPoint(r *wire.Reader) *TrimPoint {
	if !r.Bool() {
		return nil
	}
	return &TrimPoint{Place: shardlog.ReadPlace(r), Members: quorum.Read(r), Grant: shardlog.ReadGrant(r), MembersAt: r.Uint()}
}

func (*Renewal) kind() byte { return kindRenewal }

func (m *Renewal) append(b []byte) []byte {
	b = appendCursors(appendRenewal(b, m.Renewal), m.Cursors)
	b = wire.Bool(wire.Bool(wire.Bool(b, m.Serving), m.Open), m.Full)
	if b = wire.Uint(b, m.Vouch.Boot); m.Vouch.Boot != 0 {
		b = shardlog.AppendPlace(wire.Uint(b, m.Vouch.Index), m.Vouch.Shared)
	}
	return appendTrimPoint(b, m.Trim)
}

func (m *Renewal) read(r *wire.Reader) {
	m.Renewal, m.Cursors, m.Serving, m.Open, m.Full = readRenewal(r), readCursors(r), r.Bool(), r.Bool(), r.Bool()
	if m.Vouch.Boot = topology.Boot(r.Uint()); m.Vouch.Boot != 0 {
		m.Vouch.Index, m.Vouch.Shared = r.Uint(), shardlog.ReadPlace(r)
	}
	m.Trim = readTrimPoint(r)
}

func (*Notice) kind() byte               { return kindNotice }
func (m *Notice) append(b []byte) []byte { return appendCursors(b, m.Cursors) }
func (m *Notice) read(r *wire.Reader)    { m.Cursors = readCursors(r) }

func (*Report) kind() byte { return kindReport }

func (m *Report) flags(hasUnstored *bool) [8]*bool {
	return [...]*bool{&m.Stalled, &m.Behind, &m.Resting, &m.Claims, &m.Asking, &m.Watched, &m.Skipped, hasUnstored}
}

func (m *Report) append(b []byte) []byte {
	b = shardlog.AppendPoint(shardlog.AppendPoint(wire.Uint(wire.Uint(b, m.Trust), m.Memory), m.End), m.Settled)
	b = shardlog.AppendPoint(shardlog.AppendPoint(b, m.Floor), m.Committed)
	b = wire.Uint(appendRenewal(wire.Uint(wire.Uint(b, m.Holder), m.BoundFor), m.Accepted), m.Heir)
	var bits byte
	for i, flag := range m.flags(new(m.Unstored > 0)) {
		if *flag {
			bits |= 1 << i
		}
	}
	if b = wire.Uint(b, bits); m.Unstored > 0 {
		b = wire.Uint(b, m.Unstored)
	}
	return b
}

func (m *Report) read(r *wire.Reader) {
	m.Trust, m.Memory, m.End, m.Settled = readTrust(r), readMemory(r), shardlog.ReadPoint(r), shardlog.ReadPoint(r)
	m.Floor, m.Committed = shardlog.ReadPoint(r), shardlog.ReadPoint(r)
	m.Holder, m.BoundFor = quorum.ReadNode(r), readDuration(r)
	m.Accepted, m.Heir = readRenewal(r), quorum.ReadNode(r)
	var hasUnstored bool
	flags := m.flags(&hasUnstored)
	bits := r.UintUpTo(1<<len(flags) - 1)
	for i, flag := range flags {
		*flag = bits&(1<<i) != 0
	}
	if hasUnstored {
		m.Unstored = r.Uint()
	}
}

func (*VoteRequest) kind() byte { return kindVoteRequest }

func (m *VoteRequest) append(b []byte) []byte {
	return wire.Bool(wire.Bool(wire.Uint(shardlog.AppendPoint(b, m.End), m.Length), m.Unanimous), m.Recovery)
}

func (m *VoteRequest) read(r *wire.Reader) {
	m.End, m.Length, m.Unanimous, m.Recovery = shardlog.ReadPoint(r), readDuration(r), r.Bool(), r.Bool()
}

func (m *Vote) kind() byte {
	if m.Offer != nil {
		return kindOfferedVote
	}
	return kindVote
}

func (m *Vote) append(b []byte) []byte {
	if m.Offer != nil {
		b = wire.Uint(shardlog.AppendPoint(b, m.Offer.Log), m.Offer.Since)
	}
	b = wire.Uint(wire.Uint(wire.Word(b, m.For), m.Trust), m.Memory)
	return shardlog.AppendPoint(shardlog.AppendPoint(b, m.Base), m.End)
}

func (m *Vote) read(r *wire.Reader) {
	if m.Offer != nil {
		*m.Offer = Offer{shardlog.ReadPoint(r), lease.Instant(r.UintUpTo(math.MaxInt64))}
	}
	m.For, m.Trust, m.Memory = topology.Boot(r.Word()), readTrust(r), readMemory(r)
	m.Base, m.End = shardlog.ReadPoint(r), shardlog.ReadPoint(r)
}

func (*Append) kind() byte { return kindAppend }

func (m *Append) append(b []byte) []byte {
	b = wire.Uint(appendTrimPoint(appendCursors(shardlog.AppendPlace(b, shardlog.Place{Point: m.Prev, Hash: m.PrevHash}), m.Cursors), m.Trim), len(m.Entries))
	for _, e := range m.Entries {
		b = wire.Bytes(wire.Uint(b, e.Epoch), e.Data)
	}
	return b
}

func (m *Append) read(r *wire.Reader) {
	m.Prev, m.PrevHash, m.Cursors, m.Trim = shardlog.ReadPoint(r), shardlog.ReadHash(r), readCursors(r), readTrimPoint(r)
	m.Entries = make([]shardlog.Entry, r.Count())
	for i := range m.Entries {
		m.Entries[i] = shardlog.Entry{Point: shardlog.Point{Index: m.Prev.Index + 1 + uint64(i), Epoch: topology.Epoch(r.Uint())}, Data: r.Bytes()}
	}
}

func (*Ack) kind() byte { return kindAck }

func (m *Ack) append(b []byte) []byte {
	return shardlog.AppendPoint(wire.Bool(shardlog.AppendPoint(wire.Uint(b, m.Index), m.Base), m.Rejected), m.Hint)
}

func (m *Ack) read(r *wire.Reader) {
	m.Index, m.Base, m.Rejected, m.Hint = r.Uint(), shardlog.ReadPoint(r), r.Bool(), shardlog.ReadPoint(r)
}

func (m *Forward) kind() byte {
	if m.SentAt != 0 || m.busy() > 0 {
		return kindDatedForward
	}
	return kindForward
}

// busy counts the requests for busy markets. On the wire they come last.
func (m *Forward) busy() (n int) {
	for _, slab := range m.Slabs {
		if slab.Busy {
			n += slab.Len()
		}
	}
	return n
}

func (m *Forward) append(b []byte) []byte {
	if m.kind() == kindDatedForward {
		b = wire.Uint(wire.Word(wire.Word(b, uint64(m.SentAt)), m.Serial), m.busy())
	}
	b = wire.Uint(wire.Uint(b, m.Applied), m.Len())
	for _, busy := range [...]bool{false, true} {
		for _, slab := range m.Slabs {
			if slab.Busy == busy {
				b = append(b, slab.Encoded()...)
			}
		}
	}
	return b
}

// read checks each request, and begins another slab wherever the label changes. The slabs alias the reader's bytes.
func (m *Forward) read(r *wire.Reader, classOf Classifier, busy int) {
	m.Applied = r.Uint()
	starts := make([]uint32, 0, r.UintUpTo(MaxForward))
	var label call.Label
	var req schema.Request
	data, first := r.Rest(), 0
	endSlab := func(end int) {
		if len(starts) > first {
			m.Slabs = append(m.Slabs, call.Over(label, data[:end], starts[first:]))
		}
		first = len(starts)
	}
	for i := range cap(starts) {
		start := len(data) - r.Len()
		if schema.ReadRequest(r, &req); r.Err() != nil {
			return
		}
		next := call.Label{Bearer: req.Bearer, Class: classOf(&req)}
		if next.Busy = i >= cap(starts)-busy; next != label {
			endSlab(start)
			label = next
		}
		starts = append(starts, uint32(start))
	}
	endSlab(len(data) - r.Len())
}

func (*SecondWanted) kind() byte { return kindSecondWanted }

func (m *SecondWanted) append(b []byte) []byte { return wire.Word(b, m.Serial) }

func (m *SecondWanted) read(r *wire.Reader) { m.Serial = r.Word() }

func (*Second) kind() byte { return kindSecond }

func (m *Second) append(b []byte) []byte {
	return wire.Word(wire.Word(wire.Uint(b, m.Of), m.Serial), uint64(m.Wall))
}

func (m *Second) read(r *wire.Reader) {
	m.Of, m.Serial, m.Wall = quorum.ReadNode(r), r.Word(), schema.Micros(r.Word())
}

func (*Refusal) kind() byte { return kindRefusal }

func (m *Refusal) append(b []byte) []byte {
	b = wire.Uint(wire.Bytes(call.AppendCode(b, m.Code, m.Subcode), m.Detail), len(m.Keys))
	for _, k := range m.Keys {
		b = schema.AppendKey(b, &k)
	}
	return b
}

func (m *Refusal) read(r *wire.Reader) {
	if m.Code, m.Subcode = call.ReadCode(r); !m.Code.Undecided() {
		r.Fail()
	}
	m.Detail = r.String()
	m.Keys = make([]schema.Key, r.UintUpTo(MaxForward))
	for i := range m.Keys {
		m.Keys[i] = schema.ReadKey(r)
	}
}
