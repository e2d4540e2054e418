package ledger

import (
	"reflect"
	"testing"

	"github.com/kestrel-odds/homeward/internal/core/schema"
)

func TestWhatReconcilingUndidOutlastsARestart(t *testing.T) {
	before, after := newFunds(1, new(halts)), newFunds(2, new(halts))
	before.beginGeneration(9)
	for kind, amount := range map[schema.Kind]int64{schema.KindRefund: 3, schema.KindPayoutUndone: 20, schema.KindReleaseUndone: 100} {
		before.accounts.change("north.ana")
		before.undone.Add(&schema.Record{Key: schema.Key{Account: "north.ana", Tagged: kind}, Rebuilt: true, Amount: amount})
	}
	err := after.load([][]byte{before.checkpoint()})
	if want := (Undoings{"north.ana": {Refunded: 3, Reversed: 120}}); err != nil || !reflect.DeepEqual(after.undone, want) || !after.Reconciling() {
		t.Errorf("got %v and %v; reconciling: %v", after.undone, err, after.Reconciling())
	}
}
