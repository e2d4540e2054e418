package host

import (
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/call"
	"github.com/kestrel-odds/homeward/internal/core/peers"
	"github.com/kestrel-odds/homeward/internal/core/schema"
	"github.com/kestrel-odds/homeward/internal/lab/knownissue"
	"github.com/kestrel-odds/homeward/internal/storage/files/memfs"
	"github.com/kestrel-odds/homeward/internal/storage/index"
)

// The disks are full, as equal disks all are at once. A trading token then sends changes of status that
// change nothing: to markets that do not exist, or suspensions of a market that is suspended already.
func TestIdleChangesOfStatusLeaveTheReserveForSuspensions(t *testing.T) {
	for name, market := range map[string]func(int) string{
		"unknown markets":    func(i int) string { return fmt.Sprint("north.none-", i) },
		"a suspended market": func(int) string { return "north.oaks" },
	} {
		t.Run(name, func(t *testing.T) {
			c := newDiskCluster(t, 2, index.Tuning{CheckpointWork: 1 << 12})
			north := c.nodes[0]
			north.accept(creationOf("north.derby"))
			for _, suspended := range []string{"north.oaks", "north.ascot"} {
				north.accept(creationOf(suspended))
				north.accept(suspensionOf(suspended, "goal"))
			}
			c.fillTheRegions()
			if a := north.insist(0, betOn("north.derby", 1)); a.Code != call.Overloaded {
				t.Fatalf("a bet on full disks got %+v", a)
			}

			sent := 0
			for refused := false; !refused && sent < 200_000; {
				var flood []schema.Request
				for ; len(flood) < 500; sent++ {
					flood = append(flood, suspensionOf(market(sent), fmt.Sprintf("%060d", sent)))
				}
				refused = north.ask(flood...)[499].Code.Undecided()
			}
			c.run(10 * time.Second)

			for what, req := range map[string]schema.Request{
				"the suspension of an open market": suspensionOf("north.derby", "goal"),
				"the renewal of a suspension":      suspensionOf("north.ascot", "again"),
				"a halt":                           schema.HaltRequest(schema.Halt, topology.Shard(topology.North, 0), "stop"),
				"an owner read":                    {Op: schema.Read, Key: schema.Key{Market: "north.derby"}},
			} {
				if a := north.insist(30*time.Second, req); a.Code != call.OK {
					t.Errorf("after %d idle changes of status, %s is undecided for 30 s: %s", sent, what, a.Detail)
				}
			}
			if a := north.insist(0, schema.HaltRequest(schema.AbortHalt, topology.Shard(topology.North, 0), "none")); a.Code != call.Overloaded {
				t.Errorf("the end of a halt that nobody made got %+v", a)
			}
		})
	}
}

// Each market has a ration of its own, so the reserve must grow with them. A witness has to be told how many there are.
func TestStoppingManyMarketsLeavesTheReserveForSuspensions(t *testing.T) {
	for name, fill := range map[string]func(*diskCluster){
		"the regions are full": (*diskCluster).fillTheRegions,
		"the witness is full, and stands in": func(c *diskCluster) {
			c.nodes[2].kill()
			c.nodes[3].kill()
			c.run(5 * time.Second)
			c.fill(c.nodes[4:])
		},
	} {
		t.Run(name, func(t *testing.T) {
			const markets, batch = 15_000, 500
			c := newDiskCluster(t, 2, index.Tuning{CheckpointWork: 1 << 12})
			c.markets = 2 * markets
			for _, n := range c.nodes {
				n.kill()
				n.start()
			}
			north := c.nodes[0]
			north.accept(creationOf("north.derby"))
			onEveryMarket := func(what string, request func(market string) schema.Request) {
				for first := 0; first < markets; first += batch {
					var requests []schema.Request
					for i := range batch {
						requests = append(requests, request(fmt.Sprint("north.m", first+i)))
					}
					if a := north.ask(requests...)[batch-1]; a.Code.Undecided() {
						t.Errorf("%s stopped at market %d: %s", what, first, a.Detail)
						return
					}
				}
			}
			onEveryMarket("the creations", creationOf)
			fill(c)
			if a := north.insist(0, betOn("north.derby", 1)); a.Code != call.Overloaded {
				t.Fatalf("a bet on full disks got %+v", a)
			}
			north.resolveUntilRefused("north.derby")
			for pass := range 3 {
				onEveryMarket("the suspensions", func(market string) schema.Request { return suspensionOf(market, fmt.Sprintf("%060d", pass)) })
			}
			c.run(10 * time.Second)
			if a := north.insist(30*time.Second, suspensionOf("north.derby", "goal")); a.Code != call.OK {
				t.Errorf("a suspension is undecided for 30 s: %s", a.Detail)
			}
		})
	}
}

