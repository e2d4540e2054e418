package ledger

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"strings"
	"testing"

	"github.com/kestrel-odds/homeward/internal/core/schema"
)

func TestAccountsWithNamesOfEveryLengthKeepApart(t *testing.T) {
	const n = 20_000
	name := func(i int) string {
		id := fmt.Sprint(i)
		return id + strings.Repeat("x", i%(schema.MaxIDLength+1-len(id)))
	}
	var as accounts
	for round := range 2 {
		for i := range n {
			a := as.change(name(i))
			a.balance, a.hidesExclusion = a.balance+int64(i), round == 1
		}
	}
	walked := 0
	for chunk := range as.chunks {
		as.walk(chunk, func(s *accountSlot) {
			if want := (account{balance: 2 * int64(walked), hidesExclusion: true}); s.id() != name(walked) || as.get(s.id()) != want {
				t.Fatalf("account %d is %s, with %+v", walked, s.id(), s.account)
			}
			walked++
		})
	}
	if walked != n || as.count != n || len(as.unsaved) != n || as.get("absent") != (account{}) {
		t.Errorf("walked %d, counted %d, and %d are unsaved", walked, as.count, len(as.unsaved))
	}
}

// A table that copies itself to grow holds up every bet of the node meanwhile.
func TestOpeningAccountsNeverAllocatesInProportionToThem(t *testing.T) {
	var as accounts
	var before, after runtime.MemStats
	for i := 0; i < 200_000; {
		runtime.ReadMemStats(&before)
		for end := i + 500; i < end; i++ {
			as.open(fmt.Sprint("north.a", i))
		}
		if runtime.ReadMemStats(&after); after.TotalAlloc-before.TotalAlloc > 1<<20 {
			t.Fatalf("the 500 accounts before number %d took %d bytes", i, after.TotalAlloc-before.TotalAlloc)
		}
	}
}

// BenchmarkFindAccount looks up a group of accounts at random, among a shard's share of 100 million.
func BenchmarkFindAccount(b *testing.B) {
	const n = 8_400_000
	l := new(Ledger)
	as := &l.Funds.accounts
	for i := range n {
		as.open(fmt.Sprint("north.a", i))
	}
	ids := make([]string, 1<<20)
	for i := range ids {
		ids[i] = fmt.Sprint("north.a", rand.IntN(n))
	}
	for i := 0; b.Loop(); i = (i + 1) % len(ids) {
		if i%GroupSize == 0 {
			l.group.accounts = append(l.group.accounts, ids[i:i+GroupSize]...)
			prefetchGroup(l, 0, true)
		}
		as.get(ids[i])
	}
}
