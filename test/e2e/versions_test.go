package e2e

import (
	"testing"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/internal/lab/rig"
)

// expectToOutlast suspends a market, and then delivers the reopen of a suspension that has been lost.
func (c *cluster) expectToOutlast(node string, lost *pb.Record) {
	c.t.Helper()
	penalty := c.setStatus(node, lost.Market, "penalty", pb.MarketStatus_MARKET_STATUS_SUSPENDED, 0)
	late := c.setStatus(node, lost.Market, "play-on", pb.MarketStatus_MARKET_STATUS_OPEN, lost.Version)
	must(c.t, expect(late.Reason == pb.Reason_REASON_VERSION_CHANGED, "after %v, the reopen of a lost suspension got %v", penalty, late))
	c.setStatus(node, lost.Market, "saved", pb.MarketStatus_MARKET_STATUS_OPEN, penalty.Version)
	c.accept(node, lost.Market)
}

func TestAMarketThatIsCreatedAgainAfterARestoreReusesNoVersion(t *testing.T) {
	if testing.Short() {
		t.Skip("it starts two clusters of its own")
	}
	const market = "north.after-the-backup"
	create := func(c *cluster) {
		request := &pb.CreateMarketsRequest{Markets: []*pb.Market{{Id: market, Selections: 8}}}
		insist(c, func() (*pb.CreateMarketsResponse, error) {
			return attempt[pb.CreateMarketsResponse](c, "north-1", createMarkets, request)
		})
	}
	old, folder := start(t, rig.Options{}), t.TempDir()
	old.operate("backup "+folder, "Added")
	create(old)
	goal := old.setStatus("north-1", market, "goal", pb.MarketStatus_MARKET_STATUS_SUSPENDED, 0)

	restored := initCluster(t, 2)
	succeeds(t, []string{"restore", folder, "--config", restored.configFile()}, "Restored")
	restored.launch()
	t.Cleanup(restored.finish)
	restored.endHalt()
	create(restored)
	restored.expectToOutlast("south-1", goal)
}

func TestASalvageReusesNoVersion(t *testing.T) {
	if testing.Short() {
		t.Skip("it starts a cluster of its own")
	}
	c := start(t, rig.Options{})
	c.audit("south")
	c.fault("kill", "south")
	goal := c.setStatus("north-1", derby, "goal", pb.MarketStatus_MARKET_STATUS_SUSPENDED, 0)

	c.fault("wipe", "north", "witness")
	c.fault("start", "south", "witness")
	c.awaitFound("south", "intact")
	c.awaitFound("witness", "empty")
	c.awaitRefusal("south-1", derby, "unavailable", "homeward status")
	c.awaitRefusal("south-2", derby, "unavailable", "homeward status")
	c.salvage("north,witness")
	c.expectToOutlast("south-1", goal)
}
