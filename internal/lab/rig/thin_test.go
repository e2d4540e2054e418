package rig

import (
	"io"
	"net"
	"testing"
	"time"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/lab/relay"
	"github.com/kestrel-odds/homeward/internal/transport/socket"
)

func TestTheRateOfAThinLink(t *testing.T) {
	for target, want := range map[string]float64{"north:south": 25e6, "north:south@50": 50e6, "north:south@0.5": 0.5e6} {
		if links, rate, err := SplitRate(target); links != "north:south" || rate != want || err != nil {
			t.Errorf("%s: got %s, %v, %v", target, links, rate, err)
		}
	}
	for _, target := range []string{"north@", "north@0", "north@-1", "north@NaN", "north@Inf", "north@25Mbit"} {
		if _, _, err := SplitRate(target); err == nil {
			t.Errorf("%s was accepted", target)
		}
	}
}

func TestASiteSharesItsThinLinkUntilItHeals(t *testing.T) {
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	s := &supervisor{network: newNetwork(), nodes: map[topology.NodeID]*node{}}
	defer s.network.close()
	for _, id := range testRoster {
		s.nodes[id] = nil
	}
	for _, l := range oneWay(testRoster, testRoster) {
		s.network.links[l] = new(relay.Gate)
	}
	// carry sends size bytes over each link, all at once, and returns when they have arrived.
	carry := func(size int, links ...link) {
		var ends []net.Conn
		for _, l := range links {
			front, err := socket.Listen(anyPort)
			must(err)
			target, err := socket.Listen(anyPort)
			must(err)
			defer target.Close()
			s.network.relay.Serve(front, relay.Route{Target: target.Addr().String(), Forward: s.network.links[l]})
			caller, err := socket.Dial(t.Context(), front.Addr().String())
			must(err)
			defer caller.Close()
			go caller.Write(make([]byte, size))
			callee, err := target.Accept()
			must(err)
			defer callee.Close()
			ends = append(ends, callee)
		}
		for _, callee := range ends {
			callee.SetReadDeadline(time.Now().Add(time.Minute))
			_, err := io.CopyN(io.Discard, callee, int64(size))
			must(err)
		}
	}
	n1, n2, s1, w1 := testRoster[0], testRoster[1], testRoster[2], testRoster[3]

	must(s.fault("thin", "north:south@8"))
	began := time.Now()
	carry(100_000, link{n1, s1}, link{n2, s1})
	if took := time.Since(began); took < 190*time.Millisecond {
		t.Errorf("200 KB crossed at 1 MB/s in %v", took)
	}

	const tooMuch = 2 << 20 // For a minute at the lowest rate.
	must(s.fault("heal", ""))
	must(s.fault("thin", "north>south@0.1"))
	carry(tooMuch, link{s1, n1}, link{n1, n2}, link{n1, w1})
	must(s.fault("heal", "north"))
	carry(tooMuch, link{n1, s1})
}
