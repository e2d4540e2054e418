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
	saved.loss.setOverpaid(escrowName{"north.m", true})
	saved.loss.setOverpaid(escrowName{"north.a", false})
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
