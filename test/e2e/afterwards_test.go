package e2e

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/client"
	"github.com/kestrel-odds/homeward/internal/lab/rig"
	"github.com/kestrel-odds/homeward/test/harness"
)

// shows is operate, except that it ignores how the output's columns are padded.
func (c *cluster) shows(line string, phrases ...string) {
	c.t.Helper()
	must(c.t, mentions(strings.Join(strings.Fields(c.operate(line)), " "), phrases...))
}

// tokenFlag makes a token, and returns the flag that uses it.
func (c *cluster) tokenFlag(role string) string {
	words := strings.Fields(c.operate("token create " + role + " --role " + role))
	return " --token " + words[len(words)-1]
}

func TestABetsLaterLifeByCommand(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes ten seconds")
	}
	c := start(t, rig.Options{})
	bettor, trader, cashier := c.tokenFlag("bets"), c.tokenFlag("trading"), c.tokenFlag("funds")
	const odds = " --selection 3 --price 250"
	c.operate("market create north.cup.win south.plate --selections 3 --max-liability 100")
	c.shows("bet place north.cup.win ana b:1 --stake 100 --ref acca:7"+odds+bettor, "accepted", "ref acca:7")

	c.shows("bet cancel north.cup.win ana b:1 --request-id b:1"+bettor, "accepted: cancel bet b:1")
	c.shows("bet cancel north.cup.win ana late"+bettor, "rejected (unknown bet)")
	c.shows("bet place north.cup.win ana late --stake 1"+odds, "aborted")

	const release = "bet release north.cup.win ana b:1 --cause cancelled --request-id r1 --amount "
	c.mustRefuse(release+"60"+bettor, "access denied")
	c.shows(release+"60 --via north"+cashier, "accepted: release 60", "remaining 40")
	c.shows(release+"60 --via south"+cashier, "accepted: release 60", "remaining 40")
	c.mustRefuse(release+"10", "already exists")
	c.mustRefuse("bet release north.cup.win ana b:1 --cause void --amount 41 --request-id much", "over release")
	c.mustRefuse("bet release north.cup.win ana b:1 --cause void --amount 1", "nothing was sent", "--request-id")
	c.shows("bet get north.cup.win ana r1 --kind release"+bettor, "release 60 of bet b:1, as cancelled")
	c.shows("bet place north.cup.win ana b2 --stake 60"+odds, "accepted") // The release made room under the cap.

	for range 2 {
		c.shows("market amend north.cup.win --remove-selections 3 --max-stake 50 --request-id a1"+trader, "remove selection 3, largest stake 50", "asked by trading")
	}
	c.mustRefuse("market amend north.cup.win --max-stake 60 --request-id a1", "other terms")
	c.mustRefuse("market amend north.cup.win --selections 4 --market-version 1", "version changed")
	c.shows("bet place north.cup.win bo b3 --stake 5"+odds, "selection removed")
	c.operate("market create north.cup.win north.cup.goals --selections 3 --max-liability 100") // Still safe to repeat.
	c.shows("market list --prefix north.cup.", "stakes up to 50", "without selection 3")

	c.operate("market create north.cup.corners --suspended")
	suspended := c.operate("market suspend --prefix north.cup." + trader)
	must(t, harness.Mentions(suspended, "suspended 3 markets"))
	c.operate("market suspend north.cup.goals")
	c.mustRefuse("market reopen --prefix north.cup."+trader, "nothing was reopened")
	c.shows(regexp.MustCompile(`market reopen --prefix \S+ --suspension \S+`).FindString(suspended)+trader, "reopened north.cup.win", "left north.cup.goals", "left north.cup.corners")
	c.mustRefuse("market close --prefix=", "prefix is empty")
	c.mustRefuse("market suspend --prefix north.cap.", "no market changed")

	c.mustRefuse("market void north.cup.win"+trader, "was not closed")
	c.shows("market void north.cup.win", "released 100 to 2 bets")
	c.shows("market void north.cup.win"+cashier, "released 0 to 0 bets")
	c.shows("market read north.cup.win", "is closed", "escrow 0", "release 40 of bet b:1, as void")
	c.shows("market close --prefix north.cup."+trader, "closed 2 markets")

	payFile := func(total, rows string) string {
		file := filepath.Join(t.TempDir(), "winners.csv")
		must(t, os.WriteFile(file, []byte("Account;Request ID;Amount\r\n"+rows), 0o600))
		return "market payout south.plate --file " + file + " --total " + total + cashier
	}
	c.operate("bet place south.plate 007 b1 --stake 100" + odds)
	c.mustRefuse(payFile("101", "#007;w1;60\r\nhouse;w1;41\r\n"), "nothing was sent", "line 3", "only 100")
	c.mustRefuse(payFile("65", "house;w1;5\r\n7;w1;60\r\n"), "nothing was sent", "line 3", "but 007 has")
	c.shows(payFile("60", "#007;w1;60\r\n"), "paid 60")
	c.mustRefuse(payFile("11", "house;w1;5\r\n#007;w1;6\r\n"), "nothing was sent", "line 3", "has been paid 60")
	c.shows(payFile("95", "#007;w1;60\r\nhouse;w1;35\r\n"), "paid 35", "1 had been made before")
	c.mustRefuse("market void south.plate", "has been paid out")
	c.shows("bet resolve south.plate bo w9 --kind payout"+cashier, "aborted")
	c.mustRefuse("market payout south.plate bo 5 --request-id w9", "aborted")
	c.mustRefuse("market payout south.plate bo 6 --request-id w10", "insufficient escrow")
	c.shows("market read south.plate", "is open", "escrow 5", "95 has been paid out")
}

