package operate

import (
	"errors"
	"testing"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/generation"
	"github.com/kestrel-odds/homeward/internal/survey/surveytest"
)

func TestAMendFailsIfNoStoreCanBeListed(t *testing.T) {
	evicted := generation.Hole{Shard: topology.Shards(1)[0], First: 1, Last: 40}
	o, s := operatorOf(t, scriptedNode{loneNode(surveytest.Founded()), func(generation.Request) (generation.Reply, error) {
		return generation.Reply{Sighting: generation.Sighting{Unstored: []generation.Hole{evicted}, Unlisted: true}}, nil
	}})
	patches, err := holesOf(newRun(t.Context(), o, nil, s.Answering()), new(generation.Lender))
	if err != nil || len(patches) != 1 || patches[0].Hole != evicted || !errors.Is(patches[0].Err, ErrUnlisted) {
		t.Errorf("it has the patches %+v, and the error %v", patches, err)
	}
}
