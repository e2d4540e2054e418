package nginx

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/api/homeward/v1/homewardv1connect"
	"github.com/kestrel-odds/homeward/internal/lab/knownissue"
	"github.com/kestrel-odds/homeward/internal/lab/rig"
	"github.com/kestrel-odds/homeward/test/harness"
)

// breaksWithin is the proxy's 3 s, and ample time for a busy machine.
const breaksWithin = 9 * time.Second

var errSilent = fmt.Errorf("the stream was silent for %v", breaksWithin)

// oneNode is a proxy that sends every call to south-1.
type oneNode struct {
	*harness.Cluster
	t    *testing.T
	bets homewardv1connect.BetServiceClient
}

// serveOneNode returns once the node answers through the proxy.
func serveOneNode(t *testing.T) oneNode {
	c := harness.Start(t, rig.Options{Nodes: 1, TLS: true})
	c.AwaitEveryCopy()
	address := strings.TrimPrefix(c.URL("south-1"), "https://")
	url, _ := serveAt(t, c, func(string) string { return address }, "server 10.0.1.", "# ", "server 10.0.2.2", "# ", "server 10.0.2.3", "# ")
	transport := &http.Transport{TLSClientConfig: c.TLS(), ForceAttemptHTTP2: true}
	t.Cleanup(transport.CloseIdleConnections)
	p := oneNode{c, t, homewardv1connect.NewBetServiceClient(&http.Client{Transport: transport}, url, connect.WithGRPC())}
	p.awaitAnswer()
	return p
}

func (p oneNode) awaitAnswer() {
	harness.Await(p.t, "the node's answer", func() error {
		_, err := p.bets.GetBet(p.t.Context(), withToken(new(pb.GetBetRequest), p.Token))
		return harness.Expect(connect.CodeOf(err) == connect.CodeInvalidArgument, "got %v", err)
	})
}

// openStream returns what sends an empty item on a new stream, and waits for its refusal or the stream's end.
func (p oneNode) openStream() (send func() error) {
	ctx, hangUp := context.WithCancel(p.t.Context())
	stream := p.bets.PlaceBets(ctx)
	stream.RequestHeader().Set("Authorization", "Bearer "+p.Token)
	end := func() { hangUp(); _ = stream.CloseRequest() }
	p.t.Cleanup(end)
	return func() error {
		silence := time.AfterFunc(breaksWithin, end)
		_ = stream.Send(&pb.PlaceBetsRequest{Items: []*pb.Item{{}}}) // Receive says why.
		_, err := stream.Receive()
		if !silence.Stop() {
			return errSilent
		}
		return err
	}
}

func TestAStreamBreaksIfItsNodeFallsSilent(t *testing.T) {
	t.Parallel()
	p := serveOneNode(t)
	send := p.openStream()
	harness.Must(t, send())
	p.Fault("pause", "south")
	harness.Await(t, "the stream to break", func() error {
		err := send()
		if errors.Is(err, errSilent) {
			t.Fatal(err)
		}
		return harness.Expect(err != nil, "it was answered")
	})
}

func TestAStreamThatIsOpenedToASilentNodeBreaks(t *testing.T) {
	t.Parallel()
	harness.Need(t, "nginx", "nginx", "/usr/sbin")
	known := knownissue.Open(t, "nginx-waits-for-a-silent-node").Times(8)
	p := serveOneNode(t)
	// It takes an idle connection, and nginx does not keep every new one. So many calls come first, in each of several rounds.
	for range 8 {
		for range 200 {
			p.awaitAnswer()
		}
		p.Fault("pause", "south")
		time.Sleep(time.Second) // A signal does not stop every thread at once.
		if err := p.openStream()(); errors.Is(err, errSilent) {
			known.Miss(true, "%v", err)
		} else if err == nil {
			t.Fatal("a paused node answered")
		}
		p.Fault("resume", "south")
	}
}
