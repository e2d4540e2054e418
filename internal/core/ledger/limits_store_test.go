package ledger

import (
	"math/rand/v2"
	"slices"
	"testing"
	"unsafe"
)

func TestEachAccountKeepsItsOwnLimitsAsTheyGrow(t *testing.T) {
	var s limitStore
	random := rand.New(rand.NewPCG(1, 2))
	accounts, want := make([]account, 3000), make([]limits, 3000)
	for i := range 30_000 {
		if n := random.IntN(len(accounts)); len(want[n]) < maxLimitRun {
			want[n] = append(want[n], limit{amount: int64(i)})
			s.put(&accounts[n], append(s.of(&accounts[n]), limit{amount: int64(i)}))
		}
	}
	for n := range accounts {
		if got := s.of(&accounts[n]); !slices.Equal(got, want[n]) {
			t.Fatalf("account %d has %v, and should have %v", n, got, want[n])
		}
	}
}

func TestALimitTakes24BytesAndAnAccountWithoutAnyNone(t *testing.T) {
	const count, each = 100_000, 3
	var s limitStore
	for range count {
		var a account
		for range each {
			s.put(&a, append(s.of(&a), limit{}))
		}
	}
	if bytes := len(s.chunks) << limitChunkBits * int(unsafe.Sizeof(limit{})); bytes > 25*count*each {
		t.Errorf("they take %d bytes each", bytes/count/each)
	}
	if size := unsafe.Sizeof(account{}); size > 56 {
		t.Errorf("an account takes %d bytes", size)
	}
}
