package funds

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/kestrel-odds/homeward/client"
	"github.com/kestrel-odds/homeward/internal/lab/rig"
	"github.com/kestrel-odds/homeward/test/harness"
)

// One shard loses a close, a payout, a withdrawal and a freeze. Another keeps a bet that the payout had paid for, so the account is in debt.
func TestOneCommandPutsBackWhatASalvageLost(t *testing.T) {
	b := open(t, rig.Options{Nodes: 2, Copies: 1, Shards: 2})
	lost, kept := b.nameIn("north/0"), b.nameIn("south/1")
	customer := lost
	b.create(lost)
	b.create(kept)
	b.accept(client.Deposit{Account: customer, RequestID: "007", Amount: 1000})
	b.accept(bet(lost, customer, "b1", 1000))
	b.accept(bet(lost, "00123", "b1", 100))
	b.accept(client.Release{Market: lost, Account: "00123", RequestID: "kept", BetRequestID: "b1", Cause: client.Lapsed, Amount: 10})
	b.AwaitEveryCopy()

	b.Fault("kill", "south-1")
	b.accept(client.StatusChange{Market: lost, RequestID: "full-time", Status: client.Closed})
	b.accept(client.Payout{Market: lost, Account: customer, RequestID: "win", Amount: 1000})
	b.accept(bet(kept, customer, "b2", 100), client.Withdrawal{Account: customer, RequestID: "bank-1", Amount: 800})
	b.accept(client.AccountChange{Account: customer, RequestID: "inquiry", Status: client.AccountFrozen})
	b.Fault("wipe", "north-1")
	b.Fault("wipe", "witness")
	b.Fault("start", "south-1")
	b.Fault("start", "witness")
	awaitStatus := func(advice string) {
		harness.Await(t, "the status to say "+advice, func() error {
			out, _ := harness.Homeward(t, "status", "--dir", b.Dir)
			return harness.Mentions(out, advice)
		})
	}
	awaitStatus("homeward salvage --without north-1")
	b.command(succeeds, "salvage --without north-1 --yes")
	b.Reload()
	b.sdk = b.Client()
	awaitStatus("Funds are on hold")

	resend := func(lines string) string {
		path := filepath.Join(t.TempDir(), "lost.csv")
		if err := os.WriteFile(path, []byte("kind,market,account,request_id,amount\n"+lines), 0o600); err != nil {
			t.Fatal(err)
		}
		return "books resend " + path
	}
	allButThePayout := "freeze,," + customer + ",inquiry,\nwithdrawal,," + customer + ",bank-1,800\n" +
		"deposit,," + customer + ",007,1000\nclose," + lost + ",,full-time,\n"
	b.command(fails, resend("deposit,,"+customer+",7,1000\n"), "007")
	releases := filepath.Join(t.TempDir(), "releases.csv")
	respelt := "kind,market,account,request_id,amount,bet_request_id,cause\nrelease," + lost + ",123,kept,10,b1,lapsed\n"
	if err := os.WriteFile(releases, []byte(respelt), 0o600); err != nil {
		t.Fatal(err)
	}
	b.command(fails, "books resend "+releases, "kept of 00123")
	b.command(fails, resend(allButThePayout), "line 3: "+customer+" has -100")
	b.command(fails, "books check", "funds are on hold")
	b.want("MARKET_CLOSED", bet(lost, "plain", "late", 1))

	for range 2 {
		b.command(succeeds, resend(allButThePayout+"payout,"+lost+","+customer+",win,1000\n"))
	}
	if a := b.account(customer); a.Balance != 100 || a.Status != client.AccountFrozen {
		t.Errorf("the account ends as %v", a)
	}
	b.want("ACCOUNT_FROZEN", bet(kept, customer, "b3", 1))
	b.command(succeeds, "books check")
}
