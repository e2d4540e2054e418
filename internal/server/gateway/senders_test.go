package gateway

import (
	"strings"
	"testing"

	"github.com/kestrel-odds/homeward/internal/core/registry"
)

func TestTokensWhoseHashesBeginAlikeAreDifferentSenders(t *testing.T) {
	r := new(registry.Registry)
	for _, start := range []string{"abcd0", "abcd1", "abce0", "ffff0", "ffff1", "00000"} {
		r.Tokens = append(r.Tokens, registry.Token{Name: start, Hash: start + strings.Repeat("0", 59)})
	}
	keys := start(t, accept).server.keyringOf(r) // The server soon goes back to its backend's registry.
	seen := map[uint16]string{0: "a node's own calls"}
	for _, token := range r.Tokens {
		sender := keys.senders[token.Hash]
		if other, taken := seen[sender]; taken {
			t.Errorf("%s shares its allowance with %s", token.Name, other)
		}
		seen[sender] = token.Name
	}
}
