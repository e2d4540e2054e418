package gateway

import (
	"crypto/sha256"
	"crypto/subtle"
	"encoding/hex"
	"errors"
	"net/http"
	"strings"

	"connectrpc.com/connect"
)

// tokens holds the SHA-256 of each accepted bearer token, in lower-case hex.
type tokens [][]byte

func newTokens(hashes []string) tokens {
	var t tokens
	for _, hash := range hashes {
		t = append(t, []byte(strings.ToLower(hash)))
	}
	return t
}

// accept takes the same time whichever token matches, and however nearly.
func (t tokens) accept(token string) bool {
	sum := sha256.Sum256([]byte(token))
	var hash [2 * sha256.Size]byte
	hex.Encode(hash[:], sum[:])
	match := 0
	for _, accepted := range t {
		match |= subtle.ConstantTimeCompare(accepted, hash[:])
	}
	return match == 1
}

var (
	errNoToken    = errors.New(`no bearer token: send the header "Authorization: Bearer TOKEN"`)
	errWrongToken = errors.New("this cluster does not accept that token: use the one that homeward init or homeward dev made for it")
)

func (t tokens) check(authorization string) error {
	scheme, token, _ := strings.Cut(authorization, " ")
	switch {
	case !strings.EqualFold(scheme, "Bearer") || token == "":
		return errNoToken
	case !t.accept(token):
		return errWrongToken
	}
	return nil
}

// requireToken turns strangers away before any of their request's body is decoded.
func (s *Server) requireToken(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if err := s.tokens.check(r.Header.Get("Authorization")); err != nil {
			s.metrics.unauthenticated.Inc()
			w.Header().Set("WWW-Authenticate", "Bearer")
			// If this write fails, there is nobody left to tell.
			_ = s.errors.Write(w, r, connect.NewError(connect.CodeUnauthenticated, err))
			return
		}
		next.ServeHTTP(w, r)
	})
}
