package gateway

import (
	"context"
	"errors"
	"net/http"
	"sync"
	"time"

	"connectrpc.com/connect"
)

// recheckEvery is how long a stream can outlive its token. Checking by the clock
// costs a bet nothing, and finds the streams that are idle too.
const recheckEvery = 200 * time.Millisecond

// serveUntilRevoked ends a stream's context, and its reading, when its token goes.
func (s *Server) serveUntilRevoked(w http.ResponseWriter, r *http.Request, next http.Handler) {
	ctx, end := context.WithCancelCause(r.Context())
	authorization := r.Header.Get("Authorization") // The handler writes to the header.
	var watcher sync.WaitGroup
	defer watcher.Wait() // w must not be used after the handler returns.
	defer end(nil)
	watcher.Go(func() {
		for ticks := time.Tick(recheckEvery); ctx.Err() == nil; {
			select {
			case <-ctx.Done():
			case <-ticks:
				if _, refusal := s.authorize(authorization, r.URL.Path); refusal.failed() {
					end(errRevoked)
					_ = http.NewResponseController(w).SetReadDeadline(time.Unix(0, 0)) // If it is closed, so much the better.
				}
			}
		}
	})
	next.ServeHTTP(w, r.WithContext(ctx))
}

var (
	errRevoked = errors.New("the token was revoked")
	// Calls on the stream may have been recorded, so its end must not look final.
	tokenRevoked = undecided(connect.CodeUnavailable, "this stream's token was revoked: send whatever has no answer again, with another", 0)
)

// explainRevocation is an interceptor that tells a stream's client why it was ended.
type explainRevocation struct{}

func (explainRevocation) WrapStreamingHandler(next connect.StreamingHandlerFunc) connect.StreamingHandlerFunc {
	return func(ctx context.Context, conn connect.StreamingHandlerConn) error {
		err := next(ctx, conn)
		if context.Cause(ctx) == errRevoked {
			return tokenRevoked.err()
		}
		return err
	}
}

func (explainRevocation) WrapUnary(next connect.UnaryFunc) connect.UnaryFunc { return next }

func (explainRevocation) WrapStreamingClient(next connect.StreamingClientFunc) connect.StreamingClientFunc {
	return next
}
