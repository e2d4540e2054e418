package funds

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/kestrel-odds/homeward/client"
	"github.com/kestrel-odds/homeward/internal/lab/rig"
	"github.com/kestrel-odds/homeward/test/harness"
)

const everyColumn = "kind,market,account,request_id,amount,bet_request_id,cause\n"

// resend returns the command that sends a file of this text, whose first line is its header.
func (b *bank) resend(text string) string {
	path := filepath.Join(b.t.TempDir(), "lost.csv")
	harness.Must(b.t, os.WriteFile(path, []byte(text), 0o600))
	return fmt.Sprintf("books resend %s --lines %d", path, strings.Count(text, "\n")-1)
}

// loss returns the name of the newest.
func (b *bank) loss() string {
	status, err := b.sdk.Status(b.t.Context())
	harness.Must(b.t, err)
	return status.Generation.Id
}

// salvageWithoutNorth loses all that was answered since south-1 was killed, and waits for the shards to reconcile.
func (b *bank) salvageWithoutNorth() { b.salvageUntil("Funds are on hold") }

func (b *bank) salvageUntil(statusSays string) {
	b.Fault("wipe", "north-1")
	b.Fault("wipe", "witness")
	b.Fault("start", "south-1")
	b.Fault("start", "witness")
	awaitStatus := func(advice string) {
		harness.Await(b.t, "the status to say "+advice, func() error {
			out, _ := harness.Homeward(b.t, "status", "--dir", b.Dir)
			return harness.Mentions(out, advice)
		})
	}
	awaitStatus("homeward salvage --without north-1")
	b.command(succeeds, "salvage --without north-1 --yes")
	b.Reload()
	b.sdk = b.Client()
	awaitStatus(statusSays)
}

// One shard loses a close, a payout, a withdrawal and a freeze. Another keeps a bet that the payout had paid for, so the account is in debt.
func TestOneCommandPutsBackWhatASalvageLost(t *testing.T) {
	b := open(t, rig.Options{Nodes: 2, Copies: 1, Shards: 2})
	lost, kept := b.nameIn("north/0"), b.nameIn("south/1")
	customer := lost
	b.create(lost)
	b.create(kept)
	b.accept(client.Deposit{Account: customer, RequestID: "007", Amount: 1000})
	b.accept(bet(lost, customer, "b1", 1000))
	b.accept(bet(lost, "00123", "b1", 100))
	b.accept(client.Release{Market: lost, Account: "00123", RequestID: "kept", BetRequestID: "b1", Cause: client.Lapsed, Amount: 10})
	b.AwaitEveryCopy()

	b.Fault("kill", "south-1")
	b.accept(client.StatusChange{Market: lost, RequestID: "full-time", Status: client.Closed})
	b.accept(client.Payout{Market: lost, Account: customer, RequestID: "win", Amount: 1000})
	b.accept(bet(kept, customer, "b2", 100), client.Withdrawal{Account: customer, RequestID: "bank-1", Amount: 800})
	b.accept(client.AccountChange{Account: customer, RequestID: "inquiry", Status: client.AccountFrozen})
	b.salvageWithoutNorth()

	resend := func(lines string) string {
		return b.resend("kind,market,account,request_id,amount\n" + lines)
	}
	allButThePayout := "freeze,," + customer + ",inquiry,\nwithdrawal,," + customer + ",bank-1,800\n" +
		"deposit,," + customer + ",#007,1000\nclose," + lost + ",,full-time,\n"
	b.command(fails, resend("deposit,,"+customer+",7,1000\n"), "007")
	b.command(fails, b.resend(everyColumn+"release,"+lost+",123,kept,10,b1,lapsed\n"), "but 00123 has")
	b.command(fails, resend(allButThePayout), "line 3", "its account has too little")
	b.command(fails, "books check", "funds are on hold")
	b.want("MARKET_CLOSED", bet(lost, "plain", "late", 1))

	for range 2 {
		b.command(succeeds, resend(allButThePayout+"payout,"+lost+","+customer+",win,1000\n"))
	}
	if a := b.account(customer); a.Balance != 100 || a.Status != client.AccountFrozen {
		t.Errorf("the account ends as %v", a)
	}
	b.want("ACCOUNT_FROZEN", bet(kept, customer, "b3", 1))
	b.command(succeeds, "books check")
}

