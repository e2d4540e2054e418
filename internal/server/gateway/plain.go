package gateway

import (
	"encoding/binary"
	"net/http"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	"github.com/kestrel-odds/homeward/internal/server/gateway/convert"
	"github.com/kestrel-odds/homeward/internal/transport/h2"
)

// plainCall is what the headers of a single call say, in the plainest use of gRPC's protocol or
// Connect's: a POST of one message, not compressed. That is all that a directCall speaks.
type plainCall struct {
	format                     *format
	timeout, patience          time.Duration // Zero if there is none.
	authorization, traceparent string
	headerBytes                int
}

// cost is what the call is charged.
func (c *plainCall) cost() int64 { return directCost + int64(c.headerBytes) }

const maxPlainHeaderBytes = 4 << 10

// readPlainCall reports whether a request is a plain call. It is not if it has any header of
// the two protocols that is not known here, or if it repeats one that counts.
func readPlainCall(head *h2.Head) (c plainCall, ok bool) {
	var contentType, grpcTimeout, connectTimeout, patience string
	c.headerBytes = len(head.Authority)
	for _, field := range head.Fields {
		c.headerBytes += int(field.Size())
		switch name, value := field.Name, field.Value; name {
		case "authorization":
			ok = setOnce(&c.authorization, value)
		case "traceparent":
			ok = setOnce(&c.traceparent, value)
		case "content-type":
			ok = setOnce(&contentType, value)
		case "grpc-timeout":
			ok = setOnce(&grpcTimeout, value)
		case "connect-timeout-ms":
			ok = setOnce(&connectTimeout, value)
		case "homeward-patience-ms":
			ok = setOnce(&patience, value)
		case "connect-protocol-version":
			ok = value == "1"
		case "content-encoding", "grpc-encoding":
			ok = value == "identity"
		case "content-length", "grpc-accept-encoding", "grpc-previous-rpc-attempts", "grpc-tags-bin", "grpc-trace-bin":
			ok = true
		default:
			ok = !strings.HasPrefix(name, "grpc-") && !strings.HasPrefix(name, "connect-") && !strings.HasPrefix(name, "content-")
		}
		if !ok {
			return c, false
		}
	}

	c.format, c.patience = formats[mediaType(contentType, callTypes)], plainTimeout(patience, time.Millisecond)
	switch {
	case head.Method != http.MethodPost, c.format == nil, c.headerBytes > maxPlainHeaderBytes:
		return c, false
	case grpcTimeout == "" && connectTimeout == "":
		return c, true
	case c.format.grpc && connectTimeout == "":
		c.timeout = plainTimeout(grpcTimeout[:len(grpcTimeout)-1], grpcUnits[grpcTimeout[len(grpcTimeout)-1]])
	case !c.format.grpc && grpcTimeout == "":
		c.timeout = plainTimeout(connectTimeout, time.Millisecond)
	}
	return c, c.timeout >= time.Millisecond // Connect submits nothing whose time has run out already.
}

func setOnce(to *string, value string) bool {
	first := *to == ""
	*to = value
	return first && value != ""
}

// grpcUnits leaves out hours, eight digits of which would overflow.
var grpcUnits = [256]time.Duration{'n': time.Nanosecond, 'u': time.Microsecond, 'm': time.Millisecond, 'S': time.Second, 'M': time.Minute}

// plainTimeout returns zero unless there are from one to eight digits, which both protocols allow.
func plainTimeout(digits string, unit time.Duration) time.Duration {
	n, err := strconv.ParseUint(digits, 10, 32)
	if err != nil || len(digits) > 8 {
		return 0
	}
	return time.Duration(n) * unit
}

// format is a protocol and a codec.
type format struct {
	grpc  bool
	codec messageCodec
	// header is that of a success, as Connect writes it.
	header []h2.Field
	// example tells Connect's ErrorWriter the protocol.
	example *http.Request

	lastRefusals [61]atomic.Pointer[writtenRefusal] // By a hash of the pushback.
}

type messageCodec interface {
	MarshalAppend([]byte, any) ([]byte, error)
	Unmarshal([]byte, any) error
}

