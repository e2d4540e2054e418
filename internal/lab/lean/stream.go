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
	// readAhead is how many answers have their requests fetched from memory together. See takeAnswers.
	readAhead = 32
	// mostUnsent is how many bytes an unruly stream gathers while its node does not read.
	mostUnsent = 64 << 10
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
	silent  bool // Its node was, at the last turn.
	credits credits

	batch    []byte // The items of the next message,
	batched  int    // and how many they are.
	sealedAt time.Duration

	items    numbered[item] // By tag.
	fetched  uint64         // Means nothing. See takeAnswers.
	servedBy string         // The last node that a read named, which saves an allocation for the next.
}

// item is an attempt that the node has yet to answer.
type item struct {
	attempt
	since  time.Duration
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

// send makes an attempt and sets the alarm for its hedge, unless there is no credit for it.
func (st *stream) send(p *pending, hedging bool) bool {
	credit, granted := st.takeCredit(p, hedging)
	if !granted {
		return false
	}
	s := st.sender
	tag := st.items.next()
	st.items.add(item{s.attempt(p, st.conn.node), s.now, credit})
	if p.legs[p.next].node == nil {
		s.wake(p, silence)
	}
	st.since = min(st.since, s.now)
	if st.reads {
		st.batch = appendRead(st.batch, &p.Request, tag)
	} else {
		st.batch = appendItem(st.batch, &p.Request, tag)
	}
	if st.batched++; st.batched == cmp.Or(s.options.MaxBatch, maxBatch) {
		st.seal()
	}
	return true
}

func (st *stream) takeCredit(p *pending, hedging bool) (credit, bool) {
	if st.sender.options.Unruly {
		return credit{}, !hedging && len(st.unsent) < mostUnsent
	}
	return st.credits.take(p, hedging)
}

func (st *stream) turn() {
	wasSilent := st.silent
	if st.silent = st.conn.node.silent(); st.silent && !wasSilent {
		st.reroute()
	}
	for st.items.count > 0 && st.sender.now-st.items.get(st.items.first).since > itemTimeout {
		st.failOldest()
	}
	if st.batched > 0 && !st.over && st.sender.now-st.sealedAt >= st.sender.options.Linger {
		st.seal()
	}
}

// reroute has every request that waits for this stream go elsewhere. It still listens for their answers.
func (st *stream) reroute() {
	for tag := st.items.first; tag < st.items.next(); tag++ {
		if it := st.items.get(tag); it.pending != nil && it.freeLeg() && it.live {
			st.sender.wake(it.pending, 0)
		}
	}
}

func (st *stream) failOldest() {
	it := st.items.get(st.items.first)
	st.items.remove(st.items.first)
	st.credits.giveBack(it.credit, false)
	st.sender.failed(it.attempt, 0)
}

func (st *stream) seal() {
	if !st.reads && !st.sender.options.Unruly {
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
	if st.since = st.sender.now; st.items.count == 0 {
		st.since = never
	}
	return nil
}

func (st *stream) takeMessage(message []byte) (ok bool) {
	var told grant
	answers := make([][]byte, 0, readAhead)
	f := fields{rest: message}
	for f.next() {
		if f.key != bytesKey(1) {
			told.take(&f)
		} else if answers = append(answers, f.bytes); len(answers) == readAhead {
			f.expect(st.takeAnswers(answers))
			answers = answers[:0]
		}
	}
	if !st.reads {
		st.credits.update(told, st.sender.now)
	}
	return !f.failed && st.takeAnswers(answers)
}

// takeAnswers first touches every part of the answers' requests, which have left the cache while they waited.
// The processor then fetches them all at once. One by one, that was a third of an answer's cost.
func (st *stream) takeAnswers(answers [][]byte) (ok bool) {
	var tags [readAhead]uint64
	for i, b := range answers {
		tags[i] = tagOf(b, st.reads)
	}
	for _, tag := range tags[:len(answers)] {
		if p := st.items.get(tag).pending; p != nil {
			st.fetched += uint64(len(p.Market)) + uint64(p.Bet.Stake) + uint64(p.Row) + uint64(p.attempts)
		}
	}
	for i, b := range answers {
		if !st.takeAnswer(tags[i], b) {
			return false
		}
	}
	return true
}

// takeAnswer leaves the item in place if it cannot read the answer, so that it fails with the stream.
func (st *stream) takeAnswer(tag uint64, b []byte) (ok bool) {
	s, it := st.sender, st.items.get(tag)
	if it.pending == nil { // It has been given up for lost.
		return true
	}
	e := s.entryOf(it.pending)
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
	st.items.remove(tag)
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
	for st.items.count > 0 {
		st.failOldest()
	}
	st.credits.dismiss(st.sender)
}
