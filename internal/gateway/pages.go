package gateway

import (
	"fmt"
	"net/http"
	"net/http/pprof"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"
)

// routePages adds everything that is not the API. Only the profiles need a token:
// the rest tell nothing about any bet, and load balancers and scrapers have none.
func (s *Server) routePages(mux *http.ServeMux, registry *prometheus.Registry) {
	mux.HandleFunc("GET /{$}", s.frontPage)
	mux.HandleFunc("GET /healthz", func(w http.ResponseWriter, _ *http.Request) { fmt.Fprintln(w, "ok") })
	mux.HandleFunc("GET /readyz", s.readyz)
	mux.Handle("GET /metrics", promhttp.HandlerFor(registry, promhttp.HandlerOpts{}))

	mux.Handle("/debug/pprof/", s.requireToken(http.HandlerFunc(pprof.Index)))
	mux.Handle("/debug/pprof/profile", s.requireToken(http.HandlerFunc(pprof.Profile)))
	mux.Handle("/debug/pprof/trace", s.requireToken(http.HandlerFunc(pprof.Trace)))
}

func (s *Server) readyz(w http.ResponseWriter, _ *http.Request) {
	if !s.backend.Status().Ready {
		http.Error(w, "not ready: homeward status says what this node waits for", http.StatusServiceUnavailable)
		return
	}
	fmt.Fprintln(w, "ready")
}

const frontPage = `<!doctype html>
<html lang="en">
<meta charset="utf-8">
<meta name="viewport" content="width=device-width">
<title>Homeward: %[1]s</title>
<body style="font: 16px/1.5 system-ui, sans-serif; max-width: 40em; margin: 3em auto; padding: 0 1em">
<h1>Homeward: %[1]s</h1>
<p>Homeward accepts bets exactly once, in two regions, through the loss of either.
This is its node %[1]s, which is <strong>%[2]s</strong>.
<p>The API is on this port, as gRPC with reflection and as JSON, for example
<code>POST /homeward.v1.BetService/PlaceBet</code>. Every call needs <code>Authorization: Bearer TOKEN</code>.
<p><code>homeward status</code> shows who owns what.
<p><a href="/healthz">healthz</a> · <a href="/readyz">readyz</a> · <a href="/metrics">metrics</a>
`

func (s *Server) frontPage(w http.ResponseWriter, _ *http.Request) {
	state := "not ready"
	if s.backend.Status().Ready {
		state = "ready"
	}
	w.Header().Set("Content-Type", "text/html; charset=utf-8")
	fmt.Fprintf(w, frontPage, s.self, state)
}
