package audit

import (
	"strings"

	homewardv1 "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/internal/lab/history"
)

// stop is a suspension, an exclusion or a freeze in force, and the head of the list of the older ones.
// States share the lists, so none is ever changed.
type stop struct {
	version uint64 // Zero if its record began no stop of its own. The server then gives it a version when it needs one.
	status  history.Status
	blanket bool
	askedBy string
	series  string // Its request id, as far as the last colon.
	met     int    // state.met when it began.
	merged  bool   // It stands for several,
	mixed   bool   // and those are not all of one series and token.
	older   *stop
}

// stopsKeptApart is the bound that the API states.
const stopsKeptApart = 8

func seriesOf(rec *history.Record) string {
	return rec.RequestID[:strings.LastIndex(rec.RequestID, ":")+1]
}

func (s *stop) count(fits func(*stop) bool) (n int) {
	for ; s != nil; s = s.older {
		if fits(s) {
			n++
		}
	}
	return n
}

// find returns the stop that a record's EndsStop means, or nil.
func (s *stop) find(version uint64) *stop {
	var unnamed *stop
	for ; s != nil; s = s.older {
		if s.version == version {
			return s
		} else if s.version == 0 {
			unnamed = s
		}
	}
	return unnamed
}

// replace returns the list with another tail from one of its stops on.
func (s *stop) replace(from, tail *stop) *stop {
	if s == from {
		return tail
	}
	copied := *s
	copied.older = s.older.replace(from, tail)
	return &copied
}

// after returns the stops that an accepted change of status leaves.
func (s *stop) after(rec *history.Record, met int) *stop {
	if !rec.BeginsStop && rec.EndsStop == 0 {
		if rec.Status == history.Open || rec.Status == history.Closed {
			return nil
		}
		return &stop{status: rec.Status, blanket: rec.Blanket}
	}
	if ended := s.find(rec.EndsStop); rec.EndsStop != 0 && ended != nil {
		s = s.replace(ended, ended.older)
	}
	if !rec.BeginsStop {
		return s
	}
	older := s
	for rec.Status == history.Excluded && older != nil && older.status == history.Frozen { // It stands behind them.
		older = older.older
	}
	s = s.replace(older, &stop{version: rec.Version, status: rec.Status, blanket: rec.Blanket, askedBy: rec.AskedBy, series: seriesOf(rec), met: met, older: older})
	if s.count(func(*stop) bool { return true }) <= stopsKeptApart {
		return s
	}
	var newer *stop
	for at := s; at.older != nil; at = at.older {
		if at.status == at.older.status {
			newer = at
		}
	}
	both := *newer.older
	both.merged, both.blanket = true, both.blanket && newer.blanket
	both.mixed = both.mixed || both.series != newer.series || both.askedBy != newer.askedBy
	if both.askedBy != newer.askedBy {
		both.askedBy = ""
	}
	return s.replace(newer, &both)
}

// reopensAStop reports whether a record is of a reopen that met a stop of protocol 13, or one that was left by those.
func (s state) reopensAStop(rec *history.Record) bool {
	return (s.apart || s.hidden && rec.EndsStop != 0) && rec.Asked() == history.Open && rec.Details == ""
}

// explainsReopen is for a record of which reopensAStop is true. It may end only the stop that it names, and must leave the status of the others.
func (s state) explainsReopen(rec *history.Record) bool {
	all, newest := s.inForce, s.inForce
	for o := all; o != nil && newest == all && !all.merged; o = o.older { // An exclusion stands behind older freezes.
		if o.version > all.version && !o.merged {
			newest = o
		}
	}
	alone := all.older == nil
	unlike := all.count(func(o *stop) bool {
		return o.status == newest.status && (o.blanket != newest.blanket || o.askedBy != newest.askedBy)
	})
	named := all.find(rec.MarketVersion)
	certain := named != nil && named.version != 0
	switch {
	case rec.MarketVersion == s.version && unlike == 0 && (!certain || named.status == newest.status):
		named, certain = newest, true
	case rec.EndsStop != 0 && rec.EndsStop <= s.leaps && rec.MarketVersion > s.version: // A list gave it a new name after a loss.
		named = all.find(rec.EndsStop)
	case named == nil, named.merged, rec.MarketVersion <= s.leaps, certain && alone && named.met != s.met, !certain && rec.MarketVersion >= s.version:
		named, certain = nil, false
	}
	switch {
	case rec.Outcome != history.Accepted:
		return !certain && rec.Reason == history.Reason(homewardv1.Reason_REASON_VERSION_CHANGED)
	case named == nil, rec.Version != s.version+1:
		return false
	case alone && s.hidden:
		return rec.Status == history.Excluded && rec.EndsStop != 0
	case alone:
		return rec.Status == history.Open && rec.EndsStop == 0
	}
	return rec.EndsStop != 0 && all.find(rec.EndsStop) == named && rec.Status == all.replace(named, named.older).status
}

// joinsStops reports whether a record begins a stop, and ends none.
func joinsStops(rec *history.Record) bool { return rec.BeginsStop && rec.EndsStop == 0 }

// keepsStops reports whether an accepted suspension, exclusion or freeze leaves alone those that it may not replace.
func (s state) keepsStops(rec *history.Record) bool {
	if rec.EndsStop == 0 {
		return rec.BeginsStop || !s.apart || rec.Status == history.Closed || rec.Details != ""
	}
	newest := s.inForce
	if newest == nil || newest.find(rec.EndsStop) != newest || rec.MarketVersion != s.version {
		return false
	}
	own := newest.series == seriesOf(rec) && (newest.askedBy == rec.AskedBy || newest.askedBy == "")
	renews := rec.Blanket && newest.blanket && !newest.mixed && own
	thaws := s.frozenAt14
	return renews || thaws
}

func (s state) afterStatus(rec *history.Record) state {
	wasExcluded := s.inForce != nil && s.inForce.status == history.Excluded
	s.inForce, s.apart = s.inForce.after(rec, s.met), rec.BeginsStop || rec.EndsStop != 0
	switch {
	case !s.apart:
		s.hidden = rec.Status == history.Frozen && (wasExcluded || s.hidden)
	case s.inForce == nil:
		s.inForce, s.hidden = &stop{status: rec.Status}, false
	}
	return s
}
