package e2e

import (
	"archive/zip"
	"cmp"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/encoding/protojson"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/internal/lab/rig"
	"github.com/kestrel-odds/homeward/internal/ops/bootstrap"
	"github.com/kestrel-odds/homeward/internal/ops/devdir"
	"github.com/kestrel-odds/homeward/internal/server/config"
	"github.com/kestrel-odds/homeward/test/harness"
)

// oldVersions names the archives in testdata, which record-cluster.sh made.
var oldVersions = []string{"0ee9350", "26e6541", "73b537c", "ccb1f64", "f1015449"}

func TestTheDisksOfAnOldVersionOpenWithEveryRecord(t *testing.T) {
	slow(t)
	forEachOldVersion(t, func(t *testing.T, old recording) {
		c := old.cluster(t)
		c.launch()
		t.Cleanup(c.finish)
		c.awaitReady("north", "south", "witness")
		c.useNewAdminToken()
		for _, node := range c.nodes("north", "south") {
			old.expectEveryRecordAt(c, node)
		}
		// A node that gave up on its disk would get every record back from its peers.
		for _, node := range c.nodes("north", "south", "witness") {
			before, err := os.ReadFile(filepath.Join(old.dir, "data", node, "homeward.id"))
			must(t, err)
			after, err := os.ReadFile(filepath.Join(c.options.Dir, node, "data", "homeward.id"))
			must(t, err)
			_, noAside := os.Stat(filepath.Join(c.options.Dir, node, "data", "set-aside"))
			must(t, expect(string(before) == string(after) && noAside != nil, "%s repaired or replaced its disk", node))
		}
		old.expectToCarryOn(c)
		c.operate("token list", "old-wallet")
		old.expectItsBackupToCarryOn(c)
	})
}

// expectItsBackupToCarryOn adds to the old folder and restores that. The old cursor must go on there too, since no entry has moved.
func (old recording) expectItsBackupToCarryOn(c *cluster) {
	c.t.Helper()
	folder := filepath.Join(old.dir, "backup")
	text, err := os.ReadFile(filepath.Join(folder, "manifest.json"))
	must(c.t, err)
	var saved struct{ Cursor string }
	must(c.t, json.Unmarshal(text, &saved))
	since := func(c *cluster) []string {
		return slices.DeleteFunc(slices.Sorted(strings.Lines(c.operate("export --after "+saved.Cursor))), func(line string) bool { return line[0] != '{' })
	}
	want := since(c)
	must(c.t, expect(len(want) == newBets, "the old cursor is followed by %q", want))
	c.operate("backup "+folder, "Added")

	restored := initCluster(c.t, 2)
	succeeds(c.t, []string{"restore", folder, "--config", restored.configFile()}, "Restored")
	restored.launch()
	c.t.Cleanup(restored.finish)
	got := since(restored)
	must(c.t, expect(slices.Equal(got, want), "after a restore, the old cursor is followed by %q", got))
}

func TestTheBackupOfAnOldVersionIsRestoredWithEveryRecord(t *testing.T) {
	slow(t)
	forEachOldVersion(t, func(t *testing.T, old recording) {
		c, folder := initCluster(t, 2), filepath.Join(old.dir, "backup")
		succeeds(t, []string{"backup", "--verify", folder}, "The backup is good")
		succeeds(t, []string{"restore", folder, "--config", c.configFile()}, "Restored")
		c.launch()
		t.Cleanup(c.finish)
		c.operate("market list --status open", "0 open")
		old.expectEveryRecordAt(c, "north-2")
		old.expectEveryRecordAt(c, "south-1")
		c.endHalt()
		c.operate("market list", fmt.Sprintf("%d open, %d suspended",
			len(old.marketsThatAre(pb.MarketStatus_MARKET_STATUS_OPEN)), len(old.marketsThatAre(pb.MarketStatus_MARKET_STATUS_SUSPENDED))))
		old.expectToCarryOn(c)
	})
}

// recording is an archive that has been unpacked.
type recording struct {
	dir     string
	ledgers map[string][]*pb.Record // By market, as the old version exported them.
}

func forEachOldVersion(t *testing.T, test func(*testing.T, recording)) {
	t.Parallel()
	for _, version := range oldVersions {
		t.Run(version, func(t *testing.T) { test(t, unpack(t, version)) })
	}
}

// unzip returns a new folder with the contents of an archive in testdata.
func unzip(t *testing.T, name string) string {
	archive, err := zip.OpenReader(filepath.Join("testdata", name+".zip"))
	must(t, err)
	defer archive.Close()
	dir := t.TempDir()
	must(t, os.CopyFS(dir, archive))
	return dir
}

