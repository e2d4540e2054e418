package funds

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/kestrel-odds/homeward/client"
	"github.com/kestrel-odds/homeward/internal/lab/rig"
	"github.com/kestrel-odds/homeward/internal/server/config"
	"github.com/kestrel-odds/homeward/test/harness"
)

// awaitQuicker waits for one try that succeeds within a limit. Each limit here is one that the flaw would
// make every try miss. So a busy machine can only delay the test, and cannot fail it.
func awaitQuicker(t *testing.T, limit time.Duration, what string, try func() error) {
	t.Helper()
	harness.Await(t, fmt.Sprint(what, " within ", limit), func() error {
		began := time.Now()
		if err := try(); err != nil {
			return err
		}
		return harness.Expect(time.Since(began) < limit, "it took %v", time.Since(began))
	})
}

// A request that finds no owner is held for 2 s, which would keep its client from the region that works.
func TestARegionThatIsCutOffRefusesAFundedBetAtOnce(t *testing.T) {
	b := open(t, oneOfEach)
	b.create("north.m")
	b.accept(client.Deposit{Account: "north.a", RequestID: "d", Amount: 100})
	b.Fault("cut", "north")
	awaitQuicker(t, 500*time.Millisecond, "three refusals", func() error {
		for range 3 {
			if err := b.attempt(t.Context(), "north-1", bet("north.m", "north.a", "", 1)); connect.CodeOf(err) != connect.CodeUnavailable {
				return fmt.Errorf("the error is %v", err)
			}
		}
		return nil
	})
}

// A deadline costs a round trip to check the owner's clock. The debit must not add another.
func TestTheClockIsCheckedOnceForAFundedBet(t *testing.T) {
	const rtt = 100 * time.Millisecond
	far := oneOfEach
	far.RTT, far.WitnessRTT = rtt, rtt
	b := open(t, far)
	b.create("north.m")
	b.accept(client.Deposit{Account: "north.a", RequestID: "d", Amount: 1000})
	timed := bet("north.m", "north.a", "", 1)
	timed.NotAfter = time.Now().Add(time.Hour)
	awaitQuicker(t, 4*rtt, "a bet with a deadline", func() error { return b.attempt(t.Context(), "north-1", timed) })
}

func TestAStoppedMarketHoldsUpNoOtherBetOfItsAccounts(t *testing.T) {
	b := open(t, rig.Options{Nodes: 2, Copies: 1, Shards: 2})
	stopped, well := b.nameIn("north/0"), b.nameIn("north/1") // The nodes numbered 1 keep the shards numbered 0.
	account := well
	b.create(stopped, well)
	b.accept(client.Deposit{Account: account, RequestID: "d", Amount: 1_000_000})
	b.AwaitEveryCopy()

	// Bets flow while the market's shard stops, so that some are debited and not decided.
	stop := b.keepBetting(8, func() client.Bet { return bet(stopped, account, "", 5) }, func(client.Result) {})
	harness.Await(t, "a debit to be left open", func() error {
		b.Fault("pause", "north-1")
		b.Fault("pause", "south-1")
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		_, err := b.sdk.PlaceBet(ctx, bet(stopped, "plain", "", 1))
		if err != nil && b.account(account).Held > 0 {
			return nil
		}
		b.Fault("resume", "north-1")
		b.Fault("resume", "south-1")
		b.accept(bet(stopped, account, "", 5))
		return fmt.Errorf("nothing is held")
	})
	stop()

	// This withdrawal is short only by what is held, so it waits. The affordable bets must not wait behind it.
	ctx, giveUp := context.WithCancel(t.Context())
	var waiting sync.WaitGroup
	all := client.Withdrawal{Account: account, RequestID: "all", Amount: b.account(account).Balance + 1}
	waiting.Go(func() {
		if receipt, err := b.sdk.Withdraw(ctx, all); err == nil {
			t.Errorf("a withdrawal that needs held money got %v", receipt.Entry)
		}
	})
	defer waiting.Wait()
	defer giveUp()
	refunded := bet(well, account, "", 1) // It leaves the balance as it was, so the withdrawal goes on waiting.
	refunded.Selection = 9
	awaitQuicker(t, 2*time.Second, "ten bets on the other market", func() error {
		for range 10 {
			b.want("UNKNOWN_SELECTION", refunded)
		}
		return nil
	})
	giveUp()
	waiting.Wait()
	b.want("ABORTED", client.Resolve(all.Key()))

	b.Fault("resume", "north-1")
	b.Fault("resume", "south-1")
	b.awaitAllAccountedFor(account, 1_000_000, stopped)
}

