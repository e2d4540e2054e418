package sim

import (
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/call"
	"github.com/kestrel-odds/homeward/internal/core/peers"
	"github.com/kestrel-odds/homeward/internal/core/schema"
	"github.com/kestrel-odds/homeward/internal/core/shard"
	"github.com/kestrel-odds/homeward/internal/lab/knownissue"
	"github.com/kestrel-odds/homeward/internal/storage/files/memfs"
)

// In these tests a node's log goes on syncing, and some other work of its disk never ends.

func TestAnOwnerWhoseIndexIsStuckIsNoWorseThanADeadOne(t *testing.T) {
	if testing.Short() {
		t.Skip("takes seconds")
	}
	t.Parallel()
	for name, c := range map[string]struct {
		layout Layout
		dead   []topology.Site
	}{
		"2+2+1":                  {Layout{2, 1}, nil},
		"and its vote is needed": {Layout{2, 1}, []topology.Site{topology.South}},
		"1+1+1, with no witness": {Layout{1, 1}, []topology.Site{topology.Witness}},
	} {
		t.Run(name, func(t *testing.T) {
			trial := newTrialWithSmallIndex(c.layout)
			for _, site := range c.dead {
				for _, n := range trial.site(site) {
					n.crash(powerLost)
				}
			}
			trial.runFor(2 * time.Second)
			owner, began := trial.site(topology.North)[0], trial.now
			mend := stopIndex(owner)
			trial.runFor(15 * time.Second)
			trial.wantBetsSince(t, began, 4)
			if !trial.ownerReadWorks() {
				t.Error("the market cannot be read from its owner")
			}
			if st := owner.process.host.Status(); st.Slow != peers.SlowDisk || st.Ready {
				t.Errorf("%v is slow for %q, and ready: %v", owner.id, st.Slow, st.Ready)
			}
			mend()
			trial.runFor(4 * time.Second)
			if st := owner.process.host.Status(); !st.Ready {
				t.Errorf("%v is mended, and says: %s", owner.id, st.NotReady)
			}
		})
	}
}

// The replica that is elected is only a few entries behind, and no bets come to put it further.
func TestAShardPassesAReplicaWhoseIndexIsStuck(t *testing.T) {
	t.Parallel()
	trial := newTrialWithSmallIndex(Layout{2, 1})
	north := trial.site(topology.North)
	stopIndex(north[1])
	trial.runFor(2500 * ms)
	trial.load.stop()
	north[0].crash(powerLost)
	trial.runFor(6 * time.Second)
	if works := trial.ownerReadWorks(); trial.violation != nil || !works {
		t.Errorf("violation %v, and the market can be read from its owner: %v", trial.violation, works)
	}
}

func TestAShardKeepsItsOwnerAndSaysWhyIfEveryIndexIsStuck(t *testing.T) {
	if testing.Short() {
		t.Skip("takes seconds")
	}
	t.Parallel()
	trial := newTrialWithSmallIndex(Layout{2, 1})
	var mends []func()
	for _, n := range slices.Concat(trial.site(topology.North), trial.site(topology.South)) {
		mends = append(mends, stopIndex(n))
	}
	trial.runFor(12 * time.Second)
	if st := trial.site(topology.North)[0].replicas[0].core().Status(); st.Role != shard.Owning || !strings.Contains(st.Waiting, "is stuck") {
		t.Errorf("its role is %v, and it waits for %q", st.Role, st.Waiting)
	}
	for _, mend := range mends {
		mend()
	}
	mended := trial.now
	trial.runFor(3 * time.Second)
	if trial.violation != nil || slices.Max(trial.moves) > 0 || !trial.decidedSince(mended) {
		t.Errorf("violation %v, moves %v, bets go on: %v", trial.violation, trial.moves, trial.decidedSince(mended))
	}
}

func TestBetsGoOnWhileIndexesAreStuckInTurn(t *testing.T) {
	if testing.Short() {
		t.Skip("long")
	}
	t.Parallel()
	trial, began := stickIndexesInTurn(700 * ms)
	trial.wantBetsSince(t, began, 12) // With no memory of which were stuck, one shard moved 31 times.
}

func TestShardsDoNotChaseIndexesThatAreStuckInTurn(t *testing.T) {
	if testing.Short() {
		t.Skip("long")
	}
	t.Parallel()
	known := knownissue.Open(t, "shards-tour-disks-that-all-crawl").Times(8)
	searchForAMiss(t, known, 0, 8, func(t *testing.T, timing uint64) {
		trial, began := stickIndexesInTurn(700*ms + time.Duration(timing)*ms)
		trial.wantBetsSince(t, began, 12)
		if moves := slices.Max(trial.moves); moves > 4 {
			known.Miss(moves <= 9, "a shard moved %d times", moves)
		}
	})
}

// stickIndexesInTurn plays a minute in which each index is stuck for six seconds in seven, a little after its neighbour.
func stickIndexesInTurn(lag time.Duration) (_ *trial, began time.Duration) {
	trial := newTrialWithSmallIndex(Layout{2, 1})
	for i, n := range slices.Concat(trial.site(topology.North), trial.site(topology.South)) {
		var stop func()
		stop = func() {
			trial.after(6*time.Second, stopIndex(n))
			trial.after(7*time.Second, stop)
		}
		trial.after(time.Duration(i)*lag, stop)
	}
	began = trial.now
	trial.runFor(time.Minute)
	return trial, began
}

