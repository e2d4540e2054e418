package export

import (
	"os/exec"
	"syscall"
	"testing"
	"time"

	"github.com/kestrel-odds/homeward/internal/lab/rig"
	"github.com/kestrel-odds/homeward/internal/ops/books"
	"github.com/kestrel-odds/homeward/test/harness"
)

// dropFunds takes the tables back to version 5.
const dropFunds = dropReversals + `DROP TABLE homeward.entries CASCADE; DROP FUNCTION homeward.movement_of;
	ALTER TABLE homeward.records DROP funded_only, DROP rebuilt, DROP begins_stop, DROP ends_stop; UPDATE homeward.feed_cursor SET version = 5;`

func TestAnExportFromBeforeFundsGainsTheirStatementsAndBalances(t *testing.T) {
	db, c, w := startPostgres(t), harness.Start(t, rig.Options{}), mixed(3*time.Second)
	export := func() *exec.Cmd {
		return exec.Command(harness.Binary(t), "export", "--dir", c.Dir, "--postgres", db.url)
	}
	do := func(statements string) {
		_, err := db.conn.Exec(t.Context(), statements)
		harness.Must(t, err)
	}
	harness.Run(t, export())
	do(dropFunds)

	w.Funded, w.Poor, w.Transfers, w.Cancels = true, 0.2, 100, 0.1
	wait, killed := c.Load(w), follow(t, c, db)
	db.awaitRecords(400)
	killed.stop(syscall.SIGKILL)
	wait()
	var truth *books.Report
	harness.Await(t, "every transfer to close", func() (err error) {
		if truth, err = books.Check(t.Context(), c.Client(), nil); err != nil {
			return err
		}
		return harness.Expect(truth.OpenTransfers == 0 && truth.InTransit == 0, "the books are %+v", truth)
	})
	harness.Run(t, export())
	ledger, _ := readLedger(t, c, w.MarketIDs())
	db.mustEqual(ledger)
	for query, want := range map[string]int64{
		unbalanced: 0,
		"SELECT deposited FROM homeward.funds_balance":                        int64(truth.Deposited),
		"SELECT withdrawn FROM homeward.funds_balance":                        int64(truth.Withdrawn),
		"SELECT balances FROM homeward.funds_balance":                         truth.Balances,
		"SELECT escrow FROM homeward.funds_balance":                           truth.Escrow,
		"SELECT unexplained FROM homeward.funds_balance":                      0,
		"SELECT sum(amount) FROM homeward.statement WHERE account LIKE '%.%'": truth.Balances,
		misstated: 0,
		"SELECT count(*) FROM homeward.in_transit":                                              0,
		"SELECT count(*) FROM homeward.balances WHERE unexplained <> 0 OR missing_entries <> 0": 0,
	} {
		if got := db.number(query); got != want {
			t.Errorf("%s gives %d, want %d", query, got, want)
		}
	}
	for kind, noticedBy := range map[string]string{
		"deposit": "funds_balance WHERE unexplained <> 0", "debit": "in_transit", "refund": "in_transit", "credit": "in_transit",
	} {
		do("BEGIN; UPDATE homeward.entries SET amount = amount + 1 WHERE ctid = (SELECT min(ctid) FROM homeward.entries WHERE outcome = 'accepted' AND kind = '" + kind + "')")
		if db.number("SELECT count(*) FROM homeward."+noticedBy) != 1 || db.number("SELECT count(*) FROM homeward.balances WHERE unexplained <> 0") != 1 {
			t.Errorf("a changed %s went unnoticed", kind)
		}
		do("ROLLBACK")
	}

	do(dropFunds)
	out, _ := export().CombinedOutput()
	harness.Must(t, harness.Mentions(string(out), "passed over their statements", "another --schema"))
}
