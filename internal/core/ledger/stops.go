package ledger

import (
	"slices"

	"github.com/kestrel-odds/homeward/internal/base/wire"
	"github.com/kestrel-odds/homeward/internal/core/schema"
)

// A stop is a market's suspension, or an account's exclusion or freeze. Several may be in force at once, and each is
// named by the version in its record. A reopen ends one of them, so nobody who ends their own stop can lift another's.
//
// Before protocol 13 a market or an account had only a status, which each change overwrote. A record without an Effect
// still does that, and leaves no list of stops. The status then stands for one stop, which joins the list when a second
// one begins. So a replay and a checkpoint of an earlier release give the same state.

// stopping is what a change of status meets, at a market or an account.
type stopping struct {
	// inForce is oldest first, except that exclusions come before freezes. So the last is the strictest, and gives the status.
	inForce []schema.Stop
	version uint64
	raised  uint64 // What halts and new generations have added to the version.
	leaps   uint64 // The generations' part of that.
}

// newStopping takes the one stop that the status stands for if there is no list.
func newStopping(stops schema.Stops, unlisted schema.Stop, version, raised, leaps uint64) stopping {
	s := stopping{inForce: stops.List(), version: version, raised: raised, leaps: leaps}
	if stops == "" && unlisted.Status > schema.Open {
		s.inForce = []schema.Stop{unlisted}
	}
	return s
}

// nameOf returns the version in a stop's record, unless a generation has begun since. No version from before
// that may match anything, so the name then leaps, to beyond any version that the new generation will reach.
func (s stopping) nameOf(stop schema.Stop) uint64 {
	if s.raised-stop.Raised >= minLeap {
		return stop.Version + s.leaps + minLeap
	}
	return stop.Version
}

// answersTo reports whether a reopen may give a stop's name. The last stop no longer
// answers to that after a halt or a loss, so that nothing which was sent before an emergency lets bets in after it.
func (s stopping) answersTo(stop schema.Stop) bool {
	return !stop.Merged && (len(s.inForce) > 1 || stop.Raised == s.raised)
}

// named returns the place of the stop that a version names, or -1.
//
// The current version may be no stop's, as after an amendment or a halt. It then names the newest stop, unless
// it could as well mean one of another kind, or another token's. To guess might end a stop that its maker relies on.
func (s stopping) named(version uint64) int {
	if i := slices.IndexFunc(s.inForce, func(stop schema.Stop) bool { return s.nameOf(stop) == version && s.answersTo(stop) }); i >= 0 {
		return i
	}
	if version != s.version || len(s.inForce) == 0 {
		return -1
	}
	place := s.newest()
	newest := s.inForce[place]
	if newest.AskedBy != s.inForce[len(s.inForce)-1].AskedBy { // It could as well mean the freeze, which gives the status.
		return -1
	}
	for _, other := range s.inForce {
		if other.Status == newest.Status && (other.Blanket != newest.Blanket || other.AskedBy != newest.AskedBy) {
			return -1
		}
	}
	return place
}

// newest returns the place of the newest stop, which may be an exclusion behind a freeze. But a merged freeze goes
// before that: it has no other name, and would keep the customer's money for as long as the exclusion lasts.
func (s stopping) newest() int {
	last := len(s.inForce) - 1
	for i, stop := range slices.Backward(s.inForce) {
		if stop.Version > s.inForce[last].Version && !stop.Merged && !s.inForce[last].Merged {
			return i
		}
	}
	return last
}

// isTooSoon reports whether a reopen names an exclusion that has yet to reach its end. now is the
// owner's clock, and not the entry's time, which may be carried over from a clock that once ran ahead.
func (s stopping) isTooSoon(version uint64, now schema.Micros) bool {
	i := s.named(version)
	return i >= 0 && now < s.inForce[i].Until
}

// judgement is what becomes of a change of status.
type judgement struct {
	reason schema.Reason
	status schema.Status // What it leaves. If it is rejected, what it asked for.
	effect schema.Effect
}

