package funds

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-odds/homeward/client"
	"github.com/kestrel-odds/homeward/internal/lab/rig"
	"github.com/kestrel-odds/homeward/test/harness"
)

// twoShards loses the tail of north/0 to salvageWithoutNorth, and keeps all of north/1.
var twoShards = rig.Options{Nodes: 2, Copies: 1, Shards: 2}

const withReversals = "kind,market,account,request_id,amount,payout_request_id\n"

func openForSalvage(t *testing.T) *bank {
	if testing.Short() {
		t.Skip("it takes a salvage")
	}
	return open(t, twoShards)
}

// beginLosing has all that north/0 answers from now on be lost.
func (b *bank) beginLosing() {
	b.AwaitEveryCopy()
	b.Fault("kill", "south-1")
}

// wantRefused requires that a resent request leaves its key free.
func (b *bank) wantRefused(resent client.Resent, key client.Key) {
	b.t.Helper()
	for _, want := range []struct {
		request client.Request
		err     error
	}{{resent, client.ErrInvalid}, {client.Lookup(key), client.ErrNotFound}} {
		harness.Await(b.t, "a refusal", func() error {
			return b.sdk.SendAll(b.t.Context(), func(yield func(client.Request) bool) { yield(want.request) }, func(_ client.Request, r client.Result) error {
				if r.Err == nil {
					b.t.Fatalf("%+v was %s", want.request, fateOf(r))
				}
				return harness.Expect(errors.Is(r.Err, want.err), "%+v got %v", want.request, r.Err)
			})
		})
	}
}

func TestWithNoLossAResentRequestPassesNothing(t *testing.T) {
	b := open(t, oneOfEach)
	b.create(derby)
	b.accept(client.Deposit{Account: bo, RequestID: "card", Amount: 500})
	b.accept(bet(derby, bo, "b", 500))
	b.accept(client.Payout{Market: derby, Account: bo, RequestID: "win", Amount: 500})
	b.accept(client.Reversal{Market: derby, Account: bo, RequestID: "undo", PayoutRequestID: "win"})
	b.accept(daily(ana, "limit", client.DepositLimit, 100), client.AccountChange{Account: cy, RequestID: "self", Status: client.AccountExcluded})

	b.command(fails, b.resend(everyColumn+"deposit,,"+ana+",card,5000,,\ndeposit,,"+cy+",card,5,,\n"), "line 2", "pass a limit", "line 3", "excluded")
	b.command(fails, b.resend(everyColumn+"withdrawal,,"+bo+",bank,500,,\n"), "line 2", "too little")
	huge, wrong := client.Withdrawal{Account: bo, RequestID: "bank", Amount: 1e9}, client.Payout{Market: derby, Account: bo, RequestID: "more", Amount: 501}
	b.wantRefused(client.Resent{Request: huge}, huge.Key())
	b.wantRefused(client.Resent{Request: wrong, ToBeReversed: true}, wrong.Key())
	b.command(fails, "books resend --nothing --loss 0123456789abcdef", "no salvage or restore")
	b.command(succeeds, b.resend(everyColumn+"deposit,,"+ana+",card,100,,\n"), "Funds were not on hold")
	if a := b.account(bo); a.Balance+a.Debt != 0 {
		t.Errorf("the account ends as %v", a)
	}
}

