package e2e

import (
	"encoding/json"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-odds/homeward/internal/lab/load"
	"github.com/kestrel-odds/homeward/internal/lab/rig"
	"github.com/kestrel-odds/homeward/internal/ops/books"
	"github.com/kestrel-odds/homeward/test/harness"
)

func TestTheBooksBalanceUnderLoadAndInABackupAndAfterItsRestore(t *testing.T) {
	slow(t)
	old, folder := harness.Start(t, rig.Options{Shards: shardsPerHome}), t.TempDir()
	w := load.Peak(5 * time.Second).Scaled(0.02)
	w.Markets, w.Accounts = 40, 200
	w.Funded, w.Poor, w.Transfers, w.Cancels, w.Resolves = true, 0.2, 100, 0.1, 0.05
	wait := old.Load(w)
	for began := time.Now(); time.Since(began) < w.Duration/2; {
		succeeds(t, []string{"books", "check", "--dir", old.Dir}, "The books balance")
		succeeds(t, []string{"backup", folder, "--dir", old.Dir}, "Added")
	}
	wait()
	succeeds(t, []string{"verify", folder}, "The backup is good")
	backedUp := balanced(t, folder)

	restored := initCluster(t, 2)
	succeeds(t, []string{"restore", folder, "--config", restored.configFile()}, "Restored")
	restored.launch()
	t.Cleanup(restored.finish)
	await(t, "the hold on funds to be ended", func() error {
		out, _ := harness.Homeward(t, "books", "resend", "--nothing", "--dir", restored.options.Dir)
		return harness.Mentions(out, "money can be staked")
	})
	var atRest books.Report
	await(t, "the transfers that were open to end", func() error {
		atRest = balanced(t, "--dir", restored.options.Dir)
		return expect(atRest.OpenTransfers == 0 && atRest.InTransit == 0 && atRest.Reconciling == 0, "the books are %+v", atRest)
	})
	if want := backedUp.Balances + backedUp.Escrow + backedUp.InTransit; atRest.Balances+atRest.Escrow != want || atRest.Accounts < w.Accounts {
		t.Errorf("the backup had %+v, and its restore has %+v", backedUp, atRest)
	}
	// A closed cut leaves no half to rebuild. Only the refunds of its open debits are marked, since their bets may have been accepted.
	for _, command := range []string{"export", "export --entries"} {
		for line := range strings.Lines(restored.operate(command, "north.a0")) {
			must(t, expect(!strings.Contains(line, "rebuilt") || strings.Contains(line, "ENTRY_KIND_REFUND"), "%s shows something that had to be rebuilt: %s", command, line))
		}
	}
}

func balanced(t *testing.T, args ...string) (report books.Report) {
	t.Helper()
	out := succeeds(t, append([]string{"books", "check", "--json"}, args...), "{")
	must(t, json.Unmarshal([]byte(out[strings.Index(out, "{"):]), &report))
	return report
}
