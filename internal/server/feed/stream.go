package feed

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/shardlog"
)

const (
	// pollEvery is how soon a shard is fetched again if that got no further, and how often a watch is renewed.
	pollEvery = 50 * time.Millisecond
	// stuckAfter is how long a shard may give no answer before the stream ends, so
	// that its reader tries another node. It outlasts a failover.
	stuckAfter = 3 * time.Second
)

// Source reaches the replicas. Any goroutine may call it.
type Source interface {
	// Fetch answers each want, in order, within about a second.
	Fetch(ctx context.Context, wants []Want) []Excerpt
}

// Entry is one of a shard's log.
type Entry struct {
	Slot int // The shard's place in topology.Shards.
	shardlog.Entry
}

// Stream is one reader's pass over the feed.
type Stream struct {
	Source     Source
	Tail       *Tail               // If set, a stream that follows gets each entry from it as that is released.
	Generation topology.Generation // The cluster's.
	Cursor     Cursor              // It moves as the stream runs.
	// FromNow first moves the cursor past all that has been acknowledged. No page is sent until it has.
	FromNow bool
	// Books goes with FromNow. See TellBooks.
	Books WantBooks
	// Follow never ends. Otherwise the stream ends once it has sent all that was
	// acknowledged before it began.
	Follow bool
	// Linger is the least time between two pages, unless the second is full or the last.
	Linger time.Duration
	// EarlierEnd, if set, is what TellEnd gave in an earlier stream that this one carries on. Otherwise
	// a reader who is slower than the bets, and must now and then begin again, would never reach an end.
	EarlierEnd Cursor
	// Shows, if set, reports whether the reader is shown any of an entry's records, and only such entries go on a
	// page. An error ends the stream just before that entry. If it is nil, the pages add up to a beginning of each log.
	Shows func(Entry) (bool, error)
	// Send gets each page, and the cursor that follows it. It must not keep the slice.
	Send func(page []Entry, cursor string) error

	shards        []progress    // Those that the filter reads.
	wake          chan struct{} // Nil until the stream follows the Tail.
	fetched       bool          // The present round has been to the Source.
	page          []Entry
	pageBytes     int
	booksBytes    int // Of those that have yet to be told.
	booksAsked    int // In the last fetch.
	largestBooks  int // Since that began.
	began, sentAt time.Time
	toldEnd       bool
}

// progress is what a stream knows of one shard, beside the cursor.
type progress struct {
	id     topology.ShardID
	slot   int
	at     Place // The last entry that was read.
	proven bool  // A replica has been found to hold the cursor's place.
	// What lies between the cursor's place and at shows the reader nothing, and waits for an entry that does.
	withheld      []shardlog.Entry
	withheldBytes int

	end       shardlog.Point // Zero until the owner has said.
	books     []byte         // Until they have been told.
	inherited bool           // The end is an earlier stream's.
	done      bool

	troubled   bool // Its last answer was a problem.
	answeredAt time.Time
	fetchAt    time.Time // It is fetched no sooner.
}

