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
	// requests enter. If it is empty, each enters at its market's home, or for a funded bet at its account's.
	//
	// Setting it has every request enter nearby. That gain was not measured, and has no
	// journal entry. It is empty by default, since the SDK cannot tell where it runs. Set
	// it if the program runs in a region. To enter away from the owner costs little: those
	// bets had a p50 of 39 ms, as did all bets (journal/near-side.md).
	Region string
	// TLS is used for https URLs. Nil means [Cluster.TLS].
	TLS *tls.Config
	// Dial, if set, opens connections in place of a net.Dialer.
	Dial func(ctx context.Context, network, address string) (net.Conn, error)

	// Linger is the least time between two batches to one node, unless they are
	// full. A few milliseconds save much CPU at both ends when many clients are busy.
	//
	// It is off by default, and adds up to its length to a bet's wait. Its gain alone was not
	// measured. With three other changes, it took a node's gateway and HTTP/2 from 8.9 to 6.5
	// µs a bet, at 80,000 bets a second from six senders, and left p50 at 53 ms
	// (journal/calls-that-travel-alone.md). Turn it on if many busy clients send small
	// batches, and CPU is short.
	Linger time.Duration

	// MaxBatch is the most requests in one message of a stream. Default 1,024, which is also the limit.
	MaxBatch int

	// HedgeAfter is how long a region may be silent before the other is tried
	// too, beyond the round trip to the nearest node, which the Client measures. Default 120 ms.
	// A bet whose shard is answering, but late, waits longer, unless only the other region is ready.
	HedgeAfter time.Duration
	// Patience is how long a request is tried if it has no deadline of its own.
	// Default 30 s.
	Patience time.Duration
	// MaxInFlight bounds the requests that have no result yet. Beyond it, a
	// request fails at once with ErrBusy, but for 10,000 suspensions and other stops. Default one million.
	MaxInFlight int
	// NoResend gives a request up once every node that got it has refused it,
	// instead of sending it again. A bet that the Client would hold back fails at once
	// with ErrBusy. It suits a caller that would rather tell a bettor than have them wait.
	//
	// It is off by default, because a refusal is not final: with it, bets fail that a later
	// attempt would have placed. Turn it on if a bettor should hear at once, and not when
	// the call's patience runs out (journal/switches.md).
	NoResend bool
	// KeepToListed stops the Client from turning to the cluster's other nodes when those that it was given do not answer.
	//
	// It is off by default, because the Client then fails with its nodes. Turn it on to
	// learn what certain nodes say, as an audit does (journal/switches.md).
	KeepToListed bool
}

// forEver stands for any longer wait. It leaves room to add to it and to multiply it.
const forEver = 10 * 365 * 24 * time.Hour

func (o Options) withDefaults() (Options, error) {
	o.HedgeAfter = min(cmp.Or(o.HedgeAfter, 120*time.Millisecond), forEver)
	o.Patience = min(cmp.Or(o.Patience, 30*time.Second), forEver)
	o.MaxInFlight = cmp.Or(o.MaxInFlight, 1_000_000)
	o.MaxBatch = cmp.Or(o.MaxBatch, maxBatch)
	if o.MaxBatch < 0 || o.MaxBatch > maxBatch {
		return o, fmt.Errorf("MaxBatch is %d: use 1 to %d, or leave it zero for the default", o.MaxBatch, maxBatch)
	}
	if o.Dial == nil {
		o.Dial = dialTCP
	}
	if o.HedgeAfter < 0 || o.Patience < 0 || o.MaxInFlight < 0 {
		return o, errors.New("HedgeAfter, Patience and MaxInFlight cannot be negative: leave them zero for the defaults")
	}
	if _, ok := parseRegion(o.Region); !ok && o.Region != "" {
		return o, fmt.Errorf("unknown region %q: use north or south", o.Region)
	}
	return o, nil
}
