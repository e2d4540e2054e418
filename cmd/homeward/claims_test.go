package main

import (
	"strings"
	"sync/atomic"
	"testing"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/internal/core/generation"
	"github.com/kestrel-odds/homeward/internal/survey"
	"github.com/kestrel-odds/homeward/internal/survey/surveytest"
)

func TestRecoverTellsOfEarlierLossesBesideItsTimes(t *testing.T) {
	statuses := surveytest.New().Statuses()
	for _, s := range statuses {
		s.Generation.Kind = pb.GenerationKind_GENERATION_KIND_SALVAGED
	}
	if said := describeStopped(survey.Of(statuses...), nil); !strings.Contains(said, "was salvaged") {
		t.Errorf("it says:\n%s", said)
	}
}

func TestStatusDoesNotPassOnOneGoodMoment(t *testing.T) {
	var looks atomic.Int64
	cluster := &stoppedCluster{world: surveytest.New(), urls: map[string]string{}}
	cluster.amend = func(status *pb.GetStatusResponse) {
		if status.Node == "north-1" && looks.Add(1) > 1 {
			status.Replicas[0].Waiting = "waiting for a majority to renew its lease"
		}
	}
	if s, err := lookAgain(t.Context(), cluster.serve(t)); err != nil || passes(s) {
		t.Errorf("it passes after %d looks, or fails with %v", looks.Load(), err)
	}
}

func TestABackupTellsOfEarlierLosses(t *testing.T) {
	var said strings.Builder
	printGaps(&said, []generation.Summary{
		{Kind: generation.KindFounded},
		{Kind: generation.KindSalvaged, At: 9e6, Through: 5e6},
		{Kind: generation.KindRestored, At: 19e6, Through: 15e6, Bare: 1},
	})
	lines := strings.Split(strings.TrimSpace(said.String()), "\n")
	if len(lines) != 2 || !strings.Contains(lines[0], "from 1970-01-01 00:00:05.000 UTC") || !strings.Contains(lines[1], "from the beginning") {
		t.Errorf("it says:\n%s", &said)
	}
}
