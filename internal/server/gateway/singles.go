package gateway

import (
	"context"
	"sync"
	"time"

	"connectrpc.com/connect"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/api/homeward/v1/homewardv1connect"
	"github.com/kestrel-odds/homeward/internal/core/call"
	"github.com/kestrel-odds/homeward/internal/core/schema"
	"github.com/kestrel-odds/homeward/internal/server/gateway/convert"
)

// singles holds, by path, each method that makes one request of a shard and returns its answer.
var singles = map[string]*single{
	homewardv1connect.BetServicePlaceBetProcedure: singleOf(schema.Place,
		func(r *schema.Request, m *pb.PlaceBetRequest) error { return convert.DecodePlace(r, m) },
		func(a *call.Answer) *pb.PlaceBetResponse { return new(placedBet).encode(a) }),
	homewardv1connect.BetServiceResolveBetProcedure: singleOf(schema.Resolve,
		func(r *schema.Request, m *pb.ResolveBetRequest) error {
			return convert.DecodeLookup(r, schema.Resolve, schema.Place, m)
		},
		func(a *call.Answer) *pb.ResolveBetResponse {
			return &pb.ResolveBetResponse{Record: convert.EncodeRecord(a.Record.Unpack()), DurableIn: convert.SiteNames[a.DurableIn]}
		}),
	homewardv1connect.BetServiceGetBetProcedure: singleOf(schema.Get, convert.DecodeGet, convert.EncodeGot),
	homewardv1connect.MarketServiceReadMarketProcedure: singleOf(schema.Read,
		func(r *schema.Request, m *pb.ReadMarketRequest) error { return convert.DecodeRead(r, m) },
		func(a *call.Answer) *pb.ReadMarketResponse { return convert.EncodeReading(a.Reading) }),

	homewardv1connect.BetServiceCancelBetProcedure: singleOf(schema.Cancel,
		func(r *schema.Request, m *pb.CancelBetRequest) error { return convert.DecodeCancel(r, m) }, convert.EncodeReceipt),
	homewardv1connect.BetServiceReleaseBetProcedure: singleOf(schema.Release,
		func(r *schema.Request, m *pb.ReleaseBetRequest) error { return convert.DecodeRelease(r, m, m.Amount) }, convert.EncodeReceipt),
	homewardv1connect.MarketServicePayOutProcedure: singleOf(schema.PayOut,
		func(r *schema.Request, m *pb.PayOutRequest) error { return convert.DecodePayout(r, m) }, convert.EncodeReceipt),
	homewardv1connect.MarketServiceReversePayoutProcedure: singleOf(schema.ReversePayout,
		func(r *schema.Request, m *pb.ReversePayoutRequest) error { return convert.DecodeReversal(r, m) }, convert.EncodeReceipt),

	homewardv1connect.BetServiceResolveCancelProcedure:       resolverOf(schema.Cancel),
	homewardv1connect.BetServiceResolveReleaseProcedure:      resolverOf(schema.Release),
	homewardv1connect.MarketServiceResolvePayoutProcedure:    resolverOf(schema.PayOut),
	homewardv1connect.MarketServiceResolveReversalProcedure:  resolverOf(schema.ReversePayout),
	homewardv1connect.MarketServiceResolveAmendmentProcedure: resolverOf(schema.Amend),

	homewardv1connect.AccountServiceDepositProcedure: singleOf(schema.Deposit,
		func(r *schema.Request, m *pb.DepositRequest) error {
			return convert.DecodeCash(r, schema.Deposit, m, m.Amount)
		}, convert.EncodeEntryReceipt),
	homewardv1connect.AccountServiceWithdrawProcedure: singleOf(schema.Withdraw,
		func(r *schema.Request, m *pb.WithdrawRequest) error {
			return convert.DecodeCash(r, schema.Withdraw, m, m.Amount)
		}, convert.EncodeEntryReceipt),
	homewardv1connect.AccountServiceSetAccountStatusProcedure: singleOf(schema.SetAccountStatus,
		func(r *schema.Request, m *pb.SetAccountStatusRequest) error { return convert.DecodeAccountChange(r, m) }, convert.EncodeEntryReceipt),
	homewardv1connect.AccountServiceSetAccountLimitProcedure: singleOf(schema.SetAccountLimit,
		func(r *schema.Request, m *pb.SetAccountLimitRequest) error {
			return convert.DecodeLimit(r, m, m.Kind, m.Period, m.Amount)
		}, convert.EncodeEntryReceipt),
	homewardv1connect.AccountServiceResolveEntryProcedure: singleOf(schema.Resolve,
		func(r *schema.Request, m *pb.ResolveEntryRequest) error {
			return convert.DecodeEntryLookup(r, schema.Resolve, m)
		}, convert.EncodeEntryReceipt),
	homewardv1connect.AccountServiceGetEntryProcedure: singleOf(schema.Get,
		func(r *schema.Request, m *pb.GetEntryRequest) error {
			return convert.DecodeEntryLookup(r, schema.Get, m)
		},
		func(a *call.Answer) *pb.GetEntryResponse {
			return &pb.GetEntryResponse{Entry: convert.EncodeEntry(a.Record.Unpack())}
		}),
	homewardv1connect.AccountServiceReadAccountProcedure: singleOf(schema.Read,
		func(r *schema.Request, m *pb.ReadAccountRequest) error { return convert.DecodeAccountRead(r, m) },
		func(a *call.Answer) *pb.ReadAccountResponse { return convert.EncodeAccount(a.Reading) }),
}

