package console

import (
	"cmp"
	"os"
	"path/filepath"
	"testing"

	"github.com/chromedp/chromedp"

	"github.com/kestrel-odds/homeward/client"
	"github.com/kestrel-odds/homeward/internal/lab/rig"
	"github.com/kestrel-odds/homeward/test/harness"
)

// openFunds signs in with a new token, and turns to the funds.
func openFunds(t *testing.T, c *harness.Cluster, node, role string) *browser {
	b := newBrowser(t)
	b.do(chromedp.Navigate(c.URL(node) + "/#token=" + homeward(t, c, "token", "create", role+"-desk", "--role", role)))
	b.await("a healthy cluster", allWell)
	b.click("#tab-funds")
	return b
}

func (b *browser) click(selector string) {
	b.t.Helper()
	b.do(chromedp.WaitEnabled(chromedp.CSS(selector)), chromedp.Click(chromedp.CSS(selector)))
}

func (b *browser) choosePayouts(lines string) {
	b.t.Helper()
	file := filepath.Join(b.t.TempDir(), "payouts.csv")
	harness.Must(b.t, os.WriteFile(file, []byte("account,request_id,amount\n"+lines), 0o600))
	b.do(chromedp.SetUploadFiles(chromedp.CSS("#payout-file"), []string{file}))
}

func backOn(market, account string, stake int64) client.Bet {
	return client.Bet{Market: market, Account: account, Selection: 1, Side: client.Back, Price: 250, Stake: stake}
}

func TestACashierFundsAnAccountAndPaysOutAMarket(t *testing.T) {
	c := harness.Start(t, rig.Options{})
	sdk := c.Client()
	harness.Must(t, sdk.CreateMarkets(t.Context(), &client.Market{Id: "north.final", Selections: 2, FundedOnly: true}))
	b := openFunds(t, c, "witness-1", "funds")

	b.submit("#account-name", "<b>")
	b.await("a malformed name", says{"#account-news": {"Refused", "<b>"}})
	b.submit("#account-name", "north.ana")
	b.await("a new account", says{"#account-head": {"north.ana was never opened"}})
	for range 2 {
		b.submit("#deposit-id", "card-1", "#deposit-amount", "9007199254740993") // No float holds it.
		b.await("the deposit", says{"#account-news": {"accepted, at position 1"}, "#account-head": {"Balance 9,007,199,254,740,993"}})
	}
	for range 20 {
		_, err := sdk.PlaceBet(t.Context(), backOn("north.final", "north.ana", 50))
		harness.Must(t, err)
	}
	b.click("#freeze")
	b.await("the freeze", says{"#account-head": {"is frozen"}, "#account-page": {"Freeze", "by funds-desk", "Debit to back selection 1", "−50", "22 down to 8"}})
	b.click("#account-page .pager button:last-child")
	b.await("the older page", says{"#account-page": {"card-1", "7 down to 1"}})
	b.click("#freeze")
	b.await("the unfreeze", says{"#account-head": {"is open"}})

	b.submit("#market-name", "north.final")
	b.await("the market", says{"#market-head": {"Escrow 1,000, of which 1,000 is funded", "funded accounts only"}})
	b.choosePayouts("south.bo,win,5\nsouth.bo,win,5\n")
	b.await("a repeated key", says{"#market-news": {"Refused", "Line 3", "line 2"}})
	b.choosePayouts("south.bo,win,951\nnorth.house,fee,50\n")
	b.await("the file", says{"#market-news": {"2 payouts, for 1,001"}})
	b.click("#pay")
	b.await("a file that is too large", says{"#market-news": {"Nothing was sent", "1,001"}, "#market-head": {"Escrow 1,000"}})
	b.choosePayouts("south.bo,win,900\nnorth.house,fee,50\n")
	b.await("the file", says{"#market-news": {"2 payouts, for 950"}})
	for range 2 {
		b.click("#pay")
		b.await("the payouts", says{"#market-news": {"2 of 2 payouts accepted"}, "#market-head": {"Escrow 50,"}, "#market-page": {"Payout", "−900", "of 23"}})
	}
	b.look("10-funds")

	b.submit("#void-name", "north.final")
	b.await("a cashier's close", says{"#market-news": {"Refused", "funds-desk"}})
	homeward(t, c, "market", "close", "north.final")
	b.submit("#void-name", "north.final")
	b.await("a void after a win", says{"#market-news": {"Nobody was paid", "more than it staked"}, "#market-head": {"Escrow 50,"}})

	b.click("#sign-out")
	b.await("the sign-in form", says{"#sign-in": {"Sign in"}})
	all := run(b, chromedp.Evaluate[string]("document.documentElement.textContent"))
	if harness.Mentions(all, "north.ana") == nil || harness.Mentions(all, "south.bo") == nil {
		t.Errorf("after signing out, the page holds: %s", all)
	}
}

func TestTheConsoleFinishesAVoidThatTheSDKBegan(t *testing.T) {
	const market, bets, funds = "south.derby", 40_000, 1_000_000
	accounts := []string{"north.ana", "south.bo", "cy"}
	c := harness.Start(t, rig.Options{})
	ctx, sdk := t.Context(), c.Client()
	harness.Must(t, sdk.CreateMarkets(ctx, &client.Market{Id: market, Selections: 2}))
	for _, account := range accounts[:2] {
		_, err := sdk.Deposit(ctx, client.Deposit{Account: account, Amount: funds})
		harness.Must(t, err)
	}
	all := func(yield func(client.Request) bool) {
		for i := 0; i < bets && yield(backOn(market, accounts[i%3], int64(1+i%7))); i++ {
		}
	}
	harness.Must(t, sdk.SendAll(ctx, all, func(_ client.Request, r client.Result) error { return r.Err }))
	for _, account := range accounts {
		_, err := sdk.PayOut(ctx, client.Payout{Market: market, Account: account, Amount: 101})
		harness.Must(t, err)
	}
	crashing := c.Client()
	_, err := crashing.VoidMarket(ctx, market, func(tally client.Tally) {
		if tally.Accepted == 1 {
			crashing.Close()
		}
	})
	harness.Must(t, harness.Expect(err != nil, "the void finished"))

	b := openFunds(t, c, "north-1", "admin")
	b.submit("#market-name", market)
	b.await("the market", says{"#market-head": {"is closed"}})
	b.submit("#void-name", "south.darby")
	b.await("a misspelling", says{"#market-news": {"Type south.derby"}})
	b.submit("#void-name", market)
	b.await("the void", says{"#market-news": {"south.derby is void"}, "#market-head": {"Escrow 0,"}, "#market-page": {"void-", "by admin-desk"}})
	b.look("11-void")
	for _, account := range accounts[:2] {
		a, err := sdk.ReadAccount(ctx, client.AccountRead{Account: account})
		harness.Must(t, cmp.Or(err, harness.Expect(a.GetBalance() == funds, "%s has %v", account, a)))
	}
}
