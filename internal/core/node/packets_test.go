package node

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/base/wire"
	"github.com/kestrel-odds/homeward/internal/core/call"
	"github.com/kestrel-odds/homeward/internal/core/lease"
	"github.com/kestrel-odds/homeward/internal/core/ledger/ledgertest"
	"github.com/kestrel-odds/homeward/internal/core/peers"
	"github.com/kestrel-odds/homeward/internal/core/schema"
	"github.com/kestrel-odds/homeward/internal/core/shard"
)

func TestARelayPassesOnOnlyWhatIsBetweenItsPeers(t *testing.T) {
	for name, c := range map[string]struct {
		to      topology.NodeID
		channel Channel
		want    string
	}{
		"a renewal":      {s1, Control, "[south-1 on 0]"},
		"an append":      {s1, Live, "[south-1 on 2]"},
		"for a stranger": {s3, Live, "[]"},
	} {
		r, o := newNodeRig(t, w1), newOutbox()
		from := Sender{Node: n1, Boot: 7, Incarnation: 8, Mark: 9}
		sent := peers.Envelope{Via: w1, Channel: c.channel, Stamp: 5}
		o.addFrame(c.to, sent, wire.Bytes([]byte{itemRegistry}, "text"))
		o.packets.drain(c.channel.Relayed(), 0, func(packet *payload) {
			p, _ := DecodePacket(from, w1, packet.bytes)
			r.receivePacket(p)
		})
		var passed []string
		for channel := range Bulk + 1 {
			r.effects.Outbox.packets.drain(channel, 0, func(packet *payload) {
				to, payload := packet.to, packet.bytes
				p, _ := DecodePacket(Sender{Node: w1}, to, payload)
				f := p.Frames[0]
				r.want(name+": it arrives as", []any{f.From, f.Envelope, string(f.registry)}, []any{from, sent, "text"})
				passed = append(passed, fmt.Sprint(to, " on ", channel))
			})
		}
		r.want(name, passed, c.want)
	}
}

func TestARelayDoesNotLetAStrangerIn(t *testing.T) {
	r := newNodeRig(t, n1)
	for _, from := range []topology.NodeID{s1, s3} {
		f := &Frame{From: Sender{Node: from, Boot: 5}, Envelope: peers.Envelope{Via: w1, Stamp: 1}, heartbeat: new(heartbeat)}
		r.receivePacket(&Packet{From: Sender{Node: w1}, Frames: []*Frame{f}})
		r.want(from.String()+" is heard", r.neighbors.get(from).spoke.Boot == 5, from == s1)
	}
}

func TestANodeDoesNotCountTheTimeInWhichItWasNotRunning(t *testing.T) {
	n := Node{view: new(peers.View)}
	for _, mono := range []time.Duration{stallAfter, stallAfter + time.Hour} {
		n.observe(shard.Time{Mono: lease.Instant(mono)})
	}
	if got := n.now.Awake.Since(0); got != stallAfter+stallAfter {
		t.Errorf("it was awake for %v", got)
	}
}

func TestACongestedPathIsLeftToTheLogAndToOperators(t *testing.T) {
	bet := schema.Request{Op: schema.Place, Key: schema.Key{Market: "north.final", Account: "ana", RequestID: "r1"}}
	suspension := schema.Request{Op: schema.SetStatus, Key: schema.Key{Market: "north.final", RequestID: "s1"}, Status: schema.Suspended}
	message := func(body shard.Body) func(*Outbox) {
		return func(o *Outbox) { o.addMessage(&shard.Message{To: s1, Body: body}, false) }
	}
	for name, c := range map[string]struct {
		add  func(*Outbox)
		want []Channel
	}{
		"a forwarded bet":        {message(forward(bet)), nil},
		"a forwarded suspension": {message(forward(bet, suspension)), []Channel{Live}},
		"a relayed bet":          {func(o *Outbox) { o.addCall(s1, 1, shard.SlabOf(&call.Call{Request: bet}).At(0), false) }, nil},
		"its answer": {func(o *Outbox) {
			o.addAnswer(s1, 1, &call.Answer{Record: ledgertest.Pack(schema.Record{Key: bet.Key, Outcome: schema.Accepted})})
		}, nil},
		"an append":          {message(&shard.Append{}), []Channel{Live}},
		"an acknowledgement": {message(&shard.Ack{}), []Channel{Control}},
	} {
		o := newOutbox()
		o.view.Peer(s1).Congested = true
		c.add(o)
		var got []Channel
		for _, frame := range o.frames {
			got = append(got, frame.channel)
		}
		if !slices.Equal(got, c.want) {
			t.Errorf("%s: went on %v, want %v", name, got, c.want)
		}
	}
}

// They may go on draining from a queue for seconds, and would keep the voters from electing another.
func TestRenewalsFromAStalePeerAreIgnored(t *testing.T) {
	for _, stale := range []bool{false, true} {
		r := newNodeRig(t, s1)
		from := Sender{Node: n1, Boot: 5}
		r.receive(&Frame{From: from})
		r.view.Peer(n1).Stale = stale
		replica := r.replicas[0]
		replica.effects.Sends = nil
		r.receive(&Frame{From: from, Messages: []shard.Message{{From: n1, Boot: 5, Shard: replica.ID(), Body: new(shard.Renewal)}}})
		r.want(fmt.Sprint("stale: ", stale, "; it is answered"), len(replica.effects.Sends) > 0, !stale)
	}
}

func forward(requests ...schema.Request) *shard.Forward {
	m := new(shard.Forward)
	for _, req := range requests {
		m.Slabs = append(m.Slabs, shard.SlabOf(&call.Call{Request: req}))
	}
	return m
}
