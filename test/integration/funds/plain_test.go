package funds

import (
	"path/filepath"
	"testing"

	"github.com/kestrel-odds/homeward/client"
	"github.com/kestrel-odds/homeward/internal/core/registry"
	"github.com/kestrel-odds/homeward/internal/server/config"
	"github.com/kestrel-odds/homeward/test/harness"
)

func TestAForgottenPrefixBetsNothingOnceTheClusterHoldsMoney(t *testing.T) {
	o := oneOfEach
	o.PlainAccounts = config.PlainUntilFirstDeposit
	b := open(t, o)
	b.create("north.m", "south.m")
	earlier := bet("south.m", "ana", "before", 10)
	b.accept(earlier)

	b.accept(client.Deposit{Account: "north.ana", RequestID: "d", Amount: 1000})
	b.want("FUNDED_ONLY", bet("north.m", "ana", "n", 100_000_000), bet("south.m", "ana", "s", 100_000_000), bet("south.m", "bob", "s", 1))
	b.accept(earlier, bet("south.m", "north.ana", "paid", 10))

	b.Restart()
	b.want("FUNDED_ONLY", bet("south.m", "ana", "restarted", 100_000_000))
}

// This is also the state of a cluster that took its deposits before an upgrade.
func TestMoneyThatIsAlreadyThereEndsPlainBets(t *testing.T) {
	o := oneOfEach
	o.Binary = harness.Binary(t) // So that only the file says how long plain accounts may bet.
	b := open(t, o)
	b.Reconfigure(func(c *config.Config) { c.Safeguards.PlainAccounts = registry.PlainAlways })
	harness.Await(t, "the ledger to take the setting", func() error {
		return harness.Mentions(b.command(true, "actions"), string(registry.SafeguardsSet))
	})
	b.create("south.m")
	b.accept(client.Deposit{Account: "north.ana", RequestID: "d", Amount: 1000})
	b.accept(bet("south.m", "ana", "chosen", 10))

	b.Reconfigure(func(c *config.Config) { c.Safeguards.PlainAccounts = registry.PlainUntilFirstDeposit })
	harness.Await(t, "the money to be noticed", func() error {
		return harness.Mentions(b.command(true, "actions"), "first deposit")
	})
	b.Restart() // Every node has now heard.
	b.want("FUNDED_ONLY", bet("south.m", "ana", "late", 10))
}

// The audit learns from the cluster's actions that these rejections are right.
func TestTheAuditAllowsPlainBetsToBeRefusedAfterADeposit(t *testing.T) {
	o := oneOfEach
	o.PlainAccounts = config.PlainUntilFirstDeposit
	b := open(t, o)
	b.accept(client.Deposit{Account: "north.ana", RequestID: "d", Amount: 1000})
	saved := filepath.Join(t.TempDir(), "load.history")
	b.command(succeeds, "load --scale 0.001 --duration 1s --history "+saved)
	b.command(succeeds, "audit "+saved)
}

func TestADepositThatWasNeverMadeEndsNoPlainBets(t *testing.T) {
	o := oneOfEach
	o.PlainAccounts = config.PlainUntilFirstDeposit
	b := open(t, o)
	b.create("south.m")
	b.command(succeeds, "account resolve north.ana aborted")
	b.want("ABORTED", client.Deposit{Account: "north.ana", RequestID: "aborted", Amount: 100})
	b.accept(client.AccountChange{Account: "north.bo", RequestID: "self", Status: client.AccountExcluded})
	b.want("ACCOUNT_FROZEN", client.Deposit{Account: "north.bo", RequestID: "rejected", Amount: 100})
	b.accept(bet("south.m", "ana", "after", 10))
}
