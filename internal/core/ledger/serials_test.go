package ledger

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func TestTransfersAreFoundBySerialHoweverLongSomeStayOpen(t *testing.T) {
	random, s := rand.New(rand.NewPCG(1, 2)), newTransfers().open
	var open []*Transfer
	stragglers := 0
	for serial := uint64(1); serial < 20_000; serial += 1 + random.Uint64N(20) {
		open = append(open, &Transfer{Serial: serial})
		s.add(open[len(open)-1])
		for len(open) > 0 && random.IntN(100) < 49 {
			i := random.IntN(len(open))
			closing := open[i]
			found := s.get(closing.Serial)
			if s.remove(closing.Serial); found != closing || s.get(closing.Serial) != nil {
				t.Fatalf("transfer %d was found as %v, and once closed as %v", closing.Serial, found, s.get(closing.Serial))
			}
			open = slices.Delete(open, i, i+1)
		}
		if stragglers += len(s.stragglers); !slices.Equal(s.all(), open) || s.count != len(open) {
			t.Fatalf("after %d it has %d transfers, which are not the %d that are open", serial, s.count, len(open))
		}
	}
	if stragglers == 0 {
		t.Error("none outlasted the ring")
	}
}
