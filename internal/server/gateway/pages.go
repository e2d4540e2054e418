package gateway

import (
	"fmt"
	"net/http"
	"net/http/pprof"

	"github.com/prometheus/client_golang/prometheus"
)

// routePages adds everything that is not the API. Only the profiles need a token:
// the other pages reveal no bet, and load balancers and scrapers have no token.
func (s *Server) routePages(mux *http.ServeMux, registry *prometheus.Registry) {
	mux.HandleFunc("GET /healthz", func(w http.ResponseWriter, _ *http.Request) { fmt.Fprintln(w, "ok") })
	mux.HandleFunc("GET /readyz", s.readyz)
	mux.Handle("GET /metrics", &scraper{gatherer: registry})

	mux.Handle("/debug/pprof/", s.requireToken(http.HandlerFunc(pprof.Index)))
	mux.Handle("/debug/pprof/profile", s.requireToken(http.HandlerFunc(pprof.Profile)))
	mux.Handle("/debug/pprof/trace", s.requireToken(http.HandlerFunc(pprof.Trace)))
}

func (s *Server) readyz(w http.ResponseWriter, _ *http.Request) {
	if status := s.backend.Status(); !status.Ready {
		http.Error(w, "not ready: "+status.NotReady, http.StatusServiceUnavailable)
		return
	}
	fmt.Fprintln(w, "ready")
}