// Run sends pages until the end. An error is worth another try at any node, unless it wraps ErrRefused or is from Shows.
func (s *Stream) Run(ctx context.Context) error {
	s.began = time.Now()
	var read []topology.ShardID
	for slot, id := range topology.Shards(s.Cursor.ShardsPerHome()) {
		if s.Cursor.Filter.reads(id, s.Cursor.ShardsPerHome()) {
			s.shards, read = append(s.shards, progress{id: id, slot: slot, at: s.Cursor.Places[slot]}), append(read, id)
		}
	}
	onlyThePresent := s.FromNow && !s.Follow
	if err := s.prepare(ctx); err != nil {
		return err
	}
	if onlyThePresent { // A fetch could bring newer records, and the reader would have no cursor from before those.
		return s.flush()
	}
	if s.Follow && s.Tail != nil {
		s.wake = make(chan struct{}, 1)
		defer s.Tail.follow(read, s.wake)()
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
	if needsEnds := crosses || s.FromNow || !s.Follow; needsEnds {
		if err := s.askUntil(ctx, (*progress).hasEnd, true, s.takeEnd); err != nil {
			return err
		}
	}
	s.FromNow, s.Books = false, WantBooks{}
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
	dropEntries := func(*progress, Excerpt) (more bool, err error) { return true, nil }
	if err := s.askUntil(ctx, func(p *progress) bool { return p.proven }, false, dropEntries); err != nil {
		return err
	}
	s.Cursor.Generation = s.Generation
	return nil
}

// handler takes one shard's answer, and reports whether to ask again at once.
type handler func(*progress, Excerpt) (more bool, err error)

// answer is one shard's part in a round.
type answer struct {
	*progress
	Excerpt
}

// askUntil asks about each shard until it is settled: its owner for the end, or else a replica for entries.
func (s *Stream) askUntil(ctx context.Context, settled func(*progress) bool, end bool, handle handler) error {
	var open []*progress
	for i := range s.shards {
		s.shards[i].answeredAt = time.Now()
		open = append(open, &s.shards[i])
	}
	timer, answers := time.NewTimer(pollEvery), make([]answer, 0, len(open))
	for more := true; ctx.Err() == nil; clear(answers) {
		if open = slices.DeleteFunc(open, settled); len(open) == 0 {
			return nil
		}
		if !more && !s.rest(ctx, timer) {
			break
		}
		var err error
		if answers, err = s.ask(ctx, answers[:0], open, end); err != nil {
			return err
		}
		if more, err = s.round(answers, end, handle); err != nil {
			return err
		}
	}
	return ctx.Err()
}

// rest waits until another round is worth while, and reports false if ctx ends first.
func (s *Stream) rest(ctx context.Context, timer *time.Timer) bool {
	wake, wait := s.wake, pollEvery
	if lingers := time.Until(s.sentAt.Add(s.Linger)); lingers > 0 {
		wake, wait = nil, lingers
	} else if beat := time.Until(s.pageDue()); beat > 0 {
		wait = min(wait, beat)
	}
	timer.Reset(wait)
	select {
	case <-wake:
	case <-timer.C:
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}

// ask appends the Tail's answers, and fetches those that it lacks.
func (s *Stream) ask(ctx context.Context, answers []answer, open []*progress, end bool) ([]answer, error) {
	var missed []*progress
	var wants []Want
	now := time.Now()
	if s.Books != (WantBooks{}) {
		s.planBooks(len(open))
	}
	for _, p := range open {
		if s.Books != (WantBooks{}) && len(wants) == s.booksAsked {
			p.answeredAt = now // It is waiting for its turn, and is not stuck.
			continue
		}
		want := Want{Generation: s.Generation, Shard: p.id, After: p.at, Proven: p.proven, End: end, Placed: s.FromNow, Books: s.Books}
		if s.wake != nil {
			if x, ok := s.Tail.answer(want, now); ok {
				answers = append(answers, answer{p, x})
				continue
			}
		}
		if !now.Before(p.fetchAt) {
			missed, wants, p.fetchAt = append(missed, p), append(wants, want), now.Add(pollEvery)
		}
	}
	if s.fetched = len(wants) > 0; !s.fetched {
		return answers, nil
	}
	excerpts, err := s.fetch(ctx, wants)
	for i, x := range excerpts {
		answers = append(answers, answer{missed[i], x})
	}
	return answers, err
}

// fetch keeps up the slow beat while it waits, since a fetch may outlast that. An error is from Send.
func (s *Stream) fetch(ctx context.Context, wants []Want) ([]Excerpt, error) {
	if s.FromNow {
		return s.Source.Fetch(ctx, wants), nil
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	fetched := make(chan []Excerpt)
	go func() { fetched <- s.Source.Fetch(ctx, wants) }()
	for {
		select {
		case excerpts := <-fetched:
			return excerpts, nil
		case <-time.After(time.Until(s.slowBeatDue())):
			if err := s.flush(); err != nil {
				cancel()
				<-fetched
				return nil, err
			}
		}
	}
}

// round sends what one asking has got, and reports whether more is known to be there.
// A shard that is stuck ends the stream only after the others have had their turn.
func (s *Stream) round(answers []answer, end bool, handle handler) (more bool, stuck error) {
	if i := slices.IndexFunc(answers, func(a answer) bool { return a.Lost }); i >= 0 {
		return false, s.refusal(answers[i].progress)
	}
	for _, a := range answers {
		if a.troubled = a.Problem != ""; a.troubled {
			if time.Since(a.answeredAt) > stuckAfter {
				stuck = fmt.Errorf("cannot read shard %v: %s", a.id, a.Problem)
			}
			continue
		}
		a.proven = a.proven || !end
		hasMore, err := handle(a.progress, a.Excerpt)
		if err != nil {
			return false, err
		}
		if a.answeredAt = time.Now(); hasMore {
			more, a.fetchAt = true, time.Time{}
		}
	}
	if due := stuck != nil || time.Until(s.pageDue()) <= 0; due && !s.FromNow {
		if err := s.flush(); err != nil {
			return false, err
		}
	}
	return more, stuck
}

func (s *Stream) refusal(p *progress) error {
	return fmt.Errorf("its entry %d of shard %v, read in generation %v, is not in this ledger, of generation %v (a salvage or a restore gave it up, or it is another cluster's): %w",
		p.at.Index, p.id, s.Cursor.Generation, s.Generation, ErrRefused)
}

func (p *progress) hasEnd() bool { return p.end.Index > 0 }

// takeEnd prefers an earlier stream's end, unless a salvage may have given that up.
func (s *Stream) takeEnd(p *progress, x Excerpt) (more bool, err error) {
	p.end = x.Horizon
	if s.FromNow {
		s.Cursor.Places[p.slot], p.at, p.proven = x.Place, x.Place, true
		if err := s.keepBooks(p, x.Books); err != nil {
			return false, err
		}
	}
	if len(s.EarlierEnd.Places) != len(s.Cursor.Places) || s.EarlierEnd.Generation != s.Generation {
		return true, nil
	}
	if earlier := s.EarlierEnd.Places[p.slot]; 0 < earlier.Index && earlier.Index <= p.end.Index {
		p.end, p.inherited = shardlog.Point{Index: earlier.Index, Epoch: earlier.Epoch}, true
	}
	return true, nil
}

// TellEnd is for Send. The first time that every shard's end is known it returns them, in the form of a cursor. Otherwise it returns "".
func (s *Stream) TellEnd() string {
	if s.Follow || s.toldEnd || slices.ContainsFunc(s.shards, func(p progress) bool { return !p.hasEnd() }) {
		return ""
	}
	s.toldEnd = true
	end := Cursor{Generation: s.Generation, Places: make([]Place, len(s.Cursor.Places))}
	for _, p := range s.shards {
		end.Places[p.slot] = Place{Index: p.end.Index, Epoch: p.end.Epoch}
	}
	return end.String()
}

// CaughtUp is for Send. It reports whether the present round needed nothing but the Tail.
func (s *Stream) CaughtUp() bool { return !s.fetched }
