package e2e

import (
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/internal/lab/rig"
	"github.com/kestrel-odds/homeward/internal/ops/bootstrap"
	"github.com/kestrel-odds/homeward/test/harness"
)

// North-1 is replaced while it is down, and south-1 is replaced and then wiped. Beside an
// old disk at the witness, the two look just like the founders after a power cut.
func TestReplacedNodesDoNotStartASecondLedger(t *testing.T) {
	slow(t)
	t.Parallel()
	c := newCluster(t, rig.Options{Nodes: 1, Copies: 1, Spares: 1})
	c.launch()
	t.Cleanup(c.finish)
	c.createMarkets()
	c.awaitEveryCopy()
	c.fault("snapshot", "witness")
	c.fault("kill", "north-1")
	for _, change := range []string{"add north-2", "remove north-1", "add south-2", "remove south-1"} {
		c.operate("node " + change)
	}
	c.fault("wipe", "south-1")
	former := slices.Clone(c.members)
	c.learnMembers()
	c.members = append(c.members, former[:2]...)
	bet := c.newBet(derby)
	original := c.place("north-2", bet).Record

	c.fault("kill", "north", "south")
	c.fault("rollback", "witness")
	c.fault("start", "north-1", "south-1", "witness")
	c.awaitStopped("north-1")
	for _, node := range []string{"north-1", "south-1", "witness-1"} {
		_, err := attempt[pb.ResolveBetResponse](c, node, resolveBet, resolveOf(bet))
		must(t, expect(undecided(err), "%s answered a resolve, with error %v", node, err))
	}
	// The nodes cannot tell that they are not the cluster, but the operator's file can.
	c.mustRefuse("recover --without south-1 --yes", "lists north-2 and south-2", "replaced long ago")
	mustRefuseByURL := func(node string) {
		out, err := harness.Homeward(t, "recover", "--without", "south-1", "--yes", "--url", c.node(node).URL, "--token", c.rig.Cluster().OperatorToken)
		if err == nil {
			t.Fatalf("without that file, recover started a second ledger:\n%s", out)
		}
		must(t, mentions(out, "--url cannot show"))
	}
	mustRefuseByURL("south-1")

	// The node that knew better may as well be stopped as erased.
	c.fault("kill", "south-1")
	c.mustRefuse("recover --without south-1 --yes", "lists north-2 and south-2", "replaced long ago")
	mustRefuseByURL("north-1")

	c.fault("start", "south-1", "north-2", "south-2")
	c.mustEqual(c.place("north-2", bet).Record, original)
	c.audit("north-2", "south-2")
}

// The operator's file is as old as the former voters, and the witness's disk has been put back to that time. No command
// can tell this from a power cut and one erased disk. So recover must give the operator a time to check, and promise no more.
func TestARecoveryOnOldDisksClaimsOnlyWhatItVerified(t *testing.T) {
	if testing.Short() {
		t.Skip("it replaces two nodes of a cluster of real processes")
	}
	t.Parallel()
	c := newCluster(t, rig.Options{Nodes: 1, Copies: 1, Spares: 1})
	c.launch()
	t.Cleanup(c.finish)
	c.createMarkets()
	kept := c.accept("north-1", derby).Record
	c.awaitEveryCopy()
	oldFile := filepath.Join(t.TempDir(), "cluster.json")
	must(t, bootstrap.SaveSecret(oldFile, c.rig.Cluster()))
	c.fault("snapshot", "witness")
	c.fault("kill", "north-1")
	for _, change := range []string{"add north-2", "remove north-1", "add south-2", "remove south-1"} {
		c.operate("node " + change)
	}
	c.fault("wipe", "south-1")
	former := slices.Clone(c.members)
	c.learnMembers()
	c.members = append(c.members, former[:2]...)
	forgotten := c.accept("north-2", derby).Record
	c.fault("kill", "north", "south")
	c.fault("rollback", "witness")
	c.fault("start", "north-1", "south-1", "witness")

	var out string
	await(t, "recover to ask", func() error {
		out, _ = harness.Homeward(t, "recover", "--without", "south-1", "--cluster", oldFile)
		return mentions(out, "these disks are old", "not confirmed")
	})
	_, table, _ := strings.Cut(out, "VERIFIED THROUGH")
	_, row, _ := strings.Cut(table, shardOf(derby).String())
	through, err := time.Parse("2006-01-02 15:04:05.000", strings.TrimSpace(strings.Split(row, " UTC")[0]))
	must(t, expect(strings.Count(table, " UTC") == len(markets), "not every shard has a time of its own:\n%s", out))
	must(t, err)
	if through.Before(kept.DecidedAt.AsTime().Truncate(time.Millisecond)) || !through.Before(forgotten.DecidedAt.AsTime()) {
		t.Errorf("the disks have a bet of %v and lack one of %v, but are verified through %v", kept.DecidedAt.AsTime(), forgotten.DecidedAt.AsTime(), through)
	}
	if claim := regexp.MustCompile(`(?i)(no answered bet|nothing) is lost|loses no|hold every`).FindString(out); claim != "" {
		t.Errorf("it claims %q:\n%s", claim, out)
	}
}

