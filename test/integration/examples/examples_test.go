// Package examples runs the programs in examples/ as a reader would, puts their bets
// in doubt with real faults, and holds their money against the ledger.
package examples

import (
	"cmp"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/kestrel-odds/homeward/client"
	"github.com/kestrel-odds/homeward/internal/lab/rig"
	"github.com/kestrel-odds/homeward/internal/ops/bootstrap"
	"github.com/kestrel-odds/homeward/test/harness"
)

const (
	market = "north.final"
	funds  = 100_000
)

func TestMain(m *testing.M) { harness.Main(m) }

func TestGoExample(t *testing.T) {
	t.Parallel()
	program := filepath.Join(t.TempDir(), "example")
	harness.Run(t, exec.Command("go", "build", "-C", harness.Path(), "-o", program, "./examples/go"))
	tryExample(t, program)
}

func TestTypeScriptExample(t *testing.T) {
	t.Parallel()
	node, npm := harness.Need(t, "node", "nodejs"), harness.Need(t, "npm", "npm")
	// It is built in a copy, from only the files that a fresh clone has.
	root := t.TempDir()
	dir := filepath.Join(root, "examples/typescript")
	harness.Must(t, os.CopyFS(filepath.Join(root, "proto"), os.DirFS(harness.Path("proto"))))
	harness.Must(t, os.CopyFS(filepath.Join(dir, "src"), os.DirFS(harness.Path("examples/typescript/src"))))
	for _, name := range []string{"package.json", "package-lock.json", "buf.gen.yaml", "tsconfig.json"} {
		text, err := os.ReadFile(harness.Path("examples/typescript", name))
		harness.Must(t, err)
		harness.Must(t, os.WriteFile(filepath.Join(dir, name), text, 0o600))
	}
	harness.Run(t, exec.Command(npm, "--prefix", dir, "ci", "--no-audit"))
	harness.Run(t, exec.Command(npm, "--prefix", dir, "run", "build"))
	tryExample(t, node, filepath.Join(dir, "dist/main.js"))
}

func tryExample(t *testing.T, command ...string) {
	for _, account := range []string{"north.ana", "ana"} {
		t.Run(account, func(t *testing.T) {
			t.Parallel()
			tryAccount(t, command, account)
		})
	}
}

func tryAccount(t *testing.T, command []string, account string) {
	c := harness.Start(t, rig.Options{TLS: true})
	sdk := c.Client()
	harness.Must(t, sdk.CreateMarkets(t.Context(), &client.Market{Id: market, Selections: 3}))
	if client.Funded(account) {
		_, err := sdk.Deposit(t.Context(), client.Deposit{Account: account, Amount: funds})
		harness.Must(t, err)
	}
	w := startBettor(t, slices.Concat(command, []string{bettorsClusterFile(t, c), market, account}), account)
	fault := func(action string, sites ...string) func() {
		return func() {
			for _, site := range sites {
				c.Fault(action, site)
			}
		}
	}

	w.reach("accepted", func() string { return w.bet("back 1 250 1000") })
	w.reach("accepted", func() string { return w.bet("lay 2 333 7") })
	w.reach("unknown_selection", func() string { return w.bet("back 4 250 1000") })
	if client.Funded(account) {
		w.reach("insufficient_funds", func() string { return w.bet("lay 1 100000 1000") })
	}

	// The owner takes this bet, and cannot answer until it has a second site.
	stalled := func() string {
		return w.betInDoubt("lay 3 410 33", fault("pause", "south", "witness"), fault("resume", "south", "witness"))
	}
	if client.Funded(account) {
		// Only its debit is taken, so it races with its resolve. Either fate is right, if the money follows.
		if outcome := stalled(); outcome != "accepted" && outcome != "aborted" {
			t.Fatalf("a bet that its account could pay for ended as %s", outcome)
		}
	} else {
		w.reach("accepted", stalled)
	}
	// Nobody hears this one, and it looks just the same to the example.
	w.reach("aborted", func() string {
		return w.betInDoubt("back 1 250 500", fault("kill", "north", "south", "witness"), fault("start", "north", "south", "witness"))
	})
	c.AwaitEveryCopy()
	// The region that was asked never comes back. Either fate is right.
	w.betInDoubt("back 2 180 250", func() { c.Fault("pause", "south"); c.Fault("kill", "north") }, fault("resume", "south"))
	w.reach("accepted", func() string { return w.bet("back 3 900 40") })

	ledger, err := sdk.ReadMarket(t.Context(), client.Read{Market: market, Limit: 1000})
	harness.Must(t, err)
	w.mustAgreeWith(ledger)
	if client.Funded(account) {
		harness.Await(t, "all that was not staked to be in the balance", func() error {
			a, err := sdk.ReadAccount(t.Context(), client.AccountRead{Account: account})
			return cmp.Or(err, harness.Expect(a.GetHeld() == 0 && a.GetBalance() == funds-w.staked, "%d is staked, and the account is %v", w.staked, a))
		})
	}
}

// bettorsClusterFile returns a cluster.json whose token may only bet.
func bettorsClusterFile(t *testing.T, c *harness.Cluster) string {
	token, err := exec.Command(harness.Binary(t), "token", "create", "shop", "--role", "bets", "--dir", c.Dir).Output()
	harness.Must(t, err)
	cluster, file := c.Cluster, filepath.Join(t.TempDir(), "cluster.json")
	cluster.Token = strings.TrimSpace(string(token))
	harness.Must(t, bootstrap.SaveSecret(file, cluster))
	return file
}
