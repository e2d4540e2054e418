// Package haproxy puts the real HAProxy, with deploy/haproxy.cfg, in front of a cluster. It judges
// answers, and not times.
package haproxy

import (
	"crypto/tls"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/api/homeward/v1/homewardv1connect"
	"github.com/kestrel-odds/homeward/client"
	"github.com/kestrel-odds/homeward/internal/lab/audit"
	"github.com/kestrel-odds/homeward/internal/lab/history"
	"github.com/kestrel-odds/homeward/internal/lab/load"
	"github.com/kestrel-odds/homeward/internal/lab/rig"
	"github.com/kestrel-odds/homeward/test/harness"
)

func TestMain(m *testing.M) { harness.Main(m) }

// dialects are the ways in which a stock client can call.
var dialects = map[string][]connect.ClientOption{
	"JSON":     {connect.WithProtoJSON()},
	"protobuf": nil,
	"gRPC":     {connect.WithGRPC()},
}

func TestBehindHAProxy(t *testing.T) {
	p := start(t)
	markets := homewardv1connect.NewMarketServiceClient(p.web, p.url)
	harness.Await(t, "the markets", func() error {
		_, err := markets.CreateMarkets(t.Context(), connect.NewRequest(&pb.CreateMarketsRequest{
			Markets: []*pb.Market{{Id: "north.final", Selections: 2}, {Id: "south.final", Selections: 2}},
		}))
		return err
	})

	t.Run("a call goes to its market's home", func(t *testing.T) {
		for dialect, options := range dialects {
			for _, home := range []string{"north", "south"} {
				p.awaitServedIn(t, home, home+".final", dialect, options)
			}
		}
	})

	t.Run("a stream is answered while it is open", func(t *testing.T) {
		stream := homewardv1connect.NewBetServiceClient(p.web, p.url, connect.WithGRPC()).PlaceBets(t.Context())
		defer stream.CloseResponse()
		defer stream.CloseRequest()
		for tag := range uint64(2) {
			harness.Must(t, stream.Send(&pb.PlaceBetsRequest{Items: []*pb.Item{{Tag: tag}}}))
			answers, err := stream.Receive()
			harness.Must(t, err)
			harness.Must(t, harness.Expect(len(answers.Answers) == 1 && answers.Answers[0].Tag == tag, "got %v", answers))
			time.Sleep(500 * time.Millisecond) // Longer than a single call may be silent.
		}
	})

	t.Run("every bet is answered once through the loss of a region", func(t *testing.T) {
		w := load.Peak(6 * time.Second).Scaled(0.005)
		harness.Must(t, load.CreateMarkets(t.Context(), load.Options{Cluster: p.Cluster.Cluster, Source: w}))
		bettors, err := load.Prepare(t.Context(), load.Options{Cluster: p.asOneNode(), Source: w, Protocol: load.StockJSON, SkipCreate: true})
		harness.Must(t, err)
		defer bettors.Close()
		h, done := history.New(), make(chan error, 1)
		go func() {
			_, err := bettors.Run(t.Context(), h)
			done <- err
		}()
		time.Sleep(2 * time.Second)
		p.Fault("kill", "north")
		harness.Must(t, <-done) // North stays dead until then, so only the proxy can have found South.
		p.awaitServedIn(t, "south", "north.final", "JSON", dialects["JSON"])

		p.Fault("start", "north")
		p.AwaitEveryCopy()
		p.awaitServedIn(t, "north", "north.final", "JSON", dialects["JSON"])
		report, err := audit.Run(t.Context(), audit.Options{Cluster: p.Cluster.Cluster, Histories: []*history.History{h}, Created: w.MarketIDs()})
		harness.Must(t, err)
		harness.Must(t, report.Err())
		harness.Must(t, harness.Expect(report.Requests > 1000 && report.Unanswered == 0, "%d of %d requests got no answer", report.Unanswered, report.Requests))
	})
}

// awaitServedIn waits for ten local reads in a row from one region, which chance would not give.
func (p *proxy) awaitServedIn(t *testing.T, region, market, dialect string, options []connect.ClientOption) {
	t.Helper()
	markets := homewardv1connect.NewMarketServiceClient(p.web, p.url, options...)
	harness.Await(t, fmt.Sprintf("%s to be read in %s, as %s", market, region, dialect), func() error {
		for range 10 {
			read, err := markets.ReadMarket(t.Context(), connect.NewRequest(&pb.ReadMarketRequest{Market: market, Consistency: pb.Consistency_CONSISTENCY_LOCAL}))
			if err != nil {
				return err
			}
			if !strings.HasPrefix(read.Msg.ServedBy, region) {
				return fmt.Errorf("%s served it", read.Msg.ServedBy)
			}
		}
		return nil
	})
}