// The debit, the credit and the charge are all rebuilt, in no fixed order, and before the deposit is back.
func TestALostWithdrawalLeavesItsDebtAfterARebuiltBetAndNoMore(t *testing.T) {
	b := openForSalvage(t)
	market, customer := b.nameIn("north/1"), b.nameIn("north/0")
	b.create(market)
	b.accept(client.Deposit{Account: cy, RequestID: "card", Amount: 1000}, client.Deposit{Account: customer, RequestID: "first", Amount: 1})
	b.accept(bet(market, cy, "b", 1000))
	b.beginLosing()
	b.accept(client.Deposit{Account: customer, RequestID: "card", Amount: 1000})
	b.accept(bet(market, customer, "b", 1000))
	b.accept(client.Payout{Market: market, Account: customer, RequestID: "win", Amount: 2000})
	b.accept(client.Withdrawal{Account: customer, RequestID: "bank", Amount: 2001})
	b.accept(client.Reversal{Market: market, Account: customer, RequestID: "undo", PayoutRequestID: "win"})
	b.salvageWithoutNorth()

	file := func(amount string) string {
		return b.resend(strings.NewReplacer("M", market, "A", customer).Replace(withReversals +
			"withdrawal,,A,bank," + amount + ",\ndeposit,,A,card,1000,\npayout,M,A,win,2000,\nreversal,M,A,undo,,win\n"))
	}
	b.command(fails, file("2002"), "line 2", "too little")
	b.command(succeeds, file("2001"))
	late := client.Withdrawal{Account: customer, RequestID: "late", Amount: 1}
	b.wantRefused(client.Resent{Request: late}, late.Key())
	if a := b.account(customer); a.Debt != 2000 {
		t.Errorf("the account ends as %v", a)
	}
	b.command(succeeds, "books check", "a payout that was reversed")
}

func TestResendPutsBackAPayoutWhoseMarketsVoidWasRebuilt(t *testing.T) {
	b := openForSalvage(t)
	market, winner, other := b.nameIn("north/0"), b.nameIn("north/0"), b.nameIn("south/1")
	b.create(market)
	b.accept(client.Deposit{Account: winner, RequestID: "card", Amount: 3000}, client.Deposit{Account: other, RequestID: "card", Amount: 1000})
	b.accept(bet(market, winner, "b", 3000), bet(market, other, "b", 1000))
	b.accept(client.StatusChange{Market: market, RequestID: "end", Status: client.Closed})
	b.beginLosing()
	b.accept(client.Payout{Market: market, Account: winner, RequestID: "wrong", Amount: 3500})
	b.accept(client.Withdrawal{Account: winner, RequestID: "bank", Amount: 3500})
	b.command(succeeds, "market resettle "+market+" --wrong 3500 --void")
	b.salvageWithoutNorth()

	names := strings.NewReplacer("M", market, "A", winner)
	b.command(fails, b.resend(names.Replace(withReversals+"payout,M,A,wrong,3500,\n")), "line 2", "list the reversal")
	for range 2 {
		b.command(succeeds, b.resend(names.Replace(withReversals+"payout,M,A,wrong,3500,\nwithdrawal,,A,bank,3500,\nreversal,M,A,wrong,,wrong\nvoid,M,,,,\n")))
	}
	b.awaitBalance(other, 1000)
	if a := b.account(winner); a.Debt != 500 || b.escrow(market) != 0 {
		t.Errorf("the escrow ends as %d, and the account as %v", b.escrow(market), a)
	}
}

// Both logs lose the bets, the one that was refused among them. The limit was set after the payout.
func TestResendPutsBackAPayoutWhoseStakesWereLostAndNamesTheRest(t *testing.T) {
	awayFromMidnight()
	b := openForSalvage(t)
	name := b.nameIn("north/0")
	b.create(name)
	b.accept(client.Deposit{Account: name, RequestID: "card", Amount: 100})
	b.beginLosing()
	refused := bet(name, name, "refused", 150)
	b.want("INSUFFICIENT_FUNDS", refused)
	b.accept(bet(name, name, "b", 100), bet(name, "plain", "b", 30))
	b.accept(client.Release{Market: name, Account: name, RequestID: "part", BetRequestID: "b", Cause: client.Lapsed, Amount: 10})
	b.accept(client.Payout{Market: name, Account: name, RequestID: "cash-out", Amount: 90}, client.Payout{Market: name, Account: "plain", RequestID: "cash-out", Amount: 30})
	b.accept(daily(name, "limit", client.LossLimit, 20))
	b.salvageWithoutNorth()

	b.command(succeeds, b.resend(strings.ReplaceAll(`kind,market,account,request_id,amount,bet_request_id,cause,limit,period
release,N,N,part,10,b,lapsed,,
payout,N,N,cash-out,90,,,,
payout,N,plain,cash-out,30,,,,
limit,,N,limit,20,,,loss,day
refused,N,N,refused,,,,,
`, "N", name)), "line 2: the release is not put back", name+" has paid out 120 more")
	b.awaitBalance(name, 190)
	b.want("ABORTED", refused)
	b.want("ACCOUNT_LIMIT", bet(name, name, "over", 21))
	b.Restart()
	b.sdk = b.Client()
	b.accept(bet(name, name, "within", 20), bet(name, "plain", "again", 5))
	if m, err := b.sdk.ReadMarket(t.Context(), client.Read{Market: name}); err != nil || m.Escrow != -95 {
		t.Errorf("the market ends as %v, with the error %v", m, err)
	}
}

