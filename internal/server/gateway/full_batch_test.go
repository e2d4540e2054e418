package gateway

import (
	"encoding/binary"
	"fmt"
	"math"
	"net/http"
	"slices"
	"strings"
	"testing"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/dynamicpb"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/api/homeward/v1/homewardv1connect"
	"github.com/kestrel-odds/homeward/internal/core/call"
	"github.com/kestrel-odds/homeward/internal/core/schema"
	"github.com/kestrel-odds/homeward/internal/server/feed"
	"github.com/kestrel-odds/homeward/internal/server/gateway/convert"
)

// fullBatches returns the most that each batch method may be sent, with the longest ids.
func fullBatches() map[string]proto.Message {
	bets, markets, accounts := &pb.PlaceBetsRequest{WantsCredits: true}, new(pb.ReadMarketsRequest), new(pb.ReadAccountsRequest)
	creations, changes, amendments := new(pb.CreateMarketsRequest), new(pb.SetMarketStatusesRequest), new(pb.AmendMarketsRequest)
	funds := &pb.PlaceBetsRequest{WantsCredits: true}
	id := strings.Repeat("a", schema.MaxIDLength)
	for i := range uint64(convert.MaxBatch) {
		name := fmt.Sprintf("north.%048d", i)
		bets.Items = append(bets.Items, &pb.Item{Tag: i, Market: name, Account: id, RequestId: id, Ref: id, Bet: goodBet})
		funds.Items = append(funds.Items, &pb.Item{
			Tag: i, Market: name, Account: id, RequestId: id, BetRequestId: id, Kind: pb.RecordKind_RECORD_KIND_RELEASE, Cause: pb.ReleaseCause_RELEASE_CAUSE_CANCELLED,
		})
		markets.Items = append(markets.Items, &pb.ReadItem{Tag: i, Market: name})
		accounts.Items = append(accounts.Items, &pb.ReadAccountItem{Tag: i, Account: name})
		creations.Markets = append(creations.Markets, &pb.Market{Id: name, Selections: 8, MaxStake: math.MaxInt64})
		if i < convert.MaxChanges {
			changes.Changes = append(changes.Changes, &pb.SetMarketStatusRequest{Market: name, RequestId: id, Status: pb.MarketStatus_MARKET_STATUS_SUSPENDED})
			amendments.Amendments = append(amendments.Amendments, &pb.AmendMarketRequest{Market: name, RequestId: id, MarketVersion: 1, Selections: 9})
		}
	}
	return map[string]proto.Message{
		homewardv1connect.BetServicePlaceBetsProcedure:            bets,
		homewardv1connect.MarketServiceMoveFundsProcedure:         funds,
		homewardv1connect.MarketServiceReadMarketsProcedure:       markets,
		homewardv1connect.AccountServiceReadAccountsProcedure:     accounts,
		homewardv1connect.MarketServiceCheckMarketsProcedure:      &pb.CheckMarketsRequest{Markets: creations.Markets},
		homewardv1connect.MarketServiceCreateMarketsProcedure:     creations,
		homewardv1connect.MarketServiceSetMarketStatusesProcedure: changes,
		homewardv1connect.MarketServiceAmendMarketsProcedure:      amendments,
	}
}

func TestEveryBatchMethodTakesItsMaximum(t *testing.T) {
	full := fullBatches()
	h := start(t, func(r *schema.Request) *call.Answer {
		if r.Op.Views() {
			return &call.Answer{Reading: new(call.Reading)}
		}
		return accept(r)
	})
	for path := range batchMethods {
		if full[path] == nil {
			t.Errorf("this test has no batch for %s", path)
		}
	}
	for path, batch := range full {
		for _, c := range []connect.Codec{convert.BinaryCodec{}, convert.JSONCodec{}} {
			body, err := c.Marshal(batch)
			must(t, err)
			if streams[path] == nil {
				r := h.do(http.DefaultClient, "POST", path, string(body), "Authorization", "Bearer "+token, "Content-Type", "application/"+c.Name())
				if r.StatusCode != http.StatusOK {
					t.Errorf("%s in %s: %s", path, c.Name(), r.body)
				}
			} else if answered, end := h.streamOnce(path, c, body); answered != convert.MaxBatch || end != "{}" {
				t.Errorf("%s in %s, of %d bytes, served %d items and ended with %s", path, c.Name(), len(body), answered, end)
			}
		}
	}
}

// streamOnce sends one message on a stream of Connect's. It counts the answers that are no error, and returns the stream's last message.
func (h *harness) streamOnce(path string, c connect.Codec, message []byte) (answered int, end string) {
	const headerBytes, endsStream = 5, 2
	transport := &http.Transport{Protocols: new(http.Protocols)}
	transport.Protocols.SetUnencryptedHTTP2(true)
	defer transport.CloseIdleConnections()
	body := append(binary.BigEndian.AppendUint32([]byte{0}, uint32(len(message))), message...)
	r := h.do(&http.Client{Transport: transport}, "POST", path, string(body), "Authorization", "Bearer "+token, "Content-Type", "application/connect+"+c.Name())
	rest, unmarshal := []byte(r.body), proto.Unmarshal
	if c.Name() == "json" {
		unmarshal = protojson.Unmarshal
	}
	for r.StatusCode == http.StatusOK && rest[0] != endsStream {
		next := headerBytes + binary.BigEndian.Uint32(rest[1:])
		m := dynamicpb.NewMessage(streams[path].Output())
		must(h.t, unmarshal(rest[headerBytes:next], m))
		answers := m.Get(m.Descriptor().Fields().ByName("answers")).List()
		for i := range answers.Len() {
			if a := answers.Get(i).Message(); !a.Has(a.Descriptor().Fields().ByName("error")) {
				answered++
			}
		}
		rest = rest[next:]
	}
	return answered, string(rest[headerBytes:])
}

func TestTheFeedTakesACursorAndAnEndOfTheLargestCluster(t *testing.T) {
	cursor := feed.Cursor{Places: slices.Repeat([]feed.Place{{Index: math.MaxInt64, Hash: [16]byte{1}}}, 2*1024)}.String()
	body, err := convert.JSONCodec{}.Marshal(&pb.ReadFeedRequest{After: cursor, End: cursor})
	if limit := formOf(homewardv1connect.FeedServiceReadFeedProcedure).maxBytes; err != nil || len(body) > limit {
		t.Errorf("the request has %d bytes, and the limit is %d: %v", len(body), limit, err)
	}
}
