package client

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"time"
)

// Options adjust a Client. The zero value is a good start.
type Options struct {
	// Region is where this program runs, north or south, and so where its
	// requests enter. If it is empty, each enters at its market's home.
	Region string
	// TLS is used for https URLs. Nil means [Cluster.TLS].
	TLS *tls.Config
	// Dial, if set, opens connections in place of a net.Dialer.
	Dial func(ctx context.Context, network, address string) (net.Conn, error)

	// Linger is the least time between two batches to one node, unless they are
	// full. A few milliseconds save much CPU at both ends when many clients are busy.
	Linger time.Duration

	// HedgeAfter is how long a region may be silent before the other is tried
	// too. It should be well above the round trip to any node. Default 120 ms.
	// A bet whose shard is answering, but late, waits longer, unless only the other region is ready.
	HedgeAfter time.Duration
	// Patience is how long a request is tried if it has no deadline of its own.
	// Default 30 s.
	Patience time.Duration
	// MaxInFlight bounds the requests that have no result yet. Beyond it, a
	// request fails at once with ErrBusy. Default one million.
	MaxInFlight int
	// NoResend gives a request up once every node that got it has refused it,
	// instead of sending it again. A bet that the Client would hold back fails at once
	// with ErrBusy. It suits a caller that would rather tell a bettor than have them wait.
	NoResend bool
}

func (o Options) withDefaults() (Options, error) {
	o.HedgeAfter = cmp.Or(o.HedgeAfter, 120*time.Millisecond)
	o.Patience = cmp.Or(o.Patience, 30*time.Second)
	o.MaxInFlight = cmp.Or(o.MaxInFlight, 1_000_000)
	if o.Dial == nil {
		o.Dial = (&net.Dialer{Timeout: dialTimeout, Control: tune}).DialContext
	}
	if o.HedgeAfter < 0 || o.Patience < 0 || o.MaxInFlight < 0 {
		return o, errors.New("HedgeAfter, Patience and MaxInFlight cannot be negative: leave them zero for the defaults")
	}
	if _, ok := parseRegion(o.Region); !ok && o.Region != "" {
		return o, fmt.Errorf("unknown region %q: use north or south", o.Region)
	}
	return o, nil
}
