package lean

import (
	"cmp"
	"context"
	"math"
	"sync"
	"time"

	"github.com/kestrel-odds/homeward/internal/base/pause"
	"github.com/kestrel-odds/homeward/internal/lab/history"
)

// TurnEvery is how often a sender should take a turn. To wake for each answer would cost more than all the rest of a call.
const TurnEvery = time.Millisecond

// never is later than any reading of a sender's clock.
const never = time.Duration(math.MaxInt64)

// Way says how a sender's requests travel.
type Way uint8

// The first two are streams, and the rest make a call for each request.
const (
	PlaceBets     Way = iota // Only bets, and their resolves.
	ReadMarkets              // Only reads of a market, with no page of records.
	GRPC                     // Any request, as for those that follow.
	JSON                     // Over HTTP/2.
	StockJSON                // Through net/http, which costs several times the CPU.
	JSONOverHTTP1            // The same, with a connection for each call that is open.
)

// Streams reports whether requests travel in batches.
func (w Way) Streams() bool { return w <= ReadMarkets }

// Options describe a sender.
type Options struct {
	Way   Way
	Token string // If set, it takes the place of the cluster's.
	// Ended gets each request's entry, and then an echo for each further final answer. The entry
	// is good only during the call, which must not use the sender. The note is that of the request.
	Ended func(e *history.Entry, note any)
	// NoResend gives a request up once every node that got it has refused it.
	NoResend bool
	// Unruly has streams ask for no credits, and send whatever their sockets take. They do not hedge.
	Unruly bool
	// MaxOpen, if set, replaces the way's own bound on the requests that have no entry yet.
	MaxOpen int

	// MaxBatch bounds a message of a stream, and Linger is the least time between two that are not full.
	MaxBatch int
	Linger   time.Duration
	// Connections, if set, is how many to each node take GRPC's or JSON's calls in turn. Each call is then written
	// by itself, as if from that many clients. Otherwise there is one, and a turn's calls share a write.
	Connections int
	// Senders is how many of JSONOverHTTP1 share the process's limit on open files.
	Senders int
}

// way is the part of a sender that differs between streams and calls. The sender's lock guards it, but for warm.
type way interface {
	// warm does what must not count against the clock.
	warm(context.Context) error
	// begin takes a new request, and advance one whose alarm has rung. Unless that ends
	// it, they leave it with an alarm, or somewhere else from which it is sure to move.
	begin(*pending)
	advance(*pending)
	// turn comes after the answers have been read, and before the sockets are written.
	turn()
	maxOpen() int
	close()
}

// Sender sends requests in one way. It is safe for concurrent use, but is cheapest
// if one goroutine both sends the requests and takes the turns. See TakeOver.
type Sender struct {
	options Options
	cluster *Cluster
	way     way

	open       context.Context // Ends when the Sender is closed.
	cancel     context.CancelFunc
	background sync.Mutex // Held while the Sender's own goroutine takes a turn, or must not.

	mu sync.Mutex
	// The sender's clock starts when it is made, which is shift after the history's does.
	origin        time.Time
	shift         time.Duration
	now, deadline time.Duration
	requests      requests
	alarms        wheel
	conns         conns
	entry         history.Entry // Reused.
}

// NewSender returns one that the caller must close.
func (c *Cluster) NewSender(o Options) (*Sender, error) {
	s := c.newSender(o)
	var err error
	switch o.Way {
	case PlaceBets, ReadMarkets:
		s.way, err = newStreams(s), s.conns.start()
	case GRPC:
		s.way, err = newCalls(s, newOwnCarrier(s, grpcFormat)), s.conns.start()
	case JSON:
		s.way, err = newCalls(s, newOwnCarrier(s, jsonFormat)), s.conns.start()
	case StockJSON:
		s.way = newCalls(s, newLibraryCarrier(s, overHTTP2))
	case JSONOverHTTP1:
		s.way = newCalls(s, newLibraryCarrier(s, overHTTP1(max(o.Senders, 1))))
	}
	if err != nil {
		return nil, err
	}
	go s.keepTurning()
	return s, nil
}

func (c *Cluster) newSender(o Options) *Sender {
	o.Token = cmp.Or(o.Token, c.given.Token)
	s := &Sender{options: o, cluster: c, origin: time.Now(), deadline: never}
	s.open, s.cancel = context.WithCancel(context.Background())
	return s
}

// Warm opens the connections, so that the first requests need not. Call it once, after the Cluster's and before Send.
func (s *Sender) Warm(ctx context.Context) error { return s.way.warm(ctx) }

// Begin sets the clock of the entries, and the time at which every request that is still open is given up.
func (s *Sender) Begin(start, deadline time.Time) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.shift, s.deadline = s.origin.Sub(start), deadline.Sub(s.origin)
}

// Send copies a request and starts it, unless too many are open. It never blocks.
// now is a recent reading of the history's clock, which spares it one of its own.
func (s *Sender) Send(r *Request, now time.Duration) (taken bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.requests.open >= cmp.Or(s.options.MaxOpen, s.way.maxOpen()) {
		return false
	}
	s.now = max(s.now, now-s.shift)
	if p := s.requests.add(r); s.now >= s.deadline {
		s.giveUp(p)
	} else {
		s.way.begin(p)
	}
	return true
}

// TakeOver leaves the turns to the caller, until that hands them back.
func (s *Sender) TakeOver() (handBack func()) {
	s.background.Lock()
	return s.background.Unlock
}

func (s *Sender) keepTurning() {
	for pause.For(s.open, TurnEvery) == nil {
		s.background.Lock()
		s.Turn()
		s.background.Unlock()
	}
}

// Turn reads before it looks at the alarms. So after a stall of this process, a request whose answer has come is not hedged.
func (s *Sender) Turn() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.open.Err() != nil {
		return
	}
	s.readClock()
	s.conns.read()
	s.way.turn()
	for p := range s.alarms.ring(s.now) {
		s.way.advance(p)
	}
	if s.now >= s.deadline {
		s.giveUpAll()
	}
	s.conns.sweep(s.now)
	s.conns.flush()
}

func (s *Sender) readClock() time.Time {
	now := time.Now()
	s.now = max(s.now, now.Sub(s.origin))
	return now
}

// Close gives up every open request, and drops the connections. It may be called more than once.
func (s *Sender) Close() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.open.Err() != nil {
		return
	}
	s.cancel()
	s.readClock()
	s.deadline = s.now // Nothing that is given up from here on was shed.
	s.giveUpAll()
	s.conns.close()
	s.way.close()
}
