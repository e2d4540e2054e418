package feed

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/kestrel-odds/homeward/internal/base/pause"
	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/base/wire"
	"github.com/kestrel-odds/homeward/internal/core/shard"
)

// Fallback is an earlier place in a shard's log, since which a reader has been shown nothing. If a recovery gives up
// only what lies after it, such as an election, the reader goes on from there. It is zero if there is none.
//
// It never lies before a landmark, or in an earlier era. Another history may have begun there, and which of
// two such histories was given up is known only to the operator.
type Fallback struct {
	shard.Point
	Fingerprint Fingerprint
}

func (f Fallback) known() bool { return f.Index > 0 }

// past returns a cursor's fallback once that has moved from one place over the next entry.
func (f Fallback) past(from Fallback, e shard.Entry, shown bool) Fallback {
	if _, landmark := e.Landmark(); shown || landmark || e.Epoch.Era() != from.Epoch.Era() {
		return Fallback{}
	}
	if f.known() || !from.known() {
		return f
	}
	return from
}

// gaveUp reports whether an owner, which has confirmed end, came of a recovery that may have given up p. A replica
// sets its own log aside for no other. Any other owner without p is of a second ledger, or was itself given up.
func gaveUp(end, p shard.Point) bool {
	return end.Epoch > p.Epoch && topology.LossBetween(p.Epoch, end.Epoch)
}

// fallBack moves the cursor into the owners' history in every shard that lacks its point, or refuses it. It
// judges all the shards first, so that a reader which must be refused for one is given nothing of another.
func (s *Stream) fallBack(ctx context.Context) error {
	var all []int
	var ofOwners, atPoints []Want
	for slot, p := range s.shards {
		all = append(all, slot)
		ofOwners = append(ofOwners, Want{Shard: p.id, After: s.Cursor.Points[slot], End: true})
		atPoints = append(atPoints, Want{Shard: p.id, After: s.Cursor.Points[slot], Fingerprint: true})
	}
	ends, err := s.insist(ctx, ofOwners, nil)
	if err != nil {
		return err
	}
	if err := s.judge(all, ofOwners, ends); err != nil {
		return err
	}
	// The nearest replica may be on a history that the owner has left. Its word that it has a point is then worth nothing.
	current := func(slot int, x Excerpt) bool {
		return x.Lost || x.Horizon.Epoch.Era() == ends[slot].Horizon.Epoch.Era()
	}
	excerpts, err := s.insist(ctx, atPoints, current)
	if err != nil {
		return err
	}
	if err := s.judge(all, atPoints, excerpts); err != nil {
		return err
	}

	var lost []int
	var atFallbacks []Want
	for slot, x := range excerpts {
		if !x.Lost {
			continue
		}
		if !gaveUp(ends[slot].Horizon, atPoints[slot].After) {
			return errGivenUp(atPoints[slot])
		}
		lost = append(lost, slot)
		atFallbacks = append(atFallbacks, Want{Shard: s.shards[slot].id, After: s.Cursor.Fallbacks[slot].Point, Fingerprint: true})
	}
	excerpts, err = s.insist(ctx, atFallbacks, func(i int, x Excerpt) bool { return current(lost[i], x) })
	if err != nil {
		return err
	}
	for i, slot := range lost {
		if excerpts[i].Lost || !excerpts[i].Fingerprint.confirms(s.Cursor.Fallbacks[slot].Fingerprint) {
			return errGivenUp(atPoints[slot])
		}
	}

	for i, slot := range lost {
		s.Cursor.Points[slot] = s.Cursor.Fallbacks[slot].Point
		s.Cursor.Fingerprints[slot] = s.Cursor.Fallbacks[slot].Fingerprint
		s.Cursor.Fallbacks[slot] = Fallback{}
		s.shards[slot].done = false
		if err := s.take(slot, excerpts[i]); err != nil {
			return err
		}
	}
	for slot := range s.shards {
		s.shards[slot].answeredAt = time.Now()
	}
	return nil
}

// insist asks until each want has an answer, and one that is current unless that is nil. The reader gets only empty pages meanwhile.
func (s *Stream) insist(ctx context.Context, wants []Want, current func(want int, x Excerpt) bool) ([]Excerpt, error) {
	excerpts := unanswered(len(wants), "it has not been asked")
	open := func(x Excerpt) bool { return x.Problem != "" }
	for began := time.Now(); ; {
		var places []int
		var asked []Want
		for i, x := range excerpts {
			if open(x) {
				places = append(places, i)
				asked = append(asked, wants[i])
			}
		}
		for j, x := range s.Source.Fetch(ctx, asked) {
			if !open(x) && current != nil && !current(places[j], x) {
				x.Problem = "its replica has yet to follow its owner through a recovery"
			}
			excerpts[places[j]] = x
		}
		if err := s.beat(); err != nil {
			return nil, err
		}
		i := slices.IndexFunc(excerpts, open)
		if i < 0 {
			return excerpts, nil
		}
		if time.Since(began) > stuckAfter {
			return nil, fmt.Errorf("cannot yet tell whether a recovery gave up records that were read, for want of shard %v: %s", wants[i].Shard, excerpts[i].Problem)
		}
		if err := pause.For(ctx, pollEvery); err != nil {
			return nil, err
		}
	}
}

// appendFallback encodes one by how it differs from the cursor's own place, which is by little.
func appendFallback(b []byte, f, own Fallback) []byte {
	if !f.known() {
		return wire.Uint(b, 0)
	}
	b = wire.Uint(wire.Uint(b, own.Index-f.Index), own.Epoch-f.Epoch)
	if f.Fingerprint == own.Fingerprint {
		return wire.Bool(b, false)
	}
	return appendFingerprint(wire.Bool(b, true), f.Fingerprint)
}

func readFallback(r *wire.Reader, own Fallback) Fallback {
	back := r.UintUpTo(max(own.Index, 1) - 1)
	if back == 0 {
		return Fallback{}
	}
	f := own
	f.Index -= back
	f.Epoch -= topology.Epoch(r.UintUpTo(uint64(own.Epoch - own.Epoch.Era().Start())))
	if r.Bool() {
		f.Fingerprint = readFingerprint(r)
	}
	return f
}
