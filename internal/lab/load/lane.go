package load

import (
	"cmp"
	"fmt"
	"iter"
	"slices"
	"time"

	"github.com/kestrel-odds/homeward/client"
	"github.com/kestrel-odds/homeward/internal/lab/lean"
	"github.com/kestrel-odds/homeward/internal/lab/stock"
)

const (
	// One sender is given at most this many requests a second on streams, in lean
	// calls, or in those of a stock library. That leaves it room to catch up after a stall.
	batchedPerSender = 200_000
	leanPerSender    = 25_000
	stockPerSender   = 10_000
	// A heavy load lets its batches fill, for a millisecond at each lingerPerRate
	// requests a second. The wait counts as latency.
	lingerPerRate = 100_000
	maxLinger     = 6 * time.Millisecond
	// gatherCalls is how long single calls wait to share a write, unless their lane stands for many clients.
	gatherCalls = time.Millisecond
	// besideWindow bounds the requests in flight of Options.Beside.
	besideWindow = 16_384
)

// Protocol says how a load's requests travel.
type Protocol string

const (
	// Stream is the SDK's own way: batches on gRPC streams. It is the default.
	Stream Protocol = "stream"
	// GRPC makes one gRPC call for each request, through package lean.
	GRPC Protocol = "grpc"
	// JSON makes one JSON call for each request, through package lean.
	JSON Protocol = "json"
	// StockJSON is JSON through net/http, which costs the load several times the CPU.
	StockJSON Protocol = "json-stock"
	// JSONOverHTTP1 is StockJSON with a connection for each call that is open, as most languages' clients have.
	JSONOverHTTP1 Protocol = "json-http1"
)

// Validate accepts the empty protocol, which means Stream.
func (p Protocol) Validate() error {
	if !slices.Contains([]Protocol{"", Stream, GRPC, JSON, StockJSON, JSONOverHTTP1}, p) {
		return fmt.Errorf("--protocol is %q: use %s, %s, %s, %s or %s", p, Stream, GRPC, JSON, StockJSON, JSONOverHTTP1)
	}
	return nil
}

// schedule yields one of several equal parts of some rows, in order of time.
type schedule func(part, parts int) iter.Seq[row]

// lane is the rows of a source that travel in one way. It has senders of its own.
type lane struct {
	rows     schedule
	rate     float64 // The requests a second that its senders must be ready for.
	protocol Protocol
	token    string        // If set, it takes the place of the cluster's.
	maxBatch int           // If set, it bounds a message of a stream.
	linger   time.Duration // The least time between two such messages, however low the rate.
	direct   bool          // Its streams use Options.Connect, as single calls do.
	// connections, if set, spreads the calls of GRPC or JSON over at least so many,
	// each call in a write of its own, as if from that many clients.
	connections int
	beside      bool // It is that of Options.Beside, which no storm repeats.
}

func (o *Options) lanes() []lane {
	if day, ok := o.Source.(*BigDay); ok {
		return day.lanes(o.Protocol)
	}
	if w, ok := o.Source.(Workload); ok && w.Surge.ByToken {
		return w.floodLanes(o)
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
	switch {
	case o.Dial != nil, l.protocol == StockJSON, l.protocol == JSONOverHTTP1:
		perSender = stockPerSender
	case l.protocol == GRPC, l.protocol == JSON:
		perSender = leanPerSender
	}
	return 1 + int(l.rate/perSender/float64(o.Parts))
}

// connect returns the client of one of a lane's senders.
func (o *Options) connect(l lane) (caller, error) {
	cluster := o.Cluster
	cluster.Token = cmp.Or(l.token, cluster.Token)
	if dial := o.stubs(l); dial != nil {
		c, err := stock.New(cluster, dial, o.NoResend)
		if o.window > 0 {
			return windowed{c, make(chan struct{}, o.window)}, err
		}
		return c, err
	}
	options := client.Options{NoResend: o.NoResend, MaxBatch: l.maxBatch}
	options.Linger = max(l.linger, min(time.Duration(l.rate/lingerPerRate)*time.Millisecond, maxLinger))
	if l.beside {
		options.MaxInFlight = besideWindow
	}
	if l.direct {
		options.Dial = o.Connect
	}
	if o.window > 0 {
		// A full window waits in queues on purpose, so a hedge would only add work.
		options.MaxInFlight = o.window
		options.HedgeAfter = 5 * time.Second
	}
	return client.New(cluster, options)
}

// stubs returns the way to make a lane's single calls, or nil if it uses the SDK.
func (o *Options) stubs(l lane) stock.Dial {
	switch {
	case o.Dial != nil:
		return o.Dial
	case l.protocol == GRPC:
		return o.lean(l, lean.GRPC).Dial
	case l.protocol == JSON:
		return o.lean(l, lean.JSON).Dial
	case l.protocol == StockJSON:
		return stock.JSON
	case l.protocol == JSONOverHTTP1:
		return stock.JSONOverHTTP1(o.senders(l))
	}
	return nil
}

func (o *Options) lean(l lane, format lean.Format) lean.Options {
	if l.connections == 0 {
		return lean.Options{Format: format, Connect: o.Connect, Gather: gatherCalls}
	}
	stubs := 0 // Each sender has one for each node that takes bets.
	for _, n := range o.Cluster.Nodes {
		if n.Site == "north" || n.Site == "south" {
			stubs += o.senders(l)
		}
	}
	return lean.Options{Format: format, Connect: o.Connect, Connections: (l.connections + stubs - 1) / max(stubs, 1)}
}
