package gateway

import (
	"errors"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/kestrel-odds/homeward/internal/core/schema"
)

// A call can end in any way: its token may be revoked while it waits, for one.
func TestEveryEndOfACallIsCounted(t *testing.T) {
	m := newMetrics(prometheus.NewRegistry(), new(usage))
	for code := connect.CodeCanceled; code < numCodes; code++ {
		var err error = connect.NewError(code, errors.New("it failed"))
		m.observeCall(schema.Get, time.Now(), &err)
		m.observeReplies([]reply{{op: schema.Get, failure: failure{code: code}}})
	}
}
