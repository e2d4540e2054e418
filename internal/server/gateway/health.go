package gateway

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"connectrpc.com/connect"
	"connectrpc.com/grpchealth"

	"github.com/kestrel-odds/homeward/internal/base/pause"
	"github.com/kestrel-odds/homeward/internal/core/node"
)

const (
	healthWatchPath = "/" + grpchealth.HealthV1ServiceName + "/Watch"
	// healthEvery is how soon a watcher learns of a change.
	healthEvery = 50 * time.Millisecond
	// looksPerRecheck corrects a watch that saw a change which came and went between two looks.
	looksPerRecheck = 20
	// livenessService is the name under which gRPC asks what /healthz answers.
	livenessService = "liveness"
	// serviceUnknown is what health.proto has a watch say, where a check would fail. The library has no name for it.
	serviceUnknown grpchealth.Status = 3
)

// health implements grpc.health.v1. For the node and each of its services, it says what serving does.
type health struct {
	*Server
	polling sync.Once
	watches sync.Map // Each value is a func() that has one watch check again.
}

func (h *health) handler() (string, http.Handler) {
	path, service := grpchealth.NewHandler(h, handlerOptions())
	return path, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		ctx, cancel := context.WithCancel(r.Context())
		defer cancel()
		defer context.AfterFunc(h.stopping, cancel)() // A watch never ends by itself, and Shutdown would wait for it.
		service.ServeHTTP(w, r.WithContext(ctx))
	})
}

// serving is /readyz, unless the only trouble is one that every node has. A gRPC library
// sends nothing at all if no node is serving, not even a suspension.
func (h *health) serving() bool {
	status := h.backend.Status()
	return status.Ready || strings.HasPrefix(status.NotReady, node.OwnersRefuseBets)
}

// Check implements grpchealth.Checker.
func (h *health) Check(ctx context.Context, r *grpchealth.CheckRequest) (*grpchealth.CheckResponse, error) {
	unknown := r.Service != "" && !slices.Contains(serviceNames, r.Service)
	switch {
	case r.Service == livenessService:
	case unknown && exchangeOf(ctx).streaming:
		return &grpchealth.CheckResponse{Status: serviceUnknown}, nil
	case unknown:
		return nil, connect.NewError(connect.CodeNotFound, errors.New(`there is no such service: leave the name empty, or use "liveness"`))
	case !h.serving():
		return &grpchealth.CheckResponse{Status: grpchealth.StatusNotServing}, nil
	}
	return &grpchealth.CheckResponse{Status: grpchealth.StatusServing}, nil
}

// Watch implements grpchealth.Watcher. The library checks again each time that it is told, and sends only changes.
func (h *health) Watch(_ context.Context, _ *grpchealth.CheckRequest, recheck func()) (stop func(), _ error) {
	h.polling.Do(func() { go h.poll(h.serving()) })
	h.watches.Store(&recheck, recheck)
	return func() { h.watches.Delete(&recheck) }, nil
}

// poll looks at the node for all the watches. They need no token and have no end, so a timer
// for each would let anybody keep a core busy without sending a byte.
func (h *health) poll(wasReady bool) {
	for looks := 1; pause.For(h.stopping, healthEvery) == nil; looks++ {
		ready := h.serving()
		if ready != wasReady || looks%looksPerRecheck == 0 {
			h.watches.Range(func(_, recheck any) bool {
				recheck.(func())()
				return true
			})
		}
		wasReady = ready
	}
}
