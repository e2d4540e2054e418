package ledger

import (
	"slices"
	"strings"

	"github.com/kestrel-odds/homeward/internal/base/wire"
)

// A stop is a market's suspension, or an account's exclusion or freeze. Several may be in force at once, and each is
// named by the version in its record. A reopen ends one of them, so nobody who ends their own stop can lift another's.
//
// Before protocol 13 a market or an account had only a status, which each change overwrote. A record without an Effect
// still does that, and leaves no list of stops. The status then stands for one stop, which joins the list when a second
// one begins. So a replay and a checkpoint of an earlier release give the same state.

// MaxStops is how many stops a market or an account keeps apart. One more is not refused: see mergeOldest.
const MaxStops = 8

// Stop is a stop that is in force.
type Stop struct {
	Version uint64 // That of its record. In a view, the version that ends it, or zero if none does yet.
	Status  Status // Suspended, Frozen or Excluded.
	Blanket bool
	// The next three are its record's, or zero if they are not known.
	RequestID string
	AskedBy   string
	Since     Micros

	raised uint64 // stopping.raised when it began.
	merged bool   // It stands for several, so the reopen of any one of them must not end it.
}

// Effect says what an accepted change of status does to the stops in force. If it is zero, the record's status replaces them all.
type Effect struct {
	Begins bool   // It adds a stop.
	Ends   uint64 // The version of the stop that it takes away.
}

// askedStatus returns the status in the record's request. Its own is the one that it left.
func (r *Record) askedStatus() Status {
	if r.Ends != 0 && !r.Begins {
		return Open
	}
	return r.Status
}

// stopping is what a change of status meets, at a market or an account.
type stopping struct {
	// inForce is oldest first. No exclusion begins during a freeze, so the last is also the strictest, and gives the status.
	inForce []Stop
	version uint64
	raised  uint64 // What halts and new generations have added to the version.
	leaps   uint64 // The generations' part of that.
}

// newStopping takes the one stop that the status stands for if there is no list.
func newStopping(stops Stops, unlisted Stop, version, raised, leaps uint64) stopping {
	s := stopping{inForce: stops.List(), version: version, raised: raised, leaps: leaps}
	if stops == "" && unlisted.Status > Open {
		s.inForce = []Stop{unlisted}
	}
	return s
}

// nameOf returns the version in a stop's record, unless a generation has begun since. No version from before
// that may match anything, so the name then leaps, to beyond any version that the new generation will reach.
func (s stopping) nameOf(stop Stop) uint64 {
	if s.raised-stop.raised >= minLeap {
		return stop.Version + s.leaps + minLeap
	}
	return stop.Version
}

// answersTo reports whether a reopen may give a stop's name. The last stop no longer
// answers to that after a halt or a loss, so that nothing which was sent before an emergency lets bets in after it.
func (s stopping) answersTo(stop Stop) bool {
	return !stop.merged && (len(s.inForce) > 1 || stop.raised == s.raised)
}

// named returns the place of the stop that a version names, or -1.
//
// The current version may be no stop's, as after an amendment or a halt. It then names the newest stop, unless
// it could as well mean one of another kind, or another token's. To guess might end a stop that its maker relies on.
func (s stopping) named(version uint64) int {
	if i := slices.IndexFunc(s.inForce, func(stop Stop) bool { return s.nameOf(stop) == version && s.answersTo(stop) }); i >= 0 {
		return i
	}
	if version != s.version || len(s.inForce) == 0 {
		return -1
	}
	newest := s.inForce[len(s.inForce)-1]
	for _, other := range s.inForce {
		if other.Status == newest.Status && (other.Blanket != newest.Blanket || other.AskedBy != newest.AskedBy) {
			return -1
		}
	}
	return len(s.inForce) - 1
}

// judgement is what becomes of a change of status.
type judgement struct {
	reason Reason
	status Status // What it leaves. If it is rejected, what it asked for.
	effect Effect
}

// reopen judges a reopen. At least one stop is in force.
func (s stopping) reopen(version uint64) judgement {
	i := s.named(version)
	switch {
	case i < 0:
		return judgement{reason: VersionChanged, status: Open}
	case len(s.inForce) == 1:
		return judgement{status: Open}
	}
	left := slices.Delete(slices.Clone(s.inForce), i, i+1)
	return judgement{status: left[len(left)-1].Status, effect: Effect{Ends: s.inForce[i].Version}}
}