func TestTheIndexAllowsForTheSameMarketsAsTheLog(t *testing.T) {
	c := newDiskCluster(t, 1, index.Tuning{})
	north := c.nodes[0]
	north.fs.SetCapacity(64 << 20)
	north.accept(creationOf("north.derby"))
	c.run(time.Second)
	if got, want := north.Disk.indexes.Space().Markets, north.Disk.disk.Space().Markets; got != want || want == 0 {
		t.Errorf("the index allows for %d markets, and the log for %d", got, want)
	}
}

// The reserve grows only when the node next looks at its disk. Markets must not get in meanwhile with no room to stop them.
func TestABurstOfCreationsDoesNotOutrunTheReserve(t *testing.T) {
	c := newClusterForABurst(t)
	c.nearlyFill(c.nodes[:2])
	c.must(c.suspendAfterABurstOfCreations())
}

// The witness is dead, so the owner needs South, whose disk is far smaller than its own.
func TestABurstOfCreationsDoesNotOutrunAPeersSmallerReserve(t *testing.T) {
	c := newClusterForABurst(t)
	c.nodes[2].kill()
	c.nearlyFill(c.nodes[1:2])
	c.must(c.suspendAfterABurstOfCreations())
}

// The creations have waited for South to take over, so it decides them in the turn in which it does.
func TestANewOwnersFirstBurstDoesNotOutrunAPeersSmallerReserve(t *testing.T) {
	c := newClusterForABurst(t)
	south, witness := c.nodes[1], c.nodes[2]
	c.nearlyFill(c.nodes[2:])
	spare := witness.Disk.Inspect().Spare.Markets
	c.nodes[0].kill()
	witness.pauseFor(2 * peers.SilentAfter) // By then South knows that North is gone.
	if created := int64(len(south.createInABurst())); created == 0 || created > spare {
		t.Errorf("%d markets were created, and the witness could spare room for %d", created, spare)
	}
}

// South gets all that was decided while it was silent, as soon as it is back.
func TestABurstDoesNotOutrunTheReserveOfAPeerThatIsSilentForAMoment(t *testing.T) {
	c := newClusterForABurst(t)
	south := c.nodes[1]
	c.nodes[2].kill()
	c.nearlyFill(c.nodes[1:2])
	spare := south.Disk.Inspect().Spare.Markets
	south.pauseFor(peers.SilentAfter + 50*time.Millisecond)
	c.run(peers.SilentAfter)
	if created := int64(len(c.nodes[0].createInABurst())); created == 0 || created > spare {
		t.Errorf("%d markets were created, and South could spare room for %d", created, spare)
	}
}

// The owner has yet to notice that the witness is dead, so it takes South's disk for one that it can do without.
func TestABurstJustAsALargePeerDiesDoesNotOutrunASmallerReserve(t *testing.T) {
	if testing.Short() {
		t.Skip("it plays minutes of a whole cluster")
	}
	known := knownissue.Open(t, "a-spare-small-disk-is-overrun")
	c := newClusterForABurst(t)
	c.nearlyFill(c.nodes[1:2])
	c.nodes[2].kill()
	if err := c.suspendAfterABurstOfCreations(); err != nil {
		known.Miss(strings.Contains(err.Error(), "disk full: south-1"), "%v", err)
	}
}