// rejoinNorth makes the cluster whole after a salvage, so that it can have another.
func (b *bank) rejoinNorth() {
	b.Fault("start", "north-1")
	harness.Await(b.t, "north-1 to own its shard", func() error {
		m, err := b.sdk.ReadMarket(b.t.Context(), client.Read{Market: b.nameIn("north/0")})
		return harness.Expect(m.GetServedBy() == "north-1", "it is served by %q, with the error %v", m.GetServedBy(), err)
	})
}

func TestAnEarlierLosssFileEndsNoLaterHold(t *testing.T) {
	b := openForSalvage(t)
	name := b.nameIn("north/0")
	b.create(name)
	b.accept(client.Deposit{Account: name, RequestID: "first", Amount: 950})
	b.beginLosing()
	b.accept(client.Deposit{Account: name, RequestID: "card", Amount: 50})
	b.salvageWithoutNorth()
	old, first := b.resend(everyColumn+"deposit,,"+name+",card,50,,\n"), b.loss()
	b.command(succeeds, old)
	b.rejoinNorth()

	b.beginLosing()
	withdrawal := client.Withdrawal{Account: name, RequestID: "bank", Amount: 1000}
	b.accept(withdrawal)
	b.salvageWithoutNorth()
	b.command(fails, old, "nothing was sent", "2 salvages")
	b.command(fails, old+" --loss "+first, "nothing was sent", b.loss())
	for _, loss := range []string{"", first} {
		b.wantRefused(client.Resent{Request: withdrawal, Loss: loss}, withdrawal.Key())
		if err := b.sdk.ResumeFunds(t.Context(), loss); err == nil {
			t.Errorf("the hold was ended in the name of %q", loss)
		}
	}
	b.want("MARKET_SUSPENDED", bet(name, "plain", "halted", 1))
	b.command(fails, "status", "--loss "+b.loss())
	b.command(succeeds, b.resend(everyColumn+"withdrawal,,"+name+",bank,1000,,\n")+" --loss "+b.loss())
	b.awaitBalance(name, 0)
}

// Somebody had used up the first id of the void's release, and the loss takes that record too.
func TestAVoidsReleaseComesBackUnderTheIDThatAWalletHas(t *testing.T) {
	b := openForSalvage(t)
	market, other := b.nameIn("north/0"), b.nameIn("north/1")
	b.create(market, other)
	b.accept(client.Deposit{Account: bo, RequestID: "card", Amount: 1}, bet(market, "plain", "b", 100), bet(other, "plain", "b", 100))
	voidID := func(market string) string {
		b.command(succeeds, "market void --yes "+market)
		m, err := b.sdk.ReadMarket(t.Context(), client.Read{Market: market, Limit: 100, AllKinds: true})
		harness.Must(t, err)
		return m.Records[len(m.Records)-1].RequestId
	}
	usedUp := voidID(other)
	b.beginLosing()
	b.want("ABORTED", client.Resolve{Market: market, Account: "plain", RequestID: usedUp, Kind: client.KindRelease})
	credited := voidID(market)
	b.salvageWithoutNorth()

	b.command(succeeds, b.resend(everyColumn+"void,"+market+",,,,,\nrelease,"+market+",plain,"+credited+",100,b,void\n"))
	if again := voidID(market); again != credited || credited == usedUp {
		t.Errorf("the wallet has credited %s, and the ledger now has %s", credited, again)
	}
}

