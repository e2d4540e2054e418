package feed

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/kestrel-odds/homeward/internal/base/topology"
)

// partsOf returns the parts whose readers would get a market.
func partsOf(market string, parts uint32, shardsPerHome int) (in []uint32) {
	id, _ := topology.ShardOf(market, shardsPerHome)
	for part := range parts {
		if f := (Filter{Part: part, Parts: parts}); f.reads(id, shardsPerHome) && f.Shows(market, id, shardsPerHome) {
			in = append(in, part)
		}
	}
	return in
}

func TestEachMarketIsInOnePartAndThePartsAreEven(t *testing.T) {
	for _, shards := range []int{1, 2, 24, 1024} {
		for _, parts := range []uint32{2, 5, 8, 31} {
			const each = 400
			sizes := make([]int, parts)
			for i := range each * parts {
				in := partsOf(fmt.Sprint("north.m", i), parts, shards)
				if len(in) != 1 {
					t.Fatalf("with %d shards, market %d is in %v of %d parts", shards, i, in, parts)
				}
				sizes[in[0]]++
			}
			if slices.Min(sizes) < each*8/10 || slices.Max(sizes) > each*12/10 {
				t.Errorf("with %d shards, the parts have %v markets", shards, sizes)
			}
		}
	}
}

// If a market moved, a saved cursor would skip or repeat its records.
func TestAMarketsPartNeverChanges(t *testing.T) {
	var got []uint32
	for _, market := range []string{"north.final", "south.final", "north.derby.winner", "south.7"} {
		got = append(got, partsOf(market, 1000, 24)...)
	}
	if want := []uint32{512, 540, 409, 782}; !slices.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}

func TestAFilterReadsOnlyTheShardsThatItNeeds(t *testing.T) {
	for f, want := range map[Filter]int{{}: 48, {Part: 3, Parts: 8}: 6, {Prefix: "south.cup"}: 24, {"north", 7, 8}: 3} {
		if got := len(slices.DeleteFunc(topology.Shards(24), func(id topology.ShardID) bool { return !f.reads(id, 24) })); got != want {
			t.Errorf("%v: it reads %d shards, want %d", f, got, want)
		}
	}
}

func TestAFilterThatNoMarketCouldPassIsInvalid(t *testing.T) {
	for _, f := range []Filter{{Prefix: "final"}, {Prefix: "north.Final"}, {Prefix: "northern"}, {Part: 1}, {Part: 8, Parts: 8}, {Parts: maxParts + 1}} {
		if _, err := NewFilter(f.Prefix, f.Part, f.Parts, false); err == nil {
			t.Errorf("%#v was taken", f)
		}
	}
}

func TestACursorIsResumedOnlyUnderItsOwnFilter(t *testing.T) {
	filters := []Filter{{}, {Prefix: "north."}, {Prefix: "north.a"}, {Parts: 2}, {Part: 1, Parts: 2}, {Part: 1, Parts: 3}}
	for _, own := range filters {
		c := someCursor
		c.Filter = own
		for _, asked := range filters {
			if _, err := Resume(c.String(), asked, lineage, 1); (err == nil) != (asked == own) || err != nil && !errors.Is(err, ErrOtherFilter) {
				t.Errorf("a cursor for %v, under %v: %v", own, asked, err)
			}
		}
	}
}

func TestAPrefixMayHaveCapitalsOnlyWhereAnAccountCouldPass(t *testing.T) {
	for prefix, valid := range map[string]bool{"north.Ana": true, "south.VIP-": true, "north.cup.": true, "north.Cup.": false, "North.ana": false} {
		if _, err := NewFilter(prefix, 0, 0, true); (err == nil) != valid {
			t.Errorf("%q got the error %v", prefix, err)
		}
	}
}
