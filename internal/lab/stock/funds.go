package stock

import (
	"context"
	"fmt"

	"connectrpc.com/connect"

	v1 "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/api/homeward/v1/homewardv1connect"
	"github.com/kestrel-odds/homeward/client"
)

// invokeForFunds is invoke for payouts, and for requests to an account.
func invokeForFunds(ctx context.Context, stub Stub, request client.Request) client.Result {
	switch r := request.(type) {
	case client.Deposit:
		deposit := &v1.DepositRequest{Account: r.Account, RequestId: r.RequestID, Amount: r.Amount}
		var answer v1.DepositResponse
		return entry(&answer, stub.Invoke(ctx, homewardv1connect.AccountServiceDepositProcedure, deposit, &answer))
	case client.Withdrawal:
		withdrawal := &v1.WithdrawRequest{Account: r.Account, RequestId: r.RequestID, Amount: r.Amount}
		var answer v1.WithdrawResponse
		return entry(&answer, stub.Invoke(ctx, homewardv1connect.AccountServiceWithdrawProcedure, withdrawal, &answer))
	case client.AccountChange:
		change := &v1.SetAccountStatusRequest{Account: r.Account, RequestId: r.RequestID, Status: r.Status, AccountVersion: r.AccountVersion}
		var answer v1.SetAccountStatusResponse
		return entry(&answer, stub.Invoke(ctx, homewardv1connect.AccountServiceSetAccountStatusProcedure, change, &answer))
	case client.Payout:
		payout := &v1.PayOutRequest{Market: r.Market, Account: r.Account, RequestId: r.RequestID, Amount: r.Amount}
		var answer v1.PayOutResponse
		return receipt(&answer, stub.Invoke(ctx, homewardv1connect.MarketServicePayOutProcedure, payout, &answer))
	case client.Resolve:
		if r.Kind == client.PayoutKey {
			resolve := &v1.ResolvePayoutRequest{Market: r.Market, Account: r.Account, RequestId: r.RequestID}
			var answer v1.ResolvePayoutResponse
			return receipt(&answer, stub.Invoke(ctx, homewardv1connect.MarketServiceResolvePayoutProcedure, resolve, &answer))
		}
		resolve := &v1.ResolveEntryRequest{Account: r.Account, RequestId: r.RequestID}
		var answer v1.ResolveEntryResponse
		return entry(&answer, stub.Invoke(ctx, homewardv1connect.AccountServiceResolveEntryProcedure, resolve, &answer))
	case client.AccountRead:
		read := &v1.ReadAccountRequest{Account: r.Account, After: r.After, Limit: r.Limit}
		if r.Local {
			read.Consistency = v1.Consistency_CONSISTENCY_LOCAL
		}
		var answer v1.ReadAccountResponse
		err := stub.Invoke(ctx, homewardv1connect.AccountServiceReadAccountProcedure, read, &answer)
		return client.Result{Account: &answer, Err: err}
	}
	return client.Result{Err: connect.NewError(connect.CodeInvalidArgument, fmt.Errorf("a load does not send %T", request))}
}

type entryAnswer interface {
	GetEntry() *v1.Entry
	GetDurableIn() []string
}

func entry(answer entryAnswer, err error) client.Result {
	return client.Result{Entry: client.EntryReceipt{Entry: answer.GetEntry(), DurableIn: answer.GetDurableIn()}, Err: err}
}
