package gateway

import (
	"cmp"
	"errors"
	"strconv"
	"strings"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/genproto/googleapis/rpc/errdetails"
	"google.golang.org/protobuf/types/known/durationpb"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/internal/core/call"
	"github.com/kestrel-odds/homeward/internal/core/schema"
	"github.com/kestrel-odds/homeward/internal/server/gateway/convert"
)

// failure is why a request got no record, whether on a call or on a stream. The
// zero value is success.
type failure struct {
	code       connect.Code
	detail     string
	retryAfter time.Duration // Set if and only if the request is undecided.
}

// defaultRetryAfter is about how long a full queue needs to make room.
const defaultRetryAfter = 100 * time.Millisecond

// The gateway's own refusals.
var (
	memoryFull      = undecided(connect.CodeResourceExhausted, "this token has too much in flight or unread on this node: send it again, in either region", 0)
	messageTooSlow  = undecided(connect.CodeUnavailable, "a message took too long to arrive: send whatever has no answer again", 0)
	messageCutShort = undecided(connect.CodeUnavailable, "the request ended in the middle of a message: send whatever has no answer again", 0)
	shuttingDown    = undecided(connect.CodeUnavailable, "this node is shutting down: send whatever has no answer to another", 0)
)

func undecided(code connect.Code, detail string, retryAfter time.Duration) failure {
	if retryAfter <= 0 {
		retryAfter = defaultRetryAfter
	}
	return failure{code: code, detail: detail, retryAfter: retryAfter}
}

func malformed(err error) failure {
	return failure{code: connect.CodeInvalidArgument, detail: strings.Clone(convert.Truncate(err.Error(), convert.MaxDetailBytes))}
}

func invalid(err error) error { return malformed(err).err() }

// failureOf converts the node's answer. An unknown code is reported as undecided,
// which is always safe: the client sends the request again.
func failureOf(a *call.Answer) failure {
	switch a.Code {
	case call.OK:
		return failure{}
	case call.NotFound:
		return failure{code: connect.CodeNotFound, detail: cmp.Or(a.Detail, "there is no such record yet")}
	case call.Conflict:
		return failure{code: connect.CodeAlreadyExists, detail: cmp.Or(a.Detail, "the key was used with other terms: repeat those, or use a new request id")}
	case call.OtherKind:
		return failure{code: connect.CodeFailedPrecondition, detail: a.Detail}
	case call.Overloaded:
		return undecided(connect.CodeResourceExhausted, cmp.Or(a.Detail, "a queue was full: send it again, in either region"), a.RetryAfter)
	default:
		return undecided(connect.CodeUnavailable, cmp.Or(a.Detail, "no owner could be reached: send it again, in either region"), a.RetryAfter)
	}
}

func (f failure) failed() bool { return f.code != 0 }

// err returns the failure as a call's error, or nil. The retry delay goes in a
// RetryInfo detail for programs, in a pushback for gRPC's libraries, and in Retry-After for plain HTTP.
func (f failure) err() error {
	if !f.failed() {
		return nil
	}
	err := connect.NewError(f.code, errors.New(convert.Truncate(f.detail, convert.MaxDetailBytes)))
	if f.retryAfter == 0 {
		return err
	}
	err.Meta().Set("Retry-After", roundUp(f.retryAfter, time.Second))
	err.Meta().Set(pushbackTrailer, roundUp(f.retryAfter, time.Millisecond))
	if hint, hintErr := connect.NewErrorDetail(&errdetails.RetryInfo{RetryDelay: durationpb.New(f.retryAfter)}); hintErr == nil {
		err.AddDetail(hint)
	}
	return err
}

func roundUp(d, unit time.Duration) string { return strconv.Itoa(int((d + unit - 1) / unit)) }

// errorMessage holds an item's error and its hint, so that a refusal allocates nothing.
type errorMessage struct {
	error      pb.ItemError
	retryAfter durationpb.Duration
}

func (m *errorMessage) encode(f failure, key schema.Key) *pb.ItemError {
	m.error = pb.ItemError{
		Code:      pb.ErrorCode(f.code),
		Message:   convert.Truncate(f.detail, convert.MaxDetailBytes),
		Market:    convert.Truncate(key.Market, convert.MaxEchoBytes),
		Account:   convert.Truncate(key.Account, convert.MaxEchoBytes),
		RequestId: convert.Truncate(key.RequestID, convert.MaxEchoBytes),
		Kind:      pb.RecordKind(key.Tagged),
	}
	if f.retryAfter != 0 {
		m.retryAfter = durationpb.Duration{Seconds: int64(f.retryAfter / time.Second), Nanos: int32(f.retryAfter % time.Second)}
		m.error.RetryAfter = &m.retryAfter
	}
	return &m.error
}
