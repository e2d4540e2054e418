package lean

import (
	"encoding/json"
	"time"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	v1 "github.com/kestrel-odds/homeward/api/homeward/v1"
)

// A bet and its answer go through encoding/json, as they would in a program that has no
// protobuf. protojson takes the rarer calls: for bets it was a quarter of the load's CPU.

type jsonBet struct {
	Selection uint32 `json:"selection"`
	Side      string `json:"side"`
	Price     uint32 `json:"price"`
	Stake     int64  `json:"stake,string"`
}

type jsonRequest struct {
	Market        string    `json:"market"`
	Account       string    `json:"account"`
	RequestID     string    `json:"requestId"`
	Bet           jsonBet   `json:"bet"`
	MarketVersion uint64    `json:"marketVersion,omitzero"`
	NotAfter      time.Time `json:"notAfter,omitzero"`
}

type jsonAnswer struct {
	Record struct {
		Market    string    `json:"market"`
		Position  uint64    `json:"position,string"`
		Epoch     uint64    `json:"epoch,string"`
		Account   string    `json:"account"`
		RequestID string    `json:"requestId"`
		Outcome   string    `json:"outcome"`
		Reason    string    `json:"reason"`
		Bet       *jsonBet  `json:"bet"`
		Liability int64     `json:"liability,string"`
		DecidedAt time.Time `json:"decidedAt"`

		Kind          string    `json:"kind"`
		MarketVersion uint64    `json:"marketVersion,string"`
		NotAfter      time.Time `json:"notAfter"`
	} `json:"record"`
	DurableIn []string `json:"durableIn"`
}

// marshalJSON returns the body of a request.
func marshalJSON(request proto.Message) ([]byte, error) {
	m, isBet := request.(*v1.PlaceBetRequest)
	if !isBet {
		return protojson.Marshal(request)
	}
	r := jsonRequest{
		Market: m.Market, Account: m.Account, RequestID: m.RequestId, MarketVersion: m.MarketVersion,
		Bet: jsonBet{Selection: m.Bet.Selection, Side: v1.Side_name[int32(m.Bet.Side)], Price: m.Bet.Price, Stake: m.Bet.Stake},
	}
	if m.NotAfter != nil {
		r.NotAfter = m.NotAfter.AsTime()
	}
	return json.Marshal(&r)
}

func unmarshal(text []byte, response proto.Message) error {
	m, isBet := response.(*v1.PlaceBetResponse)
	if !isBet {
		return protojson.UnmarshalOptions{DiscardUnknown: true}.Unmarshal(text, response)
	}
	var answer jsonAnswer
	if err := json.Unmarshal(text, &answer); err != nil {
		return err
	}
	r := &answer.Record
	m.DurableIn = answer.DurableIn
	m.Record = &v1.Record{
		Market: r.Market, Position: r.Position, Epoch: r.Epoch, Account: r.Account, RequestId: r.RequestID,
		Outcome: v1.Outcome(v1.Outcome_value[r.Outcome]), Reason: v1.Reason(v1.Reason_value[r.Reason]),
		Liability: r.Liability, DecidedAt: timestamppb.New(r.DecidedAt),
		Kind: v1.RecordKind(v1.RecordKind_value[r.Kind]), MarketVersion: r.MarketVersion,
	}
	if !r.NotAfter.IsZero() {
		m.Record.NotAfter = timestamppb.New(r.NotAfter)
	}
	if b := r.Bet; b != nil {
		m.Record.Bet = &v1.Bet{Selection: b.Selection, Side: v1.Side(v1.Side_value[b.Side]), Price: b.Price, Stake: b.Stake}
	}
	return nil
}
