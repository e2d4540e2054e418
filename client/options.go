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
	// Protocol is Stream unless set.
	Protocol Protocol
	// TLS is used for https URLs. Nil means [Cluster.TLS].
	TLS *tls.Config
	// Dial, if set, opens connections in place of a net.Dialer.
	Dial func(ctx context.Context, network, address string) (net.Conn, error)

	// Linger is the least time between two batches to one node, unless they are
	// full. A few milliseconds save much CPU at both ends when many clients are busy.
	Linger time.Duration

	// HedgeAfter is how long a region may be silent before the other is tried
	// too. It should be well above the round trip to any node. Default 120 ms.
	// While very many hedges lose their race, as under overload, they wait longer.
	HedgeAfter time.Duration
	// Patience is how long a request is tried if it has no deadline of its own.
	// Default 30 s.
	Patience time.Duration
	// MaxInFlight bounds the requests that have no result yet. Beyond it, a
	// request fails at once with ErrBusy. Default one million.
	MaxInFlight int
	// MaxConnections bounds, over all nodes, the calls that are open on
	// connections of their own, as all are under JSON. More wait their turn. Default 4,096.
	MaxConnections int
	// NoResend gives a request up once every node that got it has refused it,
	// instead of sending it again. It is for overload tests.
	NoResend bool
}

// Protocol says how bets and reads travel.
type Protocol string

const (
	// Stream batches bets and resolves onto one gRPC stream for each node, and
	// reads onto another.
	Stream Protocol = "stream"
	// JSON makes one Connect JSON call for each request, as a plain HTTP client
	// would. It costs both sides many times the CPU.
	JSON Protocol = "json"
)

func (o Options) withDefaults() (Options, error) {
	o.Protocol = cmp.Or(o.Protocol, Stream)
	o.HedgeAfter = cmp.Or(o.HedgeAfter, 120*time.Millisecond)
	o.Patience = cmp.Or(o.Patience, 30*time.Second)
	o.MaxInFlight = cmp.Or(o.MaxInFlight, 1_000_000)
	o.MaxConnections = cmp.Or(o.MaxConnections, 4096)
	if o.Dial == nil {
		o.Dial = dialTuned
	}
	if o.Protocol != Stream && o.Protocol != JSON {
		return o, fmt.Errorf("unknown protocol %q: use %s or %s", o.Protocol, Stream, JSON)
	}
	if o.HedgeAfter < 0 || o.Patience < 0 || o.MaxInFlight < 0 || o.MaxConnections < 0 {
		return o, errors.New("HedgeAfter, Patience, MaxInFlight and MaxConnections cannot be negative: leave them zero for the defaults")
	}
	if _, ok := parseRegion(o.Region); !ok && o.Region != "" {
		return o, fmt.Errorf("unknown region %q: use north or south", o.Region)
	}
	return o, nil
}
