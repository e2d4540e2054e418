package funds

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/kestrel-odds/homeward/client"
	"github.com/kestrel-odds/homeward/internal/lab/rig"
	"github.com/kestrel-odds/homeward/test/harness"
)

// bareFile returns the path of a file of payments.
func (b *bank) bareFile(text string) string {
	path := filepath.Join(b.t.TempDir(), "payments.csv")
	harness.Must(b.t, os.WriteFile(path, []byte("\ufeffAccount;Request ID;Amount\r\n"+text), 0o600))
	return path
}

// file returns the path of a file of payments, and the --total that an honest maker would give for it.
func (b *bank) file(text string) string {
	total := 0
	for _, line := range strings.Fields(text) {
		amount, err := strconv.Atoi(line[strings.LastIndex(line, ";")+1:])
		harness.Must(b.t, err)
		total += amount
	}
	return fmt.Sprint(b.bareFile(text), " --total ", total)
}

func TestACashiersDay(t *testing.T) {
	b := open(t, rig.Options{})
	b.command(succeeds, "market create north.final --funded-only", "funded accounts only")
	b.command(fails, "account read north.ana", "there is no account north.ana")
	b.command(fails, "account deposit --batch old --file "+b.file("north.ana;old;1000\r\nbo;old;500\r\n"), "nothing was sent", "line 3", "north.NAME")
	for range 2 {
		b.command(succeeds, "account deposit --batch old --file "+b.file("north.ana;old;1000\r\nsouth.bo;old;500\r\n"), "1500 in 2 deposits", "opened 2 accounts")
		b.command(succeeds, "account deposit south.bo 100 --request-id card", "accepted: deposit of 100", "600")
	}
	b.command(fails, "account deposit --batch old --file "+b.file("north.ana;old;1001\r\nsouth.bo;new;1\r\n"), "nothing was sent", "line 2", "already exists")
	b.command(fails, "account deposit south.bo 100", "nothing was sent", "--request-id")
	b.command(fails, "account withdraw south.bo 601 --request-id much", "insufficient funds")
	b.command(succeeds, "account resolve south.bo late", "aborted")
	b.command(fails, "account deposit south.bo 5 --request-id late", "aborted")

	b.want("FUNDED_ONLY", bet("north.final", "ana", "b", 1))
	b.accept(bet("north.final", "north.ana", "b", 400), bet("north.final", "south.bo", "b", 600))
	b.command(fails, "market payout north.final --file "+b.file("south.bo;win;900\r\nnorth.anna;win;100\r\n"), "nothing was sent", "line 3", "no account north.anna")
	b.command(fails, "market payout north.final --file "+b.file("bo;win;900\r\n"), "nothing was sent", "bo is a plain account")
	b.command(succeeds, "market payout north.final --file "+b.file("south.bo;win;900\r\n"), "paid 900")
	b.command(succeeds, "account read south.bo", "balance 900", "debit to back selection 1", "-600", "credit of a payout", "+900", "(601)")
	b.command(succeeds, "market read north.final", "100 of that is from funded accounts")

	b.create("south.derby")
	b.accept(bet("south.derby", "north.ana", "b", 600), bet("south.derby", "plain", "b", 7))
	b.command(succeeds, "account freeze north.ana")
	b.command(succeeds, "market void south.derby", "released 607 to 2 bets")
	b.command(fails, "account withdraw north.ana 600 --request-id frozen", "account frozen")
	b.command(succeeds, "account exclude north.ana")
	b.command(fails, "account withdraw north.ana 600 --request-id still-frozen", "account frozen")
	b.command(fails, "account reopen north.ana", "needs --account-version")
	b.command(succeeds, "account reopen north.ana --account-version 2")
	b.command(succeeds, "account withdraw north.ana 600 --request-id bank")
	b.command(succeeds, "account exclude north.anna", "did not exist until this request")
	b.command(fails, "market payout north.final --file "+b.file("north.anna;win;100\r\n")+" --others 900", "nothing was sent", "no account north.anna")
	b.command(succeeds, "account reopen north.anna --account-version 2") // It could not deposit otherwise.
	for _, used := range []string{"south.bo;late;5", "north.ana;bank;600"} {
		b.command(fails, "account deposit --batch old --file "+b.file("north.anna;card;5\r\n"+used), "nothing was sent", "line 3")
	}
	b.command(fails, "account deposit --batch old --total 50 --file "+b.bareFile("north.anna;card;5"), "nothing was sent", "cut off")
	b.command(succeeds, "account deposit --batch old --total 50 --file "+b.bareFile("north.anna;card;50"), "opened 1 account")
}

