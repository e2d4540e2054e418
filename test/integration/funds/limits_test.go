package funds

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/client"
	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/lab/rig"
	"github.com/kestrel-odds/homeward/test/harness"
)

// awayFromMidnight waits out the end of the day, if that is near, since every period would end with it.
func awayFromMidnight() {
	const day, margin = 24 * time.Hour, 2 * time.Minute
	if left := time.Until(time.Now().Truncate(day).Add(day)); left < margin {
		time.Sleep(left + time.Second)
	}
}

func daily(account, id string, kind client.LimitKind, amount int64) client.LimitChange {
	return client.LimitChange{Account: account, RequestID: id, Kind: kind, Period: client.Daily, Amount: amount}
}

func TestBetsThatRaceThroughBothRegionsMeetOneLimit(t *testing.T) {
	awayFromMidnight()
	b := open(t, rig.Options{Nodes: 1})
	b.create("north.final", "south.derby")
	var racing sync.WaitGroup
	for i := range 20 {
		customer := fmt.Sprint([]string{"north", "south"}[i%2], ".c", i)
		b.accept(client.Deposit{Account: customer, RequestID: "d", Amount: 1000}, daily(customer, "l", client.StakeLimit, 100))
		racing.Go(func() { b.attempt(t.Context(), "north-1", bet("north.final", customer, "a", 60)) })
		racing.Go(func() { b.attempt(t.Context(), "south-1", bet("south.derby", customer, "b", 60)) })
	}
	racing.Wait()
	for i := range 20 {
		customer := fmt.Sprint([]string{"north", "south"}[i%2], ".c", i)
		var reasons []pb.Reason
		for _, retry := range []client.Bet{bet("north.final", customer, "a", 60), bet("south.derby", customer, "b", 60)} {
			receipt, err := b.sdk.PlaceBet(t.Context(), retry)
			harness.Must(t, err)
			reasons = append(reasons, receipt.Reason)
		}
		slices.Sort(reasons)
		if left := b.account(customer).Limits[0].Remaining; left != 40 || !slices.Equal(reasons, []pb.Reason{0, pb.Reason_REASON_ACCOUNT_LIMIT}) {
			t.Errorf("%s got %v, and has %d left", customer, reasons, left)
		}
	}
}

func TestLimitsAndExclusionsByCommand(t *testing.T) {
	awayFromMidnight()
	b := open(t, rig.Options{Nodes: 1, CoolingOff: "1s"})
	b.command(succeeds, "account deposit north.ana 5000 --request-id before")
	b.command(succeeds, "account limit north.ana deposit week 100 --request-id l1", "set the deposit limit for a week to 100")
	b.command(fails, "account limit north.ana deposit week 90 --request-id l1", "other terms")
	b.command(fails, "account limit north.ana deposit fortnight 90", "day, week or month")
	b.command(succeeds, "account deposit north.ana 60 --request-id d1")
	b.command(fails, "account deposit north.ana 41 --request-id d2", "account limit")
	b.command(succeeds, "account read north.ana", "deposit limit for a week: 40 of 100 left until")
	b.command(succeeds, "account limit north.ana deposit week none", "lift the deposit limit for a week from")
	harness.Await(t, "the cooling-off to end", func() error {
		return harness.Expect(len(b.account("north.ana").Limits) == 0, "the limit stands")
	})
	b.command(succeeds, "account deposit north.ana 41 --request-id d3")

	b.command(succeeds, "account exclude north.ana --until 2999-01-01 --request-id self", "until 2999-01-01T00:00:00Z")
	b.command(fails, "account deposit north.ana 1 --request-id d4", "account frozen")
	b.command(fails, "account reopen north.ana --account-version 2", "cannot be ended yet")
	b.command(succeeds, "account withdraw north.ana 5101 --request-id all")

	page := b.command(succeeds, "account read north.ana --newest-first --limit 2", "exclusion (until 2999", "continue with --after 9")
	if strings.Index(page, "withdrawal") > strings.Index(page, "reopen the account") {
		t.Errorf("the newest is not first:\n%s", page)
	}
	all, err := b.sdk.ReadAccount(t.Context(), client.AccountRead{Account: "north.ana", Limit: 100})
	harness.Must(t, err)
	for _, local := range []bool{false, true} {
		some, err := b.sdk.ReadAccount(t.Context(), client.AccountRead{
			Account: "north.ana", Limit: 100, Local: local, NewestFirst: true,
			Since: all.Entries[2].DecidedAt.AsTime(), Before: all.Entries[4].DecidedAt.AsTime(),
		})
		if err != nil || len(some.Entries) != 2 || some.Entries[0].RequestId != "d2" || some.Entries[1].RequestId != "d1" {
			t.Errorf("got %v and %v", some, err)
		}
	}
}

