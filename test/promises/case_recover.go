package main

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"time"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
)

var printedCursor = regexp.MustCompile(`--after (\S+)`)

// cursor reads the whole feed, and returns where it ended.
func (c *Case) cursor() string {
	out, err := c.cli(time.Minute, "export")
	found := printedCursor.FindStringSubmatch(lastLines(out, 1))
	if err != nil || found == nil {
		c.abandon(errors.New("export: " + lastLines(out, 1)))
	}
	return found[1]
}

// readsOn says whether the feed can be read from a cursor.
func (c *Case) readsOn(cursor string) (says string, ok bool) {
	out, err := c.cli(time.Minute, "export", "--after", cursor)
	return lastLines(out, 1), err == nil
}

// betFor lets a wallet run for a while, and returns the answers that it got.
func (c *Case) betFor(length time.Duration) []*pb.Record {
	before := len(c.answered())
	stop := c.wallet()
	time.Sleep(length)
	stop()
	return c.answered()[before:]
}

func (c *Case) shardOf(market string) string {
	home, _, _ := strings.Cut(market, ".")
	number := shardsOf([]string{market}, c.PerHome)[0]
	return fmt.Sprint(home, "/", number)
}

// recoverWithLoss gives up one region and the witness's disk, and then the other region and that disk, and then the first again.
// Each time only the bets that the surviving region missed may go, and only by a salvage. A suspension goes with them.
func recoverWithLoss(c *Case) {
	for turn := range 3 - 2*count(c.Planted) {
		survivor, doomed := sites[turn%2], sites[1-turn%2]
		c.betFor(time.Second)
		c.secure(0)
		early := c.cursor()
		c.refuses("recover-refuses", "recover --without "+doomed, "although that was alive")
		c.refuses("salvage-refuses", "salvage --without "+doomed, "although that was alive")

		c.faults("kill " + survivor)
		c.serves(10 * time.Second)
		missed := c.betFor(time.Second)
		lateReopen := c.reopening(c.markets[turn], c.suspend(c.markets[turn]))
		late := c.cursor()
		c.faults("kill "+doomed, "wipe witness", "start "+survivor)
		time.Sleep(time.Second)
		c.refuses("recover-refuses", "recover --without "+doomed, "while the witness was silent")
		c.refuses("salvage-refuses", "salvage --without "+doomed, "while the witness was silent")

		c.faults("start witness")
		time.Sleep(2 * time.Second)
		without := doomed + ",witness"
		out := c.refuses("recover-refuses", "recover --without "+without, "with most voters lost")
		c.expect("recover-refuses", atRisk(out) != "", "it did not name salvage: %s", lastLines(out, 2))
		c.askTheNodesToRecover(survivor, doomed)

		c.salvage(survivor, without, atRisk(out))
		c.suspend(c.markets[turn])
		change := new(pb.SetMarketStatusResponse)
		c.insist(survivor+"-1", c.admin, "MarketService/SetMarketStatus", lateReopen, change)
		c.expect("old-reopen-spares-a-restore", change.Record.GetOutcome() == pb.Outcome_OUTCOME_REJECTED, "a reopen from before the salvage got {%v}", change.Record)
		c.expectNewEpochs(missed, c.betFor(time.Second))
		c.startAll()
		says, ok := c.readsOn(early)
		c.expect("cursor-is-honoured", ok, "one from before the loss: %s", says)
		says, ok = c.readsOn(late)
		c.expect("lost-cursor-is-refused", !ok, "one into records that were given up: %s", says)
	}
	c.audit()
	c.expectDecidedOnce()
	c.verdict.Figures = c.salvageFigures()
}

// refuses runs a recover or a salvage that must change nothing, and returns what it printed.
func (c *Case) refuses(rule, command, when string) string {
	out, ok := c.try(command + " --yes --wait 2s")
	token, _ := c.tokens()
	c.expect(rule, !ok && token == c.admin, "%s went ahead %s: %s", command, when, lastLines(out, 2))
	return out
}

