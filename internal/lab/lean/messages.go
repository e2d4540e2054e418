package lean

import (
	"fmt"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	v1 "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/api/homeward/v1/homewardv1connect"
	"github.com/kestrel-odds/homeward/client"
)

// messages are those of one single call.
type messages struct {
	procedure         string
	request, response proto.Message
}

// messagesOf returns the call that carries a request.
func messagesOf(request client.Request) messages {
	switch r := request.(type) {
	case client.Bet:
		bet := &v1.PlaceBetRequest{
			Market: r.Market, Account: r.Account, RequestId: r.RequestID, MarketVersion: r.MarketVersion,
			Bet: &v1.Bet{Selection: r.Selection, Side: r.Side, Price: r.Price, Stake: r.Stake},
		}
		if !r.NotAfter.IsZero() {
			bet.NotAfter = timestamppb.New(r.NotAfter)
		}
		return messages{homewardv1connect.BetServicePlaceBetProcedure, bet, new(v1.PlaceBetResponse)}
	case client.Cancel:
		cancel := &v1.CancelBetRequest{Market: r.Market, Account: r.Account, RequestId: r.RequestID, BetRequestId: r.BetRequestID}
		return messages{homewardv1connect.BetServiceCancelBetProcedure, cancel, new(v1.Receipt)}
	case client.Release:
		release := &v1.ReleaseBetRequest{Market: r.Market, Account: r.Account, RequestId: r.RequestID, BetRequestId: r.BetRequestID, Cause: r.Cause}
		if !r.All {
			release.Amount = new(r.Amount)
		}
		return messages{homewardv1connect.BetServiceReleaseBetProcedure, release, new(v1.Receipt)}
	case client.Payout:
		payout := &v1.PayOutRequest{Market: r.Market, Account: r.Account, RequestId: r.RequestID, Amount: r.Amount}
		return messages{homewardv1connect.MarketServicePayOutProcedure, payout, new(v1.Receipt)}
	case client.Resolve:
		return resolveOf(r)
	case client.StatusChange:
		change := &v1.SetMarketStatusRequest{Market: r.Market, RequestId: r.RequestID, Status: r.Status, MarketVersion: r.MarketVersion}
		return messages{homewardv1connect.MarketServiceSetMarketStatusProcedure, change, new(v1.SetMarketStatusResponse)}
	case client.Read:
		read := &v1.ReadMarketRequest{Market: r.Market, After: r.After, Limit: r.Limit, AllKinds: r.AllKinds}
		if r.Local {
			read.Consistency = v1.Consistency_CONSISTENCY_LOCAL
		}
		return messages{homewardv1connect.MarketServiceReadMarketProcedure, read, new(v1.ReadMarketResponse)}
	}
	return accountMessagesOf(request)
}

func resolveOf(r client.Resolve) messages {
	switch r.Kind {
	case v1.RecordKind_RECORD_KIND_ENTRY:
		resolve := &v1.ResolveEntryRequest{Account: r.Account, RequestId: r.RequestID}
		return messages{homewardv1connect.AccountServiceResolveEntryProcedure, resolve, new(v1.EntryReceipt)}
	case v1.RecordKind_RECORD_KIND_PAYOUT:
		resolve := &v1.ResolveRequest{Market: r.Market, Account: r.Account, RequestId: r.RequestID}
		return messages{homewardv1connect.MarketServiceResolvePayoutProcedure, resolve, new(v1.Receipt)}
	}
	resolve := &v1.ResolveBetRequest{Market: r.Market, Account: r.Account, RequestId: r.RequestID}
	return messages{homewardv1connect.BetServiceResolveBetProcedure, resolve, new(v1.ResolveBetResponse)}
}

func accountMessagesOf(request client.Request) messages {
	switch r := request.(type) {
	case client.Deposit:
		deposit := &v1.DepositRequest{Account: r.Account, RequestId: r.RequestID, Amount: r.Amount}
		return messages{homewardv1connect.AccountServiceDepositProcedure, deposit, new(v1.EntryReceipt)}
	case client.Withdrawal:
		withdrawal := &v1.WithdrawRequest{Account: r.Account, RequestId: r.RequestID, Amount: r.Amount}
		return messages{homewardv1connect.AccountServiceWithdrawProcedure, withdrawal, new(v1.EntryReceipt)}
	case client.AccountChange:
		change := &v1.SetAccountStatusRequest{Account: r.Account, RequestId: r.RequestID, Status: r.Status, AccountVersion: r.AccountVersion}
		return messages{homewardv1connect.AccountServiceSetAccountStatusProcedure, change, new(v1.EntryReceipt)}
	case client.LimitChange:
		change := &v1.SetAccountLimitRequest{Account: r.Account, RequestId: r.RequestID, Kind: r.Kind, Period: r.Period}
		if !r.Lift {
			change.Amount = new(r.Amount)
		}
		return messages{homewardv1connect.AccountServiceSetAccountLimitProcedure, change, new(v1.EntryReceipt)}
	case client.AccountRead:
		read := &v1.ReadAccountRequest{Account: r.Account, After: r.After, Limit: r.Limit}
		if r.Local {
			read.Consistency = v1.Consistency_CONSISTENCY_LOCAL
		}
		return messages{homewardv1connect.AccountServiceReadAccountProcedure, read, new(v1.ReadAccountResponse)}
	}
	panic(fmt.Sprintf("a load does not send %T as a single call", request))
}

type recordAnswer interface {
	GetRecord() *v1.Record
	GetDurableIn() []string
}

func (m messages) result() client.Result {
	switch answer := m.response.(type) {
	case recordAnswer:
		return client.Result{Receipt: client.Receipt{Record: answer.GetRecord(), DurableIn: answer.GetDurableIn()}}
	case *v1.EntryReceipt:
		return client.Result{Entry: client.EntryReceipt{Entry: answer.Entry, DurableIn: answer.DurableIn}}
	case *v1.ReadAccountResponse:
		return client.Result{Account: answer}
	}
	return client.Result{Reading: m.response.(*v1.ReadMarketResponse)}
}
