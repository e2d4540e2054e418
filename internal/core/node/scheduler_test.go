package node

import (
	"testing"
	"time"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/call"
	"github.com/kestrel-odds/homeward/internal/core/peers"
	"github.com/kestrel-odds/homeward/internal/core/shard"
	"github.com/kestrel-odds/homeward/internal/core/shardlog"
)

// slowWorkers is one worker, for whom each task takes a while.
type slowWorkers struct{ each, elapsed time.Duration }

func (w *slowWorkers) Elapsed() time.Duration { return w.elapsed }

func (w *slowWorkers) Each(n, _ int, do func(int)) {
	for i := range n {
		do(i)
		w.elapsed += w.each
	}
}

func costing(t *testing.T, cost time.Duration) *replica {
	r := &replica{turn: turnState{cost: cost}}
	var err error
	if r.Shard, err = shard.New(shard.Config{Peers: new(peers.View), Self: w1, Founders: []topology.NodeID{w1}}, shardlog.Stored{}, nil, nil, shard.Time{}, &r.effects); err != nil {
		t.Fatal(err)
	}
	return r
}

func TestATurnEndsOnTimeAndThoseLeftOutGoFirstInTheNext(t *testing.T) {
	var s scheduler
	hot, quiet := costing(t, time.Second), costing(t, 0)
	for _, first := range []*replica{hot, quiet, hot} {
		s.add(quiet)
		s.add(hot)
		s.serve(shard.Time{}, nil, false, true, &slowWorkers{each: serveTime + 1})
		if more := s.tidy(); !more || len(s.dirty) != 1 || s.dirty[0] == first {
			t.Fatalf("%d replicas are left, or the wrong one", len(s.dirty))
		}
	}
}

func TestAQuietShardsEffectsLeaveBeforeAHotShards(t *testing.T) {
	var s scheduler
	hot, quiet := costing(t, time.Second), costing(t, 0)
	hot.effects.Replies = make([]call.Reply, 1000)
	s.add(hot)
	s.add(quiet)
	if s.serve(shard.Time{}, nil, false, true, &slowWorkers{}); s.dirty[0] != quiet {
		t.Error("the hot shard's go first")
	}
}

func TestALoneWorkerServesAQuietShardBeforeAHotOne(t *testing.T) {
	var s scheduler
	hot, quiet := costing(t, workPerWorker/2), costing(t, 0)
	s.add(hot)
	s.add(quiet)
	if s.serve(shard.Time{}, nil, false, true, &slowWorkers{each: serveTime + 1}); quiet.turn.passedOver > 0 {
		t.Error("the quiet shard was passed over")
	}
}

func TestOnlyAHeavyTurnThatCanBeSharedWakesMoreCores(t *testing.T) {
	for want, costs := range map[int][]time.Duration{
		1: {workPerWorker / 4, workPerWorker / 4},
		2: {10 * workPerWorker, workPerWorker, workPerWorker},
		3: {workPerWorker, workPerWorker, workPerWorker},
	} {
		var due []*replica
		for _, cost := range costs {
			due = append(due, costing(t, cost))
		}
		if got := workersFor(due); got != want {
			t.Errorf("%v got %d workers", costs, got)
		}
	}
}