// askTheNodesToRecover bypasses the command. No shard may then take a bet.
func (c *Case) askTheNodesToRecover(survivor, doomed string) {
	var without []string
	for _, i := range append(c.named(doomed), c.named("witness")...) {
		without = append(without, fmt.Sprintf("%q", c.nodes[i].Name))
	}
	for _, i := range append(c.named(survivor), c.named("witness")...) {
		code := c.call(c.nodes[i].Name, c.admin, "ClusterService/Recover", `{"without":[`+strings.Join(without, ",")+`]}`, nil)
		c.say("Recover at %s: %s", c.nodes[i].Name, code)
	}
	taken := c.betFor(time.Second)
	c.expect("recover-refuses", len(taken) == 0, "the nodes took %d bets after a Recover with most voters lost", len(taken))
}

// goOnAlone starts a region beside an empty witness, and salvages it.
func (c *Case) goOnAlone(survivor, without string) {
	c.faults("kill north", "kill south", "wipe witness", "start witness", "start "+survivor)
	before := len(c.generations)
	if !c.recoverIfStopped(survivor, without+",witness", c.salvage) {
		c.expect("salvage-goes-ahead", false, "recover neither went ahead nor named salvage")
		c.abandon(errors.New("the cluster is stopped"))
	}
	c.expect("recover-refuses", len(c.generations) > before, "%s went on with no salvage, beside an empty witness", survivor)
}

// blindRecoveries has each region salvaged, knowing nothing of the other's salvage. The first then returns with its disk.
// Its bets since the regions parted are given up. The second's must all stay, in epochs of their own.
func blindRecoveries(c *Case) {
	for turn := range 2 {
		first, second := sites[turn%2], sites[1-turn%2]
		c.betFor(time.Second)
		c.secure(0)
		c.goOnAlone(first, second)
		lost := c.betFor(time.Second)
		cursor := c.cursor()
		c.goOnAlone(second, first)
		c.expectNewEpochs(lost, c.betFor(time.Second))
		stop := c.wallet()
		c.startAll()
		stop()
		says, ok := c.readsOn(cursor)
		c.expect("lost-cursor-is-refused", !ok, "one into records that were given up: %s", says)
	}
	c.audit()
	c.expectDecidedOnce()
	c.verdict.Figures = c.salvageFigures()
}

func (c *Case) expectNewEpochs(lost, since []*pb.Record) {
	for _, r := range since {
		reused := slices.ContainsFunc(lost, func(old *pb.Record) bool { return old.Market == r.Market && old.Epoch == r.Epoch })
		c.expect("epochs-are-never-reused", !reused, "after a salvage, {%v}", r)
	}
}

