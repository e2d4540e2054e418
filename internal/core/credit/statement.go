package credit

// Statement is how one token stands with a node.
type Statement struct {
	Allowance, Held, Parked int
	Silent                  []uint32 // The shards that have no owner. The caller must not change it.
}

// Statement returns a token's.
func (p *Pool) Statement(token uint16) Statement {
	s := Statement{Silent: p.silentShards}
	if a := p.accounts[token]; a != nil {
		s.Held, s.Parked = a.Held(), a.Parked()
	}
	s.Allowance = p.allowance(s.Held)
	return s
}

// Grant returns the credits for one of the token's streams, which has so many writes in the node. It is at least one.
//
// Equal parts would waste most of the allowance on idle streams. So a stream may also keep the part
// that it has of what is in use. Those below an equal part grow at the cost of those above it.
func (s Statement) Grant(inNode, streams int) int {
	equal := s.Allowance / max(streams, 1)
	all := max(s.Held+s.Parked, inNode, 1)
	inProportion := s.Allowance * inNode / all
	// While under half is in use, any stream may burst into the rest of that half.
	others := s.Held - s.Held*inNode/all
	return max(equal, inProportion, s.Allowance/2-others, 1)
}
