package gateway

import (
	"net/http"

	"connectrpc.com/connect"
	"github.com/prometheus/client_golang/prometheus"
	dto "github.com/prometheus/client_model/go"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/internal/core/schema"
	"github.com/kestrel-odds/homeward/internal/server/console"
)

// OpenConsole starts the node's console, which the caller must close, and serves it.
// The page is the same in every cluster, so only the data that it fetches needs a token.
func (s *Server) OpenConsole(n console.Node) *console.Console {
	c := console.Open(console.Options{
		Self: s.self, Node: n, Log: s.log, Forks: &s.forks,
		Status: func() *pb.GetStatusResponse { return s.status(false) },
		Bets:   s.metrics.bets,
	})
	s.mux.HandleFunc("GET /{$}", console.ServePage)
	s.mux.HandleFunc("GET /console/{file}", console.ServePage)
	s.mux.Handle("GET "+console.ViewPath, s.requireToken(http.HandlerFunc(c.ServeView)))
	return c
}

// bets reads the existing Prometheus series, so the console's charts add no work to a bet.
func (m *metrics) bets() console.Bets {
	count := func(code connect.Code) uint64 { return uint64(read(m.requests[schema.Place][code]).Counter.GetValue()) }
	b := console.Bets{Answered: count(0), Undecided: count(connect.CodeUnavailable) + count(connect.CodeResourceExhausted)}
	seconds := read(m.seconds[schema.Place].(prometheus.Metric)).Histogram
	for _, bucket := range seconds.Bucket {
		b.Waits = append(b.Waits, console.Bucket{UpTo: bucket.GetUpperBound(), Count: bucket.GetCumulativeCount()})
	}
	b.Timed = seconds.GetSampleCount()
	return b
}

func read(metric prometheus.Metric) *dto.Metric {
	var value dto.Metric
	_ = metric.Write(&value) // Counters and histograms cannot fail.
	return &value
}