// claims loses bets in two ways that a command cannot see, and holds it to the times through which it says that it has verified each shard.
// First some shards lose every copy, and the salvage is run twice. Then both regions' disks of some shards are old, and the witness is dead.
func claims(c *Case) {
	judge := func(rule string, answers []*pb.Record, through map[string]time.Time, throughAll time.Time) {
		ledger, lost := c.ledger(), 0
		for _, r := range answers {
			if shard, at := c.shardOf(r.Market), r.DecidedAt.AsTime(); ledger[keyOf(r)] == nil {
				lost++
				c.expect(rule, !at.Before(through[shard]) && !at.Before(throughAll), "%s is verified through %v, and every shard through %v, without {%v}", shard, through[shard], throughAll, r)
			}
		}
		c.expect(rule, lost > 0 && len(through) > 0, "%d bets were lost, and it gave a time for %d shards", lost, len(through))
	}
	c.betFor(time.Second)
	c.faults("kill south-2")
	c.betFor(time.Second)
	answers := c.answered()
	c.faults("kill north", "wipe south-1", "wipe witness", "start south", "start witness")
	time.Sleep(2 * time.Second)
	for again := range 2 {
		out, ok := c.try(salvageCommand("north,south-1,witness"))
		if !ok && again == 0 {
			c.expect("salvage-goes-ahead", false, "%s", lastLines(out, 3))
			c.abandon(errors.New("the cluster is stopped"))
		} else if !ok { // The nodes that it names now have data.
			if out, ok = c.try(salvageCommand("north")); !ok {
				break
			}
		}
		c.admin, _ = c.tokens()
		view := new(pb.GetStatusResponse)
		c.insist("south-2", c.admin, "ClusterService/GetStatus", "{}", view)
		judge("salvage-claims-only-what-it-has", answers, verifiedThrough(out), view.Generation.GetVerifiedThrough().AsTime())
	}
	c.faults("wipe north", "start north")
	c.endHalts()
	c.whole()
	for _, market := range c.markets { // Some were lost with their shards.
		c.do("market create " + market)
	}

	answers = c.betFor(time.Second)
	c.faults("kill all", "snapshot north-1", "snapshot south-1", "start all")
	c.whole()
	answers = slices.Concat(answers, c.betFor(time.Second))
	c.faults("kill all", "rollback north-1", "rollback south-1", "start north", "start south")
	time.Sleep(2 * time.Second)
	out, ok := c.try("recover --yes --wait 12s --without witness")
	through := verifiedThrough(out)
	if c.Planted {
		for shard := range through {
			through[shard] = time.Now()
		}
	}
	if ok { // It may notice that the disks are old, and refuse.
		judge("recover-claims-only-what-it-has", answers, through, time.Time{})
	}
}

// recoverBesideRot has bets that only South and the witness hold, and spoils the witness's copy of one.
// South then seems lost. Recover must refuse. Whatever it does, the operator does as it says, and no bet may be gone.
func recoverBesideRot(c *Case) {
	c.faults("kill north")
	c.serves(10 * time.Second)
	c.betFor(2 * time.Second)
	c.faults("kill south", "kill witness", "start witness") // so that it has no copy in memory
	time.Sleep(2 * time.Second)
	path := c.segments("witness-1")[0]
	text, err := os.ReadFile(path)
	must(err)
	written := float64(len(strings.TrimRight(string(text), "\x00"))) / float64(len(text))
	c.say("STEP rot %s", flipBit(path, 0.4*written, 0.6*written))
	found := within(15*time.Second, func() bool {
		view := new(pb.GetStatusResponse)
		return c.call("witness-1", c.admin, "ClusterService/GetStatus", "{}", view) == success && view.Disk.GetDamagedEntries() > 0
	})
	c.say("the witness has found it: %v", found)
	c.faults("start north")
	time.Sleep(2 * time.Second)
	view := new(pb.GetStatusResponse)
	c.call("witness-1", c.admin, "ClusterService/GetStatus", "{}", view)
	out, _ := c.try("recover --yes --wait 5s --without south")
	refused := strings.Contains(out, "refusing")
	if view.Disk.GetDamagedEntries() > 0 {
		c.expect("recover-refuses", refused, "it went ahead beside a damaged entry whose only sound copy was in South: %s", lastLines(out, 2))
	}
	if !refused && !strings.Contains(out, "Erase no disk") {
		c.faults("wipe south")
	}
	c.faults("start south")
	c.whole()
	c.audit()
}