func TestASmallDiskThatIsNotNeededHoldsUpNoCreation(t *testing.T) {
	c := newClusterForABurst(t)
	c.nearlyFill(c.nodes[2:])
	if created := c.nodes[0].createInABurst(); len(created) < burstMarkets {
		t.Errorf("only %d of %d markets were created", len(created), burstMarkets)
	}
}

const burstMarkets = 15_000

func newClusterForABurst(t *testing.T) *diskCluster {
	c := newDiskCluster(t, 1, index.Tuning{CheckpointWork: 1 << 12})
	c.markets = 2 * burstMarkets
	c.restartEachRegion()
	c.nodes[0].accept(creationOf("north.derby"))
	return c
}

func (c *diskCluster) nearlyFill(nodes []*diskNode) {
	c.fill(nodes)
	for _, n := range nodes {
		n.fs.SetCapacity(67 << 20)
	}
	c.run(5 * time.Second)
}

func (n *diskNode) createInABurst() (created []string) {
	var creations []schema.Request
	for i := range burstMarkets {
		creations = append(creations, creationOf(fmt.Sprint("north.m", i)))
	}
	for i, a := range n.askWithTokens(2, creations) {
		if a.Code == call.OK {
			created = append(created, creations[i].Market)
		}
	}
	slices.Sort(created)
	return created
}

func (c *diskCluster) suspendAfterABurstOfCreations() error {
	north := c.nodes[0]
	created := north.createInABurst()
	if len(created) == 0 {
		c.Fatal("no market was created")
	}
	for pass := range 3 {
		for batch := range slices.Chunk(created, 500) {
			var suspensions []schema.Request
			for _, market := range batch {
				suspensions = append(suspensions, suspensionOf(market, fmt.Sprintf("%064d", pass)))
			}
			north.ask(suspensions...)
		}
	}
	c.run(5 * time.Second)
	if a := north.insist(10*time.Second, suspensionOf("north.derby", "goal")); a.Code != call.OK {
		return fmt.Errorf("after %d creations, a suspension is undecided: %s", len(created), a.Detail)
	}
	return nil
}

func TestResolvesHaveAPartOfTheReserveAndNoMore(t *testing.T) {
	c := newDiskCluster(t, 2, index.Tuning{CheckpointWork: 1 << 12})
	north := c.nodes[0]
	north.accept(creationOf("north.derby"))
	c.fillTheRegions()
	if resolved := north.resolveUntilRefused("north.derby"); resolved < 5000 {
		t.Errorf("only %d keys were resolved", resolved)
	}
	c.run(10 * time.Second)
	for _, n := range c.nodes {
		if state := n.Disk.Inspect(); state.Exhausted || n.boots > 1 {
			t.Errorf("%v has %d bytes left, and has booted %d times", n.id, state.FreeBytes, n.boots)
		}
	}
	north.accept(suspensionOf("north.derby", "goal"))
}

func TestResolvesTakeAWitnessOnlyALittlePastItsBudget(t *testing.T) {
	const budget = 4 << 20
	c := newDiskCluster(t, 1, index.Tuning{})
	north, south, witness := c.nodes[0], c.nodes[1], c.nodes[2]
	north.accept(creationOf("north.derby"))
	witness.Disk.budget = budget
	south.kill()
	c.run(5 * time.Second)
	north.resolveUntilRefused("north.derby")
	if kept := witness.Disk.Inspect().LogBytes; kept < budget+budget/resolveShare || kept > budget+budget/4 {
		t.Errorf("the witness keeps %d bytes, with a budget of %d", kept, budget)
	}
}

// spendBudget kills South, and bets in batches until the witness has no room. It returns the first bet that was refused.
func (c *diskCluster) spendBudget(budget int64, batch int) (refused schema.Request) {
	north, south, witness := c.nodes[0], c.nodes[1], c.nodes[2]
	north.accept(creationOf("north.derby"))
	witness.Disk.budget = budget
	south.kill()
	c.run(5 * time.Second)
	for sent := 0; sent < 100_000; sent += batch {
		var bets []schema.Request
		for i := range batch {
			bets = append(bets, betOn("north.derby", sent+i))
		}
		if a := north.ask(bets...)[0]; strings.Contains(a.Detail, "spent its disk budget") {
			return bets[0]
		}
	}
	c.Fatal("no bet was refused")
	return refused
}

