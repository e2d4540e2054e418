package node

import (
	"testing"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/base/wire"
	"github.com/kestrel-odds/homeward/internal/core/ledger"
	"github.com/kestrel-odds/homeward/internal/core/shard"
)

func TestRoutes(t *testing.T) {
	n1, n2, n3 := topology.Node(topology.North, 1), topology.Node(topology.North, 2), topology.Node(topology.North, 3)
	s1, s2, s3 := topology.Node(topology.South, 1), topology.Node(topology.South, 2), topology.Node(topology.South, 3)
	w1 := topology.Node(topology.Witness, 1)
	at := func(n topology.NodeID, role shard.Role, epoch topology.Epoch) option {
		return option{node: n, post: post{role: role, epoch: epoch}, staying: true}
	}
	healthy := func() []option {
		return []option{at(n1, shard.Owning, 1), at(n2, shard.Following, 1), at(s1, shard.Following, 1), at(s2, shard.Following, 1), at(w1, shard.Seat, 1)}
	}
	for _, c := range []struct {
		name                      string
		self                      topology.NodeID
		options                   []option
		writes, localReads, owner topology.NodeID
	}{
		{"its own replica", s2, healthy(), s2, s2, n1},
		{"the owner next door", n3, healthy(), n1, n1, n1},
		{"a replica in its region", s3, healthy(), s1, s1, n1},
		{"the witness goes to the owner", w1, healthy(), n1, n1, n1},
		{"past its own, while that catches up", s1, []option{at(n1, shard.Owning, 1), at(s1, shard.Behind, 1)}, n1, s1, n1},
		{"never to one that restarted", s1, []option{at(s1, shard.Unvouched, 1)}, 0, 0, 0},
		{"calls wait out a failover", s3, []option{at(s1, shard.Ownerless, 1), at(w1, shard.Seat, 1)}, s1, s1, 0},
		{"away from a deposed owner", n1, []option{at(n1, shard.Owning, 1), at(s1, shard.Owning, 2)}, s1, n1, s1},
		{"past its own, once that is on its way out", s1, []option{at(n1, shard.Owning, 1), {node: s1, post: post{role: shard.Following, epoch: 1}}, at(s2, shard.Following, 1)}, s2, s2, n1},
		{"past a stray whose bid failed", s3, []option{at(n1, shard.Owning, 1), at(s1, shard.Ownerless, 2), at(s2, shard.Following, 1)}, s2, s2, n1},
	} {
		if r := plan(c.self, 0, c.options); r.writes != c.writes || r.localReads != c.localReads || r.Owner != c.owner {
			t.Errorf("%s: writes go to %v, local reads to %v and owner reads to %v", c.name, r.writes, r.localReads, r.Owner)
		}
	}
}

func FuzzItems(f *testing.F) {
	record := ledger.Record{Key: ledger.Key{Market: "north.a", Account: "ana", RequestID: "b7"}, Position: 1, Outcome: ledger.Aborted}
	f.Add(appendAnswer(nil, &shard.Answer{Record: record}))
	f.Add(appendAnswer(nil, &shard.Answer{Reading: &shard.Reading{View: ledger.View{Records: []ledger.Record{record}}}}))
	f.Add(appendAnswer(nil, &busy))
	f.Add((&pulse{posts: []post{{role: shard.Owning, epoch: 3}}}).append(nil))
	f.Fuzz(func(t *testing.T, b []byte) {
		answers, pulses := wire.NewReader(b), wire.NewReader(b)
		if a := readAnswer(&answers); answers.Err() == nil {
			appendAnswer(nil, &a)
		}
		for _, p := range readPulse(&pulses).posts {
			_ = p.role.String()
		}
	})
}