// An earlier release reconciles a loss with no hold. Ending the hold before the halt leaves the shards the same.
func TestResendKeepsAHaltThatAloneGuardsLostWithdrawalsAndFreezes(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes a salvage")
	}
	b := open(t, rig.Options{Nodes: 2, Copies: 1, Shards: 1})
	b.create("north.m")
	b.accept(client.Deposit{Account: "north.ana", RequestID: "card", Amount: 500})
	b.AwaitEveryCopy()
	b.Fault("kill", "south-1")
	b.salvageWithoutNorth()
	harness.Await(t, "the hold to end", func() error { return b.sdk.ResumeFunds(t.Context(), "") })

	for _, line := range []string{"withdrawal,,north.ana,bank,500,,\n", "freeze,,north.ana,inquiry,,,\n"} {
		b.command(fails, b.resend(everyColumn+"deposit,,north.ana,cash,1,,\n"+line), "nothing was sent", "funds are not on hold")
	}
	b.want("MARKET_SUSPENDED", bet("north.m", "plain", "halted", 1))
	if a := b.account("north.ana"); a.Balance != 500 || a.Status == client.AccountFrozen {
		t.Errorf("the refusals left %v", a)
	}
	b.command(succeeds, b.resend(everyColumn+"deposit,,north.ana,cash,1,,\n"))
	b.accept(bet("north.m", "plain", "open", 1))
}

func TestResendReleasesAllThatIsLeftOnlyAfterEveryPart(t *testing.T) {
	b := open(t, rig.Options{Nodes: 2, Copies: 1, Shards: 1})
	b.create("north.m")
	b.accept(client.Deposit{Account: "north.ana", RequestID: "card", Amount: 100})
	b.accept(bet("north.m", "north.ana", "b", 100))
	const theRest = everyColumn + "release,north.m,north.ana,rest,,b,lapsed\n"

	// A part that fails shows the order without a race: the rest must not have been sent at all.
	b.command(fails, b.resend(theRest+"release,north.m,north.ana,slip,300,b,lapsed\n"), "line 3", "its bet has less left")
	if staked := b.escrow("north.m"); staked != 100 {
		t.Fatalf("%d is still staked, want 100", staked)
	}
	b.command(succeeds, b.resend(theRest+"release,north.m,north.ana,part,30,b,lapsed\n"))
	b.awaitBalance("north.ana", 100)
}

func TestResendPutsAnExclusionBehindAFreeze(t *testing.T) {
	b := open(t, oneOfEach)
	b.accept(client.Deposit{Account: "north.ana", RequestID: "card", Amount: 100})
	frozen := b.accept(client.AccountChange{Account: "north.ana", RequestID: "inquiry", Status: client.AccountFrozen})
	for range 2 {
		b.command(succeeds, b.resend(everyColumn+"exclude,,north.ana,self,,,\n"))
	}
	b.want("ACCOUNT_FROZEN", client.Withdrawal{Account: "north.ana", RequestID: "bank", Amount: 1})
	b.accept(client.AccountChange{Account: "north.ana", RequestID: "cleared", Status: client.AccountOpen, AccountVersion: frozen.Entry.Version})
	if a := b.account("north.ana"); a.Status != client.AccountExcluded {
		t.Errorf("the account ends as %v", a)
	}
}

func TestResendJudgesASuspensionByItsOwnRecord(t *testing.T) {
	b := open(t, rig.Options{Nodes: 2, Copies: 1, Shards: 1})
	b.create("north.m")
	change := func(id string, status client.MarketStatus, version uint64) client.StatusChange {
		return client.StatusChange{Market: "north.m", RequestID: id, Status: status, MarketVersion: version}
	}
	goal := b.accept(change("goal", client.Suspended, 1))
	b.accept(change("kick-off", client.Open, goal.Receipt.Version))
	b.command(succeeds, b.resend(everyColumn+"suspend,north.m,,goal,,,\n"))

	b.accept(change("rain", client.Suspended, 0))
	b.want("VERSION_CHANGED", change("inquiry", client.Suspended, 1))
	b.command(fails, b.resend(everyColumn+"suspend,north.m,,inquiry,,,\n"), "line 2", "rejected")

	// The records of these two say suspended, since the rain goes on.
	fog := b.accept(change("fog", client.Suspended, 0))
	lifted := b.accept(change("reopen", client.Open, fog.Receipt.Version))
	_, err := b.sdk.AmendMarket(t.Context(), client.Amendment{Market: "north.m", RequestID: "amendment", MarketVersion: lifted.Receipt.Version, MaxStake: new(int64(500))})
	if err != nil {
		t.Fatal(err)
	}
	for _, id := range []string{"reopen", "amendment"} {
		b.command(fails, b.resend(everyColumn+"suspend,north.m,,"+id+",,,\n"), "line 2")
	}
}