// reopen judges a reopen. At least one stop is in force.
func (s stopping) reopen(version uint64) judgement {
	i := s.named(version)
	switch {
	case i < 0:
		return judgement{reason: schema.VersionChanged, status: schema.Open}
	case len(s.inForce) == 1:
		return judgement{status: schema.Open}
	}
	left := slices.Delete(slices.Clone(s.inForce), i, i+1)
	return judgement{status: left[len(left)-1].Status, effect: schema.Effect{Ends: s.inForce[i].Version}}
}

// renewedBy returns the version of the newest stop, unless that is of another token or series. A blanket suspension that
// names a blanket one takes its place, so that a program which suspends a match twice need reopen it only once.
func (s stopping) renewedBy(req *schema.Request) uint64 {
	newest := s.inForce[len(s.inForce)-1]
	if own := newest.AskedBy == req.AskedBy || newest.AskedBy == ""; own && newest.Series() == (schema.Stop{RequestID: req.RequestID}).Series() {
		return newest.Version
	}
	return 0
}

// after returns the stops that an accepted change of status leaves. Replicas replay it, so it is part of the permanent format.
func (s stopping) after(rec *schema.Record) schema.Stops {
	if !rec.HasEffect() {
		return ""
	}
	left := slices.DeleteFunc(slices.Clone(s.inForce), func(stop schema.Stop) bool { return stop.Version == rec.Ends })
	if !rec.Begins {
		return schema.StopsOf(left)
	}
	place := len(left)
	for rec.Status == schema.Excluded && place > 0 && left[place-1].Status == schema.Frozen {
		place--
	}
	left = slices.Insert(left, place, schema.Stop{
		Version: rec.Version, Status: rec.Status, Blanket: rec.Blanket,
		RequestID: rec.RequestID, AskedBy: rec.AskedBy, Since: rec.DecidedAt, Until: rec.Until, Raised: s.raised,
	})
	if len(left) > schema.MaxStops {
		left = mergeOldest(left)
	}
	return schema.StopsOf(left)
}

// mergeOldest makes one stop of the oldest two with the same status. So the bound never keeps
// a new stop out, and never lifts an old one. The price is that somebody must look, and end the merged one by the current version.
// Two blanket ones stay a blanket one. If they share a series and a token it keeps that series, so a client can tell whether its own may be among them.
func mergeOldest(stops []schema.Stop) []schema.Stop {
	i := 0
	for stops[i].Status != stops[i+1].Status {
		i++
	}
	older, newer := stops[i], stops[i+1]
	both := schema.Stop{Version: older.Version, Status: older.Status, Since: older.Since, Until: max(older.Until, newer.Until), Merged: true}
	if older.AskedBy == newer.AskedBy {
		both.AskedBy = older.AskedBy
	}
	if older.Blanket && newer.Blanket {
		both.Blanket, both.RequestID, both.Since = true, schema.SeveralSeries, newer.Since
		if older.AskedBy == newer.AskedBy && older.Series() == newer.Series() {
			both.RequestID = older.Series()
		}
	} else if older.HasBlanket() || newer.HasBlanket() {
		both.RequestID = schema.SeveralSeries
	}
	return slices.Replace(stops, i, i+2, both)
}

// shown returns the stops for a view, each with the version that would end it.
func (s stopping) shown() schema.Stops {
	shown := slices.Clone(s.inForce)
	for i := range shown {
		switch {
		case s.answersTo(shown[i]):
			shown[i].Version = s.nameOf(shown[i])
		case s.named(s.version) == i:
			shown[i].Version = s.version
		default:
			shown[i].Version = 0
		}
		shown[i].Raised, shown[i].Merged = 0, false
	}
	return schema.StopsOf(shown)
}

func readStops(r *wire.Reader) schema.Stops {
	b := r.Bytes()
	if _, err := schema.ParseStops(b); err != nil {
		r.Fail()
	}
	return schema.Stops(b)
}
