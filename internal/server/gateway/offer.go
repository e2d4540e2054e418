package gateway

import (
	"github.com/kestrel-odds/homeward/internal/core/registry"
	"github.com/kestrel-odds/homeward/internal/transport/h2"
)

// offer is all that follows for a direct call from its head and the registry. It never changes, so calls with the same head share one.
type offer struct {
	method   *single
	plain    plainCall
	registry *registry.Registry // The one that allows it.
	token    *registry.Token
	account  *account
}

// offerOf returns nil unless a request is a plain call of one of singles, which its token may make now.
//
// A head that repeats an earlier one is judged afresh only if the registry has changed, or may have: it
// is a registry that revokes a token or gives it another role, and one that is out of date vouches for none.
func (s *Server) offerOf(head *h2.Head) *offer {
	known, current := s.backend.Registry()
	if head.Note != nil {
		if last, _ := (*head.Note).(*offer); last != nil && last.registry == known && current {
			return last
		}
	}
	method := singles[head.Path]
	if method == nil {
		return nil
	}
	plain, ok := readPlainCall(head)
	if !ok {
		return nil
	}
	token, refusal := s.authorize(plain.authorization, head.Path)
	if refusal.failed() {
		return nil
	}
	o := &offer{method: method, plain: plain, registry: known, token: token, account: s.usage.accountOf(token)}
	if still, _ := s.backend.Registry(); head.Note != nil && still == known { // Or authorize may have used another.
		*head.Note = o
	}
	return o
}
