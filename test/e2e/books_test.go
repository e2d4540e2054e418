package e2e

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"iter"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"google.golang.org/protobuf/proto"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/client"
	"github.com/kestrel-odds/homeward/internal/lab/rig"
	"github.com/kestrel-odds/homeward/internal/ops/backup"
	"github.com/kestrel-odds/homeward/internal/ops/books"
	"github.com/kestrel-odds/homeward/internal/server/feed"
	"github.com/kestrel-odds/homeward/test/harness"
)

// customers has a funded account in each shard. Accounts hash as markets do, and may share their names.
var customers = markets

const opening = 1_000_000

// openAccounts makes each customer's deposit, once however often it is called.
func (c *cluster) openAccounts() *client.Client {
	c.t.Helper()
	sdk, err := client.New(c.rig.Cluster(), client.Options{Patience: 2 * patience})
	must(c.t, err)
	c.t.Cleanup(sdk.Close)
	for _, account := range customers {
		_, err := sdk.Deposit(c.t.Context(), client.Deposit{Account: account, RequestID: "opening", Amount: opening})
		must(c.t, err)
	}
	return sdk
}

// answered is the bets and payouts that have had their answers.
type answered struct {
	mu      sync.Mutex
	records map[client.Key]*client.Record
}

func (a *answered) add(key client.Key, receipt client.Receipt, err error) error {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.records[key] = receipt.Record
	return err
}

// await returns them all, once there are so many.
func (a *answered) await(t *testing.T, n int) (records map[client.Key]*client.Record) {
	await(t, "more answers", func() error {
		a.mu.Lock()
		defer a.mu.Unlock()
		records = maps.Clone(a.records)
		return expect(len(records) >= n, "there are %d", len(records))
	})
	return records
}

// keepMovingMoney has every customer bet, be refunded and be paid on every market, so that
// transfers of each kind are open at any moment.
func (c *cluster) keepMovingMoney(sdk *client.Client) (a *answered, stop func()) {
	a = &answered{records: map[client.Key]*client.Record{}}
	running, cancel := context.WithCancel(c.t.Context())
	var movers sync.WaitGroup
	for _, account := range customers {
		for _, market := range markets {
			movers.Go(func() {
				for running.Err() == nil {
					if err := c.moveMoney(sdk, a, market, account); err != nil {
						c.t.Error(err)
						return
					}
				}
			})
		}
	}
	stop = func() {
		cancel()
		movers.Wait()
	}
	c.t.Cleanup(stop)
	return a, stop
}

func (c *cluster) moveMoney(sdk *client.Client, a *answered, market, account string) error {
	const unknownSelection = 9
	ctx := context.WithoutCancel(c.t.Context())
	for _, selection := range []uint32{1, unknownSelection} {
		bet := client.Bet{Market: market, Account: account, RequestID: client.NewRequestID(), Selection: selection, Side: client.Back, Price: 200, Stake: 10}
		receipt, err := sdk.PlaceBet(ctx, bet)
		if err := a.add(client.Key{Market: market, Account: account, RequestID: bet.RequestID}, receipt, err); err != nil {
			return err
		}
	}
	payout := client.Payout{Market: market, Account: account, RequestID: client.NewRequestID(), Amount: 7}
	receipt, err := sdk.PayOut(ctx, payout)
	return a.add(payout.Key(), receipt, err)
}

// awaitBooksAtRest waits for the owners to close what is open. The books must balance all along.
func (c *cluster) awaitBooksAtRest() (report books.Report) {
	c.t.Helper()
	await(c.t, "every transfer to close", func() error {
		out := c.operate("books check --json")
		must(c.t, json.Unmarshal([]byte(out[strings.Index(out, "{"):]), &report))
		return expect(report.Open == 0, "%d are open", report.Open)
	})
	return report
}

// southLate reads South's shards again after a while, as a backup does that has far to go in them.
// In a small cluster the shards would otherwise end too close together to need trimming.
type southLate struct {
	sdk   *client.Client
	delay func()
}

