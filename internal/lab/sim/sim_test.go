package sim

import (
	"fmt"
	"io"
	"runtime"
	"runtime/debug"
	"testing"
)

// A simulated cluster keeps little and throws much away, so at the usual setting the collector runs needlessly often.
func TestMain(m *testing.M) {
	debug.SetGCPercent(400)
	m.Run()
}

func TestSeeds(t *testing.T) {
	defer debug.SetGCPercent(debug.SetGCPercent(1000))
	search := Search{From: 1, Count: 2000, Workers: runtime.GOMAXPROCS(0), MaxFailures: 3}
	if testing.Short() {
		search.Count = 50
	}
	sum := search.Run(t.Context())
	for _, r := range sum.Failures {
		t.Errorf("%v\nreplay: homeward sim --seed %d --verbose", r.Violation, r.Seed)
	}
	if testing.Short() {
		return // So few seeds reach only the common states.
	}
	reruns := sum.Reached[FoundRunAgain]
	t.Logf("in %d of %d seeds, %s", reruns, sum.Seeds, FoundRunAgain)
	if reruns*50 > sum.Seeds && !t.Failed() {
		t.Error("that should be rare")
	}
	if blind := sum.Reached[RecoveredBlindly]; blind*500 > sum.Seeds {
		t.Errorf("in %d of %d seeds, %s", blind, sum.Seeds, RecoveredBlindly)
	}
	for _, state := range States {
		// Each state must come up once in 400 seeds. A single 400 would miss the rarest by chance.
		if reached := sum.Reached[state]; reached*400 < sum.Seeds && !t.Failed() {
			t.Errorf("in only %d of %d seeds did it happen that %s", reached, sum.Seeds, state)
		}
	}
}

func BenchmarkSeeds(b *testing.B) {
	for seed := uint64(1); b.Loop(); seed++ {
		Run(seed, nil)
	}
}

func TestASeedReplaysTheSameEvenWhenTraced(t *testing.T) {
	seeds, count := map[uint64]uint64{}, uint64(20)
	if testing.Short() {
		count = 4
	}
	for seed := range count {
		hash := Run(seed, nil).Hash
		if again := Run(seed, io.Discard).Hash; again != hash {
			t.Errorf("seed %d gave %x, and then %x", seed, hash, again)
		}
		if other, ok := seeds[hash]; ok {
			t.Errorf("seeds %d and %d give the same run", other, seed)
		}
		seeds[hash] = seed
	}
}

// To a clock that runs ten times too fast, every link looks late. Its neighbour must not take its word for that.
func TestAShardRestsBesideTwoWildClocks(t *testing.T) {
	if testing.Short() {
		t.Skip("it plays 12 s of seven nodes")
	}
	for seed := uint64(1); seed <= 8; seed++ {
		t.Run(fmt.Sprint("dice ", seed), func(t *testing.T) {
			t.Parallel()
			requireRestBesideTwoWildClocks(t, seed)
		})
	}
}

func requireRestBesideTwoWildClocks(t *testing.T, seed uint64) {
	s := &story{T: t, seed: seed, lease: 200 * ms}
	s.play("cluster 2+2+3\nrun 1s")
	for _, n := range append(s.nodes("north-1"), s.nodes("south-2")...) {
		n.setClock(0, 1000)
	}
	for range 60 {
		s.play("tokens 1\nbets 2 at north-1\nbets 2 at south-2")
		for _, n := range append(s.nodes("north-2"), s.nodes("south-1")...) {
			if cause := n.process.host.Status().Slow; cause != 0 {
				t.Fatalf("at %v, %v has stepped aside for its %v", s.c.now, n.id, cause)
			}
		}
	}
	if len(s.elected) > 3 {
		t.Errorf("the shard goes on moving: %v", s.elected)
	}
}
