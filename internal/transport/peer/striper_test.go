package peer

import (
	"bytes"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/kestrel-odds/homeward/internal/transport/socket"
)

const (
	pathRTT    = 35 * time.Millisecond
	packetSize = 1448
	// retransmitAfter is TCP's shortest time-out on such a path.
	retransmitAfter = 240 * time.Millisecond
)

// path runs a striper over modelled connections, on a clock of its own.
type path struct {
	*testing.T
	*striper
	now    time.Time
	random *rand.Rand
	rtt    time.Duration
	window int     // Of each connection, in packets.
	loss   float64 // The chance that a packet is lost, and waits for a time-out.

	conns    []*modelConn
	receiver reassembly
	received []byte
	carried  int // Bytes, resends included.
}

func newPath(t *testing.T, window int, loss float64) *path {
	p := &path{T: t, striper: newStriper(), now: time.Unix(0, 0), random: rand.New(rand.NewPCG(1, 2)), rtt: pathRTT, window: window, loss: loss}
	p.open()
	return p
}

func (p *path) open() {
	p.conns = append(p.conns, &modelConn{path: p})
	p.addSubflow(p.conns[len(p.conns)-1])
}

type modelConn struct {
	path                *path
	flying              []flight
	written, acked      uint64
	sent, retransmitted uint32
	measured            int
}

type flight struct {
	piece
	packets int
	ackAt   time.Time
}

func (c *modelConn) sendChunk(offset uint64, data []byte) (uint64, error) {
	p := c.path
	f := flight{piece{offset, bytes.Clone(data)}, 1 + len(data)/packetSize, p.now.Add(p.rtt)}
	for range f.packets {
		c.sent++
		if p.random.Float64() < p.loss {
			f.ackAt = p.now.Add(retransmitAfter + p.rtt)
			c.retransmitted++
		}
	}
	c.flying, c.written, p.carried = append(c.flying, f), c.written+uint64(len(data)), p.carried+len(data)
	return c.written, nil
}

func (c *modelConn) stats() socket.Stats {
	c.measured++
	s := socket.Stats{Acked: c.acked, Sent: c.sent, Retransmitted: c.retransmitted, Room: c.path.window, PacketSize: packetSize, RTT: c.path.rtt, MinRTT: min(c.path.rtt, pathRTT)}
	for _, f := range c.flying {
		s.Room = max(s.Room-f.packets, 0)
	}
	return s
}

// tick lets a millisecond pass, and does what stream.write would.
func (p *path) tick() {
	p.now = p.now.Add(time.Millisecond)
	for _, c := range p.conns {
		for ; len(c.flying) > 0 && !p.now.Before(c.flying[0].ackAt); c.flying = c.flying[1:] {
			c.acked += uint64(len(c.flying[0].data))
			_ = p.receiver.add(c.flying[0].piece, func(b []byte) error { p.received = append(p.received, b...); return nil })
		}
	}
	_, _ = p.flush(p.now)
	for wanted := p.subflowsWanted(); len(p.subflows) < wanted; {
		p.open()
	}
}

// carry writes size bytes at each interval, and checks that they all arrive. It returns
// the longest that a write waited for its acknowledgement, but for those of the first second.
func (p *path) carry(size int, interval, duration time.Duration) (longest time.Duration) {
	var sent []byte
	p.received = nil
	for elapsed := time.Duration(0); elapsed < duration || len(p.received) < len(sent); elapsed += time.Millisecond {
		if elapsed < duration && elapsed%interval == 0 {
			sent = append(sent, bytes.Repeat([]byte{byte(elapsed / interval)}, size)...)
			_ = p.write(sent[len(sent)-size:], p.now)
		}
		p.tick()
		if oldest := time.Duration(len(p.received)/size) * interval; oldest > time.Second && len(p.received) < len(sent) {
			longest = max(longest, elapsed-oldest)
		}
		if elapsed > duration+time.Minute {
			p.Fatalf("only %d bytes of %d arrived", len(p.received), len(sent))
		}
	}
	if !bytes.Equal(p.received, sent) {
		p.Fatal("the bytes changed on the way")
	}
	return longest
}

