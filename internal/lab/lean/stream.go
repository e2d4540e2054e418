package lean

import (
	"cmp"
	"encoding/binary"
	"errors"
	"time"

	"connectrpc.com/connect"

	v1 "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/api/homeward/v1/homewardv1connect"
	"github.com/kestrel-odds/homeward/internal/lab/history"
)

const (
	// maxBatch is the SDK's bound on a message.
	maxBatch = 1024
	// A tag is the number of an item's place, plus tagPlaces for each time that the place was
	// used before. So a repeated answer cannot be taken for another item's.
	tagPlaces = 1 << 18
)

var errMalformed = errors.New("the node sent a message that cannot be read")

// stream is one call of PlaceBets or ReadMarkets, on a connection of its own.
type stream struct {
	exchange
	streams *streams
	sender  *Sender
	conn    *conn
	reads   bool
	over    bool
	credits credits

	batch    []byte // The items of the next message,
	batched  int    // and how many they are.
	sealedAt time.Duration

	items    []item // By place.
	free     []uint32
	servedBy string // The last node that a read named, which saves an allocation for the next.
}

// item is an attempt that the node has yet to answer, or a free place if it has no request.
type item struct {
	attempt
	tag    uint64
	credit credit
}

func openStream(ss *streams, n *node) *stream {
	s := ss.sender
	st := &stream{streams: ss, sender: s, reads: s.options.Way == ReadMarkets, credits: newCredits(ss.shards())}
	st.exchange = exchange{owner: st, path: homewardv1connect.BetServicePlaceBetsProcedure, since: never, patience: itemTimeout}
	if st.reads {
		st.path = homewardv1connect.MarketServiceReadMarketsProcedure
	}
	st.conn = s.dial(n, grpcFormat.headers)
	st.conn.start(&st.exchange)
	return st
}

func (st *stream) unanswered() int { return len(st.items) - len(st.free) }

// send makes an attempt and sets the request's alarm, unless the stream has no room for it.
func (st *stream) send(p *pending, hedging bool) bool {
	if st.unanswered() == tagPlaces {
		return false
	}
	credit, granted := st.credits.take(p, hedging)
	if !granted {
		return false
	}
	s := st.sender
	it := st.place()
	it.attempt, it.credit = s.attempt(p, st.conn.node), credit
	s.wake(p, silence)
	st.since = min(st.since, s.now)
	if st.reads {
		st.batch = appendRead(st.batch, &p.Request, it.tag)
	} else {
		st.batch = appendItem(st.batch, &p.Request, it.tag)
	}
	if st.batched++; st.batched == cmp.Or(s.options.MaxBatch, maxBatch) {
		st.seal()
	}
	return true
}

func (st *stream) place() *item {
	last := len(st.free) - 1
	if last < 0 {
		st.items = append(st.items, item{tag: uint64(len(st.items))})
		return &st.items[len(st.items)-1]
	}
	it := &st.items[st.free[last]]
	st.free, it.tag = st.free[:last], it.tag+tagPlaces
	return it
}

func (st *stream) turn() {
	if st.batched > 0 && !st.over && st.sender.now-st.sealedAt >= st.sender.options.Linger {
		st.seal()
	}
}

func (st *stream) seal() {
	if !st.reads {
		st.batch = askForCredits(st.batch)
	}
	st.unsent = append(binary.BigEndian.AppendUint32(append(st.unsent, 0), uint32(len(st.batch))), st.batch...)
	st.batch, st.batched, st.sealedAt = st.batch[:0], 0, st.sender.now
	st.conn.write(&st.exchange)
}

// received takes the messages that are whole.
func (st *stream) received() error {
	rest := st.body
	for len(rest) >= grpcPrefix {
		end := grpcPrefix + int(binary.BigEndian.Uint32(rest[1:]))
		if len(rest) < end {
			break
		}
		if compressed := rest[0] != 0; compressed || !st.takeMessage(rest[grpcPrefix:end]) {
			return errMalformed
		}
		rest = rest[end:]
	}
	if len(rest) < len(st.body) {
		st.body = st.body[:copy(st.body, rest)]
	}
	if st.since = st.sender.now; st.unanswered() == 0 {
		st.since = never
	}
	return nil
}

func (st *stream) takeMessage(message []byte) (ok bool) {
	var told grant
	f := fields{rest: message}
	for f.next() {
		if f.key != bytesKey(1) {
			told.take(&f)
		} else if !st.takeAnswer(f.bytes) {
			return false
		}
	}
	if !st.reads {
		st.credits.update(told, st.sender.now)
	}
	return !f.failed
}

// takeAnswer leaves the item in place if it cannot read the answer, so that it fails with the stream.
func (st *stream) takeAnswer(b []byte) (ok bool) {
	s := st.sender
	tag := tagOf(b, st.reads)
	i := tag % tagPlaces
	if i >= uint64(len(st.items)) || st.items[i].tag != tag || st.items[i].pending == nil {
		return true
	}
	e := s.entryOf(st.items[i].pending)
	var refusal *v1.ItemError
	if st.reads {
		e.View.ServedBy = st.servedBy
		refusal, ok = readReading(b, e)
		st.servedBy = e.View.ServedBy
	} else {
		refusal, ok = readAnswer(b, e)
	}
	if !ok {
		return false
	}
	it := st.items[i]
	st.items[i].pending, st.free = nil, append(st.free, uint32(i))
	st.credits.giveBack(it.credit, refusal.GetRetryAfter() == nil)
	if e.Result != history.OK {
		s.refused(it.attempt, connect.Code(refusal.GetCode()), refusal.GetRetryAfter().AsDuration())
		return true
	}
	st.streams.notePace(it.attempt)
	s.answered(it.attempt, e)
	return true
}

// ended leaves every item undecided, whatever the error.
func (st *stream) ended(error) {
	st.over = true
	st.conn.retire(0, errRetired)
	for _, it := range st.items {
		if it.pending != nil {
			st.sender.failed(it.attempt, 0)
		}
	}
	st.items, st.free = nil, nil
	st.credits.dismiss(st.sender)
}
