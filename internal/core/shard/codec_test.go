package shard

import (
	"reflect"
	"testing"
	"time"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/base/wire"
	"github.com/kestrel-odds/homeward/internal/core/call"
	"github.com/kestrel-odds/homeward/internal/core/lease"
	"github.com/kestrel-odds/homeward/internal/core/quorum"
	"github.com/kestrel-odds/homeward/internal/core/schema"
	"github.com/kestrel-odds/homeward/internal/core/shardlog"
)

var (
	someNodes   = []topology.NodeID{topology.Node(topology.North, 1), topology.Node(topology.Witness, 2)}
	someMembers = quorum.Members{Voters: someNodes, Outgoing: someNodes[:1], Learners: someNodes[1:]}
	someGrant   = shardlog.Grant{Epoch: 4, Owner: someNodes[0], Voters: someNodes}
	someKey     = schema.Key{Market: "north.final", Account: "ana", RequestID: "b7"}
	someCursors = Cursors{Committed: 9, Released: 8, InBoth: 7, Near: 10, Paired: 11, Partner: someNodes[0], PartnerWaits: true}
	someBodies  = []Body{
		&Renewal{lease.Renewal{Round: 1, SentAt: 2, Length: 3}, someCursors, true, false, true, Vouch{3, 4, at(2, 1)}, &TrimPoint{at(5, 6), someMembers, someGrant, 3}},
		&Renewal{},
		&Append{Prev: shardlog.Point{Index: 1, Epoch: 2}, PrevHash: shardlog.Hash{7}, Entries: []shardlog.Entry{}},
		&Notice{Cursors: someCursors},
		&Report{lease.Rejoining, lease.Old, shardlog.Point{Index: 1, Epoch: 2}, shardlog.Point{Index: 5, Epoch: 2}, shardlog.Point{Index: 6, Epoch: 2}, shardlog.Point{Index: 4, Epoch: 1}, true, true, false, true, 300, someNodes[0], time.Second, lease.Renewal{Round: 3, SentAt: 4}, false, someNodes[1], true, true},
		&VoteRequest{shardlog.Point{Index: 1, Epoch: 2}, 3, true, true},
		&Vote{7, lease.Vouched, lease.Lost, shardlog.Point{Index: 1, Epoch: 2}, shardlog.Point{Index: 3, Epoch: 4}},
		&Append{Prev: shardlog.Point{Index: 1, Epoch: 2}, Entries: []shardlog.Entry{{Point: shardlog.Point{Index: 2, Epoch: 3}, Data: []byte("x")}}, Cursors: someCursors},
		&Ack{2, shardlog.Point{Index: 1, Epoch: 1}, true, shardlog.Point{Index: 2, Epoch: 3}},
		forwardOf(5, schema.Request{Op: schema.Resolve, Key: someKey}),
		&Refusal{Code: call.Overloaded, Keys: []schema.Key{someKey}, Detail: "full"},
		&Refusal{Code: call.Overloaded, Subcode: call.RetriesFirst, Keys: []schema.Key{someKey}, Detail: "later"},
	}
)

func TestMessagesSurviveTheWire(t *testing.T) {
	for _, body := range someBodies {
		sent := Message{Shard: topology.Shard(topology.South, 3), Epoch: 5, Body: body}
		r := wire.NewReader(AppendMessage(nil, &sent))
		if got := ReadMessage(&r); r.Close() != nil || !reflect.DeepEqual(got, sent) {
			t.Errorf("sent %+v, got %+v, %v", body, got.Body, r.Err())
		}
	}
}

func FuzzMessage(f *testing.F) {
	for _, body := range someBodies {
		f.Add(AppendMessage(nil, &Message{Body: body}))
	}
	f.Fuzz(func(t *testing.T, b []byte) {
		r := wire.NewReader(b)
		first := ReadMessage(&r)
		if r.Err() != nil {
			return
		}
		r = wire.NewReader(AppendMessage(nil, &first))
		if second := ReadMessage(&r); r.Close() != nil || !reflect.DeepEqual(first, second) {
			t.Fatalf("%+v came back as %+v", first.Body, second.Body)
		}
	})
}

func FuzzState(f *testing.F) {
	f.Add((&shardlog.State{Epoch: 1, Vote: someNodes[0], Committed: at(2, 1), InBoth: 3, Members: someMembers, MembersAt: 4, Grant: someGrant, VouchedIncarnation: 5, Floor: shardlog.Point{Index: 6, Epoch: 1}, BaseHash: shardlog.Root.Hash}).Encode())
	f.Fuzz(func(t *testing.T, b []byte) {
		first, err := shardlog.DecodeState(b)
		if err != nil {
			return
		}
		if second, err := shardlog.DecodeState(first.Encode()); err != nil || !reflect.DeepEqual(first, second) {
			t.Fatalf("%+v came back as %+v, %v", first, second, err)
		}
	})
}
