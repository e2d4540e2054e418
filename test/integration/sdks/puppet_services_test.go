package sdks

import (
	"context"
	"fmt"
	"strconv"
	"strings"
	"sync/atomic"

	"connectrpc.com/connect"

	v1 "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/api/homeward/v1/homewardv1connect"
)

// heavyRecord weighs as much as a page of a thousand real ones, and is far cheaper for a driver to print.
func heavyRecord(position int) *v1.Record {
	return &v1.Record{Market: "north.final", Outcome: v1.Outcome_OUTCOME_ACCEPTED, Position: uint64(position), Ref: strings.Repeat("x", 100<<10)}
}

// puppetMarkets accepts every change, and answers each read with a heavy page.
type puppetMarkets struct {
	homewardv1connect.UnimplementedMarketServiceHandler
}

func page() *v1.ReadMarketResponse {
	return &v1.ReadMarketResponse{Escrow: 1, Records: []*v1.Record{heavyRecord(1)}}
}

func (puppetMarkets) ReadMarket(context.Context, *connect.Request[v1.ReadMarketRequest]) (*connect.Response[v1.ReadMarketResponse], error) {
	return connect.NewResponse(page()), nil
}

func (puppetMarkets) ReadMarkets(_ context.Context, stream *connect.BidiStream[v1.ReadMarketsRequest, v1.ReadMarketsResponse]) error {
	for {
		batch, err := stream.Receive()
		if err != nil {
			return err
		}
		for _, item := range batch.Items {
			if err := stream.Send(&v1.ReadMarketsResponse{Answers: []*v1.ReadAnswer{{Tag: item.Tag, Reading: page()}}}); err != nil {
				return err
			}
		}
	}
}

func changed(change *v1.SetMarketStatusRequest) *v1.Record {
	return &v1.Record{Market: change.Market, RequestId: change.RequestId, Outcome: v1.Outcome_OUTCOME_ACCEPTED}
}

func (puppetMarkets) SetMarketStatus(_ context.Context, r *connect.Request[v1.SetMarketStatusRequest]) (*connect.Response[v1.SetMarketStatusResponse], error) {
	return connect.NewResponse(&v1.SetMarketStatusResponse{Record: changed(r.Msg)}), nil
}

func (puppetMarkets) SetMarketStatuses(_ context.Context, r *connect.Request[v1.SetMarketStatusesRequest]) (*connect.Response[v1.SetMarketStatusesResponse], error) {
	var answers []*v1.Answer
	for _, change := range r.Msg.Changes {
		answers = append(answers, &v1.Answer{Record: changed(change)})
	}
	return connect.NewResponse(&v1.SetMarketStatusesResponse{Answers: answers}), nil
}

func (puppetMarkets) ListMarkets(context.Context, *connect.Request[v1.ListMarketsRequest]) (*connect.Response[v1.ListMarketsResponse], error) {
	return connect.NewResponse(&v1.ListMarketsResponse{Markets: []*v1.Market{{Id: "north.final"}}}), nil
}

func (puppetMarkets) Halt(context.Context, *connect.Request[v1.HaltRequest]) (*connect.Response[v1.HaltResponse], error) {
	return connect.NewResponse(new(v1.HaltResponse)), nil
}

type puppetAccounts struct {
	homewardv1connect.UnimplementedAccountServiceHandler
}

func (puppetAccounts) SetAccountStatus(_ context.Context, r *connect.Request[v1.SetAccountStatusRequest]) (*connect.Response[v1.EntryReceipt], error) {
	return connect.NewResponse(&v1.EntryReceipt{Entry: &v1.Entry{Account: r.Msg.Account, RequestId: r.Msg.RequestId}}), nil
}

// puppetFeed has so many pages of one heavy record. A cursor is a position.
type puppetFeed struct {
	pages       int
	sent, ended atomic.Int32 // Pages, and streams.
}

func (f *puppetFeed) ReadFeed(_ context.Context, r *connect.Request[v1.ReadFeedRequest], out *connect.ServerStream[v1.ReadFeedResponse]) error {
	defer f.ended.Add(1)
	after, _ := strconv.Atoi(r.Msg.After) // None is the beginning.
	for position := after + 1; position <= f.pages; position++ {
		if err := out.Send(&v1.ReadFeedResponse{Records: []*v1.Record{heavyRecord(position)}, Cursor: strconv.Itoa(position)}); err != nil {
			return err
		}
		f.sent.Add(1)
	}
	return nil
}

// whole returns what a driver says of every record.
func (f *puppetFeed) whole() (records []string) {
	for position := range f.pages {
		records = append(records, fmt.Sprintf("record north.final// ACCEPTED %d 0", position+1))
	}
	return records
}