// proxy is a cluster with HAProxy in front of it.
type proxy struct {
	*harness.Cluster
	url string
	log string       // The path of HAProxy's.
	web *http.Client // Has the cluster's token.
}

// serve changes only what an operator would: addresses, paths, and who runs it. Edits are pairs of old and new text.
func serve(t *testing.T, c *harness.Cluster, edits ...string) *proxy {
	program := harness.Need(t, "haproxy", "haproxy", "/usr/sbin")
	dir, address := t.TempDir(), harness.FreeAddress(t)

	// A node's certificate is good for loopback, so it does for the proxy too.
	credentials := filepath.Join(c.Dir, "north-1", "credentials")
	pem := slices.Concat(read(t, credentials, "node.crt"), read(t, credentials, "node.key"))
	harness.Must(t, os.WriteFile(filepath.Join(dir, "homeward.pem"), pem, 0o600))
	harness.Must(t, os.WriteFile(filepath.Join(dir, "homeward-ca.crt"), read(t, credentials, "ca.crt"), 0o600))

	changes := []string{"/etc/haproxy", dir, "bind :7401", "bind " + address}
	for i, region := range []string{"north", "south"} {
		for n := 1; n <= 3; n++ {
			changes = append(changes, fmt.Sprintf("10.0.%d.%d:7401", i+1, n), strings.TrimPrefix(c.URL(fmt.Sprint(region, "-", n)), "https://"))
		}
	}
	text := strings.NewReplacer(append(changes, edits...)...).Replace(string(read(t, harness.Path("deploy/haproxy.cfg"))))
	text = regexp.MustCompile(`(?m)^ *(user|group) haproxy\n`).ReplaceAllString(text, "")
	harness.Must(t, harness.Expect(!strings.Contains(text, "10.0."), "an example's address is left in:\n%s", text))
	file := filepath.Join(dir, "haproxy.cfg")
	harness.Must(t, os.WriteFile(file, []byte(text), 0o600))
	harness.Run(t, exec.Command(program, "-c", "-dW", "-f", file)) // A warning fails too.
	serving := exec.Command(program, "-db", "-f", file)
	harness.Serve(t, serving)

	transport := &http.Transport{TLSClientConfig: &tls.Config{RootCAs: c.TLS().RootCAs}, ForceAttemptHTTP2: true}
	t.Cleanup(transport.CloseIdleConnections)
	return &proxy{Cluster: c, url: "https://" + address, log: serving.Stdout.(*os.File).Name(), web: &http.Client{Transport: withToken{transport, c.Token}}}
}

func start(t *testing.T, edits ...string) *proxy {
	return serve(t, harness.Start(t, rig.Options{Nodes: 3, TLS: true}), edits...)
}

// startWithStats also returns the address of the proxy's statistics.
func startWithStats(t *testing.T, edits ...string) (*proxy, string) {
	stats := harness.FreeAddress(t)
	return start(t, append(edits, statsAt(stats)...)...), stats
}

// statsAt is the edit that serves the statistics.
func statsAt(address string) []string {
	return []string{"\nfrontend homeward", "\nfrontend stats\n    bind " + address + "\n    stats uri /\n\nfrontend homeward"}
}

// asOneNode is the cluster as a client sees it that knows only the proxy, and so cannot fail over by itself.
func (p *proxy) asOneNode() client.Cluster {
	one := p.Cluster.Cluster
	one.Nodes = []client.Node{{Name: "north-1", Site: "north", URL: p.url}}
	return one
}

type withToken struct {
	next  http.RoundTripper
	token string
}

func (w withToken) RoundTrip(r *http.Request) (*http.Response, error) {
	r = r.Clone(r.Context())
	r.Header.Set("Authorization", "Bearer "+w.token)
	return w.next.RoundTrip(r)
}

func read(t *testing.T, path ...string) []byte {
	t.Helper()
	content, err := os.ReadFile(filepath.Join(path...))
	harness.Must(t, err)
	return content
}
