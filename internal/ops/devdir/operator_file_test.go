package devdir

import (
	"errors"
	"path/filepath"
	"testing"

	"github.com/kestrel-odds/homeward/client"
	"github.com/kestrel-odds/homeward/internal/ops/bootstrap"
)

func TestAnOldClusterFileDoesNotReplaceANewOperatorsToken(t *testing.T) {
	k := Keyring{File: filepath.Join(t.TempDir(), "cluster.json")}
	old := client.Cluster{Token: "admin", OperatorToken: "revoked", Nodes: []client.Node{{URL: "http://127.0.0.1:1"}}}
	if err := errors.Join(bootstrap.SaveSecret(k.File, old), bootstrap.SaveOperatorToken(k.File, "new"), k.Separate(t.Context())); err != nil {
		t.Fatal(err)
	}
	if cluster, err := k.Load(); cluster.OperatorToken != "new" {
		t.Errorf("the operator's token is %q: %v", cluster.OperatorToken, err)
	}
}
