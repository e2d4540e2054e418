package lean

import (
	"encoding/binary"
	"errors"
	"fmt"
	"strconv"
	"sync/atomic"

	"connectrpc.com/connect"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/protobuf/proto"

	"github.com/kestrel-odds/homeward/api/codec"
	"github.com/kestrel-odds/homeward/internal/lab/history"
)

// format is how a call is spelt.
type format struct {
	headers []hpack.HeaderField
	encode  func(b []byte, request proto.Message) []byte
	// decode returns a *connect.Error only if the node sent one. Any other error leaves the call undecided.
	decode func(a *answer, response proto.Message) error

	// These are short cuts for bets. They return false for any but the usual form, and scanBet may then have filled part of the entry.
	appendBet func([]byte, *Request) (_ []byte, ok bool)
	scanBet   func(*answer, *history.Entry) (ok bool)
}

var (
	grpcFormat = format{
		headers:   []hpack.HeaderField{{Name: "content-type", Value: "application/grpc"}, {Name: "te", Value: "trailers"}},
		encode:    encodeGRPC,
		decode:    decodeGRPC,
		appendBet: appendGRPCBet,
		scanBet:   scanGRPCBet,
	}
	jsonFormat = format{
		headers:   []hpack.HeaderField{{Name: "content-type", Value: "application/json"}},
		encode:    encodeJSON,
		decode:    decodeJSON,
		appendBet: appendJSONBet,
		scanBet:   scanJSONBet,
	}
)

// answer is what a node sent on one stream.
type answer struct {
	status, pushback        string
	grpcStatus, grpcMessage string
	body                    []byte
}

const (
	statusOK = "200"
	// A gRPC message follows a byte that says whether it is compressed, and its length.
	grpcPrefix = 5
)

// encodeGRPC and encodeJSON append to an empty buffer. Only a name that is not UTF-8 can fail, and
// its request then goes with no message, which the node refuses as it would have the name.
func encodeGRPC(b []byte, request proto.Message) []byte {
	b = append(b, make([]byte, grpcPrefix)...)
	body, err := codec.Binary{}.MarshalAppend(b, request)
	if err != nil {
		return b
	}
	binary.BigEndian.PutUint32(body[1:], uint32(len(body)-grpcPrefix))
	return body
}

func decodeGRPC(a *answer, response proto.Message) error {
	code, err := strconv.ParseUint(a.grpcStatus, 10, 32)
	if err != nil {
		return fmt.Errorf("the answer was %s, with no gRPC status", a.status) // Perhaps from a proxy.
	}
	if code != 0 {
		return connect.NewError(connect.Code(code), errors.New(a.grpcMessage))
	}
	if !onePlainMessage(a.body) {
		return errors.New("the answer is not one uncompressed gRPC message")
	}
	return codec.Binary{}.Unmarshal(a.body[grpcPrefix:], response)
}

func onePlainMessage(body []byte) bool {
	return len(body) >= grpcPrefix && body[0] == 0 && int(binary.BigEndian.Uint32(body[1:])) == len(body)-grpcPrefix
}

func appendGRPCBet(b []byte, r *Request) (_ []byte, ok bool) {
	b = appendBetFields(append(b, make([]byte, grpcPrefix)...), r)
	binary.BigEndian.PutUint32(b[1:], uint32(len(b)-grpcPrefix))
	return b, true
}

func scanGRPCBet(a *answer, e *history.Entry) bool {
	return a.grpcStatus == "0" && onePlainMessage(a.body) && scanItemAnswer(a.body[grpcPrefix:], e)
}

func encodeJSON(b []byte, request proto.Message) []byte {
	body, err := marshalJSON(request)
	if err != nil {
		return append(b, "{}"...)
	}
	return body
}

func decodeJSON(a *answer, response proto.Message) error {
	if last := lastRefusal.Load(); last != nil && last.status == a.status && last.body == string(a.body) {
		return last.err
	}
	status, err := strconv.Atoi(a.status)
	if err != nil {
		return fmt.Errorf("the answer's status is %q", a.status)
	}
	if err = unmarshalAnswer(status, a.body, response); a.status != statusOK {
		lastRefusal.Store(&refusal{a.status, string(a.body), err})
	}
	return err
}

// lastRefusal spares most refusals from being decoded: in an overload they are all the same.
var lastRefusal atomic.Pointer[refusal]

type refusal struct {
	status, body string
	err          error
}
