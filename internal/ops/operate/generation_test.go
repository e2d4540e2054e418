package operate

import (
	"errors"
	"testing"

	"github.com/kestrel-odds/homeward/client"
	"github.com/kestrel-odds/homeward/internal/core/generation"
	"github.com/kestrel-odds/homeward/internal/ops/bootstrap"
	"github.com/kestrel-odds/homeward/internal/ops/devdir"
)

func TestASalvageTakesNoAdminTokenForAMissingOperatorsToken(t *testing.T) {
	for parent, want := range map[generation.Kind]string{generation.KindFounded: "", generation.KindRestored: "", generation.KindUpgraded: "old"} {
		keys := devdir.KeyringOf(t.TempDir())
		file := client.Cluster{Token: "old", Nodes: []client.Node{{URL: "http://127.0.0.1:1"}}}
		if err := errors.Join(bootstrap.SaveSecret(keys.File, file), keys.Hold("000000000000005a", "new")); err != nil {
			t.Fatal(err)
		}
		plan := &generation.Plan{Earlier: []generation.Summary{{Generation: 0xf0, Kind: parent}}}
		plan.Generation, plan.Parent, plan.Kind = 0x5a, 0xf0, generation.KindSalvaged
		if _, err := newRun(t.Context(), Operator{}, keys, nil).finish(func() (*generation.Plan, error) { return plan, nil }); err != nil {
			t.Fatal(err)
		}
		got, err := keys.Load()
		if retired := len(keys.Former()) == 1; err != nil || got.Token != "new" || got.OperatorToken != want || retired != (want == "") {
			t.Errorf("after one that was %s, the token is %q, the operator's %q, and the former %q: %v", parent, got.Token, got.OperatorToken, keys.Former(), err)
		}
	}
}
