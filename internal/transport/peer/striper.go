package peer

import (
	"slices"
	"time"

	"github.com/kestrel-odds/homeward/internal/transport/socket"
)

// Packet loss hurts one TCP connection in two ways. Congestion control limits it to
// about 1.2/sqrt(loss) packets a round trip: at 1% and 35 ms that is 0.5 MB/s, a sixth
// of a hot shard's log. And everything waits behind a lost packet, for 200 ms or more
// if it was the last one or is lost again. Striping answers the first with more
// connections, and the second by sending late bytes again on another of them. As in
// Multipath TCP, each connection of a stream is called a subflow.

const (
	// idleSubflows are kept ready, so that a resend need not wait for a handshake.
	idleSubflows = 2
	// minStripedRTT leaves out paths within a site, where TCP recovers fast enough by itself.
	minStripedRTT = 2 * time.Millisecond
	// stripeFor is how long striping goes on after the last retransmission.
	stripeFor = time.Minute
	// checkLossEvery limits the system calls that a stream makes while it sees no loss.
	checkLossEvery = 10 * time.Millisecond
	// checkNearEvery takes its place on a path that is too short to stripe. That need only notice if it has become longer.
	checkNearEvery = time.Second
	// checkRoomEvery is how often to look again while every subflow's window is full.
	checkRoomEvery = 2 * time.Millisecond
	// ackSlack allows for the time that an acknowledgement takes to be sent and noticed.
	ackSlack = 4 * time.Millisecond
	// packetOverhead is a generous estimate of what TLS and a chunk's header add to a packet.
	packetOverhead = 64
)

// subflowConn is one connection of a stream.
type subflowConn interface {
	// sendChunk writes the bytes that belong at an offset of the stream. They have
	// arrived once the connection's Stats.Acked reaches end.
	sendChunk(offset uint64, data []byte) (end uint64, err error)
	stats() socket.Stats
}

type subflow struct {
	subflowConn
	socket.Stats        // As last measured.
	written      uint64 // The end of its last chunk.
	late         bool   // A chunk on it is overdue, so anything more would wait behind that.
}

// room is how many bytes of the stream could leave on this subflow at once.
func (f *subflow) room() int {
	if f.late {
		return 0
	}
	return f.Room * (f.PacketSize - packetOverhead)
}

func (f *subflow) checkEvery() time.Duration {
	if measured := f.MinRTT > 0; measured && f.MinRTT < minStripedRTT {
		return checkNearEvery
	}
	return checkLossEvery
}

// resendAfter is how long a chunk may go unacknowledged.
func (f *subflow) resendAfter() time.Duration {
	return f.RTT + min(2*f.RTTDeviation, f.RTT/2) + ackSlack
}

// chunk is a run of the stream's bytes that is not yet known to have arrived.
type chunk struct {
	offset uint64
	data   []byte

	subflow *subflow // That of its latest copy, or nil if it is unsent.
	end     uint64
	dueAt   time.Time
}

// striper decides which subflow carries each byte of a stream. While no packet is lost,
// or the link is full, the first subflow carries them all, and the striper keeps nothing.
// It reads no clock, and is used by one goroutine.
type striper struct {
	subflows []*subflow
	offset   uint64  // Of the next byte to be written.
	chunks   []chunk // In order. Bounded by the subflows' windows, and one write.

	limit       subflowLimit
	measuredAt  time.Time
	stripeUntil time.Time
}

func newStriper() *striper { return &striper{limit: newSubflowLimit()} }

func (s *striper) addSubflow(c subflowConn) {
	s.subflows = append(s.subflows, &subflow{subflowConn: c})
}

// write appends data to the stream. Call flush next, and write no more while backlogged.
func (s *striper) write(data []byte, now time.Time) error {
	offset := s.offset
	s.offset += uint64(len(data))
	if !s.striping(now) && now.Sub(s.measuredAt) >= s.subflows[0].checkEvery() {
		s.measure(s.subflows[:1], now)
	}
	if s.striping(now) || s.backlogged() {
		s.chunks = append(s.chunks, chunk{offset: offset, data: slices.Clone(data)})
		return nil
	}
	return s.subflows[0].send(offset, data)
}

