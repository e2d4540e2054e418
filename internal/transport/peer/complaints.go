package peer

import (
	"errors"
	"net"
	"strings"
	"sync"
	"time"
)

// A complaint is logged once in each complaintPeriod, and at most
// maxComplaints different ones are. The rest are dropped.
const (
	complaintPeriod = 30 * time.Second
	maxComplaints   = 64
)

// complaints keeps a peer that fails ten times a second from filling the log.
type complaints struct {
	mu    sync.Mutex
	since time.Time
	made  map[complaint]bool
}

type complaint struct{ message, about string }

func (c *complaints) isNew(what complaint, now time.Time) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if now.Sub(c.since) >= complaintPeriod {
		c.since, c.made = now, make(map[complaint]bool)
	}
	if c.made[what] || len(c.made) == maxComplaints {
		return false
	}
	c.made[what] = true
	return true
}

func (m *Mesh) complain(message, peer string, err error) {
	if m.ctx.Err() == nil && m.complaints.isNew(complaint{message, peer}, time.Now()) {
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
