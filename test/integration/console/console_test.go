// Package console drives the console in Chromium, on a real cluster under load.
package console

import (
	"net/http"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/client"
	"github.com/kestrel-odds/homeward/internal/lab/load"
	"github.com/kestrel-odds/homeward/internal/lab/rig"
	"github.com/kestrel-odds/homeward/test/harness"
)

func TestMain(m *testing.M) { harness.Main(m) }

var allWell = says{
	"#happened": {"All is well"}, "#bets": {"Yes, and betting goes on"}, "#do": {"Nothing"},
	"#link-north-south": {"up"}, "#link-north-witness": {"up"}, "#link-south-witness": {"up"},
}

// open signs in at a node by the address that `dev` prints.
func open(t *testing.T, c *harness.Cluster, node string) *browser {
	b := newBrowser(t)
	b.do(chromedp.Navigate(c.URL(node) + "/#token=" + c.Token))
	b.await("a healthy cluster", allWell)
	if address := run(b, chromedp.Location()); address != c.URL(node)+"/" {
		t.Errorf("the address bar still holds %s", address)
	}
	return b
}

// homeward runs a command on the cluster, and returns the last word that it printed.
func homeward(t *testing.T, c *harness.Cluster, args ...string) string {
	t.Helper()
	out, err := harness.Homeward(t, append(args, "--dir", c.Dir)...)
	if err != nil {
		t.Fatalf("homeward %v: %v\n%s", args, err, out)
	}
	words := strings.Fields(out)
	return words[len(words)-1]
}

// awaitBets waits until the charts show bets being answered.
func (b *browser) awaitBets(region string) {
	b.t.Helper()
	harness.Await(b.t, "bets entering in "+region, func() error {
		legend := b.text("#rate .legend")
		before, _, found := strings.Cut(legend, " "+region)
		rate, _ := strconv.Atoi(strings.ReplaceAll(before[strings.LastIndex(before, " ")+1:], ",", ""))
		return harness.Expect(found && rate > 0 && strings.Contains(b.text("#latency .legend"), "ms p99"), "the legend is %q", legend)
	})
}

func TestARegionIsLostAndReturns(t *testing.T) {
	c := harness.Start(t, rig.Options{Nodes: 3, Shards: 24, RTT: 35 * time.Millisecond, WitnessRTT: 50 * time.Millisecond})
	c.Load(load.Peak(10 * time.Minute).Scaled(0.01))
	b := open(t, c, "witness-1")
	b.awaitBets("North")
	b.await("every panel", says{
		"#summary": {"7 of 7 nodes answer. 48 of 48 shards take bets, and 48 have every copy."},
		"#markets": {"north.hot"}, "#shards-north li": {"north/0", "north-", "epoch", "lease", " ms", "lag"},
		"#witness": {"witness-1 keeps", ", 0% of its", "GiB", "north/0", "By the votes of"},
	})
	_, err := c.Client().PlaceBet(t.Context(), client.Bet{
		Market: "north.hot", Account: "ana", RequestID: "b1",
		Selection: 2, Side: pb.Side_SIDE_BACK, Price: 250, Stake: 9_007_199_254_740_993, // No float holds it.
	})
	harness.Must(t, err)
	_, err = c.Client().ReleaseBet(t.Context(), client.Release{
		Market: "north.hot", Account: "ana", RequestID: "b1", BetRequestID: "b1", Cause: client.Lapsed, Amount: 2,
	})
	harness.Must(t, err)
	b.look("1-well")

	c.Fault("kill", "north")
	b.await("the loss", says{
		"#happened":   {"North is lost", "South has taken over 24 of its 24 shards", "Silent for"},
		"#bets":       {"Yes, and betting goes on", "No node knows of a lost bet, and all 48 shards take bets", "The witness holds the second copy"},
		"#do":         {"Bring North back", "Restart nothing else", "the witness is full in"},
		"#site-north": {"Lost"}, "#site-witness": {"Standing in on 48 shards"},
		"#link-north-south": {"down"}, "#link-north-witness": {"down"}, "#link-south-witness": {"up"},
		"#shards-north li": {"south-"},
		"#timeline": {
			"north-1, north-2 and north-3 fell silent", "South took over 24 of North's shards", "The witness began to stand in for North",
		},
	})
	b.awaitBets("South")
	b.submit("#market", "north.hot", "#account", "ana", "#request-id", "b2")
	b.await("a bet that was never placed", says{"#record": {"No record yet", "never final"}})
	b.submit("#request-id", "<b>")
	b.await("a malformed key", says{"#record": {"Could not look", "<b>"}})
	b.submit("#request-id", "b1")
	b.await("a bet that North took", says{"#record": {"Bet accepted", "back selection 2 at 2.50", "9,007,199,254,740,993"}})
	b.await("its release", says{"#record": {"Release accepted", "lapsed", "9,007,199,254,740,991"}})
	b.submit("#funded-account", "north.ana")
	b.await("an account that was never opened", says{"#statement": {"No such account"}})
	homeward(t, c, "account", "deposit", "north.ana", "9007199254740993", "--request-id", "card")
	homeward(t, c, "bet", "place", "north.hot", "north.ana", "--selection", "1", "--price", "200", "--stake", "2")
	homeward(t, c, "account", "exclude", "north.ana")
	b.submit("#funded-account", "north.ana")
	b.await("its statement", says{"#statement": {"north.ana is excluded", "9,007,199,254,740,991 minor units", "+9,007,199,254,740,993", "debit", "−2"}})
	b.look("2-lost")

	c.Fault("start", "north")
	b.await("the return", says{"#timeline": {"north-1, north-2 and north-3 started", "The witness ceased to stand in", "shards to North"}})
	b.look("3-returning")
	b.await("the shards to be home", allWell)
	b.await("their owners", says{"#shards-north li": {"north/0 north-"}})
	b.awaitBets("North")
	b.look("4-back")

	b.wantRequestsOnlyTo(c.URL("witness-1"), c.Token)
	for _, n := range c.Nodes {
		if strings.Contains(harness.Log(c.Dir, n.Name), c.Token) {
			t.Errorf("%s logged the token", n.Name)
		}
	}
}

