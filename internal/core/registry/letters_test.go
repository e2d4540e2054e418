package registry

import (
	"slices"
	"testing"

	"github.com/kestrel-odds/homeward/internal/base/topology"
)

type plainLetter struct {
	Introduction
	signer topology.NodeID
	forged bool
}

func (l plainLetter) Says() (Introduction, topology.NodeID) { return l.Introduction, l.signer }

// Each node replaces the one before it, and meets no other. A reader may have been away since any of those changes.
func TestAChainOfLettersReachesAReaderOfAnyAge(t *testing.T) {
	reader := topology.Node(topology.South, 1)
	founders := []topology.NodeID{north1, reader}
	r := Founding("c", founders)
	ages := []*Registry{r}
	var letters []plainLetter
	last := north1
	for number := range maxChain {
		newcomer := topology.Node(topology.North, number+2)
		r = amend(t, r, r, Change{Kind: NodeAdded, Node: Node{ID: newcomer, PeerAddress: "there:1"}})
		in, _ := r.Introduce(newcomer)
		letters = Keep(nil, plainLetter{Introduction: in, signer: last}, letters, founders)
		r = amend(t, r, r, Change{Kind: NodeRemoved, Node: Node{ID: last}})
		ages = append(ages, r)
		last = newcomer
	}
	in, _ := r.Introduce(last)
	for number := range 2 * MaxLetters { // Many later members must not crowd the chain out.
		letters = Keep(letters, plainLetter{Introduction: in, signer: topology.Node(topology.Witness, number+1)}, nil, founders)
	}
	believed := func(r *Registry) bool {
		return len(Believed(r, reader, last, letters, func(l plainLetter) bool { return !l.forged })) > 0
	}
	if len(letters) != MaxLetters {
		t.Errorf("it keeps %d letters", len(letters))
	}
	for age, known := range ages[:maxChain] {
		if !believed(known) {
			t.Errorf("a reader that saw %d replacements turns it away", age)
		}
	}
	if believed(amend(t, r, r, Change{Kind: NodeRemoved, Node: Node{ID: last}})) {
		t.Error("a reader that saw its removal believes it")
	}
	letters[maxChain/2].forged = true
	if believed(ages[0]) {
		t.Error("a chain with a forged link is believed")
	}
}

func TestTheShortestChainIsKept(t *testing.T) {
	north3 := topology.Node(topology.North, 3)
	founders := []topology.NodeID{north1}
	about := func(node, signer topology.NodeID) plainLetter {
		return plainLetter{Introduction: Introduction{Node: node, PeerAddress: "there:1"}, signer: signer}
	}
	letters := Keep(nil, about(north3, north2), []plainLetter{about(north2, north1)}, founders)
	for range 2 {
		letters = Keep(letters, about(north3, north1), nil, founders)
		letters = Keep(letters, about(north3, north2), []plainLetter{about(north2, north1)}, founders)
		if want := []plainLetter{about(north3, north1), about(north3, north2)}; !slices.Equal(letters, want) {
			t.Fatalf("it keeps %v", letters)
		}
	}
}
