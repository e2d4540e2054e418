package gateway

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"connectrpc.com/connect"

	"github.com/kestrel-odds/homeward/internal/core/registry"
)

const (
	// maxDoubts bounds the requests that wait to learn whether their token is a new one.
	maxDoubts = 1024
	// doubtTime is how long each waits. It is less than homeward status waits for a node.
	doubtTime = 750 * time.Millisecond
)

// keyring finds the tokens of one registry by their hashes. How long a search takes
// tells a stranger something about a hash, and so nothing about a token.
type keyring struct {
	registry *registry.Registry
	tokens   map[[sha256.Size]byte]*registry.Token
}

// keyringOf builds a keyring only when the registry has changed.
func (s *Server) keyringOf(r *registry.Registry) *keyring {
	if k := s.keyring.Load(); k != nil && k.registry == r {
		return k
	}
	k := &keyring{r, make(map[[sha256.Size]byte]*registry.Token)}
	for _, t := range r.Accepted(s.config.TokenHashes) {
		if hash, err := hex.DecodeString(t.Hash); err == nil && len(hash) == sha256.Size {
			k.tokens[[sha256.Size]byte(hash)] = &t
		}
	}
	s.keyring.Store(k)
	return k
}

var (
	noToken    = failure{code: connect.CodeUnauthenticated, detail: `no bearer token: send the header "Authorization: Bearer TOKEN"`}
	wrongToken = failure{code: connect.CodeUnauthenticated, detail: "this cluster does not accept that token: it is another's, or was revoked; ask for one from homeward token create"}
	// A node on an old disk would refuse new tokens for good, and accept revoked ones.
	tokensUnknown = undecided(connect.CodeUnavailable, "this node has just started, and cannot vouch for any token until it hears from its peers: send it again, in either region; if this lasts, homeward status says what it waits for", 0)
	// "Unauthenticated" is final, and the same bet may be committing through another node.
	tokenUnheardOf = undecided(connect.CodeUnavailable, "this node does not know that token, but is out of touch and may have missed it: send it again, in either region", 0)
)

// authorize returns the token in an Authorization header, if it may call path now.
// It goes by what the node knows, so its refusals are not for clients: see admit.
func (s *Server) authorize(authorization, path string) (*registry.Token, failure) {
	scheme, secret, _ := strings.Cut(authorization, " ")
	if !strings.EqualFold(scheme, "Bearer") || secret == "" {
		return nil, noToken
	}
	r, current := s.backend.Registry()
	token := s.keyringOf(r).tokens[sha256.Sum256([]byte(secret))]
	switch {
	case !current && (token == nil || !evenIfBehind[path]):
		return nil, tokensUnknown
	case token == nil:
		return nil, wrongToken
	case !role(token.Role).mayCall(path):
		return nil, failure{code: connect.CodePermissionDenied, detail: fmt.Sprintf(
			"the token %q has the role %s, and this call needs one of %v", token.Name, token.Role, append(slices.Clip(access[path]), roleAdmin))}
	}
	return token, failure{}
}

// admit is authorize, but calls no token wrong until the registry's owner has been
// asked, after the request arrived. The token may be newer than what this node knows.
func (s *Server) admit(r *http.Request) (*registry.Token, failure) {
	authorization, path := r.Header.Get("Authorization"), r.URL.Path
	if token, refusal := s.authorize(authorization, path); refusal != wrongToken {
		return token, refusal
	}
	if !s.admission.doubts.take(1, maxDoubts) {
		return nil, tokenUnheardOf
	}
	defer s.admission.doubts.release(1)
	ctx, cancel := context.WithTimeout(r.Context(), doubtTime)
	defer cancel()
	err := s.backend.ConfirmRegistry(ctx)
	token, refusal := s.authorize(authorization, path)
	if refusal == wrongToken && err != nil && !evenIfBehind[path] {
		return nil, tokenUnheardOf
	}
	return token, refusal
}

// callerKey finds a request's *registry.Token in its context.
type callerKey struct{}

// callerOf returns the name of the token that made a request.
func callerOf(ctx context.Context) string { return ctx.Value(callerKey{}).(*registry.Token).Name }

// requireToken turns strangers away before any of their request's body is decoded.
func (s *Server) requireToken(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		token, refusal := s.admit(r)
		if refusal.failed() {
			s.turnAway(w, r, refusal)
			return
		}
		r = r.WithContext(context.WithValue(r.Context(), callerKey{}, token))
		if streams[r.URL.Path] {
			s.serveUntilRevoked(w, r, next)
		} else {
			next.ServeHTTP(w, r)
		}
	})
}

func (s *Server) turnAway(w http.ResponseWriter, r *http.Request, refusal failure) {
	switch refusal.code {
	case connect.CodeUnauthenticated:
		s.metrics.unauthenticated.Inc()
		w.Header().Set("WWW-Authenticate", "Bearer")
	case connect.CodePermissionDenied:
		s.metrics.denied.Inc()
	}
	_ = s.errors.Write(w, r, refusal.err()) // If this fails, there is nobody left to tell.
}
