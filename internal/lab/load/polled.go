package load

import (
	"context"
	"net"
	"time"

	"github.com/kestrel-odds/homeward/internal/transport/socket"
)

const (
	// lookEvery is how long an answer may wait to be read, which counts as latency.
	// To wake a thread for each would cost more than all the rest of a call.
	lookEvery = time.Millisecond
	// connectWithin lets a client try again soon, as the kernel's own back-off would not, when a silent node has come back.
	connectWithin = 2 * time.Second
)

// pollConnections sets Options.Connect, so that all of a big day's busy sockets are read at intervals.
func (l *Load) pollConnections() (err error) {
	l.poller, err = socket.NewPoller(func() time.Duration { return lookEvery })
	l.options.Connect = func(ctx context.Context, _, address string) (net.Conn, error) {
		ctx, cancel := context.WithTimeout(ctx, connectWithin)
		defer cancel()
		conn, err := socket.Dial(ctx, address)
		if err != nil {
			return nil, err
		}
		return l.poller.Adopt(conn)
	}
	return err
}