// formats are found by their media types.
var formats = func() map[string]*format {
	all := map[string]*format{}
	for media, codec := range map[string]messageCodec{
		"application/json": convert.JSONCodec{}, "application/proto": convert.BinaryCodec{},
		"application/grpc": convert.BinaryCodec{}, "application/grpc+proto": convert.BinaryCodec{},
	} {
		f := &format{grpc: strings.HasPrefix(media, "application/grpc"), codec: codec}
		accepts := "accept-encoding"
		if f.grpc {
			accepts = "grpc-accept-encoding"
		}
		f.header = []h2.Field{{Name: ":status", Value: "200"}, {Name: "content-type", Value: media}, {Name: accepts, Value: "gzip"}}
		f.example = &http.Request{Method: http.MethodPost, Header: http.Header{"Content-Type": {media}}}
		all[media] = f
	}
	return all
}()

// read reports whether a body is exactly one plain message, and decodes it.
func (f *format) read(body []byte, message any) bool {
	if f.grpc {
		if len(body) < prefixBytes || body[0] != 0 || messageSize(body) != len(body)-prefixBytes {
			return false
		}
		body = body[prefixBytes:]
	}
	return f.codec.Unmarshal(body, message) == nil
}

// write fills an empty response, or else leaves it empty.
func (f *format) write(r *h2.Response, message any) error {
	body := r.Body
	if f.grpc {
		body = append(body, make([]byte, prefixBytes)...)
	}
	body, err := f.codec.MarshalAppend(body, message)
	if err != nil {
		return connect.NewError(connect.CodeInternal, err)
	}
	r.Header, r.Body = append(r.Header, f.header...), body
	if f.grpc {
		binary.BigEndian.PutUint32(body[1:], uint32(len(body)-prefixBytes))
		r.Trailer = append(r.Trailer, h2.Field{Name: "grpc-status", Value: "0"})
	} else {
		setLength(r)
	}
	return nil
}

func setLength(r *h2.Response) {
	r.Header = append(r.Header, h2.Field{Name: "content-length", Value: strconv.Itoa(len(r.Body))})
}

// writeError has Connect fill an empty response. For gRPC that is headers alone: see frameAsTrailersOnly.
func (f *format) writeError(r *h2.Response, errors *connect.ErrorWriter, err error) {
	w := &errorRecorder{header: http.Header{}, body: r.Body}
	_ = errors.Write(w, f.example, err) // A recorder does not fail.
	delete(w.header, "Trailer")
	r.Header, r.Body = append(r.Header, h2.Field{Name: ":status", Value: strconv.Itoa(w.status)}), w.body
	for name, values := range w.header {
		r.Header = h2.AppendFields(r.Header, name, values)
	}
	if !f.grpc {
		setLength(r)
	}
}

// writtenRefusal is an undecided failure, as writeError wrote it.
type writtenRefusal struct {
	why      failure
	err      error
	response h2.Response
}

// writeRefusal is writeError for an undecided call, and returns its error. Connect takes longer over an error than the node
// over a bet, so refusing would deepen an overload. But nearly every refusal is then the same as a recent one, which is copied.
func (f *format) writeRefusal(r *h2.Response, errors *connect.ErrorWriter, why failure) error {
	slot := &f.lastRefusals[why.retryAfter%time.Duration(len(f.lastRefusals))]
	last := slot.Load()
	if last == nil || last.why != why {
		last = &writtenRefusal{why: why, err: why.err()}
		f.writeError(&last.response, errors, last.err)
		slot.Store(last)
	}
	r.Header, r.Body = append(r.Header, last.response.Header...), append(r.Body, last.response.Body...)
	return last.err
}

type errorRecorder struct {
	status int
	header http.Header
	body   []byte
}

func (w *errorRecorder) Header() http.Header    { return w.header }
func (w *errorRecorder) WriteHeader(status int) { w.status = status }

func (w *errorRecorder) Write(b []byte) (int, error) {
	w.body = append(w.body, b...)
	return len(b), nil
}
