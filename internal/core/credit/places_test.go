package credit

import (
	"testing"

	"github.com/kestrel-odds/homeward/api/admission"
)

func TestChangesForAStoppedShardTakeNoPlaceFromTheOthers(t *testing.T) {
	p := NewPool(2)
	p.SetSilent([]uint32{0})
	var loans []Loan
	for shard := range uint16(2) {
		for i := range Places + 1 {
			loan, ok := p.LendPlace(1, 1, admission.Flow{Shard: shard})
			if ok != (i < Places) {
				t.Fatalf("change %d for shard %d got a place: %v", i, shard, ok)
			}
			loans = append(loans, loan)
		}
	}
	p.SetSilent(nil)
	for _, loan := range loans {
		p.Repay(loan, true)
	}
	if len(p.places) > 0 {
		t.Errorf("these are still taken: %v", p.places)
	}
}