// The suspension of north.m.kept survived, and north.m.lost stands for a market that lost it.
func TestResendTakesAPrefixsSuspensionAsTheBlanketOneThatItWas(t *testing.T) {
	b := open(t, oneOfEach)
	b.create("north.m.kept")
	swept, err := b.sdk.SetStatusByPrefix(t.Context(), "north.m.", client.Suspended)
	harness.Must(t, err)
	b.create("north.m.lost", "north.m.own")
	lines := everyColumn + "suspend,north.m.kept,," + swept.Suspension + ",,,\nsuspend,north.m.lost,," + swept.Suspension + ",,,\nsuspend,north.m.own,,goal,,,\n"
	for range 2 {
		b.command(succeeds, b.resend(lines))
	}
	b.want("MARKET_SUSPENDED", bet("north.m.kept", "plain", "b1", 1), bet("north.m.lost", "plain", "b1", 1), bet("north.m.own", "plain", "b1", 1))

	_, err = b.sdk.ReopenSuspension(t.Context(), "north.m.", swept.Suspension)
	harness.Must(t, err)
	b.accept(bet("north.m.kept", "plain", "b2", 1), bet("north.m.lost", "plain", "b2", 1))
	b.want("MARKET_SUSPENDED", bet("north.m.own", "plain", "b2", 1))
}

// Another client's blanket suspension has any request id, and an earlier release sent a prefix's again as an ordinary one.
func TestResendKnowsASuspensionThatSurvivedWhateverItsBlanketMark(t *testing.T) {
	b := open(t, oneOfEach)
	b.create("north.m")
	b.accept(client.StatusChange{Market: "north.m", RequestID: "goal", Status: client.Suspended, Blanket: true})
	b.accept(client.StatusChange{Market: "north.m", RequestID: "prefix:7:rain", Status: client.Suspended})
	b.command(succeeds, b.resend(everyColumn+"suspend,north.m,,goal,,,\nsuspend,north.m,,prefix:7:rain,,,\n"))
}

// A wallet's records have the amount of each release, and not whether it asked for all or was part of a void.
func TestResendKnowsAReleaseThatSurvivedByWhatItGaveBack(t *testing.T) {
	b := open(t, oneOfEach)
	b.create("north.m")
	b.accept(bet("north.m", "ana", "b", 100), bet("north.m", "ana", "other", 100))
	b.accept(client.Release{Market: "north.m", Account: "ana", RequestID: "part", BetRequestID: "other", Cause: client.Void, Amount: 1})
	b.accept(client.Release{Market: "north.m", Account: "ana", RequestID: "r", BetRequestID: "b", Cause: client.Void, All: true, WholeMarket: true})
	for _, other := range []string{"r,99,b,void", "r,100,other,void", "r,100,b,lapsed", "part,,other,void"} {
		b.command(fails, b.resend(everyColumn+"release,north.m,ana,"+other+"\n"), "line 2")
	}
	for _, same := range []string{"r,100,b,void", "r,,b,void"} {
		b.command(succeeds, b.resend(everyColumn+"release,north.m,ana,"+same+"\n"))
	}
}

func TestResendRefusesNamesThatASpreadsheetHasChanged(t *testing.T) {
	b := open(t, rig.Options{Nodes: 2, Copies: 1, Shards: 1})
	b.create("north.m")
	b.accept(client.Deposit{Account: "north.ana", RequestID: "3-9", Amount: 100})
	b.accept(bet("north.m", "00123", "b", 100), bet("north.m", "3-12", "b", 100))
	b.accept(client.AccountChange{Account: "north.bo", RequestID: "007", Status: client.AccountExcluded})
	b.accept(client.AccountChange{Account: "north.cy", RequestID: "007", Status: client.AccountFrozen})
	b.accept(client.StatusChange{Market: "north.m", RequestID: "007", Status: client.Suspended})
	const sound = everyColumn + "deposit,,north.ana,#3-9,100,,\nclose,north.m,,end,,,\n"
	for lines, want := range map[string]string{
		"deposit,,north.ana,1234567890123450000,5,,": "only zeros after 15 digits",
		"deposit,,north.ana,12-Jun,5,,":              "put # before each deposit's request id",
		"deposit,,north.bo,7,5,,":                    "under 007",
		"payout,north.m,123,win,5,,":                 "but 00123 has",
		"payout,north.m,2027-03-12,win,5,,":          "put # before each payout's account",
		"payout,north.m,46458,win,5,,":               "but 3-12 has",
		"release,north.m,123,r,5,b,lapsed":           "but 00123 has",
		"release,north.m,#00123,r,5,1.1,lapsed":      "put # before each release's bet_request_id",
		"exclude,,north.bo,7,,,":                     "under 007",
		"freeze,,north.cy,7,,,":                      "under 007",
		"suspend,north.m,,7,,,":                      "under 007",
	} {
		b.command(fails, b.resend(sound+lines+"\n"), "line 4", want)
	}
	joined, _, _ := strings.Cut(b.resend(sound+"deposit,,north.ana,8,5,,\ndeposit,,north.ana,#008,5,,\n"), " --lines")
	b.command(fails, joined+" --lines 3", "nothing was sent", "more requests")
	const rounded = sound + "deposit,,north.ana,123456789012345000,5,,\n"
	for _, whole := range []string{"withdrawal,,north.ana,987654321098765432,1,,\n", "freeze,,north.cy,987654321098765432,,,\n"} {
		b.command(fails, b.resend(rounded+whole), "line 4", "only zeros after 15 digits")
	}
	if a := b.account("north.ana"); a.Balance != 100 {
		t.Errorf("the refusals left %v", a)
	}
	b.command(succeeds, b.resend(sound+"payout,north.m,#00123,win,5,,\nexclude,,north.bo,#007,,,\nsuspend,north.m,,#007,,,\ndeposit,,north.ana,1234567890123456789,5,,\n"))
	b.awaitBalance("north.ana", 105)

	const nextDay = everyColumn + "deposit,,north.ana,46456,100,,\n"
	b.command(fails, b.resend(nextDay), "nothing was sent", "under 3-9", "give --others 105")
	b.command(fails, b.resend(nextDay)+" --others 100")
	b.command(succeeds, b.resend(nextDay)+" --others 105")
	b.awaitBalance("north.ana", 205)
}

