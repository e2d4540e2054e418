package main

import (
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"

	"github.com/kestrel-odds/homeward/client"
	"github.com/kestrel-odds/homeward/internal/ops/bootstrap"
	"github.com/kestrel-odds/homeward/internal/ops/devdir"
)

func TestAClientsFileHoldsOnlyItsOwnToken(t *testing.T) {
	c := newTabletop(t)
	own, wallets := c.clusterFile(), filepath.Join(t.TempDir(), "wallet.json")
	cluster, err := client.LoadCluster(own)
	c.check(err)
	cluster.Token, cluster.OperatorToken = "secret", "secret-of-init"
	c.check(bootstrap.SaveSecret(own, cluster))
	create := func(file string, args ...string) error {
		root := newRoot()
		root.SetArgs(append([]string{"token", "create", "--cluster", file}, args...))
		root.SetOut(t.Output())
		return root.ExecuteContext(t.Context())
	}

	if create(own, "wallet", "--role", "bets", "--out", own) == nil || create(own, "wallet", "--role", "banker", "--out", wallets) == nil {
		t.Fatal("a file was overwritten, or a role made up")
	}
	c.check(create(own, "wallet", "--role", "bets", "--out", wallets)) // So neither refusal left a token or a file.
	kept, err := devdir.Keyring{File: own}.Load()
	c.check(err)
	text, err := os.ReadFile(own)
	if c.check(err); strings.Contains(string(text), "secret-of-init") || !reflect.DeepEqual(kept, cluster) {
		t.Errorf("the operator's file of an earlier release now holds %s, and gives %+v", text, kept)
	}
	text, err = os.ReadFile(wallets)
	c.check(err)
	info, err := os.Stat(wallets)
	c.check(err)
	if strings.Contains(string(text), "secret") || info.Mode().Perm() != 0o600 {
		t.Errorf("the wallet's file has the mode %v, and holds %s", info.Mode(), text)
	}
	if err := create(wallets, "mine", "--role", "admin"); err == nil || !strings.Contains(err.Error(), "has the role bets") {
		t.Errorf("asked for an admin token, the wallet's file got %v", err)
	}
}
