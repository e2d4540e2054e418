package keyed

import (
	"math/rand/v2"
	"strconv"
	"strings"
	"testing"
)

func TestAmountsMatchAMap(t *testing.T) {
	for what, c := range map[string]struct {
		names int
		mask  uint64
	}{
		"good hashes":          {30_000, 1<<64 - 1},
		"hashes that are zero": {300, 0},
		"all in one part":      {8000, 0xfff << 52},
	} {
		r := rand.New(rand.NewPCG(1, c.mask))
		var got Amounts
		var p Prefetcher
		want, nameBytes := map[string]int64{}, 0
		for range 3 * c.names {
			n := r.IntN(c.names)
			name, hash := strings.Repeat("a", n%60)+strconv.Itoa(n), rand.NewPCG(uint64(n), 0).Uint64()&c.mask
			got.PrefetchCell(&p, hash)
			got.PrefetchName(&p, hash)
			p.Load()
			wanted, known := want[name]
			if amount, ok := got.Get(hash, name); ok != known || amount != wanted {
				t.Fatalf("with %s, %s has %d, %v, and not %d, %v", what, name, amount, ok, wanted, known)
			} else if !known {
				nameBytes += 1 + len(name)
			}
			want[name] = r.Int64N(3)
			got.Set(hash, name, want[name])
		}
		if cells := got.Bytes() - nameBytes; cells < 21*len(want) || cells > 43*len(want)+256<<10 {
			t.Errorf("with %s, %d names take %d bytes besides their own", what, len(want), cells)
		}
	}
}

func TestAmountsGrowEvenly(t *testing.T) {
	var a Amounts
	r := rand.New(rand.NewPCG(1, 2))
	for names := 0; names < 500_000; {
		before := a.Bytes()
		for end := names + names/20 + 1; names < end; names++ {
			a.Set(r.Uint64(), strconv.Itoa(names), 1)
		}
		if names > 50_000 && a.Bytes() > before+before/8 {
			t.Fatalf("a twentieth more names, up to %d, took it from %d bytes to %d", names, before, a.Bytes())
		}
	}
}
