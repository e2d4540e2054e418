package gateway

import (
	"bufio"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"

	"github.com/kestrel-odds/homeward/internal/core/call"
	"github.com/kestrel-odds/homeward/internal/core/schema"
)

// rawConn is one HTTP/1.1 connection, whose bytes the test chooses.
type rawConn struct {
	net.Conn
	t  testing.TB
	in *bufio.Reader
}

func (h *harness) dial() *rawConn {
	conn := h.dialTCP()
	if h.tls != nil {
		settings := h.tls.Clone()
		settings.ServerName = "127.0.0.1"
		conn = tls.Client(conn, settings)
	}
	h.t.Cleanup(func() { conn.Close() })
	return &rawConn{conn, h.t, bufio.NewReader(conn)}
}

func (c *rawConn) send(text string) {
	_, err := io.WriteString(c, text)
	must(c.t, err)
}

func (c *rawConn) next() response {
	c.t.Helper()
	r, err := http.ReadResponse(c.in, nil)
	must(c.t, err)
	body, err := io.ReadAll(r.Body)
	must(c.t, err)
	return response{r, string(body)}
}

// rawBet spells a PlaceBet. Each extra header ends in CRLF.
func rawBet(body, extra string) string {
	return fmt.Sprintf("POST /homeward.v1.BetService/PlaceBet HTTP/1.1\r\nHost: n\r\nContent-Type: application/json\r\n"+
		"Authorization: Bearer %s\r\n%sContent-Length: %d\r\n\r\n%s", token, extra, len(body), body)
}

const rawHealth = "GET /healthz HTTP/1.1\r\nHost: n\r\n\r\n"

func TestOneConnectionCarriesBetsAndEverythingElse(t *testing.T) {
	plain := rawBet(placeJSON, "")
	chunked := strings.Replace(rawBet("", ""), "Content-Length: 0", "Transfer-Encoding: chunked", 1) + fmt.Sprintf("%x\r\n%s\r\n0\r\n\r\n", len(placeJSON), placeJSON)
	script := strings.Repeat(plain+plain+rawHealth+plain+chunked+plain+rawBet("{", "")+
		strings.Replace(plain, token, "wrong", 1)+rawBet(gzipped(placeJSON), "Content-Encoding: gzip\r\n"), 10)

	for _, piece := range []int{len(script), 100, 1} {
		c := start(t, accept).dial()
		go func() {
			for i := 0; i < len(script); i += piece {
				io.WriteString(c, script[i:min(i+piece, len(script))])
			}
		}()
		for range 10 {
			for i, want := range []int{200, 200, 200, 200, 200, 200, 400, 401, 200} {
				if r := c.next(); r.StatusCode != want {
					t.Fatalf("in pieces of %d, request %d got %s %s", piece, i, r.Status, r.body)
				} else if want == 200 && i != 2 {
					wantJSON(t, r, placedOut)
				}
			}
		}
	}
}

func TestAHeadThatCouldSmuggleIsRefusedAfterABetToo(t *testing.T) {
	h := start(t, accept)
	for _, extra := range []string{"Transfer-Encoding : chunked\r\n", "Content-Length: 1\r\n", "Host: other\r\n"} {
		c := h.dial()
		c.send(rawBet(placeJSON, "") + rawBet(placeJSON, extra))
		if first, second := c.next(), c.next(); first.StatusCode != 200 || second.StatusCode != 400 {
			t.Errorf("%q: got %s and %s", extra, first.Status, second.Status)
		}
	}
}

func TestABetKeepsItsTimeout(t *testing.T) {
	h := start(t, hold)
	c := h.dial()
	for len(h.held) == 0 { // On a busy machine the time may be up before the bet is submitted.
		c.send(rawBet(strings.Replace(placeJSON, "ana", "bob", 1), "Connect-Timeout-Ms: 1\r\n"))
		wantError(t, c.next(), "deadline_exceeded", "")
	}
	acceptHeld(<-h.held) // This late answer must not be taken for the next bet's.
	c.send(rawBet(placeJSON, ""))
	acceptHeld(<-h.held)
	wantJSON(t, c.next(), placedOut)
}

func TestShutdownAnswersBetsAndClosesIdleConnections(t *testing.T) {
	h := start(t, hold)
	idle, busy := h.dial(), h.dial()
	idle.send(rawBet(placeJSON, ""))
	acceptHeld(<-h.held)
	idle.next()
	busy.send(rawBet(placeJSON, ""))
	held := <-h.held

	stopped := make(chan error, 1)
	go func() { stopped <- h.server.Shutdown(context.Background()) }()
	if _, err := idle.in.ReadByte(); err != io.EOF || len(stopped) > 0 {
		t.Fatalf("the idle connection got %v, and %d shutdowns have returned", err, len(stopped))
	}
	acceptHeld(held)
	wantJSON(t, busy.next(), placedOut)
	must(t, <-stopped)
}

// These were once recorded, by a hand-written HTTP/1.1 server that has since been removed.
func TestABetThatHTTPOrConnectRefusesIsNotRecorded(t *testing.T) {
	h := start(t, func(r *schema.Request) *call.Answer {
		t.Errorf("the backend got %+v", r)
		return accept(r)
	})
	for _, request := range []string{
		strings.Replace(rawBet(placeJSON, ""), "Host: n", "Host: a b/<c>", 1),
		rawBet(placeJSON, "Connect-Timeout-Ms: 0\r\n"),
		rawBet(placeJSON, "Connect-Timeout-Ms: 00000005000\r\n"),
	} {
		c := h.dial()
		c.send(request)
		if r := c.next(); r.StatusCode == http.StatusOK {
			t.Errorf("%q got %s", request, r.Status)
		}
	}
}

func TestARequestIsJudgedAlikeWhetherOrNotItComesFirst(t *testing.T) {
	h := start(t, accept)
	for request, want := range map[string]int{
		"\r\n" + rawBet(placeJSON, ""):                              http.StatusOK,
		rawBet(placeJSON, "X: "+strings.Repeat("a", 40_000)+"\r\n"): http.StatusRequestHeaderFieldsTooLarge,
	} {
		for earlier := range 2 {
			c := h.dial()
			for range earlier {
				c.send(rawBet(placeJSON, ""))
				c.next()
			}
			c.send(request)
			if r, err := http.ReadResponse(c.in, nil); err != nil || r.StatusCode != want {
				t.Errorf("after %d requests, %.40q got %v, %v", earlier, request, r, err)
			}
		}
	}
}

// An old connection is the costliest in the anonymous pool, so it would be the first to be evicted.
func TestAFullAnonymousPoolDoesNotCutOffAConnectionThatHasAToken(t *testing.T) {
	h := start(t, accept, func(l *limits) { l.anonymousMemory = connectionCost })
	c := h.dial()
	c.send(rawBet(placeJSON, ""))
	c.next()
	c.send(rawBet(placeJSON, "X: "+strings.Repeat("a", 3000)+"\r\n"))
	wantJSON(t, c.next(), placedOut)
	c.Close()
	eventually(t, "nothing is charged", func() bool { return h.server.usage.memory.inUse() == 0 && h.server.usage.anonymous.inUse() == 0 })
}
