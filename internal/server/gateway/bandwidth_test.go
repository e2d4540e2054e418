package gateway

import (
	"net/http"
	"strings"
	"testing"

	"github.com/kestrel-odds/homeward/internal/lab/knownissue"
)

// Its calls come one at a time, so they never hold much memory, and no other limit sees them.
func TestATokenThatOnlyWastesANodesTimeIsHeldBack(t *testing.T) {
	known := knownissue.Open(t, "a-tokens-cpu-has-no-bound")
	const calls = 1000
	h, garbage := start(t, accept), "{"+strings.Repeat(" ", 60_000)
	for range calls {
		switch got := h.post("BetService/PlaceBet", garbage); got.StatusCode {
		case http.StatusTooManyRequests:
			return
		case http.StatusBadRequest:
		default:
			t.Fatalf("got %v", got)
		}
	}
	known.Miss(true, "%d malformed calls of %d bytes were all read and parsed", calls, len(garbage))
}
