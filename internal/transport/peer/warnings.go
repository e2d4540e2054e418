package peer

import (
	"errors"
	"net"
	"strings"
	"sync"
	"time"
)

// Each warning is logged once in a warningPeriod, and at most maxWarnings different
// ones are. The rest are dropped.
const (
	warningPeriod = 30 * time.Second
	maxWarnings   = 64
)

// warnings keeps a peer that fails ten times a second from filling the log.
type warnings struct {
	mu     sync.Mutex
	since  time.Time
	logged map[warning]bool
}

type warning struct{ message, about string }

func (c *warnings) isNew(what warning, now time.Time) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if now.Sub(c.since) >= warningPeriod {
		c.since, c.logged = now, make(map[warning]bool)
	}
	if c.logged[what] || len(c.logged) == maxWarnings {
		return false
	}
	c.logged[what] = true
	return true
}

func (m *Mesh) warn(message, peer string, err error) {
	if m.ctx.Err() == nil && m.warnings.isNew(warning{message, peer}, time.Now()) {
		m.opts.Log.Warn(message, "peer", peer, "error", err)
	}
}

// isRefusal tells a handshake that one end rejected from one that the network
// merely interrupted.
func isRefusal(err error) bool {
	ours := strings.HasPrefix(err.Error(), "tls: ") // Few of the library's refusals have a type.
	op, isOp := errors.AsType[*net.OpError](err)
	alert := isOp && op.Op == "remote error"
	return ours || alert || errors.Is(err, errRefused)
}
