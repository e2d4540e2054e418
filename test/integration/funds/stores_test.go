package funds

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/kestrel-odds/homeward/client"
	"github.com/kestrel-odds/homeward/internal/lab/rig"
	"github.com/kestrel-odds/homeward/test/harness"
)

// The account's old entries are evicted, and the debit and the credit whose records are lost are still on its disk.
func TestShardsReconcileWithoutAStoreThatTheyDoNotNeed(t *testing.T) {
	if testing.Short() {
		t.Skip("it waits for volumes to be evicted")
	}
	stores := filepath.Join(t.TempDir(), "stores")
	b := open(t, rig.Options{
		Nodes: 2, Copies: 1, Shards: 2, VolumeBytes: "4KiB", KeepLocal: "1s",
		Archive: fmt.Sprintf("north=file://%s/north,south=file://%[1]s/south", stores),
	})
	market, account := b.nameIn("north/0"), b.nameIn("north/1")
	b.create(market)
	var deposited int64
	harness.Await(t, "the account's volumes to be evicted", func() error {
		for range 20 {
			deposited += 10
			b.accept(client.Deposit{Account: account, RequestID: fmt.Sprintf("%060d", deposited), Amount: 10})
		}
		if stubs, _ := filepath.Glob(filepath.Join(b.Dir, "south-2", "data", "shard-volumes", "north-1", "*.stub")); len(stubs) == 0 {
			return errors.New("south-2 has no stub")
		}
		return nil
	})
	b.AwaitEveryCopy()

	harness.Must(t, os.Rename(stores, stores+"-away"))
	b.Fault("kill", "south-1")
	b.accept(bet(market, account, "bet", 100))
	b.accept(client.Payout{Market: market, Account: account, RequestID: "win", Amount: 40})
	awaitBalance := func(want int64) { // It reads none of the entries, which need the stores.
		harness.Await(t, "the balance", func() error {
			seen, err := b.sdk.ReadAccount(t.Context(), client.AccountRead{Account: account})
			harness.Must(t, err)
			return harness.Expect(seen.Balance == want && seen.Held == 0, "it is %v, want %d", seen, want)
		})
	}
	awaitBalance(deposited - 60)
	b.accept(client.Deposit{Account: account, RequestID: "last", Amount: 60})
	south, err := client.New(b.Cluster.Cluster, client.Options{Region: "south"})
	harness.Must(t, err)
	defer south.Close()
	harness.Await(t, "South to have the whole statement", func() error {
		seen, err := south.ReadAccount(t.Context(), client.AccountRead{Account: account, Local: true})
		if err == nil && (seen.ServedBy != "south-2" || seen.Position < uint64(deposited/10+3)) {
			err = fmt.Errorf("it has %v", seen)
		}
		return err
	})
	b.Fault("wipe", "north")
	b.Fault("wipe", "witness")
	b.Fault("start", "south-1")
	b.Fault("start", "witness")
	harness.Await(t, "the salvage", func() error {
		out, _ := harness.Homeward(t, "salvage", "--without", "north,witness", "--give-up", "north-store", "--give-up", "south-store", "--yes", "--dir", b.Dir)
		return harness.Mentions(out, "has begun, halted")
	})
	b.Reload()
	b.sdk = b.Client()
	b.command(succeeds, "books resend --nothing")
	b.accept(bet(market, account, "new", 7))
	awaitBalance(deposited - 7)
	b.command(succeeds, "books check")
}