// Two voids race with a matcher's releases, and the market's region dies under them.
func TestNoBetGetsBackMoreThanItsLiability(t *testing.T) {
	if testing.Short() {
		t.Skip("it starts a cluster of its own")
	}
	t.Parallel()
	const market, bets, stake = "north.final", 5000, 30
	c := harness.Start(t, rig.Options{})
	sdk := c.Client()
	must(t, sdk.CreateMarkets(t.Context(), &client.Market{Id: market, Selections: 2}))
	sendEach := func(request func(account, id string) client.Request, answered func()) error {
		return sdk.SendAll(t.Context(), func(yield func(client.Request) bool) {
			for i := 0; i < bets && yield(request(fmt.Sprint("a", i%100), fmt.Sprint("b", i))); i++ {
			}
		}, func(_ client.Request, r client.Result) error { answered(); return r.Err })
	}
	must(t, sendEach(func(account, id string) client.Request {
		return client.Bet{Market: market, Account: account, RequestID: id, Selection: 1, Side: client.Back, Price: 200, Stake: stake}
	}, func() {}))
	c.AwaitEveryCopy()

	ended, answers := make(chan error), 0
	for range 2 {
		go func() {
			_, err := sdk.VoidMarket(t.Context(), market, nil)
			ended <- err
		}()
	}
	err := sendEach(func(account, id string) client.Request {
		return client.Release{Market: market, Account: account, RequestID: id, BetRequestID: id, Cause: client.Lapsed, Amount: 10}
	}, func() {
		if answers++; answers == 1 {
			c.Fault("kill", "north")
		}
	})
	must(t, errors.Join(err, <-ended, <-ended))

	head, err := sdk.ReadMarket(t.Context(), client.Read{Market: market})
	must(t, err)
	back := map[string]int64{}
	for r, err := range sdk.RecordsBackward(t.Context(), market, head.Position) {
		must(t, err)
		if r.Kind == client.KindRelease && r.Outcome == client.Accepted {
			back[r.BetRequestId] += r.Amount
		}
	}
	for bet, amount := range back {
		must(t, expect(amount == stake, "bet %s got back %d of %d", bet, amount, stake))
	}
	must(t, expect(len(back) == bets && head.Escrow == 0, "%d of %d bets were released, and the escrow is %d", len(back), bets, head.Escrow))

	paid, err := sdk.PayOut(t.Context(), client.Payout{Market: market, Account: "a1", RequestID: "w", Amount: 1})
	must(t, expect(err == nil && paid.Reason == pb.Reason_REASON_INSUFFICIENT_ESCROW, "a payout got %v, %v", paid, err))
	_, err = sdk.ReadMarket(t.Context(), client.Read{Market: market, After: head.Position, Limit: 1})
	must(t, expect(errors.Is(err, client.ErrInvalid), "a read of the payout without AllKinds got %v", err))
}

// It spells the JSON as the pages do.
func TestABetsLaterLifeAsJSON(t *testing.T) {
	if testing.Short() {
		t.Skip("it starts a cluster of its own")
	}
	c := start(t, rig.Options{})
	const (
		ana   = `"market":"south.a.b","account":"ana",`
		amend = `{"market":"south.a.b","marketVersion":2,"removedSelections":[2],"maxStake":0,"requestId":`
	)
	for _, step := range []struct{ method, body, want string }{
		{"MarketService/CreateMarkets", `"markets":[{"id":"south.a.b","selections":2,"status":"MARKET_STATUS_SUSPENDED"}]`, "MARKET_STATUS_SUSPENDED"},
		{"MarketService/SetMarketStatus", `"market":"south.a.b","requestId":"o","status":"MARKET_STATUS_OPEN","marketVersion":1`, "ACCEPTED"},
		{"BetService/PlaceBet", ana + `"requestId":"b","ref":"x:1","marketVersion":2,"notAfter":"2100-01-01T00:00:00Z","bet":{"selection":1,"side":"SIDE_BACK","price":200,"stake":90}`,
			`"marketVersion":"2","kind":"RECORD_KIND_BET","ref":"x:1","notAfter":"2100-01-01T00:00:00Z"`},
		{"BetService/CancelBet", ana + `"requestId":"b","betRequestId":"b"`, `"kind":"RECORD_KIND_CANCEL","betRequestId":"b"`},
		{"BetService/ReleaseBet", ana + `"requestId":"b","betRequestId":"b","cause":"RELEASE_CAUSE_LAPSED","amount":30`, `"amount":"30","remaining":"60"`},
		{"BetService/ResolveRelease", ana + `"requestId":"b"`, `"amount":"30","remaining":"60"`},
		{"MarketService/PayOut", ana + `"requestId":"b","amount":"20"`, `"kind":"RECORD_KIND_PAYOUT","amount":"20"`},
		{"MarketService/ResolveAmendment", `"market":"south.a.b","requestId":"a1"`, "ABORTED"},
		{"MarketService/AmendMarkets", `"amendments":[` + amend + `"a1"},` + amend + `"a2"}]`, `"amendment":{"removedSelections":[2],"maxStake":"0"}`},
		{"MarketService/ReadMarket", `"market":"south.a.b"`, `"version":"3","escrow":"40"`},
	} {
		await(t, step.method+" to be decided", func() error {
			body, err := c.post(t.Context(), "north-1", step.method, c.rig.Cluster().Token, []byte("{"+step.body+"}"))
			return errors.Join(err, mentions(strings.ReplaceAll(string(body), " ", ""), step.want))
		})
	}
}