// keepBetting has so many bettors each place one bet after another, until stop is called or the test ends.
func (b *bank) keepBetting(bettors int, next func() client.Bet, decided func(client.Result)) (stop func()) {
	ctx, cancel := context.WithCancel(b.t.Context())
	var all sync.WaitGroup
	for range bettors {
		all.Go(func() {
			for ctx.Err() == nil {
				if receipt, err := b.sdk.PlaceBet(ctx, next()); err == nil {
					decided(client.Result{Receipt: receipt})
				}
			}
		})
	}
	b.t.Cleanup(all.Wait)
	return func() {
		cancel()
		all.Wait()
	}
}

// awaitAllAccountedFor waits until all that was deposited is in an account's balance, or in the markets' escrows.
func (b *bank) awaitAllAccountedFor(account string, deposited int64, markets ...string) {
	b.t.Helper()
	harness.Await(b.t, "the money to come to rest", func() error {
		a, staked := b.account(account), int64(0)
		for _, market := range markets {
			staked += b.escrow(market)
		}
		return harness.Expect(a.Held == 0 && a.Balance+staked == deposited, "%d is free, %d held and %d staked", a.Balance, a.Held, staked)
	})
}

func TestNoBetGetsPastASelfExclusionWhileTheAccountsRegionDies(t *testing.T) {
	const ana, deposited = "north.ana", 1 << 40
	markets := []string{"north.m", "south.m"}
	b := open(t, rig.Options{})
	b.create(markets...)
	b.accept(client.Deposit{Account: ana, RequestID: "d", Amount: deposited})
	b.AwaitEveryCopy()
	var excluded atomic.Bool
	var sent, early, late atomic.Int64
	stop := b.keepBetting(16, func() client.Bet {
		next := bet(markets[sent.Add(1)%2], ana, "", 1)
		if excluded.Load() {
			next.Ref = "late"
		}
		return next
	}, func(r client.Result) {
		if r.Receipt.Ref != "late" {
			early.Add(1)
		} else if late.Add(1); fateOf(r) != "ACCOUNT_FROZEN" {
			t.Errorf("a bet that was sent after the exclusion got %v", r.Receipt.Record)
		}
	})
	awaitMore := func(answers *atomic.Int64) {
		enough := answers.Load() + 100
		harness.Await(t, "more answers", func() error { return harness.Expect(answers.Load() >= enough, "there are %d", answers.Load()) })
	}
	awaitMore(&early)
	b.accept(client.AccountChange{Account: ana, Status: client.AccountExcluded})
	excluded.Store(true)
	b.Fault("kill", "north")
	awaitMore(&late)
	b.Fault("start", "north")
	b.AwaitEveryCopy()
	awaitMore(&late)
	stop()
	b.awaitAllAccountedFor(ana, deposited, markets...)
}

func TestAFullWitnessStillFreezesEveryAccountAndStrandsNoDebit(t *testing.T) {
	const accounts, deposited, bettor = 1100, 1 << 40, "north.a0"
	b := open(t, oneOfEach)
	var deposits, freezes []client.Request
	for i := range accounts {
		name := fmt.Sprint("north.a", i)
		deposits = append(deposits, client.Deposit{Account: name, RequestID: "d", Amount: deposited})
		freezes = append(freezes, client.AccountChange{Account: name, Status: client.AccountFrozen})
	}
	b.accept(deposits...)
	b.create("south.m")
	b.AwaitEveryCopy()
	b.Reconfigure(func(c *config.Config) { c.WitnessBudget = 16 << 10 })
	b.AwaitEveryCopy()
	b.Fault("kill", "north")

	stop := b.keepBetting(16, func() client.Bet { return bet("south.m", bettor, "", 100) }, func(client.Result) {})
	harness.Await(t, "the witness to spend its budget", func() error {
		err := b.attempt(t.Context(), "south-1", bet("south.m", bettor, "", 100))
		return harness.Expect(err != nil && strings.Contains(err.Error(), "budget"), "a bet's error is %v", err)
	})
	stop()
	b.accept(freezes...)
	b.awaitAllAccountedFor(bettor, deposited, "south.m")
}
