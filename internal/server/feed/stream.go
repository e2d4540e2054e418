package feed

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/kestrel-odds/homeward/internal/base/invariant"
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
	// fullPage is the size of batches at which a page is sent. Their records then stay
	// under the 4 MiB that gRPC clients accept by default, even as JSON.
	fullPage = 128 << 10
)

// Source reaches the replicas. Any goroutine may call it.
type Source interface {
	// Fetch answers each want, in order, within about a second.
	Fetch(ctx context.Context, wants []Want) []Excerpt
}

// Batch is the records of one entry, in the ledger's format.
type Batch struct {
	Slot    int // The shard's place in topology.Shards.
	Epoch   topology.Epoch
	Records []byte
}

// Stream is one reader's pass over the feed.
type Stream struct {
	Source Source
	Cursor Cursor // It moves as the stream runs.
	// Follow never ends. Otherwise the stream ends once it has sent all that was
	// acknowledged before it began.
	Follow bool
	// EarlierEnd, if set, has the end of each shard for an earlier stream that this one carries on. Otherwise
	// a reader who is slower than the bets, and must now and then begin again, would never reach an end.
	EarlierEnd []shard.Point
	// Plain adds no fingerprints to a cursor that has none, since some node, or the reader, could not parse it then.
	Plain bool
	// NoFallbacks is the same for fallbacks.
	NoFallbacks bool
	// Hidden, if set, reports whether Send will show the reader nothing of a batch.
	Hidden func(epoch topology.Epoch, records []byte) bool
	// Send gets each page, and the cursor that follows it. It must not keep the slice.
	Send func(page []Batch, cursor string) error

	shards    []progress
	page      []Batch
	pageBytes int
	sentAt    time.Time
	toldEnd   bool
}

// progress is what a stream knows of one shard, beside the cursor.
type progress struct {
	id         topology.ShardID
	end        shard.Point // Zero until the owner has said.
	inherited  bool        // The end is an earlier stream's.
	done       bool
	doubted    bool // No replica could answer for the cursor, so the owner is asked whether a recovery gave it up.
	answeredAt time.Time
}

// Run sends pages until the end. An error that does not wrap ErrRefused is worth
// another try at any node.
func (s *Stream) Run(ctx context.Context) error {
	for _, id := range topology.Shards(s.Cursor.ShardsPerHome()) {
		s.shards = append(s.shards, progress{id: id, answeredAt: time.Now()})
	}
	if s.Cursor.Fingerprints == nil && !s.Plain {
		s.Cursor.Fingerprints = make([]Fingerprint, len(s.shards))
	}
	if s.Cursor.Fallbacks == nil && s.Cursor.Fingerprints != nil && !s.NoFallbacks {
		s.Cursor.Fallbacks = make([]Fallback, len(s.shards))
	}
	for ctx.Err() == nil {
		slots, wants := s.wants()
		if len(wants) == 0 {
			return s.flush()
		}
		next := time.After(pollEvery)
		more, err := s.round(ctx, slots, wants)
		if err != nil {
			return err
		}
		if !more {
			<-next
		}
	}
	return ctx.Err()
}

// wants asks for no entries until every end is known. A reader gives up when it gets
// no further, and the other shards' new bets must not hide one that has no owner.
func (s *Stream) wants() (slots []int, wants []Want) {
	ends := !s.Follow && s.lacksEnds()
	for slot, p := range s.shards {
		if ends && p.end.Index == 0 || !ends && !p.done {
			slots = append(slots, slot)
			wants = append(wants, Want{Shard: p.id, After: s.Cursor.Points[slot], End: ends || p.doubted, Fingerprint: s.Cursor.Fingerprints != nil})
		}
	}
	return slots, wants
}