// Every bet on the capped market needs a search, and the ledger goes on applying the others.
func TestAnOwnerWhoseSearchesHangIsNoWorseThanADeadOne(t *testing.T) {
	if testing.Short() {
		t.Skip("takes seconds")
	}
	t.Parallel()
	trial, market := newTrialWithCappedMarket()
	c := trial.cluster
	holdUpSearches(c.node(topology.Node(topology.North, 1)).process, time.Hour)
	began := c.now
	betInTurn(trial.load, market, 100, 15*time.Second)
	if p99 := trial.p99(began + patience); c.violation != nil || p99 >= waitLimit {
		t.Errorf("violation %v, p99 %v", c.violation, p99)
	}
}

// No search runs for long enough to count as hung. But with its wait for the disk, it outlasts the bet that asked for it.
func TestBetsAreDecidedThoughAnOwnersSearchesCrawl(t *testing.T) {
	if testing.Short() {
		t.Skip("takes seconds")
	}
	t.Parallel()
	for _, took := range []time.Duration{1200 * ms, 2500 * ms} {
		trial, market := newTrialWithCappedMarket()
		holdUpSearches(trial.node(topology.Node(topology.North, 1)).process, took)
		began := trial.now
		betInTurn(trial.load, market, 100, 25*time.Second)
		if trial.violation != nil {
			t.Fatal(trial.violation)
		}
		// By then the shard has left. If it comes back, it must leave sooner.
		if first, later := trial.p99(began), trial.p99(began+patience); first >= patience || later >= shard.MaxWait {
			t.Errorf("searches of %v: p99 was %v, and later %v", took, first, later)
		}
	}
}

// No node would do better, but one that has no shard makes no searches, and so looks well.
func TestNoShardMovesIfEveryDisksSearchesCrawl(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes a second or two")
	}
	t.Parallel()
	known := knownissue.Open(t, "shards-tour-disks-that-all-crawl")
	trial, market := newTrialWithCappedMarket()
	trial.moves = make([]int, len(trial.shards))
	trial.onMoment = trial.countMove
	for _, n := range slices.Concat(trial.site(topology.North), trial.site(topology.South)) {
		holdUpSearches(n.process, 900*ms)
	}
	betInTurn(trial.load, market, 100, 30*time.Second)
	if trial.violation != nil {
		t.Fatal(trial.violation)
	}
	if slices.Max(trial.moves) > movesPerFault {
		known.Miss(slices.Max(trial.moves) <= 9, "the shards moved %v times", trial.moves)
	}
}

// newTrialWithCappedMarket has a market on which every bet needs a search.
func newTrialWithCappedMarket() (_ *trial, market string) {
	shape := Layout{2, 1}.shape()
	shape.indexTuning.CheckpointWork = 64
	shape.indexTuning.TotalsBytes = 200
	c := newCluster(shape, newDice(1), nil)
	trial := &trial{cluster: c, load: newSteadyLoad(c)}
	market = c.referees[0].marketNamed("hot")
	create := schema.Request{Op: schema.Create, Key: schema.Key{Market: market}, Rules: schema.Rules{Selections: 2, MaxLiability: 1e15}}
	c.client.insist(create, func(*call.Answer) {})
	trial.requireRest()
	betInTurn(trial.load, market, 100, 5*time.Second)
	return trial, market
}

// newTrialWithSmallIndex has ledgers that stop 32 records after their index does.
func newTrialWithSmallIndex(layout Layout) *trial {
	shape := layout.shape()
	shape.indexTuning.CheckpointWork = 16
	shape.indexTuning.MaxWork = 32
	c := newCluster(shape, newDice(1), nil)
	t := &trial{cluster: c, load: newSteadyLoad(c), moves: make([]int, len(c.shards))}
	t.requireRest()
	t.load.run()
	t.onMoment = t.countMove
	return t
}

// stopIndex lets a node finish no checkpoint or merge. A task cannot hang half way here, so it finds no file descriptor, and tries again.
func stopIndex(n *machine) (mend func()) {
	n.disk.fs.Intercept(func(op memfs.Op) error {
		if op.Kind == memfs.OpCreate && strings.HasPrefix(op.Path, indexDir) {
			return syscall.EMFILE
		}
		return n.beforeOperation(op)
	})
	return func() { n.disk.fs.Intercept(n.beforeOperation) }
}

// ownerReadWorks asks for a read of the first shard, which only an owner with a current ledger can answer.
func (t *trial) ownerReadWorks() (works bool) {
	read := schema.Request{Op: schema.Read, Key: schema.Key{Market: t.load.markets[0]}}
	t.client.call(t.where((*machine).up)[0], read, func(a *call.Answer) { works = a.Reading != nil })
	t.runFor(shard.MaxWait)
	return works
}

func (t *trial) wantBetsSince(test *testing.T, began time.Duration, mostMoves int) {
	test.Helper()
	if t.violation != nil {
		test.Fatal(t.violation)
	}
	for slot, id := range t.shards {
		stall := t.longestStall(slot, began)
		test.Logf("%v stalled for %v, and moved %d times", id, stall.Round(100*ms), t.moves[slot])
		if stall >= patience || t.moves[slot] > mostMoves {
			test.Fail()
		}
	}
}
