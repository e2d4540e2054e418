package e2e

import (
	"strings"
	"testing"
	"time"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/internal/lab/rig"
)

// The owner cannot hear South and may not use the witness in its place. It
// therefore commits the bet, and is held just short of the reply until it dies.
func TestOwnerDiesAfterCommitAndBeforeReply(t *testing.T) {
	c := start(t, rig.Options{StandInAfter: "never"})
	before := c.accept("north-1", derby).Record
	c.fault("cut", "south>north", "south>witness") // Nor by way of the witness.
	cutAt, bet := time.Now(), c.newBet(derby)
	first := inBackground[pb.PlaceBetResponse](c, "north-1", placeBet, bet)
	owner := c.awaitReplica("north-1", derby, "to commit the bet and not release it", func(r *pb.Replica) bool {
		// A status from before the cut may show the first bet between its commit and its release.
		return time.Since(cutAt) > 300*time.Millisecond && r.Role == pb.Role_ROLE_OWNING && r.Committed > r.Released
	})
	c.fault("kill", "north-1")
	diedAt := time.Now()
	c.heal()

	got := c.place("south-1", bet).Record
	if got.Outcome != pb.Outcome_OUTCOME_ACCEPTED || got.Position != before.Position+1 || got.Epoch != owner.Epoch || got.DecidedAt.AsTime().After(diedAt) {
		t.Fatalf("the retry got %v, not what the dead owner decided in epoch %d", got, owner.Epoch)
	}
	if now := c.ownerRead("south-1", derby); now.Epoch <= owner.Epoch || now.Escrow != before.Liability+got.Liability {
		t.Fatalf("want a new owner and one charge, got %v", now)
	}
	c.fault("start", "north-1")
	if answer, err := first(); !undecided(err) {
		t.Fatalf("the first attempt was answered after all: %v, %v", answer, err)
	}
	c.audit("north", "south")
}

func TestRetryAfterTheLossOfARegionGetsTheOriginalRecord(t *testing.T) {
	c := start(t, rig.Options{})
	bet := c.newBet(derby)
	original := c.place("north-1", bet).Record
	c.fault("kill", "north")
	if next := c.accept("south-1", derby); next.Record.Epoch <= original.Epoch || strings.Join(next.DurableIn, " ") != "south witness" {
		t.Fatalf("South has not taken over: %v", next)
	}
	c.mustEqual(c.place("south-2", bet).Record, original)
	c.mustEqual(c.resolve("south-1", bet), original)
	c.audit("south")
}

func TestResolveOvertakesItsBet(t *testing.T) {
	c := start(t, rig.Options{})
	c.fault("pause", "north")
	bet := c.newBet(derby)
	overtaken := inBackground[pb.PlaceBetResponse](c, "north-1", placeBet, bet)
	aborted := c.resolve("south-1", bet)
	if aborted.Outcome != pb.Outcome_OUTCOME_ABORTED {
		t.Fatalf("the resolve got %v", aborted)
	}
	c.fault("resume", "north")
	if answer, err := overtaken(); !undecided(err) {
		must(t, err)
		c.mustEqual(answer.Record, aborted)
	}
	c.awaitHome()
	c.fault("kill", "south") // Only North, which never saw the resolve arrive, is left to remember it.
	c.accept("north-1", derby)
	c.mustEqual(c.place("north-1", bet).Record, aborted)
	c.audit("north")
}