// One customer loses a deposit that used up their limit. The other loses a deposit, and then two changes of limit and an exclusion.
func TestResendPutsBackLimitsAndTheDepositsThatCountAgainstThem(t *testing.T) {
	awayFromMidnight()
	b := open(t, rig.Options{Nodes: 2, Copies: 1, Shards: 2})
	limited := b.nameIn("north/0")
	excluded := "north.other"
	for shard, _ := topology.ShardOf(excluded, 2); shard != topology.Shard(topology.North, 0); shard, _ = topology.ShardOf(excluded, 2) {
		excluded += "x"
	}
	b.accept(daily(limited, "kept", client.DepositLimit, 100), daily(excluded, "kept", client.StakeLimit, 100))
	b.AwaitEveryCopy()

	b.Fault("kill", "south-1")
	b.accept(client.Deposit{Account: limited, RequestID: "card-a", Amount: 100}, client.Deposit{Account: excluded, RequestID: "card-b", Amount: 70})
	b.accept(daily(excluded, "rise", client.StakeLimit, 900))
	b.accept(daily(excluded, "cut", client.StakeLimit, 50))
	b.accept(client.AccountChange{Account: excluded, RequestID: "self", Status: client.AccountExcluded, Until: time.Date(2999, 1, 1, 0, 0, 0, 0, time.UTC)})
	b.salvageWithoutNorth()

	b.accept(daily(limited, "since", client.LossLimit, 10))
	second := client.Deposit{Account: limited, RequestID: "card-c", Amount: 100}
	soon, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	_, err := b.sdk.Deposit(soon, second)
	if _, inDoubt := errors.AsType[*client.InDoubtError](err); !inDoubt {
		t.Errorf("a deposit was decided while its limit lacked a lost one: %v", err)
	}
	for range 2 {
		b.command(succeeds, b.resend(strings.NewReplacer("A", limited, "B", excluded).Replace(`kind,market,account,request_id,amount,limit,period,until
limit,,A,older,5000,loss,day,
limit,,B,cut,50,stake,day,
limit,,B,rise,900,stake,day,
exclude,,B,self,,,,2999-01-01
deposit,,B,card-b,70,,,
deposit,,A,card-a,100,,,
`)))
	}
	b.want("ACCOUNT_LIMIT", second)
	if l := b.account(limited).Limits[1]; l.Amount != 10 || l.Pending != nil {
		t.Errorf("an older line has loosened a limit that was set since the loss: %v", l)
	}
	a := b.account(excluded)
	if l := a.Limits[0]; a.Balance != 70 || l.Amount != 50 || l.Pending != nil || a.Restrictions[0].Until.AsTime().Year() != 2999 {
		t.Errorf("the account ends as %v", a)
	}
	b.command(succeeds, "books check")
}

