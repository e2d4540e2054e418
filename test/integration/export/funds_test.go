package export

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/client"
	"github.com/kestrel-odds/homeward/internal/lab/rig"
	"github.com/kestrel-odds/homeward/test/harness"
)

var (
	fundedMarkets  = []string{"north.derby", "south.final"}
	fundedAccounts = []string{"north.ana", "north.bo", "south.cy", "south.di"}
)

// moveMoney gives each account an entry of every kind, and each market a plain bet and payout too.
func moveMoney(t *testing.T, sdk *client.Client) {
	ctx := t.Context()
	err := sdk.CreateMarkets(ctx, &client.Market{Id: fundedMarkets[0], Selections: 2}, &client.Market{Id: fundedMarkets[1], Selections: 2, FundedOnly: true})
	harness.Must(t, err)
	var group errgroup.Group
	for _, account := range append([]string{"plain", "south.nobody"}, fundedAccounts...) {
		var requests []client.Request
		bet := func(market string, selection uint32, stake int64) client.Bet {
			return client.Bet{Market: market, Account: account, Selection: selection, Side: client.Lay, Price: 250, Stake: stake}
		}
		opened := account != "plain" && account != "south.nobody"
		if opened {
			requests = append(requests,
				client.AccountChange{Account: account, Status: client.AccountFrozen}, bet(fundedMarkets[0], 1, 1),
				client.Deposit{Account: account, Amount: 1000}, client.Withdrawal{Account: account, Amount: 1},
				client.Resolve{Kind: client.EntryKey, Account: account, RequestID: client.NewRequestID()})
		}
		var later []client.Request
		for _, market := range fundedMarkets {
			later = append(later, bet(market, 1, 100), bet(market, 3, 10), bet(market, 1, 1_000_000))
			if account != "south.nobody" {
				later = append(later, client.Payout{Market: market, Account: account, Amount: 40}, client.Payout{Market: market, Account: account, Amount: 1e12})
			}
		}
		group.Go(func() error {
			err := sendInTurn(t, sdk, requests)
			if opened && err == nil {
				_, err = sdk.SetAccountStatus(ctx, client.AccountChange{Account: account, Status: client.AccountOpen})
				later = append(later, client.Withdrawal{Account: account, Amount: 50})
			}
			return cmp.Or(err, sendInTurn(t, sdk, later))
		})
	}
	harness.Must(t, group.Wait())
}

func sendInTurn(t *testing.T, sdk *client.Client, requests []client.Request) error {
	for _, request := range requests {
		one := func(yield func(client.Request) bool) { yield(request) }
		if err := sdk.SendAll(t.Context(), one, func(_ client.Request, r client.Result) error { return r.Err }); err != nil {
			return fmt.Errorf("%+v: %w", request, err)
		}
	}
	return nil
}

// readStatements reads every entry from its account's owner, without the feed, once nothing is held.
func readStatements(t *testing.T, sdk *client.Client) (entries map[place]*pb.Entry, balances int64) {
	entries = map[place]*pb.Entry{}
	for _, account := range fundedAccounts {
		var page *client.Account
		harness.Await(t, account+" to hold nothing", func() (err error) {
			page, err = sdk.ReadAccount(t.Context(), client.AccountRead{Account: account, Limit: 1000})
			return cmp.Or(err, harness.Expect(page.GetHeld() == 0, "it has %v", page))
		})
		for _, e := range page.Entries {
			entries[place{account, e.Position}] = e
		}
		balances += page.Balance
	}
	return entries, balances
}

func TestASchemaFromBeforeFundsGainsThemAndBalances(t *testing.T) {
	db, c := startPostgres(t), harness.Start(t, rig.Options{})
	sdk := c.Client()
	db.createVersion3()
	db.exec("CREATE VIEW public.theirs AS SELECT * FROM homeward.statement JOIN homeward.trial_balance USING (market, balance)")
	for range 3 {
		e := follow(t, c, db)
		moveMoney(t, sdk)
		e.stop(syscall.SIGKILL)
	}
	c.Fault("kill", "north")
	moveMoney(t, sdk)
	entries, balances := readStatements(t, sdk)
	db.export(c)

	ledger, escrow := readLedger(t, c, fundedMarkets)
	db.mustEqual(ledger)
	db.mustEqualEntries(entries)
	for query, want := range map[string]int64{
		unbalanced:         0,
		unbalancedAccounts: 0,
		inTransit:          0,
		"SELECT count(DISTINCT kind) FROM homeward.entries":        int64(len(pb.EntryKind_name) - 1),
		"SELECT count(*) FROM homeward.entries WHERE position = 0": 4 * 6,
		"SELECT sum(balance) FROM homeward.balances":               balances,
		"SELECT sum(escrow) FROM homeward.trial_balance":           escrow,
		"SELECT -sum(amount) FROM homeward.statement":              escrow,
	} {
		if got := db.number(query); got != want {
			t.Errorf("%s gives %d, want %d", query, got, want)
		}
	}

	const anEntry = " WHERE ctid = (SELECT min(ctid) FROM homeward.entries WHERE outcome = 'accepted' AND kind = "
	const aPayout = " WHERE ctid = (SELECT min(ctid) FROM homeward.records WHERE outcome = 'accepted' AND payout AND account <> 'plain')"
	for change, queries := range map[string][]string{
		"DELETE FROM homeward.entries" + anEntry + "'debit')":                     {unbalancedAccounts, inTransit},
		"DELETE FROM homeward.entries" + anEntry + "'status_change')":             {unbalancedAccounts},
		"UPDATE homeward.entries SET amount = amount + 1" + anEntry + "'credit')": {unbalancedAccounts, inTransit},
		"UPDATE homeward.records SET amount = amount + 1" + aPayout:               {unbalanced, inTransit},
	} {
		db.exec("BEGIN;" + change)
		for _, query := range queries {
			if n := db.number(query); n != 1 {
				t.Errorf("%s gives %d after %s", query, n, change)
			}
		}
		db.exec("ROLLBACK")
	}
}

