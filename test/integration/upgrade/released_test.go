package upgrade

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/kestrel-odds/homeward/client"
	"github.com/kestrel-odds/homeward/test/harness"
)

const (
	// beforeTheChain speaks protocols 6 to 11, and has no hash chain.
	beforeTheChain = "ccb1f64acc672b9343e9802b07176bf7496e5016"
	// beforeStops speaks protocol 12, in which a market or an account has only one stop.
	beforeStops = "2920495c4a467c72c0f6312f5f1a94796f341586"
)

// buildRelease builds the real program, which takes the repository's history.
func buildRelease(t *testing.T, commit string) string {
	source := t.TempDir()
	archive := filepath.Join(source, "source.tar")
	if said, err := exec.Command("git", "-C", harness.Path(), "archive", "--output", archive, commit).CombinedOutput(); err != nil {
		t.Skipf("this checkout cannot give commit %.7s, so only its recorded disks are tested, in test/e2e: %v: %s", commit, err, said)
	}
	harness.Run(t, exec.Command("tar", "-xf", archive, "-C", source))
	return build(t, source, "-trimpath", "-buildvcs=false")
}

func TestAnOlderReleaseIsUpgradedUnderLoadWithOneStop(t *testing.T) {
	for _, commit := range []string{beforeTheChain, beforeStops} {
		t.Run(commit[:8], func(t *testing.T) { upgradeWithOneStop(t, buildRelease(t, commit), harness.Binary(t)) })
	}
}

func upgradeWithOneStop(t *testing.T, older, newer string) {
	for name, stop := range map[string]func(*cluster){
		"after a clean stop": func(*cluster) {},
		"after a power cut": func(c *cluster) { // It leaves tails that the new program must settle.
			for _, site := range []string{"north", "south", "witness"} {
				c.Fault("kill", site)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := start(t, older)
			audited := c.keepBetting()
			wallet := c.clientWith(c.operateWith(older, "token create wallet --role bets"))
			revoked := c.clientWith(c.operateWith(older, "token create revoked --role bets"))
			c.operateWith(older, "token revoke revoked")
			before := c.place(wallet, "before")
			harness.Await(t, "the load to be under way", func() error {
				bets := strings.Count(c.operateWith(older, "export"), `"bet":`)
				return harness.Expect(bets > 100, "the ledger has %d bets", bets)
			})
			readers := c.beginReaders(older)

			t.Log("The new program checks every node while they run, and cannot be rolled in.")
			for _, n := range c.Nodes {
				c.operateWith(newer, fmt.Sprintf("serve --check --node %s --config %s", n.Name, c.configFile()))
			}
			c.install(newer)
			c.refuse(older, "node restart --all", "no node was touched")
			stop(c)
			c.Restart()

			if again := c.place(wallet, "before"); again.Position != before.Position || !again.DecidedAt.AsTime().Equal(before.DecidedAt.AsTime()) {
				t.Errorf("a retry across the upgrade got %v, and at first %v", again, before)
			}
			c.place(wallet, "after")
			c.mustDeny(revoked, wallet)
			audited()
			readers.mustCarryOn(c, newer)
			c.mustKeepOut(older, newer)
		})
	}
}

// clientWith takes what token create printed.
func (c *cluster) clientWith(said string) *client.Client {
	cluster := c.Cluster.Cluster
	cluster.Token = lastWord(said)
	sdk, err := client.New(cluster, client.Options{Patience: 2 * harness.Patience})
	harness.Must(c.t, err)
	c.t.Cleanup(sdk.Close)
	return sdk
}

func lastWord(text string) string {
	words := strings.Fields(text)
	return words[len(words)-1]
}

func bet(id string) client.Bet {
	return client.Bet{Market: "north.final", Account: "ana", RequestID: id, Selection: 1, Side: client.Back, Price: 250, Stake: 10}
}

func (c *cluster) place(sdk *client.Client, id string) *client.Record {
	c.t.Helper()
	receipt, err := sdk.PlaceBet(c.t.Context(), bet(id))
	harness.Must(c.t, err)
	harness.Must(c.t, harness.Expect(receipt.Outcome == client.Accepted, "the bet %s got %v", id, receipt))
	return receipt.Record
}

// readers are all that can have read the ledger before the upgrade.
type readers struct {
	file, backup  string
	piped, cursor string // What an export printed, and the cursor that it ended with.

	// The SDK follows the feed through the stop.
	followed atomic.Int64
	flaw     atomic.Pointer[error]
}

