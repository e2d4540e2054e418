package client

import (
	"errors"
	"fmt"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/genproto/googleapis/rpc/errdetails"

	v1 "github.com/kestrel-odds/homeward/api/homeward/v1"
)

// These errors mean that the call recorded nothing.
var (
	// ErrConflict means that the key, or a market's id, exists with other terms.
	ErrConflict = errors.New("already exists")
	// ErrInvalid means that the request is malformed.
	ErrInvalid = errors.New("invalid request")
	// ErrDenied means that the cluster does not accept the token for this call.
	ErrDenied = errors.New("access denied")
	// ErrNotFound means that there is no such record, market or account yet. It is never
	// final for a bet, which may still be on its way: only ResolveBet settles that.
	ErrNotFound = errors.New("not found")
	// ErrCursorRefused means that the feed cannot go on from a cursor: it is another
	// cluster's, or it names records that a salvage or a restore gave up.
	ErrCursorRefused = errors.New("the cursor is refused")
	// ErrBusy means that Options.MaxInFlight was reached, or that the cluster had no credit
	// for a write before its context ended. Under Options.NoResend a write does not wait for one.
	ErrBusy = errors.New("too many requests in flight: wait for some to finish")
	// ErrClosed means that the Client was closed.
	ErrClosed = errors.New("the client is closed")
)

// InDoubtError means that a write has no final answer, and may have committed.
//
// It hides its cause from errors.Is on purpose. Code that takes ErrDenied or a
// deadline to mean "nothing happened" must not mistake this error for either.
type InDoubtError struct {
	Key   Key
	Cause error // Why the client stopped trying.
	// MarketVersion is the version that a call of SetMarketStatus or AmendMarket named. A retry must repeat it.
	MarketVersion uint64
	// AccountVersion is the same for SetAccountStatus.
	AccountVersion uint64
}

func (e *InDoubtError) Error() string {
	if e.Key == (Key{}) {
		return fmt.Sprintf("the call is in doubt: some shards may have recorded it, and it is safe to repeat (%v)", e.Cause)
	}
	if e.Key == (Key{RequestID: e.Key.RequestID}) {
		return fmt.Sprintf("the call about halt %s is in doubt: some shards may have recorded it, so repeat it with the same id (%v)", e.Key.RequestID, e.Cause)
	}
	if e.Key.Market != "" && e.Key.RequestID == "" {
		return fmt.Sprintf("the creation of %s, and of any markets with it, is in doubt: it may have committed, and is safe to repeat (%v)", e.Key.Market, e.Cause)
	}
	return fmt.Sprintf("%v is in doubt: it may have committed, so resolve it or send it again with the same request id (%v)", e.Key, e.Cause)
}

// undecided is the end of one attempt that leaves the request's fate unknown.
type undecided struct {
	cause      error
	retryAfter time.Duration
}

func (u *undecided) Error() string { return u.cause.Error() }
func (u *undecided) Unwrap() error { return u.cause }

// maxHint bounds how long one node's hint can keep a request from both regions.
const maxHint = 5 * time.Second

// classify turns an attempt's error into one of the final errors, or *undecided.
// Whatever is not known to be final is undecided.
func classify(err error) error {
	failure, ok := errors.AsType[*connect.Error](err)
	if !ok {
		return &undecided{cause: err}
	}
	if final := finalError(failure.Code()); final != nil && connect.IsWireError(failure) {
		return fmt.Errorf("%w: %s", final, failure.Message())
	}
	u := &undecided{cause: err}
	for _, detail := range failure.Details() {
		value, _ := detail.Value() // A detail that cannot be read is no hint.
		if hint, ok := value.(*errdetails.RetryInfo); ok {
			u.retryAfter = min(hint.GetRetryDelay().AsDuration(), maxHint)
		}
	}
	return u
}

// classifyItem is classify for one item of a stream.
func classifyItem(e *v1.ItemError) error {
	code := connect.Code(e.Code)
	if code == connect.CodeFailedPrecondition { // A Read lacked AllKinds.
		code = connect.CodeInvalidArgument
	}
	if final := finalError(code); final != nil {
		return fmt.Errorf("%w: %s", final, e.Message)
	}
	return &undecided{
		cause:      connect.NewError(code, errors.New(e.Message)),
		retryAfter: min(e.RetryAfter.AsDuration(), maxHint),
	}
}

func finalError(code connect.Code) error {
	switch code {
	case connect.CodeAlreadyExists:
		return ErrConflict
	case connect.CodeInvalidArgument:
		return ErrInvalid
	case connect.CodeUnauthenticated, connect.CodePermissionDenied:
		return ErrDenied
	case connect.CodeNotFound:
		return ErrNotFound
	}
	return nil
}
