package gateway

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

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

func TestAGRPCLibraryCanStillSuspendWhileEveryOwnerRefusesBets(t *testing.T) {
	h := start(t, accept)
	for reason, want := range map[string]bool{node.OwnersRefuseBets: true, node.OwnersRefuseBets + ", and its disk is full": true, "its disk is full": false} {
		h.setStatus(node.Status{NotReady: reason})
		if got, err := healthpb.NewHealthClient(h.grpc).Check(t.Context(), new(healthpb.HealthCheckRequest)); err != nil || (got.Status == serving) != want {
			t.Errorf("a node that says %q is %v, %v", reason, got, err)
		}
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

func TestAWatchOfHealthIsSeldomWokenUnlessSomethingChanges(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		backend := &fakeBackend{t: t}
		stopping, stop := context.WithCancel(t.Context())
		defer stop()
		h := &health{Server: &Server{backend: backend, stopping: stopping}}
		var woken atomic.Int64
		_, err := h.Watch(t.Context(), nil, func() { woken.Add(1) })
		must(t, err)
		time.Sleep(10*time.Second + healthEvery/2)
		if n := woken.Swap(0); n > 10 {
			t.Errorf("it was woken %d times in ten quiet seconds", n)
		}
		backend.setStatus(node.Status{Ready: true})
		time.Sleep(healthEvery)
		if woken.Load() == 0 {
			t.Error("it was not told of a change")
		}
	})
}

// health.proto: such a watch gets SERVICE_UNKNOWN, and is not ended.
func TestAWatchOfAnUnknownServiceSaysSo(t *testing.T) {
	watch, err := healthpb.NewHealthClient(start(t, accept).grpc).Watch(t.Context(), &healthpb.HealthCheckRequest{Service: "other"})
	must(t, err)
	if got, err := watch.Recv(); got.GetStatus() != healthpb.HealthCheckResponse_SERVICE_UNKNOWN {
		t.Errorf("got %v, %v", got, err)
	}
}
