package funds

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/kestrel-odds/homeward/client"
	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/schema"
	"github.com/kestrel-odds/homeward/internal/lab/knownissue"
	"github.com/kestrel-odds/homeward/internal/lab/rig"
	"github.com/kestrel-odds/homeward/internal/ops/payments"
	"github.com/kestrel-odds/homeward/test/harness"
)

// filePayers has each command that pays an account from a file, by a function that returns it for one line and one that never changes.
func (b *bank) filePayers(account string) map[string]func(id string, amount int) string {
	return map[string]func(string, int) string{
		"deposits": func(id string, amount int) string {
			return "account deposit --batch " + account + " --file " + b.file(fmt.Sprintf("%s;%s;%d\n%[1]s;same;1\n", account, id, amount))
		},
		"resent deposits": func(id string, amount int) string {
			return b.resend(everyColumn + fmt.Sprintf("deposit,,%s,%s,%d,,\ndeposit,,%[1]s,same,1,,\n", account, id, amount))
		},
		"resent payouts": func(id string, amount int) string {
			return b.resend(everyColumn + fmt.Sprintf("payout,%s,%[1]s,%s,%d,,\npayout,%[1]s,%[1]s,same,1,,\n", account, id, amount))
		},
	}
}

// No rule of spelling tells any of these pairs from two ordinary files. The second has a corrected amount too.
func TestACopyInItsBatchPaysNothingTwiceWhateverItsSpellingAndOrder(t *testing.T) {
	b := open(t, oneOfEach)
	for i, way := range []string{"deposits", "resent deposits", "resent payouts"} {
		for j, ids := range [][2]string{{"#01-okt", "#okt-1"}, {"#okt-1", "#okt-27"}, {"#mrt3", "46449"}, {"one", "other"}, {"card-88", "card-8841"}, {"100", "RM100"}} {
			account := fmt.Sprintf("south.n%d-%d", i, j)
			b.stake(account)
			pay := b.filePayers(account)[way]
			b.command(succeeds, pay(ids[0], 500))
			b.command(fails, pay(ids[1], 550), "nothing was sent", "under "+strings.TrimPrefix(ids[0], "#")+",", "give --others 500")
			if paid := b.account(account).Balance; paid != 501 {
				t.Errorf("%s: %v paid %d, of the 501 that is owed", way, ids, paid)
			}
		}
	}
}

func TestAnOriginalOfPlainTextAndItsCopyThatRunAtOncePayOnce(t *testing.T) {
	b := open(t, oneOfEach)
	for i, way := range []string{"deposits", "resent deposits"} {
		account := fmt.Sprint("south.n", i)
		var runs sync.WaitGroup
		for _, ids := range [][]string{{"#okt-1", "#okt-2"}, {"#01-okt", "#02-okt"}, {"win-1", "win-2"}, {"wni-1", "win-2"}} {
			runs.Go(func() {
				err := b.payer(way, account)(t.Context(), ids, payments.Queueing{Wait: time.Minute}, quietly)
				if err != nil && !strings.Contains(err.Error(), "does not explain") {
					t.Errorf("%s: %v", way, err)
				}
			})
		}
		runs.Wait()
		if paid := b.account(account).Balance; paid != 200 {
			t.Errorf("%s: %d was paid, of the 200 that is owed", way, paid)
		}
	}
}

func TestABatchStopsOnlyAFileThatLeavesOutItsDepositsToTheSameAccounts(t *testing.T) {
	b := open(t, oneOfEach)
	deposit := func(batch string, lines ...string) string {
		return "account deposit --batch " + batch + " --file " + b.file(strings.Join(lines, "\n")+"\n")
	}
	var long []string // Its keys fill two records, and part of a third.
	for n := range 13 {
		long = append(long, fmt.Sprintf("north.ana;credit-%d;1", n))
	}
	b.command(fails, "account deposit --file "+b.file(long[0]+"\n"), "nothing was sent", "give --batch")
	b.accept(client.Deposit{Account: "north.ana", RequestID: "card", Amount: 1000})
	b.command(succeeds, deposit("may", long...))
	b.command(succeeds, deposit("may", append(long, "north.ana;added;2")...))
	b.command(succeeds, deposit("may", long[0]))
	b.command(succeeds, deposit("may", "north.bo;part-two;7"))
	b.command(succeeds, deposit("june", "north.ana;next;100"))

	rest := deposit("MAY", "north.ana;rest;20")
	b.command(fails, rest, "nothing was sent", "under credit-12,", "give --others 15")
	for range 2 {
		b.command(succeeds, rest+" --others 15")
	}
	b.awaitBalance("north.ana", 1135)
}

func TestEachLossHasItsOwnBatch(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes a salvage")
	}
	b := open(t, rig.Options{Nodes: 2, Copies: 1, Shards: 1})
	b.command(succeeds, b.resend(everyColumn+"deposit,,north.ana,before,100,,\n"))
	b.AwaitEveryCopy()
	b.Fault("kill", "south-1")
	b.salvageWithoutNorth()
	b.command(succeeds, b.resend(everyColumn+"deposit,,north.ana,after,100,,\n"))
	b.awaitBalance("north.ana", 200)
}

// depositIn runs a file that pays 100 under one id to each of some accounts.
func (b *bank) depositIn(batch, id string, report func(payments.Progress), accounts ...string) error {
	var lines []line
	for _, account := range accounts {
		lines = append(lines, line{account, id, 100})
	}
	return b.pay(b.t.Context(), "deposits", batch, lines, 100*int64(len(lines)), payments.Queueing{}, report)
}