// The old owner wakes with a bet in its log and requests in its sockets, and is
// cut off so that nobody can tell it what happened meanwhile.
func TestPausedOwnerWakes(t *testing.T) {
	c := start(t, rig.Options{Lease: 4 * time.Second}) // Long enough to slip in a bet after the cut.
	before := c.accept("north-1", derby).Record
	c.fault("cut", "north-1")
	doomed := c.newBet(derby)
	writes := []func() (*pb.PlaceBetResponse, error){inBackground[pb.PlaceBetResponse](c, "north-1", placeBet, doomed)}
	c.awaitReplica("north-1", derby, "to decide a bet that nobody else hears of", func(r *pb.Replica) bool {
		return r.Role == pb.Role_ROLE_OWNING && r.Last > r.Committed
	})
	c.fault("pause", "north-1")

	if rival := c.accept("south-1", derby).Record; rival.Position != before.Position+1 || rival.Epoch <= before.Epoch {
		t.Fatalf("no new owner took the position of the old owner's bet: %v", rival)
	}
	aborted := c.resolve("south-1", doomed)
	if aborted.Outcome != pb.Outcome_OUTCOME_ABORTED {
		t.Fatalf("the old owner's bet got out: %v", aborted)
	}
	var reads []func() (*pb.ReadMarketResponse, error)
	for range 5 {
		writes = append(writes, inBackground[pb.PlaceBetResponse](c, "north-1", placeBet, c.newBet(derby)))
		reads = append(reads, inBackground[pb.ReadMarketResponse](c, "north-1", readMarket, &pb.ReadMarketRequest{Market: derby}))
	}
	c.fault("resume", "north-1")
	for _, write := range writes {
		_, err := write()
		must(t, refused(err, "unavailable"))
	}
	for _, read := range reads {
		_, err := read()
		must(t, refused(err, "unavailable"))
	}
	if record, err := c.lookUp("north-1", doomed); err == nil {
		t.Fatalf("the old owner shows its own write: %v", record)
	}
	c.heal()
	c.mustEqual(c.place("north-1", doomed).Record, aborted)
	c.audit("north", "south")
}

func TestBetsGoOnWithoutTheWitness(t *testing.T) {
	c := start(t, rig.Options{})
	c.fault("kill", "witness")
	for i, market := range markets {
		c.awaitReplica(founders[i], market, "to miss the witness", func(r *pb.Replica) bool { return !r.Redundant })
		for _, node := range founders {
			if answer := c.accept(node, market); strings.Join(answer.DurableIn, " ") != "north south" {
				t.Fatalf("with no witness, a bet is durable in %v", answer.DurableIn)
			}
		}
	}
	c.fault("start", "witness")
	c.awaitHome()
	c.audit("north", "south")
}

func TestEveryProcessIsKilledAndRestarted(t *testing.T) {
	c := start(t, rig.Options{})
	for range 2 {
		stop := c.keepBetting()
		c.acceptEverywhere("south-1")
		before := c.ownerRead("north-1", derby)
		c.fault("kill", "north", "south", "witness")
		c.fault("start", "north", "south", "witness")
		if after := c.accept("south-2", derby).Record; after.Epoch <= before.Epoch {
			t.Fatalf("epoch %d outlived the restart: %v", before.Epoch, after)
		}
		stop()
		c.audit("north", "south")
	}
}

func TestSuspensionHoldsAcrossFailover(t *testing.T) {
	c := start(t, rig.Options{})
	suspension := c.setStatus("north-1", derby, "goal", pb.MarketStatus_MARKET_STATUS_SUSPENDED, 0)
	c.fault("kill", "north")
	late := c.newBet(derby)
	rejection := c.place("south-1", late).Record
	if rejection.Reason != pb.Reason_REASON_MARKET_SUSPENDED || rejection.Epoch <= suspension.Epoch {
		t.Fatalf("after %v, a bet got %v", suspension, rejection)
	}
	c.setStatus("south-2", derby, "kick-off", pb.MarketStatus_MARKET_STATUS_OPEN, suspension.Version)
	c.mustEqual(c.setStatus("south-2", derby, "goal", pb.MarketStatus_MARKET_STATUS_SUSPENDED, 0), suspension)
	c.mustEqual(c.place("south-2", late).Record, rejection)
	c.accept("south-1", derby) // The retried suspension has not undone the reopening.
	c.audit("south")
}
