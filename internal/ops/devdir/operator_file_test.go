package devdir

import (
	"errors"
	"path/filepath"
	"testing"

	"github.com/kestrel-odds/homeward/client"
	"github.com/kestrel-odds/homeward/internal/ops/bootstrap"
)

func TestNeitherOfTwoOperatorsTokensIsDropped(t *testing.T) {
	for _, c := range []struct{ inside, apart, wantInside, wantApart string }{
		{"one", "", "", "one"},
		{"one", "one", "", "one"},
		{"one", "other", "one", "other"},
		{"one", "admin", "one", "admin"},
	} {
		k := Keyring{File: filepath.Join(t.TempDir(), "cluster.json")}
		err := bootstrap.SaveSecret(k.File, client.Cluster{Token: "admin", OperatorToken: c.inside, Nodes: []client.Node{{URL: "http://127.0.0.1:1"}}})
		if c.apart != "" {
			err = errors.Join(err, bootstrap.SaveOperatorToken(k.File, c.apart))
		}
		if err != nil {
			t.Fatal(err)
		}
		if err := k.Separate(t.Context()); (err != nil) != (c.wantInside != "") {
			t.Errorf("%+v: separating them got %v", c, err)
		}
		if err := errors.Join(k.Hold("7", "salvaged"), k.Adopt(t.Context(), "7")); err != nil {
			t.Fatal(err)
		}
		cluster, err := client.LoadCluster(k.File)
		if apart, _ := k.operatorToken(); err != nil || cluster.OperatorToken != c.wantInside || apart != c.wantApart {
			t.Errorf("%+v: the files have %q and %q: %v", c, cluster.OperatorToken, apart, err)
		}
	}
}
