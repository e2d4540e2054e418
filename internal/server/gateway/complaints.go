package gateway

import (
	"log/slog"
	"strings"
	"sync"
	"time"
)

// complainEvery is the least time between two log lines about clients' connections.
const complainEvery = 10 * time.Second

// complaints takes the log of net/http. Anyone who can reach the port can cause a
// line there, and must not be able to fill the disk with them.
type complaints struct {
	log *slog.Logger

	mu      sync.Mutex
	last    time.Time
	dropped int
}

func (c *complaints) Write(p []byte) (int, error) {
	line := strings.TrimSpace(string(p))
	c.mu.Lock()
	defer c.mu.Unlock()
	switch {
	case strings.HasPrefix(line, "http: panic"), strings.HasPrefix(line, "http2: panic"):
		c.log.Error(line)
	case strings.HasSuffix(line, ": EOF"): // A load balancer looked whether the port is open.
	case time.Since(c.last) < complainEvery:
		c.dropped++
	default:
		c.log.Warn("a client's connection failed", "error", line, "others_since_the_last", c.dropped)
		c.last, c.dropped = time.Now(), 0
	}
	return len(p), nil
}
