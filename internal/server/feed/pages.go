package feed

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"github.com/kestrel-odds/homeward/internal/base/invariant"
	"github.com/kestrel-odds/homeward/internal/core/shardlog"
)

const (
	// A following stream that can read all of its shards sends a heartbeat after quickBeat, unless it lingers.
	// Any other waits for slowBeat. So a reader that looks elsewhere after a short silence
	// leaves a node that is cut off from the owners, just as it leaves a dead one.
	quickBeat, slowBeat = 50 * time.Millisecond, 500 * time.Millisecond
	// MaxLinger leaves the slow beat as it is.
	MaxLinger = slowBeat
	// fullPage is the size of entries at which a page is sent. Their records then stay
	// under the 4 MiB that gRPC clients accept by default, even as JSON.
	fullPage = 128 << 10
	// maxWithheldBytes is shared evenly by the shards. With 48, each may withhold dozens of elections.
	// Beyond that its cursor moves on, so that no stream begins by reading much again.
	maxWithheldBytes = 1 << 20
	// entryOverhead is what an entry counts for beside its data, which may be empty.
	entryOverhead = 48
)

// take moves past a shard's next entries.
func (s *Stream) take(p *progress, x Excerpt) (more bool, err error) {
	reachedEnd := func() bool { return !s.Follow && p.at.Index >= p.end.Index }
	if p.inherited && reachedEnd() {
		x.Entries = nil // The cursor has been judged. If each stream sent more, each could be cut short again.
	}
	for _, e := range x.Entries {
		if e.Index != p.at.Index+1 {
			invariant.Fail("the feed got entry %d of %v after entry %d", e.Index, p.id, p.at.Index)
		}
		shows, err := s.shows(p, e)
		if err != nil {
			return false, cmp.Or(s.flush(), err)
		}
		p.at = PlaceOf(e)
		// A cursor of an earlier release may name any entry from before the chain, so a backup must hold them all.
		if e.Chained() && !shows && s.withhold(p, e) {
			continue
		}
		if shows || s.Shows == nil {
			s.addToPage(p.slot, append(p.withheld, e))
		}
		s.Cursor.Places[p.slot], p.withheld, p.withheldBytes = p.at, nil, 0
		if s.pageBytes >= fullPage {
			if err := s.flush(); err != nil {
				return false, err
			}
		}
	}
	p.done = reachedEnd()
	return p.at.Index < x.Horizon.Index, nil
}

func (s *Stream) shows(p *progress, e shardlog.Entry) (bool, error) {
	if len(e.Batch()) == 0 || s.Shows == nil {
		return len(e.Batch()) > 0, nil
	}
	return s.Shows(Entry{p.slot, e})
}

// withhold reports whether there was room for e. It copies the data, which would keep a whole answer in memory.
func (s *Stream) withhold(p *progress, e shardlog.Entry) bool {
	if p.withheldBytes += entryOverhead + len(e.Data); p.withheldBytes > maxWithheldBytes/len(s.Cursor.Places) {
		return false
	}
	if s.Shows == nil {
		p.withheld = append(p.withheld, shardlog.Entry{Point: e.Point, Data: bytes.Clone(e.Data)})
	}
	return true
}

func (s *Stream) addToPage(slot int, entries []shardlog.Entry) {
	for _, e := range entries {
		s.page = append(s.page, Entry{slot, e})
		s.pageBytes += len(e.Data)
	}
}

// pageDue returns when the page should be sent, although it is not full.
func (s *Stream) pageDue() time.Time {
	switch {
	case len(s.page) > 0:
		return s.sentAt.Add(s.Linger)
	case s.Follow && !slices.ContainsFunc(s.shards, func(p progress) bool { return p.troubled }):
		return s.sentAt.Add(min(quickBeat+2*s.Linger, slowBeat))
	}
	return s.slowBeatDue()
}

func (s *Stream) slowBeatDue() time.Time { return cmp.Or(s.sentAt, s.began).Add(slowBeat) }

func (s *Stream) flush() error {
	err := s.Send(s.page, s.Cursor.String())
	clear(s.page)
	s.page, s.pageBytes, s.sentAt = s.page[:0], 0, time.Now()
	return err
}
