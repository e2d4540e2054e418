package gateway

import "time"

// staleAfter is how long a connection may go without being read to its end, before its calls count as stale.
const staleAfter = 100 * time.Millisecond

// backlog watches for a standing queue in a connection's socket. That is the one queue which comes
// before the credits, and clients that make a call for each bet will fill it. Only the reader uses it.
type backlog struct {
	since    time.Time // Every read since then has filled its buffer. Zero if the last did not.
	standing bool
}

func (b *backlog) noteRead(filled bool) {
	switch {
	case !filled:
		*b = backlog{}
	case b.since.IsZero():
		b.since = time.Now()
	default:
		b.standing = time.Since(b.since) > staleAfter
	}
}
