package registry

import (
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/kestrel-odds/homeward/internal/base/protocol"
	"github.com/kestrel-odds/homeward/internal/base/topology"
)

func anyChange(dice *rand.Rand) Change {
	kinds := []Kind{NodeAdded, NodeDrained, NodeRemoved, RegionEmptied, RegionReturned, TokenCreated, TokenRevoked, ProtocolRaised}
	number := func() string { return strconv.Itoa(dice.IntN(3)) }
	c := Change{Kind: kinds[dice.IntN(len(kinds))], Region: topology.North + topology.Site(dice.IntN(2)), Protocol: protocol.Version(dice.IntN(10))}
	c.Node = Node{ID: topology.Node(topology.North, 1+dice.IntN(4)), URL: number(), PeerAddress: number()}
	c.Token = Token{Name: []string{"t", configuredPrefix}[dice.IntN(2)] + number(), Role: Admin, Hash: number()}
	return c
}

func contentOf(r *Registry) string {
	content := *r
	content.Stamp, content.Revoked = Stamp{}, append([]string(nil), r.Revoked...)
	content.Created, content.Passed = nil, nil // They say how it came about.
	content.Returned = Stamp{}
	content.Tombstones = nil // A token that was both created and revoked among the lost changes leaves none.
	content.Tokens = slices.SortedFunc(slices.Values(r.Tokens), func(a, b Token) int { return strings.Compare(a.Name, b.Name) })
	return string(content.Encode())
}

func TestARestorationBringsBackEveryLostChangeOrShowsNone(t *testing.T) {
	for seed := range uint64(500) {
		dice := rand.New(rand.NewPCG(seed, 0))
		history := []*Registry{Founding("", []topology.NodeID{topology.Node(topology.North, 1), topology.Node(topology.North, 2)})}
		for len(history) < 30 {
			r := history[len(history)-1]
			c := r.InOrder(anyChange(dice), history[0].NodesIn(Active))
			if r.Check(c, Shape{Copies: 1, TokenHashes: []string{"0", "1", "2"}}) == nil {
				history = append(history, r.After(Entry{Stamp: Stamp{1, r.Position + 1}, Changes: []Change{c}}))
			}
		}
		left, kept := history[dice.IntN(len(history))], history[len(history)-1]
		r := left
		for c, more := r.NextToRestore(kept); more; c, more = r.NextToRestore(kept) {
			if r.Whole() != left || r.Position > 100 {
				t.Fatalf("seed %d: in mid-restoration, nodes would take %s", seed, r.Whole().Encode())
			}
			if undone, _ := r.NextToRestore(left); undone.Kind != Noted {
				t.Fatalf("seed %d: a node with an older copy would write %+v", seed, undone)
			}
			r = r.After(Entry{Stamp: Stamp{2, r.Position + 1}, Changes: []Change{c}})
		}
		if got, want := contentOf(r.Whole()), contentOf(kept); got != want {
			t.Fatalf("seed %d: restored as\n%s, and not\n%s", seed, got, want)
		}
	}
}

func TestAMergeHasTheRivalsProtocolAndItsNewNodes(t *testing.T) {
	common, added := Founding("", []topology.NodeID{topology.Node(topology.North, 1)}), topology.Node(topology.North, 2)
	rival := common.After(Entry{Stamp: Stamp{1, 1}, Changes: []Change{{Kind: ProtocolRaised, Protocol: protocol.Newest}, {Kind: NodeAdded, Node: Node{ID: added}}}})
	r := common.After(Entry{Stamp: Stamp{2, 1}})
	for c, more := r.NextToMerge(rival); more; c, more = r.NextToMerge(rival) {
		r = r.With(c)
	}
	if !r.Has(protocol.Newest) || r.Node(added).State != Active {
		t.Errorf("got %s", r.Encode())
	}
}

// Two logs part at a loss, and one of them restores what it lost. No copy has a tombstone left.
func TestAMergeRevokesJustTheTokensThatTheRivalRevoked(t *testing.T) {
	for seed := range uint64(500) {
		dice := rand.New(rand.NewPCG(seed, 0))
		names := 0
		write := func(r *Registry, era topology.Era, c Change) *Registry {
			return r.After(Entry{Stamp: Stamp{era.Start() + 1, r.Position + 1}, Changes: []Change{c}})
		}
		// goOn returns the last of some changes, and one that a recovery could be left with.
		goOn := func(r *Registry, era topology.Era, revoked map[string]bool) (last, left *Registry) {
			left = r
			for range 1 + dice.IntN(8) {
				names++
				c := Change{Kind: TokenCreated, Token: Token{Name: strconv.Itoa(names)}}
				if len(r.Tokens) > 0 && dice.IntN(2) == 0 {
					c = Change{Kind: TokenRevoked, Token: r.Tokens[dice.IntN(len(r.Tokens))]}
					revoked[c.Token.Name] = true
				}
				if r = write(r, era, c); dice.IntN(3) == 0 {
					left = r
				}
			}
			return r, left
		}
		restore := func(r, kept *Registry, era topology.Era) *Registry {
			for c, more := r.NextToRestore(kept); more; c, more = r.NextToRestore(kept) {
				r = write(r, era, c)
			}
			return r
		}
		common, left := goOn(Founding("", nil), 0, map[string]bool{})
		eras, revoked := dice.Perm(2), map[string]bool{}
		ours, theirs := topology.Era(1+eras[0]), topology.Era(1+eras[1])
		r, _ := goOn(restore(left, common, ours), ours, map[string]bool{})
		rival, _ := goOn(common, theirs, revoked)
		r.Tombstones, rival.Tombstones = nil, nil

		want := slices.DeleteFunc(slices.Clone(r.Tokens), func(t Token) bool { return revoked[t.Name] })
		for c, more := r.NextToMerge(rival); more; c, more = r.NextToMerge(rival) {
			r = r.With(c)
		}
		if !slices.Equal(r.Tokens, want) {
			t.Fatalf("seed %d: got %v, want %v", seed, r.Tokens, want)
		}
	}
}