func (c *cluster) beginReaders(program string) *readers {
	r := &readers{file: filepath.Join(c.t.TempDir(), "records"), backup: c.t.TempDir()}
	c.operateWith(program, "export --out "+r.file)
	c.operateWith(program, "backup "+r.backup)
	r.piped = c.operateWith(program, "export")
	r.cursor = lastWord(r.piped)
	go r.follow(c.t.Context(), c.Client(), c.funded)
	return r
}

func (r *readers) follow(ctx context.Context, sdk *client.Client, allKinds bool) {
	positions := map[string]uint64{}
	for page, err := range sdk.ReadFeed(ctx, client.Feed{Follow: true, AllKinds: allKinds}) {
		for _, record := range page.GetRecords() {
			if positions[record.Market]++; record.Position != positions[record.Market] {
				err = fmt.Errorf("record %d of its market was %v", positions[record.Market], record)
			}
		}
		if err != nil {
			r.flaw.Store(&err)
			return
		}
		r.followed.Add(int64(len(page.Records)))
	}
}

// mustCarryOn requires that each reader ends with what a new one gets. The ledger must be at rest.
func (r *readers) mustCarryOn(c *cluster, program string) {
	want := recordsIn(c.operateWith(program, "export"))
	c.operateWith(program, "export --out "+r.file)
	file, err := os.ReadFile(r.file)
	harness.Must(c.t, err)
	for name, text := range map[string]string{"file": string(file), "cursor": r.piped + c.operateWith(program, "export --after "+r.cursor)} {
		if got := recordsIn(text); !slices.Equal(got, want) {
			c.t.Errorf("the old %s ends with %d records, which are not the ledger's %d", name, len(got), len(want))
		}
	}
	heads := c.saveHeads() // Even at rest, a change of owner adds an entry.
	c.operateWith(program, "backup "+r.backup)
	c.mustHoldTheLedger(heads, r.backup)
	if !c.funded { // The count has the accounts' records too.
		c.operateWith(program, "backup --verify "+r.backup, fmt.Sprintf("It holds %d records", len(want)))
	}
	harness.Await(c.t, "the reader that followed", func() error {
		if flaw := r.flaw.Load(); flaw != nil {
			c.t.Fatal(*flaw)
		}
		return harness.Expect(r.followed.Load() == int64(len(want)), "it has %d records of %d", r.followed.Load(), len(want))
	})
}

// recordsIn sorts an export's records, and leaves out what else it printed. Releases before protocol 12 gave no kind.
func recordsIn(text string) []string {
	text = regexp.MustCompile(`,"kind":"\w+"`).ReplaceAllString(text, "")
	return slices.DeleteFunc(slices.Sorted(strings.Lines(text)), func(line string) bool { return !strings.HasPrefix(line, `{"market"`) })
}

// mustKeepOut requires that the way back is closed: to a restart, to a start, and to an empty disk.
func (c *cluster) mustKeepOut(older, newer string) {
	for _, n := range c.Nodes {
		harness.Await(c.t, "the old program's check to refuse the disk of "+n.Name, func() error {
			said, err := c.run(older, fmt.Sprintf("serve --check --node %s --config %s", n.Name, c.configFile()))
			return harness.Expect(err != nil, "it said: %s", said)
		})
	}
	c.install(older)
	c.refuse(newer, "node restart --all", "no node was touched", "north-1", "witness-1")
	c.Fault("kill", "north-2")
	// It meets the protocol first, if the nodes have raised that by now, and otherwise the format.
	said, err := c.run(older, "serve --node north-2 --config "+c.configFile())
	isTooOld := strings.Contains(said, "install a newer release") || strings.Contains(said, "run the version that wrote it")
	harness.Must(c.t, harness.Expect(err != nil && isTooOld, "the old program ended with %v: %s", err, said))
	c.install(newer)
	c.Fault("start", "north-2")
	c.AwaitEveryCopy()
	if _, err := os.Stat(filepath.Join(c.Dir, "north-2", "data", "set-aside")); err == nil {
		c.t.Error("the old program set aside what the new one had written")
	}

	c.install(older)
	c.Fault("wipe", "north-2")
	c.Fault("start", "north-2")
	harness.Await(c.t, "north-2 to say why it is turned away", func() error {
		return harness.Mentions(harness.Log(c.Dir, "north-2"), "install a newer release here")
	})
	harness.Await(c.t, "the status to say so", func() error {
		said, _ := c.run(newer, "status")
		return harness.Mentions(said, "north-2", "too old")
	})
	c.Fault("kill", "north-2")
	c.install(newer)
	c.refuse(newer, "node restart --all", "no node was touched", "north-2 does not answer")
	c.Fault("start", "north-2")
	c.AwaitEveryCopy()
}
