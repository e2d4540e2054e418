// Package grpc holds docs/stock-clients.md and deploy/grpc-service-config.json to what they say, with gRPC's own libraries.
package grpc

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/credentials"
	_ "google.golang.org/grpc/health"
	"google.golang.org/grpc/keepalive"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/resolver"
	"google.golang.org/grpc/resolver/manual"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/api/homeward/v1/homewardv1connect"
	"github.com/kestrel-odds/homeward/client"
	"github.com/kestrel-odds/homeward/internal/lab/rig"
	"github.com/kestrel-odds/homeward/internal/server/config"
	"github.com/kestrel-odds/homeward/test/harness"
)

func TestMain(m *testing.M) { harness.Main(m) }

const (
	serviceConfig = "deploy/grpc-service-config.json"
	// python is Debian's, for which python3-grpcio and python3-pyflakes are installed.
	python = "/usr/bin/python3"
)

func TestPython(t *testing.T) {
	_, code, _ := strings.Cut(read(t, "docs/stock-clients.md"), "```python\n")
	code, _, _ = strings.Cut(code, "```")
	dir := t.TempDir()
	harness.Must(t, os.WriteFile(filepath.Join(dir, "page.py"), []byte(code), 0o600))
	if out, err := exec.Command(python, "-c", "import grpc, pyflakes").CombinedOutput(); err != nil {
		t.Fatalf("this test needs `apt-get install python3-grpcio python3-pyflakes`: %v\n%s", err, out)
	}
	harness.Run(t, exec.Command(python, "-m", "pyflakes", dir, "testdata"))

	for name, story := range map[string]string{
		"every bet is answered beside a region that is cut off": "cut",
		"every bet is answered beside a region that is dead":    "kill",
		"a quiet stream notices that its node has died":         "quiet",
	} {
		t.Run(name, func(t *testing.T) {
			c := start(t)
			ctx, cancel := context.WithTimeout(t.Context(), harness.Patience)
			defer cancel()
			play := exec.CommandContext(ctx, python, "-B", "testdata/story.py", harness.Binary(t), c.Dir, harness.Path(serviceConfig), story)
			play.Env = append(os.Environ(), "PYTHONPATH="+dir, "no_grpc_proxy=*", "https_proxy=", "http_proxy=")
			t.Log(harness.Run(t, play))
		})
	}
}

func TestGo(t *testing.T) {
	c := start(t)
	var addresses []resolver.Address
	for _, node := range []string{"north-1", "south-1"} {
		addresses = append(addresses, resolver.Address{Addr: strings.TrimPrefix(c.URL(node), "https://")})
	}
	nodes := manual.NewBuilderWithScheme("homeward")
	nodes.InitialState(resolver.State{Addresses: addresses})
	conn, err := grpc.NewClient("homeward:///"+config.SharedName,
		grpc.WithResolvers(nodes),
		grpc.WithTransportCredentials(credentials.NewTLS(&tls.Config{RootCAs: c.TLS().RootCAs})),
		grpc.WithDefaultServiceConfig(read(t, serviceConfig)),
		grpc.WithKeepaliveParams(keepalive.ClientParameters{Time: 10 * time.Second, Timeout: 2 * time.Second, PermitWithoutStream: true}),
		grpc.WithConnectParams(grpc.ConnectParams{Backoff: backoff.Config{BaseDelay: 100 * time.Millisecond, Multiplier: 2, Jitter: 0.2, MaxDelay: time.Second}, MinConnectTimeout: 5 * time.Second}),
	)
	harness.Must(t, err)
	defer conn.Close()

	ctx := metadata.AppendToOutgoingContext(t.Context(), "authorization", "Bearer "+c.Token)
	for i := range 40 {
		if i == 20 {
			c.Fault("cut", "north")
		}
		bet := &pb.PlaceBetRequest{Market: "south.final", Account: "ana", RequestId: client.NewRequestID(), Bet: &pb.Bet{Selection: 1, Side: pb.Side_SIDE_BACK, Price: 250, Stake: 1}}
		harness.Must(t, conn.Invoke(ctx, homewardv1connect.BetServicePlaceBetProcedure, bet, new(pb.PlaceBetResponse)))
	}
}

// A stream that is added to one of those services must be named too, or it would end after the time-out.
func TestTheServiceConfigurationExemptsEveryStream(t *testing.T) {
	type name struct{ Service, Method string }
	var parsed struct{ MethodConfig [2]struct{ Name []name } }
	harness.Must(t, json.Unmarshal([]byte(read(t, serviceConfig)), &parsed))
	for _, retried := range parsed.MethodConfig[0].Name {
		service, err := protoregistry.GlobalFiles.FindDescriptorByName(protoreflect.FullName(retried.Service))
		harness.Must(t, err)
		methods := service.(protoreflect.ServiceDescriptor).Methods()
		for i := range methods.Len() {
			m := methods.Get(i)
			exempt := slices.Contains(parsed.MethodConfig[1].Name, name{retried.Service, string(m.Name())})
			if exempt != m.IsStreamingServer() {
				t.Errorf("%s is exempt: %v", m.FullName(), exempt)
			}
		}
	}
}

func start(t *testing.T) *harness.Cluster {
	t.Parallel()
	c := harness.Start(t, rig.Options{Nodes: 1, Shards: 1, TLS: true})
	harness.Must(t, c.Client().CreateMarkets(t.Context(), &client.Market{Id: "south.final", Selections: 2}))
	c.AwaitEveryCopy()
	return c
}

func read(t *testing.T, path string) string {
	content, err := os.ReadFile(harness.Path(path))
	harness.Must(t, err)
	return string(content)
}