func TestAPowerCutAndAnEmptyDiskWaitForAnOperator(t *testing.T) {
	c := start(t, rig.Options{})
	stop := c.keepBetting()
	c.acceptEverywhere("north-1")
	c.fault("kill", "north", "south", "witness")
	c.fault("wipe", "north-1")
	c.fault("start", "north", "south", "witness")

	c.recoverAsAsked("north-1")
	c.acceptEverywhere("north-1")
	stop()
	c.audit("north", "south")
}

// Placement no longer wants south-1, but it votes until its shards have moved. The status
// must not hide its replicas, or recover would neither count them nor give them up.
func TestRecoverSeesTheVotersOnADrainingNode(t *testing.T) {
	c := start(t, rig.Options{Spares: 1})
	c.acceptEverywhere("north-1")
	c.operate("node add south-3")
	c.awaitEveryCopy()
	c.fault("kill", "south-3") // It holds up the drain.
	insist(c, func() (*pb.DrainNodeResponse, error) {
		return attempt[pb.DrainNodeResponse](c, "north-1", "NodeService/DrainNode", &pb.DrainNodeRequest{Name: "south-1"})
	})
	c.fault("kill", "north", "south", "witness")
	c.fault("wipe", "south-1")
	c.fault("start", "north", "south", "witness")

	await(t, "the status to ask for an operator", func() error {
		out, _ := harness.Homeward(t, on(c.options.Dir, "status")...) // It fails until some node is up.
		return mentions(out, "6 of 6 nodes answer", "run homeward recover --without south-1\n")
	})
	c.operate("recover --yes --without south-1", "Most of each shard's voters still have their data", "4 of 4 shards take bets")
	c.acceptEverywhere("north-1")
	c.audit("north")
}

// All three replicas that hold a bet are lost. The witness was in touch, so it has the
// longest log, but it skipped the bet itself and cannot give it to anyone.
func TestRecoverRefusesToLoseABetAndSalvageGoesOn(t *testing.T) {
	slow(t)
	c := start(t, rig.Options{})
	kept := c.accept("north-1", derby).Record
	c.audit("south")
	c.fault("cut", "north:south-2")
	c.fault("cut", "witness:south-2") // Or the log would go round that way,
	c.fault("cut", "south-1:south-2") // or this.
	behind := c.awaitReplica("south-2", derby, "to miss its owner", func(r *pb.Replica) bool { return r.Role == pb.Role_ROLE_OWNERLESS })
	// A bet that was sent by a detour would wait in a cut link, and arrive when that is healed.
	for _, node := range []string{"witness-1", "south-1", "north-1"} {
		c.awaitPath(node, "south-2", none)
	}
	lost := c.newBet(derby)
	c.place("north-1", lost)
	c.awaitReplica("witness-1", derby, "to forget the bet", func(r *pb.Replica) bool { return r.Base > behind.Last })
	c.fault("kill", "north")
	c.fault("wipe", "south-1")
	c.fault("heal", "witness:south-2")
	c.fault("heal", "south-1:south-2")
	c.fault("start", "south-1")
	c.awaitFound("south-1", "empty")

	c.mustRefuse("recover --without north --without south-1 --yes", "may give up acknowledged bets", "3 of its 5 voters are lost", "no sound voter has them", "homeward salvage")
	c.mustRefuse("status", "0 of 4 shards take bets", "homeward salvage --without north")
	c.salvage("north,south-1")

	c.shown = []*pb.Record{kept}
	if r := c.resolve("south-2", lost); r.Outcome != pb.Outcome_OUTCOME_ABORTED {
		t.Fatalf("the bet was never in danger: %v", r)
	}
	c.acceptEverywhere("south-1")
	c.audit("south")
}

