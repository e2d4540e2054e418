package lean

import (
	"context"
	"encoding/pem"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"

	v1 "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/api/homeward/v1/homewardv1connect"
	"github.com/kestrel-odds/homeward/client"
	"github.com/kestrel-odds/homeward/internal/lab/stock"
)

const procedure = homewardv1connect.BetServiceResolveBetProcedure

var formats = map[string]Format{"gRPC": GRPC, "JSON": JSON}

// library is net/http's server, which ends a connection or a stream that breaks its limits.
type library struct {
	*httptest.Server
	cluster     client.Cluster
	connections atomic.Int32
}

// newLibrary starts a server that echoes a request's account, or for some accounts does as they say.
func newLibrary(t *testing.T, secure bool) *library {
	echo := func(_ context.Context, r *connect.Request[v1.ResolveBetRequest]) (*connect.Response[v1.ResolveBetResponse], error) {
		answer := connect.NewResponse(&v1.ResolveBetResponse{Record: &v1.Record{Account: r.Msg.Account}})
		switch {
		case r.Header().Get("Authorization") != "Bearer open-sesame":
			return nil, connect.NewError(connect.CodeUnauthenticated, errors.New("no token"))
		case r.Msg.Account == "refuse":
			return nil, connect.NewError(connect.CodeAlreadyExists, errors.New("taken"))
		case r.Msg.Account == "reset":
			panic(http.ErrAbortHandler)
		case r.Msg.Account == "go-away":
			answer.Header().Set("Connection", "close")
		case r.Msg.Account == "large":
			answer.Msg.Record.Market = strings.Repeat("x", 1<<20)
		}
		return answer, nil
	}
	mux := http.NewServeMux()
	mux.Handle(procedure, connect.NewUnaryHandler(procedure, echo))
	mux.HandleFunc("GET /readyz", func(http.ResponseWriter, *http.Request) {})
	l := &library{Server: httptest.NewUnstartedServer(mux), cluster: client.Cluster{Token: "open-sesame"}}
	l.Config.Protocols = new(http.Protocols)
	l.Config.Protocols.SetHTTP2(true)
	l.Config.Protocols.SetUnencryptedHTTP2(true)
	l.Config.HTTP2 = &http.HTTP2Config{MaxConcurrentStreams: 8, MaxReceiveBufferPerConnection: firstWindow}
	l.Config.ConnState = func(_ net.Conn, state http.ConnState) {
		if state == http.StateNew {
			l.connections.Add(1)
		}
	}
	if l.EnableHTTP2 = secure; secure {
		l.StartTLS()
		l.cluster.CA = string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: l.Certificate().Raw}))
	} else {
		l.Start()
	}
	t.Cleanup(l.Close)
	return l
}

func dial(t *testing.T, o Options, cluster client.Cluster, url string) stock.Stub {
	s, err := o.Dial(cluster, url)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(s.Close)
	return s
}

func resolve(ctx context.Context, s stock.Stub, account string) error {
	var answer v1.ResolveBetResponse
	if err := s.Invoke(ctx, procedure, &v1.ResolveBetRequest{Account: account}, &answer); err != nil {
		return err
	}
	if got := answer.GetRecord().GetAccount(); got != account {
		return fmt.Errorf("the call for %.20s got the answer for %.20s", account, got)
	}
	return nil
}

// There are more callers than streams, and their requests are more than the window holds.
func TestEachCallGetsItsOwnAnswerWithinTheServersLimits(t *testing.T) {
	for name, format := range formats {
		for _, o := range []Options{{Format: format, Connections: 3}, {Format: format, Connections: 1, Gather: time.Millisecond}} {
			l := newLibrary(t, o.Gather == 0)
			s := dial(t, o, l.cluster, l.URL)
			var callers sync.WaitGroup
			for caller := range 40 {
				callers.Go(func() {
					for n := range 6 {
						if err := resolve(t.Context(), s, fmt.Sprint(caller, "-", n, strings.Repeat("x", n*3000))); err != nil {
							t.Errorf("%s: %v", name, err)
						}
					}
					if ready, err := s.Ready(t.Context()); !ready {
						t.Errorf("%s: not ready: %v", name, err)
					}
				})
			}
			callers.Wait()
			if got := int(l.connections.Load()); got != o.Connections {
				t.Errorf("%s: %d connections, want %d", name, got, o.Connections)
			}
		}
	}
}

func TestWarmOpensEveryConnection(t *testing.T) {
	l := newLibrary(t, false)
	dial(t, Options{Format: GRPC, Connections: 5}, l.cluster, l.URL).(stock.Starter).Warm(t.Context())
	if got := l.connections.Load(); got != 5 {
		t.Errorf("%d connections, want 5", got)
	}
}

func TestOnlyAnErrorThatTheServerSentHasACode(t *testing.T) {
	for name, format := range formats {
		l := newLibrary(t, false)
		s := dial(t, Options{Format: format}, l.cluster, l.URL)
		if err := resolve(t.Context(), s, "refuse"); connect.CodeOf(err) != connect.CodeAlreadyExists {
			t.Errorf("%s: a refusal gave %v", name, err)
		}
		err := resolve(t.Context(), s, "reset")
		if _, coded := errors.AsType[*connect.Error](err); err == nil || coded {
			t.Errorf("%s: a reset gave %v", name, err)
		}
		for _, a := range []answer{{}, {status: "502", body: []byte("<html>")}, {status: statusOK, grpcStatus: "0", body: []byte{0, 0, 0, 0, 9}}} {
			err := format.decode(&a, new(v1.ResolveBetResponse))
			if _, coded := errors.AsType[*connect.Error](err); err == nil || coded {
				t.Errorf("%s: %+v gave %v", name, a, err)
			}
		}
	}
}

func TestAConnectionThatIsToldToGoAwayIsReplaced(t *testing.T) {
	l := newLibrary(t, false)
	s := dial(t, Options{Format: GRPC}, l.cluster, l.URL)
	if err := resolve(t.Context(), s, "go-away"); err != nil {
		t.Fatal(err)
	}
	_ = resolve(t.Context(), s, "ana") // It may cross with the GOAWAY.
	if err := resolve(t.Context(), s, "ana"); err != nil || l.connections.Load() != 2 {
		t.Errorf("%d connections, and %v", l.connections.Load(), err)
	}
}

func TestAConnectionCarriesMoreThanItsFirstWindow(t *testing.T) {
	l := newLibrary(t, false)
	s := dial(t, Options{Format: GRPC}, l.cluster, l.URL)
	for range receiveWindow>>20 + 1 {
		if err := resolve(t.Context(), s, "large"); err != nil {
			t.Fatal(err)
		}
	}
}

func TestAConnectionThatIsSilentForAWholeCallIsClosed(t *testing.T) {
	near, far := net.Pipe()
	connect := func(context.Context, string, string) (net.Conn, error) { return near, nil }
	s := dial(t, Options{Format: JSON, Connect: connect}, client.Cluster{}, "http://127.0.0.1")
	ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
	defer cancel()
	if err := resolve(ctx, s, "ana"); !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("the call ended with %v", err)
	}
	if _, err := io.ReadAll(far); err != nil {
		t.Error(err)
	}
}
