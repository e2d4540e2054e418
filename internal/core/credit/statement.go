package credit

import "math"

// Statement is how one token stands with a node.
type Statement struct {
	Allowance, Held int
	Spare           int      // The node's credits for a burst.
	Silent          []uint32 // The shards that have no owner. The caller must not change it.
}

// Statement returns a token's.
func (p *Pool) Statement(token uint16) Statement {
	s := Statement{Spare: p.supply.spare.whole(), Silent: p.silentShards}
	if a := p.accounts[token]; a != nil {
		s.Held = a.Held()
	}
	s.Allowance = p.allowance(p.accounts[token])
	return s
}

// Stream works out the grants of one of a token's streams. The zero Stream has just opened.
//
// Equal parts would waste most of the allowance on idle streams. So a stream may also have the part
// that it has lately had of the answers. Those below an equal part grow at the cost of those above it.
//
// It does not go by what the stream has in the node just now. Answers come in bunches, and after
// each bunch every stream would find the node nearly empty, and be granted all of it.
type Stream struct {
	own, all         int // Final answers to this stream and to all of the token's, in the count that is under way.
	lastOwn, lastAll int // In the last count that was completed.
}

// Message describes a message of answers that is about to leave on a stream.
type Message struct {
	Final, Refused int // Its answers that are final, and those that say that there was no room.
	FinalToAll     int // The final answers to all of the token's streams since this one's last message, with these.
	InNode         int // The stream's writes that the node has yet to answer.
	Streams        int // How many the token has.
}

// Grant returns how many writes the stream may have open once it has that message.
func (st *Stream) Grant(s Statement, m Message) int {
	st.own += m.Final
	st.all += m.FinalToAll
	if st.all >= s.Allowance {
		*st = Stream{lastOwn: st.own, lastAll: st.all}
	}
	equal := s.Allowance / m.Streams
	asLately := s.Allowance * st.lastOwn / max(st.lastAll, 1)
	grant := max(asLately, burst(s, m))
	// A refusal frees its credit at once. Left with the same grant, the client would send another write to be refused, and so on at the speed of its link.
	if m.Refused > 0 {
		grant = min(grant, m.InNode+m.Final)
	}
	return max(grant, equal, 1)
}

// burst is a stream's claim on the spare credits that the others leave.
//
// Streams seldom burst together, so each is promised more than its part. But in a surge they all do, and a node that
// had promised each of them everything would spend so long on refusals that it lost its leases. As with a router's
// buffer, the square root of their number is the middle way. A stream that does burst alone doubles that with each trip.
func burst(s Statement, m Message) int {
	left := min(s.Spare, s.Allowance/2) - max(s.Held-m.InNode, 0)
	unproven := int(float64(left) / math.Sqrt(float64(m.Streams)))
	return min(left, max(unproven, 2*(m.InNode+m.Final)))
}
