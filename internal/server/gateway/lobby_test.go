package gateway

import (
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

// slowCaller reads nothing of a node's answer to its ClientHello until it is told to.
type slowCaller struct {
	net.Conn
	greeted func()
	goOn    <-chan struct{}
}

func (c slowCaller) Read(b []byte) (int, error) {
	c.greeted()
	<-c.goOn
	return c.Conn.Read(b)
}

func TestACrowdOfSlowCallersIsServedThoughThePoolHoldsHalfOfThem(t *testing.T) {
	const callers, room = 200, 100
	h := startTLS(t, accept, func(l *limits) {
		l.anonymousMemory, l.headerTimeout = room*(connectionCost+tlsCost), time.Hour
		l.handshakes, l.finishWithin = 2, time.Hour
		l.memory = callers * (connectionCost + tlsCost) // Their connections must not take the room for their bets.
	})
	settings := h.tls.Clone()
	settings.ServerName = "127.0.0.1"
	var greeted, answered sync.WaitGroup
	goOn := make(chan struct{})
	greeted.Add(callers)
	for range callers {
		tcp := h.dialTCP()
		answered.Go(func() {
			c := tls.Client(slowCaller{tcp, sync.OnceFunc(greeted.Done), goOn}, settings)
			answer := make([]byte, len("HTTP/1.1 200"))
			c.Write([]byte(rawBet(placeJSON, "")))
			if _, err := io.ReadFull(c, answer); string(answer) != "HTTP/1.1 200" {
				t.Errorf("got %q, %v", answer, err)
			}
		})
	}
	greeted.Wait()
	eventually(t, "all have been accepted", func() bool { return h.server.usage.openConnections.Load() == callers })
	close(goOn)
	answered.Wait()
}

func TestCallersThatSendNoWholeClientHelloTakeNoTurn(t *testing.T) {
	h := startTLS(t, accept, func(l *limits) { l.handshakes, l.finishWithin, l.headerTimeout = 1, time.Hour, time.Hour })
	var strangers []net.Conn
	for _, sent := range []string{"", "\x16", "\x16\x03\x01\x01\x00half"} {
		strangers = append(strangers, h.dialTCP())
		io.WriteString(strangers[len(strangers)-1], sent)
	}
	c := h.dial()
	c.send(rawHealth)
	if r := c.next(); r.StatusCode != http.StatusOK {
		t.Errorf("a health check got %s", r.Status)
	}
	for _, stranger := range append(strangers, c) {
		stranger.Close()
	}
	eventually(t, "everything is released", func() bool { return h.server.usage.charged() == 0 })
}

func TestTheTurnstileLetsTheNewestInAndOutwaitsOneThatStalls(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gate, began := newTurnstile(limits{handshakes: 1, finishWithin: time.Second}), time.Now()
		gate.await("crowded", nil).leaveCore()
		gate.await("elsewhere", nil).end()
		if time.Since(began) > 0 {
			t.Error("a caller waited for another address")
		}
		order, gone := make(chan string, 3), make(chan struct{})
		for _, name := range []string{"older", "newer", "gone"} {
			go func() {
				if turn := gate.await("crowded", map[string]chan struct{}{"gone": gone}[name]); turn != nil {
					order <- name
					turn.end()
				}
			}()
			synctest.Wait()
		}
		close(gone)
		if got := <-order + " " + <-order; got != "newer older" || time.Since(began) != time.Second {
			t.Errorf("%s went through after %v", got, time.Since(began))
		}
		if synctest.Wait(); len(gate.addresses) > 0 {
			t.Errorf("it still knows %v", gate.addresses)
		}
	})
}

func (h *harness) dialTCP() net.Conn {
	_, address, _ := strings.Cut(h.url, "://")
	c, err := net.Dial("tcp", address)
	must(h.t, err)
	h.t.Cleanup(func() { c.Close() })
	return c
}

func TestAddressesTakeTurnsAtTheCores(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gate := newTurnstile(defaultLimits)
		gate.cores = make(chan struct{}, 1)
		first, order := gate.await("flood", nil), make(chan string, 5)
		for _, address := range []string{"flood", "flood", "probe", "flood", "flood"} {
			go func() {
				defer gate.await(address, nil).end()
				order <- address
			}()
			synctest.Wait()
		}
		first.end()
		if got := <-order + " " + <-order; got != "flood probe" {
			t.Errorf("the first to go were %s", got)
		}
	})
}
