package socket

import (
	"errors"
	"io"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/net/nettest"
)

func newTestPoller(t *testing.T, interval func() time.Duration) *Poller {
	p, err := NewPoller(interval)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(p.Close)
	return p
}

// pipe returns both ends of a connection that p watches.
func (p *Poller) pipe() (near, far net.Conn, stop func(), err error) {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return nil, nil, nil, err
	}
	defer l.Close()
	adopt := func(c net.Conn, err error) (net.Conn, error) {
		if err != nil {
			return nil, err
		}
		return p.Adopt(c)
	}
	if near, err = adopt(net.Dial("tcp", l.Addr().String())); err == nil {
		far, err = adopt(l.Accept())
	}
	return near, far, func() { _, _ = near.Close(), far.Close() }, err
}

func TestAPolledConnectionBehavesAsAnyOther(t *testing.T) {
	var looks atomic.Int64
	for name, interval := range map[string]func() time.Duration{
		"at once":      func() time.Duration { return 0 },
		"at intervals": func() time.Duration { return 100 * time.Microsecond },
		"changing":     func() time.Duration { return time.Duration(looks.Add(1)/3%2) * 50 * time.Microsecond },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			nettest.TestConn(t, newTestPoller(t, interval).pipe)
		})
	}
}

func TestAnEndThatArrivesWithTheLastBytesIsSeen(t *testing.T) {
	near, far, stop, err := newTestPoller(t, func() time.Duration { return 20 * time.Millisecond }).pipe()
	if err != nil {
		t.Fatal(err)
	}
	defer stop()
	time.AfterFunc(5*time.Millisecond, func() {
		io.WriteString(near, "last")
		near.Close()
	})
	if got, err := io.ReadAll(far); string(got) != "last" || err != nil {
		t.Errorf("got %q, %v", got, err)
	}
}

func TestClosingAPollerEndsItsConnections(t *testing.T) {
	for _, interval := range []time.Duration{0, time.Millisecond} {
		p := newTestPoller(t, func() time.Duration { return interval })
		near, _, _, err := p.pipe()
		if err != nil {
			t.Fatal(err)
		}
		p.Close()
		if _, err := near.Read(make([]byte, 1)); err != io.EOF && !errors.Is(err, net.ErrClosed) {
			t.Errorf("a read got %v", err)
		}
	}
}
