package gateway

import (
	"testing"

	"google.golang.org/grpc/codes"
	healthpb "google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/status"

	"github.com/kestrel-odds/homeward/api/homeward/v1/homewardv1connect"
	"github.com/kestrel-odds/homeward/internal/core/node"
)

const (
	serving    = healthpb.HealthCheckResponse_SERVING
	notServing = healthpb.HealthCheckResponse_NOT_SERVING
)

func TestGRPCHealthChecksNeedNoToken(t *testing.T) {
	h := start(t, accept)
	check := func(service string) (*healthpb.HealthCheckResponse, error) {
		return healthpb.NewHealthClient(h.grpc).Check(t.Context(), &healthpb.HealthCheckRequest{Service: service})
	}
	for _, ready := range []bool{false, true} {
		h.setStatus(node.Status{Ready: ready})
		for service, want := range map[string]bool{"": ready, homewardv1connect.BetServiceName: ready, "liveness": true} {
			if got, err := check(service); err != nil || (got.Status == serving) != want {
				t.Errorf("ready is %v, and %q got %v, %v", ready, service, got, err)
			}
		}
	}
	if _, err := check("other"); status.Code(err) != codes.NotFound {
		t.Errorf("an unknown service got %v", err)
	}
}

func TestAWatchOfHealthFollowsTheNodeUntilItStops(t *testing.T) {
	h := start(t, accept)
	watch, err := healthpb.NewHealthClient(h.grpc).Watch(t.Context(), new(healthpb.HealthCheckRequest))
	must(t, err)
	for _, want := range []healthpb.HealthCheckResponse_ServingStatus{notServing, serving, notServing} {
		h.setStatus(node.Status{Ready: want == serving})
		if got, err := watch.Recv(); got.GetStatus() != want {
			t.Fatalf("got %v, %v, want %v", got, err, want)
		}
	}
	must(t, h.server.Shutdown(t.Context()))
}
