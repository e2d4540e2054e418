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
		salvage := Salvage{GiveUp: strings.Fields(c.names)}
		if err := copies.Refuse(salvage.doubtsOf(c.found), salvage.GiveUp); (err != nil) != c.refused {
			t.Errorf("%+v with the names %q gives %v", c.found, c.names, err)
		}
	}
	withBackup := Salvage{From: []*copies.Source{{Name: "backup"}}, GiveUp: []string{"north-store", "south-store"}}
	if copies.Refuse(withBackup.doubtsOf(generation.Survey{Unchecked: holes}), withBackup.GiveUp) == nil {
		t.Error("the stores' names give up evicted entries that the backup was never asked for")
	}
}
