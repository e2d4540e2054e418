package gateway

import (
	"cmp"
	"context"
	"time"

	"connectrpc.com/connect"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/api/homeward/v1/homewardv1connect"
	"github.com/kestrel-odds/homeward/internal/core/ledger"
	"github.com/kestrel-odds/homeward/internal/core/shard"
)

// singles holds, by path, each method that makes one request of a shard and returns its answer.
var singles = map[string]*single{
	homewardv1connect.BetServicePlaceBetProcedure: singleOf(ledger.Place,
		func(r *ledger.Request, m *pb.PlaceBetRequest) error { return decodePlace(r, m) },
		func(a *shard.Answer) *pb.PlaceBetResponse {
			return &pb.PlaceBetResponse{Record: encodeRecord(&a.Record), DurableIn: siteNames[a.DurableIn]}
		}),
	homewardv1connect.BetServiceResolveBetProcedure: singleOf(ledger.Resolve,
		func(r *ledger.Request, m *pb.ResolveBetRequest) error {
			return decodeLookup(r, ledger.Resolve, ledger.Place, m)
		},
		func(a *shard.Answer) *pb.ResolveBetResponse {
			return &pb.ResolveBetResponse{Record: encodeRecord(&a.Record), DurableIn: siteNames[a.DurableIn]}
		}),
	homewardv1connect.BetServiceGetBetProcedure: singleOf(ledger.Get,
		func(r *ledger.Request, m *pb.GetBetRequest) error {
			of, badKind := opOfKind(m.Kind)
			err := cmp.Or(badKind, decodeLookup(r, ledger.Get, of, m))
			r.Local = true // See needsOwner.
			return err
		},
		func(a *shard.Answer) *pb.GetBetResponse { return &pb.GetBetResponse{Record: encodeRecord(&a.Record)} }),
	homewardv1connect.MarketServiceReadMarketProcedure: singleOf(ledger.Read,
		func(r *ledger.Request, m *pb.ReadMarketRequest) error { return decodeRead(r, m) },
		func(a *shard.Answer) *pb.ReadMarketResponse { return encodeReading(a.Reading) }),

	homewardv1connect.BetServiceCancelBetProcedure: singleOf(ledger.Cancel,
		func(r *ledger.Request, m *pb.CancelBetRequest) error { return decodeCancel(r, m) }, encodeReceipt),
	homewardv1connect.BetServiceReleaseBetProcedure: singleOf(ledger.Release,
		func(r *ledger.Request, m *pb.ReleaseBetRequest) error { return decodeRelease(r, m, m.Amount) }, encodeReceipt),
	homewardv1connect.MarketServicePayOutProcedure: singleOf(ledger.PayOut,
		func(r *ledger.Request, m *pb.PayOutRequest) error { return decodePayout(r, m) }, encodeReceipt),

	homewardv1connect.BetServiceResolveCancelProcedure:       resolverOf(ledger.Cancel),
	homewardv1connect.BetServiceResolveReleaseProcedure:      resolverOf(ledger.Release),
	homewardv1connect.MarketServiceResolvePayoutProcedure:    resolverOf(ledger.PayOut),
	homewardv1connect.MarketServiceResolveAmendmentProcedure: resolverOf(ledger.Amend),

	homewardv1connect.AccountServiceDepositProcedure: singleOf(ledger.Deposit,
		func(r *ledger.Request, m *pb.DepositRequest) error { return decodeCash(r, ledger.Deposit, m, m.Amount) }, encodeEntryReceipt),
	homewardv1connect.AccountServiceWithdrawProcedure: singleOf(ledger.Withdraw,
		func(r *ledger.Request, m *pb.WithdrawRequest) error {
			return decodeCash(r, ledger.Withdraw, m, m.Amount)
		}, encodeEntryReceipt),
	homewardv1connect.AccountServiceSetAccountStatusProcedure: singleOf(ledger.SetAccountStatus,
		func(r *ledger.Request, m *pb.SetAccountStatusRequest) error { return decodeAccountChange(r, m) }, encodeEntryReceipt),
	homewardv1connect.AccountServiceResolveEntryProcedure: singleOf(ledger.Resolve,
		func(r *ledger.Request, m *pb.ResolveEntryRequest) error {
			return decodeEntryLookup(r, ledger.Resolve, m)
		}, encodeEntryReceipt),
	homewardv1connect.AccountServiceGetEntryProcedure: singleOf(ledger.Get,
		func(r *ledger.Request, m *pb.GetEntryRequest) error { return decodeEntryLookup(r, ledger.Get, m) },
		func(a *shard.Answer) *pb.GetEntryResponse { return &pb.GetEntryResponse{Entry: encodeEntry(&a.Record)} }),
	homewardv1connect.AccountServiceReadAccountProcedure: singleOf(ledger.Read,
		func(r *ledger.Request, m *pb.ReadAccountRequest) error { return decodeAccountRead(r, m) },
		func(a *shard.Answer) *pb.ReadAccountResponse { return encodeAccount(a.Reading) }),
}

// single is all that differs between those methods.
type single struct {
	op         ledger.Op
	newMessage func() any
	decode     func(r *ledger.Request, message any) error
	encode     func(*shard.Answer) any
}

func singleOf[Req, Res any](op ledger.Op, decode func(*ledger.Request, *Req) error, encode func(*shard.Answer) *Res) *single {
	return &single{
		op:         op,
		newMessage: func() any { return new(Req) },
		decode:     func(r *ledger.Request, message any) error { return decode(r, message.(*Req)) },
		encode:     func(a *shard.Answer) any { return encode(a) },
	}
}

// needsOwner reports whether a request that failed must now go to the owner. A lookup asks a nearby
// replica first, since a record never changes. But that replica may lag.
func needsOwner(r *ledger.Request, code connect.Code) bool {
	askedNearby := r.Op == ledger.Get && r.Local
	return askedNearby && (code == connect.CodeNotFound || code == connect.CodeUnavailable)
}

// serveSingle is Connect's handler for each of singles.
func serveSingle[Res, Req any](ctx context.Context, s *Server, req *connect.Request[Req]) (_ *connect.Response[Res], err error) {
	method, start := singles[req.Spec().Procedure], time.Now()
	defer s.metrics.observeCall(method.op, start, &err)
	var r ledger.Request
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
	return connect.NewResponse(method.encode(a).(*Res)), nil
}