func TestResendKeepsTheKeysOfLinesWhoseMarketOrAccountWasLost(t *testing.T) {
	b := open(t, oneOfEach)
	b.create("north.m")
	b.accept(client.Deposit{Account: "north.ana", RequestID: "card", Amount: 100})
	b.accept(bet("north.m", "north.ana", "b", 100))
	const lost = everyColumn + "close,north.late,,end,,,\npayout,north.m,north.house,fee,5,,\n"
	b.command(fails, b.resend(lost), "line 2: there is no market north.late")
	b.create("north.late")
	b.command(fails, b.resend(lost), "line 3", "there is no such account")
	b.command(succeeds, b.resend(lost+"deposit,,north.house,float,1,,\n"))
	b.awaitBalance("north.house", 6)
}

func TestResendMakesALostVoidBeforeTheWithdrawalThatItPaidFor(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes a salvage")
	}
	b := open(t, rig.Options{Nodes: 2, Copies: 1, Shards: 2})
	name := b.nameIn("north/0") // Of the market, and of the account.
	b.create(name)
	b.accept(client.Deposit{Account: name, RequestID: "card", Amount: 1000})
	b.accept(bet(name, name, "b", 1000))
	b.accept(client.Release{Market: name, Account: name, RequestID: "part", BetRequestID: "b", Cause: client.Lapsed, Amount: 1}) // So the account has heard of the bet.
	b.AwaitEveryCopy()
	b.Fault("kill", "south-1")
	b.command(succeeds, "market void --yes "+name)
	b.accept(client.Withdrawal{Account: name, RequestID: "bank", Amount: 1000})
	b.salvageWithoutNorth()

	withdrawal, void := everyColumn+"withdrawal,,"+name+",bank,1000,,\n", "void,"+name+",,,,,\n"
	b.command(fails, b.resend(withdrawal+void+"payout,"+name+","+name+",win,5,,\n"), "line 4: line 3 voids its market")
	b.command(fails, b.resend(withdrawal), "release and void that paid for it")
	for range 2 {
		b.command(succeeds, b.resend(withdrawal+void))
	}
	b.command(succeeds, "market void --yes "+name)
	if a := b.account(name); a.Balance != 0 || a.Debt != 0 {
		t.Errorf("the account ends as %v", a)
	}
	b.command(succeeds, "books check")
}

func TestResendSendsNothingWithoutTheRightCount(t *testing.T) {
	b := open(t, oneOfEach)
	b.accept(client.Deposit{Account: "north.ana", RequestID: "card", Amount: 100})
	send, _, _ := strings.Cut(b.resend(everyColumn+"deposit,,north.ana,cash,5,,\nexclude,,north.bo,self,,,\n"), " --lines")
	b.command(fails, send, "nothing was sent", "give --lines")
	b.command(fails, send+" --lines 3", "nothing was sent", "fewer requests")
	b.command(fails, send+" --lines 1", "nothing was sent", "more requests")
	b.command(fails, "books resend --nothing --lines 2", "give the file")
	b.awaitBalance("north.ana", 100)
	b.command(succeeds, send+" --lines 2")
	b.awaitBalance("north.ana", 105)
}
