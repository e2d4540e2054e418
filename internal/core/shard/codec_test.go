package shard

import (
	"reflect"
	"testing"
	"time"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/base/wire"
	"github.com/kestrel-odds/homeward/internal/core/call"
	"github.com/kestrel-odds/homeward/internal/core/lease"
	"github.com/kestrel-odds/homeward/internal/core/message"
	"github.com/kestrel-odds/homeward/internal/core/quorum"
	"github.com/kestrel-odds/homeward/internal/core/schema"
	"github.com/kestrel-odds/homeward/internal/core/shardlog"
)

var (
	someNodes   = []topology.NodeID{topology.Node(topology.North, 1), topology.Node(topology.Witness, 2)}
	someMembers = quorum.Members{Voters: someNodes, Outgoing: someNodes[:1], Learners: someNodes[1:]}
	someGrant   = shardlog.Grant{Epoch: 4, Owner: someNodes[0], Voters: someNodes}
	someKey     = schema.Key{Market: "north.final", Account: "ana", RequestID: "b7"}
	someCursors = message.Cursors{Committed: 9, Released: 8, InBoth: 7, Near: 10, Paired: 11, Partner: someNodes[0], PartnerWaits: true}
	someBodies  = []Body{
		&Renewal{
			Renewal: lease.Renewal{Round: 1, SentAt: 2, Length: 3}, Cursors: someCursors, Open: true, Full: true,
			Vouch: message.Vouch{Boot: 3, Index: 4, Shared: at(2, 1)}, Trim: &message.TrimPoint{Place: at(5, 6), Members: someMembers, Grant: someGrant, MembersAt: 3},
		},
		&Renewal{},
		&Append{Prev: at(1, 2).Point, PrevHash: shardlog.Hash{7}, Entries: []shardlog.Entry{}},
		&Notice{Cursors: someCursors},
		&Report{
			Trust: lease.Rejoining, Memory: lease.Old, End: at(1, 2).Point, Settled: at(5, 2).Point, Floor: at(6, 2).Point, Committed: at(4, 1).Point,
			Stalled: true, Behind: true, Skipped: true, Unstored: 300, Holder: someNodes[0], BoundFor: time.Second,
			Accepted: lease.Renewal{Round: 3, SentAt: 4}, Heir: someNodes[1], Asking: true, Watched: true,
		},
		&VoteRequest{End: at(1, 2).Point, Length: 3, Unanimous: true, Recovery: true},
		&Vote{For: 7, Trust: lease.Vouched, Memory: lease.Lost, Base: at(1, 2).Point, End: at(3, 4).Point},
		&Append{Prev: at(1, 2).Point, Entries: []shardlog.Entry{{Point: at(2, 3).Point, Data: []byte("x")}}, Cursors: someCursors},
		&Ack{Index: 2, Base: at(1, 1).Point, Rejected: true, Hint: at(2, 3).Point},
		forwardOf(5, schema.Request{Op: schema.Resolve, Key: someKey}),
		&Forward{Slabs: forwardOf(0, schema.Request{Op: schema.Resolve, Key: someKey}).Slabs, SentAt: 1 << 50, Serial: 1 << 63},
		&message.SecondWanted{Serial: 1 << 63}, &Second{Of: someNodes[1], Serial: 7, Wall: 1 << 50},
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

func at(index uint64, epoch topology.Epoch) shardlog.Place {
	return shardlog.Place{Point: shardlog.Point{Index: index, Epoch: epoch}, Hash: shardlog.UnchainedHash(shardlog.Point{Index: index, Epoch: epoch})}
}

func forwardOf(applied uint64, requests ...schema.Request) *Forward {
	var slabs call.Sorter
	for _, req := range requests {
		slabs.AddRequest(LabelOf(&call.Call{Request: req}), &req)
	}
	return &Forward{Slabs: slabs.Take(), Applied: applied}
}
