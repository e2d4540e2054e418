package e2e

import (
	"cmp"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/kestrel-odds/homeward/client"
	"github.com/kestrel-odds/homeward/internal/lab/rig"
	"github.com/kestrel-odds/homeward/test/harness"
)

func transferFile(t *testing.T, lines ...string) string {
	file := filepath.Join(t.TempDir(), "transfers.csv")
	must(t, os.WriteFile(file, []byte("account,request_id,amount\n"+strings.Join(lines, "\n")), 0o600))
	return file
}

func TestACashiersCommands(t *testing.T) {
	long(t)
	c := start(t, rig.Options{})
	const stake = " --selection 1 --price 250 --stake "
	tokenOf := func(name, role string) string {
		words := strings.Fields(c.operate("token create " + name + " --role " + role))
		return words[len(words)-1]
	}
	shop := tokenOf("shop", "bets")

	c.mustRefuse("account read north.ana", "there is no account", "homeward account deposit north.ana")
	c.mustRefuse("account deposit ana 5", "north.NAME")
	c.mustRefuse("account deposit north.ana 12.50", "minor units")
	c.mustRefuse("account deposit north.ana 5 --token "+shop, "--role funds")
	c.mustRefuse("account deposit --file "+transferFile(t, "north.ana,d0,5")+" --token "+shop, "--role funds")
	for range 2 {
		c.operate("account deposit north.ana 1000 --request-id d1", "accepted: deposit of 1000", "position 1")
	}
	c.mustRefuse("account deposit --file "+transferFile(t, "north.ana,d1,999", "south.bo,d1,500"), "1 of 2 deposits accepted", "north.ana,d1: already exists")
	c.mustRefuse("account withdraw north.ana 1001", "rejected (insufficient funds)", "nothing changed")
	c.operate("account withdraw north.ana 100 --request-id w1")
	c.operate("account resolve north.ana w1", "accepted: withdrawal of 100")
	c.operate("account freeze north.anna", "did not exist")
	c.operate("account freeze north.ana", "accepted: freeze the account")
	c.mustRefuse("account unfreeze north.ana --request-id u1", "needs --account-version")
	c.mustRefuse("account withdraw north.ana 1", "rejected (account frozen)")
	c.operate("account unfreeze north.ana", "accepted: unfreeze the account")

	c.operate("market create north.cup south.vase --funded-only", "funded accounts only")
	c.operate("market list --prefix north.cup", "funded accounts only")
	c.operate("bet place north.cup cy"+stake+"1", "rejected (funded only)")
	for _, market := range []string{"north.cup", "south.vase"} {
		c.operate("bet place "+market+" north.ana"+stake+"300", "accepted")
		c.operate("bet place "+market+" south.bo"+stake+"200", "accepted")
	}
	c.operate("account read north.ana --after 6 --limit 1", "balance 300", "north.cup", "-300", "1 more: continue with --after 7")

	// A file is paid only if all of it can be, and a market with a winner cannot be voided.
	c.mustRefuse("market payout north.cap --file "+transferFile(t, "south.bo,win,1"), "there is no market")
	c.mustRefuse("market payout north.cup --file "+transferFile(t, "south.bo,win,490", "north.house,fee,11"), "nothing was sent", "501", "holds 500")
	c.mustRefuse("market payout north.cup south.bo 501", "rejected (insufficient escrow)")
	c.operate("market payout north.cup south.bo 490 --request-id win", "accepted: pay out 490")
	c.mustRefuse("market void north.cup", "not confirmed")
	c.mustRefuse("market void north.cup --yes", "south.bo has been paid 290 more than it staked", "homeward market payout north.cup --file")
	c.operate("market read north.cup", "is closed", "escrow 10 (10 funded)", "pay out 490, by")
	c.mustRefuse("market payout north.cup --file "+transferFile(t, "south.bo,win,491"), "0 of 1 payout accepted", "south.bo,win: already exists")
	c.operate("market payout north.cup --file "+transferFile(t, "south.bo,win,490", "north.house,fee,10"), "2 of 2 payouts accepted, for 500")

	// A trader could close it, and could not then pay anybody back.
	c.mustRefuse("market void south.vase --yes --token "+tokenOf("desk", "trading"), "was not closed", "role admin")
	c.operate("market read south.vase", "is open")

	c.operate("market payout south.vase north.ana 120")
	c.operate("market void south.vase --yes", "2 of 2 payouts accepted, for 380", "is void")
	c.operate("market void south.vase --yes", "0 of 0 payouts", "is void")
	c.operate("account read north.ana", "balance 600")
	c.operate("account read south.bo", "balance 790")
}

