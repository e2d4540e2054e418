package ledger

import (
	"bytes"
	"reflect"
	"testing"

	"github.com/kestrel-odds/homeward/internal/core/schema"
)

func TestACheckpointKeepsTheHoldAndAnEscrowsDebt(t *testing.T) {
	for _, onHold := range []bool{false, true} {
		saved, loaded := newFunds(1, &noHalts), newFunds(1, &noHalts)
		saved.onHold = onHold
		if err := loaded.load([][]byte{saved.checkpoint()}); err != nil || loaded.OnHold() != onHold {
			t.Errorf("a hold of %v came back as %v, with %v", onHold, loaded.OnHold(), err)
		}
	}
	inDebt := market{status: schema.Closed, drawn: true, funded: -1, position: 3, first: 1}
	if got, err := decodeRow(encodeRow(&inDebt)); err != nil || got != inDebt || !got.resident() {
		t.Errorf("got %+v and %v", got, err)
	}
}

func TestACheckpointKeepsAPlainDebtDuringAHoldAndAfterIt(t *testing.T) {
	for _, onHold := range []bool{false, true} {
		saved, loaded := newFunds(1, &noHalts), newFunds(1, &noHalts)
		saved.onHold = onHold
		saved.notePlainEscrow("north.m", -7)
		saved.notePlainEscrow("north.repaid", -7)
		saved.notePlainEscrow("north.repaid", 0)
		err := loaded.load([][]byte{saved.checkpoint()})
		if b := loaded.TryBooks(); err != nil || b.OnHold != onHold || loaded.loss.partial || !reflect.DeepEqual(b.Overdrawn, map[string]int64{"north.m": 7}) {
			t.Errorf("got %+v and %v", b, err)
		}
	}
}

func TestAnOldEndOfReconcilingBeginsNoHold(t *testing.T) {
	f := newFunds(1, &noHalts)
	f.beginGeneration(1)
	if err := f.applySettlement(&stored{settles: settlesAll}, nil, 0); err != nil || f.Reconciling() || f.OnHold() {
		t.Errorf("got %v, reconciling %v and on hold %v", err, f.Reconciling(), f.OnHold())
	}
}

func TestACheckpointKeepsWhatWasTakenBackUnlessAnOlderNodeMayReadIt(t *testing.T) {
	saved, plain := newFunds(1, &halts{leaps: minLeap}), newFunds(1, &noHalts)
	saved.beginGeneration(1)
	saved.loss.takenBack.set("north.ana", takings{7, 3})
	saved.loss.setOverpaid(escrowName{"north.m", true}, 500)
	saved.loss.setOverpaid(escrowName{"north.a", false}, 0)
	saved.loss.lulls, saved.loss.partial = []uint64{3, 9}, true
	saved.loss.lastKept = schema.Day
	saved.loss.noteLimits("north.ana", only(schema.Weekly))
	loaded := newFunds(1, &noHalts)
	if err := loaded.load([][]byte{saved.checkpoint()}); err != nil || !reflect.DeepEqual(loaded.loss, saved.loss) {
		t.Errorf("got %+v and %v", loaded.loss, err)
	}
	saved.KeepLossOutOfCheckpoints(true)
	plain.openedAt, plain.reconciling, plain.loss.unsaved = 1, true, true
	if got, want := saved.checkpoint(), plain.checkpoint(); !bytes.Equal(got, want) {
		t.Errorf("got %x, want %x", got, want)
	}
}

func TestAHoldFromACheckpointWithoutItsLossKnowsWhatItCannotTell(t *testing.T) {
	h := &halts{leaps: minLeap, raised: minLeap + 1}
	saved, loaded := newFunds(1, h), newFunds(1, h)
	saved.onHold = true
	saved.KeepLossOutOfCheckpoints(true)
	if err := loaded.load([][]byte{saved.checkpoint()}); err != nil {
		t.Fatal(err)
	}
	loaded.dateLoss()
	hold, req := HoldOf(&Draft{ledger: &Ledger{}}), &schema.Request{Key: schema.Key{Account: "north.ana"}, Amount: 10}
	hold.draft.ledger.Funds.loss = loaded.loss
	if hold.mayLackBets(&market{status: schema.Closed}, req) || !hold.mayLackBets(&market{status: schema.Closed, raised: h.raised}, req) {
		t.Error("it cannot tell a close that survived from one that was sent again")
	}
	if !hold.couldPay(&account{charged: true}, req) || hold.couldPay(&account{}, req) {
		t.Error("only an account that has had a payout reversed may owe a withdrawal")
	}
}

func TestAHoldFromACheckpointWithoutItsLossTellsAPlainCloseBeforeTheNextLoss(t *testing.T) {
	opened := []schema.HaltInForce{{AskedBy: OpenedBy}}
	for _, inForce := range [][]schema.HaltInForce{nil, opened} {
		h := &halts{leaps: minLeap, raised: minLeap + 4, inForce: inForce} // An ordinary halt has come and gone too.
		saved, loaded := newFunds(1, h), newFunds(1, h)
		saved.onHold = true
		saved.KeepLossOutOfCheckpoints(true)
		if err := loaded.load([][]byte{saved.checkpoint()}); err != nil {
			t.Fatal(err)
		}
		loaded.dateLoss()

		*h = halts{leaps: h.leaps + minLeap, raised: h.raised + minLeap + 1, inForce: opened}
		loaded.beginGeneration(1)
		loaded.noteHalt()
		hold, req := HoldOf(&Draft{ledger: &Ledger{}}), &schema.Request{Key: schema.Key{Account: "plain"}}
		hold.draft.ledger.Funds.loss = loaded.loss
		for when, raised := range map[string]uint64{"before": minLeap + 2, "after": minLeap + 4} {
			if got, halted := hold.mayLackBets(&market{status: schema.Closed, raised: raised}, req), inForce != nil; got != halted {
				t.Errorf("with the first loss's halt in force %v, a market that closed %s the ordinary halt may lack bets: %v", halted, when, got)
			}
		}
		if !hold.mayLackBets(&market{status: schema.Closed, raised: h.raised}, req) {
			t.Error("a close that was sent again after the second loss passes for one that survived")
		}
	}
}
