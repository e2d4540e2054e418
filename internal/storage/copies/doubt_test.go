package copies

import (
	"errors"
	"strings"
	"testing"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/generation"
)

func TestAHoleIsGivenUpOnlyByNamesThatCoverIt(t *testing.T) {
	hole := DoubtOfHole(generation.Hole{Shard: topology.Shards(1)[0], First: 41, Last: 57}, errors.New("rotted"))
	for names, givesUp := range map[string]bool{
		hole.Name:                     true,
		"north/0:30-60":               true,
		"north/0:41-50 north/0:51-57": true,
		"north/0:41-50 north/0:52-57": false,
		"north/0:41-56":               false,
		"north/0:57-41":               false,
		"north/0:41-57x":              false,
		"south/0:41-57":               false,
		"north/0:1-":                  false,
		"north/0:cut-after-1":         false,
		"north-store south-store":     false,
	} {
		if err := Refuse([]Doubt{hole}, strings.Fields(names)); (err == nil) != givesUp {
			t.Errorf("with %s: %v", names, err)
		}
	}
}
