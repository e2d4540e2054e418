package load

import (
	"cmp"
	"fmt"
	"iter"
	"time"

	"github.com/kestrel-odds/homeward/client"
	"github.com/kestrel-odds/homeward/internal/lab/lean"
)

const (
	// One sender is given at most this many requests a second: through the SDK, on lean streams,
	// in lean calls, or in those of a stock library. It is then busy for under half of its time, and soon catches up after a stall.
	batchedPerSender  = 200_000
	streamedPerSender = 180_000
	callsPerSender    = 16_000
	stockPerSender    = 10_000
	// A heavy load lets its batches fill, for a millisecond at each lingerPerRate
	// requests a second. The wait counts as latency.
	lingerPerRate = 100_000
	maxLinger     = 6 * time.Millisecond
	// besideWindow bounds the requests in flight of Options.Beside.
	besideWindow = 16_384
	// bulkHedgeAfter is for a closed loop. That waits in queues on purpose, so a hedge would only add work.
	bulkHedgeAfter = 5 * time.Second
	// sdkShare is the part of a lean load that still goes through the SDK, so that the load tests that too.
	sdkShare = 0.1
)

// Protocol says how a load's requests travel.
type Protocol string

const (
	// Stream is the SDK's own way: batches on gRPC streams. It is the default.
	Stream Protocol = "stream"
	// GRPC makes one gRPC call for each request.
	GRPC Protocol = "grpc"
	// JSON makes one JSON call for each request.
	JSON Protocol = "json"
	// StockJSON is JSON through net/http, which costs the load several times the CPU.
	StockJSON Protocol = "json-stock"
	// JSONOverHTTP1 is StockJSON with a connection for each call that is open, as most languages' clients have.
	JSONOverHTTP1 Protocol = "json-http1"

	// These are streams without the SDK. A source chooses them for rows that they can carry.
	leanBets  Protocol = "lean bets"
	leanReads Protocol = "lean reads"
)

// leanWays has every protocol that does not use the SDK.
var leanWays = map[Protocol]lean.Way{
	GRPC: lean.GRPC, JSON: lean.JSON, StockJSON: lean.StockJSON, JSONOverHTTP1: lean.JSONOverHTTP1, leanBets: lean.PlaceBets, leanReads: lean.ReadMarkets,
}

// Validate accepts the empty protocol, which means Stream.
func (p Protocol) Validate() error {
	if way, isLean := leanWays[p]; p.usesSDK() || isLean && !way.Streams() {
		return nil
	}
	return fmt.Errorf("--protocol is %q: use %s, %s, %s, %s or %s", p, Stream, GRPC, JSON, StockJSON, JSONOverHTTP1)
}

func (p Protocol) usesSDK() bool { return p == "" || p == Stream }

// schedule yields one of several equal parts of some rows, in order of time.
type schedule func(part, parts int) iter.Seq[row]

// lane is the rows of a source that travel in one way. It has senders of its own.
type lane struct {
	rows     schedule
	rate     float64 // The requests a second that its senders must be ready for.
	protocol Protocol
	token    string        // If set, it takes the place of the cluster's.
	maxBatch int           // If set, it bounds a message of a stream.
	linger   time.Duration // If set, the least time between two such messages, whatever the rate.
	// connections, if set, spreads the calls of GRPC or JSON over at least so many,
	// each call in a write of its own, as if from that many clients.
	connections int
	unruly      bool // See Surge.
	beside      bool // It is that of Options.Beside, which no storm repeats.
}

func (o *Options) lanes() []lane {
	switch source := o.Source.(type) {
	case *BigDay:
		return source.lanes(o.Protocol)
	case OneMarket:
		return source.lanes(o.Protocol)
	case Workload:
		if source.Surge.ByToken {
			return source.floodLanes(o)
		} else if source.Surge.Unruly {
			return source.unrulyLanes()
		}
	}
	source := o.Source.(oneLane)
	writes, reads := source.rates()
	lanes := []lane{{rows: source.rows, rate: writes + reads, protocol: o.Protocol}}
	if beside, ok := o.Beside.(oneLane); ok {
		lanes = append(lanes, lane{rows: beside.rows, beside: true})
	}
	return lanes
}

// senders returns how many this process needs for a lane.
func (o *Options) senders(l lane) int {
	perSender := float64(batchedPerSender)
	switch l.protocol {
	case leanBets, leanReads:
		perSender = streamedPerSender
	case GRPC, JSON:
		perSender = callsPerSender
	case StockJSON, JSONOverHTTP1:
		perSender = stockPerSender
	}
	return 1 + int(l.rate/perSender/float64(o.Parts))
}

func (l lane) lingerTime() time.Duration {
	return cmp.Or(l.linger, min(time.Duration(l.rate/lingerPerRate)*time.Millisecond, maxLinger))
}

// connectSDK returns the client of one of a lane's senders.
func (o *Options) connectSDK(l lane) (*client.Client, error) {
	cluster := o.Cluster
	cluster.Token = cmp.Or(l.token, cluster.Token)
	options := client.Options{NoResend: o.NoResend, MaxBatch: l.maxBatch, Linger: l.lingerTime()}
	if l.beside {
		options.MaxInFlight = besideWindow
	}
	if o.window > 0 {
		options.MaxInFlight, options.HedgeAfter = o.window, bulkHedgeAfter
	}
	return client.New(cluster, options)
}

// leanOptions describes one of a lane's senders, in a cluster where so many nodes take bets.
func (o *Options) leanOptions(l lane, nodes int) lean.Options {
	senders := o.senders(l)
	return lean.Options{
		Way: leanWays[l.protocol], Token: l.token, NoResend: o.NoResend, Unruly: l.unruly, MaxOpen: o.window, MaxBatch: l.maxBatch, Linger: l.lingerTime(),
		Connections: (l.connections + senders*nodes - 1) / (senders * nodes), Senders: senders,
	}
}
