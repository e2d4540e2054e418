package upgrade

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/kestrel-odds/homeward/internal/base/protocol"
	"github.com/kestrel-odds/homeward/internal/lab/rig"
	"github.com/kestrel-odds/homeward/test/harness"
)

const (
	lastRelease     = "88e2db187e3abc1acb4fadc5dead8b80f299ddcd" // It speaks protocols 13 and 14,
	beforeReversals = "f10154495ab500665c9f3dbc07053897f789958b" // and this one 12 and 13.
)

func TestTheLastReleaseIsUpgradedNodeByNodeUnderAFundedLoad(t *testing.T) {
	upgradeNodeByNode(t, lastRelease, 14)
}

func TestTheReleaseBeforeThatIsUpgradedNodeByNodeToo(t *testing.T) {
	upgradeNodeByNode(t, beforeReversals, 13)
}

func upgradeNodeByNode(t *testing.T, release string, inForce protocol.Version) {
	older, newer := buildRelease(t, release), harness.Binary(t)
	north, south := "file://"+t.TempDir(), "file://"+t.TempDir()
	options := rig.Options{VolumeBytes: "16KiB", KeepLocal: "0s", Archive: "north=" + north + ",south=" + south}
	if inForce >= 14 {
		options.PlainAccounts = "always"
	}
	c := startWith(t, older, options)
	c.funded = true
	audited := c.keepBetting()
	wallet := c.clientWith(c.operateWith(older, "token create wallet --role bets"))
	revoked := c.clientWith(c.operateWith(older, "token create revoked --role bets"))
	c.operateWith(older, "token revoke revoked")
	before := c.place(wallet, "before")
	harness.Await(t, "a volume to be evicted", func() error { return harness.Mentions(harness.Log(c.Dir, "north-1"), "evicted a volume") })
	readers := c.beginReaders(older)

	t.Log("The releases run side by side, and each rebuilds a node of the other.")
	c.install(newer)
	c.operate("node restart north")
	c.rebuild("north")
	c.install(older)
	c.rebuild("south")
	harness.Must(t, c.hasInForce(inForce))
	lost := filepath.Join(t.TempDir(), "lost.csv")
	harness.Must(t, os.WriteFile(lost, []byte("kind,market,account,request_id,amount\ndeposit,,north.ana,lost,5\n"), 0o600))
	c.refuse(newer, "books resend --lines 1 "+lost, "nothing was sent")

	t.Log("Until the last node is upgraded, the way back is open.")
	c.operate("node restart north-1")
	c.install(newer)
	// The cluster has both kinds of account, so the changelog has it say so. A program of protocol 13 refuses that setting.
	olderConfig, err := os.ReadFile(c.configFile())
	harness.Must(t, err)
	if options.PlainAccounts == "" {
		harness.Must(t, os.WriteFile(c.configFile(), append([]byte("plain_accounts = \"always\"\n"), olderConfig...), 0o600))
	}
	c.operate("node restart --all")
	harness.Await(t, "the new protocol", func() error { return c.hasInForce(protocol.Newest) })

	if again := c.place(wallet, "before"); !proto.Equal(again, before) {
		t.Errorf("a retry across the upgrade got %v, and at first %v", again, before)
	}
	c.place(wallet, "after")
	c.mustDeny(revoked, wallet)
	audited()
	c.operate("books check")
	readers.mustCarryOn(c, newer)
	c.mustHoldTheLedger(c.saveHeads(), north, south)

	harness.Must(t, os.WriteFile(c.configFile(), olderConfig, 0o600))
	c.install(older)
	c.refuse(newer, "node restart --all", "no node was touched", "install a newer release")
}

// hasInForce reads the status's own protocol. Each node there has a field of that name too, for the newest that it speaks.
func (c *cluster) hasInForce(want protocol.Version) error {
	said, _ := exec.Command(harness.Binary(c.t), "status", "--json", "--dir", c.Dir).Output() // An alarm makes it exit 1.
	var status struct{ Protocol protocol.Version }
	if err := json.Unmarshal(said, &status); err != nil {
		return err
	}
	return harness.Expect(status.Protocol == want, "protocol %d is in force, want %d", status.Protocol, want)
}

func (c *cluster) rebuild(nodes string) {
	c.AwaitEveryCopy()
	c.Fault("wipe", nodes)
	c.Fault("start", nodes)
	c.AwaitEveryCopy()
}

// saveHeads returns a file that says where each log ends now.
func (c *cluster) saveHeads() string {
	table, err := exec.Command(harness.Binary(c.t), "heads", "--dir", c.Dir).Output()
	harness.Must(c.t, err)
	heads := filepath.Join(c.t.TempDir(), "heads")
	harness.Must(c.t, os.WriteFile(heads, table, 0o600))
	return heads
}

// mustHoldTheLedger takes stores, and backups that were begun after the heads were saved.
func (c *cluster) mustHoldTheLedger(heads string, sources ...string) {
	for _, source := range sources {
		harness.Await(c.t, source+" to have the whole ledger", func() error {
			said, _ := c.run(harness.Binary(c.t), fmt.Sprintf("verify %s --heads %s", source, heads))
			return harness.Mentions(said, "is good", "passes through its head")
		})
	}
}