// South goes on without North, and then North without South. Neither knows of the other.
func TestASalvageSharesNoEpochWithARecoveryThatItKnowsNothingOf(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes several recoveries")
	}
	c := startSmall(t, rig.Options{Nodes: 1, Copies: 1})
	recoverWithoutNorth := func() {
		c.fault("kill", "north", "south", "witness")
		c.fault("start", "south", "witness")
		c.awaitRefusal("south-1", derby, "unavailable")
		c.operate("recover --without north --yes", "4 of 4 shards take bets")
	}
	recoverWithoutNorth()
	c.fault("start", "north")
	c.awaitReplica("north-1", derby, "to own "+derby+" again", (*pb.Replica).GetRedundant)
	c.awaitEveryCopy()

	recoverWithoutNorth()
	givenUp := c.accept("south-1", derby).Record
	backup := t.TempDir()
	c.operate("backup "+backup, "It holds every record")

	c.fault("kill", "south")
	c.fault("wipe", "witness")
	c.fault("start", "north", "witness")
	c.awaitFound("witness", "empty")
	c.awaitRefusal("north-1", derby, "unavailable")
	c.salvage("south,witness")
	bet := c.newBet(derby)
	original := c.place("north-1", bet).Record
	if original.Epoch == givenUp.Epoch {
		t.Fatalf("epoch %d has had two owners", original.Epoch)
	}
	c.mustRefuse("backup "+backup, "cannot be continued")

	c.fault("start", "south")
	c.emptyAsAsked("south-1")
	c.awaitEveryCopy()
	c.fault("kill", "north")
	c.mustEqual(c.resolve("south-1", bet), original)
}

// startSmall is start for a shape in which a node may keep no replica of some shard.
func startSmall(t *testing.T, o rig.Options) *cluster {
	t.Parallel()
	c := newCluster(t, o)
	c.launch()
	t.Cleanup(c.finish)
	c.createMarkets()
	c.awaitEveryCopy()
	return c
}

func TestOldDisksInEverySiteWaitForASalvage(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes a cluster through a rollback and a recovery")
	}
	c := start(t, rig.Options{})
	kept := c.accept("north-1", derby).Record
	c.audit("north", "south")
	c.fault("snapshot", "north", "south")
	copied := c.currentReplica("north-1", derby)
	c.accept("north-1", derby)
	c.awaitReplica("witness-1", derby, "to forget the bet", func(r *pb.Replica) bool { return r.Base > copied.Last })
	// The witness says so before it has written that, but acknowledges only afterwards.
	c.awaitReplica("north-1", derby, "to hear that the witness has synced", func(r *pb.Replica) bool {
		return slices.ContainsFunc(r.Followers, func(f *pb.Follower) bool { return f.Node == "witness-1" && f.Synced > copied.Last })
	})
	c.fault("kill", "north", "south", "witness")
	c.fault("rollback", "north", "south")
	c.fault("start", "north", "south", "witness")

	await(t, "the status to own up", func() error {
		out, _ := harness.Homeward(t, on(c.options.Dir, "status")...) // It fails while a shard has no owner.
		return mentions(out, "Are bets safe? No", "run homeward salvage.")
	})
	c.salvage("")
	c.shown = []*pb.Record{kept}
	c.acceptEverywhere("south-1")
	c.audit("north", "south")
}

