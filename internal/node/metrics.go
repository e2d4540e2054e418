package node

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/kestrel-odds/homeward/internal/shard"
)

type metrics struct {
	turns    prometheus.Histogram
	events   *prometheus.CounterVec
	handover prometheus.Counter
}

func (m *metrics) init(n *Node) {
	with := promauto.With(n.Metrics)
	m.turns = with.NewHistogram(prometheus.HistogramOpts{
		Name: "homeward_turn_seconds", Help: "How long each turn of the node's loop took. Near one second a second, the node is at its limit.",
		Buckets: prometheus.ExponentialBuckets(0.000125, 2, 13),
	})
	m.events = with.NewCounterVec(prometheus.CounterOpts{
		Name: "homeward_shard_events_total", Help: "Elections, handovers, stand-ins and the like, on this node's replicas.",
	}, []string{"kind"})
	m.handover = with.NewCounter(prometheus.CounterOpts{
		Name: "homeward_handover_messages_total", Help: "Bids, votes and requests for a report that this node has received.",
	})
	gauge := func(name, help string, value func() float64) {
		with.NewGaugeFunc(prometheus.GaugeOpts{Name: "homeward_" + name, Help: help}, value)
	}
	count := func(is func(shard.Status) bool) func() float64 {
		return func() (count float64) {
			for _, st := range n.replicaStatuses() {
				if is(st) {
					count++
				}
			}
			return count
		}
	}
	gauge("shards_owned", "Shards that this node owns.", count(func(st shard.Status) bool { return st.Role == shard.Owning }))
	gauge("shards_standing_in", "Owned shards for which the witness stands in.", count(func(st shard.Status) bool { return st.StandIn }))
	gauge("shards_waiting", "Replicas that see their shard waiting.", count(func(st shard.Status) bool { return st.Waiting != "" }))
	gauge("log_bytes", "Bytes of log that this node keeps.", func() float64 { return float64(n.disk.LogBytes()) })
	gauge("log_verified", "1 if the whole log has been read back since boot, with no damage found. Until then the node is not counted as a copy.", func() float64 {
		if n.disk.Verification().Done {
			return 1
		}
		return 0
	})
	gauge("log_unverified_bytes", "Bytes of log that have yet to be read back since boot.", func() float64 {
		v := n.disk.Verification()
		return float64(v.Target - v.Bytes)
	})
	gauge("log_budget_bytes", "The most that a witness may keep. Zero in a region.", func() float64 { return float64(n.describeDisk().BudgetBytes) })
}

// received counts the messages that finding a new owner costs.
func (m *metrics) received(body shard.Body) {
	switch body := body.(type) {
	case *shard.VoteRequest, *shard.Vote:
		m.handover.Inc()
	case *shard.Report:
		if body.Asking {
			m.handover.Inc()
		}
	}
}

func (n *Node) record(e shard.Event) {
	n.metrics.events.WithLabelValues(string(e.Kind)).Inc()
	n.Log.Info(string(e.Kind), "shard", e.Shard.String(), "epoch", uint64(e.Epoch), "detail", e.Detail)
}