// single is all that differs between those methods.
type single struct {
	op     schema.Op
	read   func(r *schema.Request, f *format, body []byte) bool // Whether that is one valid message.
	decode func(r *schema.Request, message any) error
	encode func(*call.Answer) any
}

func singleOf[Req, Res any](op schema.Op, decode func(*schema.Request, *Req) error, encode func(*call.Answer) *Res) *single {
	messages := sync.Pool{New: func() any { return new(Req) }}
	return &single{
		op: op,
		read: func(r *schema.Request, f *format, body []byte) bool {
			message := messages.Get().(*Req)
			reusable := convert.Reuse(message)
			ok := f.read(body, reusable) && decode(r, message) == nil
			reusable.Release()
			*message = *new(Req)
			messages.Put(message)
			return ok
		},
		decode: func(r *schema.Request, message any) error { return decode(r, message.(*Req)) },
		encode: func(a *call.Answer) any { return encode(a) },
	}
}

// needsOwner reports whether a request that failed must now go to the owner. A lookup asks a nearby
// replica first, since a record never changes. But that replica may lag.
func needsOwner(r *schema.Request, code connect.Code) bool {
	askedNearby := r.Op == schema.Get && r.Local
	return askedNearby && (code == connect.CodeNotFound || code == connect.CodeUnavailable)
}

// serveSingle is Connect's handler for each of singles.
func serveSingle[Res, Req any](ctx context.Context, s *Server, req *connect.Request[Req]) (_ *connect.Response[Res], err error) {
	method, start := singles[req.Spec().Procedure], time.Now()
	defer s.metrics.observeCall(method.op, start, &err)
	var r schema.Request
	if err := method.decode(&r, req.Msg); err != nil {
		return nil, invalid(err)
	}
	s.usage.singles.Add(1)
	defer s.usage.singles.Add(-1)
	a, err := s.ask(ctx, r)
	if needsOwner(&r, connect.CodeOf(err)) {
		r.Local = false
		a, err = s.ask(ctx, r)
	}
	exchangeOf(ctx).traceCall(&r, start, a, err)
	if err != nil {
		return nil, err
	}
	s.metrics.countRejections(r.Op, a.Record.Reason(), 1)
	return connect.NewResponse(method.encode(a).(*Res)), nil
}
