package host

const (
	// Go has no priorities: left alone, enough of one token's readers would take the cores from the loop, and the node would lose
	// its leases. So between two turns a token may bring in workPerTurn calls, and is then not read until the next.
	workPerTurn = 8 << 10
	// A refusal costs half of what a decision does, and frees its sender to send another. So a token may earn only refusalsPerTurn.
	// Each of its readers may overdraw that by a whole batch, and so waits for as many turns as it takes to pay for them all.
	refusalsPerTurn = 256
	// mostTurnsOwed bounds that wait, however many readers there are.
	mostTurnsOwed = 64
)

// readers says how long a goroutine that has submitted calls must wait before it reads more.
type readers struct {
	admitted map[uint16]int // By token, since the last turn.
	refused  map[uint16]int // By token, less what turns have paid for.
	// Each turn closes the next of these, in a ring. One is nil unless somebody waits for it.
	turns [mostTurnsOwed]chan struct{}
	next  int
}

func newReaders() readers { return readers{admitted: map[uint16]int{}, refused: map[uint16]int{}} }

// charge returns what the reader must wait for, or nil. One that was refused nothing does not wait for the refusals of the token's others.
func (r *readers) charge(token uint16, admitted, refused int) <-chan struct{} {
	r.admitted[token] += admitted
	owed := min(r.admitted[token]/workPerTurn, 1)
	if refused > 0 {
		r.refused[token] = min(r.refused[token]+refused, mostTurnsOwed*refusalsPerTurn)
		owed = max(owed, r.refused[token]/refusalsPerTurn)
	}
	if owed == 0 {
		return nil
	}
	last := &r.turns[(r.next+owed-1)%mostTurnsOwed]
	if *last == nil {
		*last = make(chan struct{})
	}
	return *last
}

func (r *readers) turn() {
	clear(r.admitted)
	for token, refused := range r.refused {
		if r.refused[token] = refused - refusalsPerTurn; refused <= refusalsPerTurn {
			delete(r.refused, token)
		}
	}
	if due := r.turns[r.next]; due != nil {
		close(due)
	}
	r.turns[r.next], r.next = nil, (r.next+1)%mostTurnsOwed
}
