package export

import (
	"os/exec"
	"testing"

	"google.golang.org/protobuf/types/known/timestamppb"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/client"
	"github.com/kestrel-odds/homeward/internal/lab/rig"
	"github.com/kestrel-odds/homeward/internal/ops/export"
	"github.com/kestrel-odds/homeward/test/harness"
)

// statementOfRecords takes the schema back to version 7, whose view knew nothing of entries.
const statementOfRecords = dropReversals + `CREATE OR REPLACE VIEW homeward.statement AS
	SELECT account, decided_at, market, position, request_id, selection, side, price, stake,
		coalesce(amount, 0) - liability AS amount,
		sum(coalesce(amount, 0) - liability) OVER (PARTITION BY account ORDER BY decided_at, market, position) AS balance,
		kind, bet_request_id, cause, ref
	FROM homeward.records WHERE (liability > 0 OR amount > 0) AND outcome = 'accepted';
	UPDATE homeward.feed_cursor SET version = 7;`

// misstated counts the rows of funded accounts whose balance is not the sum of the amounts so far.
const misstated = `SELECT count(*) FROM (
	SELECT balance, sum(amount) OVER (PARTITION BY account ORDER BY position) FROM homeward.statement WHERE account LIKE '%.%'
) s WHERE balance <> sum`

func (db *database) mustState(account, want string) {
	db.t.Helper()
	const query = "SELECT string_agg(concat_ws(' ', kind, amount, balance), ', ' ORDER BY position) FROM homeward.statement WHERE account = $1"
	var got string
	if harness.Must(db.t, db.conn.QueryRow(db.t.Context(), query, account).Scan(&got)); got != want {
		db.t.Errorf("the statement of %s is\n%s\nand not\n%s", account, got, want)
	}
}

func TestAnExistingExportGainsTheTrueStatementsOfFundedAccounts(t *testing.T) {
	const market, ana = "north.derby", "south.ana"
	db, c, ctx := startPostgres(t), harness.Start(t, rig.Options{}), t.Context()
	sdk := c.Client()
	export := func() {
		harness.Run(t, exec.Command(harness.Binary(t), "export", "--dir", c.Dir, "--postgres", db.url))
	}
	operate := func(args ...string) {
		harness.Run(t, exec.Command(harness.Binary(t), append(args, "--dir", c.Dir)...))
	}
	decided := func(_ client.Receipt, err error) { harness.Must(t, err) }
	bet := func(account, id string, selection uint32, stake int64) {
		decided(sdk.PlaceBet(ctx, client.Bet{Market: market, Account: account, RequestID: id, Selection: selection, Side: client.Back, Price: 200, Stake: stake}))
	}
	harness.Must(t, sdk.CreateMarkets(ctx, &client.Market{Id: market, Selections: 3}))
	operate("account", "deposit", ana, "20000", "--request-id", "card")
	bet(ana, "b", 1, 100)
	bet("bo", "b", 1, 70)
	bet(ana, "too-much", 1, 1_000_000)
	bet(ana, "no-such-selection", 9, 30)
	decided(sdk.ReleaseBet(ctx, client.Release{Market: market, Account: ana, RequestID: "r", BetRequestID: "b", Cause: client.Cancelled, Amount: 40}))
	decided(sdk.PayOut(ctx, client.Payout{Market: market, Account: ana, RequestID: "p", Amount: 50}))
	operate("account", "exclude", ana)
	operate("account", "withdraw", ana, "50", "--request-id", "bank")
	const whole = "deposit 20000 20000, bet -100 19900, bet -30 19870, refund 30 19900, release 40 19940, payout 50 19990, withdrawal -50 19940"
	export()
	db.mustState(ana, whole)

	_, err := db.conn.Exec(ctx, statementOfRecords+"CREATE VIEW public.their_own AS SELECT * FROM homeward.statement")
	harness.Must(t, err)
	db.mustState(ana, "bet -100 -100, release 40 -60, payout 50 -10")
	export()
	db.mustState(ana, whole)
	db.mustState("bo", "bet -70 -70")
	for query, want := range map[string]int64{
		unbalanced:                                       0,
		"SELECT count(*) FROM public.their_own":          8,
		"SELECT escrow FROM homeward.trial_balance":      80,
		"SELECT balance FROM homeward.balances":          19940,
		"SELECT count(*) FROM homeward.in_transit":       0,
		"SELECT escrow FROM homeward.funds_balance":      10,
		"SELECT unexplained FROM homeward.funds_balance": 0,
	} {
		if got := db.number(query); got != want {
			t.Errorf("%s gives %d, want %d", query, got, want)
		}
	}
}

// After a salvage, a credit that has lost its payout is taken back, although the money has been withdrawn.
func TestADebtIsANegativeBalance(t *testing.T) {
	db := startPostgres(t)
	sink, err := export.ToPostgres(t.Context(), db.url, "homeward")
	harness.Must(t, err)
	defer sink.Close()
	entries := []*pb.Entry{
		{Kind: pb.EntryKind_ENTRY_KIND_DEPOSIT, Amount: 10, Balance: 10},
		{Kind: pb.EntryKind_ENTRY_KIND_CREDIT, Amount: 90, Balance: 100, Market: "north.derby", RecordKind: client.KindPayout},
		{Kind: pb.EntryKind_ENTRY_KIND_WITHDRAWAL, Amount: 100},
		{Kind: pb.EntryKind_ENTRY_KIND_REVERSAL, Amount: 90, Debt: 90, Market: "north.derby", RecordKind: client.KindPayout},
	}
	for i, e := range entries {
		e.Account, e.Position, e.Outcome, e.DecidedAt = "north.ana", uint64(i+1), client.Accepted, timestamppb.Now()
	}
	harness.Must(t, sink.Write(t.Context(), &client.FeedPage{Entries: entries, Cursor: "1"}))
	db.mustState("north.ana", "deposit 10 10, payout 90 100, withdrawal -100 0, reversal -90 -90")
	if db.number("SELECT unexplained FROM homeward.funds_balance") != 0 || db.number("SELECT count(*) FROM homeward.in_transit") != 0 {
		t.Error("the books do not balance")
	}
}
