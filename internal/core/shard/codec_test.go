package shard

import (
	"reflect"
	"testing"
	"time"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/base/wire"
	"github.com/kestrel-odds/homeward/internal/core/lease"
	"github.com/kestrel-odds/homeward/internal/core/ledger"
	"github.com/kestrel-odds/homeward/internal/core/quorum"
)

var (
	someNodes   = []topology.NodeID{topology.Node(topology.North, 1), topology.Node(topology.Witness, 2)}
	someMembers = quorum.Members{Voters: someNodes, Outgoing: someNodes[:1], Learners: someNodes[1:]}
	someGrant   = Grant{Epoch: 4, Owner: someNodes[0], Voters: someNodes}
	someKey     = ledger.Key{Market: "north.final", Account: "ana", RequestID: "b7"}
	someCursors = Cursors{Committed: 9, Released: 8, InBoth: 7, Near: 10, Paired: 11, Partner: someNodes[0], PartnerWaits: true}
	someBodies  = []Body{
		&Renewal{lease.Renewal{Round: 1, SentAt: 2, Length: 3}, someCursors, true, false, true, Vouch{3, 4, at(2, 1)}, &TrimPoint{at(5, 6), someMembers, someGrant, 3}},
		&Renewal{},
		&Append{Prev: Point{1, 2}, PrevHash: Hash{7}, Entries: []Entry{}},
		&Notice{Cursors: someCursors},
		&Report{lease.Rejoining, lease.Old, Point{1, 2}, Point{5, 2}, Point{6, 2}, Point{4, 1}, true, true, false, true, 300, someNodes[0], time.Second, lease.Renewal{Round: 3, SentAt: 4}, false, someNodes[1], true, true},
		&VoteRequest{Point{1, 2}, 3, true, true},
		&Vote{7, lease.Vouched, lease.Lost, Point{1, 2}, Point{3, 4}},
		&Append{Prev: Point{1, 2}, Entries: []Entry{{Point{2, 3}, []byte("x")}}, Cursors: someCursors},
		&Ack{2, Point{1, 1}, true, Point{2, 3}},
		&Forward{[]ledger.Request{{Op: ledger.Resolve, Key: someKey}}, 5},
		&Refusal{Code: Overloaded, Keys: []ledger.Key{someKey}, Detail: "full"},
		&Refusal{Code: Overloaded, Subcode: RetriesFirst, Keys: []ledger.Key{someKey}, Detail: "later"},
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
	f.Add((&state{1, someNodes[0], at(2, 1), 3, someMembers, 4, someGrant, 5, Point{6, 1}, Root.Hash}).encode())
	f.Fuzz(func(t *testing.T, b []byte) {
		first, err := decodeState(b)
		if err != nil {
			return
		}
		if second, err := decodeState(first.encode()); err != nil || !reflect.DeepEqual(first, second) {
			t.Fatalf("%+v came back as %+v, %v", first, second, err)
		}
	})
}
