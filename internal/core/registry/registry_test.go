package registry

import (
	"errors"
	"fmt"
	"reflect"
	"testing"

	"github.com/kestrel-odds/homeward/internal/base/protocol"
	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/schema"
)

var north1, north2 = topology.Node(topology.North, 1), topology.Node(topology.North, 2)

// amend takes a change the whole way, through a record.
func amend(t *testing.T, r, by *Registry, c Change) *Registry {
	t.Helper()
	e, ok, err := EntryOf(&schema.Record{Outcome: schema.Accepted, Epoch: 1, Position: r.Position + 1, Note: by.Note(c)})
	if !ok || err != nil {
		t.Fatal(ok, err)
	}
	return r.After(e)
}

func TestVotersNeverShrink(t *testing.T) {
	r := Founding("c", []topology.NodeID{north1})
	for _, step := range []struct {
		kind    Kind
		node    topology.NodeID
		refused bool
	}{
		{NodeDrained, north1, true},
		{NodeDrained, north2, true},
		{NodeRemoved, north2, true},
		{NodeAdded, north2, false},
		{NodeRemoved, north1, true},
		{NodeDrained, north1, false},
		{NodeDrained, north2, true},
		{NodeRemoved, north1, false},
		{NodeRemoved, north1, false},
	} {
		c := Change{Kind: step.kind, Node: Node{ID: step.node}}
		if err := r.Check(c, Shape{Copies: 1, Seats: 1}); errors.Is(err, ErrRefused) != step.refused {
			t.Fatalf("%s, %v: %v", step.kind, step.node, err)
		} else if err == nil {
			r = amend(t, r, r, c)
		}
	}
	if members := r.NodesIn(Active, Draining); !reflect.DeepEqual(members, []topology.NodeID{north2}) {
		t.Errorf("the members are %v", members)
	}
}

func TestAnotherClustersNotesBindNobody(t *testing.T) {
	r := Founding("restored", []topology.NodeID{north1})
	next := amend(t, r, Founding("lost", nil), Change{Kind: NodeRemoved, Node: Node{ID: north1}})
	if !next.Newer(r.Stamp) || next.Node(north1).State != Active {
		t.Errorf("got %+v", next)
	}
}

func FuzzDecode(f *testing.F) {
	f.Add(Founding("c", []topology.NodeID{north1, north2}).Encode(), `{"Kind":"node drained","Cluster":"c","Node":{"ID":"north-1"}}`)
	f.Fuzz(func(t *testing.T, saved []byte, note string) {
		r, err := Decode(saved, "c")
		if e, ok, _ := EntryOf(&schema.Record{Outcome: schema.Accepted, Note: note}); ok && err == nil {
			r.After(e).Encode()
		}
	})
}

func TestARevokedTokenChangesNothing(t *testing.T) {
	stolen := Token{Name: "stolen", Role: Admin, Hash: "5701e4"}
	heir := Change{Kind: TokenCreated, Token: Token{Name: "heir", Role: Admin, Hash: "4e12"}, By: stolen.Name, ByHash: stolen.Hash}
	r := Founding("c", []topology.NodeID{north1}).With(Change{Kind: TokenCreated, Token: stolen})
	if err := r.Check(heir, Shape{}); err != nil {
		t.Fatal(err)
	}
	r = r.With(Change{Kind: TokenRevoked, Token: stolen})
	r = r.With(Change{Kind: TokenCreated, Token: Token{Name: stolen.Name, Role: Admin, Hash: "07e2"}}) // Its name is used again.
	if err := r.Check(heir, Shape{}); !errors.Is(err, ErrRefused) {
		t.Errorf("got %v", err)
	}
}

func TestTheIDOfARevokedTokenIsKnownAndItsNamesakesIsNot(t *testing.T) {
	configured := []string{"aa", "bb"}
	first, second := Token{Name: "wallet", Hash: "1"}, Token{Name: "wallet", Hash: "2"}
	r := new(Registry).With(Change{Kind: TokenCreated, Token: first})
	initial := r.Accepted(configured)[0]
	r = r.With(Change{Kind: TokenRevoked, Token: Token{Name: first.Name}})
	r = r.With(Change{Kind: TokenRevoked, Token: Token{Name: initial.Name}})
	r = r.With(Change{Kind: TokenCreated, Token: second})
	// It is not given the configuration, which need not still have a hash that was revoked.
	if b := r.Bearers(); !b.Revoked(first.ID()) || !b.Revoked(initial.ID()) || b.Revoked(second.ID()) || b.Revoked(r.Accepted(configured)[0].ID()) {
		t.Errorf("got %v", b)
	}
}