func TestItIsHonestAboutWhatItCannotSee(t *testing.T) {
	c := harness.Start(t, rig.Options{TLS: true})
	b := open(t, c, "south-1")

	c.Fault("cut", "north:south")
	b.await("North, seen through the witness", says{
		"#happened": {"The link from North to South is down"}, "#do": {"Mend the link"},
		"#summary": {"5 of 5 nodes answer. 4 of 4 shards take bets"},
	})
	b.look("5-cut")

	c.Fault("cut", "south")
	b.await("its own isolation", says{
		"#happened": {"south-1 is cut off"}, "#bets": {"Cannot tell from here"}, "#do": {"another site", "north-1"},
		"#site-north": {"Not heard"}, "#link-north-witness": {"unknown"},
	})
	b.look("6-cut-off")

	c.Fault("kill", "south")
	b.await("its own death", says{"#happened": {"south-1 does not answer"}, "#bets": {"Cannot tell from here"}})
	b.look("7-gone")
	b.wantRequestsOnlyTo(c.URL("south-1"), c.Token)

	b.do(chromedp.Click(chromedp.CSS("#do a")))
	b.await("the link to another node", says{"#source": {"north-1"}, "#happened": {"South is lost"}, "#bets": {"all 4 shards take bets"}})

	c.Fault("kill", "north-2")
	b.await("a second failure", says{
		"#bets":    {"Not certain", "New bets on the stopped shards are left undecided"},
		"#summary": {"0 of 4 shards take bets"}, "body": {"4 shards stopped"},
		"#do": {"Bring north-2 and South back now", "Too few voters", "with empty disks"},
	})
	b.look("8-stopped")

	// Two voters of five can elect nobody, whatever is given up. Three can.
	c.Fault("wipe", "north-2")
	c.Fault("start", "north-2")
	b.await("an empty disk", says{"#do": {"Bring South back now", "homeward salvage --without south,north-2", "may give up answered bets"}})
}

func TestMaintenanceIsNotTrouble(t *testing.T) {
	c := harness.Start(t, rig.Options{Nodes: 3})
	b := open(t, c, "north-1")

	homeward(t, c, "region", "empty", "north")
	b.await("an emptied region", says{"#happened": {"North is emptied"}, "#do": {"homeward region return north"}, "#site-north": {"Emptied"}})
	homeward(t, c, "region", "return", "north")
	b.await("its return", allWell)

	homeward(t, c, "node", "drain", "south-3")
	b.await("a drained node", says{"#happened": {"south-3 is drained"}, "#do": {"homeward node remove south-3"}, "#site-south": {"drained"}})
	b.look("9-drained")
	homeward(t, c, "node", "remove", "south-3")
	b.await("its removal", says{"#happened": {"All is well"}, "#site-south": {"2 of 2 up"}})
}

func TestNoTokenShowsNothing(t *testing.T) {
	c := harness.Start(t, rig.Options{})
	for _, n := range c.Nodes {
		for path, want := range map[string]int{"/": http.StatusOK, "/console/view": http.StatusUnauthorized, "/console/view?token=" + c.Token: http.StatusUnauthorized} {
			response, err := http.Get(n.URL + path)
			harness.Must(t, err)
			response.Body.Close()
			if response.StatusCode != want {
				t.Errorf("%s answered %s with %s", n.Name, path, response.Status)
			}
		}
	}
	b := newBrowser(t)
	wantNothing := func(mentions ...string) {
		t.Helper()
		b.await("the sign-in form", says{"#sign-in": append(mentions, "Sign in")})
		if all := run(b, chromedp.Evaluate[string]("document.documentElement.textContent")); strings.Contains(all, "north-") {
			t.Errorf("with no token, the page holds: %s", all)
		}
	}
	b.do(chromedp.Navigate(c.URL("north-1")))
	wantNothing()
	b.submit("#token", "guess")
	wantNothing("Refused")
	b.look("0-sign-in")

	b.submit("#token", homeward(t, c, "token", "create", "wallet", "--role", "bets"))
	wantNothing("Refused", "wallet")

	b.submit("#token", homeward(t, c, "token", "create", "on-call", "--role", "read"))
	b.await("a reader's token", allWell)
	homeward(t, c, "token", "revoke", "on-call")
	wantNothing("Refused")

	b.submit("#token", c.Token)
	b.await("an admin's token", allWell)
	b.do(chromedp.Click(chromedp.CSS("#sign-out")))
	wantNothing()
	b.do(chromedp.Reload())
	wantNothing()
	b.wantRequestsOnlyTo(c.URL("north-1"), c.Token)
}

func TestANodeThatCannotCheckTheTokenIsNotCalledDown(t *testing.T) {
	c := harness.Start(t, rig.Options{})
	c.Fault("kill", "north")
	c.Fault("kill", "south")
	c.Fault("wipe", "witness")
	c.Fault("start", "witness")
	b := newBrowser(t)
	b.do(chromedp.Navigate(c.URL("witness-1") + "/#token=" + c.Token))
	b.await("an empty node", says{"#happened": {"cannot show the cluster", "It is running"}})
}
