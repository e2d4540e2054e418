package sim

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/shardlog"
	"github.com/kestrel-odds/homeward/internal/storage/archive"
	"github.com/kestrel-odds/homeward/internal/storage/archive/archivetest"
	"github.com/kestrel-odds/homeward/internal/storage/copies"
)

// Each seed is played as usual, while the nodes supply stores that hang, forget and lie. Whatever can be read
// from a store must be the ledger's. Once its faults end, it must come to hold every record that a client saw.
func TestStoresThatHangForgetAndLie(t *testing.T) {
	const plainSeeds = 40 // The rest have funds.
	seeds := uint64(plainSeeds + 10)
	if testing.Short() {
		seeds = 2
	}
	for seed := uint64(1); seed <= seeds; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			d := newDice(seed)
			a := &archives{
				T: t, c: newEmptyCluster(drawShape(d), d, nil), rand: rand.New(rand.NewPCG(seed, 1)), now: time.Unix(1e9, 0),
				archivers: map[*process]*archive.Archiver{},
			}
			for i := range a.stores {
				s := archivetest.New(2*seed + uint64(i))
				s.Hangs, s.Forgets, s.Spoils, s.Lies = 0.02, 0.05, 0.05, 0.02
				a.stores[i] = s
			}
			a.c.funds = seed > plainSeeds
			a.tick()
			a.c.play()
			if a.c.violation != nil {
				t.Fatal(a.c.violation)
			}
			a.requireWhole()
		})
	}
}

// archives has dice of its own, and a clock that runs an Interval for each tick.
type archives struct {
	*testing.T
	c         *cluster
	rand      *rand.Rand
	now       time.Time
	stores    [2]*archivetest.Store // North's and South's.
	archivers map[*process]*archive.Archiver
	calm      bool
}

func (a *archives) tick() {
	a.c.after(250*ms, a.tick)
	a.now = a.now.Add(archive.Interval)
	for _, n := range a.c.installed {
		if runs := n.up() && !n.process.paused && !n.disk.stalled; runs && n.id.Site().IsRegion() {
			n.guard(func() { a.archiverOf(n.process).Round(a.Context()) })
		}
	}
	for _, s := range a.stores {
		if !a.calm {
			a.harm(s)
			_, _ = a.read(s) // It need not be readable yet.
		}
	}
}

func (a *archives) archiverOf(p *process) *archive.Archiver {
	if a.archivers[p] == nil {
		store, now := a.stores[p.id.Site()-topology.North], func() time.Time { return a.now }
		a.archivers[p] = p.newArchiver(store, archive.NewLibrary(a.Context(), clusterName, store), archive.Forever, now, a.rand)
	}
	return a.archivers[p]
}

func (a *archives) harm(s *archivetest.Store) {
	names := s.Names("")
	if len(names) == 0 {
		return
	}
	switch name, roll := names[a.rand.IntN(len(names))], a.rand.IntN(100); {
	case roll < 1:
		clear(s.Files)
	case roll < 15:
		delete(s.Files, name)
	case roll < 30:
		s.Rot(name)
	}
}

// read returns the points of each shard's entries in a store.
func (a *archives) read(s *archivetest.Store) ([][]shardlog.Point, error) {
	contents, err := archive.Inspect(a.Context(), "the store", s)
	if err != nil {
		return nil, err
	}
	var givenUp []string
	for g := range a.c.histories { // After a schism, only the operator can say which side was given up.
		if g != a.c.plan.Generation && !a.c.plan.DescendsFrom(g) {
			givenUp = append(givenUp, g.String())
		}
	}
	set, err := copies.Join([]*copies.Source{&contents.Source}, givenUp)
	if err != nil {
		return nil, err
	} else if len(set.Lineage) == 0 {
		return nil, fmt.Errorf("it has no receipt of generation %v", a.c.plan.Generation)
	}
	h, logs := a.c.histories[set.Lineage[len(set.Lineage)-1].Generation], make([][]shardlog.Point, len(a.c.shards))
	err = set.EachEntry(a.Context(), func(slot int, e shardlog.Entry) error {
		known := false
		for _, its := range a.c.histories { // A later generation's files come before its receipts.
			follows := its == h || its.plan != nil && its.plan.DescendsFrom(h.plan.Generation)
			known = known || follows && bytes.Equal(its.referees[slot].entries[e.Point].data, e.Data)
		}
		if !known {
			a.Fatalf("a store has an entry %v of %v that is not its generation's", e.Point, a.c.shards[slot])
		}
		logs[slot] = append(logs[slot], e.Point)
		return nil
	})
	if err == nil && h != a.c.history {
		err = fmt.Errorf("it holds generation %v", h.plan.Name())
	}
	return logs, err
}

func (a *archives) requireWhole() {
	a.calm = true
	for _, s := range a.stores {
		s.Calm()
	}
	a.c.runFor(3 * time.Second)
	for i, s := range a.stores {
		logs, err := a.read(s)
		if err != nil {
			a.Fatalf("store %d: %v", i, err)
		}
		for slot, ref := range a.c.referees {
			if last := lastShown(ref); last.Index > 0 && !slices.Contains(logs[slot], last) {
				a.Errorf("store %d has %d entries of %v, and a client saw %v", i, len(logs[slot]), ref.shard, last)
			}
		}
	}
}
