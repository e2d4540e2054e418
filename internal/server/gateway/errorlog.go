package gateway

import (
	"log/slog"
	"strings"
	"sync"
	"time"
)

// errorLogGap is the least time between two log lines about clients' connections.
const errorLogGap = 10 * time.Second

// errorLog rate-limits the log of net/http. Anyone who can reach the port can cause a
// line there, and must not be able to fill the disk with them.
type errorLog struct {
	log *slog.Logger

	mu      sync.Mutex
	last    time.Time
	dropped int
}

func (l *errorLog) Write(p []byte) (int, error) {
	line := strings.TrimSpace(string(p))
	l.mu.Lock()
	defer l.mu.Unlock()
	switch {
	case strings.HasPrefix(line, "http: panic"), strings.HasPrefix(line, "http2: panic"):
		l.log.Error(line)
	case strings.HasSuffix(line, ": EOF"): // A load balancer checked whether the port is open.
	case time.Since(l.last) < errorLogGap:
		l.dropped++
	default:
		l.log.Warn("a client's connection failed", "error", line, "others_since_the_last", l.dropped)
		l.last, l.dropped = time.Now(), 0
	}
	return len(p), nil
}
