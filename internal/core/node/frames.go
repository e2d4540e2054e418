package node

import (
	"bytes"
	"math"
	"time"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/base/wire"
	"github.com/kestrel-odds/homeward/internal/core/lease"
	"github.com/kestrel-odds/homeward/internal/core/ledger"
	"github.com/kestrel-odds/homeward/internal/core/quorum"
	"github.com/kestrel-odds/homeward/internal/core/shard"
)

// A frame between nodes is a run of items, each after a byte that says what it is.
const (
	itemMessage byte = iota // From one replica to another.
	itemCall                // From a node that has no fit replica to one that has,
	itemAnswer              // and back.
	itemHeartbeat
	itemRegistry
	itemHole     // From a node with damaged entries to one that may have copies,
	itemCopies   // and back.
	itemDetour   // A message for a witness to pass on,
	itemDetoured // and one that it passes on.
	itemPadding  // Only loads a link that is on trial.
	itemProbe

	// FirstForeignItem and above are free for frames that the host keeps to itself.
	FirstForeignItem byte = 64
)

// Channel is a class of traffic. Frames on one never wait behind those on another.
type Channel uint8

// The channels.
const (
	Control Channel = iota // Renewals, votes and heartbeats.
	Live                   // Requests, fresh entries and their acknowledgements.
	Bulk                   // Catch-up.
)

// Sender says who sent a frame, and the state of its disk at that moment.
type Sender struct {
	Node        topology.NodeID
	Boot        topology.Boot
	Incarnation topology.Incarnation
	Mark        topology.Mark
}

// Frame is one that has arrived.
type Frame struct {
	From     Sender
	Messages []shard.Message // Those on a detour are from, or to, a third node.
	Calls    []shard.Call
	Answers  []shard.Reply // To relayed calls. Each one's tag is its call's id.

	heartbeat *heartbeat // The last, if there were several.
	probe     lease.Instant
	registry  []byte
	holes     []Hole
	copies    []copies
}

// DecodeFrame needs no Node, so a connection's own goroutine can save the node the work.
// The result points into payload. With an error, it holds the items before the bad one.
func DecodeFrame(from Sender, to topology.NodeID, payload []byte) (*Frame, error) {
	f, r := &Frame{From: from}, wire.NewReader(payload)
	for r.Len() > 0 {
		f.readItem(&r, to)
	}
	return f, r.Err()
}

// SplitFrame returns each item of a frame as a frame of its own, so that the simulator
// can lose one and deliver the rest.
func SplitFrame(payload []byte) (items [][]byte) {
	for r := wire.NewReader(payload); r.Len() > 0; {
		rest := payload[len(payload)-r.Len():]
		new(Frame).readItem(&r, 0)
		items = append(items, rest[:len(rest)-r.Len()])
	}
	return items
}

func (f *Frame) readItem(r *wire.Reader, to topology.NodeID) {
	switch kind := byte(r.UintUpTo(uint64(itemProbe))); kind {
	case itemMessage, itemDetour, itemDetoured:
		from, boot := f.From.Node, f.From.Boot
		if kind == itemDetour {
			to = quorum.ReadNode(r)
		} else if kind == itemDetoured {
			from, boot = quorum.ReadNode(r), topology.Boot(r.Word())
		}
		bulk := kind == itemDetour && r.Bool()
		m := shard.ReadMessage(r)
		m.Detoured = kind == itemDetoured
		if a, ok := m.Body.(*shard.Append); ok {
			a.Bulk = bulk
		}
		if m.From, m.To, m.Boot = from, to, boot; r.Err() == nil {
			f.Messages = append(f.Messages, m)
		}
	case itemPadding:
		r.Bytes()
	case itemProbe:
		f.probe = readInstant(r)
	case itemCall:
		c := shard.Call{Ticket: shard.Ticket{Caller: remoteCaller(f.From.Node), Tag: r.Word()}}
		c.Token = uint16(r.UintUpTo(math.MaxUint16))
		if ledger.ReadRequest(r, &c.Request); r.Err() == nil {
			f.Calls = append(f.Calls, c)
		}
	case itemAnswer:
		if id, a := r.Word(), readAnswer(r); r.Err() == nil {
			f.Answers = append(f.Answers, shard.Reply{Ticket: shard.Ticket{Tag: id}, Answer: a})
		}
	case itemHeartbeat:
		if h := readHeartbeat(r); r.Err() == nil {
			f.heartbeat = h
		}
	case itemRegistry:
		if encoded := r.Bytes(); r.Err() == nil {
			f.registry = encoded
		}
	case itemHole:
		if h := (Hole{Shard: readShard(r), First: r.Uint(), Last: r.Uint()}); r.Err() == nil {
			f.holes = append(f.holes, h)
		}
	case itemCopies:
		if c := readCopies(r); r.Err() == nil {
			f.copies = append(f.copies, c)
		}
	}
}

// fullFrame is the size beyond which a frame takes no more items.
const fullFrame = 256 << 10

// Outbox gathers a turn's items into one frame for each peer and channel.
type Outbox struct{ frames []outgoing }

type outgoing struct {
	to      topology.NodeID
	channel Channel
	payload []byte
}

// Drain empties the frames of one channel, in order. send must not keep the payload.
// It may drop any frame: every sender repeats what matters.
func (o *Outbox) Drain(channel Channel, send func(to topology.NodeID, payload []byte)) {
	for i := range o.frames {
		if f := &o.frames[i]; f.channel == channel && len(f.payload) > 0 {
			send(f.to, f.payload)
			f.payload = f.payload[:0]
		}
	}
}

