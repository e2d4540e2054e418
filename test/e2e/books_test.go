package e2e

import (
	"cmp"
	"encoding/json"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-odds/homeward/client"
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
	restored.endHold()
	var atRest books.Report
	await(t, "the transfers that were open to end", func() error {
		atRest = balanced(t, "--dir", restored.options.Dir)
		return expect(atRest.OpenTransfers == 0 && atRest.InTransit == 0 && atRest.Reconciling == 0, "the books are %+v", atRest)
	})
	if want := backedUp.Balances + backedUp.Escrow + backedUp.InTransit; atRest.Balances+atRest.Escrow != want || atRest.Accounts < w.Accounts {
		t.Errorf("the backup had %+v, and its restore has %+v", backedUp, atRest)
	}

	// A closed cut leaves no half to rebuild. Only the refunds of its open debits are marked, since their bets may have been accepted.
	aborted := map[exportedKey]bool{}
	for _, r := range decisionsIn(t, restored.operate("export", "north.a0")) {
		must(t, expect(!r.Rebuilt, "a record had to be rebuilt: %+v", r))
		if r.Kind == "RECORD_KIND_BET" && r.Outcome == "OUTCOME_ABORTED" {
			aborted[r.exportedKey] = true
		}
	}
	open, inTransit := backedUp.OpenTransfers, backedUp.InTransit
	for _, e := range decisionsIn(t, restored.operate("export --entries", "north.a0")) {
		if e.Rebuilt {
			must(t, expect(e.Kind == "ENTRY_KIND_REFUND" && aborted[e.exportedKey], "%+v is not the refund of an aborted bet", e))
			open, inTransit = open-1, inTransit-e.Amount
		}
	}
	must(t, expect(open >= 0 && inTransit >= 0, "more was refunded than was open in the backup: %+v, after %+v", atRest.Undone, backedUp))
}

type exportedKey struct{ Market, Account, RequestID string }

// exportedDecision is a record or an entry.
type exportedDecision struct {
	exportedKey
	Kind, Outcome string
	Amount        int64 `json:",string"`
	Rebuilt       bool
}

func decisionsIn(t *testing.T, export string) (all []exportedDecision) {
	t.Helper()
	for line := range strings.Lines(export) {
		if strings.HasPrefix(line, "{") {
			var d exportedDecision
			must(t, json.Unmarshal([]byte(line), &d))
			must(t, expect(d.Kind != "", "this is no record or entry: %s", line))
			all = append(all, d)
		}
	}
	must(t, expect(len(all) > 0, "the export is empty: %s", export))
	return all
}

func balanced(t *testing.T, args ...string) (report books.Report) {
	t.Helper()
	out := succeeds(t, append([]string{"books", "check", "--json"}, args...), "{")
	must(t, json.Unmarshal([]byte(out[strings.Index(out, "{"):]), &report))
	return report
}

// endHold says that a restore has lost nothing, and returns the arguments that named it.
func (c *cluster) endHold() (args []string) {
	sdk, err := client.New(c.rig.Cluster(), client.Options{Patience: harness.Patience})
	must(c.t, err)
	defer sdk.Close()
	await(c.t, "the hold on funds to be ended", func() error {
		status, err := sdk.Status(c.t.Context())
		if err != nil {
			return err
		}
		args = []string{"books", "resend", "--nothing", "--loss", status.GetGeneration().GetId()}
		out, err := harness.Homeward(c.t, append(args, "--dir", c.options.Dir)...)
		return cmp.Or(harness.Mentions(out, "money can be staked"), err)
	})
	return args
}

// The second cluster knows nothing of the first, whose withdrawals it lacks.
func TestNoCommandLineEndsTheHoldsOfTwoRestoresOfOneBackup(t *testing.T) {
	slow(t)
	old, folder := start(t, rig.Options{}), t.TempDir()
	old.operate("account deposit north.ana 500 --request-id card")
	old.operate("backup " + folder)
	commands := [][]string{{"books", "resend", "--nothing"}}
	for range 2 {
		restored := initCluster(t, 2)
		succeeds(t, []string{"restore", folder, "--config", restored.configFile()}, "--loss")
		restored.launch()
		t.Cleanup(restored.finish)
		for _, args := range commands {
			await(t, "the shards to reconcile", func() error {
				out, err := harness.Homeward(t, append(args, "--dir", restored.options.Dir)...)
				must(t, expect(err != nil, "%v ended the hold", args))
				return harness.Mentions(out, "nothing was sent", "name it with --loss")
			})
		}
		fails(t, []string{"books", "check", "--dir", restored.options.Dir}, "funds are on hold")
		commands = append(commands, restored.endHold())
	}
}