func customers(count int) (names []string) {
	for n := range count {
		names = append(names, fmt.Sprint("north.c", n))
	}
	return names
}

func TestACopyInAnotherBatchThatOvertakesItsOriginalIsSeen(t *testing.T) {
	b := open(t, oneOfEach)
	all := customers(200)
	overtake := sync.OnceFunc(func() { harness.Must(t, b.depositIn("saved", "7", quietly, all...)) })
	if err := b.depositIn("original", "#007", func(payments.Progress) { overtake() }, all...); !strings.Contains(fmt.Sprint(err), "give --others 20000") {
		t.Errorf("the original ended with %v", err)
	}
	b.awaitBalance(all[199], 100)
}

func TestAFewLinesOfACopyInAnotherBatchThatOvertakeALongFileAreSeen(t *testing.T) {
	b := open(t, oneOfEach)
	all := customers(200)
	for i, way := range []string{"deposits", "resent deposits"} {
		// It is the last that a sample by hashes would take.
		last := slices.MaxFunc(all, func(x, y string) int {
			sumX, sumY := sha256.Sum256([]byte(x)), sha256.Sum256([]byte(y))
			return bytes.Compare(sumX[:], sumY[:])
		})
		id := fmt.Sprint(7 + i)
		overtake := sync.OnceFunc(func() {
			harness.Must(t, b.pay(t.Context(), way, "saved", []line{{last, id, 100}}, 100, payments.Queueing{}, quietly))
		})
		if err := b.depositIn("original"+id, "#00"+id, func(payments.Progress) { overtake() }, all...); !strings.Contains(fmt.Sprint(err), "give --others 100") {
			t.Errorf("%s: the original ended with %v", way, err)
		}
		b.awaitBalance(last, int64(100+100*i))
	}
}

func TestAJoinedFilePaysOnceUnderItsOwnSum(t *testing.T) {
	known := knownissue.Limit(t, "a-file-is-vouched-for-wrongly")
	b := open(t, oneOfEach)
	if b.payer("deposits", "north.ana")(t.Context(), []string{"RM100", "100"}, payments.Queueing{}, quietly) == nil {
		paid := b.account("north.ana").Balance
		known.Miss(paid == 200, "%d was paid, of the 100 that is owed", paid)
	}
}

func TestACopyPaysOnceUnderAnotherBatchsName(t *testing.T) {
	known := knownissue.Limit(t, "a-file-is-vouched-for-wrongly")
	b := open(t, oneOfEach)
	harness.Must(t, b.depositIn("copy", "100", quietly, "north.ana"))
	if b.depositIn("original", "RM100", quietly, "north.ana") == nil {
		paid := b.account("north.ana").Balance
		known.Miss(paid == 200, "%d was paid, of the 100 that is owed", paid)
	}
}

// loseBatch pays crad-1 to an account in a shard, while the shards numbered 0 are being lost. Its batch's first market is in one of those.
// It lists the deposit for books resend, and returns a function that pays the account in that batch.
func loseBatch(t *testing.T, shard string) (_ *bank, account string, deposit func(id string) error) {
	if testing.Short() {
		t.Skip("it takes a salvage")
	}
	b := open(t, rig.Options{Nodes: 2, Copies: 1, Shards: 2})
	account, batch := b.nameIn(shard), "may"
	for ; ; batch += "x" {
		sum := sha256.Sum256([]byte(batch))
		if in, _ := topology.ShardOf(fmt.Sprintf("%s-%x", schema.DepositsRota, sum[:12]), 2); in.Number() == 0 {
			break
		}
	}
	deposit = func(id string) error { return b.depositIn(batch, id, quietly, account) }
	b.accept(client.Deposit{Account: account, RequestID: "opening", Amount: 1})
	b.beginLosing()
	harness.Must(t, deposit("crad-1"))
	b.salvageWithoutNorth()
	if survived := b.account(account).Balance > 1; survived == strings.HasSuffix(shard, "/0") {
		t.Fatalf("the loss has left %v", b.account(account))
	}
	b.command(succeeds, b.resend(everyColumn+"deposit,,"+account+",crad-1,100,,\n"))
	return b, account, deposit
}

func TestADepositThatSurvivesALossKeepsItsBatch(t *testing.T) {
	b, account, deposit := loseBatch(t, "south/1")
	if err := deposit("card-1"); !strings.Contains(fmt.Sprint(err), "give --others 100") {
		t.Errorf("the correction ended with %v", err)
	}
	harness.Must(t, b.depositIn("june", "card-2", quietly, account))
	b.awaitBalance(account, 201)
}

func TestACorrectedIdIsRefusedAfterALossOfItsBatch(t *testing.T) {
	b, account, deposit := loseBatch(t, "south/0")
	known := knownissue.Open(t, "a-loss-can-take-a-batchs-keys")
	if deposit("card-1") == nil {
		paid := b.account(account).Balance - 1
		known.Miss(paid == 200, "%d was paid, of the 100 that is owed", paid)
	}
}

func TestAFileThatIsRunAgainAfterALossHasItsBatchBack(t *testing.T) {
	b, account, deposit := loseBatch(t, "south/0")
	harness.Must(t, deposit("crad-1"))
	if err := deposit("card-1"); !strings.Contains(fmt.Sprint(err), "give --others 100") {
		t.Errorf("the correction ended with %v", err)
	}
	b.awaitBalance(account, 101)
}
