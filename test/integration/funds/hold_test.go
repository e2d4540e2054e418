package funds

import (
	"context"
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

// strandDebit leaves a bet paid for and not placed, by pausing a node while the debit's answer is on its way to it.
func (b *bank) strandDebit(node, market, account string) (stranded client.Bet) {
	north, err := client.New(b.Cluster.Cluster, client.Options{Region: "north"})
	harness.Must(b.t, err)
	defer north.Close()
	held := func() bool {
		a, err := north.ReadAccount(b.t.Context(), client.AccountRead{Account: account})
		return err == nil && a.Held > 0
	}
	harness.Await(b.t, "a debit to be stranded", func() error {
		b.Fault("resume", node)
		stranded = bet(market, account, client.NewRequestID(), 100)
		ctx, answered := context.WithCancel(b.t.Context())
		go func(bet client.Bet) {
			defer answered()
			_ = b.attempt(ctx, node, bet) // Its fate is asked for afterwards.
		}(stranded)
		for ctx.Err() == nil && !held() {
		}
		b.Fault("pause", node)
		time.Sleep(2 * b.rtt) // By then, a bet that the node had sent on has been placed.
		_, err := north.GetBet(b.t.Context(), client.Key{Market: market, Account: account, RequestID: stranded.RequestID})
		return harness.Expect(err != nil && held(), "the bet was placed before its node paused")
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
			var follower string
			harness.Await(t, "the market to be at home", func() error {
				m, err := b.sdk.ReadMarket(t.Context(), client.Read{Market: "south.m"})
				follower = map[string]string{"south-1": "south-2", "south-2": "south-1"}[m.GetServedBy()]
				return harness.Expect(follower != "", "it is at %s, with the error %v", m.GetServedBy(), err)
			})
			file, err := resend.Read(strings.NewReader(everyColumn+line+"\n"), 1)
			harness.Must(t, err)

			stranded := b.strandDebit(follower, "south.m", "north.ana")
			harness.Must(t, file.Send(t.Context(), b.sdk, true))
			receipt, err := b.sdk.PlaceBet(t.Context(), stranded)
			harness.Must(t, err)
			if receipt.Outcome == client.Accepted {
				t.Errorf("the retry got %v", receipt.Record)
			}
			b.awaitBalance("north.ana", 100)
		})
	}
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
