package haproxy

import (
	"context"
	"crypto/tls"
	"encoding/csv"
	"fmt"
	"io"
	"net/http"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/api/homeward/v1/homewardv1connect"
	"github.com/kestrel-odds/homeward/test/harness"
	"github.com/kestrel-odds/homeward/test/integration/neighbours"
)

func TestCallersWhoMisbehaveCostTheWalletsNoBet(t *testing.T) {
	p := startPatient(t, "UP", "    retries 1\n", "    retries 0\n") // A second attempt would hide a connection that broke.
	neighbours.ExpectNoHarm(t, p.Cluster, p.url)
}

func TestCallersWhoMisbehaveDelayNoBet(t *testing.T) {
	neighbours.ExpectNoDelay(t, func(c *harness.Cluster) string { return serve(t, c).url })
}

// A node reads no body until it has judged the token, and meanwhile a long one would use up its connection's window.
func TestOnlyAShortCallToAKnownMethodSharesAConnection(t *testing.T) {
	p, stats := startWithStats(t, "connect 200ms", "connect 1m", "fall 2", "fall 1000000")
	harness.Await(t, "every node to pass its probes", func() error { return expectEveryNodeUp(t, stats) })
	sharedAfter := func(path string, size int) string {
		response, err := p.web.Post(p.url+path, "application/json", strings.NewReader("{}"+strings.Repeat(" ", size)))
		harness.Must(t, err)
		response.Body.Close()
		rows := readBackend(t, stats, "north")
		return rows[len(rows)-1]["stot"]
	}
	const deposit = homewardv1connect.AccountServiceDepositProcedure
	got := fmt.Sprintln(sharedAfter("/other/Deposit", 0), sharedAfter(deposit, 60_000), sharedAfter(deposit, 0))
	harness.Must(t, harness.Expect(got == "0 0 1\n", "the calls that shared, after each of three: %s", got))
}

// A caller with no token opens streams of reflection through the proxy, which fills the nodes' pools for
// the anonymous. The proxy once put them on the same few connections as the wallet's streams.
func TestAStrangerBehindTheProxyBreaksNoStream(t *testing.T) {
	t.Run("as shipped", func(t *testing.T) { expectStrangerBreaksNoStream(t) })
	t.Run("on the wallet's connections", func(t *testing.T) { // Another proxy may still do so, and the nodes must bear it.
		expectStrangerBreaksNoStream(t, "http-reuse never", "http-reuse always")
	})
}

func expectStrangerBreaksNoStream(t *testing.T, edits ...string) {
	p, stats := startWithStats(t, edits...)
	// HAProxy starts with every node counted as up, but marks it down for just one late probe, until one has passed.
	// Its first probes compete with its own start, and would cut streams that no stranger had yet come near.
	harness.Await(t, "every node to pass its probes", func() error { return expectEveryNodeUp(t, stats) })
	ctx, stop := context.WithTimeout(t.Context(), harness.Patience)
	var strangers sync.WaitGroup
	defer strangers.Wait()
	defer stop()

	const wallets = 12
	var streams []*connect.BidiStreamForClient[pb.PlaceBetsRequest, pb.PlaceBetsResponse]
	for len(streams) < wallets {
		harness.Await(t, "a stream through the proxy", func() error {
			s := homewardv1connect.NewBetServiceClient(p.web, p.url, connect.WithGRPC()).PlaceBets(ctx)
			err := sendEmptyItem(s)
			if err == nil {
				streams = append(streams, s)
			}
			return err
		})
	}

	// Each stream is charged 1 MiB of a node's 128. There are six nodes, and the proxy's four threads each have connections of their own.
	for range 32 {
		stranger := &http.Transport{TLSClientConfig: &tls.Config{RootCAs: p.TLS().RootCAs}, ForceAttemptHTTP2: true}
		defer stranger.CloseIdleConnections()
		for range 120 {
			body, w := io.Pipe()
			context.AfterFunc(ctx, func() { body.Close() })
			const listServices = "\x00\x00\x00\x00\x02\x3a\x00"
			go io.WriteString(w, listServices)
			r, err := http.NewRequestWithContext(ctx, "POST", p.url+"/grpc.reflection.v1.ServerReflection/ServerReflectionInfo", body)
			harness.Must(t, err)
			r.Header.Set("Content-Type", "application/grpc")
			if response, err := stranger.RoundTrip(r); err == nil {
				strangers.Go(func() { io.Copy(io.Discard, response.Body) })
			}
		}
	}

	time.Sleep(time.Second) // The probes go on beside the full pools.

	// If each of 32 strangers had one to each of six nodes, handshakes could starve the probes.
	if opened := connectionsOpened(t, stats, "anywhere"); opened >= 32*5 {
		t.Errorf("the proxy opened %d connections to the nodes", opened)
	}
	// A busy node is late, or says that it is not ready. It never drops a probe.
	for _, down := range regexp.MustCompile(`Server (north|south)/\S+ is DOWN, reason: .*`).FindAllString(string(read(t, p.log)), -1) {
		t.Log(down)
		if !strings.Contains(down, "timeout") && !strings.Contains(down, "code: 503") {
			t.Error("that probe was dropped")
		}
	}

	broken := 0
	for _, s := range streams {
		if err := sendEmptyItem(s); err != nil {
			broken++
			t.Log(err)
		}
	}
	if broken > 0 {
		t.Errorf("a caller with no token broke %d of the wallet's %d streams", broken, wallets)
	}
}

// readStats returns the proxy's rows for its default backend.
func readStats(t *testing.T, stats string) []map[string]string {
	return readBackend(t, stats, "anywhere")
}

// readBackend returns the proxy's rows for a backend, each by the names of its columns. The last is their sum.
func readBackend(t *testing.T, stats, name string) (backend []map[string]string) {
	var rows [][]string
	harness.Await(t, "the proxy's statistics", func() error {
		response, err := http.Get("http://" + stats + "/;csv")
		if err != nil {
			return err
		}
		defer response.Body.Close()
		rows, err = csv.NewReader(response.Body).ReadAll()
		return err
	})
	for _, row := range rows {
		if row[0] == name {
			cells := map[string]string{}
			for i, column := range rows[0] {
				cells[column] = row[i]
			}
			backend = append(backend, cells)
		}
	}
	return backend
}

// expectEveryNodeUp does not count a node that is one probe from being down, which is shown as "UP 1/2".
func expectEveryNodeUp(t *testing.T, stats string) error {
	for _, row := range readStats(t, stats) {
		if row["status"] != "UP" {
			return fmt.Errorf("%s is %s", row["svname"], row["status"])
		}
	}
	return nil
}

// connectionsOpened returns how many connections the proxy has opened for a backend.
func connectionsOpened(t *testing.T, stats, backend string) int {
	rows := readBackend(t, stats, backend)
	count := func(column string) int {
		n, err := strconv.Atoi(rows[len(rows)-1][column])
		harness.Must(t, err)
		return n
	}
	return count("connect") - count("wretr") - count("wredis") - count("econ") // Less the attempts that failed.
}

// sendEmptyItem sends one empty item, and waits for its refusal.
func sendEmptyItem(s *connect.BidiStreamForClient[pb.PlaceBetsRequest, pb.PlaceBetsResponse]) error {
	_ = s.Send(&pb.PlaceBetsRequest{Items: []*pb.Item{{}}}) // Receive says why.
	_, err := s.Receive()
	return err
}
