package ledger

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/kestrel-odds/homeward/internal/base/wire"
	"github.com/kestrel-odds/homeward/internal/core/schema"
)

// BenchmarkFoldFunds folds states of a shard's share of 3 million accounts, in each of which a third have changed.
func BenchmarkFoldFunds(b *testing.B) {
	const accounts = 250_000
	f, random := newFunds(0, nil), rand.New(rand.NewPCG(1, 2))
	var saved [][]byte
	for range 4 {
		for range accounts / 3 {
			f.accounts.change(fmt.Sprint("north.a", random.IntN(accounts))).balance = 1e9
		}
		saved = append(saved, f.checkpoint())
	}
	b.ReportAllocs()
	for b.Loop() {
		if _, err := foldFunds(saved); err != nil {
			b.Fatal(err)
		}
	}
}

func TestAFreezeInAnOldCheckpointHidesAnExclusionIfItMay(t *testing.T) {
	for changes, want := range map[byte]bool{1: false, 2: true} {
		r := wire.NewReader([]byte{0, 0, changes, 3, 3, 1, byte(schema.Frozen), 1})
		if a := readAccount(&r); r.Close() != nil || !a.opened || a.hidesExclusion != want {
			t.Errorf("got %+v and %v", a, r.Err())
		}
	}
}
