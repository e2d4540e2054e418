package sim

import (
	"slices"

	"github.com/kestrel-odds/homeward/internal/core/schema"
)

// stopsInForce holds the records of a market's suspensions, or of an account's exclusions and freezes, oldest first and freezes last.
type stopsInForce []*schema.Record

// statusAskedBy tells a reopen that left other stops in force from a new stop.
func statusAskedBy(rec *schema.Record) schema.Status {
	if rec.Ends != 0 && !rec.Begins {
		return schema.Open
	}
	return rec.Status
}

func (s stopsInForce) place(version uint64) int {
	return slices.IndexFunc(s, func(stop *schema.Record) bool { return stop.Version == version })
}

// areNamedBy reports whether a record is of a reopen that names one of the stops.
func (s stopsInForce) areNamedBy(rec *schema.Record) bool {
	return rec.Amends == 0 && statusAskedBy(rec) == schema.Open && s.place(rec.MarketVersion) >= 0
}

func (s stopsInForce) count(status schema.Status) (n int) {
	for _, stop := range s {
		if stop.Status == status {
			n++
		}
	}
	return n
}

// after returns the stops that an accepted change of status must leave, going by what it asked for,
// and whether it left the status that those give.
func (s stopsInForce) after(rec *schema.Record) (_ stopsInForce, fits bool) {
	s = slices.Clone(s)
	switch asked := statusAskedBy(rec); {
	case asked == schema.Closed && !rec.OnStatement():
		return nil, true
	case s.areNamedBy(rec):
		s = slices.DeleteFunc(s, func(stop *schema.Record) bool { return stop.Version == rec.MarketVersion })
	case asked == schema.Open: // It names the current version.
		if len(s) > 0 {
			s = slices.Delete(s, s.newest(), s.newest()+1)
		}
	case rec.OnStatement() && asked == schema.Excluded && s.count(schema.Frozen) > 0:
		s, fits = slices.Insert(s, s.count(schema.Excluded), rec), rec.Ends == 0 // Behind the freezes, which stay.
	default:
		s = append(s, rec)
	}
	for i := 1; len(s) > schema.MaxStops; i++ {
		if s[i].Status == s[i-1].Status {
			s = slices.Replace(s, i-1, i+1, &schema.Record{Status: s[i].Status, Until: max(s[i-1].Until, s[i].Until)})
		}
	}
	return s, fits || rec.Status == s.status()
}

// newest returns the place of the stop that the current version names. One that was merged has no version.
func (s stopsInForce) newest() int {
	last := len(s) - 1
	if i := s.count(schema.Excluded) - 1; i >= 0 && s[last].Version != 0 && s[i].Version > s[last].Version {
		return i
	}
	return last
}

// status returns that of the strictest stop.
func (s stopsInForce) status() schema.Status {
	if len(s) == 0 {
		return schema.Open
	}
	return s[len(s)-1].Status
}
