package bootstrap

import (
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"

	"github.com/kestrel-odds/homeward/client"
	"github.com/kestrel-odds/homeward/internal/server/config"
)

var smallPlan = Plan{North: []string{"a", "a"}, South: []string{"b", "c"}, Witness: []string{"d"}}

func create(dir string, p Plan) (*config.Config, error) {
	c, err := p.Config()
	if err != nil {
		return nil, err
	}
	return c, Create(dir, c, "cluster.json")
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestCreatedClusterLoadsAfterAMove(t *testing.T) {
	dir, moved := filepath.Join(t.TempDir(), "a"), filepath.Join(t.TempDir(), "b")
	_, err := create(dir, smallPlan)
	must(t, err)
	must(t, os.Rename(dir, moved))

	c, err := config.Load(filepath.Join(moved, ConfigFile))
	must(t, err)
	for _, n := range c.Nodes {
		_, err := c.OpenCredentials(n)
		must(t, err)
	}
	if n := c.Nodes[1]; n.URL != "https://a:7402" || n.PeerListen != "0.0.0.0:7502" {
		t.Errorf("a host's second node is %+v", n)
	}
	cluster, err := client.LoadCluster(filepath.Join(moved, "cluster.json"))
	must(t, err)
	if c.TokenHashes[0] != config.HashToken(cluster.Token) {
		t.Error("the configuration does not accept the token")
	}
	for _, secret := range []string{"cluster.json", CAKeyFile, "north-1/credentials/node.key"} {
		if info, err := os.Stat(filepath.Join(moved, secret)); err != nil || info.Mode().Perm() != 0o600 {
			t.Errorf("%s is not private: %v, %v", secret, info, err)
		}
	}

	c.Nodes[0].Credentials = c.Nodes[1].Credentials
	if _, err := c.OpenCredentials(c.Nodes[0]); err == nil {
		t.Error("a node loaded the credentials of another")
	}
}

func TestCreateNeverOverwrites(t *testing.T) {
	dir := t.TempDir()
	first, err := create(dir, smallPlan)
	must(t, err)
	if _, err := create(dir, smallPlan); err == nil || !strings.Contains(err.Error(), "never overwritten") {
		t.Errorf("got %v", err)
	}
	if loaded, err := config.Load(filepath.Join(dir, ConfigFile)); err != nil || !reflect.DeepEqual(loaded, first) {
		t.Errorf("%+v became %+v, %v", first, loaded, err)
	}
}

func TestABadPlanChangesNothing(t *testing.T) {
	for want, spoil := range map[string]func(*Plan){
		"south has 0 hosts":      func(p *Plan) { p.South = nil },
		"is not a host":          func(p *Plan) { p.Witness = []string{"d:7401"} },
		"the witness has 1 node": func(p *Plan) { p.Seats = 3 },
		"a port of its own":      func(p *Plan) { p.APIPort = DefaultPeerPort },
	} {
		dir, p := t.TempDir(), smallPlan
		spoil(&p)
		_, err := create(dir, p)
		if files, _ := os.ReadDir(dir); err == nil || !strings.Contains(err.Error(), want) || len(files) > 0 {
			t.Errorf("want %q and no files, got %v and %v", want, err, files)
		}
	}
}

func TestNoSiteGetsAMajority(t *testing.T) {
	hosts := []string{"a", "b", "c"}
	for _, want := range []struct{ nodes, witnesses, copies, seats int }{{3, 1, 2, 1}, {3, 2, 2, 1}, {2, 3, 2, 3}, {1, 3, 1, 1}} {
		c, err := Plan{North: hosts[:want.nodes], South: hosts[:want.nodes], Witness: hosts[:want.witnesses]}.Config()
		must(t, err)
		if c.Copies != want.copies || c.Seats != want.seats {
			t.Errorf("want %+v, got %d copies and %d seats", want, c.Copies, c.Seats)
		}
	}
}

func TestAMissingFolderNamesTheNextStep(t *testing.T) {
	_, err := Lock(t.Context(), filepath.Join(t.TempDir(), "absent"), nil)
	if err == nil || !strings.Contains(err.Error(), "--dir") {
		t.Errorf("got %v", err)
	}
}
