package feed

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/kestrel-odds/homeward/internal/base/invariant"
	"github.com/kestrel-odds/homeward/internal/base/pause"
	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/shard"
)

const (
	// pollEvery is how soon a stream that has caught up looks for more, and so the time that a reader has for
	// each page. Nothing tells the node that small pages are piling up in the reader's buffers.
	pollEvery = 250 * time.Millisecond
	// beatEvery is the longest that a stream goes without a page, but for a slow round.
	beatEvery = 500 * time.Millisecond
	// stuckAfter is how long a shard may give no answer before the stream ends, so
	// that its reader tries another node. It outlasts a failover.
	stuckAfter = 3 * time.Second
	// fullPage is the size of entries at which a page is sent. Their records then stay
	// under the 4 MiB that gRPC clients accept by default, even as JSON.
	fullPage = 128 << 10
	// maxWithheldBytes is shared evenly by the shards. With 48, each may withhold dozens of elections.
	// Beyond that its cursor moves on, so that no stream begins by reading much again.
	maxWithheldBytes = 1 << 20
	// entryOverhead is what an entry counts for beside its data, which may be empty.
	entryOverhead = 48
)

// Source reaches the replicas. Any goroutine may call it.
type Source interface {
	// Fetch answers each want, in order, within about a second.
	Fetch(ctx context.Context, wants []Want) []Excerpt
}

// Entry is one of a shard's log.
type Entry struct {
	Slot int // The shard's place in topology.Shards.
	shard.Entry
}

// Stream is one reader's pass over the feed.
type Stream struct {
	Source     Source
	Generation topology.Generation // The cluster's.
	Cursor     Cursor              // It moves as the stream runs.
	// Follow never ends. Otherwise the stream ends once it has sent all that was
	// acknowledged before it began.
	Follow bool
	// EarlierEnd, if set, is what TellEnd gave in an earlier stream that this one carries on. Otherwise
	// a reader who is slower than the bets, and must now and then begin again, would never reach an end.
	EarlierEnd Cursor
	// Hidden, if set, reports whether Send will show the reader nothing of a batch.
	Hidden func(epoch topology.Epoch, records []byte) bool
	// Send gets each page, and the cursor that follows it. The pages add up to a beginning of
	// each shard's log, with the entries that hold no records. It must not keep the slice.
	Send func(page []Entry, cursor string) error

	shards    []progress
	page      []Entry
	pageBytes int
	sentAt    time.Time
	toldEnd   bool
}

// progress is what a stream knows of one shard, beside the cursor.
type progress struct {
	id     topology.ShardID
	at     Place // The last entry that was read.
	proven bool  // A replica has been found to hold the cursor's place.
	// withheld is what lies between the cursor's place and at. It shows the reader nothing, and waits for an entry that does.
	withheld      []shard.Entry
	withheldBytes int

	end        shard.Point // Zero until the owner has said.
	inherited  bool        // The end is an earlier stream's.
	done       bool
	answeredAt time.Time
}

// Run sends pages until the end. An error that does not wrap ErrRefused is worth
// another try at any node.
func (s *Stream) Run(ctx context.Context) error {
	for slot, id := range topology.Shards(s.Cursor.ShardsPerHome()) {
		s.shards = append(s.shards, progress{id: id, at: s.Cursor.Places[slot]})
	}
	if err := s.prepare(ctx); err != nil {
		return err
	}
	if err := s.askUntil(ctx, func(p *progress) bool { return p.done }, false, s.take); err != nil {
		return err
	}
	return s.flush()
}

// prepare does what must hold in every shard before the reader gets an entry of any.
//
// A reader gives up when it gets no further, so the other shards' new bets must not hide one that has no owner
// to give an end. And a cursor that must be refused for one shard must not first move in another: it would
// then be good in neither generation, and its reader would hold parts of both.
func (s *Stream) prepare(ctx context.Context) error {
	crosses := s.Cursor.Generation != s.Generation
	if crosses || !s.Follow {
		if err := s.askUntil(ctx, (*progress).hasEnd, true, s.takeEnd); err != nil {
			return err
		}
	}
	if !crosses {
		return nil
	}
	for _, p := range s.shards {
		// A replica could not tell this from being behind. But whatever a generation has
		// of any other, it had before it first answered.
		if p.at.Index > p.end.Index {
			return s.refusal(&p)
		}
	}
	dropEntries := func(int, Excerpt) (more bool, err error) { return true, nil }
	if err := s.askUntil(ctx, func(p *progress) bool { return p.proven }, false, dropEntries); err != nil {
		return err
	}
	s.Cursor.Generation = s.Generation
	return nil
}

// handler takes one shard's answer, and reports whether to ask again at once.
type handler func(slot int, x Excerpt) (more bool, err error)

// askUntil asks about each shard until it is settled: its owner for the end, or else a replica for entries.
func (s *Stream) askUntil(ctx context.Context, settled func(*progress) bool, end bool, handle handler) error {
	for slot := range s.shards {
		s.shards[slot].answeredAt = time.Now()
	}
	var nextRound time.Time
	for ctx.Err() == nil {
		var slots []int
		var wants []Want
		for slot := range s.shards {
			if p := &s.shards[slot]; !settled(p) {
				slots = append(slots, slot)
				wants = append(wants, Want{Generation: s.Generation, Shard: p.id, After: p.at, Proven: p.proven, End: end})
			}
		}
		if len(wants) == 0 {
			return nil
		}
		if err := pause.For(ctx, time.Until(nextRound)); err != nil {
			return err
		}
		nextRound = time.Now().Add(pollEvery)
		if more, err := s.round(ctx, slots, wants, handle); err != nil {
			return err
		} else if more {
			nextRound = time.Now()
		}
	}
	return ctx.Err()
}

