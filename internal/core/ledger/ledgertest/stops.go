package ledgertest

import (
	"regexp"
	"slices"

	"github.com/kestrel-odds/homeward/internal/core/schema"
)

// This file is the model's part in suspensions, exclusions and freezes.

// modelStop is a stop in force.
type modelStop struct {
	schema.Stop
	era   uint64 // Of its book when it began.
	leaps uint64 // Likewise.
	count int    // More than one once it has been merged.
}

// stopBook is a market or an account, as far as its stops go.
type stopBook struct {
	stops   []modelStop
	listed  bool // A view shows them.
	version uint64
	era     uint64 // It changes whenever the version rises with no record.
	leaps   uint64
}

var endOfID = regexp.MustCompile(`[^:]*$`)

// take takes in an accepted change of status.
func (b *stopBook) take(rec schema.Record, era uint64) {
	begun := modelStop{schema.Stop{Version: rec.Version, Status: rec.Status, Blanket: rec.Blanket}, era, b.leaps, 1}
	if b.listed = rec.Begins || rec.Ends != 0; !b.listed {
		b.stops = nil
		if rec.Status == schema.Suspended || rec.OnStatement() && rec.Status != schema.Open {
			b.stops = []modelStop{begun}
		}
		return
	}
	b.stops = slices.DeleteFunc(b.stops, func(s modelStop) bool { return s.Version == rec.Ends })
	if !rec.Begins {
		return
	}
	begun.RequestID, begun.AskedBy, begun.Since, begun.Until = rec.RequestID, rec.AskedBy, rec.DecidedAt, rec.Until
	if b.stops = append(b.stops, begun); rec.OnStatement() {
		b.stops = append(b.with(schema.Excluded), b.with(schema.Frozen)...)
	}
	for i := 1; len(b.stops) > schema.MaxStops; i++ {
		if older, newer := &b.stops[i-1], b.stops[i]; older.Status == newer.Status {
			series := endOfID.ReplaceAllString(older.RequestID, "*")
			if older.AskedBy != newer.AskedBy || series != endOfID.ReplaceAllString(newer.RequestID, "*") {
				series = "*:*"
			}
			anyBlanket := older.Blanket || newer.Blanket || older.RequestID == "*:*"
			older.count, older.Blanket, older.RequestID = older.count+newer.count, older.Blanket && newer.Blanket, ""
			older.Until = max(older.Until, newer.Until)
			if older.Blanket {
				older.RequestID, older.Since = series, newer.Since
			} else if anyBlanket {
				older.RequestID = "*:*"
			}
			if older.AskedBy != newer.AskedBy {
				older.AskedBy = ""
			}
			b.stops = slices.Delete(b.stops, i, i+1)
		}
	}
}

// names returns the versions by which a reopen can end the i'th stop.
func (b *stopBook) names(i int) (versions []uint64) {
	s := b.stops[i]
	if lastOfAnEarlierEra := len(b.stops) == 1 && s.era != b.era; s.count == 1 && !lastOfAnEarlierEra {
		if b.leaps-s.leaps >= 1<<32 {
			s.Version += b.leaps + 1<<32
		}
		versions = append(versions, s.Version)
	}
	rival := func(o modelStop) bool {
		return o.Status == s.Status && (o.AskedBy != s.AskedBy || o.Blanket != s.Blanket)
	}
	newest := len(b.stops) - 1
	for j, o := range b.stops {
		if last := b.stops[len(b.stops)-1]; o.Version > last.Version && o.count == 1 && last.count == 1 {
			newest = j
		}
	}
	if i == newest && s.AskedBy == b.stops[len(b.stops)-1].AskedBy && !slices.ContainsFunc(b.stops, rival) {
		versions = append(versions, b.version)
	}
	return versions
}

func (b *stopBook) view() schema.Stops {
	if !b.listed {
		return ""
	}
	var shown []schema.Stop
	for i, s := range b.stops {
		s.Version = append(b.names(i), 0)[0]
		shown = append(shown, s.Stop)
	}
	return schema.StopsOf(shown)
}

// holdsAt reports whether a version names a stop that cannot yet be ended.
func (b *stopBook) holdsAt(version uint64, now schema.Micros) bool {
	for i, s := range b.stops {
		if slices.Contains(b.names(i), version) {
			return now < s.Until
		}
	}
	return false
}

// reopen fills in what a reopen does, and reports whether it names a stop.
func (b *stopBook) reopen(rec *schema.Record) bool {
	for i, s := range b.stops {
		if !slices.Contains(b.names(i), rec.MarketVersion) {
			continue
		}
		for j, other := range b.stops {
			if j != i && rec.Status != schema.Frozen {
				rec.Status, rec.Ends = other.Status, s.Version
			}
		}
		return true
	}
	return false
}

func (b *stopBook) with(status schema.Status) []modelStop {
	return slices.DeleteFunc(slices.Clone(b.stops), func(s modelStop) bool { return s.Status != status })
}

// stopsOf returns the stops of the account that has these entries after so many halts.
func (m *model) stopsOf(entries []schema.Record, halts int) (b stopBook) {
	b.version = 1
	for _, e := range entries {
		if e.Op == schema.SetAccountStatus && e.Outcome == schema.Accepted {
			b.version++
			b.leaps = e.Version - b.version
			b.take(e, b.leaps)
		}
	}
	b.era = m.sum(nil, halts, "").leaps
	b.version, b.leaps = b.version+b.era, b.era
	return b
}
