package credit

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
	own, all         int // Answers to this stream and to all of the token's, in the count that is under way.
	lastOwn, lastAll int // In the last count that was completed.
}

// Answered notes that the stream has had some answers, while all of the token's together have had so many.
func (st *Stream) Answered(own, all int) {
	st.own += own
	st.all += all
}

// Grant returns how many writes the stream may have open. It has inNode there now, and the token has so many streams.
func (st *Stream) Grant(s Statement, inNode, streams int) int {
	if st.all >= s.Allowance {
		*st = Stream{lastOwn: st.own, lastAll: st.all}
	}
	equal := s.Allowance / max(streams, 1)
	asLately := s.Allowance * st.lastOwn / max(st.lastAll, 1)
	// While the node has credits to spare, any stream may burst into those that the others leave.
	burst := min(s.Spare, s.Allowance/2) - max(s.Held-inNode, 0)
	return max(equal, asLately, burst, 1)
}