// round asks once, sends what it gets, and reports whether more is known to be there.
// A shard that is stuck ends the stream only after the others have had their turn.
func (s *Stream) round(ctx context.Context, slots []int, wants []Want, handle handler) (more bool, stuck error) {
	excerpts := s.Source.Fetch(ctx, wants)
	if i := slices.IndexFunc(excerpts, func(x Excerpt) bool { return x.Lost }); i >= 0 {
		return false, s.refusal(&s.shards[slots[i]])
	}
	for i, x := range excerpts {
		p := &s.shards[slots[i]]
		if x.Problem != "" {
			if time.Since(p.answeredAt) > stuckAfter {
				stuck = fmt.Errorf("cannot read shard %v: %s", p.id, x.Problem)
			}
			continue
		}
		p.proven = p.proven || !wants[i].End
		hasMore, err := handle(slots[i], x)
		if err != nil {
			return false, err
		}
		more, p.answeredAt = more || hasMore, time.Now()
	}
	if err := s.beat(); err != nil {
		return false, err
	}
	return more, stuck
}

func (s *Stream) refusal(p *progress) error {
	return fmt.Errorf("its entry %d of shard %v, read in generation %v, is not in this ledger, of generation %v (a salvage or a restore gave it up, or it is another cluster's): %w",
		p.at.Index, p.id, s.Cursor.Generation, s.Generation, ErrRefused)
}

func (p *progress) hasEnd() bool { return p.end.Index > 0 }

// takeEnd prefers an earlier stream's end, unless a salvage may have given that up.
func (s *Stream) takeEnd(slot int, x Excerpt) (more bool, err error) {
	p := &s.shards[slot]
	p.end = x.Horizon
	if len(s.EarlierEnd.Places) != len(s.shards) || s.EarlierEnd.Generation != s.Generation {
		return true, nil
	}
	if earlier := s.EarlierEnd.Places[slot]; 0 < earlier.Index && earlier.Index <= p.end.Index {
		p.end, p.inherited = shard.Point{Index: earlier.Index, Epoch: earlier.Epoch}, true
	}
	return true, nil
}

// TellEnd is for Send. The first time that every shard's end is known it returns them, in the form of a cursor. Otherwise it returns "".
func (s *Stream) TellEnd() string {
	if s.Follow || s.toldEnd || slices.ContainsFunc(s.shards, func(p progress) bool { return !p.hasEnd() }) {
		return ""
	}
	s.toldEnd = true
	end := Cursor{Generation: s.Generation}
	for _, p := range s.shards {
		end.Places = append(end.Places, Place{Index: p.end.Index, Epoch: p.end.Epoch})
	}
	return end.String()
}

// take moves past a shard's next entries.
func (s *Stream) take(slot int, x Excerpt) (more bool, err error) {
	p := &s.shards[slot]
	reachedEnd := func() bool { return !s.Follow && p.at.Index >= p.end.Index }
	if p.inherited && reachedEnd() {
		x.Entries = nil // The cursor has been judged. If each stream sent more, each could be cut short again.
	}
	for _, e := range x.Entries {
		if e.Index != p.at.Index+1 {
			invariant.Fail("the feed got entry %d of %v after entry %d", e.Index, p.id, p.at.Index)
		}
		p.at = PlaceOf(e)
		// A cursor of an earlier release may name any entry from before the chain, so a backup must hold them all.
		if e.Chained() && !s.shows(e) && p.withhold(e, maxWithheldBytes/len(s.shards)) {
			continue
		}
		if err := s.release(slot, e); err != nil {
			return false, err
		}
	}
	p.done = reachedEnd()
	return p.at.Index < x.Horizon.Index, nil
}

func (s *Stream) shows(e shard.Entry) bool {
	return len(e.Batch()) > 0 && (s.Hidden == nil || !s.Hidden(e.Epoch, e.Batch()))
}

// withhold reports whether there was room for e. It copies the data, which would keep a whole answer in memory.
func (p *progress) withhold(e shard.Entry, room int) bool {
	if p.withheldBytes += entryOverhead + len(e.Data); p.withheldBytes > room {
		return false
	}
	p.withheld = append(p.withheld, shard.Entry{Point: e.Point, Data: bytes.Clone(e.Data)})
	return true
}

// release puts the entry that was last read on the page, after those that were withheld, and moves the cursor to it.
func (s *Stream) release(slot int, last shard.Entry) error {
	p := &s.shards[slot]
	for _, e := range append(p.withheld, last) {
		s.page = append(s.page, Entry{slot, e})
		s.pageBytes += len(e.Data)
	}
	s.Cursor.Places[slot], p.withheld, p.withheldBytes = p.at, nil, 0
	if s.pageBytes < fullPage {
		return nil
	}
	return s.flush()
}

// beat sends a page if it has any entry, or the reader has waited long enough.
func (s *Stream) beat() error {
	if len(s.page) == 0 && time.Since(s.sentAt) < beatEvery {
		return nil
	}
	return s.flush()
}

func (s *Stream) flush() error {
	err := s.Send(s.page, s.Cursor.String())
	clear(s.page)
	s.page, s.pageBytes, s.sentAt = s.page[:0], 0, time.Now()
	return err
}
