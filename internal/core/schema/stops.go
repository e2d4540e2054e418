package schema

import (
	"strings"

	"github.com/kestrel-odds/homeward/internal/base/wire"
)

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
	Until     Micros // An exclusion cannot be ended before this.

	Raised uint64 // stopping.raised when it began.
	Merged bool   // It stands for several, so the reopen of any one of them must not end it.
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

// HasBlanket reports whether a stop is a blanket one, or stands for one among others.
func (s Stop) HasBlanket() bool { return s.Blanket || s.RequestID == SeveralSeries }

// SeveralSeries is the request id of a stop that stands for a blanket one, and for one of another series, token or kind.
const SeveralSeries = "*:*"

// Series returns the request id with a star, which no id has, for what follows its last colon. The suspensions of one prefix share that.
func (s Stop) Series() string {
	return s.RequestID[:strings.LastIndexByte(s.RequestID, ':')+1] + "*"
}

// Stops is a list of stops, oldest first. It is a string, so a copy of a market shares nothing that
// can change. Checkpoints and messages hold it as it is.
//
//	stops = (version has-until<<4|status<<2|merged<<1|blanket request-id asked-by since raised until?)*
type Stops string

const stopHasUntil = 1 << 4

// StopsOf returns the list of some stops.
func StopsOf(stops []Stop) Stops {
	var b []byte
	for _, s := range stops {
		b = wire.Uint(wire.Uint(b, s.Version), wire.Flag(s.Until != 0, stopHasUntil)|uint8(s.Status)<<2|wire.Flag(s.Merged, 2)|wire.Flag(s.Blanket, 1))
		b = wire.Uint(wire.Uint(wire.Bytes(wire.Bytes(b, s.RequestID), s.AskedBy), s.Since), s.Raised)
		if s.Until != 0 {
			b = wire.Uint(b, s.Until)
		}
	}
	return Stops(b)
}

// List returns the stops.
func (s Stops) List() []Stop {
	if s == "" {
		return nil
	}
	stops, _ := ParseStops([]byte(s)) // StopsOf made it, or readStops has checked it.
	return stops
}

func ParseStops(b []byte) (stops []Stop, _ error) {
	r := wire.NewReader(b)
	for r.Len() > 0 && r.Err() == nil && len(stops) < MaxStops {
		version, flags := r.Uint(), r.UintUpTo(stopHasUntil|uint64(Excluded)<<2|3)
		stops = append(stops, Stop{
			Version: version, Status: Status(flags >> 2 & 3), Merged: flags&2 != 0, Blanket: flags&1 != 0,
			RequestID: r.String(), AskedBy: r.String(), Since: Micros(r.Uint()), Raised: r.Uint(),
		})
		if flags&stopHasUntil != 0 {
			stops[len(stops)-1].Until = Micros(r.Uint())
		}
	}
	return stops, r.Close()
}
