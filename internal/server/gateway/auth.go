package gateway

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"net/http"
	"slices"
	"strings"
	"time"

	"connectrpc.com/connect"

	"github.com/kestrel-odds/homeward/internal/core/registry"
)

const (
	// maxTokenChecks bounds the requests that wait to learn whether their token is a new one.
	maxTokenChecks = 1024
	// tokenCheckTimeout is how long each waits. It is less than homeward status waits for a node.
	tokenCheckTimeout = 750 * time.Millisecond
	// repeatedWithin outlasts the attempts that an HTTP/2 library makes by itself, when it is told that a call was not taken.
	repeatedWithin = 2 * time.Minute
)

// keyring finds the tokens of one registry by their hashes. The time that a lookup takes
// can leak something about a hash, which says nothing about a token.
type keyring struct {
	registry *registry.Registry
	tokens   map[[sha256.Size]byte]*registry.Token
	accepts  map[string]bool   // The same hashes, in hex.
	senders  map[string]uint16 // By the same. See senderOf.
	// revokedAt is when this node first saw the registry's latest revocation, which may be when it started. Zero if there has been none.
	// A salvage or a restore counts as one, since it ends tokens, and takes betting and trading from the configuration's.
	revokedAt time.Time
}

// keyringOf builds a keyring only when the registry has changed.
func (s *Server) keyringOf(r *registry.Registry) *keyring {
	last := s.keyring.Load()
	if last != nil && last.registry == r {
		return last
	}
	k := &keyring{registry: r, tokens: make(map[[sha256.Size]byte]*registry.Token), accepts: make(map[string]bool)}
	if last != nil && last.registry.Inherited == r.Inherited && slices.Equal(last.registry.Tombstones, r.Tombstones) && slices.Equal(last.registry.Revoked, r.Revoked) {
		k.revokedAt = last.revokedAt
	} else if len(r.Tombstones)+len(r.Revoked) > 0 || r.Inherited {
		k.revokedAt = time.Now()
	}
	var hashes []string
	for _, t := range r.Accepted(s.config.TokenHashes) {
		if hash, err := hex.DecodeString(t.Hash); err == nil && len(hash) == sha256.Size {
			k.tokens[[sha256.Size]byte(hash)] = &t
			k.accepts[t.Hash] = true
			hashes = append(hashes, t.Hash)
		}
	}
	k.senders = numberSenders(hashes)
	s.keyring.Store(k)
	go s.disownRevoked()
	return k
}

var (
	noToken       = failure{code: connect.CodeUnauthenticated, detail: `no bearer token: send the header "Authorization: Bearer TOKEN"`}
	wrongToken    = failure{code: connect.CodeUnauthenticated, detail: "this cluster does not accept that token: it is another's, or was revoked; ask for one from homeward token create"}
	latelyRevoked = undecided(connect.CodeUnavailable, "this cluster does not accept that token, which may have been revoked after a part of this call, or an earlier attempt: resolve this with another token", time.Second)
	// A node that has just started may be on an old disk, whose registry lacks new tokens and still has revoked ones.
	// One that has long been out of touch knows no better.
	registryStale = undecided(connect.CodeUnavailable, "this node has just started or has been out of touch for a minute, and cannot vouch for any token until it hears from its peers: send it again, in either region; if this lasts, homeward status says what it waits for", 0)
	// This is not "unauthenticated", which is final: the same bet may be committing through another node.
	tokenUnconfirmed = undecided(connect.CodeUnavailable, "this node does not know that token, but is out of touch and may have missed it: send it again, in either region", 0)
)

// bearer returns the secret in an Authorization header, or "".
func bearer(authorization string) string {
	if scheme, secret, _ := strings.Cut(authorization, " "); strings.EqualFold(scheme, "Bearer") {
		return secret
	}
	return ""
}

// findToken looks an Authorization header up in this node's registry, and says whether
// that registry is known to be current.
func (s *Server) findToken(authorization string) (_ *registry.Token, current bool) {
	r, current := s.backend.Registry()
	secret := bearer(authorization)
	if secret == "" {
		return nil, current
	}
	return s.keyringOf(r).tokens[sha256.Sum256([]byte(secret))], current
}