func TestAKeyIsResolvedAlthoughBetsInFlightOverdrewASmallBudget(t *testing.T) {
	const budget = 64 << 10
	c := newDiskCluster(t, 1, index.Tuning{})
	inDoubt := c.spendBudget(budget, 1000)
	if kept := c.nodes[2].Disk.Inspect().LogBytes; kept < budget+budget/resolveShare {
		t.Fatalf("the bets took the witness only to %d bytes", kept)
	}
	if a := c.nodes[0].insist(10*time.Second, resolveOf(inDoubt.Market, inDoubt.RequestID)); a.Record.Unpack().Outcome != schema.Aborted {
		t.Errorf("the key stays in doubt: %s", a.Detail)
	}
}

func TestTheStatusTellsOfASpentBudgetAsSoonAsABetIsRefused(t *testing.T) {
	for budget := int64(8 << 10); budget <= 16<<10; budget += 1 << 10 { // So that it is spent at any moment between two statuses.
		c := newDiskCluster(t, 1, index.Tuning{})
		c.spendBudget(budget, 10)
		if waiting := c.nodes[0].Status().Replica(topology.Shard(topology.North, 0)).Waiting; !strings.Contains(waiting, "budget") {
			t.Errorf("with a budget of %d, a bet was refused, and the status says %q", budget, waiting)
		}
	}
}

// An owner hears only after a while that resolves have spent their part. A flood must not spend the rest meanwhile.
func TestAFloodOfResolvesDoesNotOverrunASmallReserve(t *testing.T) {
	c := newDiskCluster(t, 1, index.Tuning{})
	c.nodes[0].accept(creationOf("north.derby"))
	c.fillTheRegions()
	c.suspendAfterAFloodOfResolves()
}

// The witness is dead, so the owner needs South, whose disk is a thousandth of its own.
func TestAFloodOfResolvesDoesNotOverrunAPeersSmallerReserve(t *testing.T) {
	c := newDiskCluster(t, 1, index.Tuning{})
	c.nodes[0].fs.SetCapacity(64 << 30)
	c.nodes[0].accept(creationOf("north.derby"))
	c.nodes[2].kill()
	c.fill(c.nodes[1:2])
	c.suspendAfterAFloodOfResolves()
}

// suspendAfterAFloodOfResolves sends resolves with the longest ids, each of which adds a market to the index.
func (c *diskCluster) suspendAfterAFloodOfResolves() {
	north, south := c.nodes[0], c.nodes[1]
	answers, sent := answerBook{}, uint64(0)
	for range 500 * time.Millisecond / clusterTick {
		calls := make([]call.Call, 600)
		for i := range calls {
			sent++
			id := fmt.Sprintf("%0*d", schema.MaxIDLength, sent)
			key := schema.Key{Market: fmt.Sprintf("north.%0*d", schema.MaxNameLength, sent), Account: id, RequestID: id}
			calls[i] = call.Call{Request: schema.Request{Op: schema.Resolve, Key: key}, Ticket: call.Ticket{Caller: answers, Tag: sent}}
		}
		north.Submit(calls)
		c.run(clusterTick)
	}
	c.run(5 * time.Second)
	if answers[1].Record.Unpack().Outcome != schema.Aborted {
		c.Errorf("the first resolve got %+v", answers[1])
	}
	if a := north.insist(10*time.Second, suspensionOf("north.derby", "goal")); a.Code != call.OK {
		c.Errorf("%d bytes are left in South, and a suspension is undecided: %s", south.Disk.Inspect().FreeBytes, a.Detail)
	}
}

