package gateway

import (
	"context"
	"net"
	"os"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/kestrel-odds/homeward/api/homeward/v1/homewardv1connect"
	"github.com/kestrel-odds/homeward/internal/core/ledger"
	"github.com/kestrel-odds/homeward/internal/transport/socket"
)

// serveGRPCGo is an experiment: see journal/cost-of-a-call.md. If HOMEWARD_GRPC_GO is "plain" or "polled", it serves
// PlaceBet with grpc-go, on the same port of 127.0.0.2. It charges calls as the gateway does, but not connections.
func (s *Server) serveGRPCGo(port int, poller *socket.Poller) error {
	mode := os.Getenv("HOMEWARD_GRPC_GO")
	if mode == "" {
		return nil
	}
	tcp, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 2), Port: port})
	if err != nil {
		return err
	}
	l := net.Listener(tcp)
	if mode == "polled" {
		l = poller.Listener(tcp)
	}
	// A worker is held for a call's whole round trip, so there must be one for each call in flight.
	server := grpc.NewServer(grpc.Creds(credentials.NewTLS(s.tls)), grpc.ForceServerCodec(binaryCodec{}), grpc.NumStreamWorkers(2500),
		grpc.StaticStreamWindowSize(receiveWindowBytes), grpc.StaticConnWindowSize(receiveWindowBytes), grpc.MaxRecvMsgSize(maxSingleBytes))
	server.RegisterService(&grpc.ServiceDesc{ServiceName: homewardv1connect.BetServiceName, Methods: []grpc.MethodDesc{{MethodName: "PlaceBet", Handler: s.placeWithGRPCGo}}}, nil)
	context.AfterFunc(s.stopping, server.Stop)
	go server.Serve(l)
	return nil
}

func (s *Server) placeWithGRPCGo(_ any, ctx context.Context, read func(any) error, _ grpc.UnaryServerInterceptor) (_ any, err error) {
	const path = homewardv1connect.BetServicePlaceBetProcedure
	method, start := singles[path], time.Now()
	token, refusal := s.authorize(append(metadata.ValueFromIncomingContext(ctx, "authorization"), "")[0], path)
	if refusal.failed() {
		return nil, status.Error(codes.Code(refusal.code), refusal.detail)
	}
	account := s.usage.accountOf(token)
	x := &exchange{server: s, token: token, account: account, payer: &account.memory, refs: 1, arrived: start}
	defer x.unref()
	defer s.metrics.observeCall(method.op, start, &err)

	var r ledger.Request
	message := method.newMessage()
	if err := read(message); err != nil {
		return nil, err
	}
	if err := method.decode(&r, message); err != nil {
		return nil, status.Error(codes.InvalidArgument, err.Error())
	}
	s.usage.singles.Add(1)
	defer s.usage.singles.Add(-1)
	a, err := s.ask(context.WithValue(ctx, exchangeKey{}, x), r)
	if err != nil {
		return nil, err
	}
	return method.encode(a), nil
}