func TestResendComparesEveryTermAndNamesEachRiseThatItLeavesOut(t *testing.T) {
	b := open(t, oneOfEach)
	const header = "kind,market,account,request_id,amount,limit,period,until\n"
	b.accept(daily(ana, "first", client.StakeLimit, 1000), daily(bo, "first", client.StakeLimit, 1000))
	b.accept(daily(ana, "cut", client.StakeLimit, 10))
	b.accept(client.AccountChange{Account: ana, RequestID: "open-ended", Status: client.AccountExcluded})
	b.accept(client.AccountChange{Account: bo, RequestID: "dated", Status: client.AccountExcluded, AccountVersion: 1, Until: time.Date(2099, 9, 12, 0, 0, 0, 0, time.UTC)})
	for _, other := range []string{"exclude,,A,open-ended,,,,2099-09-12", "exclude,,B,dated,,,,", "exclude,,B,dated,,,,2098-09-12", "freeze,,B,dated,,,,", "limit,,A,first,999,stake,day,"} {
		b.command(fails, b.resend(header+strings.NewReplacer("A", ana, "B", bo).Replace(other)+"\n"), "line 2", "other terms")
	}
	out := b.command(succeeds, b.resend(header+fmt.Sprintf(`exclude,,%[2]s,dated,,,,2099-09-12
limit,,%[1]s,first,1000,stake,day,
limit,,%[2]s,rise,3000,stake,day,
limit,,%[3]s,low,5,loss,day,
limit,,%[3]s,high,50,loss,day,
`, ana, bo, cy)), "line 4: it would loosen a limit", bo+" must ask again", "line 6: a stricter line", "but for any")
	if strings.Count(out, "\nline ") > 1 {
		t.Errorf("it names other lines too:\n%s", out)
	}
}

// The right winner's payout is rebuilt beside the wrong one, which survived.
func TestTheHoldStaysWhileAMarketWithAllItsBetsLacksAReversal(t *testing.T) {
	b := openForSalvage(t)
	market, wrong, right := b.nameIn("north/0"), b.nameIn("north/0"), b.nameIn("south/1")
	b.create(market)
	for _, account := range []string{wrong, right} {
		b.accept(client.Deposit{Account: account, RequestID: "card", Amount: 1000})
		b.accept(bet(market, account, "b", 1000))
	}
	b.accept(client.StatusChange{Market: market, RequestID: "end", Status: client.Closed})
	b.accept(client.Payout{Market: market, Account: wrong, RequestID: "win", Amount: 2000})
	b.beginLosing()
	b.command(succeeds, "market reverse "+market+" "+wrong+" win")
	b.accept(client.Payout{Market: market, Account: right, RequestID: "win", Amount: 2000})
	b.salvageWithoutNorth()

	b.command(fails, "books resend --nothing", market+" has lost no bet", "list the reversal")
	b.Restart()
	b.sdk = b.Client()
	b.command(fails, "books resend --nothing", market+" has lost no bet")
	b.create(right)
	b.want("MARKET_SUSPENDED", bet(right, right, "on-another-shard", 1))
	b.command(succeeds, b.resend(withReversals+"reversal,"+market+","+wrong+",win,,win\n"))
	b.awaitBalance(wrong, 0)
	b.command(succeeds, "books check")
}

