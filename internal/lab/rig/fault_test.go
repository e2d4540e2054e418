package rig

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/kestrel-odds/homeward/internal/base/topology"
)

var testRoster = roster{
	topology.Node(topology.North, 1), topology.Node(topology.North, 2),
	topology.Node(topology.South, 1), topology.Node(topology.Witness, 1),
}

// spell writes north-1 to south-1 as n1s1.
func spell(links []link) string {
	var words []string
	for _, l := range links {
		words = append(words, fmt.Sprintf("%.1s%d%.1s%d", l.from, l.from.Number(), l.to, l.to.Number()))
	}
	slices.Sort(words)
	return strings.Join(slices.Compact(words), " ")
}

func TestTargetsOfCut(t *testing.T) {
	for target, want := range map[string]string{
		"north":           "n1s1 n1w1 n2s1 n2w1 s1n1 s1n2 w1n1 w1n2",
		"north-2":         "n1n2 n2n1 n2s1 n2w1 s1n2 w1n2",
		"north:south":     "n1s1 n2s1 s1n1 s1n2",
		"witness>north":   "w1n1 w1n2",
		"north-1>north-2": "n1n2",
	} {
		if links, err := testRoster.linksToCut(target); err != nil || spell(links) != want {
			t.Errorf("cut %s: got %s, %v; want %s", target, spell(links), err, want)
		}
	}
	for _, target := range []string{"", "east", "north-3", "north:", ">south", "north:north-1", "north>south>witness"} {
		if links, err := testRoster.linksToCut(target); err == nil || len(links) > 0 {
			t.Errorf("cut %q: got %s, %v", target, spell(links), err)
		}
	}
}

func TestHealUndoesAtLeastWhatCutDid(t *testing.T) {
	for cut, heals := range map[string][]string{
		"north-1":     {"north-1", "north", ""},
		"north>south": {"north>south", "south:north", "south", ""},
	} {
		links, _ := testRoster.linksToCut(cut)
		for _, heal := range heals {
			healed, _ := testRoster.linksToHeal(heal)
			if slices.ContainsFunc(links, func(l link) bool { return !slices.Contains(healed, l) }) {
				t.Errorf("heal %q leaves part of cut %s", heal, cut)
			}
		}
	}
}
