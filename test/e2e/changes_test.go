package e2e

import (
	"cmp"
	"os"
	"regexp"
	"strings"
	"testing"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/internal/lab/rig"
)

func TestADeadFounderIsReplacedForGood(t *testing.T) {
	slow(t)
	c := start(t, rig.Options{Spares: 1})
	stop := c.keepBetting()
	c.mustRefuse("node drain north-1", "add one first")
	c.fault("wipe", "north-1")
	c.operate("node add north-3")
	c.operate("node remove north-1")
	c.operate("node remove north-1") // As after an interruption.
	c.mustRefuse("node remove north-9", "no node north-9")
	c.operate("status", "5 of 5 nodes answer", "north-3")
	c.learnMembers()
	north := strings.Join(c.nodes("north"), " ")
	must(t, expect(north == "north-2 north-3", "clients are told of %s", north))
	stop()

	// The new voters outlast a power cut, and an empty disk learns of them.
	c.fault("kill", "north", "south", "witness")
	c.fault("wipe", "north-2")
	c.fault("start", "north-2", "north-3", "south", "witness")
	c.recoverAsAsked("north-2")
	c.acceptEverywhere("south-1")
	c.awaitReady("north-2", "south", "witness")

	// With north-1 still a voter, this would leave no majority.
	c.awaitEveryCopy()
	c.fault("kill", "south")
	c.acceptEverywhere("north-2")
	c.audit("north")
}

func TestARegionDiesWhileShardsMoveAndTheyMoveBack(t *testing.T) {
	slow(t)
	c := start(t, rig.Options{Spares: 1})
	stop := c.keepBetting()
	c.operate("node add south-3")
	c.fault("pause", "south-3") // It holds up the drain, half done.
	insist(c, func() (*pb.DrainNodeResponse, error) {
		return attempt[pb.DrainNodeResponse](c, "north-1", "NodeService/DrainNode", &pb.DrainNodeRequest{Name: "south-1"})
	})
	_, err := attempt[pb.RemoveNodeResponse](c, "north-1", "NodeService/RemoveNode", &pb.RemoveNodeRequest{Name: "south-1"})
	must(t, refused(err, "failed_precondition", "have left south-1"))
	c.fault("resume", "south-3")
	c.fault("kill", "north")
	c.acceptEverywhere("south-2")
	c.operate("node drain south-1")
	c.fault("start", "north")
	c.operate("node add south-1")
	c.operate("node remove south-3")
	c.awaitHome()
	stop()
	c.audit("north", "south")
	c.operate("actions", "node added", "node drained", "node removed")
}

func TestAnEmptiedRegionOwnsNothingUntilItReturns(t *testing.T) {
	c := start(t, rig.Options{})
	stop := c.keepBetting()
	c.operate("region empty north")
	c.mustRefuse("region empty south", "bring that back first")
	status, err := c.status("north-1")
	must(t, cmp.Or(err, expect(!status.GetReady(), "a load balancer would still send bets to an emptied region")))

	// It is still the other's reserve.
	c.fault("kill", "south")
	c.acceptEverywhere("north-1")
	c.fault("start", "south")
	c.operate("region return north")
	c.awaitHome()
	stop()
	c.audit("north", "south")
}

func TestARestartHandsOverAndLosesNoLease(t *testing.T) {
	c := start(t, rig.Options{})
	stop := c.keepBetting()
	before, err := c.status("north-1")
	must(t, err)

	good, err := os.ReadFile(c.configFile())
	must(t, cmp.Or(err, os.WriteFile(c.configFile(), append([]byte("typo = 1\n"), good...), 0o644)))
	c.mustRefuse("node restart north-1", "has not stopped", "typo")
	must(t, os.WriteFile(c.configFile(), good, 0o644))

	c.operate("node restart north-1 witness")
	after, err := c.status("north-1")
	must(t, cmp.Or(err, expect(after.GetBoot() != before.Boot, "north-1 did not restart")))
	leaving, _, _ := strings.Cut(c.log("north-1"), "msg=restarting")
	_, leaving, _ = strings.Cut(leaving, "msg=stopping")
	must(t, mentions(leaving, `msg="handed over"`))
	stop()
	c.audit("north", "south")
}

func TestARestartLeavesAloneANodeThatCouldNotListenOrOpenItsDisk(t *testing.T) {
	if testing.Short() {
		t.Skip("it starts a cluster of its own")
	}
	c := start(t, rig.Options{})
	before, err := c.status("north-1")
	must(t, err)
	good, err := os.ReadFile(c.configFile())
	must(t, err)
	for _, mistake := range []struct{ key, value, complaint string }{
		{"api_listen", "192.0.2.1:$2", "use an address of this machine"},
		{"api_listen", "0.0.0.0:$2", "plain HTTP"},
		{"api_listen", "127.0.0.2:$2", "changes api_listen"},
		{"peer_listen", "192.0.2.1:$2", "use an address of this machine"},
		{"data_dir", "/dev/null/data", "data_dir"},
	} {
		line := regexp.MustCompile(`(?m)^` + mistake.key + ` = "([^":]*):?(\d*)"`)
		must(t, os.WriteFile(c.configFile(), line.ReplaceAll(good, []byte(mistake.key+` = "`+mistake.value+`"`)), 0o644))
		c.mustRefuse("node restart north-1", "has not stopped", mistake.complaint)
	}
	after, err := c.status("north-1")
	must(t, cmp.Or(err, expect(after.GetBoot() == before.Boot, "north-1 restarted")))
}

func TestARegionMayNotBeStoppedWhileTheWitnessIsDown(t *testing.T) {
	skipIfShort(t)
	c := start(t, rig.Options{})
	c.fault("kill", "witness")
	c.acceptEverywhere("north-1")
	c.mustRefuse("region empty north", "do not stop it", "4 of 4 shards would take no bets")
	c.fault("start", "witness")
	c.awaitEveryCopy()
	c.operate("region empty north", "may be stopped")
}
