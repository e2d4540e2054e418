// Package nginx puts the real nginx, with deploy/nginx.conf, in front of a cluster. It judges answers, and not times.
package nginx

import (
	"crypto/tls"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/api/homeward/v1/homewardv1connect"
	"github.com/kestrel-odds/homeward/client"
	"github.com/kestrel-odds/homeward/internal/lab/rig"
	"github.com/kestrel-odds/homeward/test/harness"
	"github.com/kestrel-odds/homeward/test/integration/neighbours"
)

func TestMain(m *testing.M) { harness.Main(m) }

func TestBehindNginx(t *testing.T) {
	c := harness.Start(t, rig.Options{Nodes: 3, TLS: true})
	harness.Must(t, c.Client().CreateMarkets(t.Context(), &client.Market{Id: "north.final", Selections: 2}))
	url, log := serve(t, c)
	web := func(http2 bool) *http.Client {
		transport := &http.Transport{TLSClientConfig: &tls.Config{RootCAs: c.TLS().RootCAs}, ForceAttemptHTTP2: http2}
		t.Cleanup(transport.CloseIdleConnections)
		return &http.Client{Transport: transport}
	}
	overGRPC := homewardv1connect.NewBetServiceClient(web(true), url, connect.WithGRPC())
	dialects := map[string]homewardv1connect.BetServiceClient{
		"gRPC":             overGRPC,
		"JSON in HTTP/2":   homewardv1connect.NewBetServiceClient(web(true), url, connect.WithProtoJSON()),
		"JSON in HTTP/1.1": homewardv1connect.NewBetServiceClient(web(false), url, connect.WithProtoJSON()),
	}
	// placeEveryWay sends a bet again while it is undecided. Each must be the market's next record.
	var position uint64 = 1
	placeEveryWay := func(t *testing.T) {
		for dialect, bets := range dialects {
			for range 6 {
				bet := &pb.PlaceBetRequest{Market: "north.final", Account: "ana", RequestId: client.NewRequestID(), Bet: &pb.Bet{Selection: 1, Side: pb.Side_SIDE_BACK, Price: 250, Stake: 1}}
				position++
				harness.Await(t, "a bet as "+dialect, func() error {
					answer, err := bets.PlaceBet(t.Context(), withToken(bet, c.Token))
					if connect.CodeOf(err) == connect.CodeUnavailable {
						return err
					}
					harness.Must(t, err)
					harness.Must(t, harness.Expect(answer.Msg.Record.Position == position, "got %v, want position %d", answer.Msg, position))
					return nil
				})
			}
		}
	}

	t.Run("every node is verified, and takes bets", func(t *testing.T) {
		placeEveryWay(t)
		if text, _ := os.ReadFile(log); strings.Contains(string(text), "certificate") {
			t.Errorf("nginx says:\n%s", text)
		}
	})

	t.Run("an error stays in one frame, so that a library can retry", func(t *testing.T) {
		harness.Await(t, "a node's refusal", func() error {
			r, err := http.NewRequestWithContext(t.Context(), "POST", url+homewardv1connect.BetServicePlaceBetProcedure, strings.NewReader("\x00\x00\x00\x00\x00"))
			harness.Must(t, err)
			r.Header.Set("Content-Type", "application/grpc")
			response, err := web(true).Do(r)
			harness.Must(t, err)
			defer response.Body.Close()
			return harness.Expect(response.Header.Get("Grpc-Status") == "16" && response.ContentLength == 0, "got %v", response)
		})
	})

	t.Run("no node's health is taken for the proxy's", func(t *testing.T) {
		watch := connect.NewClient[pb.GetBetRequest, pb.GetBetResponse](web(true), url+"/grpc.health.v1.Health/Watch", connect.WithGRPC())
		harness.Await(t, "the proxy's own answer", func() error {
			stream, err := watch.CallServerStream(t.Context(), connect.NewRequest(new(pb.GetBetRequest))) // Any empty message is the same bytes.
			if err != nil {
				return err
			}
			defer stream.Close()
			harness.Must(t, harness.Expect(!stream.Receive(), "a node answered the watch"))
			return harness.Expect(connect.CodeOf(stream.Err()) == connect.CodeUnimplemented, "got %v", stream.Err())
		})
	})

	t.Run("no header of a connection spoils a call", func(t *testing.T) {
		for name, value := range map[string]string{"Proxy-Connection": "keep-alive", "Connection": "keep-alive", "Keep-Alive": "timeout=5", "Upgrade": "h2c", "Te": "gzip"} {
			bet := connect.NewRequest(new(pb.PlaceBetRequest))
			bet.Header().Set(name, value)
			harness.Await(t, "a node's answer to a call with "+name, func() error {
				_, err := dialects["JSON in HTTP/1.1"].PlaceBet(t.Context(), bet)
				return harness.Expect(connect.CodeOf(err) == connect.CodeUnauthenticated, "got %v", err)
			})
		}
	})

	t.Run("a stream is answered while it is open", func(t *testing.T) {
		stream := overGRPC.PlaceBets(t.Context())
		stream.RequestHeader().Set("Authorization", "Bearer "+c.Token)
		defer stream.CloseResponse()
		defer stream.CloseRequest()
		for tag, silence := range []time.Duration{0, 3500 * time.Millisecond} { // Longer than a single call may be silent.
			time.Sleep(silence)
			harness.Must(t, stream.Send(&pb.PlaceBetsRequest{Items: []*pb.Item{{Tag: uint64(tag)}}}))
			answers, err := stream.Receive()
			harness.Must(t, err)
			harness.Must(t, harness.Expect(answers.Answers[0].Tag == uint64(tag), "got %v", answers))
		}
	})

	t.Run("a write that is refused just after a revocation is undecided", func(t *testing.T) {
		access := homewardv1connect.NewAccessServiceClient(web(true), c.URL("north-1"))
		created, err := access.CreateToken(t.Context(), withToken(&pb.CreateTokenRequest{Token: &pb.Token{Name: "wallet", Role: "bets"}}, c.Token))
		harness.Must(t, err)
		_, err = access.RevokeToken(t.Context(), withToken(&pb.RevokeTokenRequest{Name: "wallet"}, c.Token))
		harness.Must(t, err)
		harness.Await(t, "a read to be refused", func() error {
			_, err := overGRPC.GetBet(t.Context(), withToken(new(pb.GetBetRequest), created.Msg.Secret))
			return harness.Expect(connect.CodeOf(err) == connect.CodeUnauthenticated, "got %v", err)
		})
		_, err = overGRPC.PlaceBet(t.Context(), withToken(new(pb.PlaceBetRequest), created.Msg.Secret))
		harness.Must(t, harness.Expect(connect.CodeOf(err) == connect.CodeUnavailable, "got %v", err))
	})

	t.Run("most of a silent region is left out", func(t *testing.T) {
		c.AwaitEveryCopy()
		c.Fault("pause", "north")
		timeOuts := func() int {
			text, err := os.ReadFile(log)
			harness.Must(t, err)
			return strings.Count(string(text), "upstream timed out")
		}
		harness.Await(t, "a run of calls of which few wait for a node", func() error {
			before := timeOuts()
			for range 12 {
				_, err := overGRPC.GetBet(t.Context(), connect.NewRequest(new(pb.GetBetRequest)))
				if connect.CodeOf(err) != connect.CodeUnauthenticated || timeOuts() > before+4 { // Three go to the node that is never left out.
					return fmt.Errorf("a call waited, and got %w", err)
				}
			}
			return nil
		})
	})

	t.Run("every bet is recorded once through the loss of a region", func(t *testing.T) {
		c.Fault("resume", "north")
		c.AwaitEveryCopy()
		placeEveryWay(t)
		c.Fault("kill", "north")
		placeEveryWay(t)
	})
}

