package gateway

import (
	"strings"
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
		"no longer has the token": func(s *Successor) { s.TokenHashes = nil },
	} {
		next := Successor{
			OldestProtocol: protocol.Oldest, NewestProtocol: protocol.Newest + 1,
			URL: me.URL, PeerAddress: me.PeerAddress, TokenHashes: h.server.config.TokenHashes,
		}
		change(&next)
		err := nodeService{h.server}.objectTo(next, caller)
		if (err == nil) != (want == "") || err != nil && !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}
