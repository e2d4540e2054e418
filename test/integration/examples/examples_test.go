// Package examples runs the wallets in examples/ as a reader would, puts their bets
// in doubt with real faults, and holds their money against the ledger.
package examples

import (
	"fmt"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/kestrel-odds/homeward/client"
	"github.com/kestrel-odds/homeward/internal/lab/rig"
	"github.com/kestrel-odds/homeward/test/harness"
)

const (
	market, account = "north.final", "ana"
	funds           = 100_000
)

func TestMain(m *testing.M) { harness.Main(m) }

func TestGoWallet(t *testing.T) {
	t.Parallel()
	program := filepath.Join(t.TempDir(), "wallet")
	harness.Run(t, exec.Command("go", "build", "-C", harness.Path(), "-o", program, "./examples/go"))
	tryWallet(t, program)
}

func TestTypeScriptWallet(t *testing.T) {
	t.Parallel()
	node, npm := harness.Need(t, "node", "nodejs"), harness.Need(t, "npm", "npm")
	root := harness.CopySource(t, "proto", "sdk/typescript", "examples/typescript")
	for _, dir := range []string{"sdk/typescript", "examples/typescript"} {
		harness.Run(t, exec.Command(npm, "--prefix", filepath.Join(root, dir), "ci", "--no-audit"))
		harness.Run(t, exec.Command(npm, "--prefix", filepath.Join(root, dir), "run", "build"))
	}
	tryWallet(t, node, filepath.Join(root, "examples/typescript/dist/main.js"))
}

func tryWallet(t *testing.T, command ...string) {
	c := harness.Start(t, rig.Options{TLS: true})
	sdk := c.Client()
	harness.Must(t, sdk.CreateMarkets(t.Context(), &client.Market{Id: market, Selections: 3}))
	w := startWallet(t, append(command, walletsClusterFile(t, c), market, account))
	fault := func(action string, sites ...string) func() {
		return func() {
			for _, site := range sites {
				c.Fault(action, site)
			}
		}
	}

	w.reach("accepted", func() string { return w.bet("back 1 250 1000") })
	w.reach("accepted", func() string { return w.bet("lay 2 333 7") })
	w.reach("rejected", func() string { return w.bet("back 4 250 1000") })
	w.reach("no-funds", func() string { return w.bet("lay 1 100000 1000") })

	// The second click is on the same slip, so the ledger has one bet.
	slips := 0
	w.reach("accepted", func() string {
		slips++
		click := fmt.Sprint("back 1 250 100 slip-", slips)
		first := w.bet(click)
		w.bet(click)
		return first
	})

	// The owner takes this bet, and cannot answer until it has a second site.
	w.reach("accepted", func() string {
		return w.betInDoubt("lay 3 410 33", fault("pause", "south", "witness"), fault("resume", "south", "witness"))
	})
	// Nobody hears this one, and it looks just the same to the wallet.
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
}

// walletsClusterFile returns a cluster.json whose token may only bet.
func walletsClusterFile(t *testing.T, c *harness.Cluster) string {
	file := filepath.Join(t.TempDir(), "wallet.json")
	harness.Run(t, exec.Command(harness.Binary(t), "token", "create", "wallet", "--role", "bets", "--out", file, "--dir", c.Dir))
	return file
}
