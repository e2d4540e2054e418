package gateway

import (
	"bytes"
	"errors"
	"io"
	"log/slog"
	"net/http"
	"os"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	reflection "google.golang.org/grpc/reflection/grpc_reflection_v1"
	"google.golang.org/grpc/status"

	"github.com/kestrel-odds/homeward/internal/server/config"
)

func TestOnlyLoopbackMayGoWithoutTLS(t *testing.T) {
	for _, c := range []struct {
		url, listen string
		allowed     bool
	}{
		{"http://n", "127.0.0.1:0", true},
		{"http://n", "localhost:0", true},
		{"https://n", "0.0.0.0:0", true},
		{"http://127.0.0.1", "0.0.0.0:0", false},
		{"http://127.0.0.1", ":0", false},
	} {
		l, err := Listen(config.Node{ID: north1, URL: c.url, APIListen: c.listen})
		if err == nil {
			l.Close()
		}
		if c.allowed != (err == nil) || err != nil && !strings.Contains(err.Error(), "https://") {
			t.Errorf("%+v: %v", c, err)
		}
	}
}

func TestBetsAndHealthChecksShareATLSConnection(t *testing.T) {
	h := startTLS(t, accept)
	c := h.dial()
	for range 2 {
		c.send(rawBet(placeJSON, ""))
		if r := c.next(); r.StatusCode != http.StatusOK {
			t.Fatalf("got %s %v %s", r.Status, r.Header, r.body)
		}
		c.send(rawHealth)
		if r := c.next(); r.body != "ok\n" {
			t.Fatalf("got %s %s", r.Status, r.body)
		}
	}
}

func TestATLSPortTakesNoPlainHTTP(t *testing.T) {
	h := startTLS(t, hold)
	h.tls = nil
	c := h.dial()
	c.send(rawBet(placeJSON, ""))
	if answer, _ := io.ReadAll(c); !bytes.Contains(answer, []byte("HTTPS server")) && len(answer) > 0 || len(h.held) > 0 {
		t.Errorf("got %q", answer) // An empty answer was lost to the reset.
	}
}

func TestExcessConnectionsAreClosedUntilThereIsRoom(t *testing.T) {
	h := start(t, accept, func(l *limits) { l.connections = 4 })
	var held []*rawConn
	for range 3 {
		c := h.dial()
		c.send(rawBet(placeJSON, ""))
		c.next()
		held = append(held, c)
	}
	// The token has had its share. The last place goes to whoever came last.
	idle := h.dial()
	idle.send(rawHealth)
	idle.next()
	newcomer := h.dial()
	newcomer.send(rawHealth)
	newcomer.next()
	if _, err := idle.Read(make([]byte, 1)); err != io.EOF {
		t.Errorf("the anonymous connection got %v", err)
	}
	for _, c := range held {
		c.send(rawBet(placeJSON, ""))
		wantJSON(t, c.next(), placedOut)
	}

	// If the other places are all held by tokens, a new connection is closed at once.
	newcomer.Close()
	eventually(t, "there is room", func() bool { return h.server.usage.openConnections.Load() == 3 })
	h.server.usage.openConnections.Add(1)
	if _, err := h.dial().Read(make([]byte, 1)); err != io.EOF {
		t.Errorf("a connection beyond the limit got %v", err)
	}
	h.server.usage.openConnections.Add(-1)
	last := h.dial()
	last.send(rawHealth)
	last.next()
}

func TestSlowClientsAreCutOff(t *testing.T) {
	h := start(t, accept, func(l *limits) { l.headerTimeout, l.receiveTimeout = 20*time.Millisecond, 20*time.Millisecond })
	const head = "POST /homeward.v1.BetService/GetBet HTTP/1.1\r\nHost: n\r\nContent-Type: application/json\r\nContent-Length: 99\r\n"
	for _, unfinished := range []string{"", head, head + "\r\n{", head + "Authorization: Bearer " + token + "\r\n\r\n{"} {
		c := h.dial()
		c.send(unfinished)
		must(t, c.SetDeadline(time.Now().Add(time.Minute)))
		if _, err := io.Copy(io.Discard, c); errors.Is(err, os.ErrDeadlineExceeded) {
			t.Errorf("the connection outlasted %q", unfinished)
		}
	}
}

func TestAStreamOutlivesTheLimitsOfACall(t *testing.T) {
	t.Parallel()
	const limit = 2 * time.Second
	shorten := func(l *limits) { l.headerTimeout, l.receiveTimeout, l.callTimeout = limit, limit, limit }
	open := []*betStream{start(t, accept, shorten).openStream(t.Context()), startTLS(t, accept, shorten).openStream(t.Context())}
	for began, ticks := time.Now(), time.Tick(limit/10); time.Since(began) < limit+limit/4; <-ticks {
		for _, s := range open {
			must(t, s.Send(items(0, 1)))
			receive(t, s, 1)
		}
	}
}

func TestAnonymousCallersCannotHoldManyReflections(t *testing.T) {
	h := start(t, hold, func(l *limits) { l.anonymousMemory = receiveWindowBytes * 3 / 2 })
	for _, want := range []codes.Code{codes.OK, codes.Unavailable} {
		s, err := h.grpc.NewStream(t.Context(), &grpc.StreamDesc{ClientStreams: true, ServerStreams: true}, reflection.ServerReflection_ServerReflectionInfo_FullMethodName)
		must(t, err)
		s.SendMsg(&reflection.ServerReflectionRequest{MessageRequest: &reflection.ServerReflectionRequest_ListServices{}})
		if err := s.RecvMsg(new(reflection.ServerReflectionResponse)); status.Code(err) != want {
			t.Errorf("got %v, want %v", err, want)
		}
	}
}

func TestAnonymousCallersCannotFillTheLog(t *testing.T) {
	var log strings.Builder
	c := &errorLog{log: slog.New(slog.NewTextHandler(&log, nil))}
	for range 100 {
		io.WriteString(c, "http: TLS handshake error from 10.0.0.9:1: tls: no cipher suite\n")
	}
	io.WriteString(c, "http: panic serving 10.0.0.9:1\n")
	if strings.Count(log.String(), "\n") != 2 || !strings.Contains(log.String(), "panic") {
		t.Errorf("the log has:\n%s", &log)
	}
}
