package schema

import "github.com/kestrel-odds/homeward/internal/base/wire"

// Cause says how a change to a market came about. Its record keeps that for ever.
type Cause struct {
	// Blanket marks a suspension that is one of many, made without a look at each market,
	// such as those of one sport. They can later be reopened together.
	Blanket bool
	// Leaps marks a change that raises the version past a floor, and not by one. See floor.go.
	Leaps bool
	// AskedBy is the name of the token that asked for it. It is no term: a retry with another token
	// gets the first record.
	AskedBy string
}

// A cause is a set of flags, and then the fields that they announce. Batches and messages share
// this encoding. A reader refuses a flag that it does not know, so a new field takes the next flag.
//
//	cause = flags asked-by?
const (
	blanketFlag = 1 << iota
	askedByFlag
	leapsFlag

	knownFlags = 1<<iota - 1
)

func AppendCause(b []byte, c *Cause) []byte {
	var flags uint8
	if c.Blanket {
		flags |= blanketFlag
	}
	if c.Leaps {
		flags |= leapsFlag
	}
	if c.AskedBy == "" {
		return wire.Uint(b, flags)
	}
	return wire.Bytes(wire.Uint(b, flags|askedByFlag), c.AskedBy)
}

func ReadCause(r *wire.Reader) (c Cause) {
	flags := r.UintUpTo(knownFlags)
	c.Blanket = flags&blanketFlag != 0
	c.Leaps = flags&leapsFlag != 0
	if flags&askedByFlag != 0 {
		c.AskedBy = ReadID(r)
	}
	return c
}
