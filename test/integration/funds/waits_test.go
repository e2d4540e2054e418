package funds

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/kestrel-odds/homeward/client"
	"github.com/kestrel-odds/homeward/internal/core/schema"
	"github.com/kestrel-odds/homeward/internal/lab/knownissue"
	"github.com/kestrel-odds/homeward/internal/lab/rig"
	"github.com/kestrel-odds/homeward/internal/ops/payments"
	"github.com/kestrel-odds/homeward/test/harness"
)

func rotaOfDepositsTo(account string) string {
	sum := sha256.Sum256([]byte(account))
	return fmt.Sprintf("%s-to-%x", schema.DepositsRota, sum[:12])
}

// markAsRival writes what another file's run does to take a turn ("ask") or to give it up ("left").
func (b *bank) markAsRival(rota, step string) {
	b.t.Helper()
	b.want("ABORTED", client.Resolve{Market: rota, Account: "homeward", RequestID: step + ":file:rival:0", Kind: client.KindPayout})
}

// The rival comes between the run's first look and its asking, which two files that start together do only by chance.
func TestARunThatFindsALaterAccountTakenLetsGoOfTheOthers(t *testing.T) {
	b := open(t, oneOfEach)
	accounts := customers(3)
	slices.SortFunc(accounts, func(x, y string) int { return strings.Compare(rotaOfDepositsTo(x), rotaOfDepositsTo(y)) })
	free, taken := accounts[:2], accounts[2]
	deposit := func(id string, to []string, wait time.Duration, report func(payments.Progress)) error {
		var lines []line
		for _, account := range to {
			lines = append(lines, line{account, id, 100})
		}
		return b.pay(t.Context(), "deposits", "batch-"+id, lines, 100*int64(len(lines)), payments.Queueing{Wait: wait}, report)
	}

	checking, overtaken, ended := make(chan struct{}), make(chan struct{}), make(chan error, 1)
	letRivalIn := sync.OnceFunc(func() {
		close(checking)
		select {
		case <-overtaken:
		case <-t.Context().Done():
		}
	})
	go func() { ended <- deposit("7", accounts, time.Hour, func(payments.Progress) { letRivalIn() }) }()
	select {
	case <-checking:
	case err := <-ended:
		t.Fatalf("the run ended with %v before its check", err)
	}
	b.markAsRival(rotaOfDepositsTo(taken), "ask")
	close(overtaken)
	for _, account := range free {
		harness.Await(t, "the run to ask for the turn of "+account, func() error {
			_, err := b.sdk.ReadMarket(t.Context(), client.Read{Market: rotaOfDepositsTo(account)})
			return err
		})
	}

	harness.Must(t, deposit("9", free, time.Minute, quietly))
	for _, account := range free {
		b.awaitBalance(account, 100)
	}
	b.markAsRival(rotaOfDepositsTo(taken), "left")
	harness.Must(t, <-ended)
	for i, owed := range []int64{200, 200, 100} {
		b.awaitBalance(accounts[i], owed)
	}
}

// The rival does what the command of 88e2db18 does after its check: it takes the one turn of all deposits, and pays.
func TestAFileOfDepositsWaitsForAnOlderCommandInAnotherBatch(t *testing.T) {
	known := knownissue.Open(t, "old-and-new-commands-share-no-turn")
	b := open(t, oneOfEach)
	b.markAsRival(schema.DepositsRota, "ask")
	if err := b.depositIn("saved", "7", quietly, "north.ana"); err != nil {
		wantHeldUp(t, err)
		return
	}
	b.accept(client.Deposit{Account: "north.ana", RequestID: "007", Amount: 100})
	paid := b.account("north.ana").Balance
	known.Miss(paid == 200, "%d was paid, of the 100 that is owed", paid)
}

// A file that was waiting for the halt to end would be checked at the same point as this one.
func TestNoFileIsPaidBetweenAResendThatFailedAndItsNextRun(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes a salvage")
	}
	known := knownissue.Open(t, "a-file-pays-once-a-resend-has-failed")
	b := open(t, rig.Options{Nodes: 2, Copies: 1, Shards: 1})
	b.stake("north.a")
	b.beginLosing()
	b.accept(client.Payout{Market: "north.a", Account: "north.a", RequestID: "win-1", Amount: 400})
	b.salvageWithoutNorth()
	b.awaitBalance("north.a", 0)

	const lost = withReversals + "payout,north.a,north.a,win-1,400,\n"
	b.command(fails, b.resend(lost+"reversal,north.a,north.a,undo,,mistyped\n"), "line 3")
	err := b.pay(t.Context(), "payouts", "north.a", []line{{"north.a", "right-1", 450}}, 450, payments.Queueing{}, quietly)
	b.command(succeeds, b.resend(lost))
	if err == nil {
		paid := b.account("north.a").Balance
		known.Miss(paid == 850, "%d was paid, by a file of 400 and its correction of 450", paid)
	}
}
