package e2e

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-odds/homeward/client"
	"github.com/kestrel-odds/homeward/internal/core/registry"
	"github.com/kestrel-odds/homeward/internal/lab/knownissue"
	"github.com/kestrel-odds/homeward/internal/lab/rig"
	"github.com/kestrel-odds/homeward/internal/server/config"
	"github.com/kestrel-odds/homeward/test/harness"
)

// hasSafeguards fails unless a rise waits for so long, and a plain bet is accepted.
func (c *cluster) hasSafeguards(coolingOff time.Duration) error {
	sdk, err := client.New(c.rig.Cluster(), client.Options{Patience: harness.Patience})
	must(c.t, err)
	defer sdk.Close()
	rise, err := sdk.SetAccountLimit(c.t.Context(), client.LimitChange{Account: "north.ana", Kind: client.DepositLimit, Period: client.Daily, Amount: 5000})
	must(c.t, err)
	bet, err := sdk.PlaceBet(c.t.Context(), client.Bet{Market: "north.safe", Account: "bo", Selection: 1, Side: client.Back, Price: 200, Stake: 1})
	must(c.t, err)
	waits := rise.Limit.AppliesAt.AsTime().Sub(rise.DecidedAt.AsTime())
	return expect(waits == coolingOff && bet.Outcome == client.Accepted, "a rise waits for %v, and a plain bet got %v", waits, bet.Record)
}

func TestSafeguardsBelongToTheLedgerAndNotToAFile(t *testing.T) {
	const week, twoDays = 7 * 24 * time.Hour, 48 * time.Hour
	c := start(t, rig.Options{CoolingOff: week.String(), PlainAccounts: config.PlainAlways})
	backups := map[time.Duration]string{week: filepath.Join(t.TempDir(), "founded"), twoDays: filepath.Join(t.TempDir(), "changed")}
	c.operate("market create north.safe")
	c.operate("account deposit north.ana 100 --request-id card")
	c.operate("account limit north.ana deposit day 100")
	c.operate("backup " + backups[week])

	c.options.CoolingOff, c.options.PlainAccounts = "", ""
	c.restart(func(c *config.Config) { c.Safeguards = registry.Safeguards{} })
	must(t, c.hasSafeguards(week))
	c.restart(func(c *config.Config) { c.Safeguards.CoolingOff = twoDays })
	await(t, "the change that every file asks for", func() error { return c.hasSafeguards(twoDays) })
	c.operate("backup " + backups[twoDays])

	for want, folder := range backups {
		must(t, restoredWithNoSettings(t, folder, "Restored").hasSafeguards(want))
	}
}

func restoredWithNoSettings(t *testing.T, folder, says string) *cluster {
	restored := initCluster(t, 2)
	succeeds(t, []string{"restore", folder, "--config", restored.configFile()}, says)
	restored.options.PlainAccounts = ""
	restored.launch()
	t.Cleanup(restored.finish)
	restored.endHold()
	return restored
}

// olderBackupOf leaves the manifest as 88e2db18 writes it, when that has begun the folder.
func olderBackupOf(c *cluster) (folder string) {
	c.operate("market create north.safe")
	c.operate("account deposit north.ana 100 --request-id card")
	c.operate("account limit north.ana deposit day 100")
	folder = c.t.TempDir()
	c.operate("backup " + folder)
	manifest := filepath.Join(folder, "manifest.json")
	text, err := os.ReadFile(manifest)
	must(c.t, err)
	text = regexp.MustCompile(`,\s+("Safeguards": \{[^}]*\}|"checksum": "\w+")`).ReplaceAll(text, nil)
	text = fmt.Appendf(nil, "%s,\n  \"checksum\": \"%x\"\n}\n", bytes.TrimSuffix(text, []byte("\n}\n")), sha256.Sum256(text))
	must(c.t, os.WriteFile(manifest, text, 0o600))
	return folder
}

func TestAFolderThatAnOlderCommandBeganKeepsTheSafeguards(t *testing.T) {
	c := start(t, rig.Options{CoolingOff: "168h", PlainAccounts: config.PlainAlways})
	await(t, "the log to have them", func() error { return harness.Mentions(c.operate("actions"), string(registry.SafeguardsSet)) })
	must(t, restoredWithNoSettings(t, olderBackupOf(c), "Restored").hasSafeguards(168*time.Hour))
}

func TestAFolderThatAnOlderCommandBeganKeepsPlainAccountsAlone(t *testing.T) {
	slow(t)
	known := knownissue.Open(t, "an-older-backup-command-drops-the-safeguards")
	c := start(t, rig.Options{PlainAccounts: config.PlainAlways})
	restored := restoredWithNoSettings(t, olderBackupOf(c), "lacks the ledger's safeguards")
	restored.operate("account deposit north.bo 100 --request-id card")
	if err := restored.hasSafeguards(24 * time.Hour); err != nil {
		known.Miss(strings.Contains(err.Error(), "waits for 24h") && strings.Contains(err.Error(), "FUNDED_ONLY"), "%v", err)
	}
}
