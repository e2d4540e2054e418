package ledger

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"testing"
)

func TestBooksThatTakeManyStepsAreRightAsOfTheLast(t *testing.T) {
	const accounts, markets = 100_000, 3 * marketsPerStep
	l, random := &Ledger{Funds: newFunds(0, nil)}, rand.New(rand.NewPCG(1, 2))
	balances, escrows := map[string]int64{}, map[string]int64{}
	change := func(newOnes int) {
		id := fmt.Sprint("north.a", random.IntN(accounts+newOnes))
		a := l.Funds.accounts.change(id)
		before := *a
		a.balance = random.Int64N(100) - 5
		a.held, balances[id] = 2*a.balance, a.balance
		l.Funds.accounts.noteDebt(&before, l.Funds.accounts.slot(l.Funds.accounts.changed))

		id = fmt.Sprint("north.m", random.IntN(markets+newOnes))
		b := l.books.find(l.hasher.hashMarket(id), id)
		if b == nil {
			b = l.books.add(l.hasher.hashMarket(id), id, market{})
		}
		was := b.applied.funded
		if b.applied.funded = random.Int64N(9) - 2; b.applied.funded != was {
			l.Funds.escrowChanged(b, was)
		}
		escrows[id] = b.applied.funded
	}
	sum := func(amounts map[string]int64) (total int64, debts map[string]int64) {
		debts = map[string]int64{}
		for id, amount := range amounts {
			if total += amount; amount < 0 {
				debts[id] = -amount
			}
		}
		return total, debts
	}
	for range 2 * accounts {
		change(0)
	}
	if l.Funds.TryBooks() != nil {
		t.Fatal("the books were added up in one go")
	}
	for more := true; more; {
		more = l.Funds.CountBooks()
		for range 3000 { // The last of these come after the count has ended.
			change(1000)
		}
	}
	got := l.Funds.TryBooks()
	inAccounts, debts := sum(balances)
	inMarkets, overdrawn := sum(escrows)
	for range 3000 { // The books are read beside the node's loop, and must stay as they were.
		change(1000)
	}
	gotDebts := map[string]int64{}
	for d := range got.Debts.After("") {
		gotDebts[d.Account] = d.Amount
	}
	if got.Balances != inAccounts || got.Held != 2*inAccounts || got.Escrow != inMarkets || !maps.Equal(gotDebts, debts) || !maps.Equal(got.Overdrawn, overdrawn) {
		t.Errorf("got %d, %d and %d, with %d and %d debts; want %d and %d, with %d and %d",
			got.Balances, got.Held, got.Escrow, len(gotDebts), len(got.Overdrawn), inAccounts, inMarkets, len(debts), len(overdrawn))
	}
}