// Every bet that is refused is in doubt too, so the keys to resolve have no bound.
func TestEveryKeyIsResolvedOnFullDisks(t *testing.T) {
	if testing.Short() {
		t.Skip("it plays minutes of a whole cluster")
	}
	known := knownissue.Requirement(t, "resolve-on-full-disks")
	c := newDiskCluster(t, 2, index.Tuning{CheckpointWork: 1 << 12})
	north := c.nodes[0]
	north.accept(creationOf("north.derby"))
	c.fillTheRegions()
	resolved := north.resolveUntilRefused("north.derby")
	if a := north.insist(10*time.Second, resolveOf("north.derby", "one-more")); a.Code != call.OK {
		known.Miss(a.Code.Undecided() && resolved > 0, "after %d others, a key stays in doubt: %s", resolved, a.Detail)
	}
}

func resolveOf(market string, id any) schema.Request {
	return schema.Request{Op: schema.Resolve, Key: betOn(market, id).Key}
}

// resolveUntilRefused resolves new keys, at 25,000 a second or less, until they are refused
// for a second. It returns how many were aborted.
func (n *diskNode) resolveUntilRefused(market string) (resolved int) {
	const batch, most = 250, 200_000
	for abortedAt := n.c.now; resolved < most && n.c.now-abortedAt < time.Second; {
		var flood []schema.Request
		for i := range batch {
			flood = append(flood, resolveOf(market, fmt.Sprintf("%060d", resolved+i)))
		}
		if n.ask(flood...)[batch-1].Record.Unpack().Outcome == schema.Aborted {
			resolved += batch
			abortedAt = n.c.now
		}
		n.c.run(10 * time.Millisecond)
	}
	return resolved
}

func (c *diskCluster) fillTheRegions() { c.fill(c.nodes[:len(c.nodes)-1]) }

// fill gives each node's disk 64 MiB, of which just under the reserve is free.
func (c *diskCluster) fill(nodes []*diskNode) {
	const size = 64 << 20
	for _, n := range nodes {
		n.fs.SetCapacity(size)
		filler, err := n.fs.Create("/filler")
		c.must(err)
		room := n.Disk.disk.Space()
		_, err = filler.Write(make([]byte, room.Free-(room.Reserve()-size/100)))
		c.must(err)
	}
	c.run(5 * time.Second)
}

// Only South's disk is bad, and North is dead. The witness has a copy of the second rotten entry, but not of the first.
func TestAnEntryIsHealedThoughItsNeighbourHasNoCopy(t *testing.T) {
	c := newDiskCluster(t, 1, index.Tuning{})
	north, south := c.nodes[0], c.nodes[1]
	south.accept(creationOf("north.derby"))
	south.accept(creationOf("south.oaks"))
	south.accept(betOn("north.derby", "before-the-outage"))
	c.run(time.Second)
	north.kill()
	c.run(2 * time.Second)
	bet := betOn("south.oaks", "during-the-outage")
	original := south.accept(bet)
	south.pushOutOfMemory("south.oaks")

	south.rot("before-the-outage")
	south.rot("during-the-outage")
	c.run(time.Minute)
	if a := south.insist(time.Minute, bet); a.Code != call.OK || *a.Record.Unpack() != original {
		t.Errorf("two minutes after it rotted, a bet that the witness holds gets %q; the holes are %v", a.Detail, south.Disk.Inspect().Holes)
	}
}

// As above, but the second fault is a bad page in the index of another shard, whose log is sound.
func TestAnIndexIsRebuiltThoughAnotherWaitsForAnEntry(t *testing.T) {
	c := newDiskCluster(t, 1, index.Tuning{CheckpointWork: 1 << 13})
	north, south := c.nodes[0], c.nodes[1]
	bet := betOn("south.oaks", "an-old-bet")
	south.accept(creationOf("north.derby"))
	south.accept(creationOf("south.oaks"))
	south.accept(betOn("north.derby", "the-rotten-bet"))
	original := south.accept(bet)
	for range 2 {
		south.pushOutOfMemory("north.derby")
		south.pushOutOfMemory("south.oaks")
	}
	north.kill()
	c.run(2 * time.Second)

	south.rot("the-rotten-bet")
	for _, dir := range []string{"north-0", "south-0"} {
		for page := range int64(3) {
			c.must(south.fs.FlipBit(south.fs.Files("/data/shard-index/" + dir)[0], page*4096+20, 0))
		}
		c.run(10 * time.Second)
	}
	c.run(time.Minute)
	if a := south.insist(time.Minute, bet); a.Code != call.OK || *a.Record.Unpack() != original {
		t.Errorf("two minutes on, a retry on the shard with a sound log gets %q; %d runs are damaged", a.Detail, south.Disk.Inspect().DamagedRuns)
	}
}

