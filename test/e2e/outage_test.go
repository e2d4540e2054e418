package e2e

import (
	"cmp"
	"slices"
	"strings"
	"testing"
	"time"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/internal/core/shard"
	"github.com/kestrel-odds/homeward/internal/lab/rig"
	"github.com/kestrel-odds/homeward/internal/server/config"
)

func TestNeverStandingInWaitsForTheDeadRegion(t *testing.T) {
	c := start(t, rig.Options{StandInAfter: "never"})
	c.acceptEverywhere("north-1")
	c.fault("kill", "north")
	// One shard has lost its owner, and the other has kept it. Each refusal takes two
	// leases to come, so an owner that gave up waiting would show in the epoch.
	for _, market := range []string{derby, markets[2]} {
		c.awaitRefusal("south-1", market, "unavailable", "waiting for north", "stand_in_after is never")
		before, err := c.replica("south-1", market)
		must(t, err)
		for range 2 {
			_, err := c.tryPlace("south-1", c.newBet(market))
			must(t, expect(undecided(err), "without North, a bet got error %v", err))
		}
		after, err := c.replica("south-1", market)
		must(t, cmp.Or(err, expect(after.GetEpoch() == before.Epoch, "the epoch churned from %v to %v", before, after)))
	}
	c.fault("start", "north")
	for _, market := range markets {
		if answer := c.accept("south-1", market); strings.Join(answer.DurableIn, " ") != "north south" {
			t.Fatalf("a bet is durable in %v", answer.DurableIn)
		}
	}
	c.audit("north", "south")
}

func TestWitnessWarnsAndThenRefusesAtItsBudget(t *testing.T) {
	const warning = "the witness is filling up"
	c := start(t, rig.Options{})
	c.restart(func(cfg *config.Config) { cfg.WitnessBudget = 16 << 10 })
	c.fault("kill", "north")
	await(t, "the witness to warn", func() error {
		c.acceptEverywhere("south-1")
		return mentions(c.log("witness-1"), warning)
	})
	c.accept("south-1", derby) // The warning left time to act.
	stop := c.keepBetting()
	c.awaitRefusal("south-1", derby, "resource_exhausted", "witness-1 has spent its disk budget", "raise witness_budget")
	c.setStatus("south-1", derby, "still-possible", pb.MarketStatus_MARKET_STATUS_OPEN, 1)

	c.fault("start", "north")
	c.acceptEverywhere("south-1")
	stop()
	c.audit("north", "south")
}

func TestThreeWitnessesBearARestartWhileARegionIsDead(t *testing.T) {
	c := start(t, rig.Options{Witnesses: 3})
	stop := c.keepBetting()
	c.loseNorthThenKillASouthNode()
	c.acceptEverywhere("south-2")
	c.fault("start", "south-1")
	c.acceptEverywhere("south-1")
	stop()
	c.audit("south")
}

func TestOneWitnessWaitsForTheDeadRegionAfterARestart(t *testing.T) {
	c := start(t, rig.Options{})
	stop := c.keepBetting()
	c.loseNorthThenKillASouthNode()
	c.fault("start", "south-1")
	c.awaitRefusal("south-2", derby, "unavailable", "silent: north-1, north-2", "not yet vouched for: south-1")
	c.fault("start", "north")
	c.acceptEverywhere("south-2")
	stop()
	c.audit("north", "south")
}

func TestRecoverWithoutTheDeadRegion(t *testing.T) {
	slow(t)
	c := start(t, rig.Options{})
	stop := c.keepBetting()
	c.loseNorthThenKillASouthNode()
	c.fault("start", "south-1")
	c.awaitRefusal("south-2", derby, "unavailable", "silent: north-1, north-2")
	c.mustRefuse("status", "0 of 4 shards take bets", "run homeward recover --without north. That keeps every answered bet")
	c.mustRefuse("recover --without north --without south-2 --yes", "south-2 still answers", "nothing was changed")
	c.mustRefuse("recover --without north", "Most of each shard's voters still have their data", "verified through", "put back to an earlier copy", "not confirmed")
	c.awaitRefusal("south-2", derby, "unavailable", "silent: north-1, north-2")

	c.operate("recover --without north --yes", "4 of 4 shards take bets")
	c.acceptEverywhere("south-1")
	stop()
	c.fault("start", "north")
	c.audit("north", "south")
}

// Unless the machine is busy, every owner still claims to be well when recover first looks. In cmd/homeward,
// TestRecoverDoesNotBelieveAnOwnerUntilItsLeaseHasRunOut makes sure of that.
func TestRecoverOutlastsOwnersThatHaveLostTheirMajority(t *testing.T) {
	slow(t)
	c := start(t, rig.Options{Lease: 8 * time.Second})
	c.acceptEverywhere("south-1")
	c.fault("kill", "witness", "north-2", "south-2")
	c.fault("start", "south-2")
	c.awaitReplica("south-2", derby, "to be back", func(*pb.Replica) bool { return true })
	c.operate("recover --without witness --without north-2 --yes", "remaining nodes agreed", "4 of 4 shards take bets")
	c.acceptEverywhere("south-1")
	c.audit("north-1", "south")
}

