package e2e

import (
	"errors"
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

// North has never heard of the token, and says so when it is asked for its status.
func TestATokenThatIsNewerThanACutSuspendsEverything(t *testing.T) {
	if testing.Short() {
		t.Skip("it starts a cluster of its own")
	}
	c := start(t, rig.Options{})
	c.fault("cut", "north")
	c.acceptEverywhere("south-1")
	words := strings.Fields(c.operate("token create desk --role trading"))
	contacts := []string{"--url", c.node("north-1").URL, "--url", c.node("south-1").URL}
	succeeds(t, append([]string{"market", "suspend", "--all", "--token", words[len(words)-1]}, contacts...))

	wallet, err := client.New(client.Cluster{Token: words[len(words)-1], Nodes: []client.Node{{URL: contacts[1]}, {URL: contacts[3]}}}, client.Options{})
	must(t, err)
	defer wallet.Close()
	await(t, "the SDK to warm up", func() error {
		err := wallet.Warm(t.Context())
		if errors.Is(err, client.ErrDenied) {
			t.Fatal(err)
		}
		return err
	})
}

func TestTradersSuspendEverythingInTheirOwnNames(t *testing.T) {
	c := start(t, rig.Options{})
	secretOf := func(name string) string {
		words := strings.Fields(c.operate("token create " + name + " --role trading"))
		return words[len(words)-1]
	}
	desk, risk := secretOf("desk"), secretOf("risk")
	// shows ignores how the output's columns are padded.
	shows := func(line string, phrases ...string) {
		t.Helper()
		must(t, mentions(strings.Join(strings.Fields(c.operate(line)), " "), phrases...))
	}
	c.operate("market create south.oaks south.plate --token " + desk)
	shows("market suspend south.oaks --request-id goal --token "+desk, "asked by desk")
	shows("market suspend south.oaks --request-id goal --token "+risk, "asked by desk")
	c.operate("market suspend --all --halt storm --token " + risk)

	// The halt and the names are on the disks, and not only in the owners' memory.
	c.fault("kill", "south")
	shows("market list --token "+risk, "0 open", "south.oaks suspended 3", "south.plate suspended (halt) 2")
	c.mustRefuse("status", "are halted", "market reopen --all --halt storm")
	c.mustRefuse("market reopen --all", "risk", "--halt storm")
	c.operate("market reopen --all --halt storm --token " + desk)
	shows("market list --status suspended", "south.oaks", "0 open, 1 suspended")
	c.operate("market read south.plate", "create the market, by desk", "is open, at version 3")

	exported := c.operate("export --format csv", ",desk,,change,")
	must(t, expect(!strings.Contains(exported, desk) && !strings.Contains(exported, risk), "the export holds a secret"))
	must(t, expect(!strings.Contains(exported, "storm"), "the export has a halt among its records"))
	out := filepath.Join(t.TempDir(), "records.json")
	c.operate("export --out " + out)
	halts, err := os.ReadFile(out + ".halts")
	must(t, errors.Join(err, mentions(string(halts), `"halt":"storm"`, `"askedBy":"risk"`, `"resume":true`, `"askedBy":"desk"`)))
}

// North is cut off from the other sites, though not from its clients. South owns every shard.
func TestEverythingIsSuspendedWhileNorthIsCutOff(t *testing.T) {
	if testing.Short() {
		t.Skip("it starts a cluster of its own")
	}
	c := start(t, rig.Options{})
	c.fault("cut", "north")
	c.acceptEverywhere("south-1")
	for _, node := range []string{"north-1", "north-2"} {
		await(t, node+" to know that it reaches no owner", func() error {
			status, err := c.status(node)
			return expect(err == nil && !status.Ready, "it says %v, %v", status, err)
		})
	}
	c.operate("market suspend --all")
	for _, market := range markets {
		got := c.place("south-1", c.newBet(market)).Record
		must(t, expect(got.Reason == pb.Reason_REASON_MARKET_SUSPENDED, "a bet got %v", got))
	}
}

// Two reopens, of a trader's suspension and of a market that is only halted, are held up in a node that has stalled.
func TestADelayedReopenCannotUndoSuspendAll(t *testing.T) {
	if testing.Short() {
		t.Skip("it starts a cluster of its own")
	}
	c := start(t, rig.Options{})
	c.operate("market suspend --all")
	c.setStatus("north-1", markets[0], "goal", pb.MarketStatus_MARKET_STATUS_SUSPENDED, 0)
	versions := map[string]uint64{}
	for _, market := range markets[:2] {
		versions[market] = c.ownerRead("north-1", market).Version
	}

	c.fault("pause", "south-2")
	var answers []func() (*pb.SetMarketStatusResponse, error)
	for market, version := range versions {
		reopen := &pb.SetMarketStatusRequest{Market: market, RequestId: "play-on", Status: pb.MarketStatus_MARKET_STATUS_OPEN, MarketVersion: version}
		answers = append(answers, inBackground[pb.SetMarketStatusResponse](c, "south-2", setStatus, reopen))
	}
	c.operate("market suspend --all")
	c.fault("resume", "south-2")
	for _, answer := range answers {
		_, _ = answer() // It may be undecided, so it is sent again below.
	}

	for market, version := range versions {
		reopen := c.setStatus("north-1", market, "play-on", pb.MarketStatus_MARKET_STATUS_OPEN, version)
		bet := c.place("north-1", c.newBet(market)).Record
		must(t, expect(bet.Reason == pb.Reason_REASON_MARKET_SUSPENDED && reopen.Reason == pb.Reason_REASON_VERSION_CHANGED, "the reopen got %v, and then a bet got %v", reopen, bet))
	}
}

// endHalt ends the one halt that is in force, by the command that the list of halts gives.
func (c *cluster) endHalt() {
	c.t.Helper()
	list, _ := harness.Homeward(c.t, on(c.options.Dir, "market reopen --all")...) // It fails, having reopened nothing.
	commands := regexp.MustCompile(`market reopen --all --halt \S+`).FindAllString(list, -1)
	if len(commands) != 1 {
		c.t.Fatalf("the halts are: %s", list)
	}
	c.operate(commands[0], "ended halt")
}
