package gateway

import (
	"net/http"
	"strings"
	"testing"

	"github.com/kestrel-odds/homeward/internal/transport/h2"
)

func TestEveryWayInGivesWayAfterItsQuota(t *testing.T) {
	const quota = 4
	h := start(t, accept, func(l *limits) { l.quota = quota })
	http2 := &http.Transport{Protocols: new(http.Protocols)}
	http2.Protocols.SetUnencryptedHTTP2(true)
	defer http2.CloseIdleConnections()
	stream := h.openStream(t.Context())

	for name, send := range map[string]func(){
		"HTTP/1.1": func() { h.post("BetService/PlaceBet", placeJSON) },
		"HTTP/2": func() {
			h.do(&http.Client{Transport: http2}, "POST", "/homeward.v1.BetService/PlaceBet", placeJSON, "Authorization", "Bearer "+token)
		},
		"a stream": func() {
			must(t, stream.Send(items(0, 1)))
			receive(t, stream, 1)
		},
	} {
		send() // The first shows whose connection it is.
		// HTTP/2's other frames spend a little too, so the count must begin with a whole quota.
		for sent, yields := 0, h.yields.Load(); sent < quota && h.yields.Load() == yields; sent++ {
			send()
		}
		before := h.yields.Load()
		for range 3 * quota {
			send()
		}
		if n := h.yields.Load() - before; n != 3 {
			t.Errorf("%s gave way %d times, want 3", name, n)
		}
	}
}

func TestATokenThatGivesWayHoldsUpNoOther(t *testing.T) {
	s := newServer(nil)
	s.limits.quota = 2
	var flood, other account
	yields := 0
	s.yield = func() {
		yields++
		s.awaitTurn(&other)
	}
	s.awaitTurn(&flood)
	s.awaitTurn(&flood)
	if yields != 1 {
		t.Errorf("gave way %d times", yields)
	}
}

func TestWhatComesWithoutATokenGivesWayToo(t *testing.T) {
	const (
		quota, turns      = 4, 10
		settings, unknown = 4, 0x20
	)
	for name, flood := range map[string]string{
		"requests":     strings.Repeat(rawHealth, quota*turns),
		"empty lines":  strings.Repeat("\n", quota*turns*len(http2Preface)),
		"empty frames": http2Preface + frame(settings, 0, 0, "") + strings.Repeat(frame(unknown, 0, 0, ""), quota*turns*h2.FramesPerTurn),
	} {
		h := start(t, accept, func(l *limits) { l.quota = quota })
		h.dial().send(flood)
		eventually(t, name+" give way", func() bool { return h.yields.Load() >= turns })
	}
}
