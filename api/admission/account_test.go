package admission

import (
	"math/rand/v2"
	"reflect"
	"testing"
)

const allowance = 1600

// fill takes credits until one is refused, and returns how many it got.
func fill(a *Account, silent bool, flow func(n int) Flow) (n int) {
	for ; ; n++ {
		if _, ok := a.Take(flow(n), allowance, silent); !ok {
			return n
		}
	}
}

func oneMarket(int) Flow     { return Flow{Market: 0xffff} }
func manyMarkets(n int) Flow { return Flow{Market: uint16(n % 255 * 257)} }
func resolves(int) Flow      { return Flow{Market: 0xffff, Resolve: true} }

func TestEachClassGetsItsPartBesideAFloodOfAnother(t *testing.T) {
	for name, c := range map[string]struct {
		flood, other func(int) Flow
		want         int
	}{
		"quiet markets beside a hot one": {oneMarket, manyMarkets, allowance/2 - allowance/heavyPart - 1},
		"resolves beside many markets":   {manyMarkets, resolves, allowance / 4},
		"resolves beside a hot market":   {oneMarket, resolves, allowance / 4},
		"bets beside resolves":           {resolves, manyMarkets, allowance / 2},
	} {
		a := NewAccount(8)
		if got := fill(a, false, c.flood); got != allowance {
			t.Errorf("%s: the flood alone got %d credits, want all %d", name, got, allowance)
		}
		if got := fill(a, false, c.other); got != c.want {
			t.Errorf("%s: got %d credits, want %d", name, got, c.want)
		}
	}
}

func TestASlowShardCannotTakeEveryCredit(t *testing.T) {
	a := NewAccount(8)
	fill(a, false, manyMarkets)
	if got := fill(a, false, func(n int) Flow { return Flow{Market: manyMarkets(n).Market, Shard: 1} }); got < allowance/16 {
		t.Errorf("another shard got %d credits", got)
	}
}

func TestWritesThatWaitForASilentShardHoldNoCreditAndAreBounded(t *testing.T) {
	a := NewAccount(8)
	fill(a, false, manyMarkets)
	a.Park(0)
	fill(a, true, manyMarkets)
	if a.Held() != 0 || a.Parked() != parkedPerCredit*allowance {
		t.Errorf("%d are held and %d parked", a.Held(), a.Parked())
	}
}

// A credit that was never given back would narrow the account for good.
func TestAnAccountIsAsNewOnceEveryWriteHasEnded(t *testing.T) {
	random, a := rand.New(rand.NewPCG(1, 2)), NewAccount(4)
	var out []Credit
	for range 100_000 {
		switch n := random.IntN(1000); {
		case n == 0:
			a.Park(random.IntN(4))
		case n == 1:
			a.EndRound(allowance)
		case n < 550 || len(out) == 0:
			flow := Flow{Market: uint16(random.IntN(30)), Shard: uint16(random.IntN(4)), Resolve: n%7 == 0}
			c, _ := a.Take(flow, random.IntN(allowance), n%11 == 0)
			out = append(out, c)
		default:
			i := random.IntN(len(out))
			a.Return(out[i], n%5 != 0)
			out[i], out = out[len(out)-1], out[:len(out)-1]
		}
		if a.Held() < 0 || a.Parked() < 0 {
			t.Fatalf("%d are held and %d parked", a.Held(), a.Parked())
		}
	}
	for _, c := range out {
		a.Return(c, false)
	}
	a.lead = 0
	for i := range a.shards {
		a.shards[i].round, a.shards[i].oldestHeld = 0, 0
	}
	if !reflect.DeepEqual(a, NewAccount(4)) {
		t.Errorf("it is left with %d held and %d parked", a.Held(), a.Parked())
	}
}
