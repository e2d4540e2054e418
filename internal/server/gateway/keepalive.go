package gateway

import (
	"context"
	"time"

	"github.com/kestrel-odds/homeward/internal/base/pause"
	"github.com/kestrel-odds/homeward/internal/transport/h2"
)

// keepAliveEvery is well within the 3 s after which deploy/nginx.conf takes a stream's node for dead.
const keepAliveEvery = 500 * time.Millisecond

// keepAlive pings a proxy that has asked for that, until ctx ends. One without probes can tell
// a dead node from a quiet stream in no other way. Its client sees none of the pings.
func (x *exchange) keepAlive(ctx context.Context) {
	proxy, isHTTP2 := x.ResponseWriter.(h2.Stream)
	if !isHTTP2 || x.request.Header.Get("Homeward-Keep-Alive") == "" {
		return
	}
	go func() {
		for pause.For(ctx, keepAliveEvery) == nil {
			proxy.Ping()
		}
	}()
}
