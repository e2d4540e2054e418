package funds

import (
	"fmt"
	"regexp"
	"testing"

	"github.com/kestrel-odds/homeward/client"
	"github.com/kestrel-odds/homeward/internal/lab/rig"
	"github.com/kestrel-odds/homeward/test/harness"
)

// One shard loses its tail: a bet, a payout and a freeze. Another keeps the debit and the credit.
func TestAfterASalvageNoRetryMovesMoneyTwiceAndNoOldReopenEndsAnExclusion(t *testing.T) {
	b := open(t, rig.Options{Nodes: 2, Copies: 1, Shards: 2})
	lost, kept := b.nameIn("north/0"), b.nameIn("south/1") // The nodes numbered 1 keep the shards numbered 0.
	market, customer := lost, lost
	b.create(market)
	b.accept(client.Deposit{Account: kept, RequestID: "d", Amount: 10_000}, client.Deposit{Account: customer, RequestID: "d", Amount: 10})
	b.accept(bet(market, kept, "safe", 5000))
	b.AwaitEveryCopy()

	b.Fault("kill", "south-1")
	stake, win := bet(market, kept, "bet", 200), client.Payout{Market: market, Account: kept, RequestID: "win", Amount: 3000}
	b.accept(stake, win)
	stale := b.accept(client.AccountChange{Account: customer, Status: client.AccountFrozen}).Entry.Version
	b.awaitBalance(kept, 7800)
	b.Fault("wipe", "north-1")
	b.Fault("wipe", "witness")
	b.Fault("start", "south-1")
	b.Fault("start", "witness")
	harness.Await(t, "the status to ask for a salvage", func() error {
		out, _ := harness.Homeward(t, "status", "--dir", b.Dir)
		return harness.Mentions(out, "homeward salvage --without north-1")
	})
	out := b.command(succeeds, "salvage --without north-1 --yes")
	b.Reload()
	b.sdk = b.Client()
	b.command(succeeds, regexp.MustCompile(`market reopen --all --halt \S+`).FindString(out))

	b.accept(client.AccountChange{Account: customer, Status: client.AccountExcluded})
	b.want("VERSION_CHANGED", client.AccountChange{Account: customer, Status: client.AccountOpen, AccountVersion: stale})

	for _, retry := range []client.Request{stake, win} {
		if record := b.accept(retry).Receipt.Record; !record.Rebuilt {
			t.Errorf("a retry got %v, and not the record that was rebuilt", record)
		}
	}
	b.awaitBalance(kept, 7800)
	b.awaitAllAccountedFor(kept, 10_000, market)
	seen := map[string]bool{}
	for _, e := range b.account(kept).Entries {
		key := fmt.Sprint(e.Kind, " ", e.RequestId)
		if seen[key] {
			t.Errorf("%s is on the statement twice", key)
		}
		seen[key] = true
	}
	b.command(succeeds, "books resend --nothing")
	b.command(succeeds, "books check")
}
