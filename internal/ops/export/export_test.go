package export

import (
	"context"
	"iter"
	"strconv"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/client"
)

var noon = timestamppb.New(time.Date(2030, 6, 1, 12, 0, 0, 250_000, time.UTC))

var records = []*client.Record{
	{Market: "north.a", Position: 1, Kind: client.KindChange, Epoch: 1, Outcome: client.Accepted, DecidedAt: noon, Status: client.Open, Version: 1, Rules: &pb.Rules{Selections: 3, MaxStake: 500}, AskedBy: "desk"},
	{Market: "north.a", Position: 2, Kind: client.KindBet, Epoch: 1, Account: "ana", RequestId: "r1", Outcome: client.Accepted, DecidedAt: noon, Liability: 15, Bet: &pb.Bet{Selection: 2, Side: client.Lay, Price: 250, Stake: 10}},
	{Market: "north.a", Position: 3, Kind: client.KindBet, Epoch: 2, Account: "bo", RequestId: "r2", Outcome: client.Rejected, Reason: pb.Reason_REASON_TOO_LATE, DecidedAt: noon, Bet: &pb.Bet{Selection: 1, Side: client.Back, Price: 101, Stake: 7}, Ref: "acca:1", NotAfter: noon},
	{Market: "north.a", Position: 4, Kind: client.KindBet, Epoch: 2, Account: "bo", RequestId: "r3", Outcome: client.Aborted, DecidedAt: noon},
	{Market: "north.a", Position: 5, Kind: client.KindChange, Epoch: 2, RequestId: "s", Outcome: client.Accepted, DecidedAt: noon, Status: client.Suspended, Version: 2, MarketVersion: 1, AskedBy: "desk", Blanket: true, BeginsStop: true, EndsStop: 1},
	{Market: "north.a", Position: 6, Kind: client.KindChange, Epoch: 2, RequestId: "n", Outcome: client.Accepted, DecidedAt: noon, Status: client.Suspended, Version: 3, MarketVersion: 2,
		Amendment: &pb.Amendment{RemovedSelections: []uint32{1, 3}, MaxStake: new(int64)}},
	{Market: "north.a", Position: 7, Kind: client.KindCancel, Epoch: 2, Account: "ana", RequestId: "c", Outcome: client.Accepted, DecidedAt: noon, BetRequestId: "r1"},
	{Market: "north.a", Position: 8, Kind: client.KindRelease, Epoch: 2, Account: "ana", RequestId: "c", Outcome: client.Accepted, DecidedAt: noon, BetRequestId: "r1", Cause: client.Void, Amount: 15, WholeMarket: true},
	{Market: "north.a", Position: 9, Kind: client.KindPayout, Epoch: 2, Account: "bo", RequestId: "p", Outcome: client.Rejected, Reason: pb.Reason_REASON_INSUFFICIENT_ESCROW, DecidedAt: noon, Amount: 4},
}

const asCSV = `market,position,epoch,account,request_id,outcome,reason,liability,decided_at,selection,side,price,stake,status,version,selections,min_stake,max_stake,max_liability,market_version,asked_by,blanket,kind,ref,not_after,bet_request_id,cause,amount,remaining,whole_market,amendment,funded_only,rebuilt,begins_stop,ends_stop,payout_request_id
north.a,1,1,,,accepted,,0,2030-06-01T12:00:00.000250Z,,,,,open,1,3,0,500,0,,desk,,change,,,,,,,,,,,,,
north.a,2,1,ana,r1,accepted,,15,2030-06-01T12:00:00.000250Z,2,lay,250,10,,,,,,,,,,bet,,,,,,,,,,,,,
north.a,3,2,bo,r2,rejected,too_late,0,2030-06-01T12:00:00.000250Z,1,back,101,7,,,,,,,,,,bet,acca:1,2030-06-01T12:00:00.000250Z,,,,,,,,,,,
north.a,4,2,bo,r3,aborted,,0,2030-06-01T12:00:00.000250Z,,,,,,,,,,,,,,bet,,,,,,,,,,,,,
north.a,5,2,,s,accepted,,0,2030-06-01T12:00:00.000250Z,,,,,suspended,2,,,,,1,desk,true,change,,,,,,,,,,,true,1,
north.a,6,2,,n,accepted,,0,2030-06-01T12:00:00.000250Z,,,,,suspended,3,,,,,2,,,change,,,,,,,,removed_selections=1;3&max_stake=0,,,,,
north.a,7,2,ana,c,accepted,,0,2030-06-01T12:00:00.000250Z,,,,,,,,,,,,,,cancel,,,r1,,,,,,,,,,
north.a,8,2,ana,c,accepted,,0,2030-06-01T12:00:00.000250Z,,,,,,,,,,,,,,release,,,r1,void,15,0,true,,,,,,
north.a,9,2,bo,p,rejected,insufficient_escrow,0,2030-06-01T12:00:00.000250Z,,,,,,,,,,,,,,payout,,,,,4,,,,,,,,
`

// exportUpTo runs a feed that has the first n records, and whose cursors count them.
func exportUpTo(t *testing.T, n int, sink Sink) {
	t.Helper()
	from, _ := strconv.Atoi(sink.Cursor())
	_, err := Run(t.Context(), func(context.Context, client.Feed) iter.Seq2[*client.FeedPage, error] {
		return func(yield func(*client.FeedPage, error) bool) {
			for i := from; i < n && yield(&client.FeedPage{Records: records[i : i+1 : i+1], Cursor: strconv.Itoa(i + 1)}, nil); i++ {
			}
		}
	}, client.Feed{}, sink)
	must(t, err)
	must(t, sink.Close())
}

func TestEachJSONLineIsTheAPIsRecord(t *testing.T) {
	var out strings.Builder
	exportUpTo(t, len(records), toPipe(t, t.Context(), &out, PipeOptions{Format: JSON, Tell: func(string) {}}))
	lines := strings.Split(out.String(), "\n")
	for i, want := range records {
		got := new(client.Record)
		if must(t, protojson.Unmarshal([]byte(lines[i]), got)); !proto.Equal(got, want) || strings.Contains(lines[i], " ") {
			t.Errorf("got %s, want %v", lines[i], want)
		}
	}
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
