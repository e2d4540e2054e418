package node

import (
	"context"
	"time"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/ledger"
	"github.com/kestrel-odds/homeward/internal/core/shard"
	"github.com/kestrel-odds/homeward/internal/server/feed"
)

// The feed never waits for the loop, nor the loop for it. Each replica's status
// says how far its log may be shown, and those entries are read from the disk.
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

// inTurn runs read once the reads before it, and the rest that they owe, are over.
func (n *Node) inTurn(ctx context.Context, read func()) error {
	var restedAt time.Time
	select {
	case restedAt = <-n.fetches.turn:
	case <-ctx.Done():
		return ctx.Err()
	}
	defer func() { n.fetches.turn <- restedAt }()
	if err := n.pause(ctx, time.Until(restedAt)-restCredit); err != nil {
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

// excerpts answers wants from this node's own replicas.
func (n *Node) excerpts(ctx context.Context, wants []feed.Want) []feed.Excerpt {
	excerpts, statuses, sharers := make([]feed.Excerpt, len(wants)), make([]*shard.Status, len(wants)), 0
	confirmed := n.confirmOwner(ctx, wants)
	for i, w := range wants {
		switch st := n.statusOf(w.Shard); {
		case st == nil:
			excerpts[i].Problem = n.Self.String() + " does not keep it"
		case w.End:
			excerpts[i] = n.endAfter(ctx, confirmed[i])
		default:
			if statuses[i] = st; st.Horizon != w.After {
				sharers++
			}
		}
	}
	read := func() {
		for i, st := range statuses {
			if st != nil {
				_, log := n.disk.Replica(st.Shard)
				excerpts[i] = feed.Read(st, log, wants[i].After, maxExcerptBytes/max(sharers, 1))
			}
		}
	}
	if n.inTurn(ctx, read) != nil {
		return unanswered(len(wants), n.Self.String()+" is busy with other readers")
	}
	return excerpts
}

// confirmOwner makes an owner read of no market in particular, for each want of an
// end. Once one is answered, its replica has applied every record acknowledged
// before. The result is the status that each such replica had then, or nil.
func (n *Node) confirmOwner(ctx context.Context, wants []feed.Want) []*shard.Status {
	answers, asked, s := make(confirmations, len(wants)), 0, n.takeScratch()
	for i, w := range wants {
		if r := n.replicaOf(w.Shard); r != nil && w.End {
			s.delivery.addCall(r, &shard.Call{Request: ledger.Request{Op: ledger.Read}, Ticket: shard.Ticket{Caller: answers, Tag: uint64(i)}})
			asked++
		}
	}
	s.finish()
	statuses := make([]*shard.Status, len(wants))
	for range asked {
		select {
		case a := <-answers:
			if a.confirmed {
				statuses[a.want] = n.statusOf(wants[a.want].Shard)
			}
		case <-ctx.Done():
			return statuses
		}
	}
	return statuses
}

// confirmations has room for every answer.
type confirmations chan confirmation

type confirmation struct {
	want      uint64
	confirmed bool
}

// Answer implements shard.Caller.
func (c confirmations) Answer(tag uint64, a *shard.Answer) {
	c <- confirmation{tag, a.Code == shard.NotFound}
}

// endAfter returns the first horizon that a replica states after it was confirmed as
// the owner. The status that it had then may be older than the confirmation.
func (n *Node) endAfter(ctx context.Context, confirmed *shard.Status) feed.Excerpt {
	for confirmed != nil {
		if st := n.statusOf(confirmed.Shard); st != confirmed && st != nil {
			return feed.Excerpt{Horizon: st.Horizon}
		}
		if n.pause(ctx, tickEvery) != nil {
			break
		}
	}
	return feed.Excerpt{Problem: n.Self.String() + " could not confirm that it is the owner"}
}

// statusOf returns nil unless the node keeps the shard.
func (n *Node) statusOf(id topology.ShardID) *shard.Status {
	if r := n.replicaOf(id); r != nil {
		return r.status.Load()
	}
	return nil
}
