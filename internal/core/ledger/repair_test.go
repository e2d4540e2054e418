package ledger

import (
	"reflect"
	"testing"
)

func TestWhatReconcilingUndidOutlastsARestart(t *testing.T) {
	before, after := newFunds(1, new(halts)), newFunds(2, new(halts))
	before.beginGeneration(9)
	for kind, amount := range map[Kind]int64{KindRefund: 3, KindPayoutReversal: 20, KindReleaseReversal: 100} {
		before.accounts.change("north.ana")
		before.undone.Add(&Record{Key: Key{Account: "north.ana", Tagged: kind}, Rebuilt: true, Amount: amount})
	}
	err := after.load([][]byte{before.checkpoint()})
	if want := (Undoings{"north.ana": {Refunded: 3, Reversed: 120}}); err != nil || !reflect.DeepEqual(after.undone, want) || !after.Reconciling() {
		t.Errorf("got %v and %v; reconciling: %v", after.undone, err, after.Reconciling())
	}
}