func TestCallersWhoMisbehaveCostTheWalletsNoBet(t *testing.T) {
	c := harness.Start(t, rig.Options{Nodes: 3, TLS: true})
	harness.Must(t, c.Client().CreateMarkets(t.Context(), &client.Market{Id: "north.final", Selections: 2}))
	url, log := serve(t, c, "timeout 500ms", "timeout 1m", "timeout 3s", "timeout 1m") // So that a busy machine fails no call.
	neighbours.ExpectNoHarm(t, c, url)
	text, err := os.ReadFile(log)
	harness.Must(t, err)
	t.Logf("nginx left a node out %d times", strings.Count(string(text), "temporarily disabled"))
}

func TestCallersWhoMisbehaveDelayNoBet(t *testing.T) {
	neighbours.ExpectNoDelay(t, func(c *harness.Cluster) string {
		url, _ := serve(t, c)
		return url
	})
}

func withToken[T any](message *T, token string) *connect.Request[T] {
	r := connect.NewRequest(message)
	r.Header().Set("Authorization", "Bearer "+token)
	return r
}

// serve changes only what an operator would: addresses and paths. Edits are pairs of old and new text.
// It returns the proxy's URL, and the path of its log.
func serve(t *testing.T, c *harness.Cluster, edits ...string) (url, log string) {
	return serveAt(t, c, func(node string) string { return strings.TrimPrefix(c.URL(node), "https://") }, edits...)
}

// serveAt is serve, given the address of each node that the file lists.
func serveAt(t *testing.T, c *harness.Cluster, addressOf func(node string) string, edits ...string) (url, log string) {
	program := harness.Need(t, "nginx", "nginx", "/usr/sbin")
	dir, address := t.TempDir(), harness.FreeAddress(t)
	credentials := filepath.Join(c.Dir, "north-1", "credentials") // A node's certificate is good for loopback, so it does for the proxy too.
	changes := []string{
		"listen 7401", "listen " + address,
		"/etc/nginx/homeward-ca", filepath.Join(credentials, "ca"),
		"/etc/nginx/homeward", filepath.Join(credentials, "node"),
	}
	for i, region := range []string{"north", "south"} {
		for n := 1; n <= 3; n++ {
			changes = append(changes, fmt.Sprintf("10.0.%d.%d:7401", i+1, n), addressOf(fmt.Sprint(region, "-", n)))
		}
	}
	shipped, err := os.ReadFile(harness.Path("deploy/nginx.conf"))
	harness.Must(t, err)
	site := strings.NewReplacer(append(changes, edits...)...).Replace(string(shipped))
	harness.Must(t, harness.Expect(!strings.Contains(site, "10.0."), "an example's address is left in:\n%s", site))

	const around = "daemon off; master_process off; pid nginx.pid; error_log stderr warn; events {}\n" +
		"http { client_body_temp_path t; proxy_temp_path t; fastcgi_temp_path t; uwsgi_temp_path t; scgi_temp_path t;\n%s\n}"
	harness.Must(t, os.WriteFile(filepath.Join(dir, "nginx.conf"), fmt.Appendf(nil, around, site), 0o600))
	flags := []string{"-p", dir, "-c", "nginx.conf", "-e", "stderr"}
	harness.Run(t, exec.Command(program, append(flags, "-t")...))
	serving := exec.Command(program, flags...)
	harness.Serve(t, serving)
	return "https://" + address, serving.Stdout.(*os.File).Name()
}
