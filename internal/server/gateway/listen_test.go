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

func TestPlainBetsAndEverythingElseShareATLSConnection(t *testing.T) {
	h := startTLS(t, accept)
	c := h.dial()
	for range 2 {
		c.send(rawBet(placeJSON, ""))
		// Only net/http adds the date, so its absence shows that the connection was taken over.
		if r := c.next(); r.StatusCode != http.StatusOK || r.Header.Get("Date") != "" {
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
	h := start(t, accept, func(l *limits) { l.connections = 1 })
	first := h.dial()
	first.send(rawBet(placeJSON, ""))
	first.next()
	if _, err := h.dial().Read(make([]byte, 1)); err != io.EOF {
		t.Errorf("the second connection got %v", err)
	}
	first.Close()
	eventually(t, "there is room", func() bool { return h.server.admission.connections.used.Load() == 0 })
	third := h.dial()
	third.send(rawHealth)
	third.next()
}

func TestSlowClientsAreCutOff(t *testing.T) {
	h := start(t, accept, func(l *limits) { l.head, l.request = 20*time.Millisecond, 20*time.Millisecond })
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
	shorten := func(l *limits) { l.head, l.request, l.call = limit, limit, limit }
	open := []*betStream{start(t, accept, shorten).openStream(t.Context()), startTLS(t, accept, shorten).openStream(t.Context())}
	for began, ticks := time.Now(), time.Tick(limit/10); time.Since(began) < limit+limit/4; <-ticks {
		for _, s := range open {
			must(t, s.Send(items(0, 1)))
			receive(t, s, 1)
		}
	}
}

func TestStrangersCannotHoldManyReflections(t *testing.T) {
	h := start(t, hold, func(l *limits) { l.reflections = 1 })
	for _, want := range []codes.Code{codes.OK, codes.ResourceExhausted} {
		s, err := h.grpc.NewStream(t.Context(), &grpc.StreamDesc{ClientStreams: true, ServerStreams: true}, reflection.ServerReflection_ServerReflectionInfo_FullMethodName)
		must(t, err)
		s.SendMsg(&reflection.ServerReflectionRequest{MessageRequest: &reflection.ServerReflectionRequest_ListServices{}})
		if err := s.RecvMsg(new(reflection.ServerReflectionResponse)); status.Code(err) != want {
			t.Errorf("got %v, want %v", err, want)
		}
	}
}

func TestStrangersCannotFillTheLog(t *testing.T) {
	var log strings.Builder
	c := &complaints{log: slog.New(slog.NewTextHandler(&log, nil))}
	for range 100 {
		io.WriteString(c, "http: TLS handshake error from 10.0.0.9:1: tls: no cipher suite\n")
	}
	io.WriteString(c, "http: panic serving 10.0.0.9:1\n")
	if strings.Count(log.String(), "\n") != 2 || !strings.Contains(log.String(), "panic") {
		t.Errorf("the log has:\n%s", &log)
	}
}
