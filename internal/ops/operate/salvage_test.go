package operate

import (
	"strings"
	"testing"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/generation"
	"github.com/kestrel-odds/homeward/internal/storage/copies"
)

func TestEntriesThatNoNodeCanReadNeedAName(t *testing.T) {
	holes := []generation.Hole{{Shard: topology.Shards(1)[0], First: 1, Last: 40}}
	for _, c := range []struct {
		found   generation.Survey
		names   string
		refused bool
	}{
		{generation.Survey{Unreadable: holes}, "north-store south-store", true},
		{generation.Survey{Unstored: holes}, "north-store south-store", true},
		{generation.Survey{Unchecked: holes}, "", true},
		{generation.Survey{Unchecked: holes}, "north-store", true},
		{generation.Survey{Unchecked: holes}, "north-store south-store", false},
		{generation.Survey{Unchecked: holes}, "north/0:1-40", false},
	} {
		givenUp := strings.Fields(c.names)
		if err := copies.Refuse(doubtsOf(c.found, givenUp), givenUp); (err != nil) != c.refused {
			t.Errorf("%+v with the names %q gives %v", c.found, c.names, err)
		}
	}
}
