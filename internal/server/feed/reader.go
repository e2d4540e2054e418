package feed

import (
	"context"
	"slices"
	"time"

	"github.com/kestrel-odds/homeward/internal/base/pause"
	"github.com/kestrel-odds/homeward/internal/core/shard"
)

const (
	// maxExcerptBytes bounds what a node reads for one fetch. The shards that have
	// something new share it, and each gives at least one entry.
	maxExcerptBytes = 1 << 20
	// restPerRead is how many times as long as it read the node then rests, for all
	// of its readers together. Reads take longer when the disk or the cores are
	// busy, so that is when the feed gets less of them.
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
	turn chan time.Time // Lets one fetch read at a time. It holds when the rest that is owed ends.
}

func newReader(n Node) *reader {
	r := &reader{node: n, turn: make(chan time.Time, 1)}
	r.turn <- time.Now()
	return r
}

func (r *reader) excerpts(ctx context.Context, wants []Want) []Excerpt {
	status := r.node.Status()
	if slices.ContainsFunc(wants, func(w Want) bool { return w.Generation != status.Plan.Name() }) {
		return unanswered(len(wants), status.Node.String()+" is not of this generation")
	}
	excerpts := r.ends(ctx, wants)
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
	err := r.inTurn(ctx, func() {
		for i, st := range replicas {
			if st != nil {
				excerpts[i] = Read(st, r.node.Log(st.Shard), wants[i], maxExcerptBytes/max(sharers, 1))
			} else if wants[i].Placed && excerpts[i].Horizon.Index > 0 {
				excerpts[i] = placed(r.node.Log(wants[i].Shard), excerpts[i].Horizon)
			}
		}
	})
	if err != nil {
		return unanswered(len(wants), status.Node.String()+" is busy with other readers")
	}
	return excerpts
}

// placed goes back over the entries that a stream would withhold, so that any later backup has the place.
func placed(log shard.Log, horizon shard.Point) Excerpt {
	for index := horizon.Index; index > 0; index-- {
		at, err := log.Entries(index, index+1, 0)
		if err != nil {
			return Excerpt{Problem: err.Error()}
		} else if len(at[0].Batch()) > 0 || !at[0].Chained() {
			return Excerpt{Horizon: horizon, Place: PlaceOf(at[0])}
		}
	}
	return Excerpt{Horizon: horizon}
}

// ends answers the wants of an end, each with the horizon of an owner read.
func (r *reader) ends(ctx context.Context, wants []Want) []Excerpt {
	excerpts, answers, asked := make([]Excerpt, len(wants)), make(horizons, len(wants)), 0
	for i, w := range wants {
		if w.End {
			excerpts[i].Problem = r.node.Status().Node.String() + " could not confirm that it is the owner"
			r.node.AskHorizon(w.Shard, shard.Ticket{Caller: answers, Tag: uint64(i)})
			asked++
		}
	}
	for range asked {
		select {
		case a := <-answers:
			if a.reading != nil {
				excerpts[a.want] = Excerpt{Horizon: a.reading.Horizon}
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
	reading *shard.Reading
}

// Answer implements shard.Caller.
func (h horizons) Answer(tag uint64, a *shard.Answer) { h <- horizon{tag, a.Reading} }

// inTurn runs read once the reads before it, and the rest that they owe, are over.
func (r *reader) inTurn(ctx context.Context, read func()) error {
	var restedAt time.Time
	select {
	case restedAt = <-r.turn:
	case <-ctx.Done():
		return ctx.Err()
	}
	defer func() { r.turn <- restedAt }()
	if err := pause.For(ctx, time.Until(restedAt)-restCredit); err != nil {
		return err
	}
	began := time.Now()
	if read(); restedAt.Before(began) {
		restedAt = began
	}
	// One read that hung must not keep the feed out for long after the disk is back.
	restedAt = restedAt.Add(min((1+restPerRead)*time.Since(began), fetchTimeout/2))
	return nil
}
