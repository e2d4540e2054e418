package admission

// sketch counts what each flow holds in fixed space: a count-min sketch, with a row for
// each byte of the hash. A flow is taken for another only if both bytes are the same.
type sketch struct {
	rows    [2][256]int32
	largest uint16 // The flow that held the most when it last grew.
}

func (s *sketch) add(hash uint16, change int32) {
	s.rows[0][byte(hash)] += change
	s.rows[1][byte(hash>>8)] += change
	if s.estimate(hash) > s.estimate(s.largest) {
		s.largest = hash
	}
}

func (s *sketch) estimate(hash uint16) int {
	return int(min(s.rows[0][byte(hash)], s.rows[1][byte(hash>>8)]))
}

// side returns what the largest flow holds, if hash is that one, and otherwise what the rest do.
func (s *sketch) side(hash uint16, total int) int {
	if hash == s.largest {
		return s.estimate(hash)
	}
	return total - s.estimate(s.largest)
}
