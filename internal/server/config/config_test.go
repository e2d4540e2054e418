package config

import (
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-odds/homeward/internal/base/topology"
)

const sample = "testdata/homeward.toml"

func sampleText(t testing.TB) string {
	text, err := os.ReadFile(sample)
	if err != nil {
		t.Fatal(err)
	}
	return string(text)
}

func TestLoad(t *testing.T) {
	c, err := Load(sample)
	if err != nil {
		t.Fatal(err)
	}
	if c.Lease != 600*time.Millisecond || c.StandInAfter != 0 || c.WitnessBudget != 64<<30 {
		t.Errorf("got lease %v, stand-in after %v, budget %d", c.Lease, c.StandInAfter, c.WitnessBudget)
	}
	north, south, witness := topology.Node(topology.North, 1), topology.Node(topology.South, 1), topology.Node(topology.Witness, 1)
	if got := c.NodeIDs(); !reflect.DeepEqual(got, []topology.NodeID{north, south, witness}) {
		t.Errorf("got nodes %v", got)
	}
	n, _ := c.Node(north)
	if want, _ := filepath.Abs("testdata/north-1/data"); n.DataDir != want {
		t.Errorf("got data_dir %s, want %s", n.DataDir, want)
	}
	if n.Via[south] != "127.0.0.1:9000" {
		t.Errorf("got via %v", n.Via)
	}
}

func TestEachMistakeIsNamed(t *testing.T) {
	for _, c := range []struct{ old, new, want string }{
		{"version = 1", "version = 2", "version is 2"},
		{"lease =", "leese =", `unknown key "leese"`},
		{`data_dir = "north`, `datadir = "north`, `unknown key "node.datadir"`},
		{"shards = 24", "shards = 24\nshards = 8", "already been defined"},
		{`data_dir = "north`, "archive.north = 'file:///a'\ndata_dir = \"north", "archive.north is a setting of the whole cluster: move it above"},
		{"shards = 24", "shards = 0", "shards is 0"},
		{"shards = 24", `shards = "24"`, "shards"},
		{"shards = 24", "shards = 24\nmax_accounts = 0", "max_accounts is 0"},
		{"shards = 24", "shards = 1\nmax_accounts = 300_000_000", "max_accounts is 300000000"},
		{"copies = 1", "copies = 3", "copies is 3"},
		{"copies = 1", "copies = 2", "north has 1 node"},
		{"seats = 1", "seats = 2", "seats is 2"},
		{"seats = 1", "seats = 3", "majority by itself"},
		{`"witness-1"`, `"north-2"`, "the witness has 0 node"},
		{`"600ms"`, `"600"`, "use a duration"},
		{`"600ms"`, `"5ms"`, "lease is 5ms"},
		{`"600ms"`, `"15s"`, "lease is 15s"},
		{`"never"`, `"20s"`, "stand_in_after is 20s"},
		{`"never"`, `"3s"`, "stand_in_after is 3s"},
		{`"never"`, `"0s"`, "above zero"},
		{`"64GiB"`, `"64GB"`, "not a size"},
		{`"64GiB"`, `"9999999999TiB"`, "not a size"},
		{`["2c26`, `["`, "entry 1 of token_hashes"},
		{`"witness-1"`, `"north-1"`, "listed twice"},
		{`"witness-1"`, `"east-1"`, "not a node name"},
		{"10.0.3.1:7501", "10.0.1.1:7501", "both at 10.0.1.1:7501"},
		{"10.0.3.1:7501", "10.0.3.1:75010", "peer_address"},
		{"http://10.0.3.1", "10.0.3.1", "url is"},
		{`"0.0.0.0:7501"`, `"0.0.0.0:7401"`, "a port of its own"},
		{`"north-1/data"`, `""`, "data_dir is missing"},
		{"via.south-1", "via.south-2", "via names south-2"},
	} {
		_, err := parse(strings.Replace(sampleText(t), c.old, c.new, 1), "/etc")
		if err == nil || !strings.Contains(err.Error(), c.want) {
			t.Errorf("with %s: got %v, want an error with %q", c.new, err, c.want)
		}
	}
}

// FuzzParse checks that whatever is accepted survives being written and read.
func FuzzParse(f *testing.F) {
	f.Add(sampleText(f))
	f.Add(strings.Replace(sampleText(f), "north-1/data", `/mnt/a \"b\"\u0007`, 1))
	f.Add("version = 1\n[[node]]\n")
	f.Fuzz(func(t *testing.T, text string) {
		first, err := parse(text, "/etc")
		if err != nil {
			return
		}
		encoded, err := first.Encode("/etc")
		if err != nil {
			t.Fatal(err)
		}
		second, err := parse(string(encoded), "/etc")
		if err != nil || !reflect.DeepEqual(first, second) {
			t.Fatalf("%+v came back as %+v, %v", first, second, err)
		}
	})
}

func TestTheBoundOnAccountsIsKeptWhenTheFileIsWrittenAgain(t *testing.T) {
	path := filepath.Join(t.TempDir(), "homeward.toml")
	text := []byte("max_accounts = 5_000_000\n" + sampleText(t))
	for range 2 {
		if err := os.WriteFile(path, text, 0o600); err != nil {
			t.Fatal(err)
		}
		c, err := Load(path)
		if err != nil || c.MaxAccounts != 5_000_000 {
			t.Fatalf("got %+v and %v from\n%s", c, err, text)
		}
		if text, err = c.Encode(filepath.Dir(path)); err != nil {
			t.Fatal(err)
		}
	}
}
