package driver

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/node"
	"github.com/kestrel-odds/homeward/internal/core/shard"
)

// metrics are what the loop counts as it goes. The rest are in gauges.go.
type metrics struct {
	turns    prometheus.Histogram
	rest     prometheus.Gauge
	syncs    prometheus.Histogram
	events   *prometheus.CounterVec
	handover prometheus.Counter
	bulk     [topology.Witness + 1]prometheus.Counter // By the sender's site.
}

func (m *metrics) init(d *Driver) {
	with := promauto.With(d.Metrics)
	m.turns = with.NewHistogram(prometheus.HistogramOpts{
		Name: "homeward_turn_seconds", Help: "How long each turn of the node's loop took. Near one second a second, the node is at its limit.",
		Buckets: prometheus.ExponentialBuckets(0.000125, 2, 13),
	})
	m.rest = with.NewGauge(prometheus.GaugeOpts{
		Name: "homeward_rest_seconds", Help: "The time that a busy node leaves between its turns. Zero while it has CPU to spare.",
	})
	m.syncs = with.NewHistogram(prometheus.HistogramOpts{
		Name: "homeward_sync_seconds", Help: "Time from handing a write to the disk until it was synced, the wait for the sync before it included.",
		Buckets: prometheus.ExponentialBuckets(0.00025, 2, 14),
	})
	m.events = with.NewCounterVec(prometheus.CounterOpts{
		Name: "homeward_shard_events_total", Help: "Elections, handovers, stand-ins and the like, on this node's replicas.",
	}, []string{"kind"})
	m.handover = with.NewCounter(prometheus.CounterOpts{
		Name: "homeward_handover_messages_total", Help: "Bids, votes and requests for a report that this node has received.",
	})
	bulk := with.NewCounterVec(prometheus.CounterOpts{
		Name: "homeward_bulk_received_bytes_total", Help: "Bytes of catch-up, and of files for rebuilds, that this node has received from each site.",
	}, []string{"from"})
	for site := topology.North; site <= topology.Witness; site++ {
		m.bulk[site] = bulk.WithLabelValues(site.String())
	}
	d.Metrics.MustRegister(gauges{d})
}

// timeSync returns what to call when a sync that begins now has ended.
func (m *metrics) timeSync() func() {
	began := time.Now()
	return func() { m.syncs.Observe(time.Since(began).Seconds()) }
}

// received counts the messages that finding a new owner costs.
func (m *metrics) received(f *node.Frame) {
	for i := range f.Messages {
		switch body := f.Messages[i].Body.(type) {
		case *shard.VoteRequest, *shard.Vote:
			m.handover.Inc()
		case *shard.Report:
			if body.Asking {
				m.handover.Inc()
			}
		}
	}
}

func (d *Driver) observe(effects *node.Effects) {
	for _, e := range effects.Events {
		d.events.add(e)
		d.metrics.events.WithLabelValues(string(e.Kind)).Inc()
	}
}
