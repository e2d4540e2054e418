package call

import (
	"strings"

	"github.com/kestrel-odds/homeward/internal/base/wire"
)

// Subcode singles out an undecided answer that another shard's owner treats differently from the rest. Most have none.
type Subcode uint8

// The subcodes.
const (
	LacksStore   Subcode = iota + 1 // Only this market or account is stuck, because no store gives its old entries.
	RetriesFirst                    // The shard is deciding again, and lets bets be sent again before it aborts them.
	Mending                         // What the request needs is damaged, and has yet to be repaired.
	Unacceptable                    // A resent request would be rejected, and so has been left without a record.
	// SetAside marks a notice, and not an answer: the write waits for something other than its shard's work, and
	// needs its place in the window no longer. Its answer follows. No Caller is given one.
	SetAside

	lastSubcode = SetAside
)

// Nodes of protocol 13 send no subcode, and go by these words instead. So the words are fixed for as long as that is spoken.
const (
	LacksStoreWords   = " cannot read the part of the archive that this request needs"
	MendingWords      = " is mending the part of its disk that this request needs"
	RetriesFirstWords = "bets that were kept waiting may be sent again before they are aborted"
)

// Why returns an answer's subcode, even if it was made while protocol 13 was in force.
func (a *Answer) Why() Subcode {
	switch {
	case a.Subcode != 0:
		return a.Subcode
	case strings.HasSuffix(a.Detail, LacksStoreWords):
		return LacksStore
	case strings.HasSuffix(a.Detail, MendingWords):
		return Mending
	case a.Detail == RetriesFirstWords:
		return RetriesFirst
	}
	return 0
}

// codeBits are the low bits of the number that holds a code and its subcode. Protocol 13 had only those.
const codeBits = 3

// AppendCode encodes a code that nodes send to each other, with its subcode.
func AppendCode(b []byte, c Code, s Subcode) []byte {
	return wire.Uint(b, uint8(s)<<codeBits|uint8(c))
}

// ReadCode reads what AppendCode wrote.
func ReadCode(r *wire.Reader) (Code, Subcode) {
	both := r.UintUpTo(uint64(lastSubcode)<<codeBits | uint64(Overloaded))
	c, s := Code(both&(1<<codeBits-1)), Subcode(both>>codeBits)
	if c > Overloaded || s != 0 && !c.Undecided() {
		r.Fail()
		return 0, 0
	}
	return c, s
}
