package funds

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-odds/homeward/client"
	"github.com/kestrel-odds/homeward/internal/lab/rig"
	"github.com/kestrel-odds/homeward/internal/ops/books"
	"github.com/kestrel-odds/homeward/internal/ops/resend"
	"github.com/kestrel-odds/homeward/test/harness"
)

// salvageLosingNothing begins a hold, and waits for the shards to reconcile.
func (b *bank) salvageLosingNothing() {
	b.command(succeeds, "salvage --yes")
	b.Reload()
	b.sdk = b.Client()
	harness.Await(b.t, "the hold", func() error {
		report, err := books.Check(b.t.Context(), b.sdk, nil)
		if err != nil {
			return err
		}
		return harness.Expect(report.EveryShardOnHold(), "%d shards are reconciling", report.Reconciling)
	})
}

// strandDebit leaves a bet paid for and not placed, by pausing a southern follower while the debit's answer is on its way to it.
func (b *bank) strandDebit(market, account string) (stranded client.Bet) {
	north, err := client.New(b.Cluster.Cluster, client.Options{Region: "north"})
	harness.Must(b.t, err)
	defer north.Close()
	held := func() bool {
		a, err := north.ReadAccount(b.t.Context(), client.AccountRead{Account: account})
		return err == nil && a.Held > 0
	}
	harness.Await(b.t, "a debit to be stranded", func() error {
		b.Fault("resume", "south")
		b.AwaitEveryCopy()
		b.awaitBalance(account, 100)
		m, err := b.sdk.ReadMarket(b.t.Context(), client.Read{Market: market})
		node := map[string]string{"south-1": "south-2", "south-2": "south-1"}[m.GetServedBy()]
		if node == "" {
			return fmt.Errorf("the market is at %q, with the error %v", m.GetServedBy(), err)
		}
		stranded = bet(market, account, client.NewRequestID(), 100)
		go func(bet client.Bet) { _ = b.attempt(b.t.Context(), node, bet) }(stranded) // Its fate is asked for below.
		time.Sleep(b.rtt / 2)
		b.Fault("pause", node)
		time.Sleep(2 * b.rtt) // By then the debit is made, and a bet that the node had sent on has been placed.
		record, err := north.GetBet(b.t.Context(), client.Key{Market: market, Account: account, RequestID: stranded.RequestID})
		return harness.Expect(errors.Is(err, client.ErrNotFound) && held(), "the bet has the record %v, with the error %v", record, err)
	})
	return stranded
}

// The bet is debited after the command has checked the books, and before it has put the stop back.
func TestABetFromTheHoldGetsPastNoStopThatIsResent(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes salvages")
	}
	for kind, line := range map[string]string{
		"freeze":  "freeze,,north.ana,stop,,,",
		"exclude": "exclude,,north.ana,stop,,,",
		"suspend": "suspend,south.m,,stop,,,",
		"close":   "close,south.m,,stop,,,",
	} {
		t.Run(kind, func(t *testing.T) {
			b := open(t, rig.Options{Nodes: 2, Copies: 2, Shards: 1, RTT: 100 * time.Millisecond})
			b.create("south.m")
			b.accept(client.Deposit{Account: "north.ana", RequestID: "card", Amount: 100})
			b.AwaitEveryCopy()
			b.salvageLosingNothing()
			file, err := resend.Read(strings.NewReader(everyColumn+line+"\n"), 1)
			harness.Must(t, err)

			stranded := b.strandDebit("south.m", "north.ana")
			_, err = file.Send(t.Context(), b.sdk, true)
			harness.Must(t, err)
			receipt, err := b.sdk.PlaceBet(t.Context(), stranded)
			harness.Must(t, err)
			if receipt.Outcome == client.Accepted {
				t.Errorf("the retry got %v", receipt.Record)
			}
			b.awaitBalance("north.ana", 100)
		})
	}
}

