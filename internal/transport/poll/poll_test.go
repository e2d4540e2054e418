package poll

import (
	"bytes"
	"context"
	"crypto/rand"
	"io"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/kestrel-odds/homeward/internal/transport/socket"
)

// never is for a wait that something else must end.
func never() time.Time { return time.Now().Add(time.Hour) }

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func newPoller(t *testing.T) *Poller {
	p := must(New())
	t.Cleanup(p.Close)
	return p
}

func connect(t *testing.T) (near, far net.Conn) {
	listener := must(socket.Listen("127.0.0.1:0"))
	defer listener.Close()
	far = must(socket.Dial(t.Context(), listener.Addr().String()))
	near = must(listener.Accept())
	t.Cleanup(func() {
		near.Close()
		far.Close()
	})
	return near, far
}

// readAll waits on p until it has stopped reading conn.
func readAll(ctx context.Context, p *Poller, conn net.Conn) ([]byte, error) {
	var got bytes.Buffer
	ended := make(chan error, 1)
	go func() {
		defer p.Wake()
		ended <- p.Read(ctx, conn, func(arrived io.Reader) error {
			if _, err := got.ReadFrom(arrived); err != nil {
				return err
			}
			return io.EOF
		})
	}()
	for len(ended) == 0 {
		must(0, p.Wait(never()))
	}
	err := <-ended
	return got.Bytes(), err
}

func TestAWaitLastsUntilItIsDue(t *testing.T) {
	p := newPoller(t)
	for _, wait := range []time.Duration{-time.Second, 0, time.Microsecond, 5 * time.Millisecond, time.Millisecond} {
		due := time.Now().Add(wait)
		if err := p.Wait(due); err != nil || time.Now().Before(due) {
			t.Errorf("a wait of %v ended %v early: %v", wait, time.Until(due), err)
		}
	}
}

func TestNoWakeIsLost(t *testing.T) {
	ping, pong := newPoller(t), newPoller(t)
	ping.Wake()
	var players sync.WaitGroup
	for own, other := range map[*Poller]*Poller{ping: pong, pong: ping} {
		players.Go(func() {
			for range 2000 {
				must(0, own.Wait(never()))
				other.Wake()
			}
		})
	}
	players.Wait()
}

func TestABurstArrivesWholeAndThenItsEnd(t *testing.T) {
	near, far := connect(t)
	sent := make([]byte, 9<<20)
	rand.Read(sent)
	go func() {
		far.Write(sent)
		far.Close()
	}()
	if got, err := readAll(t.Context(), newPoller(t), near); err != io.EOF || !bytes.Equal(got, sent) {
		t.Errorf("got %d of %d bytes, and then %v", len(got), len(sent), err)
	}
}

func TestAnEndThatComesWithTheLastBytesIsSeen(t *testing.T) {
	p := newPoller(t)
	for range 20 {
		near, far := connect(t)
		far.Write([]byte("last words"))
		far.Close()
		if got, err := readAll(t.Context(), p, near); err != io.EOF || string(got) != "last words" {
			t.Fatalf("got %q, and then %v", got, err)
		}
	}
}

func TestAReadEndsWithItsContextAndConnection(t *testing.T) {
	near, _ := connect(t)
	ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
	defer cancel()
	context.AfterFunc(ctx, func() { near.Close() })
	if _, err := readAll(ctx, newPoller(t), near); err == nil {
		t.Error("want an error")
	}
}
