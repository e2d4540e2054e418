package main

import (
	"strconv"
	"strings"
	"testing"

	"github.com/kestrel-odds/homeward/internal/base/topology"
)

func TestAMarketIsNamedIntoTheShardThatIsAskedFor(t *testing.T) {
	for _, perHome := range []int{1, 6, 256} {
		for _, want := range topology.Shards(perHome) {
			prefix := want.Home().String() + ".final"
			id, err := nameInShard(prefix, want.String(), perHome)
			byNumber, _ := nameInShard(prefix+"-", strconv.Itoa(want.Number()), perHome)
			if got, _ := topology.ShardOf(id, perHome); err != nil || got != want || !strings.HasPrefix(id, prefix) || byNumber != id {
				t.Fatalf("for %v: %q in %v, and %q by number, with error %v", want, id, got, byNumber, err)
			}
		}
	}
	for _, bad := range [][2]string{
		{"north.a", "6"}, {"north.a", "-1"}, {"north.a", "south/1"}, {"final", "1"}, {"north.a b", "1"}, {"north.$halts", "1"}, {"north." + strings.Repeat("a", 200), "1"},
	} {
		if id, err := nameInShard(bad[0], bad[1], 6); err == nil {
			t.Errorf("%q gave %q", bad, id)
		}
	}
}
