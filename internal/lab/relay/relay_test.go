package relay

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/kestrel-odds/homeward/internal/transport/socket"
)

const testDelay = 10 * time.Millisecond

// bench is one route with all of its gates, and a listener at its target.
type bench struct {
	testing.TB
	Route
	front  string
	target net.Listener
}

func newBench(t testing.TB, delay time.Duration) *bench {
	b := &bench{TB: t}
	front, err := socket.Listen("127.0.0.1:0")
	b.must(err)
	b.target, err = socket.Listen("127.0.0.1:0")
	b.must(err)
	b.front = front.Addr().String()
	b.Route = Route{b.target.Addr().String(), delay, new(Gate), new(Gate), new(Gate), new(Gate)}
	r := New()
	r.Serve(front, b.Route)
	t.Cleanup(func() {
		r.Close()
		b.target.Close()
	})
	return b
}

func eachDelay(t *testing.T, test func(*bench)) {
	for _, delay := range []time.Duration{0, testDelay} {
		t.Run(delay.String(), func(t *testing.T) { test(newBench(t, delay)) })
	}
}

func (b *bench) must(err error) {
	b.Helper()
	if err != nil {
		b.Fatal(err)
	}
}

func (b *bench) keep(c net.Conn, err error) *net.TCPConn {
	b.Helper()
	b.must(err)
	b.Cleanup(func() { c.Close() })
	return c.(*net.TCPConn)
}

func (b *bench) dial() *net.TCPConn { return b.keep(socket.Dial(b.Context(), b.front)) }

func (b *bench) connect() (caller, callee *net.TCPConn) { return b.dial(), b.keep(b.target.Accept()) }

func (b *bench) say(c net.Conn, text string) {
	b.Helper()
	_, err := io.WriteString(c, text)
	b.must(err)
}

func (b *bench) hear(c net.Conn, want string) {
	b.Helper()
	got := make([]byte, len(want))
	c.SetReadDeadline(time.Now().Add(time.Minute))
	if _, err := io.ReadFull(c, got); err != nil || string(got) != want {
		b.Fatalf("heard %q, %v; want %q", got, err, want)
	}
}

func (b *bench) fails(c net.Conn, within time.Duration, want error) {
	b.Helper()
	c.SetReadDeadline(time.Now().Add(within))
	if n, err := c.Read(make([]byte, 1)); !errors.Is(err, want) {
		b.Fatalf("read %d bytes, %v; want %v", n, err, want)
	}
}

func (b *bench) hearSilence(c net.Conn) { b.Helper(); b.fails(c, 5*testDelay, os.ErrDeadlineExceeded) }
func (b *bench) hearReset(c net.Conn)   { b.Helper(); b.fails(c, time.Minute, syscall.ECONNRESET) }

func TestNeverEarly(t *testing.T) {
	b := newBench(t, testDelay)
	caller, callee := b.connect()
	for range 10 {
		for _, ends := range [][2]net.Conn{{caller, callee}, {callee, caller}} {
			sent := time.Now()
			b.say(ends[0], "x")
			b.hear(ends[1], "x")
			if took := time.Since(sent); took < testDelay {
				t.Fatalf("arrived after %v", took)
			}
		}
	}
}

func TestAStreamSurvivesCutsWhole(t *testing.T) {
	eachDelay(t, func(b *bench) {
		caller, callee := b.connect()
		sent := make([]byte, 2*maxBlocks*blockSize)
		rand.NewChaCha8([32]byte{}).Read(sent)
		go func() {
			caller.Write(sent)
			caller.CloseWrite()
		}()
		var got bytes.Buffer
		for range 8 {
			_, err := io.CopyN(&got, callee, int64(len(sent)/8))
			b.must(err)
			b.Forward.Shut()
			time.AfterFunc(testDelay, b.Forward.Open)
		}
		if !bytes.Equal(got.Bytes(), sent) {
			b.Fatal("the stream changed on the way")
		}
		b.fails(callee, time.Minute, io.EOF)
		b.say(callee, "still open this way")
		b.hear(caller, "still open this way")
	})
}

func TestACutSlowsTheSender(t *testing.T) {
	eachDelay(t, func(b *bench) {
		caller, _ := b.connect()
		b.Forward.Shut()
		megabyte := make([]byte, 1<<20)
		for range 256 {
			caller.SetWriteDeadline(time.Now().Add(100 * time.Millisecond))
			if _, err := caller.Write(megabyte); errors.Is(err, os.ErrDeadlineExceeded) {
				return
			}
		}
		b.Fatal("the relay took 256 MiB that it could not deliver")
	})
}

func TestOneWayCut(t *testing.T) {
	eachDelay(t, func(b *bench) {
		caller, callee := b.connect()
		b.Back.Shut()
		b.say(callee, "held")
		b.say(caller, "through")
		b.hear(callee, "through")
		b.hearSilence(caller)
		late := b.dial()
		b.hearSilence(late)

		b.Back.Open()
		b.hear(caller, "held")
		b.hearReset(late)
	})
}

func TestDeathIsSilentUntilTheRestart(t *testing.T) {
	eachDelay(t, func(b *bench) {
		caller, callee := b.connect()
		b.say(callee, "last words")
		b.Callee.Shut()
		callee.Close()
		b.hear(caller, "last words")
		for range 3 {
			b.say(caller, "anyone?")
			b.hearSilence(caller)
		}
		late := b.dial()
		b.say(late, "anyone?")
		b.hearSilence(late)

		b.Callee.Open()
		b.hearReset(caller)
		b.hearReset(late)
	})
}

func TestADeadCallerIsSilentToo(t *testing.T) {
	eachDelay(t, func(b *bench) {
		caller, callee := b.connect()
		b.Caller.Shut()
		reset(caller)
		b.hearSilence(callee)
		b.Caller.Open()
		b.hearReset(callee)
	})
}

func TestConnectionsShareACapUntilItIsLifted(t *testing.T) {
	eachDelay(t, func(b *bench) {
		text := strings.Repeat("0123456789", 10_000)
		firstCaller, firstCallee := b.connect()
		secondCaller, secondCallee := b.connect()
		b.Forward.Limit(NewBandwidth(8e6))
		began := time.Now()
		go io.WriteString(firstCaller, text)
		go io.WriteString(secondCaller, text)
		b.hear(firstCallee, text)
		b.hear(secondCallee, text)
		if took := time.Since(began); took < 190*time.Millisecond { // 200 KB at 1 MB/s, less the burst.
			b.Errorf("both arrived after %v", took)
		}

		// At this rate, hear would give up long before the text had arrived.
		b.Forward.Limit(NewBandwidth(8))
		go io.WriteString(firstCallee, text)
		b.hear(firstCaller, text)
		b.Forward.Limit(nil)
		go io.WriteString(firstCaller, text)
		b.hear(firstCallee, text)
	})
}