func (f *subflow) send(offset uint64, data []byte) (err error) {
	f.written, err = f.sendChunk(offset, data)
	return err
}

func (s *striper) striping(now time.Time) bool {
	return now.Before(s.stripeUntil) && s.limit.subflows > 1
}

// idle reports whether it has a subflow, and flush has nothing to do.
func (s *striper) idle() bool { return len(s.subflows) > 0 && len(s.chunks) == 0 }

// backlogged reports whether some bytes have found no subflow with room.
func (s *striper) backlogged() bool {
	return len(s.chunks) > 0 && s.chunks[len(s.chunks)-1].subflow == nil
}

func (s *striper) measure(subflows []*subflow, now time.Time) {
	s.measuredAt = now
	for _, f := range subflows {
		before := f.Stats
		f.Stats = f.stats()
		s.limit.count(before, f.Stats)
		f.late = f.late && f.Acked < f.written
		if f.Retransmitted != before.Retransmitted && f.MinRTT >= minStripedRTT {
			s.stripeUntil = now.Add(stripeFor)
		}
	}
	s.limit.review(s.subflows[0].Stats, len(s.subflows), now)
}

// flush sends the chunks that are unsent or overdue, oldest first, as far as the
// subflows have room. It returns how soon to call it again, or zero if there is no need.
func (s *striper) flush(now time.Time) (again time.Duration, err error) {
	if len(s.chunks) == 0 {
		return 0, nil
	}
	s.measure(s.subflows, now)
	if !s.striping(now) {
		return 0, s.stopStriping()
	}
	s.chunks = slices.DeleteFunc(s.chunks, func(c chunk) bool { return c.subflow != nil && c.subflow.Acked >= c.end })
	for _, c := range s.chunks {
		if c.subflow != nil && !now.Before(c.dueAt) {
			c.subflow.late = true
		}
	}
	for i := 0; i < len(s.chunks); i++ {
		if !now.Before(s.chunks[i].dueAt) {
			f := s.subflowWithRoom()
			if f == nil {
				return checkRoomEvery, nil
			}
			if err := s.send(i, f, now); err != nil {
				return 0, err
			}
		}
		if wait := s.chunks[i].dueAt.Sub(now); again == 0 || wait < again {
			again = wait
		}
	}
	return again, nil
}

// stopStriping leaves the chunks that are on their way to TCP, and puts the rest on the first subflow.
func (s *striper) stopStriping() error {
	for _, c := range s.chunks {
		if c.subflow == nil {
			if err := s.subflows[0].send(c.offset, c.data); err != nil {
				return err
			}
		}
	}
	s.chunks = nil
	return nil
}

// subflowWithRoom picks the first, not the emptiest: TCP only grows a window that is full,
// and so the stream returns to one subflow when the loss ends.
func (s *striper) subflowWithRoom() *subflow {
	for _, f := range s.subflows[:min(len(s.subflows), s.limit.subflows)] {
		if f.room() > 0 {
			return f
		}
	}
	return nil
}

// send puts chunk i on f. What does not fit becomes the next chunk.
func (s *striper) send(i int, f *subflow, now time.Time) error {
	if rest, room := s.chunks[i], f.room(); len(rest.data) > room {
		s.chunks[i].data = rest.data[:room]
		rest.offset, rest.data = rest.offset+uint64(room), rest.data[room:]
		s.chunks = slices.Insert(s.chunks, i+1, rest)
	}
	c := &s.chunks[i]
	err := f.send(c.offset, c.data)
	f.Room -= 1 + (len(c.data)-1)/(f.PacketSize-packetOverhead)
	c.subflow, c.end, c.dueAt = f, f.written, now.Add(f.resendAfter())
	return err
}

// subflowsWanted is how many subflows the stream should have, as of the last flush.
func (s *striper) subflowsWanted() int {
	if len(s.chunks) == 0 {
		return len(s.subflows)
	}
	busy := 0
	for _, f := range s.subflows {
		if f.Acked < f.written {
			busy++
		}
	}
	if s.backlogged() {
		busy *= 2
	}
	return min(busy+idleSubflows, s.limit.subflows)
}
