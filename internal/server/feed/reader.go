package feed

import (
	"context"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kestrel-odds/homeward/internal/base/pause"
	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/call"
	"github.com/kestrel-odds/homeward/internal/core/shard"
	"github.com/kestrel-odds/homeward/internal/core/shardlog"
)

const (
	// maxExcerptBytes bounds what a node reads for one fetch. The shards that have
	// something new share it, and each gives at least one entry.
	maxExcerptBytes = 1 << 20
	// restPerRead is how many times as long as it read the node then rests, for all
	// of its readers together. Reads take longer when the disk or the cores are
	// busy, so that is when the feed gets less of them. An idle node does not rest.
	restPerRead = 3
	// restCredit is how much rest may be owed before it is taken. It lets a reader
	// that has caught up make its small reads without waiting.
	restCredit = 20 * time.Millisecond
)

// reader answers wants from a node's own replicas. It never waits for the node's turns, nor
// they for it: each replica's status says how far its log may be shown, and those entries
// are read from the disk.
type reader struct {
	node Node
	lull lull
	// Reads of a store take turns apart, so that one which hangs holds up no reader of recent records.
	turn, storeTurn turn
}

// turn lets one fetch read at a time. It holds when the rest that is owed ends.
type turn chan time.Time

func newReader(n Node) *reader {
	r := &reader{node: n, turn: make(turn, 1), storeTurn: make(turn, 1)}
	r.storeTurn <- time.Now()
	r.turn <- time.Now()
	return r
}

func (r *reader) excerpts(ctx context.Context, wants []Want) []Excerpt {
	status := r.node.Status()
	if slices.ContainsFunc(wants, func(w Want) bool { return w.Generation != status.Plan.Name() }) {
		return unanswered(len(wants), status.Node.String()+" is not of this generation")
	}
	ends := r.ends(ctx, wants)
	excerpts := slices.Clone(ends)
	replicas, sharers := make([]*shard.Status, len(wants)), 0
	for i, w := range wants {
		if w.End {
			continue
		}
		if replicas[i] = status.Replica(w.Shard); replicas[i] == nil {
			excerpts[i].Problem = status.Node.String() + " does not keep it"
		} else if replicas[i].Horizon.Index != w.After.Index {
			sharers++
		}
	}
	answer := func(i int, logOf func(topology.ShardID) shardlog.Log) {
		if st := replicas[i]; st != nil {
			excerpts[i] = Read(st, logOf(st.Shard), wants[i], maxExcerptBytes/max(sharers, 1))
		} else if wants[i].Placed && ends[i].Horizon.Index > 0 {
			excerpts[i] = placed(logOf(wants[i].Shard), ends[i])
		}
	}
	rest, threads := restPerRead, 1
	if r.lull.idle.Load() {
		rest, threads = 0, (runtime.GOMAXPROCS(0)+1)/2
	}
	err := r.turn.take(ctx, rest, func() { inParallel(len(wants), threads, func(i int) { answer(i, r.node.Log) }) })
	var archived []int
	for i := range excerpts {
		if excerpts[i].archived {
			archived = append(archived, i)
		}
	}
	if err != nil {
		return unanswered(len(wants), status.Node.String()+" is busy with other readers")
	} else if len(archived) == 0 {
		return excerpts
	}
	_ = r.storeTurn.take(ctx, restPerRead, func() { // If its turn never comes, each keeps its Problem.
		inParallel(len(archived), len(archived), func(i int) {
			answer(archived[i], func(id topology.ShardID) shardlog.Log { return shardlog.WithStores(r.node.Log(id)) })
		})
	})
	return excerpts
}

// inParallel makes n calls on some goroutines, of which the caller's is one.
func inParallel(n, goroutines int, do func(i int)) {
	var next atomic.Int64
	work := func() {
		for i := next.Add(1) - 1; int(i) < n; i = next.Add(1) - 1 {
			do(int(i))
		}
	}
	var others sync.WaitGroup
	for range min(n, goroutines) - 1 {
		others.Go(work)
	}
	work()
	others.Wait()
}

// placed goes back over the entries that a stream would withhold, so that any later backup has the place.
func placed(log shardlog.Log, end Excerpt) Excerpt {
	for index := end.Horizon.Index; index > 0; index-- {
		at, err := log.Entries(index, index+1, 0)
		if err != nil {
			return unread(err)
		} else if len(at[0].Batch()) > 0 || !at[0].Chained() {
			end.Place = PlaceOf(at[0])
			break
		}
	}
	return end
}

// ends answers the wants of an end, each with the horizon of an owner read.
func (r *reader) ends(ctx context.Context, wants []Want) []Excerpt {
	excerpts, answers, asked := make([]Excerpt, len(wants)), make(horizons, len(wants)), 0
	for i, w := range wants {
		if w.End {
			excerpts[i].Problem = r.node.Status().Node.String() + " could not confirm that it is the owner"
			r.node.AskHorizon(w.Shard, w.Books != WantBooks{}, call.Ticket{Caller: answers, Tag: uint64(i)})
			asked++
		}
	}
	for range asked {
		select {
		case a := <-answers:
			switch w := wants[a.want]; {
			case a.reading == nil:
			case w.Books == WantBooks{}:
				replica := r.node.Status().Replica(w.Shard)
				excerpts[a.want] = Excerpt{Horizon: a.reading.Horizon, Redundant: replica != nil && replica.Redundant}
			case a.reading.Books != nil:
				excerpts[a.want] = Excerpt{Horizon: a.reading.Horizon, Books: encodeBooks(w.Shard, a.reading.Books, w.Books)}
			}
		case <-ctx.Done():
			return excerpts
		}
	}
	return excerpts
}

// horizons has room for every answer.
type horizons chan horizon

type horizon struct {
	want    uint64
	reading *call.Reading
}

// Answer implements call.Caller.
func (h horizons) Answer(tag uint64, a *call.Answer) { h <- horizon{tag, a.Reading} }

// take runs read once the reads before it, and the rest that they owe, are over. It owes so many times as long as it takes.
func (t turn) take(ctx context.Context, rest int, read func()) error {
	var restedAt time.Time
	select {
	case restedAt = <-t:
	case <-ctx.Done():
		return ctx.Err()
	}
	defer func() { t <- restedAt }()
	if err := pause.For(ctx, time.Until(restedAt)-restCredit); err != nil {
		return err
	}
	began := time.Now()
	if read(); restedAt.Before(began) {
		restedAt = began
	}
	// One read that hung must not keep the feed out for long after the disk is back.
	restedAt = restedAt.Add(min(time.Duration(1+rest)*time.Since(began), fetchTimeout/2))
	return nil
}
