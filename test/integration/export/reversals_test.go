package export

import (
	"os/exec"
	"testing"

	"github.com/kestrel-odds/homeward/client"
	"github.com/kestrel-odds/homeward/internal/lab/rig"
	"github.com/kestrel-odds/homeward/test/harness"
)

// dropReversals takes the tables back to version 8.
const dropReversals = `DROP FUNCTION homeward.day_of CASCADE; DROP VIEW homeward.open_bets; DROP INDEX homeward.records_by_status;
	ALTER TABLE homeward.records DROP payout_request_id CASCADE; ALTER TABLE homeward.entries DROP payout_request_id,
		DROP limit_kind, DROP limit_period, DROP limit_amount, DROP applies_at, DROP until, DROP resent;
	UPDATE homeward.feed_cursor SET version = 8;`

// misreadReversals leaves the rows as the release of version 8 writes them.
const misreadReversals = `INSERT INTO homeward.escrow_credits
		SELECT market, position, -2 * amount FROM homeward.records WHERE kind = 'reversal' AND outcome = 'accepted';
	UPDATE homeward.records SET reason = '24' WHERE reason = 'already_reversed';
	UPDATE homeward.records SET kind = '15' WHERE kind = 'reversal';
	UPDATE homeward.entries SET record_kind = '15' WHERE record_kind = 'reversal';`

func TestACorrectedResultBalancesAndOnlyUnsettledBetsAreOpen(t *testing.T) {
	const derby, oaks, ana, bo = "north.derby", "south.oaks", "south.ana", "north.bo"
	db, c, ctx := startPostgres(t), harness.Start(t, rig.Options{}), t.Context()
	sdk := c.Client()
	export := func() {
		harness.Run(t, exec.Command(harness.Binary(t), "export", "--dir", c.Dir, "--postgres", db.url))
	}
	bet := func(market, account, id string, stake int64) client.Bet {
		return client.Bet{Market: market, Account: account, RequestID: id, Selection: 1, Side: client.Back, Price: 200, Stake: stake}
	}
	harness.Must(t, sdk.CreateMarkets(ctx, &client.Market{Id: derby, Selections: 2}, &client.Market{Id: oaks, Selections: 2}))
	for _, request := range []client.Request{
		client.Deposit{Account: ana, RequestID: "card", Amount: 100},
		client.Deposit{Account: bo, RequestID: "card", Amount: 200},
		bet(derby, ana, "b", 100), bet(derby, bo, "b", 100),
		bet(oaks, bo, "part", 50), bet(oaks, bo, "gone", 20), bet(oaks, bo, "too-much", 5000),
		client.Release{Market: oaks, Account: bo, RequestID: "r1", BetRequestID: "part", Cause: client.Lapsed, Amount: 15},
		client.Release{Market: oaks, Account: bo, RequestID: "r2", BetRequestID: "gone", Cause: client.Lapsed, All: true},
		client.Resolve{Market: derby, Account: "eve", RequestID: "lost"},
		client.StatusChange{Market: derby, RequestID: "off", Status: client.Closed},
		client.Payout{Market: derby, Account: ana, RequestID: "wrong", Amount: 200},
		client.Withdrawal{Account: ana, RequestID: "bank", Amount: 60},
		client.Reversal{Market: derby, Account: ana, RequestID: "undo", PayoutRequestID: "wrong"},
		client.Reversal{Market: derby, Account: ana, RequestID: "again", PayoutRequestID: "wrong"},
		client.Payout{Market: derby, Account: bo, RequestID: "right", Amount: 190},
	} {
		harness.Must(t, sdk.SendAll(ctx, func(yield func(client.Request) bool) { yield(request) }, func(_ client.Request, r client.Result) error { return r.Err }))
	}
	check := func() {
		t.Helper()
		export()
		db.mustState(ana, "deposit 100 100, bet -100 0, payout 200 200, withdrawal -60 140, reversal -200 -60")
		for query, want := range map[string]int64{
			unbalanced: 0,
			"SELECT count(*) FROM homeward.records WHERE reason = 'already_reversed'":               1,
			"SELECT escrow FROM homeward.trial_balance WHERE market = 'north.derby'":                10,
			"SELECT count(*) FROM homeward.in_transit":                                              0,
			"SELECT debts FROM homeward.funds_balance WHERE unexplained = 0 AND escrow = 45":        60,
			"SELECT count(*) FROM homeward.open_bets":                                               1,
			"SELECT remaining FROM homeward.open_bets WHERE request_id = 'part' AND stake = 50":     35,
			"SELECT sum(deposited * 1000 + withdrawn) FROM homeward.daily_money":                    300_060,
			"SELECT sum(staked * 1000 + released) FROM homeward.daily_money":                        270_035,
			"SELECT sum(paid_out * 1000 + reversed) FROM homeward.daily_money":                      390_200,
			"SELECT count(*) FROM homeward.daily_money WHERE abs(day - current_date) NOT IN (0, 1)": 0,
		} {
			if got := db.number(query); got != want {
				t.Errorf("%s gives %d, want %d", query, got, want)
			}
		}
	}
	check()
	db.mustNoticeTampering("UPDATE homeward.records SET payout_request_id = 'right'" + one + "kind = 'reversal' AND outcome = 'accepted')")

	_, err := db.conn.Exec(ctx, dropReversals+misreadReversals)
	harness.Must(t, err)
	check()

	_, err = db.conn.Exec(ctx, "UPDATE homeward.records SET reason = '24' WHERE reason = 'already_reversed'; UPDATE homeward.feed_cursor SET version = 9")
	harness.Must(t, err)
	check()
}
