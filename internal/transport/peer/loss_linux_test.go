package peer

import (
	"fmt"
	"net"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/kestrel-odds/homeward/internal/transport/socket"
)

// startFarApart connects North straight to South, since the relay would hide loss from
// TCP. North is told that the path is long, and has lost a packet.
func startFarApart(t *testing.T) (p *pair, n, s *member) {
	p = newPair(t, 0)
	p.config.Nodes[0].Via = nil
	n = p.start(north, 1, func(o *Options) {
		o.measure = func(c net.Conn) socket.Stats {
			stats := socket.Measure(c)
			stats.RTT, stats.MinRTT = pathRTT, pathRTT
			stats.Retransmitted = 1
			return stats
		}
	})
	s = p.start(south, 2)
	p.reach(n, s, Live, "hello")
	if socket.Measure(n.stream(Live).currentSubflows()[0].raw.Conn).Acked == 0 {
		t.Skip("this kernel does not report on its connections")
	}
	return p, n, s
}

func (m *member) stream(ch Channel) *stream { return m.peer(south).out[ch].current.Load() }

// deafen makes the kernel drop every packet that comes to c. Nothing that c sends is
// acknowledged from then on, so it stops when its window is full.
func (p *pair) deafen(c *conn) {
	raw, err := c.raw.Conn.(*net.TCPConn).SyscallConn()
	p.must(err)
	p.must(raw.Control(func(fd uintptr) {
		dropAll := unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K}
		p.must(unix.SetsockoptSockFprog(int(fd), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &unix.SockFprog{Len: 1, Filter: &dropAll}))
	}))
}

func TestAStreamOutlivesASubflowThatLosesEveryPacket(t *testing.T) {
	if testing.Short() {
		t.Skip("on recent kernels it needs root, to filter a TCP socket's packets")
	}
	p, n, s := startFarApart(t)
	stream := n.stream(Live)
	p.eventually("there is a second subflow", func() bool { n.Send(south, Live, nil); return len(stream.currentSubflows()) > 1 })
	p.deafen(stream.currentSubflows()[0])

	p.reach(n, s, Live, "start")
	var want []string
	for i := range 100 {
		want = append(want, fmt.Sprint(i, strings.Repeat("x", 100_000)))
		n.Send(south, Live, []byte(want[i]))
	}
	p.eventually("the last frame arrives", func() bool { return s.has(want[99]) })
	got := s.deliveries()
	for i, d := range got[len(got)-len(want):] {
		if d.payload != want[i] {
			t.Fatalf("frame %d is missing, or out of order", i)
		}
	}
}

func TestAStreamIsReplacedWhenASubflowCloses(t *testing.T) {
	p, n, s := startFarApart(t)
	stream := n.stream(Live)
	p.eventually("there is a second subflow", func() bool { n.Send(south, Live, nil); return len(stream.currentSubflows()) > 1 })
	stream.currentSubflows()[1].Close() // It may take with it bytes that no other subflow has.
	p.eventually("North dials again", func() bool { return n.stream(Live) != stream })
	p.reach(n, s, Live, "after")
}
