package generation

import (
	"slices"
	"testing"
)

func TestEvictedEntriesAreGoneIfNoNodeCanGetThem(t *testing.T) {
	sighting := func(last uint64, unstored ...Hole) Sighting {
		return Sighting{Unstored: unstored, Held: Subtract([]Hole{{first, 1, last}}, unstored)}
	}
	lacking := sighting(90, Hole{first, 11, 20}, Hole{first, 21, 30}, Hole{first, 51, 60})
	for name, c := range map[string]struct {
		peer Sighting
		want []Hole
	}{
		"can get them all":           {sighting(90), nil},
		"lacks others":               {sighting(90, Hole{first, 1, 10}), nil},
		"has cut its volumes higher": {sighting(90, Hole{first, 26, 55}), []Hole{{first, 26, 30}, {first, 51, 55}}},
		"is far behind":              {sighting(40), []Hole{{first, 51, 60}}},
		"has only another shard":     {Sighting{Held: []Hole{{first + 1, 1, 90}}}, []Hole{{first, 11, 30}, {first, 51, 60}}},
	} {
		for _, all := range [][]Sighting{{lacking, c.peer}, {c.peer, lacking}} {
			if got, unchecked := Unstored(all); !slices.Equal(got, c.want) || len(unchecked) > 0 {
				t.Errorf("beside a peer that %s, it tells of %v", name, got)
			}
		}
	}
}

func TestEntriesAreNotGoneWhileAnyNodeCannotSeeIntoAStore(t *testing.T) {
	evicted := []Hole{{first, 1, 10}}
	for _, peer := range []Sighting{{Unstored: evicted, Unlisted: true}, {Unstored: evicted, Away: true}} {
		if gone, unchecked := Unstored([]Sighting{{Unstored: evicted}, peer}); len(gone) > 0 || !slices.Equal(unchecked, evicted) {
			t.Errorf("beside %+v, %v are gone and %v unchecked", peer, gone, unchecked)
		}
	}
}