// awaitAsked waits until the status says that only an operator can start the shards again.
func (c *cluster) awaitAsked(without string) {
	c.t.Helper()
	await(c.t, "the status to ask for an operator", func() error {
		out, _ := harness.Homeward(c.t, on(c.options.Dir, "status")...) // It fails until some node is up.
		return mentions(out, "0 of 4 shards take bets", "Run homeward recover --without "+without+".")
	})
}

// awaitStopped waits until a node has found that its shards need an operator.
func (c *cluster) awaitStopped(node string) {
	c.t.Helper()
	c.awaitReplica(node, derby, "to ask for an operator", func(r *pb.Replica) bool { return r.Cure != pb.Cure_CURE_UNSPECIFIED })
}

// recoverAsAsked runs the recovery that the status asks for, which must be free of risk.
func (c *cluster) recoverAsAsked(without string) {
	c.t.Helper()
	c.awaitAsked(without)
	c.operate("recover --yes --without "+without, "Most of each shard's voters still have their data", "4 of 4 shards take bets")
}

func (c *cluster) awaitEveryCopy() {
	c.t.Helper()
	await(c.t, "every copy", func() error {
		out, _ := harness.Homeward(c.t, on(c.options.Dir, "status")...) // It fails while a shard has no owner.
		return mentions(out, "4 have every copy")
	})
}

// South-1 has been drained, and comes back on an old disk, out of its peers' reach. If the status showed every
// copy, the witness's disk could go bad next, and the founders could start a second ledger.
func TestADrainedNodesOldDiskCountsUntilItHasRetired(t *testing.T) {
	skipIfShort(t)
	c := startSmall(t, rig.Options{Nodes: 1, Copies: 1, Spares: 1})
	c.fault("snapshot", "south-1")
	c.operate("node add south-2")
	c.operate("node drain south-1")
	c.learnMembers()
	c.awaitEveryCopy()

	c.fault("rollback", "south-1")
	c.fault("cut", "south-1")
	c.fault("start", "south-1")
	c.awaitStatus("south-1", "to answer", func(s *pb.GetStatusResponse) bool { return s.GetDisk().GetVerified() })
	await(t, "the status to count that disk", func() error {
		out, _ := harness.Homeward(t, on(c.options.Dir, "status")...)
		return mentions(out, "4 of 4 nodes answer", "4 of 4 shards take bets, and 0 have every copy")
	})
	c.fault("heal", "south-1")
	c.awaitEveryCopy()
}

// North-2 has replaced north-1, which still runs. Both voters in the regions then lose their disks.
func TestASalvageGoesOnFromTheLogOfADrainedNode(t *testing.T) {
	skipIfShort(t)
	c := startSmall(t, rig.Options{Nodes: 1, Copies: 1, Spares: 1})
	bet := c.newBet(derby)
	original := c.place("north-1", bet).Record
	c.acceptEverywhere("north-1")
	before := t.TempDir()
	c.operate("backup "+before, "It holds every record")
	c.operate("node add north-2")
	c.operate("node drain north-1")
	c.learnMembers()
	c.awaitEveryCopy()

	c.fault("kill", "north-2", "south-1")
	c.fault("wipe", "north-2", "south-1")
	c.fault("start", "north-2", "south-1")
	await(t, "the status to own up", func() error {
		out, _ := harness.Homeward(t, on(c.options.Dir, "status")...) // It fails while a shard has no owner.
		return mentions(out, "4 of 4 nodes answer", "0 of 4 shards take bets", "run homeward salvage --without north-2,south-1.")
	})
	c.mustRefuse("recover --without north-2,south-1 --yes", "2 of its 3 voters are lost", "homeward salvage")
	c.salvage("north-2,south-1")

	c.mustEqual(c.place("south-1", bet).Record, original)
	c.acceptEverywhere("north-2")
	c.operate("node drain north-1") // It waits for the shards to leave again.
	c.awaitEveryCopy()
	c.audit("north-2", "south-1")
	c.operate("backup "+before, "It holds every record")
	c.operate("backup --verify " + before)
}
