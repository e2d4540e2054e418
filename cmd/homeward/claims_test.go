package main

import (
	"strings"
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
