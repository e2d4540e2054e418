package export

import (
	"os/exec"
	"testing"
	"time"

	"github.com/kestrel-odds/homeward/client"
	"github.com/kestrel-odds/homeward/internal/lab/rig"
	"github.com/kestrel-odds/homeward/test/harness"
)

// dropKinds takes the tables back to version 4.
const dropKinds = dropFunds + `ALTER TABLE homeward.records DROP kind, DROP ref, DROP not_after, DROP bet_request_id, DROP cause,
		DROP amount, DROP remaining, DROP whole_market, DROP amendment;
	UPDATE homeward.feed_cursor SET version = 4;`

func TestAnExportFromBeforeKindsGoesOnWithThemAllAndBalances(t *testing.T) {
	const market = "north.derby"
	db, c, ctx := startPostgres(t), harness.Start(t, rig.Options{}), t.Context()
	sdk := c.Client()
	export := func() {
		harness.Run(t, exec.Command(harness.Binary(t), "export", "--dir", c.Dir, "--postgres", db.url))
	}
	decided := func(_ client.Receipt, err error) { harness.Must(t, err) }
	harness.Must(t, sdk.CreateMarkets(ctx, &client.Market{Id: market, Selections: 3}))
	decided(sdk.PlaceBet(ctx, client.Bet{Market: market, Account: "ana", RequestID: "b", Selection: 1, Side: client.Back, Price: 200, Stake: 100}))
	decided(sdk.ResolveBet(ctx, client.Key{Market: market, Account: "ana", RequestID: "lost"}))
	export()
	_, err := db.conn.Exec(ctx, dropKinds)
	harness.Must(t, err)

	decided(sdk.PlaceBet(ctx, client.Bet{
		Market: market, Account: "bo", RequestID: "b", Selection: 1, Side: client.Lay, Price: 200, Stake: 60, Ref: "acca:1", NotAfter: time.Now().Add(time.Minute),
	}))
	decided(sdk.CancelBet(ctx, client.Cancel{Market: market, Account: "ana", RequestID: "b", BetRequestID: "b"}))
	for id, amount := range map[string]int64{"b": 30, "more": 10, "too-much": 101} {
		decided(sdk.ReleaseBet(ctx, client.Release{Market: market, Account: "ana", RequestID: id, BetRequestID: "b", Cause: client.Cancelled, Amount: amount}))
	}
	for id, amount := range map[string]int64{"b": 115, "too-much": 500} {
		decided(sdk.PayOut(ctx, client.Payout{Market: market, Account: "ana", RequestID: id, Amount: amount}))
	}
	export()
	ledger, escrow := readLedger(t, c, []string{market})
	db.mustEqual(ledger)

	decided(sdk.AmendMarket(ctx, client.Amendment{Market: market, MarketVersion: 1, RemovedSelections: []uint32{2}}))
	export()
	for query, want := range map[string]int64{
		unbalanced: 0,
		"SELECT escrow FROM homeward.trial_balance":                                                   escrow,
		"SELECT balance FROM homeward.statement WHERE account = 'ana' ORDER BY position DESC LIMIT 1": -100 + 30 + 10 + 115,
		"SELECT count(*) FROM homeward.records WHERE amendment = 'removed_selections=2'":              1,
	} {
		if got := db.number(query); got != want {
			t.Errorf("%s gives %d, want %d", query, got, want)
		}
	}
	db.mustNoticeTampering(
		"DELETE FROM homeward.records"+one+"kind = 'cancel')",
		"UPDATE homeward.records SET amount = amount + 1"+one+"kind = 'payout' AND outcome = 'accepted')",
		"UPDATE homeward.records SET outcome = 'accepted'"+one+"kind = 'payout' AND outcome = 'rejected')",
		"UPDATE homeward.records SET remaining = remaining + 1"+one+"kind = 'release' AND outcome = 'accepted')",
		"UPDATE homeward.records SET account = 'eve'"+one+"kind = 'release' AND outcome = 'accepted')",
	)
}
