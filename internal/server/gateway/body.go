package gateway

import (
	"compress/gzip"
	"context"
	"fmt"
	"io"
	"math"
	"net/http"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"

	"github.com/kestrel-odds/homeward/api/homeward/v1/homewardv1connect"
)

// Connect answers an oversized message with resource_exhausted, which to our
// clients means "send it again". So the gateway bounds requests itself, and calls
// them invalid. Only a stream uses Connect's bound, and translates its error.

func handlerOptions() connect.HandlerOption {
	return connect.WithHandlerOptions(
		connect.WithCodec(binaryCodec{}),
		connect.WithCodec(jsonCodec{name: "json"}),
		connect.WithCodec(jsonCodec{name: "json; charset=utf-8"}),
		// Requests may be compressed. Answers never are: it costs more than a bet.
		connect.WithCompression("gzip",
			func() connect.Decompressor { return new(boundedGzip) },
			func() connect.Compressor { return gzip.NewWriter(nil) }),
		connect.WithCompressMinBytes(math.MaxInt),
		connect.WithConditionalHandlerOptions(func(spec connect.Spec) []connect.HandlerOption {
			if spec.StreamType == connect.StreamTypeUnary {
				return nil
			}
			return []connect.HandlerOption{connect.WithReadMaxBytes(maxBatchBytes), connect.WithInterceptors(explainRevocation{})}
		}),
	)
}

// streams holds the path of each method that streams, in either direction.
var streams = findStreams()

func findStreams() map[string]bool {
	found := make(map[string]bool)
	protoregistry.GlobalFiles.RangeFilesByPackage("homeward.v1", func(file protoreflect.FileDescriptor) bool {
		for i := range file.Services().Len() {
			service := file.Services().Get(i)
			for j := range service.Methods().Len() {
				if m := service.Methods().Get(j); m.IsStreamingClient() || m.IsStreamingServer() {
					found[fmt.Sprintf("/%s/%s", service.FullName(), m.Name())] = true
				}
			}
		}
		return true
	})
	return found
}

// controllerKey finds a stream's *http.ResponseController in its context.
type controllerKey struct{}

// boundBodies bounds the body of each single call. A stream's body has no end, so
// it is freed of the time limits, and its handler is given the means to cut it off.
func boundBodies(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch path := r.URL.Path; {
		case streams[path]:
			controller := http.NewResponseController(w)
			_, _ = controller.SetReadDeadline(time.Time{}), controller.SetWriteDeadline(time.Time{}) // If it is closed, the handler finds out.
			r = r.WithContext(context.WithValue(r.Context(), controllerKey{}, controller))
			whole := &wholeMessages{ResponseWriter: w}
			defer whole.release()
			w = whole
		case path == homewardv1connect.MarketServiceCreateMarketsProcedure:
			r = withBoundedBody(r, maxBatchBytes)
		default:
			r = withBoundedBody(r, maxSingleBytes)
		}
		next.ServeHTTP(w, r)
	})
}

// withBoundedBody copies r, because net/http looks at the original's body to
// decide whether the connection can be used again.
func withBoundedBody(r *http.Request, bound int) *http.Request {
	bounded := *r
	bounded.Body = &boundedReader{ReadCloser: r.Body, bound: bound}
	return &bounded
}

// maxDrainBytes is how much more of an oversized message is read and dropped.
// Closing a connection with bytes unread resets it, and a client that is still
// sending would then never see the error.
const maxDrainBytes = 16 << 20

// boundedReader fails with invalid_argument once it has read more than bound.
type boundedReader struct {
	io.ReadCloser
	read, bound int
}

func (b *boundedReader) Read(p []byte) (int, error) {
	n, err := b.ReadCloser.Read(p)
	if b.read += n; b.read > b.bound {
		_, _ = io.CopyN(io.Discard, b.ReadCloser, maxDrainBytes) // The answer is the same if this fails.
		return 0, invalid(errTooLarge(b.bound))
	}
	return n, err
}

func errTooLarge(bound int) error {
	return fmt.Errorf("the message is larger than %d KiB: send less in each", bound>>10)
}

// boundedGzip keeps a small message from inflating into a huge one.
type boundedGzip struct {
	boundedReader
	gzip gzip.Reader
}

func (g *boundedGzip) Reset(r io.Reader) error {
	g.boundedReader = boundedReader{ReadCloser: &g.gzip, bound: maxBatchBytes}
	return g.gzip.Reset(r)
}
