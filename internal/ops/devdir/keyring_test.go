package devdir

import (
	"testing"

	"github.com/kestrel-odds/homeward/client"
	"github.com/kestrel-odds/homeward/internal/ops/bootstrap"
)

func TestNoTokenIsLostBetweenGenerations(t *testing.T) {
	k := KeyringOf(t.TempDir())
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	want := func(token, operator string, held int) {
		t.Helper()
		alone, err := client.LoadCluster(k.File)
		if must(err); alone.OperatorToken != "" {
			t.Error("the cluster file has the operator's token too")
		}
		cluster, err := k.Load()
		if must(err); cluster.Token != token || cluster.OperatorToken != operator || len(k.Held()) != held {
			t.Errorf("the file has %q and %q, and %v are held", cluster.Token, cluster.OperatorToken, k.Held())
		}
	}
	must(bootstrap.SaveSecret(k.File, client.Cluster{Token: "init", Nodes: []client.Node{{URL: "http://127.0.0.1:1"}}}))
	must(k.Hold("01", "founded"))
	want("init", "", 1)
	must(k.Adopt(t.Context(), "01"))
	want("founded", "init", 1)
	must(k.Finish("01"))
	want("founded", "init", 0)

	// Two salvages run at once, and the first wins.
	must(k.Hold("02", "won"))
	must(k.Hold("03", "lost"))
	must(k.Adopt(t.Context(), "02"))
	must(k.Finish("02"))
	want("won", "init", 1)
	if former := k.Former(); len(former) != 1 || former[0] != "founded" {
		t.Errorf("the former tokens are %q", former)
	}
}