// begin starts an item, and returns the payload to append it to.
func (o *Outbox) begin(to topology.NodeID, channel Channel, kind byte) *[]byte {
	i := 0
	for i < len(o.frames) && (o.frames[i].to != to || o.frames[i].channel != channel || len(o.frames[i].payload) >= fullFrame) {
		i++
	}
	if i == len(o.frames) {
		o.frames = append(o.frames, outgoing{to: to, channel: channel})
	}
	b := &o.frames[i].payload
	*b = append(*b, kind)
	return b
}

func (o *Outbox) addMessage(m *shard.Message) {
	b := o.begin(m.To, channelOf(m.Body), itemMessage)
	*b = shard.AppendMessage(*b, m)
}

// addDetour returns the size of the item. It goes to the witness on the bulk channel, so that
// the witness's own appends, which bets wait for, do not queue behind it.
func (o *Outbox) addDetour(via topology.NodeID, m *shard.Message) int {
	b := o.begin(via, Bulk, itemDetour)
	before := len(*b)
	*b = shard.AppendMessage(wire.Bool(wire.Uint(*b, m.To), channelOf(m.Body) == Bulk), m)
	return len(*b) - before
}

func (o *Outbox) addPadding(to topology.NodeID, size int) {
	b := o.begin(to, Live, itemPadding)
	*b = append(wire.Uint(*b, uint64(size)), make([]byte, size)...)
}

func (o *Outbox) addDetoured(m *shard.Message) {
	b := o.begin(m.To, channelOf(m.Body), itemDetoured)
	*b = shard.AppendMessage(wire.Word(wire.Uint(*b, m.From), m.Boot), m)
}

func (o *Outbox) addProbe(to topology.NodeID, sentAt lease.Instant) {
	b := o.begin(to, Live, itemProbe)
	*b = wire.Uint(*b, int64(sentAt))
}

// channelOf keeps what holds a lease out of the way of data, and new bets out of the way of catch-up.
func channelOf(body shard.Body) Channel {
	switch body := body.(type) {
	case *shard.Renewal, *shard.Report, *shard.VoteRequest, *shard.Vote:
		return Control
	case *shard.Append:
		if body.Bulk {
			return Bulk
		}
	}
	return Live
}

func (o *Outbox) addCall(to topology.NodeID, id uint64, c *shard.Call) {
	b := o.begin(to, Live, itemCall)
	*b = ledger.AppendRequest(wire.Uint(wire.Word(*b, id), c.Token), &c.Request)
}

func (o *Outbox) addAnswer(to topology.NodeID, id uint64, a *shard.Answer) {
	b := o.begin(to, Live, itemAnswer)
	*b = appendAnswer(wire.Word(*b, id), a)
}

func (o *Outbox) addHeartbeat(to topology.NodeID, h *heartbeat) {
	b := o.begin(to, Control, itemHeartbeat)
	*b = h.append(*b)
}

func (o *Outbox) addRegistry(to topology.NodeID, encoded []byte) {
	b := o.begin(to, Control, itemRegistry)
	*b = wire.Bytes(*b, encoded)
}

func (o *Outbox) addHole(to topology.NodeID, h Hole) {
	b := o.begin(to, Bulk, itemHole)
	*b = wire.Uint(wire.Uint(wire.Uint(*b, h.Shard), h.First), h.Last)
}

func (o *Outbox) addCopies(to topology.NodeID, c copies) {
	b := o.begin(to, Bulk, itemCopies)
	*b = wire.Uint(wire.Uint(*b, c.shard), len(c.entries))
	for _, e := range c.entries {
		*b = wire.Bytes(wire.Uint(wire.Uint(*b, e.Index), e.Epoch), e.Data)
	}
}

func readInstant(r *wire.Reader) lease.Instant { return lease.Instant(r.UintUpTo(math.MaxInt64)) }

func readShard(r *wire.Reader) topology.ShardID { return topology.ShardID(r.UintUpTo(math.MaxUint16)) }

func readCopies(r *wire.Reader) copies {
	c := copies{shard: readShard(r)}
	for range r.Count() {
		c.entries = append(c.entries, shard.Entry{Point: shard.Point{Index: r.Uint(), Epoch: topology.Epoch(r.Uint())}, Data: bytes.Clone(r.Bytes())})
	}
	return c
}

func appendAnswer(b []byte, a *shard.Answer) []byte {
	if b = wire.Uint(b, a.Code); a.Code != shard.OK {
		return wire.Uint(wire.Bytes(b, a.Detail), a.RetryAfter)
	}
	if b = wire.Bool(b, a.Reading != nil); a.Reading == nil {
		return wire.Uint(ledger.AppendRecord(b, &a.Record), a.DurableIn)
	}
	b = ledger.AppendView(b, &a.Reading.View)
	return wire.Bool(wire.Uint(wire.Uint(b, a.Reading.Epoch), a.Reading.ServedBy), a.Reading.Authoritative)
}

func readAnswer(r *wire.Reader) (a shard.Answer) {
	switch a.Code = shard.Code(r.UintUpTo(uint64(shard.Overloaded))); {
	case a.Code != shard.OK:
		a.Detail, a.RetryAfter = r.String(), time.Duration(r.UintUpTo(math.MaxInt64))
	case !r.Bool():
		ledger.ReadRecord(r, &a.Record)
		a.DurableIn = topology.Sites(r.UintUpTo(math.MaxUint8))
	default:
		a.Reading = new(shard.Reading)
		ledger.ReadView(r, &a.Reading.View)
		a.Reading.Epoch, a.Reading.ServedBy, a.Reading.Authoritative = topology.Epoch(r.Uint()), quorum.ReadNode(r), r.Bool()
	}
	return a
}