// renewedBy returns the version of the newest stop, unless that is of another token or series. A blanket suspension that
// names a blanket one takes its place, so that a program which suspends a match twice need reopen it only once.
func (s stopping) renewedBy(req *Request) uint64 {
	newest := s.inForce[len(s.inForce)-1]
	if own := newest.AskedBy == req.AskedBy || newest.AskedBy == ""; own && newest.series() == (Stop{RequestID: req.RequestID}).series() {
		return newest.Version
	}
	return 0
}

// after returns the stops that an accepted change of status leaves. Replicas replay it, so it is part of the permanent format.
func (s stopping) after(rec *Record) Stops {
	if !rec.hasEffect() {
		return ""
	}
	left := slices.DeleteFunc(slices.Clone(s.inForce), func(stop Stop) bool { return stop.Version == rec.Ends })
	if !rec.Begins {
		return StopsOf(left)
	}
	left = append(left, Stop{
		Version: rec.Version, Status: rec.Status, Blanket: rec.Blanket,
		RequestID: rec.RequestID, AskedBy: rec.AskedBy, Since: rec.DecidedAt, raised: s.raised,
	})
	if len(left) > MaxStops {
		left = mergeOldest(left)
	}
	return StopsOf(left)
}

// mergeOldest makes one stop of the oldest two with the same status. So the bound never keeps
// a new stop out, and never lifts an old one. The price is that somebody must look, and end the merged one by the current version.
// Two blanket ones stay a blanket one. If they share a series and a token it keeps that series, so a client can tell whether its own may be among them.
func mergeOldest(stops []Stop) []Stop {
	i := 0
	for stops[i].Status != stops[i+1].Status {
		i++
	}
	older, newer := stops[i], stops[i+1]
	both := Stop{Version: older.Version, Status: older.Status, Since: older.Since, merged: true}
	if older.AskedBy == newer.AskedBy {
		both.AskedBy = older.AskedBy
	}
	if older.Blanket && newer.Blanket {
		both.Blanket, both.RequestID, both.Since = true, severalSeries, newer.Since
		if older.AskedBy == newer.AskedBy && older.series() == newer.series() {
			both.RequestID = older.series()
		}
	} else if older.hasBlanket() || newer.hasBlanket() {
		both.RequestID = severalSeries
	}
	return slices.Replace(stops, i, i+2, both)
}

// hasBlanket reports whether a stop is a blanket one, or stands for one among others.
func (s Stop) hasBlanket() bool { return s.Blanket || s.RequestID == severalSeries }

// severalSeries is the request id of a stop that stands for a blanket one, and for one of another series, token or kind.
const severalSeries = "*:*"

// series returns the request id with a star, which no id has, for what follows its last colon. The suspensions of one prefix share that.
func (s Stop) series() string {
	return s.RequestID[:strings.LastIndexByte(s.RequestID, ':')+1] + "*"
}

// shown returns the stops for a view, each with the version that would end it.
func (s stopping) shown() Stops {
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
		shown[i].raised, shown[i].merged = 0, false
	}
	return StopsOf(shown)
}

// Stops is a list of stops, oldest first. It is a string, so a copy of a market shares nothing that
// can change. Checkpoints and messages hold it as it is.
//
//	stops = (version status<<2|merged<<1|blanket request-id asked-by since raised)*
type Stops string

// StopsOf returns the list of some stops.
func StopsOf(stops []Stop) Stops {
	var b []byte
	for _, s := range stops {
		b = wire.Uint(wire.Uint(b, s.Version), uint8(s.Status)<<2|flag(s.merged, 2)|flag(s.Blanket, 1))
		b = wire.Uint(wire.Uint(wire.Bytes(wire.Bytes(b, s.RequestID), s.AskedBy), s.Since), s.raised)
	}
	return Stops(b)
}

// List returns the stops.
func (s Stops) List() []Stop {
	if s == "" {
		return nil
	}
	stops, _ := parseStops([]byte(s)) // StopsOf made it, or readStops has checked it.
	return stops
}

func parseStops(b []byte) (stops []Stop, _ error) {
	r := wire.NewReader(b)
	for r.Len() > 0 && r.Err() == nil && len(stops) < MaxStops {
		version, flags := r.Uint(), r.UintUpTo(uint64(Excluded)<<2|3)
		stops = append(stops, Stop{
			Version: version, Status: Status(flags >> 2), merged: flags&2 != 0, Blanket: flags&1 != 0,
			RequestID: r.String(), AskedBy: r.String(), Since: Micros(r.Uint()), raised: r.Uint(),
		})
	}
	return stops, r.Close()
}

func readStops(r *wire.Reader) Stops {
	b := r.Bytes()
	if _, err := parseStops(b); err != nil {
		r.Fail()
	}
	return Stops(b)
}