// The market's shard loses the records, and the accounts' shard keeps the debits.
func TestABetWhoseRejectionASalvageLostIsNeverAccepted(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes a salvage")
	}
	b := open(t, rig.Options{Nodes: 2, Copies: 1, Shards: 2})
	market, account := b.nameIn("north/0"), b.nameIn("north/1")
	b.create(market)
	b.accept(client.Deposit{Account: account, RequestID: "card", Amount: 100})
	b.accept(bet(market, account, "kept", 10))
	b.AwaitEveryCopy()

	b.Fault("kill", "south-1")
	refunded, short := bet(market, account, "refunded", 10), bet(market, account, "short", 500)
	b.accept(client.StatusChange{Market: market, RequestID: "goal", Status: client.Suspended})
	b.want("MARKET_SUSPENDED", refunded)
	b.want("INSUFFICIENT_FUNDS", short)
	b.awaitBalance(account, 90)
	b.accept(client.Deposit{Account: account, RequestID: "more", Amount: 1000})
	south, err := client.New(b.Cluster.Cluster, client.Options{Region: "south"})
	harness.Must(t, err)
	defer south.Close()
	harness.Await(t, "South to have the whole statement", func() error {
		seen, err := south.ReadAccount(t.Context(), client.AccountRead{Account: account, Local: true})
		return harness.Expect(seen.GetServedBy() == "south-2" && seen.GetBalance() == 1090, "it has %v, with the error %v", seen, err)
	})
	b.salvageWithoutNorth()

	b.command(succeeds, "books resend --nothing")
	b.want("ABORTED", refunded, short)
	b.accept(bet(market, account, "new", 10))
	b.awaitBalance(account, 1080)
}

// The wallet of a plain account has read the lost void's releases. It reads the new ledger from its beginning, and knows a repeat by its key.
func TestAVoidThatIsMadeAgainCreditsAPlainWalletOnce(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes a salvage")
	}
	b := open(t, rig.Options{Nodes: 2, Copies: 1, Shards: 1})
	wallet := map[client.Key]int64{}
	readFeed := func() (credited int64) {
		for page, err := range b.sdk.ReadFeed(t.Context(), client.Feed{AllKinds: true}) {
			harness.Must(t, err)
			for _, r := range page.Records {
				if r.Kind == client.KindRelease && r.Outcome == client.Accepted {
					wallet[client.Key{Market: r.Market, Account: r.Account, RequestID: r.RequestId}] = r.Amount
				}
			}
		}
		for _, amount := range wallet {
			credited += amount
		}
		return credited
	}
	b.create("north.resent", "north.by-hand")
	b.accept(client.Deposit{Account: "north.bo", RequestID: "card", Amount: 1})
	for i := range 3 {
		b.accept(bet("north.resent", "ana", fmt.Sprint("b", i), 100), bet("north.by-hand", "ana", fmt.Sprint("b", i), 1000))
	}
	b.AwaitEveryCopy()
	b.Fault("kill", "south-1")
	b.command(succeeds, "market void --yes north.resent")
	b.command(succeeds, "market void --yes north.by-hand")
	before := readFeed()
	b.salvageWithoutNorth()

	b.command(succeeds, b.resend(everyColumn+"void,north.resent,,,,,\n"))
	b.command(succeeds, "market void --yes north.by-hand", "released 3000")
	if after := readFeed(); before != 3300 || after != before {
		t.Errorf("stakes of 3300 were credited as %d, and then as %d", before, after)
	}
}

func TestNobodyBlocksAVoidByUsingUpItsRequestIDs(t *testing.T) {
	b := open(t, oneOfEach)
	b.create("north.first", "north.m")
	for _, market := range []string{"north.first", "north.m"} {
		b.accept(bet(market, "aborted", "b", 100), bet(market, "rejected", "b", 100), bet(market, "taken", "b", 100))
	}
	b.command(succeeds, "market void --yes north.first")
	first, err := b.sdk.ReadMarket(t.Context(), client.Read{Market: "north.first", Limit: 100, AllKinds: true})
	harness.Must(t, err)
	id := first.Records[len(first.Records)-1].RequestId

	b.want("ABORTED", client.Resolve{Market: "north.m", Account: "aborted", RequestID: id, Kind: client.KindRelease})
	b.want("OVER_RELEASE", client.Release{Market: "north.m", Account: "rejected", RequestID: id, BetRequestID: "b", Cause: client.Void, Amount: 101})
	b.accept(client.Release{Market: "north.m", Account: "taken", RequestID: id, BetRequestID: "b", Cause: client.Lapsed, Amount: 1})
	b.command(succeeds, "market void --yes north.m", "released 299 to 3 bets")
}