// authorize returns the token in an Authorization header, if it may call path now. It uses
// only this node's registry, so its refusals are not for clients: see checkToken.
func (s *Server) authorize(authorization, path string) (*registry.Token, failure) {
	if bearer(authorization) == "" {
		return nil, noToken
	}
	token, current := s.findToken(authorization)
	switch {
	case !current && (token == nil || !allowStaleTokens[path]):
		return nil, registryStale
	case token == nil:
		return nil, wrongToken
	case !role(token.Role).mayCall(path):
		return nil, failure{code: connect.CodePermissionDenied, detail: denial{token, path}.Error()}
	}
	return token, failure{}
}

// checkToken is authorize, except that before it calls a token wrong, it asks the registry's
// owner for the latest changes. The token may have been created a moment ago.
func (s *Server) checkToken(x *exchange) (*registry.Token, failure) {
	r := x.request
	authorization, path := r.Header.Get("Authorization"), r.URL.Path
	if token, refusal := s.authorize(authorization, path); refusal != wrongToken {
		return token, refusal
	}
	if !s.usage.tokenChecks.tryAcquire(maxTokenChecks) {
		return nil, tokenUnconfirmed
	}
	defer s.usage.tokenChecks.release()
	// HTTP/2 buffers the body meanwhile, up to the receive window.
	if r.ProtoMajor == 2 && (r.ContentLength < 0 || r.ContentLength > maxFrameBytes) {
		if !x.take(receiveWindowBytes, forRequests) {
			return nil, tokenUnconfirmed
		}
		defer x.release(receiveWindowBytes)
	}
	ctx, cancel := context.WithTimeout(r.Context(), tokenCheckTimeout)
	defer cancel()
	err := s.backend.ConfirmRegistry(ctx)
	token, refusal := s.authorize(authorization, path)
	if refusal == wrongToken && err != nil && !allowStaleTokens[path] {
		return nil, tokenUnconfirmed
	}
	return token, refusal
}

// callerOf returns the name of the token that made a request.
func callerOf(ctx context.Context) string { return exchangeOf(ctx).token.Name }

// requireToken refuses a request without a suitable token before any of its body is read.
func (s *Server) requireToken(next http.Handler) http.Handler {
	return http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		x := exchangeOf(r.Context())
		token, refusal := s.checkToken(x)
		if !refusal.failed() && x.account == nil && !x.chargeTo(s.usage.accountOf(token)) {
			refusal = memoryFull
		}
		switch x.token = token; {
		case refusal.failed():
			s.deny(x, refusal)
		case streams[r.URL.Path] != nil:
			s.serveUntilRevoked(x, r, next)
		default:
			next.ServeHTTP(x, r)
		}
	})
}

func (s *Server) deny(x *exchange, refusal failure) {
	r, _ := s.backend.Registry()
	if (refusal == wrongToken || refusal.code == connect.CodePermissionDenied && r.Inherited) && x.mayRepeatAnAcceptedCall() {
		refusal = latelyRevoked
	}
	switch refusal.code {
	case connect.CodeUnauthenticated:
		x.challenge()
	case connect.CodePermissionDenied:
		s.metrics.denied.Inc()
	}
	x.refuse(refusal)
}

// challenge marks the refusal of a token. A load balancer knows it by this header, in gRPC too.
func (x *exchange) challenge() {
	x.server.metrics.unauthenticated.Inc()
	x.Header().Set("WWW-Authenticate", "Bearer")
}

// mayRepeatAnAcceptedCall reports whether a token's refusal must not be final. A proxy that loses a
// write may have its client's library repeat it, and neither knows that this is the second attempt.
// A library with a retry policy does know, and says so, but it shows its caller only the last answer.
func (x *exchange) mayRepeatAnAcceptedCall() bool {
	r, _ := x.server.backend.Registry()
	h := x.request.Header
	mayRepeat := h.Get("Homeward-May-Be-Repeated") != "" || h.Get("Grpc-Previous-Rpc-Attempts") != ""
	return mayRepeat && time.Since(x.server.keyringOf(r).revokedAt) < repeatedWithin
}