func (s southLate) ReadLog(ctx context.Context, after string, _ func(error)) iter.Seq2[*client.LogPage, error] {
	return func(yield func(*client.LogPage, error) bool) {
		for page, err := range s.sdk.ReadLog(ctx, after, nil) {
			if !yield(page, err) {
				return
			}
			after = page.Cursor
		}
		s.delay()
		early, _ := feed.ParseCursor(after)
		for page, err := range s.sdk.ReadLog(ctx, after, nil) {
			if err == nil {
				cursor, _ := feed.ParseCursor(page.Cursor)
				copy(cursor.Points, early.Points[:shardsPerHome])
				page.Cursor = cursor.String()
				page.Batches = slices.DeleteFunc(page.Batches, func(b *pb.LogBatch) bool { return b.Shard < shardsPerHome })
			}
			if !yield(page, err) {
				return
			}
		}
	}
}

// restoreFrom starts a new cluster from a backup.
func restoreFrom(t *testing.T, folder string) *cluster {
	c := initCluster(t, 2)
	succeeds(t, []string{"restore", folder, "--config", c.configFile()}, "4 funded accounts", "could be withdrawn twice")
	c.launch()
	t.Cleanup(c.finish)
	return c
}

func TestTheBooksBalanceUnderLoadAndAfterARestoreOfARestore(t *testing.T) {
	long(t)
	c := start(t, rig.Options{})
	promised := map[client.Key]*client.Record{}
	for range 2 {
		folder := t.TempDir()
		sdk := c.openAccounts()
		answers, stop := c.keepMovingMoney(sdk)
		answers.await(t, 100)
		c.operate("backup "+folder, "Added")
		c.operate("books check", "The books balance")
		maps.Copy(promised, answers.await(t, 200))
		_, _, err := backup.In(folder).Take(t.Context(), southLate{sdk, func() { answers.await(t, len(answers.await(t, 0))+100) }}, nil)
		must(t, err)
		stop()
		succeeds(t, []string{"books", "check", "--backup", folder}, "The books balance")

		c = restoreFrom(t, folder)
		report := c.awaitBooksAtRest()
		sdk = c.openAccounts()
		for key, want := range promised {
			get := sdk.GetBet
			if key.Kind == client.PayoutKey {
				get = sdk.GetPayout
			}
			got, err := get(t.Context(), key)
			must(t, cmp.Or(err, expect(proto.Equal(got, want), "%v was answered before the backup, and is now %v", want, got)))
		}
		// The nodes' own sums agree with the proof's.
		var balances, escrow int64
		for i := range markets {
			account, err := sdk.ReadAccount(t.Context(), client.AccountRead{Account: customers[i]})
			must(t, cmp.Or(err, expect(account.GetHeld() == 0, "at rest there is %v", account)))
			balances += account.Balance
			escrow += c.ownerRead("north-1", markets[i]).Escrow
		}
		must(t, expect(balances == report.Balances && escrow == report.Escrow && balances+escrow == 4*opening, "%d + %d, and %+v", balances, escrow, report))
		c.operate("market reopen --all", "reopened 4 markets")
	}
}

func TestTheFeedHasEveryEntryOnceThroughTheLossOfItsRegion(t *testing.T) {
	long(t)
	c := start(t, rig.Options{})
	sdk := c.openAccounts()
	answers, stop := c.keepMovingMoney(sdk)
	records, statements := newFed(), map[string][]*client.Entry{}
	readOn := func() {
		for page, err := range sdk.ReadFeed(t.Context(), client.Feed{After: records.cursor, Entries: true}) {
			must(t, err)
			records.take(c, page)
			for _, e := range page.Entries {
				statements[e.Account] = append(statements[e.Account], e)
			}
		}
		must(t, records.err)
	}
	before := len(answers.await(t, 100))
	readOn()
	c.fault("kill", "north")
	readOn()
	answers.await(t, before+200)
	stop()
	c.awaitBooksAtRest()
	readOn()
	for _, account := range customers {
		fed := statements[account]
		for want, err := range sdk.Statement(t.Context(), account, 0) {
			must(t, cmp.Or(err, expect(len(fed) > 0 && proto.Equal(fed[0], want), "the feed lacks %v", want)))
			fed = fed[1:]
		}
		must(t, expect(len(fed) == 0, "the feed also has %v", fed))
	}

	// A reader that knows only bets gets no entry and no gap. It cannot ask for entries later, and miss these.
	bets := newFed()
	await(t, "the feed", func() error { return c.readFeed("south-1", bets) })
	must(t, expect(maps.Equal(bets.positions, records.positions), "it has %v of %v", bets.positions, records.positions))
	must(t, c.readFeed("south-2", bets))
	for _, err := range sdk.ReadFeed(t.Context(), client.Feed{After: bets.cursor, Entries: true}) {
		must(t, expect(errors.Is(err, client.ErrCursorRefused), "with entries its cursor got %v", err))
	}
}

