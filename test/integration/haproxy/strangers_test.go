package haproxy

import (
	"context"
	"crypto/tls"
	"io"
	"net/http"
	"sync"
	"testing"

	"connectrpc.com/connect"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/api/homeward/v1/homewardv1connect"
	"github.com/kestrel-odds/homeward/test/harness"
)

// A caller with no token opens streams of reflection through the proxy, which fills the nodes' pools for
// the anonymous. The proxy puts them on the same few connections as the wallet's streams.
func TestAStrangerBehindTheProxyBreaksNoStream(t *testing.T) {
	p := start(t, " on-marked-down shutdown-sessions", "") // On a busy machine, a late probe would cut the streams.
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

// sendEmptyItem sends one empty item, and waits for its refusal.
func sendEmptyItem(s *connect.BidiStreamForClient[pb.PlaceBetsRequest, pb.PlaceBetsResponse]) error {
	_ = s.Send(&pb.PlaceBetsRequest{Items: []*pb.Item{{}}}) // Receive says why.
	_, err := s.Receive()
	return err
}