// South's disk is 60% full, and two bits flip while its node is down. One is in the last entry of a quiet shard.
// Only that shard must be cut back: the busy one's log would otherwise be fetched again beside itself.
func TestACutBackNeedsNoRoomForASecondLog(t *testing.T) {
	c := newDiskCluster(t, 1, index.Tuning{CheckpointWork: 1 << 13})
	north, south := c.nodes[0], c.nodes[1]
	north.accept(creationOf("north.derby"))
	north.accept(creationOf("south.oaks"))
	const rounds, lastOfOaks = 6000, 5970
	for round := range rounds {
		var bets []schema.Request
		for i := range 100 {
			bets = append(bets, betOn("north.derby", fmt.Sprintf("%030d-%030d", round, i)))
		}
		if round < lastOfOaks {
			bets = append(bets, betOn("south.oaks", round))
		} else if round == lastOfOaks {
			c.run(10 * time.Second) // Packing ends, so this bet stays in a segment.
			bets = append(bets, betOn("south.oaks", "the-last-bet"))
		}
		north.ask(bets...)
	}
	c.run(time.Second)
	space := south.Disk.disk.Space()
	south.kill()
	south.fs.SetCapacity((space.Size - space.Free) * 10 / 6)
	c.must(south.fs.FlipBit(south.fs.Files("/data/shard-volumes/north-0")[0], 1000, 0))
	south.rot("the-last-bet")

	south.start()
	hot, _ := south.Disk.disk.Replica(topology.Shard(topology.North, 0))
	if quiet, _ := south.Disk.disk.Replica(topology.Shard(topology.South, 0)); hot.CutBack || !quiet.CutBack {
		t.Errorf("the hot shard was cut back: %v, and the quiet one: %v", hot.CutBack, quiet.CutBack)
	}
	c.run(5 * time.Minute)
	if south.Host == nil {
		t.Fatalf("South has stopped after %d boots: %v", south.boots, south.exit)
	}
	has, _ := south.Disk.disk.Replica(topology.Shard(topology.North, 0))
	want, _ := north.Disk.disk.Replica(topology.Shard(topology.North, 0))
	if state := south.Disk.Inspect(); has.Last < want.Last || state.Full {
		t.Errorf("five minutes on, South's disk is %s, exhausted: %t, with %d of %d bytes free, and has %d of the hot shard's %d entries",
			state.Found, state.Exhausted, state.FreeBytes, state.SizeBytes, has.Last, want.Last)
	}
}

// With its manifest bad too, a segment cannot say how the replica stood before the bad entry.
func TestACutBackKeepsWhatIsCommittedThoughAManifestIsBad(t *testing.T) {
	c := newDiskCluster(t, 1, index.Tuning{})
	north, south := c.nodes[0], c.nodes[1]
	north.accept(creationOf("north.derby"))
	north.pushOutOfMemory("north.derby")
	last := betOn("north.derby", "the-last-bet")
	original := north.accept(last)
	south.kill()
	segments := south.fs.Files("/data/shard-log")
	south.start() // This finalizes the newest segment.
	south.kill()
	south.rot("the-last-bet")
	c.must(south.fs.FlipBit(segments[len(segments)-1], 20, 0))

	south.start()
	if has, _ := south.Disk.disk.Replica(topology.Shard(topology.North, 0)); !has.CutBack || has.Last < 1000 {
		t.Fatalf("South has %d entries, and was cut back: %v", has.Last, has.CutBack)
	}
	c.run(5 * time.Second)
	north.kill()
	if retried := south.accept(last); retried != original {
		t.Errorf("the bet was %+v, and its retry got %+v", original, retried)
	}
}

