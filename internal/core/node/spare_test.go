package node

import (
	"fmt"
	"testing"
	"time"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/call"
	"github.com/kestrel-odds/homeward/internal/core/lease"
	"github.com/kestrel-odds/homeward/internal/core/schema"
	"github.com/kestrel-odds/homeward/internal/core/shard"
	"github.com/kestrel-odds/homeward/internal/core/shardlog"
)

func TestASpareMessageLeavesWithTheNextOrAfterABeatAndInOrder(t *testing.T) {
	r := newNodeRig(t, n1)
	o := &r.effects.Outbox
	count := uint64(0)
	add := func(size int, spare bool) {
		count++
		o.addMessage(&shard.Message{To: n2, Body: &shard.Append{Prev: shardlog.Point{Index: count}, Entries: []shardlog.Entry{{Data: make([]byte, size)}}}}, spare)
	}
	leave := func(after time.Duration) (sent []uint64) {
		o.now = o.now.Add(after)
		o.Drain(Live, func(to topology.NodeID, payload []byte) {
			p, _ := DecodePacket(Sender{}, to, payload)
			for _, f := range p.Frames {
				for _, m := range f.Messages {
					sent = append(sent, m.Body.(*shard.Append).Prev.Index)
				}
			}
		})
		return sent
	}
	add(1, true)
	r.want("by itself", leave(shortBeat/2), "[]")
	add(1, false)
	add(1, true)
	r.want("with one that is needed", leave(0), "[1 2 3]")

	add(1, true)
	leave(shortBeat / 2)
	add(1, true)
	r.want("a beat after the first", leave(shortBeat/2), "[4 5]")

	add(fullPayload, true)
	add(1, true)
	r.want("a full frame", leave(0), "[6]")
	add(fullPayload, false)
	add(1, false)
	r.want("what followed it", leave(0), "[7 8 9]")
}

func TestOnlyWhatNoBetWaitsForIsSpare(t *testing.T) {
	c := newRigs(t)
	// The first shard is north-1's. Its entrance in South is south-1.
	describe := func() (spare []string) {
		for _, from := range c[:4] {
			r, self := from.replicas[0], from.cfg.Self
			for _, to := range c[:4] {
				m := &shard.Message{Shard: r.ID(), To: to.cfg.Self, Body: new(shard.Ack)}
				if self == n1 {
					m.Body = new(shard.Append)
				}
				if to != from && from.spares.include(r, m) {
					spare = append(spare, fmt.Sprint(self, " to ", m.To))
				}
			}
			r.effects.Writes = []shardlog.Write{{Entries: make([]shardlog.Entry, 1)}}
			if from.spares.writeBy(r, from.now.Mono).Since(from.now.Mono) > gatherFor {
				spare = append(spare, fmt.Sprint("the write at ", self))
			}
		}
		return spare
	}
	c[0].want("among calm nodes", describe(), "[]")
	for _, r := range c {
		r.pacer.busy = true
	}
	c[0].want("among busy ones", describe(), []string{"north-1 to north-2", "north-2 to north-1", "the write at north-2", "south-2 to north-1"})
	for _, r := range c {
		r.cfg.Founding.Seats = 3
	}
	c[0].want("beside three seats", describe(), "[]")
}

func TestASettleOfABusyNodeWaitsForTheNextFrame(t *testing.T) {
	r := newRigs(t)[0]
	o := &r.effects.Outbox
	leave := func(after time.Duration) (packets int) {
		o.now = o.now.Add(after)
		o.Drain(Live, func(topology.NodeID, []byte) { packets++ })
		return packets
	}
	leave(shortBeat)
	settle := &call.Call{Request: schema.Request{Op: schema.Settle, Key: schema.Key{Account: "south.ben", Tagged: schema.KindDebit}}}
	r.routeAll(r.sort([]call.Call{*settle}))
	r.want("from a calm node", leave(0), 1)
	r.pacer.busy = true
	r.routeAll(r.sort([]call.Call{*settle}))
	r.want("from a busy one", leave(0), 0)
	r.want("a beat later", leave(shortBeat), 1)
}

func TestHeldWritesLeaveTogetherOnceAnyIsDue(t *testing.T) {
	var h heldWrites
	r := new(replica)
	h.add(r, []shardlog.Write{{Shard: 1}}, 9)
	h.add(r, nil, 0)
	h.add(nil, []shardlog.Write{{Shard: 2}}, 5)
	h.add(r, []shardlog.Write{{Shard: 3}}, 7)
	for now, want := range []int{4: 0, 5: 3, 9: 0} {
		if writes, by := h.take(lease.Instant(now)); len(writes) != want || want > 0 && (writes[2].Shard != 3 || len(by) != 2) {
			t.Errorf("at %d: %d writes, of which replicas made %d", now, len(writes), len(by))
		}
	}
}
