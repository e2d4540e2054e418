package lean

import (
	"context"
	"crypto/tls"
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
	"github.com/kestrel-odds/homeward/internal/lab/history"
)

const procedure = homewardv1connect.BetServiceResolveBetProcedure

var ways = map[string]Way{"gRPC": GRPC, "JSON": JSON}

// library is net/http's server, which ends a connection or a stream that breaks its limits.
type library struct {
	*httptest.Server
	cluster     client.Cluster
	connections atomic.Int32 // Those of HTTP/2, which health checks do not use.
	calls       atomic.Int32
}

// newLibrary starts a server that echoes a request's account, or for some accounts does as they say.
func newLibrary(t *testing.T, secure bool) *library {
	l := &library{cluster: client.Cluster{Token: "open-sesame"}}
	echo := func(_ context.Context, r *connect.Request[v1.ResolveBetRequest]) (*connect.Response[v1.ResolveBetResponse], error) {
		answer := connect.NewResponse(&v1.ResolveBetResponse{Record: &v1.Record{Account: r.Msg.Account}})
		switch first := l.calls.Add(1) == 1; {
		case r.Header().Get("Authorization") != "Bearer open-sesame":
			return nil, connect.NewError(connect.CodeUnauthenticated, errors.New("no token"))
		case r.Msg.Account == "refuse":
			return nil, connect.NewError(connect.CodeAlreadyExists, errors.New("taken"))
		case r.Msg.Account == "reset" && first:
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
	var seen sync.Map
	l.Server = httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if _, old := seen.LoadOrStore(r.RemoteAddr, true); !old && r.URL.Path != "/readyz" {
			l.connections.Add(1)
		}
		mux.ServeHTTP(w, r)
	}))
	l.Config.Protocols = new(http.Protocols)
	l.Config.Protocols.SetHTTP1(true)
	l.Config.Protocols.SetHTTP2(true)
	l.Config.Protocols.SetUnencryptedHTTP2(true)
	l.Config.HTTP2 = &http.HTTP2Config{MaxConcurrentStreams: 8, MaxReceiveBufferPerConnection: firstWindow}
	if l.EnableHTTP2 = secure; secure {
		l.TLS = &tls.Config{NextProtos: []string{"h2", "http/1.1"}}
		l.StartTLS()
		l.cluster.CA = string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: l.Certificate().Raw}))
	} else {
		l.Start()
	}
	t.Cleanup(l.Close)
	l.cluster.Nodes = []client.Node{{Site: "north", URL: l.URL}}
	return l
}

func connectTo(t *testing.T, cluster client.Cluster, bypass Bypass, o Options) *Sender {
	c, err := Watch(cluster, bypass)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(c.Close)
	for c.Warm(t.Context()) != nil { // A busy machine may need more than one try.
	}
	if o.Ended == nil {
		o.Ended = tell
	}
	s, err := c.NewSender(o)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(s.Close)
	return s
}

func resolve(t *testing.T, s *Sender, account string) <-chan history.Entry {
	return send(t, s, Request{Op: history.Resolve, Via: history.North, Call: client.Resolve{Account: account}})
}

func wantResolved(t *testing.T, s *Sender, account string) {
	t.Helper()
	if e := <-resolve(t, s, account); e.Result != history.OK || e.Record.Account != account {
		t.Errorf("the call for %.20s ended %s, with the answer for %.20s", account, e.Result, e.Record.Account)
	}
}

// There are more callers than streams, and their requests are more than a frame or the window holds.
func TestEachCallGetsItsOwnAnswerWithinTheServersLimits(t *testing.T) {
	for name, way := range ways {
		for _, connections := range []int{3, 0} {
			l := newLibrary(t, connections > 0)
			s := connectTo(t, l.cluster, nil, Options{Way: way, Connections: connections})
			var callers sync.WaitGroup
			for caller := range 40 {
				callers.Go(func() {
					for n := range 6 {
						wantResolved(t, s, fmt.Sprint(caller, "-", n, strings.Repeat("x", n*5000)))
					}
				})
			}
			callers.Wait()
			if got := int(l.connections.Load()); got != max(connections, 1) {
				t.Errorf("%s: %d connections, want %d", name, got, max(connections, 1))
			}
		}
	}
}

func TestWarmOpensEveryConnection(t *testing.T) {
	l := newLibrary(t, false)
	if err := connectTo(t, l.cluster, nil, Options{Way: GRPC, Connections: 5}).Warm(t.Context()); err != nil || l.connections.Load() != 5 {
		t.Errorf("%d connections, want 5: %v", l.connections.Load(), err)
	}
}