// Every copy of one old bet has rotted. South then loses its disk, and a minute later North's node restarts.
func TestAShardOutlivesAnEntryThatHasRottedEverywhere(t *testing.T) {
	if testing.Short() {
		t.Skip("it plays minutes of a whole cluster")
	}
	c := newDiskCluster(t, 1, index.Tuning{CheckpointWork: 1 << 12})
	north, south := c.nodes[0], c.nodes[1]
	north.accept(creationOf("north.derby"))
	north.accept(creationOf("north.oaks"))
	north.accept(betOn("north.derby", "the-rotten-bet"))
	north.pushOutOfMemory("north.oaks")
	north.rot("the-rotten-bet")
	south.rot("the-rotten-bet")
	c.run(10 * time.Second)

	south.kill()
	south.fs = memfs.New(c.random)
	south.start()
	c.run(time.Minute)
	has, _ := south.Disk.disk.Replica(topology.Shard(topology.North, 0))
	if want, _ := north.Disk.disk.Replica(topology.Shard(topology.North, 0)); has.Last-has.Base.Index < want.Last {
		t.Errorf("South has %d of %d entries, so the sound bets around the rotten one have a single copy", has.Last-has.Base.Index, want.Last)
	}

	north.kill()
	north.start()
	if a := north.insist(time.Minute, betOn("north.oaks", "a-new-bet")); a.Code != call.OK {
		t.Errorf("a bet on another market gets %q", a.Detail)
	}
}

// Any token may ask for an old bet. An open that fails for want of a descriptor will succeed a moment later.
func TestAReadWithoutAFileDescriptorStopsNoNode(t *testing.T) {
	c := newDiskCluster(t, 1, index.Tuning{})
	north, bet := c.nodes[0], betOn("north.derby", "an-old-bet")
	north.accept(creationOf("north.derby"))
	for range 4 { // So that the bet is in a segment which nothing has read yet.
		north.pushOutOfMemory("north.derby")
	}
	north.accept(bet)
	north.pushOutOfMemory("north.derby")

	north.fs.Intercept(func(op memfs.Op) error {
		if op.Kind == memfs.OpOpen && strings.HasSuffix(op.Path, ".segment") {
			return syscall.EMFILE
		}
		return nil
	})
	get := schema.Request{Op: schema.Get, Key: bet.Key}
	north.Submit([]call.Call{{Request: get, Ticket: call.Ticket{Caller: answerBook{}}}})
	c.run(100 * time.Millisecond)
	north.fs.Intercept(nil)
	if north.Host == nil {
		t.Fatalf("the node has stopped, and does not start again: %v", north.exit)
	}
	if a := north.insist(time.Second, get); a.Code != call.OK {
		t.Errorf("with descriptors to spare, the read gets %+v", a)
	}
}

// The log rolls, and the index makes checkpoints and merges, while no file can be created.
func TestWritesWithoutAFileDescriptorStopNoNode(t *testing.T) {
	c := newDiskCluster(t, 1, index.Tuning{CheckpointWork: 1 << 12, MaxWork: 1 << 20})
	north := c.nodes[0]
	north.accept(creationOf("north.derby"))
	refused := map[string]bool{}
	north.fs.Intercept(func(op memfs.Op) error {
		if op.Kind != memfs.OpCreate {
			return nil
		}
		refused[filepath.Ext(op.Path)] = true
		return syscall.EMFILE
	})
	for !refused[".segment"] || !refused[".tmp"] {
		north.pushOutOfMemory("north.derby")
	}
	north.fs.Intercept(nil)
	segments := len(north.fs.Files("/data/shard-log"))
	c.run(5 * time.Second)
	if north.Host == nil || north.boots > 1 {
		t.Fatalf("the node stopped with %v", north.exit)
	}
	if len(north.fs.Files("/data/shard-log")) == segments || len(north.fs.Files("/data/shard-index/north-0")) == 0 {
		t.Errorf("the node has not caught up with its files: %v", north.fs.Files("/data"))
	}
}