const (
	unbalancedAccounts = "SELECT count(*) FROM homeward.balances WHERE unexplained <> 0 OR missing_entries <> 0"
	inTransit          = "SELECT count(*) FROM homeward.in_transit"
)

// An older build asks for no entries, as an export of records alone does.
func TestAnExportThatAnOlderBuildTookPastADepositIsRefused(t *testing.T) {
	db, c := startPostgres(t), harness.Start(t, rig.Options{})
	moveMoney(t, c.Client())
	out, err := harness.Homeward(t, "export", "--dir", c.Dir, "--only", "records")
	harness.Must(t, err)
	words := strings.Fields(out)
	db.createVersion3()
	db.exec("UPDATE homeward.feed_cursor SET cursor = $1", words[len(words)-1])
	out, err = harness.Homeward(t, "export", "--dir", c.Dir, "--postgres", db.url)
	harness.Must(t, cmp.Or(harness.Expect(err != nil, "it went on"), harness.Mentions(out, "passed over entries")))
}

func TestFilesHaveEveryRecordAndEntryOnce(t *testing.T) {
	c, dir := harness.Start(t, rig.Options{}), t.TempDir()
	sdk := c.Client()
	files := map[string]string{"all.json": "--format json", "records.csv": "--format csv", "entries.csv": "--format csv --only entries"}
	for round := 1; round <= 2; round++ {
		moveMoney(t, sdk)
		statements, _ := readStatements(t, sdk)
		records, _ := readLedger(t, c, fundedMarkets)
		entries := len(statements) + 6*round // The bets of the account that was never opened.
		lines := map[string]int{"all.json": len(records) + entries, "records.csv": 1 + len(records), "entries.csv": 1 + entries}
		for name, flags := range files {
			path := filepath.Join(dir, name)
			out, err := harness.Homeward(t, append([]string{"export", "--dir", c.Dir, "--out", path}, strings.Fields(flags)...)...)
			text, _ := os.ReadFile(path)
			if got := strings.Count(string(text), "\n"); err != nil || got != lines[name] {
				t.Errorf("%s has %d lines, want %d: %s", name, got, lines[name], out)
			}
		}
	}
}

// entryRow is one of the table's.
type entryRow struct {
	Account, RequestID                  string
	Position, Epoch                     uint64
	Kind, Outcome, Reason, Side, Status *string
	Market, AskedBy                     *string
	Amount, Balance                     int64
	DecidedAt                           time.Time
	Selection, Price                    *uint32
	Stake                               *int64
	Version, AccountVersion             *uint64
}

func (r entryRow) entry() *pb.Entry {
	e := &pb.Entry{
		Account: r.Account, Position: r.Position, Epoch: r.Epoch, RequestId: r.RequestID, Market: orZero(r.Market),
		Kind:    pb.EntryKind(enum(pb.EntryKind_value, "ENTRY_KIND_", r.Kind)),
		Outcome: pb.Outcome(enum(pb.Outcome_value, "OUTCOME_", r.Outcome)),
		Reason:  pb.Reason(enum(pb.Reason_value, "REASON_", r.Reason)),
		Status:  pb.AccountStatus(enum(pb.AccountStatus_value, "ACCOUNT_STATUS_", r.Status)),
		Amount:  r.Amount, Balance: r.Balance, DecidedAt: timestamppb.New(r.DecidedAt),
		AskedBy: orZero(r.AskedBy), Version: orZero(r.Version), AccountVersion: orZero(r.AccountVersion),
	}
	if r.Side != nil {
		e.Bet = &pb.Bet{Selection: *r.Selection, Side: pb.Side(enum(pb.Side_value, "SIDE_", r.Side)), Price: *r.Price, Stake: *r.Stake}
	}
	return e
}

func (db *database) mustEqualEntries(entries map[place]*pb.Entry) {
	db.t.Helper()
	result, _ := db.conn.Query(db.t.Context(), "SELECT * FROM homeward.entries WHERE position > 0") // CollectRows returns its error.
	rows, err := pgx.CollectRows(result, pgx.RowToStructByName[entryRow])
	harness.Must(db.t, cmp.Or(err, harness.Expect(len(rows) == len(entries), "there are %d rows, and %d entries", len(rows), len(entries))))
	for _, r := range rows {
		if got, want := r.entry(), entries[place{r.Account, r.Position}]; !proto.Equal(got, want) {
			db.t.Fatalf("the database has %v, and the statement %v", got, want)
		}
	}
}