func TestOnlyAnErrorThatTheServerSentIsFinal(t *testing.T) {
	for name, way := range ways {
		l := newLibrary(t, false)
		s := connectTo(t, l.cluster, nil, Options{Way: way})
		if wantResolved(t, s, "reset"); l.calls.Load() != 2 {
			t.Errorf("%s: a call that was reset was made %d times", name, l.calls.Load())
		}
		if e := <-resolve(t, s, "refuse"); e.Result != history.AlreadyExists {
			t.Errorf("%s: a refusal gave %s", name, e.Result)
		}
	}
	for _, f := range []format{grpcFormat, jsonFormat} {
		for _, a := range []answer{{}, {status: "502", body: []byte("<html>")}, {status: statusOK, grpcStatus: "0", body: []byte{0, 0, 0, 0, 9}}} {
			err := f.decode(&a, new(v1.ResolveBetResponse))
			if _, coded := errors.AsType[*connect.Error](err); err == nil || coded {
				t.Errorf("%+v gave %v", a, err)
			}
		}
	}
}

func TestAConnectionThatIsToldToGoAwayIsReplaced(t *testing.T) {
	l := newLibrary(t, false)
	s := connectTo(t, l.cluster, nil, Options{Way: GRPC})
	for _, account := range []string{"go-away", "ana", "ana"} { // The second may cross with the GOAWAY.
		wantResolved(t, s, account)
	}
	if got := l.connections.Load(); got != 2 {
		t.Errorf("%d connections, want 2", got)
	}
}

func TestAConnectionCarriesMoreThanItsFirstWindow(t *testing.T) {
	l := newLibrary(t, false)
	s := connectTo(t, l.cluster, nil, Options{Way: GRPC, NoResend: true})
	for range receiveWindow>>20 + 1 {
		wantResolved(t, s, "large")
	}
}

// sendTo makes one call, once. The health checks go to a server that is well.
func sendTo(t *testing.T, address string, off *atomic.Bool) <-chan history.Entry {
	bypass := func(string) (string, *atomic.Bool) { return address, off }
	return resolve(t, connectTo(t, newLibrary(t, false).cluster, bypass, Options{Way: JSON, NoResend: true}), "ana")
}

// sendPast makes that call to a listener of the test's own.
func sendPast(t *testing.T, off *atomic.Bool) (accepted net.Conn, entries <-chan history.Entry) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	entries = sendTo(t, listener.Addr().String(), off)
	if accepted, err = listener.Accept(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { accepted.Close() })
	return accepted, entries
}

func TestAConnectionThatIsSilentForAWholeCallIsClosed(t *testing.T) {
	t.Parallel()
	accepted, entries := sendPast(t, new(atomic.Bool))
	if e := <-entries; e.Result != history.Unanswered || e.Answered-e.Sent < callTimeout {
		t.Errorf("the call ended as %+v", e)
	}
	if _, err := io.ReadAll(accepted); err != nil {
		t.Error(err)
	}
}

// A call that ended early would go to the other region before its 120 ms, and so flatter a failover.
func TestAMachineThatIsOffGivesSilenceAndNoReset(t *testing.T) {
	for name, meetFailure := range map[string]func(*testing.T, *atomic.Bool) <-chan history.Entry{
		"a reset": func(t *testing.T, off *atomic.Bool) <-chan history.Entry {
			accepted, entries := sendPast(t, off)
			off.Store(true)
			_ = accepted.(*net.TCPConn).SetLinger(0)
			accepted.Close()
			return entries
		},
		"a refused dial": func(t *testing.T, off *atomic.Bool) <-chan history.Entry {
			off.Store(true)
			return sendTo(t, refusingAddress(t), off)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			off := new(atomic.Bool)
			entries := meetFailure(t, off)
			select {
			case e := <-entries:
				t.Fatalf("a machine with no power ended a call as %+v", e)
			case <-time.After(3 * sweepEvery):
			}
			off.Store(false)
			if e := <-entries; e.Result != history.Unanswered || e.Answered-e.Sent >= callTimeout {
				t.Errorf("a connection outlived its machine: %+v", e)
			}
		})
	}
}

// refusingAddress returns the near end of a connection. Nothing listens there, and no other program can until the test ends.
func refusingAddress(t *testing.T) string {
	conn, err := net.Dial("tcp", newLibrary(t, false).Listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { conn.Close() })
	return conn.LocalAddr().String()
}
