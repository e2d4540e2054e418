package socket

import (
	"io"
	"net"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// busyConn is a connection that is being polled, and whose reader is parked.
type busyConn struct {
	*testing.T
	poller   Poller
	conn     *polledConn
	sender   net.Conn
	received chan error // For each read.
}

func newBusyConn(t *testing.T) *busyConn {
	b := &busyConn{T: t, received: make(chan error, 1)}
	listener, err := Listen("127.0.0.1:0")
	b.must(err)
	defer listener.Close()
	b.sender, err = Dial(t.Context(), listener.Addr().String())
	b.must(err)
	accepted, err := b.poller.Listener(listener).Accept()
	b.must(err)
	b.conn = accepted.(*polledConn)
	t.Cleanup(func() {
		b.sender.Close()
		b.conn.Close()
		b.poller.Pause()
	})

	b.poller.Poll()
	for !b.conn.polled.Load() {
		b.send()
		_, err := b.conn.Read(make([]byte, 1))
		b.must(err)
	}
	go func() {
		for err := error(nil); err == nil; b.received <- err {
			_, err = b.conn.Read(make([]byte, 1))
		}
	}()
	b.await(func() bool {
		b.poller.mu.Lock()
		defer b.poller.mu.Unlock()
		return len(b.poller.parked) == 1
	})
	return b
}

func (b *busyConn) must(err error) {
	b.Helper()
	if err != nil {
		b.Fatal(err)
	}
}

func (b *busyConn) send() {
	_, err := b.sender.Write([]byte{1})
	b.must(err)
}

func (b *busyConn) await(done func() bool) {
	for !done() {
		time.Sleep(time.Millisecond)
	}
}

func (b *busyConn) pollUntilRead() error {
	b.await(func() bool {
		b.poller.Poll()
		return len(b.received) > 0
	})
	return <-b.received
}

func TestAnArrivalOnABusyConnectionWakesNobodyUntilThePoll(t *testing.T) {
	b := newBusyConn(t)
	b.send()
	b.await(func() bool {
		n, _ := unread(b.conn.raw)
		return n == 1
	})
	b.must(b.conn.raw.Control(func(fd uintptr) {
		if ready, _ := unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: unix.POLLIN}}, 0); ready > 0 {
			t.Error("the kernel calls the socket readable")
		}
	}))
	b.poller.Poll()
	b.must(<-b.received)
}

func TestAPausedPollerHoldsNothingBack(t *testing.T) {
	b := newBusyConn(t)
	b.send()
	b.poller.Pause()
	b.must(<-b.received)
	b.send()
	b.must(<-b.received)
}

func TestAPolledConnectionNoticesItsEnd(t *testing.T) {
	for name, end := range map[string]func(*busyConn){
		"the other end closes": func(b *busyConn) { b.sender.Close() },
		"it is closed":         func(b *busyConn) { b.conn.Close() },
		"its deadline passes":  func(b *busyConn) { b.conn.SetReadDeadline(time.Now()) },
	} {
		b := newBusyConn(t)
		end(b)
		if err := b.pollUntilRead(); err == nil || (err == io.EOF) != (name == "the other end closes") {
			t.Errorf("%s: the read returned %v", name, err)
		}
		if n := b.poller.polled.Load() + b.poller.reading.Load(); n != 0 {
			t.Errorf("%s: it is still counted", name)
		}
	}
}