func TestAFileThatASpreadsheetHasSavedPaysNothingTwice(t *testing.T) {
	b := open(t, rig.Options{})
	b.create("north.final")
	b.command(succeeds, "account deposit north.bo 900 --request-id first")
	b.accept(bet("north.final", "north.bo", "b", 900))
	for _, pay := range []string{"account deposit", "market payout north.final"} {
		file := func(ids ...string) string {
			command := pay + " --file " + b.file("north.ana;"+strings.Join(ids, ";10\r\nnorth.ana;")+";10\r\n")
			if pay == "account deposit" { // With a batch for each file, only its spelling can give a copy away.
				command += " --batch " + strings.Join(ids, "-")
			}
			return command
		}
		b.command(succeeds, pay+" north.ana 10 --request-id 007") // As an earlier release left the file half paid.
		b.command(fails, file("007", "8", "1.10", "123456789012345678"), "nothing was sent", "line 2", "put # before")
		b.command(fails, file("7", "8"), "nothing was sent", "line 2", "under 007")
		original := file("#007", "8", "#1.10", "123456789012345678")
		b.command(succeeds, original)
		b.command(succeeds, pay+" north.ana 10 --request-id okt-1")
		for _, changed := range []string{"7", "0008", "8.0", "1.1", "123456789012345000", "01-Oct", "01-okt", "46661"} {
			b.command(fails, file(changed, "new"), "nothing was sent", "line 2", "spreadsheet")
		}
		b.command(succeeds, original)
		b.command(fails, file("#007", "8", "#1.1", "123456789012345678"), "nothing was sent", "line 4", "under 1.10")
		longer := file("#007", "8", "#1.10", "123456789012345678", "46662")
		b.command(fails, longer, "nothing was sent", "line 6", "under okt-1", "give --others 10")
		b.command(fails, longer+" --others 20", "nothing was sent")
		for range 2 {
			b.command(succeeds, longer+" --others 10")
		}
	}
	b.command(succeeds, "account read north.ana", "balance 120")
}

func TestAFileIsPaidOnlyUnderItsMakersTotal(t *testing.T) {
	b := open(t, oneOfEach)
	b.create("north.final")
	b.accept(client.Deposit{Account: "north.ana", RequestID: "card", Amount: 9000})
	b.accept(bet("north.final", "north.ana", "b", 9000))
	const whole = "north.ana;win-1;2500\r\n"
	for _, pay := range []string{"account deposit --batch old --file ", "market payout north.final --file "} {
		for _, damaged := range []string{strings.TrimSuffix(whole, "00\r\n"), whole + "north.ana;01-win;2500\r\n"} {
			b.command(fails, pay+b.bareFile(damaged), "nothing was sent", "give --total")
			b.command(fails, pay+b.bareFile(damaged)+" --total 2500", "nothing was sent", "its maker")
		}
		b.command(succeeds, pay+b.bareFile(whole)+" --total 2500")
	}
	b.awaitBalance("north.ana", 5000)
}

func TestMoneyComesBackOnlyOnceAndOnlyToItsOwner(t *testing.T) {
	const market, ana, bo = "north.final", "south.ana", "north.bo"
	b := open(t, rig.Options{})
	b.create(market)
	b.accept(client.Deposit{Account: ana, RequestID: "d", Amount: 100}, client.Deposit{Account: bo, RequestID: "d", Amount: 100})
	b.accept(bet(market, ana, "b", 100), bet(market, bo, "b", 100), bet(market, "plain", "b", 1000))

	// An order that is paid back under two ids takes nothing of another customer's stake.
	release := client.Release{Market: market, Account: ana, RequestID: "first", BetRequestID: "b", Cause: client.Cancelled, Amount: 100}
	b.accept(release)
	release.RequestID = "second"
	b.want("OVER_RELEASE", release)

	// A misspelt account swallows no payout, and a plain bet mints no funds.
	b.want("UNKNOWN_ACCOUNT", client.Payout{Market: market, Account: "north.boo", RequestID: "win", Amount: 100})
	b.want("INSUFFICIENT_ESCROW", client.Payout{Market: market, Account: bo, RequestID: "mint", Amount: 101})

	// A customer who has excluded themselves gets their winnings, and may take them out.
	b.accept(client.AccountChange{Account: bo, Status: client.AccountExcluded})
	b.accept(client.Payout{Market: market, Account: bo, RequestID: "win", Amount: 100})
	b.want("ACCOUNT_FROZEN", bet(market, bo, "again", 1))
	b.accept(client.Withdrawal{Account: bo, RequestID: "w", Amount: 100})
	b.awaitBalance(ana, 100)
	b.awaitBalance(bo, 0)
}

