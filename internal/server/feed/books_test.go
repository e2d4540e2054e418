package feed

import (
	"testing"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/ledger"
)

func TestDebtsComeInPages(t *testing.T) {
	books := &ledger.Books{Debts: map[string]int64{"north.c": 3, "north.a": 1, "north.b": 2}}
	want := WantBooks{MaxDebts: 1}
	for amount := int64(1); amount <= 3; amount++ {
		var m pb.ShardBooks
		err := m.UnmarshalVT(encodeBooks(topology.Shard(topology.North, 0), books, want))
		if err != nil || len(m.Debts) != 1 || m.Debts[0].Amount != amount || m.MoreDebts != (amount < 3) {
			t.Fatalf("after %q came %v and %v", want.DebtsAfter, &m, err)
		}
		want.DebtsAfter = m.Debts[0].Account
	}
}
