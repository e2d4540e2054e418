package audit

import (
	"testing"

	homewardv1 "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/internal/lab/history"
)

func TestAPlainBetMayBeRefusedOnlyIfTheClusterMayHaveHadADeposit(t *testing.T) {
	for name, c := range map[string]struct {
		actions    []string
		generation homewardv1.GenerationKind
		violations int64
	}{
		"no deposit":           {actions: []string{"create token"}, violations: 1},
		"a deposit":            {actions: []string{"create token", "first deposit"}},
		"the token cannot ask": {},
		"after a salvage":      {actions: []string{}, generation: homewardv1.GenerationKind_GENERATION_KIND_SALVAGED},
		"after a restore":      {actions: []string{}, generation: homewardv1.GenerationKind_GENERATION_KIND_RESTORED},
	} {
		w := cleanWorld()
		w.actions, w.generation, w.options.MayRefusePlain = c.actions, c.generation, true
		w.rewrite("last", func(r *history.Record) {
			r.Outcome, r.Reason, r.Liability = history.Rejected, history.Reason(homewardv1.Reason_REASON_FUNDED_ONLY), 0
		})
		if report := w.audit(t); report.Violations() != c.violations || report.Findings[Outcomes].Violations != c.violations {
			t.Errorf("%s: want %d violations, and got %v", name, c.violations, report.Wrongs())
		}
	}
}
