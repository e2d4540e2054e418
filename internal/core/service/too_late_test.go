package service

import (
	"testing"

	"github.com/kestrel-odds/homeward/internal/core/ledger"
	"github.com/kestrel-odds/homeward/internal/lab/knownissue"
)

// A backlog is mostly such bets, and is worked off only if they are cheap.
func TestAFundedBetThatIsAlreadyTooLateIsNotDebited(t *testing.T) {
	t.Parallel()
	known := knownissue.Open(t, "a-funded-backlog-is-not-worked-off")
	r, bet := newFundsRig(t), fundedBet("late", 10)
	bet.NotAfter = 1
	if answer := r.call(bet); answer == "accepted" || answer == "waits" || answer == "undecided" {
		t.Fatalf("the bet is %s", answer)
	}
	r.wantMoney(100, 0)
	if _, _, presence, err := r.service.ledger.Find(bet.DebitRequest(r.service.stamp()).Key); err != nil {
		t.Fatal(err)
	} else if presence != ledger.Absent {
		known.Miss(true, "a bet that could only be rejected was debited")
	}
}
