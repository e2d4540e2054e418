package gateway

import (
	"fmt"
	"math"
	"net/http"
	"slices"
	"strings"
	"testing"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/api/homeward/v1/homewardv1connect"
	"github.com/kestrel-odds/homeward/internal/core/ledger"
	"github.com/kestrel-odds/homeward/internal/server/feed"
)

// fullBatches returns the most that each batch method may be sent, with the longest ids.
func fullBatches() map[string]proto.Message {
	bets, markets, accounts := &pb.PlaceBetsRequest{WantsCredits: true}, new(pb.ReadMarketsRequest), new(pb.ReadAccountsRequest)
	creations, changes, amendments := new(pb.CreateMarketsRequest), new(pb.SetMarketStatusesRequest), new(pb.AmendMarketsRequest)
	id := strings.Repeat("a", ledger.MaxIDLength)
	for i := range uint64(maxBatch) {
		name := fmt.Sprintf("north.%048d", i)
		bets.Items = append(bets.Items, &pb.Item{Tag: i, Market: name, Account: id, RequestId: id, Ref: id, Bet: goodBet})
		markets.Items = append(markets.Items, &pb.ReadItem{Tag: i, Market: name})
		accounts.Items = append(accounts.Items, &pb.ReadAccountItem{Tag: i, Account: name})
		creations.Markets = append(creations.Markets, &pb.Market{Id: name, Selections: 8, MaxStake: math.MaxInt64})
		if i < maxChanges {
			changes.Changes = append(changes.Changes, &pb.SetMarketStatusRequest{Market: name, RequestId: id, Status: pb.MarketStatus_MARKET_STATUS_SUSPENDED})
			amendments.Amendments = append(amendments.Amendments, &pb.AmendMarketRequest{Market: name, RequestId: id, MarketVersion: 1, Selections: 9})
		}
	}
	return map[string]proto.Message{
		homewardv1connect.BetServicePlaceBetsProcedure:            bets,
		homewardv1connect.MarketServiceMoveFundsProcedure:         bets,
		homewardv1connect.MarketServiceReadMarketsProcedure:       markets,
		homewardv1connect.AccountServiceReadAccountsProcedure:     accounts,
		homewardv1connect.MarketServiceCreateMarketsProcedure:     creations,
		homewardv1connect.MarketServiceSetMarketStatusesProcedure: changes,
		homewardv1connect.MarketServiceAmendMarketsProcedure:      amendments,
	}
}

func TestEveryBatchMethodTakesItsMaximum(t *testing.T) {
	h, full := start(t, accept), fullBatches()
	for path := range batchMethods {
		if full[path] == nil {
			t.Errorf("this test has no batch for %s", path)
		}
	}
	for path, batch := range full {
		for _, c := range []connect.Codec{binaryCodec{}, jsonCodec{}} {
			body, err := c.Marshal(batch)
			must(t, err)
			if streams[path] == nil {
				r := h.do(http.DefaultClient, "POST", path, string(body), "Authorization", "Bearer "+token, "Content-Type", "application/"+c.Name())
				if r.StatusCode != http.StatusOK {
					t.Errorf("%s in %s: %s", path, c.Name(), r.body)
				}
			} else if err := c.Unmarshal(body, batch.ProtoReflect().New().Interface()); err != nil || len(body) > formOf(path).maxBytes {
				t.Errorf("%s in %s, of %d bytes: %v", path, c.Name(), len(body), err)
			}
		}
	}
}

func TestTheFeedTakesACursorAndAnEndOfTheLargestCluster(t *testing.T) {
	cursor := feed.Cursor{Places: slices.Repeat([]feed.Place{{Index: math.MaxInt64, Hash: [16]byte{1}}}, 2*1024)}.String()
	body, err := jsonCodec{}.Marshal(&pb.ReadFeedRequest{After: cursor, End: cursor})
	if limit := formOf(homewardv1connect.FeedServiceReadFeedProcedure).maxBytes; err != nil || len(body) > limit {
		t.Errorf("the request has %d bytes, and the limit is %d: %v", len(body), limit, err)
	}
}