func TestATokenWhoseTombstoneIsGoneIsInDoubt(t *testing.T) {
	stolen, honest := Token{Name: "stolen", Hash: "1"}, Token{Name: "honest", Hash: "2"}
	r := amend(t, new(Registry), new(Registry), Change{Kind: TokenCreated, Token: honest})
	for i := range maxTombstones + 1 {
		if r.Bearers().MayBeForgotten(Token{Name: "new"}.ID()) && i < maxTombstones {
			t.Fatal("a registry that has every tombstone doubts a token that it has yet to hear of")
		}
		token := Token{Name: stolen.Name, Hash: fmt.Sprint(1 + i)}
		r = amend(t, amend(t, r, r, Change{Kind: TokenCreated, Token: token}), r, Change{Kind: TokenRevoked, Token: token})
	}
	if b := r.Bearers(); !b.MayBeForgotten(stolen.ID()) || b.MayBeForgotten(honest.ID()) || b.MayBeForgotten(configuredToken("aa").ID()) {
		t.Errorf("got %v", b)
	}
}

func TestANewGenerationKeepsNodesAndRevocationsAndNoToken(t *testing.T) {
	old := Founding("c", []topology.NodeID{north1})
	creation := Change{Kind: TokenCreated, Token: Token{Name: "wallet", Role: "bets", Hash: "1"}}
	parent := amend(t, amend(t, old, old, creation), old, Change{Kind: TokenRevoked, Token: configuredToken("aa")})
	next := parent.Successor(Token{Name: "first", Role: Admin, Hash: "2"})
	next.Generation = 7
	next = amend(t, next, old, creation) // It reads the notes that it inherits.
	if got := fmt.Sprint(next.NodesIn(Active), next.Accepted([]string{"aa", "bb"})); got != "[north-1] [{init-bb operator bb} {first admin 2}]" {
		t.Errorf("it has %s", got)
	}
	if got := fmt.Sprint(parent.Accepted([]string{"bb"})); got != "[{init-bb admin bb} {wallet bets 1}]" {
		t.Errorf("a cluster from before there were generations has %s", got)
	}
}

func TestARemovedNodeThatTakesPartInASalvageComesBackOnlyToDrain(t *testing.T) {
	r := Founding("c", []topology.NodeID{north1})
	r.setNode(Node{ID: north2, State: Removed})
	if got := r.WithGuest(Node{ID: north1}).Successor(Token{}); got.Node(north1).State != Active || got.Node(north2).State != Removed {
		t.Errorf("if it takes no part, the nodes are %v", got.Nodes)
	}
	if got := r.WithGuest(Node{ID: north2}).Successor(Token{}); got.Node(north2).State != Draining {
		t.Errorf("if it takes part, the nodes are %v", got.Nodes)
	}
}

func TestAnOldReturnOfARegionMeansWhatItDid(t *testing.T) {
	for inForce, recalls := range map[protocol.Version]bool{recallsSince - 1: false, recallsSince: true} {
		r := &Registry{Cluster: "c", Protocol: inForce}
		old := r.After(Entry{Stamp: Stamp{1, 1}, Changes: []Change{{Kind: RegionReturned, Cluster: "c"}}})
		if (old.Returned != Stamp{}) != recalls || amend(t, r, r, Change{Kind: RegionReturned}).Returned == (Stamp{}) {
			t.Errorf("under protocol %d, the old note gave %v", inForce, old.Returned)
		}
	}
}

func TestWhichIntroductionsAreNews(t *testing.T) {
	known := &Registry{Generation: 7, Stamp: Stamp{1, 5}, Nodes: []Node{{ID: north1, State: Removed}}}
	dated := known.After(Entry{Stamp: known.Stamp, At: 50e6, Changes: []Change{{Kind: NodeRemoved, Node: Node{ID: north1}, Generation: 7}}})
	for name, c := range map[string]struct {
		reader *Registry
		in     Introduction
		want   bool
	}{
		"an add that it missed":                {known, Introduction{north2, "a", 7, Stamp{1, 6}, 0}, true},
		"one that it would have had":           {known, Introduction{north2, "a", 7, Stamp{1, 5}, 0}, false},
		"a node that it has removed":           {known, Introduction{north1, "a", 7, Stamp{9, 9}, 99e6}, false},
		"one with the certificate that it had": {dated, Introduction{north1, "a", 7, Stamp{9, 9}, 49e6}, false},
		"that name, added again":               {dated, Introduction{north1, "a", 7, Stamp{1, 6}, 50e6}, true},
		"another generation's":                 {known, Introduction{north2, "a", 8, Stamp{1, 6}, 0}, false},
		"none at all":                          {new(Registry), Introduction{}, false},
		"any, to an empty disk":                {new(Registry), Introduction{north2, "a", 8, Stamp{1, 6}, 0}, true},
	} {
		if got := c.reader.IsNews(c.in); got != c.want {
			t.Errorf("%s: got %v", name, got)
		}
	}
}

// Otherwise an older build would take the disks for ones that it can read.
func TestAProtocolThatIsInUseCanStillBeRecorded(t *testing.T) {
	r := &Registry{Cluster: "c", Protocol: protocol.Oldest - 1}
	raise := Change{Kind: ProtocolRaised, Protocol: protocol.Oldest}
	if err := r.Check(raise, Shape{}); err != nil {
		t.Fatal(err)
	}
	if r = amend(t, r, r, raise); r.Protocol != protocol.Oldest || r.Check(raise, Shape{}) == nil {
		t.Errorf("version %d is recorded, or it can be recorded twice", r.Protocol)
	}
}
