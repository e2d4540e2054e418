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
	v1 "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/internal/lab/stock"
)

// Format is how a call is spelt: GRPC or JSON.
type Format struct {
	headers []hpack.HeaderField
	encode  func(request proto.Message) ([]byte, error)
	// decode returns a *connect.Error only if the node sent one. Any other error leaves the call undecided.
	decode func(a *answer, response proto.Message) error
}

// The formats.
var (
	GRPC = Format{
		headers: []hpack.HeaderField{{Name: "content-type", Value: "application/grpc"}, {Name: "te", Value: "trailers"}},
		encode:  encodeGRPC,
		decode:  decodeGRPC,
	}
	JSON = Format{
		headers: []hpack.HeaderField{{Name: "content-type", Value: "application/json"}},
		encode:  encodeJSON,
		decode:  decodeJSON,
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
	// A request's buffer has room for a bet, and then for its answer.
	grpcRoom, jsonRoom = 160, 448
)

func encodeGRPC(request proto.Message) ([]byte, error) {
	body, err := codec.Binary{}.MarshalAppend(make([]byte, grpcPrefix, grpcRoom), request)
	if err != nil {
		return nil, err
	}
	binary.BigEndian.PutUint32(body[1:], uint32(len(body)-grpcPrefix))
	return body, nil
}

func decodeGRPC(a *answer, response proto.Message) error {
	code, err := strconv.ParseUint(a.grpcStatus, 10, 32)
	if err != nil {
		return fmt.Errorf("the answer was %s, with no gRPC status", a.status) // Perhaps from a proxy.
	}
	if code != 0 {
		return connect.NewError(connect.Code(code), errors.New(a.grpcMessage))
	}
	onePlainMessage := len(a.body) >= grpcPrefix && a.body[0] == 0 && int(binary.BigEndian.Uint32(a.body[1:])) == len(a.body)-grpcPrefix
	if !onePlainMessage {
		return errors.New("the answer is not one uncompressed gRPC message")
	}
	return codec.Binary{}.Unmarshal(a.body[grpcPrefix:], response)
}

func encodeJSON(request proto.Message) ([]byte, error) {
	if bet, ok := request.(*v1.PlaceBetRequest); ok {
		if body, ok := appendBet(make([]byte, 0, jsonRoom), bet); ok {
			return body, nil
		}
	}
	return stock.EncodeJSON(request)
}

func decodeJSON(a *answer, response proto.Message) error {
	if receipt, ok := response.(*v1.PlaceBetResponse); ok && a.status == statusOK && scanAnswer(a.body, receipt) {
		return nil
	}
	if last := lastRefusal.Load(); last != nil && last.status == a.status && last.body == string(a.body) {
		return last.err
	}
	status, err := strconv.Atoi(a.status)
	if err != nil {
		return fmt.Errorf("the answer's status is %q", a.status)
	}
	if err = stock.DecodeJSON(status, a.body, response); a.status != statusOK {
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
