package e2e

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/internal/lab/rig"
	"github.com/kestrel-odds/homeward/internal/ops/bootstrap"
	"github.com/kestrel-odds/homeward/internal/server/config"
	"github.com/kestrel-odds/homeward/test/harness"
)

func TestABackupTakenUnderLoadIsRestoredIntoANewCluster(t *testing.T) {
	slow(t)
	old, folder := start(t, rig.Options{}), t.TempDir()
	stop := old.keepBetting()
	old.operate("token create old-wallet --role bets")
	early := old.newBet(derby)
	original := old.place("north-1", early).Record
	aborted := old.newBet(markets[2])
	abortion := old.resolve("south-1", aborted)
	behind := newFed()
	await(t, "the feed", func() error { return old.readFeed("south-1", behind) })
	firstHeads := old.saveHeads()
	succeeds(t, []string{"backup", folder, "--dir", old.options.Dir}, "Added")
	succeeds(t, []string{"verify", folder, "--heads", firstHeads}, "passes through its head")

	// The second run meets a new epoch, and has to do without the first node that it tries.
	old.fault("kill", "north-1")
	old.acceptEverywhere("south-1")
	promised, heads := old.shownSoFar(), old.saveHeads()
	succeeds(t, []string{"backup", folder, "--dir", old.options.Dir}, "Added")
	late := old.newBet(derby)
	lateEpoch := old.place("south-1", late).Record.Epoch
	ahead := newFed()
	await(t, "the feed", func() error { return old.readFeed("south-1", ahead) })
	laterHeads := old.saveHeads()
	stop()
	succeeds(t, []string{"backup", "--verify", folder}, "The backup is good")
	succeeds(t, []string{"verify", folder, "--heads", heads}, "passes through its head")
	fails(t, []string{"verify", folder, "--heads", laterHeads}, "before its head")

	restored := initCluster(t, 3)
	restore := []string{"restore", folder, "--config", restored.configFile()}
	mend := spoil(t, filepath.Join(folder, "000002.part"))
	fails(t, []string{"backup", "--verify", folder}, "the backup is damaged")
	fails(t, restore, "the backup is damaged")
	mend()
	succeeds(t, restore, "Restored", "verified through", "may be missing", "market reopen --all --halt")
	fails(t, restore, "has been used")

	restored.launch()
	t.Cleanup(restored.finish)
	restored.remember(promised...)
	restored.auditFeed()
	old.remember(restored.shownSoFar()...) // So nothing was made up, either.
	old.audit("south")

	// A suspension that the backup missed lets no bet in.
	for _, market := range markets {
		got := restored.place("north-1", old.newBet(market)).Record
		must(t, expect(got.Reason == pb.Reason_REASON_MARKET_SUSPENDED && got.Epoch > lateEpoch, "a bet just after the restore got %v", got))
	}
	restored.endHalt()

	restored.mustEqual(restored.place("south-3", early).Record, original)
	restored.mustEqual(restored.place("north-3", aborted).Record, abortion)
	if again := restored.place("north-1", late).Record; again.Epoch <= lateEpoch {
		t.Errorf("a bet from after the backup got %v, and the old cluster had reached epoch %d", again, lateEpoch)
	}
	restored.operate("status", "It was restored from a backup")

	// Whoever has read no more than the backup holds carries on, and so does the backup itself.
	restored.awaitCursorRefused("south-1", ahead, "is not in this ledger")
	await(t, "an earlier cursor to go on", func() error { return restored.readFeed("south-1", behind) })
	must(t, behind.reaches(derby, restored.ownerRead("south-1", derby).Position))
	restored.operate("backup "+folder, "Added")
	succeeds(t, []string{"backup", "--verify", folder}, "The backup is good")

	// It is a whole cluster: its registry is its own, and its witness votes and stands in.
	restored.operate("token create new-wallet --role bets")
	tokens := restored.operate("token list", "new-wallet")
	must(t, expect(!strings.Contains(tokens, "old-wallet"), "it has %s", tokens))
	restored.awaitReady("north", "south", "witness")
	restored.fault("kill", "north")
	restored.acceptEverywhere("south-1")
	restored.auditFeed()
}