// killHalfWay kills a command once it has begun to move money, and fails if it had finished by then.
func (c *cluster) killHalfWay(line string, progress func() (begun, finished bool)) {
	c.t.Helper()
	cmd := exec.CommandContext(c.t.Context(), harness.Binary(c.t), on(c.options.Dir, line)...)
	must(c.t, cmd.Start())
	// It runs in short slices, so that it cannot finish while a slow read is looking at its progress.
	deadline := time.Now().Add(patience)
	for begun := false; !begun; begun, _ = progress() {
		must(c.t, expect(time.Now().Before(deadline), "%s never began", line))
		must(c.t, cmd.Process.Signal(syscall.SIGCONT))
		time.Sleep(10 * time.Millisecond)
		must(c.t, cmd.Process.Signal(syscall.SIGSTOP))
	}
	must(c.t, cmd.Process.Kill())
	cmd.Wait()
	_, finished := progress()
	must(c.t, expect(!finished, "%s had finished before it was killed", line))
}

func TestBulkCommandsThatAreKilledHalfWayAreSafeToRunAgain(t *testing.T) {
	long(t)
	// Three times what the SDK has in flight, so that a kill leaves some unsent.
	const lines, accounts, amount = 50_000, 100, 10
	c := start(t, rig.Options{})
	ctx := t.Context()
	sdk := c.sdkFor("test", "admin", "north")
	account := func(i int) string { return fmt.Sprintf("%s.a%d", []string{"north", "south"}[i%2], i%accounts) }
	var rows []string
	for i := range lines {
		rows = append(rows, fmt.Sprintf("%s,r%d,%d", account(i), i, amount))
	}
	file := transferFile(t, rows...)
	const share = lines / accounts * amount
	balanceOf := func(i int) int64 {
		a, _ := sdk.ReadAccount(ctx, client.AccountRead{Account: account(i)}) // One that is not open has nothing.
		return a.GetBalance()
	}
	wantEveryShare := func() {
		t.Helper()
		for i := range accounts {
			// A killed command's last payouts may still be on their way to their accounts.
			await(t, "every credit", func() error { return expect(balanceOf(i) >= share, "%s has %d", account(i), balanceOf(i)) })
			must(t, expect(balanceOf(i) == share, "%s has %d, and should have %d", account(i), balanceOf(i), share))
		}
	}
	stakeEverything := func(market string) {
		var bets []client.Bet
		for i := range lines {
			bets = append(bets, client.Bet{Market: market, Account: account(i), Selection: 1, Side: client.Back, Price: 200, Stake: amount})
		}
		// On a slow machine a debit may stay open for 3 s. Only then may its bet be aborted and refunded, and it is placed anew.
		for round := 0; len(bets) > 0; round++ {
			must(t, expect(round < 3, "%d bets were aborted three times", len(bets)))
			sentAt := map[string]time.Time{}
			stamped := func(yield func(client.Request) bool) {
				for _, bet := range bets {
					bet.RequestID = client.NewRequestID()
					sentAt[bet.RequestID] = time.Now()
					if !yield(bet) {
						return
					}
				}
			}
			var aborted []client.Bet
			must(t, sdk.SendAll(ctx, stamped, func(sent client.Request, r client.Result) error {
				if r.Err != nil || r.Receipt.GetOutcome() != client.Aborted {
					return cmp.Or(r.Err, expect(r.Receipt.GetOutcome() == client.Accepted, "a bet got %v", r.Receipt.Record))
				}
				bet := sent.(client.Bet)
				aborted = append(aborted, bet)
				age := r.Receipt.GetDecidedAt().AsTime().Sub(sentAt[bet.RequestID])
				return expect(age >= 3*time.Second, "only %v after it was sent, a bet got %v", age, r.Receipt.Record)
			}))
			t.Logf("%d of %d bets were aborted", len(aborted), len(bets))
			bets = aborted
		}
	}
	emptying := func(market string, escrow int64) func() (bool, bool) {
		return func() (begun, finished bool) {
			m, err := sdk.ReadMarket(ctx, client.Read{Market: market})
			must(t, err)
			return m.Escrow < escrow, m.Escrow == 0
		}
	}

	deposit := "account deposit --file " + file
	c.killHalfWay(deposit, func() (begun, finished bool) { return balanceOf(0) > 0, balanceOf(0) == share })
	c.operate(deposit, "50000 of 50000 deposits accepted, for 500000")
	wantEveryShare()

	stakeEverything(markets[0])
	payOut := "market payout " + markets[0] + " --file " + file
	c.killHalfWay(payOut, emptying(markets[0], lines*amount))
	c.operate(payOut, "50000 of 50000 payouts accepted, for 500000")
	wantEveryShare()

	// Each account has had a bet and a half back already.
	stakeEverything(markets[1])
	void := "market void " + markets[1] + " --yes"
	var cancels []string
	for i := range accounts {
		cancels = append(cancels, fmt.Sprintf("%s,cancel,%d", account(i), amount*3/2))
	}
	c.operate("market payout " + markets[1] + " --file " + transferFile(t, cancels...))
	c.killHalfWay(void, emptying(markets[1], lines*amount-accounts*amount*3/2))
	c.operate(void, "is void")
	wantEveryShare()
}