func TestBetsThatRaceSpendEachUnitOnceAndAreAllOnTheStatement(t *testing.T) {
	const ana, affordable, bets = "south.ana", 1500, 2100
	markets := []string{"north.final", "south.derby"}
	b := open(t, rig.Options{})
	b.create(markets...)
	b.accept(client.Deposit{Account: ana, RequestID: "d", Amount: affordable})
	var spree []client.Request
	for i := range bets {
		spree = append(spree, bet(markets[i%2], ana, "", 1))
	}
	fates := map[string]int64{}
	harness.Must(t, b.sdk.SendAll(t.Context(), slices.Values(spree), func(_ client.Request, r client.Result) error {
		fates[fateOf(r)]++
		return r.Err
	}))
	if short := fates["INSUFFICIENT_FUNDS"] > 0; short && fates["ACCEPTED"] != affordable {
		t.Errorf("with money for %d bets, their fates were %v", affordable, fates)
	}
	b.awaitBalance(ana, affordable-fates["ACCEPTED"]) // On a stalled machine, some may have been aborted.

	var entries uint64
	for e, err := range b.sdk.Statement(t.Context(), ana, 0) {
		harness.Must(t, err)
		if entries++; e.Position != entries {
			t.Fatalf("entry %d has position %d", entries, e.Position)
		}
	}
	if entries <= bets || entries != b.account(ana).Position {
		t.Errorf("the statement has %d entries, for a deposit and %d bets", entries, bets)
	}
}

func TestARepeatedSettlementWaitsUntilTheAccountHasTheMoney(t *testing.T) {
	b := open(t, rig.Options{Nodes: 2, Copies: 1, Shards: 2})
	paid, void, account := b.nameIn("north/0"), b.nameIn("south/0"), b.nameIn("north/1") // The nodes numbered 2 keep the account.
	b.create(paid, void)
	b.accept(client.Deposit{Account: account, RequestID: "d", Amount: 200})
	b.accept(bet(paid, account, "b", 100), bet(void, account, "b", 100))
	b.AwaitEveryCopy()
	commands := []string{"market payout " + paid + " --file " + b.file(account+";win;100\r\n"), "market void " + void}
	b.Fault("pause", "north-2")
	b.Fault("pause", "south-2")
	harness.Await(t, "the money to leave the market", func() error {
		if b.escrow(void) == 0 {
			return nil
		}
		return errors.New(b.command(fails, commands[1]+" --timeout 3s"))
	})
	b.command(fails, commands[1]+" --timeout 3s", "not yet void")
	b.Fault("resume", "north-2")
	b.Fault("resume", "south-2")
	b.command(succeeds, commands[1]+" --timeout 1m", "is void")
	b.AwaitEveryCopy()

	// A payout must first read its account, so one of those replicas stays up, without a majority.
	b.Fault("pause", "south-2")
	b.Fault("pause", "witness")
	harness.Await(t, "the payout to leave the market", func() error {
		if b.escrow(paid) == 0 {
			return nil
		}
		return errors.New(b.command(fails, commands[0]+" --timeout 3s"))
	})
	b.command(fails, commands[0]+" --timeout 3s")
	b.Fault("resume", "south-2")
	b.Fault("resume", "witness")
	b.command(succeeds, commands[0]+" --timeout 1m", "1 had been made before")
	if balance := b.account(account).Balance; balance != 200 {
		t.Errorf("both commands have succeeded, and the balance is %d", balance)
	}
}