func unpack(t *testing.T, version string) recording {
	old := recording{dir: unzip(t, version), ledgers: make(map[string][]*pb.Record)}
	text, err := os.ReadFile(filepath.Join(old.dir, "records.jsonl"))
	must(t, err)
	for line := range strings.Lines(string(text)) {
		r := new(pb.Record)
		must(t, protojson.Unmarshal([]byte(line), r))
		if r.Kind = pb.RecordKind_RECORD_KIND_BET; r.Account == "" { // No release before protocol 12 showed the kind.
			r.Kind = pb.RecordKind_RECORD_KIND_CHANGE
		}
		old.ledgers[r.Market] = append(old.ledgers[r.Market], r)
	}
	must(t, expect(len(old.ledgers) > 10, "the archive has only %d markets", len(old.ledgers)))
	return old
}

// cluster gives the old configuration and disks new ports, certificates and an operator's token.
func (old recording) cluster(t *testing.T, edits ...func(*config.Config)) *cluster {
	c := newCluster(t, rig.Options{})
	cfg, err := config.Load(filepath.Join(old.dir, bootstrap.ConfigFile))
	must(t, err)
	for _, edit := range edits {
		edit(cfg)
	}
	for i := range cfg.Nodes {
		cfg.Nodes[i].URL = "http://" + harness.FreeAddress(t)
	}
	id := cfg.Cluster
	must(t, bootstrap.Create(c.options.Dir, cfg, "dev.json"))
	cfg.Cluster = id
	for _, n := range cfg.Nodes {
		must(t, bootstrap.Issue(c.options.Dir, cfg, n, bootstrap.DefaultLifetime))
		must(t, os.RemoveAll(n.DataDir))
		must(t, os.CopyFS(n.DataDir, os.DirFS(filepath.Join(old.dir, "data", n.ID.String()))))
	}
	must(t, bootstrap.SaveConfig(c.options.Dir, cfg))
	return c
}

// useNewAdminToken is for recorded disks, whose tokens were not kept. In a cluster that was founded, the configuration's token reads no record.
func (c *cluster) useNewAdminToken() {
	cluster := c.rig.Cluster()
	cluster.OperatorToken, cluster.Token = cluster.Token, strings.TrimPrefix(c.tokenFlag("admin"), " --token ")
	must(c.t, devdir.KeyringOf(c.options.Dir).Save(cluster))
	must(c.t, c.rig.Reload())
}

func (old recording) marketsThatAre(want pb.MarketStatus) (markets []string) {
	for market, ledger := range old.ledgers {
		var status pb.MarketStatus
		for _, r := range ledger {
			if r.Account == "" && r.Outcome == pb.Outcome_OUTCOME_ACCEPTED {
				status = r.Status
			}
		}
		if status == want {
			markets = append(markets, market)
		}
	}
	return markets
}

func (old recording) expectEveryRecordAt(c *cluster, node string) {
	c.t.Helper()
	for market, want := range old.ledgers {
		var got []*pb.Record
		var escrow int64
		await(c.t, node+" to hold just the old records of "+market, func() (err error) {
			got, escrow, err = c.ledgerOf(node, market)
			return cmp.Or(err, expect(len(got) == len(want), "it has %d records, want %d", len(got), len(want)))
		})
		must(c.t, checkLedger(got, escrow))
		for i := range want {
			c.mustEqual(got[i], want[i])
		}
	}
}

// newBets is how many expectToCarryOn places.
const newBets = 6

// expectToCarryOn requires that old keys get their old records, and new ones meet the old rules.
func (old recording) expectToCarryOn(c *cluster) {
	c.t.Helper()
	for _, ledger := range old.ledgers {
		for i, r := range ledger {
			if r.Account == "" || i > 10 && i%500 != 0 && i < len(ledger)-3 {
				continue
			}
			retry := &pb.PlaceBetRequest{Market: r.Market, Account: r.Account, RequestId: r.RequestId, Bet: cmp.Or(r.Bet, c.newBet(r.Market).Bet)}
			c.mustEqual(c.place("south-2", retry).Record, r)
		}
	}
	for market, want := range map[string]pb.Reason{
		"north.busy":      pb.Reason_REASON_UNSPECIFIED,
		"south.reopened":  pb.Reason_REASON_UNSPECIFIED,
		"south.suspended": pb.Reason_REASON_MARKET_SUSPENDED,
		"north.closed":    pb.Reason_REASON_MARKET_CLOSED,
		"north.capped":    pb.Reason_REASON_OVER_LIABILITY_CAP, // ana has used 1,400 of 1,500.
		"north.unknown":   pb.Reason_REASON_UNKNOWN_MARKET,
	} {
		bet := c.newBet(market)
		bet.Bet.Stake = 101
		got := c.place("north-1", bet).Record
		must(c.t, expect(got.Reason == want && got.Position == uint64(len(old.ledgers[market])+1), "a new bet got %v", got))
	}
}