func TestSalvageWhenMostDisksAreKnownToBeLost(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes ten seconds")
	}
	c := start(t, rig.Options{})
	c.acceptEverywhere("north-1")
	c.audit("south") // Only what has reached South can outlive this.
	c.fault("wipe", "north", "witness")
	c.fault("start", "north", "witness")
	c.awaitFound("witness", "empty")
	// A second boot finds the new disk intact, and must still know it for a new one.
	c.fault("kill", "witness")
	c.fault("start", "witness")
	c.awaitRefusal("south-1", derby, "unavailable", "lost their data: north-1, north-2, witness-1")

	c.mustRefuse("recover --without north --without witness --yes", "3 of its 5 voters are lost", "homeward salvage", "nothing was changed")
	c.salvage("north,witness")
	c.acceptEverywhere("north-1")
	c.audit("north", "south")
}

func TestRegionsThatAreApartStayReadyAndCanBeBackedUp(t *testing.T) {
	c := start(t, rig.Options{})
	c.awaitHome()
	c.acceptEverywhere("north-1")
	c.fault("cut", "north:south")
	c.operate("backup "+t.TempDir(), "It holds every record")
	time.Sleep(shard.MaxWait + time.Second) // That outlasts a node's patience with a silent owner.
	for _, node := range c.nodes("north", "south") {
		await(t, node+" to be ready without the other region", func() error {
			status, err := c.status(node)
			return cmp.Or(err, expect(status.GetReady(), "it says %v", status))
		})
	}
}

// The backup begins in North, whose nodes still answer it but reach no owner.
func TestABackupLeavesARegionThatIsCutOff(t *testing.T) {
	if testing.Short() {
		t.Skip("it waits for North to give up")
	}
	c, folder := start(t, rig.Options{}), t.TempDir()
	c.acceptEverywhere("north-1")
	c.fault("cut", "north:south", "north:witness")
	c.operate("backup "+folder, "Trying another node", "cannot read shard", "It holds every record")
	succeeds(t, []string{"backup", "--verify", folder}, "The backup is good")
}

func TestBetsGoOnThroughCuts(t *testing.T) {
	for name, cuts := range map[string][]string{
		"the regions are apart":   {"north:south"},
		"South cannot hear North": {"north>south"},
		"North is mute":           {"north>south", "north>witness"},
		"North is deaf":           {"south>north", "witness>north"},
	} {
		t.Run(name, func(t *testing.T) {
			c := start(t, rig.Options{})
			stop := c.keepBetting()
			c.acceptEverywhere("north-1")
			c.awaitPath("north-1", "south-1", direct) // A new link is on trial at first, and has a detour too.
			c.fault("cut", cuts...)
			stoodIn := false
			for _, market := range markets {
				// A node that cannot reach the owner cannot answer, so try both regions, as a client does.
				bet, via := c.newBet(market), []string{"north-1", "south-1"}
				answer := insist(c, func() (*pb.PlaceBetResponse, error) {
					slices.Reverse(via)
					return c.tryPlace(via[0], bet)
				})
				must(t, expect(answer.Record.Outcome == pb.Outcome_OUTCOME_ACCEPTED, "a good bet got %v", answer))
				stoodIn = stoodIn || slices.Contains(answer.DurableIn, "witness")
			}
			if !stoodIn {
				// Both regions have every one of those bets. Unless they went round the cut, it was not felt.
				c.awaitPath("north-1", "south-1", roundACut)
			}
			stop()
			c.heal()
			c.audit("north", "south")
		})
	}
}

func direct(p *pb.Peer) bool    { return p.Via == "" && !p.LinkCut }
func none(p *pb.Peer) bool      { return p.Via == "" && !p.Heard }
func roundACut(p *pb.Peer) bool { return p.Via != "" && p.LinkCut }

// awaitPath waits until a node reaches a peer in a certain way.
func (c *cluster) awaitPath(node, peer string, way func(*pb.Peer) bool) {
	c.t.Helper()
	await(c.t, node+" to change its path to "+peer, func() error {
		status, err := c.status(node)
		found := slices.ContainsFunc(status.GetPeers(), func(p *pb.Peer) bool { return p.Node == peer && way(p) })
		return cmp.Or(err, expect(found, "its peers are %v", status.GetPeers()))
	})
}

func (c *cluster) loseNorthThenKillASouthNode() {
	c.t.Helper()
	c.acceptEverywhere("north-1")
	c.fault("kill", "north")
	c.acceptEverywhere("south-1")
	c.fault("kill", "south-1")
}

// awaitRefusal sends new bets until one is refused for the given reason.
func (c *cluster) awaitRefusal(node, market, code string, phrases ...string) {
	c.t.Helper()
	await(c.t, node+" to refuse a bet and say why", func() error {
		_, err := c.tryPlace(node, c.newBet(market))
		return refused(err, code, phrases...)
	})
}