// With one copy in a region, the nodes numbered 1 keep the shards numbered 0. Those lose
// their tails, and the other two shards remember what had come of them.
func TestAfterALostTailTheBooksNameAndFreezeWhomItTouched(t *testing.T) {
	long(t)
	c := start(t, rig.Options{Copies: 1})
	sdk := c.openAccounts()
	lostMarket, keptMarket := markets[0], markets[1]
	lostAccount, keptAccount, bystander := customers[2], customers[3], customers[1]
	bet := func(market, account, requestID string, stake int64) *client.Record {
		receipt, err := sdk.PlaceBet(t.Context(), client.Bet{Market: market, Account: account, RequestID: requestID, Selection: 1, Side: client.Back, Price: 200, Stake: stake})
		must(t, err)
		return receipt.Record
	}
	pay := func(market, account, requestID string, amount int64) {
		_, err := sdk.PayOut(t.Context(), client.Payout{Market: market, Account: account, RequestID: requestID, Amount: amount})
		must(t, err)
	}
	bet(lostMarket, bystander, "safe", 500)
	c.awaitBooksAtRest()
	c.awaitEveryCopy()

	c.fault("kill", "south-1")
	bet(keptMarket, lostAccount, "lost-debit", 100)
	pay(keptMarket, lostAccount, "lost-credit", 30)
	bet(lostMarket, keptAccount, "lost-bet", 200)
	pay(lostMarket, keptAccount, "lost-payout", 40)
	c.awaitBooksAtRest()
	c.fault("wipe", "north-1", "witness")
	c.fault("start", "south-1", "witness")
	c.awaitFound("south-1", "intact")
	c.awaitFound("witness", "empty")
	c.operate("recover --without north-1 --without witness --yes --accept-loss", "4 of 4 shards take bets", "homeward books check --freeze")

	c.mustRefuse("books check", "4 findings, in 2 funded accounts", "--freeze", "lost-debit", "the account paid 0 for the bet, and the escrow got 100")
	out, err := harness.Homeward(t, on(c.options.Dir, "books check --freeze --json")...)
	must(t, cmp.Or(expect(err != nil, "it passed"), mentions(out, "now frozen")))
	text := out[strings.Index(out, "{") : strings.LastIndex(out, "}")+1]
	var report books.Report
	must(t, json.Unmarshal([]byte(text), &report))
	got := map[string]string{}
	for _, f := range report.Findings {
		got[f.RequestID] = fmt.Sprint(f.Account, " ", f.Owed)
	}
	want := map[string]string{
		"lost-debit": lostAccount + " -100", "lost-credit": lostAccount + " 30",
		"lost-bet": keptAccount + " 200", "lost-payout": keptAccount + " -40",
	}
	must(t, expect(maps.Equal(got, want), "it found %v, want %v", got, want))
	for account, want := range map[string]string{lostAccount: "ACCOUNT_FROZEN", keptAccount: "ACCOUNT_FROZEN", bystander: "ACCEPTED"} {
		must(t, mentions(bet(lostMarket, account, "after", 1).String(), want))
	}

	known := filepath.Join(t.TempDir(), "loss.json")
	must(t, os.WriteFile(known, []byte(text), 0o600))
	c.operate("books check --known "+known, "passed over 4 findings", "The books balance")
}
