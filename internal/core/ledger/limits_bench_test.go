package ledger_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/kestrel-odds/homeward/internal/core/ledger"
	"github.com/kestrel-odds/homeward/internal/core/ledger/ledgertest"
	"github.com/kestrel-odds/homeward/internal/core/schema"
)

// forgetfulIndex has a ledger make its checkpoints, and keeps nothing.
type forgetfulIndex struct{ *ledgertest.MemIndex }

func (forgetfulIndex) Add(ledger.Tag, ledger.Link)        {}
func (forgetfulIndex) Due(work int) bool                  { return work >= 1<<18 }
func (forgetfulIndex) Checkpoint(ledger.Checkpoint) error { return nil }

// BenchmarkDebit times an owner's ledger as it decides, applies, settles and checkpoints a debit, among two million accounts.
func BenchmarkDebit(b *testing.B) {
	for _, each := range []int{0, 1, 3} {
		b.Run(fmt.Sprint(each, " limits"), func(b *testing.B) { benchmarkDebit(b, each) })
	}
}

func benchmarkDebit(b *testing.B, limitsEach int) {
	const accounts, group = 2_000_000, ledger.GroupSize
	l, _ := ledger.Load(forgetfulIndex{ledgertest.NewMemIndex()}, new(ledgertest.Log))
	d, now, names := l.BeginDraft(2), at("2027-03-12 15:00:00"), make([]string, accounts)
	apply := func() {
		if err := l.Apply(l.Applied()+1, 1, d.Seal(nil), nil); err != nil {
			b.Fatal(err)
		}
	}
	for i := range names {
		names[i] = fmt.Sprint("south.a", i)
		requests := []schema.Request{
			cashier(schema.Deposit, "d", 1e9), setLimit("a", schema.LossLimit, schema.Monthly, 1e8),
			setLimit("b", schema.StakeLimit, schema.Daily, 1e8), setLimit("c", schema.DepositLimit, schema.Weekly, 1e8),
		}
		for _, req := range requests[:1+limitsEach] {
			req.Account = names[i]
			d.Decide(&req, now)
		}
		if i%group == group-1 {
			apply()
		}
	}
	var debits [group]schema.Request
	var keys [group]*schema.Key
	for n := uint64(0); b.Loop(); n++ {
		req := &debits[n%group]
		*req = debit(fmt.Sprint(n), 5, n)
		if req.Account, keys[n%group] = names[rand.IntN(accounts)], &req.Key; n%group != group-1 {
			continue
		}
		now += 300
		l.Prefetch(keys[:])
		for i := range debits {
			if d.MustWait(&debits[i]) || !d.Decide(&debits[i], now) {
				b.Fatalf("%+v was not decided", debits[i].Key)
			}
		}
		apply()
		for _, key := range keys {
			d.Close(key, schema.Verdict{Outcome: schema.Accepted, Stamp: northAt(n)}, now)
		}
		apply()
	}
}