func TestResendSuspendsAndClosesBeforeItVoidsAndNamesAChangeThatComesTooLate(t *testing.T) {
	b := open(t, oneOfEach)
	lines := everyColumn + "suspend,north.over,,goal,,,\n"
	var changes []client.Request
	for i := range 60 {
		market := fmt.Sprint("north.m", i)
		b.create(market)
		lines += fmt.Sprintf("void,%[1]s,,,,,\nclose,%[1]s,,end,,,\nsuspend,%[1]s,,goal,,,\n", market)
		changes = append(changes, client.StatusChange{Market: market, RequestID: "goal", Status: client.Suspended}, client.StatusChange{Market: market, RequestID: "end", Status: client.Closed})
	}
	b.create("north.over")
	b.accept(client.StatusChange{Market: "north.over", RequestID: "end", Status: client.Closed})
	if out := b.command(succeeds, b.resend(lines), "line 2: it is not put back"); strings.Count(out, "not put back") > 1 {
		t.Errorf("it names other lines too:\n%s", out)
	}
	b.accept(changes...)
}

func TestResendLeavesOutAnAbortedRiseThatWasAskedForAgain(t *testing.T) {
	b := open(t, oneOfEach)
	const header = "kind,market,account,request_id,amount,limit,period\n"
	b.accept(daily(ana, "low", client.StakeLimit, 100))
	rise := b.resend(header + "limit,," + ana + ",rise,500,stake,day\n")
	b.command(succeeds, rise, "must ask again")
	b.accept(daily(ana, "again", client.StakeLimit, 500))
	b.command(succeeds, rise, "line 2: it would loosen a limit")
}

func TestResendNamesACloseUnderTheKeyOfASuspension(t *testing.T) {
	b := open(t, oneOfEach)
	b.create("north.m")
	b.accept(client.StatusChange{Market: "north.m", RequestID: "goal", Status: client.Suspended})
	b.accept(client.StatusChange{Market: "north.m", RequestID: "end", Status: client.Closed})
	b.command(succeeds, b.resend(everyColumn+"close,north.m,,goal,,,\n"), "line 2: it is not put back")
}

func TestResendNamesAPlainEscrowThatItOverdraws(t *testing.T) {
	b := openForSalvage(t)
	market := b.nameIn("north/0")
	b.create(market)
	b.accept(client.Deposit{Account: market, RequestID: "card", Amount: 500})
	b.accept(bet(market, "plain", "b", 1000), bet(market, market, "b", 500))
	b.beginLosing()
	b.salvageWithoutNorth()
	b.command(succeeds, b.resend(everyColumn+"payout,"+market+",plain,win,10000,,\n"), market+" has paid out 9000 more")
	b.Restart()
	b.sdk = b.Client()
	b.command(succeeds, "books check", "the escrow of "+market+" has a debt of 9000")
	b.accept(bet(market, "plain", "later", 8999))
	b.command(succeeds, "books check", "the escrow of "+market+" has a debt of 1:")
	b.accept(bet(market, "plain", "last", 1))
	b.command(succeeds, "books check", "no money was made or lost")
}

// One payout is rebuilt before the new limit, and the other resent after it.
func TestLostWinningsMakeRoomOnlyUnderALimitThatSurvived(t *testing.T) {
	awayFromMidnight()
	b := openForSalvage(t)
	name, other := b.nameIn("north/0"), b.nameIn("north/1")
	b.create(name, other)
	b.accept(client.Deposit{Account: name, RequestID: "card", Amount: 5000})
	b.accept(bet(name, name, "b", 2000), bet(other, name, "b", 300))
	b.accept(client.LimitChange{Account: name, RequestID: "old", Kind: client.LossLimit, Period: client.Monthly, Amount: 1000})
	b.beginLosing()
	b.accept(client.Payout{Market: name, Account: name, RequestID: "win", Amount: 2000}, client.Payout{Market: other, Account: name, RequestID: "win", Amount: 300})
	b.salvageWithoutNorth()

	b.accept(daily(name, "new", client.LossLimit, 100))
	b.Restart()
	b.sdk = b.Client()
	b.command(succeeds, b.resend(everyColumn+"payout,"+name+","+name+",win,2000,,\n"))
	b.want("ACCOUNT_LIMIT", bet(name, name, "over", 101))
	if limits := b.account(name).Limits; limits[0].Remaining != 100 || limits[1].Remaining != 3300 {
		t.Errorf("the limits end as %v", limits)
	}
}