// initCluster runs homeward init, and makes the result one that the rig can launch.
func initCluster(t *testing.T, nodes int) *cluster {
	c := newCluster(t, rig.Options{Nodes: nodes})
	args := []string{"init", "--dir", c.options.Dir, "--shards", fmt.Sprint(shardsPerHome), "--witness", "127.0.0.1"}
	succeeds(t, append(args, slices.Repeat([]string{"--north=127.0.0.1", "--south=127.0.0.1"}, nodes)...), "Created")
	cfg, err := config.Load(c.configFile())
	must(t, err)
	for i := range cfg.Nodes {
		cfg.Nodes[i].URL = "http://" + harness.FreeAddress(t)
	}
	must(t, bootstrap.SaveConfig(c.options.Dir, cfg))
	must(t, os.Rename(filepath.Join(c.options.Dir, bootstrap.ClientFile), filepath.Join(c.options.Dir, "dev.json")))
	return c
}

// auditFeed is audit for a cluster whose nodes do not each keep every shard.
func (c *cluster) auditFeed() {
	c.t.Helper()
	f, from := newFed(), len(c.shownSoFar())
	await(c.t, "the feed", func() error { return c.readFeed("south-1", f) })
	must(c.t, expect(len(f.positions) == len(markets), "the feed has the markets %v", f.positions))
	records := c.shownSoFar()[from:]
	for _, market := range markets {
		ledger := slices.DeleteFunc(slices.Clone(records), func(r *pb.Record) bool { return r.Market != market })
		must(c.t, cmp.Or(checkLedger(ledger, c.ownerRead("south-1", market).Escrow), c.checkShown(market, ledger)))
	}
}

func (c *cluster) shownSoFar() []*pb.Record {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.Clone(c.shown)
}

// spoil changes one bit in the middle of a file, until mend is called.
func spoil(t *testing.T, path string) (mend func()) {
	flip := func() {
		data, err := os.ReadFile(path)
		must(t, err)
		data[len(data)/2] ^= 1
		must(t, os.WriteFile(path, data, 0o600))
	}
	flip()
	return flip
}

// The cluster is lost while a desk has two markets suspended, one since before the backup. Its reopens
// are undecided, so it sends them again, unchanged, until a cluster answers. By then the matches may be over.
func TestAReopenFromBeforeARestoreEndsNoSuspension(t *testing.T) {
	if testing.Short() {
		t.Skip("it starts two clusters of its own")
	}
	old, folder := start(t, rig.Options{}), t.TempDir()
	before := old.setStatus("north-1", markets[0], "goal", pb.MarketStatus_MARKET_STATUS_SUSPENDED, 0)
	old.operate("backup "+folder, "Added")
	after := old.setStatus("north-1", markets[1], "goal", pb.MarketStatus_MARKET_STATUS_SUSPENDED, 0)

	restored := initCluster(t, 2)
	succeeds(t, []string{"restore", folder, "--config", restored.configFile()}, "Restored")
	restored.launch()
	t.Cleanup(restored.finish)
	for _, goal := range []*pb.Record{before, after} {
		reopen := restored.setStatus("north-1", goal.Market, "play-on", pb.MarketStatus_MARKET_STATUS_OPEN, goal.Version)
		if bet := restored.place("north-1", restored.newBet(goal.Market)).Record; bet.Reason != pb.Reason_REASON_MARKET_SUSPENDED {
			t.Errorf("the old cluster's reopen got %v, and then a bet got %v", reopen, bet)
		}
	}
	restored.endHalt()
	restored.operate("market list --status suspended", before.Market)
}

func (c *cluster) saveHeads() (path string) {
	path = filepath.Join(c.t.TempDir(), "heads.txt")
	out := succeeds(c.t, []string{"heads", "--dir", c.options.Dir}, "SHARD")
	table := out[strings.Index(out, "SHARD"):] // Before it comes what went to stderr, about any node that is dead.
	must(c.t, os.WriteFile(path, []byte(table), 0o600))
	return path
}
