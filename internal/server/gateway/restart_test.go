package gateway

import (
	"fmt"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/kestrel-odds/homeward/internal/base/protocol"
)

func TestARestartIsRefusedIfTheNodeWouldNotComeBack(t *testing.T) {
	h := start(t, hold)
	r, _ := h.server.backend.Registry()
	me, _ := h.server.config.Node(h.server.self)
	caller := r.Accepted(h.server.config.TokenHashes)[0].Name
	for want, change := range map[string]func(*Successor){
		"":                        func(*Successor) {},
		"install a newer one":     func(s *Successor) { s.NewestProtocol = r.InForce() - 1 },
		"a release between":       func(s *Successor) { s.OldestProtocol = r.InForce() + 1 },
		"moves it":                func(s *Successor) { s.PeerAddress = "elsewhere:7501" },
		"changes api_listen":      func(s *Successor) { s.APIListen = "127.0.0.1:1" },
		"changes peer_listen":     func(s *Successor) { s.PeerListen = "127.0.0.1:1" },
		"changes data_dir":        func(s *Successor) { s.DataDir = "/elsewhere" },
		"no longer has the token": func(s *Successor) { s.TokenHashes = nil },
	} {
		next := Successor{
			OldestProtocol: protocol.Oldest, NewestProtocol: protocol.Newest + 1,
			URL: me.URL, PeerAddress: me.PeerAddress, TokenHashes: h.server.config.TokenHashes,
			APIListen: me.APIListen, PeerListen: me.PeerListen, DataDir: me.DataDir,
		}
		change(&next)
		err := nodeService{h.server}.objectTo(next, caller)
		if (err == nil) != (want == "") || err != nil && !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}

func TestARestartMayListenElsewhereOnlyIfCallersStillArrive(t *testing.T) {
	for next, want := range map[string]bool{
		"10.0.0.1:7401": false,
		"0.0.0.0:7401":  false,
		":7401":         false,
		"10.0.0.2:7401": false,
		"10.0.0.3:7401": true,
		"10.0.0.1:7402": true,
		"0.0.0.0:7402":  true,
	} {
		if got := mayStrand("10.0.0.1:7401", next, "10.0.0.2"); got != want {
			t.Errorf("listening on %q may strand the node: %v", next, got)
		}
	}
}

func TestANodeThatMayHaveMissedARevocationDoesNotRestart(t *testing.T) {
	h := start(t, hold)
	me, _ := h.server.config.Node(h.server.self)
	h.server.successor = func() (Successor, error) {
		return Successor{
			OldestProtocol: protocol.Oldest, NewestProtocol: protocol.Newest,
			URL: me.URL, PeerAddress: me.PeerAddress, TokenHashes: h.server.config.TokenHashes,
			APIListen: me.APIListen, PeerListen: me.PeerListen, DataDir: me.DataDir,
		}, nil
	}
	for _, fault := range []*atomic.Bool{&h.OutOfTouch, &h.Frozen} {
		fault.Store(true)
		wantError(t, h.post("NodeService/Restart", fmt.Sprintf(`{"boot":"%d"}`, uint64(h.Status().Boot))), "unavailable", "out of touch")
		fault.Store(false)
	}
}