// round asks once, sends what it gets, and reports whether more is known to be there.
// A shard that is stuck ends the stream only after the others have had their turn.
func (s *Stream) round(ctx context.Context, slots []int, wants []Want) (more bool, stuck error) {
	excerpts := s.Source.Fetch(ctx, wants)
	if err := s.judge(slots, wants, excerpts); err != nil {
		return false, err
	}
	if slices.ContainsFunc(excerpts, func(x Excerpt) bool { return x.Lost }) {
		return false, s.fallBack(ctx)
	}
	for i, x := range excerpts {
		p, at := &s.shards[slots[i]], &s.Cursor.Points[slots[i]]
		doubted := p.doubted
		p.doubted = x.Problem != "" && !wants[i].End && at.Epoch.Era() > 0
		switch {
		case x.Problem != "":
			if time.Since(p.answeredAt) > stuckAfter {
				stuck = fmt.Errorf("cannot read shard %v: %s", p.id, x.Problem)
			}
			continue
		case doubted:
			continue
		case wants[i].End:
			p.end, more = x.Horizon, true
			if s.EarlierEnd != nil && stillEnds(s.EarlierEnd[slots[i]], x.Horizon) {
				p.end = s.EarlierEnd[slots[i]]
				p.inherited = true
			}
		default:
			if !s.Follow && p.inherited && at.Index >= p.end.Index {
				x.Entries = nil // The cursor has been judged. If each stream sent more, each could be cut short again.
			}
			if err := s.take(slots[i], x); err != nil {
				return false, err
			}
			p.done, more = !s.Follow && at.Index >= p.end.Index, more || at.Index < x.Horizon.Index
			// A replica that was given up has other entries up to there. The next try finds out which side this is.
			if p.done && at.Epoch.Era() != p.end.Epoch.Era() {
				return false, fmt.Errorf("shard %v was read in epoch %d, and its owner was in epoch %d, across a recovery", p.id, at.Epoch, p.end.Epoch)
			}
		}
		p.answeredAt = time.Now()
	}
	if err := s.beat(); err != nil {
		return false, err
	}
	return more, stuck
}

// stillEnds reports whether an earlier end is on the log whose end the owner has just confirmed. A recovery may have given it up.
func stillEnds(earlier, now shard.Point) bool {
	return earlier.Index > 0 && earlier.Index <= now.Index && earlier.Epoch.Era() == now.Epoch.Era()
}

// TellEnd is for Send. The first time that every shard's end is known it returns them, in the form of a cursor. Otherwise it returns "".
func (s *Stream) TellEnd() string {
	if s.Follow || s.toldEnd || s.lacksEnds() {
		return ""
	}
	s.toldEnd = true
	end := Cursor{Cluster: s.Cursor.Cluster}
	for _, p := range s.shards {
		end.Points = append(end.Points, p.end)
	}
	return end.String()
}

func (s *Stream) lacksEnds() bool {
	return slices.ContainsFunc(s.shards, func(p progress) bool { return p.end.Index == 0 })
}

// judge refuses the cursor if an answer shows that it cannot go on. A point that is lost passes if it has a fallback.
func (s *Stream) judge(slots []int, wants []Want, excerpts []Excerpt) error {
	for i, x := range excerpts {
		w := wants[i]
		slot := slots[i]
		mayFallBack := s.Cursor.Fallbacks != nil && s.Cursor.Fallbacks[slot].known()
		if x.Lost && !mayFallBack || w.End && x.Problem == "" && inLaterEra(w.After, x.Horizon) {
			return errGivenUp(w)
		}
		if w.Fingerprint && x.Fingerprint.differs(s.Cursor.Fingerprints[slot]) {
			return fmt.Errorf("it comes from another ledger of shard %v, which differs from this one by entry %d: %w", w.Shard, w.After.Index, ErrRefused)
		}
	}
	return nil
}

func errGivenUp(w Want) error {
	return fmt.Errorf("it names entry %d of shard %v in epoch %d, which a recovery has given up: %w", w.After.Index, w.Shard, w.After.Epoch, ErrRefused)
}

// inLaterEra reports whether a cursor's point lies in an era beyond the end that the owner has just confirmed. A
// recovery then gave that era up, and happened to draw a lower one. A replica cannot tell that from being behind.
func inLaterEra(p, end shard.Point) bool { return p.Epoch.Era() > end.Epoch.Era() }

// take moves the cursor past a shard's next entries, and their batches onto pages.
func (s *Stream) take(slot int, x Excerpt) error {
	fingerprints := s.Cursor.Fingerprints
	if fingerprints != nil {
		fingerprints[slot] = fingerprints[slot].or(x.Fingerprint)
	}
	for _, e := range x.Entries {
		at := &s.Cursor.Points[slot]
		if e.Index != at.Index+1 {
			invariant.Fail("the feed got entry %d of %v after entry %d", e.Index, s.shards[slot].id, at.Index)
		}
		if s.Cursor.Fallbacks != nil {
			shown := len(e.Batch()) > 0 && (s.Hidden == nil || !s.Hidden(e.Epoch, e.Batch()))
			s.Cursor.Fallbacks[slot] = s.Cursor.Fallbacks[slot].past(s.Cursor.place(slot), e, shown)
		}
		if fingerprints != nil {
			fingerprints[slot] = fingerprints[slot].next(e)
		}
		if *at = e.Point; len(e.Batch()) == 0 {
			continue
		}
		s.page = append(s.page, Batch{Slot: slot, Epoch: e.Epoch, Records: e.Batch()})
		if s.pageBytes += len(e.Data); s.pageBytes >= fullPage {
			if err := s.flush(); err != nil {
				return err
			}
		}
	}
	return nil
}

// beat sends a page if it has any batch, or the reader has waited long enough.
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
