package peer

import (
	"crypto/tls"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/kestrel-odds/homeward/internal/base/topology"
)

const testDelay = 2 * time.Millisecond

func TestFramesArriveWholeAndInOrder(t *testing.T) {
	p := newPair(t, testDelay)
	n, s := p.start(north, 1), p.start(south, 2)
	p.reach(n, s, Live, "hello")
	const senders, each = 4, 2000
	var sent sync.WaitGroup
	for sender := range senders {
		sent.Go(func() {
			var buffer []byte // Send must copy it.
			for i := range each {
				buffer = fmt.Appendf(buffer[:0], "%d %d", sender, i)
				n.Send(south, Live, buffer)
			}
		})
	}
	sent.Wait()
	largest := strings.Repeat("x", MaxPayload)
	if n.Send(south, Live, []byte(largest+"x")) {
		t.Error("a frame that the peer would refuse was sent")
	}
	n.Send(south, Live, []byte(largest))
	p.eventually("the largest frame arrives", func() bool { return s.has(largest) })

	var next [senders]int
	for _, d := range s.deliveries() {
		if d.from != (Sender{north, 1, 7, 9}) || d.channel != Live {
			t.Fatalf("got a frame from %+v on %v", d.from, d.channel)
		}
		var sender, i int
		if _, err := fmt.Sscanf(d.payload[:min(len(d.payload), 16)], "%d %d", &sender, &i); err == nil {
			if i != next[sender] {
				t.Fatalf("sender %d: got frame %d, want %d", sender, i, next[sender])
			}
			next[sender]++
		}
	}
	if next != [senders]int{each, each, each, each} {
		t.Errorf("got %v frames", next)
	}
}

func TestAFullChannelDropsAndHoldsUpNoOther(t *testing.T) {
	p := newPair(t, testDelay)
	n := p.start(north, 1)
	if n.Send(south, Bulk, nil) || n.Send(north, Bulk, nil) {
		t.Error("Send took a frame for nobody")
	}
	stuck := make(chan struct{})
	defer close(stuck)
	s := p.start(south, 2, func(o *Options) {
		receive := o.Receive
		o.Receive = func(from Sender, ch Channel, payload []byte) {
			if receive(from, ch, payload); ch == Bulk {
				<-stuck
			}
		}
	})
	p.reach(n, s, Bulk, "stuck")
	megabyte := make([]byte, 1<<20)
	for taken := 0; n.Send(south, Bulk, megabyte); taken++ {
		if taken > 256 {
			t.Fatal("the queue has no bound")
		}
	}
	p.reach(n, s, Control, "renewal")
	p.reach(n, s, Live, "entry")
}

func TestAOneWayCutLeavesTheOtherWayOpen(t *testing.T) {
	p := newPair(t, testDelay)
	n, s := p.start(north, 1), p.start(south, 2)
	p.reach(n, s, Control, "before")
	p.reach(s, n, Control, "before")
	p.toward[south].Shut()
	p.eventually("South misses its acknowledgements", s.logged("went silent"))
	n.Send(south, Control, []byte("during"))
	p.reach(s, n, Control, "during")
	if s.has("during") {
		t.Error("a frame crossed the cut")
	}
	p.toward[south].Open()
	p.reach(n, s, Control, "after")
}

func TestOrderHoldsAcrossAHeal(t *testing.T) {
	p := newPair(t, testDelay)
	n, s := p.start(north, 1), p.start(south, 2)
	p.reach(n, s, Control, "00000000")
	first, count := n.peer(south).out[Control].current.Load(), 0
	send := func() {
		count++
		n.Send(south, Control, fmt.Appendf(nil, "%08d", count))
	}
	p.toward[south].Shut()
	p.eventually("North notices", func() bool { send(); return n.logged("went silent")() })
	p.toward[south].Open()
	p.eventually("North reconnects", func() bool { send(); return n.peer(south).out[Control].current.Load() != first })
	p.reach(n, s, Control, "last")
	for got, i := s.deliveries(), 1; i < len(got); i++ {
		if got[i].payload < got[i-1].payload {
			t.Fatalf("%s arrived after %s", got[i].payload, got[i-1].payload)
		}
	}
}

func TestASecondMachineOfOneNameDoesNotCutOffTheFirst(t *testing.T) {
	var in inbound
	running, sent := in.attach(t.Context(), 20, purpose{stream: 1}, 1), uint64(0)
	delivers := func(s *inboundStream, offset uint64) (delivered bool) {
		_ = in.add(s, piece{offset, appendFrame(nil, frame{})}, func(frame) { delivered = true })
		return delivered
	}
	for i, boot := range []topology.Boot{10, 10, 30, 40, 7} {
		other := in.attach(t.Context(), boot, purpose{stream: streamID(i + 2)}, uint64(i+2))
		if !delivers(other, 0) || !delivers(running, sent) {
			t.Fatalf("once boot %d has dialled, want both machines heard", boot)
		}
		sent = running.received.Load()
	}
}

