package gateway

//lint:file-ignore SA1019 See scheduler.go.

import (
	"sync/atomic"
	"testing"

	"golang.org/x/net/http2"
)

// From Go 1.27, x/net ignores a scheduler unless it is built with the tag http2legacy.
// Run BenchmarkCallsBesideOpenOnes to see whether that Go still needs one.
func TestHTTP2UsesOurWriteScheduler(t *testing.T) {
	var used atomic.Bool
	usual := newWriteScheduler
	defer func() { newWriteScheduler = usual }()
	newWriteScheduler = func() http2.WriteScheduler {
		used.Store(true)
		return usual()
	}
	_, err := start(t, accept).openStream(t.Context()).Header()
	must(t, err)
	if !used.Load() {
		t.Error("the connection has another scheduler")
	}
}
