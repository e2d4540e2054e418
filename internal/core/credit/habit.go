package credit

// habitAnswers is about how many answers a node's habits reach back.
const habitAnswers = 1 << 20

// habits counts the answers that each token has had while the node was not overloaded.
//
// Equal shares alone do not protect a token from another's surge. They are counted at each node, and where its
// busiest market enters, a token may need over half of the credits although it is small in the cluster.
// So a token can also count on the part of a node that it had before the surge.
type habits struct {
	byToken map[uint16]int
	all     int
}

func (h *habits) note(token uint16, answers int) {
	h.byToken[token] += answers
	if h.all += answers; h.all < habitAnswers {
		return
	}
	h.all = 0
	for token := range h.byToken {
		if h.byToken[token] /= 2; h.byToken[token] == 0 {
			delete(h.byToken, token)
		}
		h.all += h.byToken[token]
	}
}

// share returns a token's usual part of so many credits.
func (h *habits) share(token uint16, credits int) int {
	return credits * h.byToken[token] / max(h.all, 1)
}