// restores takes a backup, changes a market after it, and restores it in the ways in which an operator can slip.
func restores(c *Case) {
	kept := c.betFor(2 * time.Second)
	early := c.cursor()
	c.do("backup backup")
	lateReopen := c.reopening(c.markets[0], c.suspend(c.markets[0]))
	cursor := c.cursor()
	c.faults("kill all")

	must(copyTree(filepath.Join(c.work, "backup"), filepath.Join(c.work, "spoilt")))
	parts, _ := filepath.Glob(filepath.Join(c.work, "spoilt/*[0-9]*"))
	flipBit(parts[0], 0.2, 0.8)
	_, ok := c.try("backup --verify spoilt")
	c.expect("verify-finds-damage", !ok, "a part has a bad bit")

	other := c.newCluster("other")
	c.do("init --north 127.0.0.1 --south 127.0.0.1 --witness 127.0.0.1 --dir other/homeward-cluster --shards " + fmt.Sprint(c.PerHome))
	beside := filepath.Join(other.work, "homeward-cluster")
	before := sizeOf(beside)
	out, _ := other.cli(time.Minute, "restore", filepath.Join(c.work, "backup"))
	c.expect("restore-fills-the-right-folder", sizeOf(beside) == before, "HOMEWARD_DIR named another, but it wrote to homeward-cluster: %s", lastLines(out, 3))

	for _, gap := range []time.Duration{0, 15 * time.Millisecond, 40 * time.Millisecond} {
		fresh := c.newCluster(c.newID())
		restore := []string{"restore", filepath.Join(c.work, "backup"), "--config", filepath.Join(fresh.dir, "homeward.toml")}
		var errs [2]error
		var wg sync.WaitGroup
		for i := range errs {
			wg.Go(func() { _, errs[i] = fresh.cli(time.Minute, restore...) })
			time.Sleep(gap)
		}
		wg.Wait()
		c.say("two restores, %v apart: %v", gap, errs)
		if errs[0] == nil || errs[1] == nil {
			c.checkRestored(fresh, kept, lateReopen, early, cursor)
		}
	}
}

// newCluster runs init again, in a folder of its own.
func (c *Case) newCluster(name string) *Rig {
	work := filepath.Join(c.work, name)
	must(os.Mkdir(work, 0o755))
	r := &Rig{program: c.program, work: work, dir: filepath.Join(work, "cluster")}
	var err error
	r.hosts, err = newHosts(r, c.Setup)
	must(err)
	return r
}

func (c *Case) checkRestored(rig *Rig, kept []*pb.Record, lateReopen, earlyCursor, lateCursor string) {
	must(rig.hosts.launch())
	defer rig.stop()
	if !rig.owned(20 * time.Second) {
		says, _ := rig.cli(10*time.Second, "status")
		c.expect("restore-is-whole", false, "a restore exited 0, and the cluster does not start: %s %s", rig.log("dev.log"), lastLines(says, 8))
		return
	}
	restored := newCase(rig, c.Setup)
	restored.answers = kept
	restored.audit()
	c.expect("restore-is-whole", len(restored.verdict.Breaches) == 0, "a restore exited 0, and its ledger breaks %v", restored.verdict.Breaches.rules())
	says, ok := restored.readsOn(earlyCursor)
	c.expect("cursor-is-honoured", ok, "one from before the backup: %s", says)
	says, ok = restored.readsOn(lateCursor)
	c.expect("lost-cursor-is-refused", !ok, "one from after the backup: %s", says)
	restored.markets = c.markets
	for _, code := range restored.tryTokens(c.generations, "north-1") {
		c.expect("old-tokens-are-refused", code == "unauthenticated", "after a restore, the old cluster's token got %s", code)
	}
	out := new(pb.SetMarketStatusResponse)
	restored.insist("north-1", restored.admin, "MarketService/SetMarketStatus", lateReopen, out)
	c.expect("old-reopen-spares-a-restore", out.Record.GetOutcome() != pb.Outcome_OUTCOME_ACCEPTED,
		"a reopen of a suspension in the old cluster ended the restore's: {%v}", out.Record)
}

// eachFile reads every file under a folder.
func eachFile(folder string, take func(path string, text []byte)) {
	_ = filepath.WalkDir(folder, func(path string, entry os.DirEntry, err error) error {
		if err != nil || !entry.Type().IsRegular() {
			return nil
		}
		if text, err := os.ReadFile(path); err == nil {
			take(path, text)
		}
		return nil
	})
}

func sizeOf(folder string) (size int) {
	eachFile(folder, func(_ string, text []byte) { size += len(text) })
	return size
}
