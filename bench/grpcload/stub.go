package main

import (
	"context"
	"errors"
	"net/url"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	health "google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/keepalive"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/kestrel-odds/homeward/client"
	"github.com/kestrel-odds/homeward/internal/lab/stock"
)

// stub is grpc-go with the settings that docs/stock-clients.md advises, and no others.
type stub struct {
	conn          *grpc.ClientConn
	authorization string
}

func dial(cluster client.Cluster, address string) (stock.Stub, error) {
	u, err := url.Parse(address)
	if err != nil {
		return nil, err
	}
	security := insecure.NewCredentials()
	if u.Scheme == "https" {
		security = credentials.NewTLS(cluster.TLS())
	}
	redial := backoff.DefaultConfig
	redial.MaxDelay = time.Second
	conn, err := grpc.NewClient("passthrough:///"+u.Host,
		grpc.WithTransportCredentials(security),
		grpc.WithKeepaliveParams(keepalive.ClientParameters{Time: 10 * time.Second, Timeout: 2 * time.Second, PermitWithoutStream: true}),
		grpc.WithConnectParams(grpc.ConnectParams{Backoff: redial}))
	if err != nil {
		return nil, err
	}
	conn.Connect()
	return stub{conn, "Bearer " + cluster.Token}, nil
}

// Invoke implements stock.Stub. gRPC and Connect give their codes the same numbers.
func (s stub) Invoke(ctx context.Context, procedure string, request, response proto.Message) error {
	err := s.conn.Invoke(metadata.AppendToOutgoingContext(ctx, "authorization", s.authorization), procedure, request, response)
	switch failure := status.Convert(err); failure.Code() {
	case codes.OK, codes.Canceled, codes.DeadlineExceeded, codes.Unavailable: // Those errors may be grpc-go's own.
		return err
	default:
		return connect.NewError(connect.Code(failure.Code()), errors.New(failure.Message()))
	}
}

// Ready implements stock.Stub.
func (s stub) Ready(ctx context.Context) (bool, error) {
	answer, err := health.NewHealthClient(s.conn).Check(ctx, new(health.HealthCheckRequest))
	return answer.GetStatus() == health.HealthCheckResponse_SERVING, err
}

// Close implements stock.Stub.
func (s stub) Close() { _ = s.conn.Close() } // It fails only if it is closed already.