func TestALosslessPathUsesOneSubflow(t *testing.T) {
	p := newPath(t, 10, 0)
	p.carry(9000, 3*time.Millisecond, 2*time.Second)
	if len(p.subflows) != 1 || p.carried != int(p.offset) {
		t.Errorf("%d subflows carried %d bytes for %d", len(p.subflows), p.carried, p.offset)
	}
}

func TestAPathWithinASiteIsSeldomMeasuredUntilItGrowsLong(t *testing.T) {
	p := newPath(t, 10, 0.01)
	p.rtt = time.Millisecond
	if p.carry(900, 3*time.Millisecond, 2*time.Second); p.conns[0].measured > 2 || len(p.subflows) != 1 {
		t.Errorf("it was measured %d times, and has %d subflows", p.conns[0].measured, len(p.subflows))
	}
	p.rtt = pathRTT
	if p.carry(900, 3*time.Millisecond, 2*time.Second); len(p.subflows) == 1 {
		t.Error("a path that has become long and loses packets is not striped")
	}
}

func TestAHotShardKeepsUpThroughLoss(t *testing.T) {
	p := newPath(t, 12, 0.01) // One such connection carries 0.5 MB/s, and this is 3.
	if longest := p.carry(9000, 3*time.Millisecond, 10*time.Second); longest >= retransmitAfter {
		t.Errorf("a write waited %v", longest)
	}
	if p.carried > int(p.offset)*5/4 {
		t.Errorf("%d bytes were carried for %d", p.carried, p.offset)
	}
}

func TestARenewalDoesNotWaitForATimeOut(t *testing.T) {
	p := newPath(t, 10, 0.5)
	p.carry(200, 50*time.Millisecond, time.Second)
	p.loss = 0.01
	if longest := p.carry(200, 50*time.Millisecond, time.Minute); longest <= pathRTT || longest > 4*pathRTT {
		t.Errorf("the longest wait was %v", longest)
	}
}

func TestACongestedPathGetsNoMoreSubflows(t *testing.T) {
	p := newPath(t, 12, 0.01)
	p.rtt = 3 * pathRTT
	p.carry(9000, 3*time.Millisecond, time.Second)
	if len(p.subflows) != 1 {
		t.Errorf("got %d subflows", len(p.subflows))
	}
}

func TestSubflowsAreGivenUpWhileTheLinkIsFull(t *testing.T) {
	for name, fill := range map[string]func(*path){
		"a queue":   func(p *path) { p.rtt = 3 * pathRTT },
		"a policer": func(p *path) { p.loss = 0.15 },
	} {
		p := newPath(t, 12, 0.01)
		p.carry(9000, 3*time.Millisecond, time.Second)
		fill(p)
		p.carry(9000, 3*time.Millisecond, 3*time.Second)
		if p.limit.subflows > 2 {
			t.Errorf("with %s, it may use %d subflows", name, p.limit.subflows)
		}
		p.rtt, p.loss = pathRTT, 0.01
		p.carry(9000, 3*time.Millisecond, 10*time.Second)
		if longest := p.carry(9000, 3*time.Millisecond, 3*time.Second); longest >= retransmitAfter {
			t.Errorf("after %s, a write waited %v", name, longest)
		}
	}
}

func TestStripingEndsAfterTheLoss(t *testing.T) {
	p := newPath(t, 12, 0.01)
	p.carry(9000, 3*time.Millisecond, time.Second)
	p.loss, p.now = 0, p.now.Add(stripeFor)
	before := p.conns[0].written
	p.carry(9000, 3*time.Millisecond, 300*time.Millisecond)
	if got := p.conns[0].written - before; got != 100*9000 {
		t.Errorf("the first subflow carried %d bytes", got)
	}
}