func TestOnlyTheNewestStreamDelivers(t *testing.T) {
	var in inbound
	attach := func(id streamID, joins bool, serial uint64) *inboundStream {
		return in.attach(t.Context(), 2, purpose{stream: id, joins: joins}, serial)
	}
	old, newest := attach(10, false, 1), attach(30, false, 3)
	if old == nil || newest == nil || attach(20, false, 2) != nil {
		t.Fatal("want streams attached in the order of their accepting")
	}
	if attach(10, true, 4) != nil || attach(30, true, 5) != newest {
		t.Error("want a subflow to join only the newest, and to replace nothing")
	}
	delivers := func(s *inboundStream) (delivered bool) {
		_ = in.add(s, piece{0, appendFrame(nil, frame{})}, func(frame) { delivered = true })
		return delivered
	}
	if delivers(old) || !delivers(newest) {
		t.Error("want only the newest to deliver")
	}
}

func TestAPeerReturnsFromASilentDeath(t *testing.T) {
	p := newPair(t, testDelay)
	n, s := p.start(north, 1), p.start(south, 2)
	p.reach(n, s, Control, "before")
	p.power[south].Shut()
	s.Close()
	p.eventually("North notices", n.logged("went silent"))
	p.power[south].Open()
	s = p.start(south, 3)
	for ch := range Channel(channels) {
		p.reach(n, s, ch, ch.String())
		p.reach(s, n, ch, ch.String())
	}
	if boot := n.deliveries()[0].from.Boot; boot != 3 {
		t.Errorf("got boot %d", boot)
	}
}

func TestOtherSettingsAreRefusedAtBothEnds(t *testing.T) {
	p := newPair(t, 0)
	n, s := p.start(north, 1), p.start(south, 2, func(o *Options) { o.Config.Shards = 12 })
	p.eventually("North says why", n.logged("south-1 has shards 12, copies 1, seats 1"))
	p.eventually("South says why", s.logged("north-1 has shards 6, copies 1, seats 1"))
	if n.Send(south, Control, nil) || s.Send(north, Control, nil) {
		t.Error("they connected")
	}
}

func TestAnotherClusterIsRefused(t *testing.T) {
	p, other := newPair(t, 0), newPair(t, 0)
	other.config.Nodes[1].PeerListen = p.config.Nodes[1].PeerListen
	n := p.start(north, 1)
	other.start(south, 2)
	p.eventually("North says why", n.logged("failed to verify certificate"))
}

func TestANodeCannotClaimAnotherName(t *testing.T) {
	p := newPair(t, 0)
	n := p.start(north, 1)
	credentials := p.credentials(witness).ToPeer(p.config.CertificateName(north))
	c, err := tls.Dial("tcp", p.config.Nodes[0].PeerListen, credentials)
	p.must(err)
	defer c.Close()
	claim := n.hello(purpose{})
	claim.node = south
	c.Write(withForgedFrame(claim.encode()))
	p.eventually("North says why", n.logged("claims to be south-1"))
	if n.has("forged") {
		t.Error("the frame was delivered")
	}
}

func TestAPortInUseIsAnError(t *testing.T) {
	_, err := Listen(newPair(t, 0).start(north, 1).opts)
	if !errors.Is(err, syscall.EADDRINUSE) || !strings.Contains(err.Error(), "choose another") {
		t.Errorf("got %v", err)
	}
}

func TestARemovedPeerIsCutOffAndTurnedAway(t *testing.T) {
	p := newPair(t, 0)
	n, s := p.start(north, 1), p.start(south, 1)
	p.eventually("South is heard", func() bool { return s.Send(north, Live, []byte("before")) && n.has("before") })
	n.SetPeers(nil)
	p.eventually("North says why", n.logged("south-1 is not a peer"))
	p.eventually("South slows down, and says why", s.logged("may have been removed"))
	if s.Send(north, Live, []byte("during")); n.Send(south, Live, nil) {
		t.Error("North still sends to South")
	}
	n.SetPeers(n.opts.Peers)
	p.eventually("South is heard again", func() bool { return s.Send(north, Live, []byte("after")) && n.has("after") })
	if n.has("during") {
		t.Error("a frame from a removed peer was delivered")
	}
}

// A sender writes small frames itself, so sooner or later it meets a socket that has room for only part of one.
func TestASenderIsNotHeldUpByAFullSocketAndLosesNothingToIt(t *testing.T) {
	p := newPair(t, 0)
	n, s := p.start(north, 1), p.start(south, 2)
	p.reach(n, s, Live, "")
	p.toward[south].Shut()
	// On a busy machine the cut can last until the stream is given up, with its queue. Only that of Control would be logged.
	redialled := n.peer(south).out[Live].current.Load().replacing.Load
	var sent []string
	for !redialled() {
		payload := fmt.Sprintf("%20000d", len(sent))
		if !n.Send(south, Live, []byte(payload)) {
			break
		}
		sent = append(sent, payload)
	}
	p.toward[south].Open()
	p.eventually("the last frame arrives", func() bool { return redialled() || s.has(sent[len(sent)-1]) })
	got := slices.DeleteFunc(slices.Clone(s.deliveries()), func(d delivery) bool { return d.payload == "" })
	for i, d := range got {
		if d.payload != sent[i] {
			t.Fatalf("frame %d of %d is %s", i, len(sent), strings.TrimSpace(d.payload))
		}
	}
}
