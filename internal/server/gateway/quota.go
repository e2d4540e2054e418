package gateway

import (
	"runtime"
	"sync"
	"sync/atomic"
)

// requestsPerCore is about ten milliseconds of work.
const requestsPerCore = 64

// quota keeps one token's requests from taking the node's cores.
//
// A call of its own costs as much to refuse as to decide, since nearly all of that is HTTP. And Go
// has no priorities: given thousands of requests at once, it leaves the node's loop and its peers
// waiting behind them, until leases lapse. So after a few hundred, a token's requests stay unread
// until everything else that has arrived has had its turn. With cores to spare, that takes
// microseconds. This is Mogul and Ramakrishnan's cure for receive livelock.
type quota struct {
	// turn is held by a request that found the quota spent. It is not a mutex, whose waiters cost
	// the garbage collector time that grows with the square of their number.
	turn chan struct{}
	once sync.Once
	used atomic.Int64
}

// awaitTurn is called before a request, a stream's message or a few of HTTP/2's other frames
// are read. The account is nil for the anonymous, who share one quota.
func (s *Server) awaitTurn(a *account) {
	if a == nil {
		s.spend(&s.strangers)
	} else {
		s.spend(&a.quota)
	}
}

func (s *Server) spend(q *quota) {
	if q.used.Add(1) < int64(s.limits.quota) || s.yield == nil {
		return
	}
	q.once.Do(func() { q.turn = make(chan struct{}, 1) })
	q.turn <- struct{}{}
	defer func() { <-q.turn }()
	if q.used.Add(1) >= int64(s.limits.quota) { // Or another has yielded meanwhile, and this counts against the new quota.
		s.yield()
		q.used.Store(0)
	}
}

func defaultQuota() int { return requestsPerCore * runtime.GOMAXPROCS(0) }
