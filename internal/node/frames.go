package node

import (
	"math"
	"time"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/base/wire"
	"github.com/kestrel-odds/homeward/internal/core/ledger"
	"github.com/kestrel-odds/homeward/internal/core/quorum"
	"github.com/kestrel-odds/homeward/internal/core/shard"
	"github.com/kestrel-odds/homeward/internal/server/feed"
	"github.com/kestrel-odds/homeward/internal/transport/peer"
)

// A frame between nodes is a run of items, each after a byte that says what it is.
const (
	itemMessage  byte = iota // From one replica to another.
	itemCall                 // From a node that has no fit replica to one that has.
	itemAnswer               // And back.
	itemFetch                // From a node that serves the feed to one that keeps some of its shards.
	itemExcerpts             // And back.
	itemPulse
	itemRegistry
	itemNote
	itemHole   // From a node with damaged entries to one that may have copies.
	itemCopies // And back.
)

// receive takes a frame apart on the connection's goroutine, to spare the loop.
func (n *Node) receive(from peer.Sender, _ peer.Channel, payload []byte) {
	<-n.running
	n.neighbors.heard(from)
	s := n.takeScratch()
	defer s.finish()
	r := wire.NewReader(payload)
	for r.Len() > 0 {
		n.receiveItem(from, &r, s)
	}
	if err := r.Err(); err != nil {
		n.Log.Error("dropped the rest of a frame", "from", from.Node, "error", err)
	}
}

func (n *Node) receiveItem(from peer.Sender, r *wire.Reader, s *scratch) {
	switch byte(r.UintUpTo(uint64(itemCopies))) {
	case itemMessage:
		m := shard.ReadMessage(r)
		m.From, m.To, m.Boot = from.Node, n.Self, from.Boot
		if to := n.replicaOf(m.Shard); to != nil && r.Err() == nil {
			n.metrics.received(m.Body)
			s.addMessage(to, m)
		}
	case itemCall:
		c := shard.Call{Ticket: shard.Ticket{Caller: n.neighbors.all()[from.Node].caller, Tag: r.Word()}}
		if ledger.ReadRequest(r, &c.Request); r.Err() == nil {
			// It goes no further, so nodes whose routes disagree cannot pass it round for ever.
			s.delivery.addCall(n.replicas[n.slotOfMarket(c.Request.Market)], &c)
		}
	case itemAnswer:
		if id, a := r.Word(), readAnswer(r); r.Err() == nil {
			n.neighbors.all()[from.Node].away.answered(id, &a)
		}
	case itemFetch:
		if id, wants := r.Word(), feed.ReadWants(r); r.Err() == nil {
			n.fetches.serve(from.Node, id, wants)
		}
	case itemExcerpts:
		if id, excerpts := r.Word(), feed.ReadExcerpts(r); r.Err() == nil {
			n.fetches.answered(id, excerpts)
		}
	case itemHole:
		if h := readHole(r); r.Err() == nil {
			n.sendCopies(from.Node, h)
		}
	case itemCopies:
		if id, entries := readCopies(r); r.Err() == nil {
			n.disk.Fill(id, entries)
		}
	case itemPulse:
		if p := readPulse(r); r.Err() == nil {
			n.neighbors.pulsed(from.Node, p)
		}
	case itemRegistry:
		if encoded := r.Bytes(); r.Err() == nil {
			n.receiveRegistry(encoded)
		}
	case itemNote:
		if note := r.Bytes(); r.Err() == nil {
			n.receiveNote(note)
		}
	}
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