// The shard of the account loses the withdrawal and the charge. That of the market keeps the reversal, so the charge comes back first.
func TestALostWithdrawalOfAPayoutThatWasReversedLeavesItsDebt(t *testing.T) {
	b := open(t, rig.Options{Nodes: 2, Copies: 1, Shards: 2})
	customer, market := b.nameIn("north/0"), b.nameIn("south/1")
	b.create(market)
	b.accept(client.Deposit{Account: customer, RequestID: "card", Amount: 500})
	b.accept(bet(market, customer, "b", 500))
	b.accept(client.Payout{Market: market, Account: customer, RequestID: "win", Amount: 500})
	b.AwaitEveryCopy()

	b.Fault("kill", "south-1")
	b.accept(client.Withdrawal{Account: customer, RequestID: "bank", Amount: 500})
	b.command(succeeds, "market reverse "+market+" "+customer+" win")
	b.salvageWithoutNorth()

	b.command(fails, b.resend(everyColumn+"withdrawal,,"+customer+",bank,501,,\n"), "line 2", "its account has too little")
	b.command(succeeds, b.resend(everyColumn+"withdrawal,,"+customer+",bank,500,,\n"))
	if a := b.account(customer); a.Debt != 500 {
		t.Errorf("the account ends as %v", a)
	}
	b.command(succeeds, "books check")
}

// The market's shard loses a whole correction. The right winner's shard keeps the credit, so that payout is rebuilt, and takes the escrow.
func TestResendPutsBackACorrectionWhoseLastPayoutWasRebuilt(t *testing.T) {
	b := open(t, rig.Options{Nodes: 2, Copies: 1, Shards: 2})
	market, winner := b.nameIn("north/0"), b.nameIn("south/1")
	loser := market
	b.create(market)
	for _, customer := range []string{winner, loser} {
		b.accept(client.Deposit{Account: customer, RequestID: "card", Amount: 500})
		b.accept(bet(market, customer, "b", 500))
	}
	b.AwaitEveryCopy()

	b.Fault("kill", "south-1")
	b.accept(client.Payout{Market: market, Account: loser, RequestID: "wrong", Amount: 1000})
	b.command(succeeds, "market reverse "+market+" "+loser+" wrong")
	b.accept(client.Payout{Market: market, Account: winner, RequestID: "right", Amount: 1000})
	b.salvageWithoutNorth()

	b.command(succeeds, b.resend(strings.NewReplacer("M", market, "L", loser, "W", winner).Replace(`kind,market,account,request_id,amount,payout_request_id
payout,M,L,wrong,1000,
reversal,M,L,wrong,,wrong
payout,M,W,right,1000,
`)))
	b.awaitBalance(loser, 0)
	b.awaitBalance(winner, 1000)
	b.command(succeeds, "books check")
}

func TestACommandDoesNotPassForASafeguardThatItHasNotMade(t *testing.T) {
	b := open(t, oneOfEach)
	b.create("north.final")
	b.accept(client.Deposit{Account: "north.bo", RequestID: "d", Amount: 500}, client.Deposit{Account: "north.ana", RequestID: "d", Amount: 1})
	b.accept(bet("north.final", "north.bo", "b", 500))
	b.accept(client.Payout{Market: "north.final", Account: "north.ana", RequestID: "wrong", Amount: 500})
	b.command(succeeds, "account withdraw north.ana 501 --request-id bank")
	b.accept(client.Reversal{Market: "north.final", Account: "north.ana", RequestID: "wrong", PayoutRequestID: "wrong"})
	b.command(fails, "account reopen north.ana --account-version 1", "owes 500", "stays frozen")

	b.command(fails, "account exclude north.bo --until 2020-01-01 --request-id late", "has passed")
	if a := b.account("north.bo"); a.Status != client.AccountOpen {
		t.Errorf("a command that refused has left %v", a)
	}
	b.accept(client.AccountChange{Account: "north.bo", RequestID: "then", Status: client.AccountExcluded, Until: time.Date(2020, 1, 1, 0, 0, 0, 0, time.UTC)})
	b.command(succeeds, "account exclude north.bo --until 2020-01-01 --request-id then")
}
